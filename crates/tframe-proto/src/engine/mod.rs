//! One core's share of an endpoint.
#![allow(unused_variables, clippy::needless_pass_by_ref_mut)]

use std::net::SocketAddr;
use std::task::Waker;

use crate::*;

/// One core's share of an endpoint. It is `Send`.
///
/// Each peer belongs to one engine at a time. Any engine accepts any packet, send, reply or
/// confirmation, and forwards it to the owner if necessary. Peers move between engines when the
/// load is uneven.
pub struct Engine {}

impl Engine {
    /// Creates the `config.engine_count` engines of an endpoint whose address the driver bound
    /// before `now`. They are silent until [`get_ready_time`](Self::get_ready_time); earlier sends are queued.
    pub fn create_group(config: Config, now: Nanos) -> Vec<Engine> {
        todo!()
    }
    /// Returns when the previous incarnation's lease has certainly ended.
    pub fn get_ready_time(&self) -> Nanos {
        todo!()
    }
    /// Sets the waker that other engines call after they have forwarded work to this one.
    pub fn set_waker(&mut self, waker: Waker) {
        todo!()
    }
    /// Opens a path to `address` ahead of the first send.
    pub fn connect(&mut self, now: Nanos, address: SocketAddr) -> Result<(), SendError> {
        todo!()
    }
    /// Returns the index of the engine that owns `destination`. Sending there avoids a hand-off.
    pub fn get_owner(&mut self, destination: Destination<'_>) -> Option<usize> {
        todo!()
    }
    /// Queues a one-way message.
    pub fn send(
        &mut self,
        now: Nanos,
        destination: Destination<'_>,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        todo!()
    }
    /// Queues a request.
    pub fn call(
        &mut self,
        now: Nanos,
        destination: Destination<'_>,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        todo!()
    }
    /// Queues the reply to `request`, which also confirms the request.
    pub fn reply(
        &mut self,
        now: Nanos,
        request: MessageId,
        payload: Payload<'_>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        todo!()
    }
    /// Fails the sends and calls to `destination` that have this tag, and tells the receiver.
    pub fn cancel(&mut self, now: Nanos, destination: Destination<'_>, tag: u64) {
        todo!()
    }
    /// Returns the next event. Returning a message confirms it. `now` must be current, because it
    /// is compared with the sender's lease.
    pub fn poll_event(&mut self, now: Nanos) -> Option<Event> {
        todo!()
    }
    /// Like `poll_event`, but a message's receipt waits for [`confirm`](Self::confirm).
    pub fn poll_event_deferred(&mut self, now: Nanos) -> Option<Event> {
        todo!()
    }
    /// Sends the receipt of a message from `poll_event_deferred`.
    pub fn confirm(&mut self, now: Nanos, message: MessageId) {
        todo!()
    }
    /// Takes back an unconfirmed message that the application has not seen. It is returned again
    /// once its sender's lease is renewed. A reply whose sender is gone becomes a `Failed` event.
    pub fn requeue(&mut self, now: Nanos, message: Message) {
        todo!()
    }
    /// Returns whether messages are waiting for a lease renewal, which takes one round trip.
    pub fn has_held_messages(&self) -> bool {
        todo!()
    }
    /// Moves one peer, or with `None` all of this engine's peers and its later ones, to kernel TCP or back.
    pub fn set_forced_tcp(
        &mut self,
        now: Nanos,
        destination: Option<Destination<'_>>,
        forced: bool,
    ) {
        todo!()
    }
    /// Starts to drain: new sends and calls are refused, replies are accepted, and peers are told
    /// to stop sending. What is unresolved at `deadline` fails. Call it on every engine.
    pub fn shut_down(&mut self, now: Nanos, deadline: Nanos) {
        todo!()
    }
    /// Returns whether the shutdown is complete and every event has been returned.
    pub fn is_closed(&self) -> bool {
        todo!()
    }
    /// Processes one IP packet, possibly coalesced. The engine checks the TCP checksum unless
    /// `checksum_verified` is set.
    pub fn handle_packet(&mut self, now: Nanos, packet: &[u8], checksum_verified: bool) {
        todo!()
    }
    /// Registers an accepted kernel TCP connection. With `None` the driver closes it.
    pub fn accept_stream(&mut self, now: Nanos, remote: SocketAddr) -> Option<StreamId> {
        todo!()
    }
    /// Processes bytes read from a stream. Drain `poll_action` before reading the stream again.
    pub fn handle_stream_data(&mut self, now: Nanos, stream: StreamId, bytes: &[u8]) {
        todo!()
    }
    /// Resumes writing after a partial write.
    pub fn handle_stream_writable(&mut self, now: Nanos, stream: StreamId) {
        todo!()
    }
    /// Reports that a stream ended or failed; the driver closes it. `refused` means that the
    /// connection attempt was refused.
    pub fn handle_stream_closed(&mut self, now: Nanos, stream: StreamId, refused: bool) {
        todo!()
    }
    /// Runs expired timers and the work that other engines have forwarded.
    pub fn handle_timers(&mut self, now: Nanos) {
        todo!()
    }
    /// Writes what is due, short messages and control first, until `output` or the link is full.
    pub fn transmit(&mut self, now: Nanos, output: &mut impl Output) {
        todo!()
    }
    /// Returns the next socket operation.
    pub fn poll_action(&mut self) -> Option<Action> {
        todo!()
    }
    /// Returns when the driver must run the engine again if nothing arrives. A time that has
    /// passed means that work is pending.
    pub fn get_next_deadline(&self) -> Nanos {
        todo!()
    }
    /// Returns the counters.
    pub fn get_counters(&self) -> &Counters {
        todo!()
    }
    /// Returns a snapshot of the engine. The cost grows with the number of peers.
    pub fn get_status(&self) -> Status {
        todo!()
    }
    /// Returns a snapshot of each peer that this engine owns.
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        todo!()
    }
}
