//! Whether a connection is plaintext or sealed, and the key exchange that precedes a sealed one's hellos.
//!
//! The offers select the protection, and nothing authenticates them while they travel. So their bytes
//! are the context of the exported secrets: after a change, the first sealed record fails.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use super::failure::DialFailure;
use super::incarnation::is_default_name;
use crate::authentication::{AuthenticatedPeer, AuthenticationError, Authenticator, KeyExchange};
use crate::path::{Cursor, PathLoss};
use crate::wire::cipher::PathSecrets;
use crate::wire::frame::{Frame, Rejection};
use crate::wire::hello::Hello;

/// A record with this many bytes of the exchange fits the buffer of a short record.
const MAX_FRAME_BYTES: usize = 1024;

/// How a handshake ends if either side does not accept the other's credentials.
pub const UNAUTHENTICATED: DialFailure =
    DialFailure::Lost(PathLoss::Rejected(Rejection::Unauthenticated));

/// The protection of one connection of an endpoint that has credentials.
pub struct Protection {
    authenticator: Arc<dyn Authenticator>,
    is_initiator: bool,
    /// Present unless the peer's offer is missing at a responder, or states no credentials.
    exchange: Option<Box<dyn KeyExchange>>,
    /// The initiator's offers and the responder's, as they were on the wire.
    offers: [Vec<u8>; 2],
    peer: Option<AuthenticatedPeer>,
    error: Option<AuthenticationError>,
}

impl Protection {
    pub fn new(authenticator: Arc<dyn Authenticator>, is_initiator: bool) -> Self {
        Self {
            authenticator,
            is_initiator,
            exchange: None,
            offers: Default::default(),
            peer: None,
            error: None,
        }
    }

    /// Returns whether the connection is or will be sealed. After the peer's offer, that is final.
    pub fn uses_tls(&self) -> bool {
        self.exchange.is_some()
    }

    /// Returns why this side has ended the handshake as [`UNAUTHENTICATED`], if it has.
    pub fn take_error(&mut self) -> Option<AuthenticationError> {
        self.error.take()
    }

    fn record_error(&mut self, error: impl Into<AuthenticationError>) -> DialFailure {
        self.error = Some(error.into());
        UNAUTHENTICATED
    }

    /// Adds an offer that this side sends to the context of the secrets.
    pub fn record_own_offer(&mut self, offer: &Frame<'_>) {
        offer.encode(&mut self.offers[usize::from(!self.is_initiator)]);
    }

    /// An initiator calls this before it knows whether the responder has credentials.
    pub fn begin_exchange(&mut self) -> Result<(), DialFailure> {
        let exchange = self.authenticator.begin_exchange(self.is_initiator);
        self.exchange = Some(exchange.map_err(|error| self.record_error(error))?);
        Ok(())
    }

    /// Selects the protection from the peer's first offer, whose frame is `bytes`.
    pub fn handle_offer(&mut self, has_credentials: bool, bytes: &[u8]) -> Result<(), DialFailure> {
        self.offers[usize::from(self.is_initiator)] = bytes.into();
        match (self.is_initiator, has_credentials) {
            (false, true) => self.begin_exchange(),
            (true, false) => {
                self.exchange = None;
                self.check_plaintext()
            }
            // A responder refuses plaintext at the hello, which has the checksum key of its `Reject`.
            _ => Ok(()),
        }
    }

    fn check_plaintext(&mut self) -> Result<(), DialFailure> {
        match self.authenticator.is_required() || self.uses_tls() {
            true => Err(self.record_error("the peer has no certificate, and tls.mode is required")),
            false => Ok(()),
        }
    }

    /// Handles a frame that has no MAC, while the connection `uses_tls`. Returns whether it has
    /// authenticated the peer. Anyone may have written a `Reject`, so its kind is ignored.
    pub fn handle_frame(&mut self, frame: Option<Frame<'_>>) -> Result<bool, DialFailure> {
        let (Some(exchange), Some(Frame::Tls(bytes))) = (&mut self.exchange, &frame) else {
            return Err(match frame {
                Some(Frame::Reject(_)) => UNAUTHENTICATED,
                _ => self.record_error("the peer has sent a frame without a MAC instead of TLS"),
            });
        };
        let result = exchange.handle_input(bytes);
        let peer = result.map_err(|error| self.record_error(error))?;
        Ok(peer.is_some_and(|peer| self.peer.replace(AuthenticatedPeer(peer)).is_none()))
    }

    /// Fails if the next record has no MAC although the peer is authenticated. A responder that refuses
    /// the initiator's certificate has no secrets, and answers in this way.
    pub fn check_next_record(&mut self, cursor: &Cursor<'_>) -> Result<(), DialFailure> {
        match cursor.peek_unkeyed_record().filter(|_| self.peer.is_some()) {
            Some(mut reader) => (self.handle_frame(reader.read_frame())).and(Err(UNAUTHENTICATED)),
            None => Ok(()),
        }
    }

    /// Returns the frames that the exchange has for the peer.
    pub fn take_frames(&mut self) -> Vec<Frame<'static>> {
        let output = (self.exchange.as_mut()).map_or(Vec::new(), |exchange| exchange.take_output());
        let chunks = output.chunks(MAX_FRAME_BYTES);
        chunks.map(|chunk| Frame::Tls(chunk.into())).collect()
    }

    /// Returns the secrets of an authenticated connection. All offers must have been recorded.
    pub fn export_secrets(&mut self) -> Result<PathSecrets, DialFailure> {
        let exchange = self.exchange.as_mut().ok_or(UNAUTHENTICATED)?;
        let length = (self.offers[0].len() as u32).to_be_bytes();
        let context = [&length[..], &self.offers[0], &self.offers[1]].concat();
        (exchange.export_secrets(&context)).map_err(|error| self.record_error(error))
    }

    /// Checks that an authenticated responder is allowed, and may answer at the dialled `address`. This
    /// precedes the hellos: one discloses a name, and an endpoint whose dial was redirected to itself gets none.
    pub fn check_responder(&mut self, address: IpAddr) -> Result<(), DialFailure> {
        let Some(AuthenticatedPeer(peer)) = self.peer.clone().filter(|_| self.is_initiator) else {
            return Ok(());
        };
        (peer.check_name(None)).map_err(|error| self.record_error(error))?;
        peer.check_address(address).map_err(|error| {
            self.record_error(error);
            DialFailure::UnexpectedPrincipal
        })
    }

    /// Sets the `sender` of the peer's `hello`, and checks that it owns the name.
    pub fn check_hello(&mut self, hello: &mut Hello) -> Result<(), DialFailure> {
        hello.sender = self.peer.clone();
        let Some(AuthenticatedPeer(peer)) = &self.peer else {
            return self.check_plaintext();
        };
        // Only the whole form is exempt. Otherwise any name could be taken with a suffix.
        let is_default = is_default_name(&hello.name, hello.incarnation)
            && (hello.name.rsplit_once('@'))
                .is_some_and(|(address, _)| address.parse::<SocketAddr>().is_ok());
        (peer.check_name(Some(hello.name.as_str()).filter(|_| !is_default)))
            .map_err(|error| self.record_error(error))
    }
}
