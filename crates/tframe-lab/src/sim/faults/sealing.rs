//! The credentials of schedules with TLS, and the audit of their nonces.

use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use tframe_proto::{
    AuthenticationError, Authenticator, KeyExchange, PathSecrets, PeerCredential, SealObserver,
};
use tframe_tls::{Cipher, Issuer, KeyType};

use super::{Promise, SeedResult, Violation};

/// Most flows of a schedule are short, so they update their keys only at the first two intervals.
const GENERATION_BITS: [u32; 4] = [12, 16, 24, 32];

/// Remembers the MAC of each key and nonce. A different MAC means a different plaintext or header.
#[derive(Debug, Default)]
pub(super) struct NonceAudit(Mutex<AuditState>);

#[derive(Debug, Default)]
struct AuditState {
    macs: FxHashMap<([u8; 32], [u8; 12]), [u8; 16]>,
    reuse_count: u64,
}

impl SealObserver for NonceAudit {
    fn record_seal(&self, key_hash: [u8; 32], nonce: [u8; 12], mac: [u8; 16]) {
        let mut state = self.0.lock().expect("no holder panics");
        let is_reused = *state.macs.entry((key_hash, nonce)).or_insert(mac) != mac;
        state.reuse_count += u64::from(is_reused);
    }
}

impl NonceAudit {
    /// Adds the audit's findings to `result`.
    pub fn report_findings(&self, result: &mut SeedResult) {
        let state = self.0.lock().expect("no holder panics");
        result.sealed_count = state.macs.len() as u64;
        if state.reuse_count > 0 {
            let violation = Violation {
                promise: Promise::UniqueNonces,
                detail: format!("{} units reused a key and a nonce", state.reuse_count),
            };
            result.violations.insert(0, violation);
        }
    }
}

/// What a schedule does to the secrets of each connection.
type EditSecrets = Arc<dyn Fn(PathSecrets) -> PathSecrets + Send + Sync>;

/// Real TLS, whose secrets report to an audit. The seed selects the cipher and the interval of key updates.
pub(super) struct AuditedAuthenticator {
    inner: Arc<dyn Authenticator>,
    edit_secrets: EditSecrets,
}

impl AuditedAuthenticator {
    pub fn new(seed: u64, audit: Arc<NonceAudit>) -> Self {
        let cipher = [Cipher::Aes128Gcm, Cipher::Aes256Gcm][seed as usize % 2];
        let generation_bits = GENERATION_BITS[seed as usize / 2 % GENERATION_BITS.len()];
        Self {
            inner: Issuer::new(KeyType::Ed25519).create_fleet_authenticator(cipher),
            edit_secrets: Arc::new(move |secrets| {
                secrets
                    .with_generation_bits(generation_bits)
                    .with_observer(audit.clone())
            }),
        }
    }
}

impl std::fmt::Debug for AuditedAuthenticator {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.inner.fmt(formatter)
    }
}

impl Authenticator for AuditedAuthenticator {
    fn is_required(&self) -> bool {
        self.inner.is_required()
    }

    fn get_principal(&self) -> &str {
        self.inner.get_principal()
    }

    fn begin_exchange(
        &self,
        is_initiator: bool,
    ) -> Result<Box<dyn KeyExchange>, AuthenticationError> {
        let exchange = self.inner.begin_exchange(is_initiator)?;
        Ok(Box::new(AuditedExchange(
            exchange,
            self.edit_secrets.clone(),
        )))
    }

    fn has_stale_credentials(&self) -> bool {
        self.inner.has_stale_credentials()
    }
}

struct AuditedExchange(Box<dyn KeyExchange>, EditSecrets);

impl KeyExchange for AuditedExchange {
    fn handle_input(
        &mut self,
        bytes: &[u8],
    ) -> Result<Option<Arc<dyn PeerCredential>>, AuthenticationError> {
        self.0.handle_input(bytes)
    }

    fn take_output(&mut self) -> Vec<u8> {
        self.0.take_output()
    }

    fn export_secrets(&mut self, context: &[u8]) -> Result<PathSecrets, AuthenticationError> {
        self.0.export_secrets(context).map(&*self.1)
    }
}

#[cfg(test)]
mod tests {
    use tframe_proto::CipherSuite;

    use super::super::plan::Plan;
    use super::super::{FaultOptions, run_plan, run_seed};
    use super::*;

    #[test]
    fn sealed_schedules_keep_every_promise() {
        assert_promises_kept(false);
    }

    #[test]
    fn forged_headers_break_no_promise() {
        assert_promises_kept(true);
    }

    fn assert_promises_kept(forge: bool) {
        let options = FaultOptions {
            tls: true,
            forge,
            ..FaultOptions::default()
        };
        for seed in 0..40 {
            let result = run_seed(seed, &options);
            assert!(
                result.violations.is_empty(),
                "replay with: tframe faults --seed {seed} --verbose --tls{}\n{:#?}",
                if forge { " --forge" } else { "" },
                result.violations[0]
            );
            assert!(result.delivered_count > 0 && result.sealed_count > 0);
        }
    }

    #[test]
    fn audit_finds_secrets_that_two_connections_share() {
        let (audit, options) = (Arc::<NonceAudit>::default(), FaultOptions::default());
        let mut authenticator = AuditedAuthenticator::new(0, audit.clone());
        let edit_secrets = authenticator.edit_secrets;
        authenticator.edit_secrets = Arc::new(move |_| {
            let zeros = PathSecrets::export_with::<()>(CipherSuite::Aes128Gcm, |_| Ok(()));
            edit_secrets(zeros.unwrap())
        });
        run_plan(
            &Plan::generate(0, &options),
            &options,
            Some(Arc::new(authenticator)),
        );
        let mut result = SeedResult::default();
        audit.report_findings(&mut result);
        assert_eq!(result.violations[0].promise, Promise::UniqueNonces);
    }
}
