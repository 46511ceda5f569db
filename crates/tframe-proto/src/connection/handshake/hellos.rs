//! The part of a handshake that runs on the stream: the offers, the key exchange and the hellos.

use super::verification::Verification;
use super::{Handshake, State, Step};
use crate::Nanos;
use crate::authentication::AuthenticationError;
use crate::connection::failure::DialFailure;
use crate::connection::protection::{Protection, UNAUTHENTICATED};
use crate::connection::takeover::Positions;
use crate::path::PathLoss;
use crate::stats::Counters;
use crate::timeouts::{HANDSHAKE_TIMEOUT_NS, OFFER_PING_DELAY_NS, RESPONDER_TIMEOUT_NS};
use crate::wire::VERSION;
use crate::wire::frame::Frame;
use crate::wire::hello::Hello;
use crate::wire::offer::Offer;

/// Bounds the memory of a queued flight. A `ClientHello` has about 1,400 bytes.
const MAX_FIRST_FLIGHT_BYTES: usize = 16 << 10;

impl Handshake {
    /// Queues an initiator's first flight. With credentials, `hello` waits for the responder's offer and
    /// for the key exchange.
    pub fn begin_exchange(&mut self, now: Nanos, hello: Box<Hello>) -> Result<(), DialFailure> {
        self.deadline = now + OFFER_PING_DELAY_NS;
        self.send_offer(true);
        match &mut self.protection {
            None => self.send_hello(now, hello),
            Some(protection) => {
                protection.begin_exchange()?;
                self.deferred_hello = Some(hello);
                self.send_tls_frames();
            }
        }
        Ok(())
    }

    /// Asks for the responder's offer alone, which shows that its process runs.
    pub fn request_offer(&mut self) {
        self.path.push_handshake_frame(Frame::Padding, 0);
    }

    /// Queues a responder's hello.
    pub fn answer_hello(&mut self, now: Nanos, hello: Box<Hello>) {
        if !self.path.is_sealed() || self.must_withdraw_framing() {
            self.send_offer(true);
        }
        self.send_hello(now, hello);
        self.deadline = now + HANDSHAKE_TIMEOUT_NS;
        self.state = match self.can_frame() {
            true => State::AwaitingFlow,
            false => State::AwaitingBind,
        };
    }

    /// Returns why this side has ended the handshake as [`UNAUTHENTICATED`], if it has.
    pub fn take_authentication_error(&mut self) -> Option<AuthenticationError> {
        self.protection.as_mut()?.take_error()
    }

    pub fn build_offer(&self) -> Offer {
        Offer {
            has_credentials: self.protection.is_some(),
            ..self.takeover.build_offer()
        }
    }

    /// Returns whether this side has declined framing since its last offer.
    pub(super) fn must_withdraw_framing(&self) -> bool {
        self.has_offered_framing && !self.proposes_framing()
    }

    /// A responder echoes the nonce only if its kernel acknowledges all that the initiator has written.
    pub(super) fn send_offer(&mut self, follows_whole_flight: bool) {
        let mut offer = self.build_offer();
        if self.path.is_initiator() || !follows_whole_flight {
            offer.echoed_nonce = 0;
        }
        self.has_offered_framing = offer.nonce != 0;
        let frame = Frame::Offer(offer.into());
        if let Some(protection) = &mut self.protection {
            protection.record_own_offer(&frame);
        }
        self.path.push_handshake_frame(frame, 0);
    }

    fn send_hello(&mut self, now: Nanos, hello: Box<Hello>) {
        self.path.set_receive_key(hello.key);
        self.path.push_handshake_frame(Frame::Hello(hello), 0);
        (self.hello_sent_at, self.deadline) = (now, now + OFFER_PING_DELAY_NS);
    }

    /// Returns the protection if the connection is or will be sealed.
    pub(super) fn get_tls(&mut self) -> Option<&mut Protection> {
        (self.protection.as_deref_mut()).filter(|protection| protection.uses_tls())
    }

    fn send_tls_frames(&mut self) {
        let frames = self.get_tls().map_or(Vec::new(), Protection::take_frames);
        if !frames.is_empty() && self.state == (State::Exchanging { is_offer_due: true }) {
            self.state = State::Exchanging {
                is_offer_due: false,
            };
            self.send_offer(true);
        }
        if let Some(stream) = self.path.get_stream_mut() {
            stream.has_small_segments = true;
        }
        for frame in frames {
            self.path.push_handshake_frame(frame, 0);
        }
    }

    /// Handles an offer in the record at `position`. The last one gives the flow's parameters.
    pub(super) fn handle_offer(&mut self, offer: Offer, position: u64) -> Result<(), DialFailure> {
        if !(offer.lowest_version..=offer.highest_version).contains(&VERSION) {
            return Err(DialFailure::VersionMismatch(offer.highest_version));
        }
        let positions = Positions {
            received: position as u32,
            ..self.get_stream_positions().unwrap_or_default()
        };
        (self.takeover).handle_offer(offer, positions, self.path.get_key());
        Ok(())
    }

