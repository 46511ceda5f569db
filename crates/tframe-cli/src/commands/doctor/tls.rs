//! The checks of the `[tls]` table.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, SystemTime};

use tframe::{Config, TlsMode};

use super::Diagnosis;
use crate::probe::Prober;
use crate::text::escape_text;

pub(super) const CHECK: &str = "tls";

/// Returns a new name that a peer accepts if it accepts the service's. The service's own name would
/// supersede it, and a default name needs no entry in the peer's `name_owners`.
pub(super) fn create_probe_name(config: &Config) -> Option<String> {
    const MAX_NAME_BYTES: usize = 255;
    let name = config.tls.as_ref().and(config.name.as_ref())?;
    let suffix = RandomState::new().hash_one(());
    Some(format!("{name}#doctor-{suffix:016x}")).filter(|name| name.len() <= MAX_NAME_BYTES)
}

impl Diagnosis {
    /// Loads the credentials as the service would, with its name.
    pub(super) fn check_credentials(&mut self, config: &Config) {
        let status = match config.check_credentials() {
            Ok(Some(status)) => status,
            Ok(None) => return,
            Err(error) => {
                return self.fail(CHECK, error.to_string(), "correct the [tls] table or its files; docs/security.md has a set-up with openssl");
            }
        };
        let valid_until = SystemTime::UNIX_EPOCH + Duration::from_secs(status.valid_until_s);
        let remaining = valid_until
            .duration_since(SystemTime::now())
            .unwrap_or_default();
        let detail = format!(
            "the certificate proves {} for {:.1} more hours",
            status.principal,
            remaining.as_secs_f64() / 3600.0
        );
        match status.mode {
            TlsMode::Required => self.pass(CHECK, detail),
            TlsMode::Permissive => self.warn(
                CHECK,
                format!("{detail}, but a peer without a certificate gets a plaintext path"),
                "remove tls.mode once plaintext_sessions is 0 on every endpoint",
            ),
        }
    }

    /// Reports what the connected peer of `prober` has proved, if this side has credentials.
    pub(super) fn check_peer_principal(&mut self, prober: &Prober) {
        let principal = prober.get_peer_status().and_then(|peer| peer.principal);
        match (principal, prober.has_credentials) {
            (Some(principal), _) => self.pass(
                CHECK,
                format!("the peer proves {}", escape_text(&principal)),
            ),
            (None, true) => self.warn(
                CHECK,
                "the peer has no certificate, so the path is plaintext",
                "give the peer a [tls] table",
            ),
            (None, false) => {}
        }
    }

    /// Reports why a probe has failed as `unauthenticated`.
    pub(super) fn report_authentication_failure(&mut self, prober: &mut Prober) {
        let cause = prober.poller.get_status().last_authentication_failure;
        self.fail(
            CHECK,
            cause.unwrap_or_else(|| "unauthenticated".into()),
            "give both sides a [tls] table whose trust_roots has the other's root; `tframe stat` of the peer shows why it refuses",
        );
    }
}
