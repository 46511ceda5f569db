//! Sends that share one reading of the clock.

use tframe_proto::{
    Destination, Engine, MessageId, Nanos, Payload, Replier, SendError, SendOptions,
};

use super::{Poller, PollerKind};
use crate::attached::AttachedPoller;
use crate::interface::Operation;

enum Recipient<'poller> {
    Engine(&'poller mut Engine),
    Daemon(&'poller mut AttachedPoller),
}

/// Queues messages like its [`Poller`], without reading the clock for each. Their timeouts count
/// from [`Poller::begin_batch`], so do not keep it across other work.
pub struct SendBatch<'poller> {
    recipient: Recipient<'poller>,
    now: Nanos,
}

impl Poller {
    /// Begins a run of sends, calls and replies. It saves about 10 ns for each.
    #[inline(always)]
    pub fn begin_batch(&mut self) -> SendBatch<'_> {
        let (now, recipient) = match &mut self.0 {
            PollerKind::Embedded(poller) => (
                poller.get_send_time(),
                Recipient::Engine(&mut poller.engine),
            ),
            PollerKind::Attached(poller) => (poller.get_send_time(), Recipient::Daemon(poller)),
        };
        SendBatch { recipient, now }
    }
}

impl SendBatch<'_> {
    /// See [`Poller::send`].
    #[inline(always)]
    pub fn send<'a>(
        &mut self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        match &mut self.recipient {
            Recipient::Engine(engine) => {
                engine.send(self.now, destination.into(), payload.into(), options)
            }
            Recipient::Daemon(poller) => poller.submit(
                self.now,
                Operation::Send,
                destination.into().into(),
                payload.into(),
                options,
            ),
        }
    }

    /// See [`Poller::call`].
    #[inline(always)]
    pub fn call<'a>(
        &mut self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        match &mut self.recipient {
            Recipient::Engine(engine) => {
                engine.call(self.now, destination.into(), payload.into(), options)
            }
            Recipient::Daemon(poller) => poller.submit(
                self.now,
                Operation::Call,
                destination.into().into(),
                payload.into(),
                options,
            ),
        }
    }

    /// See [`Poller::reply`].
    #[inline(always)]
    pub fn reply<'a>(
        &mut self,
        request: MessageId,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        match &mut self.recipient {
            Recipient::Engine(engine) => engine.reply(self.now, request, payload.into(), options),
            Recipient::Daemon(poller) => poller.reply(self.now, request, payload.into(), options),
        }
    }
}
