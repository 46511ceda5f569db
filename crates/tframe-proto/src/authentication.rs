//! What an engine needs from a key exchange. `tframe-tls` implements it, so this crate reads no
//! certificate, wall clock or random source.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::IpAddr;
use std::sync::Arc;

use crate::wire::cipher::PathSecrets;

/// Why a peer is not accepted, for the operator. It contains no secret, and peers' text only escaped.
pub type AuthenticationError = Box<dyn std::error::Error + Send + Sync>;

/// An endpoint's credentials and policy.
pub trait Authenticator: fmt::Debug + Send + Sync {
    /// Returns whether a peer without credentials is refused. Otherwise its paths are plaintext.
    fn is_required(&self) -> bool;

    /// Returns the identity that peers see. It never changes.
    fn get_principal(&self) -> &str;

    /// Starts one side of a connection's exchange. An initiator has output at once.
    fn begin_exchange(
        &self,
        is_initiator: bool,
    ) -> Result<Box<dyn KeyExchange>, AuthenticationError>;

    /// Returns whether any [`PeerCredential`] is stale, or has the parts of a renewal.
    fn has_stale_credentials(&self) -> bool;
}

/// One side of a mutual authentication, without I/O.
pub trait KeyExchange: Send {
    /// Processes the peer's next bytes, however they are split. Returns the peer's credential once.
    /// An error is final, and may leave output for the peer.
    fn handle_input(
        &mut self,
        bytes: &[u8],
    ) -> Result<Option<Arc<dyn PeerCredential>>, AuthenticationError>;

    /// Returns the bytes to send to the peer, which may be none.
    fn take_output(&mut self) -> Vec<u8>;

    /// Returns secrets that the peer has only if it passes the same `context`. It fails before the
    /// peer is authenticated, and the second time, because two copies would repeat nonces.
    fn export_secrets(&mut self, context: &[u8]) -> Result<PathSecrets, AuthenticationError>;
}

/// What the peer of one connection has proved.
pub trait PeerCredential: Send + Sync {
    /// Returns the peer's identity.
    fn get_principal(&self) -> &str;

    /// Checks that the peer may connect, and owns its name. `None` stands for a default name.
    fn check_name(&self, explicit_name: Option<&str>) -> Result<(), AuthenticationError>;

    /// Checks that the peer may receive the messages for `address`.
    fn check_address(&self, address: IpAddr) -> Result<(), AuthenticationError>;

    /// Returns whether the connection must be replaced, as after an expiry or the removal of a root.
    fn is_stale(&self) -> bool;

    /// Returns the frames that present this side's new credentials on the connection, once. Each fits the
    /// smallest segment.
    fn take_renewal_parts(&self) -> Vec<Box<[u8]>>;

    /// Handles a frame of the peer's `take_renewal_parts`. They arrive in any order.
    fn handle_renewal_part(&self, part: &[u8]);
}

/// A [`PeerCredential`] that compares and prints as its principal.
#[derive(Clone)]
pub struct AuthenticatedPeer(pub Arc<dyn PeerCredential>);

impl PartialEq for AuthenticatedPeer {
    fn eq(&self, other: &Self) -> bool {
        self.0.get_principal() == other.0.get_principal()
    }
}

impl Eq for AuthenticatedPeer {}

impl Hash for AuthenticatedPeer {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.get_principal().hash(state);
    }
}

impl fmt::Debug for AuthenticatedPeer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.get_principal().fmt(formatter)
    }
}
