//! Reporting failed authentications, sending renewals, and replacing the paths whose credentials are stale.

use std::net::SocketAddr;

use crate::Nanos;
use crate::authentication::{AuthenticatedPeer, AuthenticationError};
use crate::engine::Engine;
use crate::timeouts::CREDENTIAL_CHECK_NS;
use crate::wire::frame::Frame;

/// Later failures are logged only when their count is a power of two.
const MAX_LOGGED_FAILURES: u64 = 16;

impl Engine {
    /// Counts and logs a failed authentication. Without an `error`, the peer has refused this side.
    #[cold]
    pub(super) fn report_authentication_failure(
        &mut self,
        remote: SocketAddr,
        error: Option<AuthenticationError>,
    ) {
        let cause = match (error, &self.config.authenticator) {
            (Some(error), _) => error.to_string(),
            (None, None) => "the peer requires TLS, and this endpoint has no [tls] table".into(),
            (None, Some(_)) => {
                "the peer does not accept this endpoint's principal or name; its log has the cause"
                    .into()
            }
        };
        self.counters.dropped_unauthenticated += 1;
        let count = self.counters.dropped_unauthenticated;
        if count <= MAX_LOGGED_FAILURES || count.is_power_of_two() {
            let span = &self.delivery.events.span;
            tracing::warn!(target: "tframe", parent: span, %remote, cause, count, "Unauthenticated");
        }
        self.control.last_authentication_failure = Some(format!("{remote}: {cause}"));
    }

    /// Replaces each path whose credential is stale. Its session continues if a new handshake succeeds. The other
    /// paths carry the renewals of this side's certificate.
    #[cold]
    pub(crate) fn replace_stale_paths(&mut self, now: Nanos) {
        self.control.credential_check_at = now + CREDENTIAL_CHECK_NS;
        if !(self.config.authenticator.as_ref()).is_some_and(|own| own.has_stale_credentials()) {
            return;
        }
        let credentials = (self.data.subflows.iter())
            .filter_map(|subflow| Some((subflow.id, subflow.credential.clone()?)));
        for (id, AuthenticatedPeer(peer)) in Vec::from_iter(credentials) {
            if peer.is_stale() {
                self.replace_path(now, id.index);
            }
            for part in peer.take_renewal_parts() {
                if let Some(subflow) = self.data.subflows.activate(id)
                    && let Some(path) = subflow.session.get_path_mut()
                {
                    path.push_handshake_frame(Frame::Tls(part), 0);
                }
            }
        }
    }
}