    /// Selects the protection from the peer's first offer, whose frame has `bytes`.
    pub(super) fn select_protection(
        &mut self,
        now: Nanos,
        offer: Offer,
        bytes: &[u8],
    ) -> Result<Step, DialFailure> {
        let is_initiator = self.path.is_initiator();
        self.was_offer_late = self.takeover.is_offer_late(now);
        match &mut self.protection {
            Some(protection) => protection.handle_offer(offer.has_credentials, bytes)?,
            // The initiator's hello waits until it knows that this side has no credentials.
            None if offer.has_credentials && !is_initiator => self.send_offer(false),
            None => {}
        }
        self.state = if self.get_tls().is_some() {
            let is_offer_due = !is_initiator;
            State::Exchanging { is_offer_due }
        } else {
            if let Some(hello) = self.deferred_hello.take() {
                self.send_hello(now, hello);
            }
            State::AwaitingHello
        };
        Ok(Step::CheckOffer { nonce: offer.nonce })
    }

    /// Keeps `bytes` of the initiator's first flight until `release_first_flight`.
    pub(super) fn hold_first_flight(&mut self, bytes: &[u8]) -> Result<Option<Step>, DialFailure> {
        if self.first_flight.len() + bytes.len() > MAX_FIRST_FLIGHT_BYTES {
            return Err(PathLoss::ProtocolError.into());
        }
        let is_new = self.first_flight.is_empty() && !bytes.is_empty();
        self.first_flight.extend_from_slice(bytes);
        Ok(is_new.then_some(Step::QueueFlight))
    }

    /// Makes the next `poll_step` answer the held flight. However long that has waited, the initiator has
    /// `RESPONDER_TIMEOUT_NS` for its next one.
    pub fn release_first_flight(&mut self, now: Nanos) {
        self.is_flight_released = true;
        let deadline = self.deadline.max(now + RESPONDER_TIMEOUT_NS);
        self.deadline =
            deadline.min(self.path.get_open_time() + HANDSHAKE_TIMEOUT_NS + RESPONDER_TIMEOUT_NS);
    }

    /// Calls `handle_frame`, and counts the TLS flight that it completes, if any.
    pub(super) fn count_flight<T>(
        &mut self,
        counters: &mut Counters,
        handle_frame: impl FnOnce(&mut Self) -> Result<T, DialFailure>,
    ) -> Result<T, DialFailure> {
        let state = self.state;
        let result = handle_frame(self);
        // Only the last frame of a flight changes the state, or fails after a verification.
        counters.tls_flights += u64::from(
            matches!(state, State::Exchanging { .. }) && (self.state != state || result.is_err()),
        );
        result
    }

    /// Passes a frame to the key exchange. Once the peer is authenticated, every further record is sealed.
    pub(super) fn continue_exchange(
        &mut self,
        now: Nanos,
        frame: Frame<'_>,
    ) -> Result<(), DialFailure> {
        let result = (self.get_tls().ok_or(UNAUTHENTICATED)?).handle_frame(Some(frame));
        self.send_tls_frames();
        if !result? {
            return Ok(());
        }
        let remote_ip = self.path.get_key().remote_ip;
        let protection = self.get_tls().ok_or(UNAUTHENTICATED)?;
        protection.check_responder(remote_ip)?;
        let secrets = protection.export_secrets()?;
        let [stream_ciphers, flow_ciphers] = secrets.into_ciphers(self.path.is_initiator());
        self.path.begin_sealing(stream_ciphers);
        (self.state, self.flow_ciphers) = (State::AwaitingHello, Some(flow_ciphers));
        if let Some(hello) = self.deferred_hello.take() {
            self.send_hello(now, hello);
            self.overdue_since = None;
        }
        Ok(())
    }

    pub(super) fn handle_hello(
        &mut self,
        now: Nanos,
        mut hello: Box<Hello>,
    ) -> Result<Step, DialFailure> {
        self.path.set_send_key(hello.key);
        if let Some(protection) = &mut self.protection {
            protection.check_hello(&mut hello)?;
        }
        if self.path.is_initiator() {
            // This process has paused, and the responder has given up. A flow would seem to be blocked.
            if now >= self.hello_sent_at + HANDSHAKE_TIMEOUT_NS {
                return Err(PathLoss::ResetByPeer.into());
            }
            self.measure_rtt(now);
            let verification = Verification::new(now, now.saturating_sub(self.hello_sent_at));
            (self.state, self.verification) = (State::AwaitingFlow, Some(verification.into()));
        }
        Ok(Step::AdmitHello(hello))
    }
}
