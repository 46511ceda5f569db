//! Public secrets for sealed schedules, and the audit of their nonces.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use rustc_hash::FxHashMap;
use tframe_proto::{CipherSuite, PathSecrets, SealObserver, TestSecrets};

use super::{Promise, SeedResult, Violation};
use crate::workload::derive_seed;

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

/// Derives each connection's secrets from its hellos. The seed selects the suite and the interval
/// of key updates.
#[derive(Debug)]
pub(super) struct ScheduleSecrets {
    pub seed: u64,
    pub audit: Arc<NonceAudit>,
}

impl TestSecrets for ScheduleSecrets {
    fn derive_secrets(&self, initiator_key: u64, responder_key: u64) -> PathSecrets {
        let suite = [CipherSuite::Aes128Gcm, CipherSuite::Aes256Gcm][self.seed as usize % 2];
        let Ok(secrets) = PathSecrets::export_with::<Infallible>(suite, |bytes| {
            Rng::with_seed(derive_seed(initiator_key, responder_key)).fill(bytes);
            Ok(())
        });
        secrets
            .with_generation_bits(GENERATION_BITS[self.seed as usize / 2 % GENERATION_BITS.len()])
            .with_observer(self.audit.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::super::plan::Plan;
    use super::super::{FaultOptions, run_plan, run_seed};
    use super::*;

    #[test]
    fn sealed_schedules_keep_every_promise() {
        let options = FaultOptions {
            sealed: true,
            ..FaultOptions::default()
        };
        for seed in 0..40 {
            let result = run_seed(seed, &options);
            assert!(
                result.violations.is_empty(),
                "replay with: tframe faults --seed {seed} --verbose --sealed\n{:#?}",
                result.violations[0]
            );
            assert!(result.delivered_count > 0 && result.sealed_count > 0);
        }
    }

    /// Gives every connection the secrets of the first.
    #[derive(Debug)]
    struct RepeatedSecrets(ScheduleSecrets);

    impl TestSecrets for RepeatedSecrets {
        fn derive_secrets(&self, _initiator_key: u64, _responder_key: u64) -> PathSecrets {
            self.0.derive_secrets(0, 0)
        }
    }

    #[test]
    fn audit_finds_secrets_that_two_connections_share() {
        let (audit, options) = (Arc::<NonceAudit>::default(), FaultOptions::default());
        let secrets = RepeatedSecrets(ScheduleSecrets {
            seed: 0,
            audit: audit.clone(),
        });
        run_plan(
            &Plan::generate(0, &options),
            &options,
            Some(Arc::new(secrets)),
        );
        let mut result = SeedResult::default();
        audit.report_findings(&mut result);
        assert_eq!(result.violations[0].promise, Promise::UniqueNonces);
    }
}
