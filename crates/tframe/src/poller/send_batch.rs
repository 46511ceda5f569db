//! Sends that share one reading of the clock.

use tframe_proto::{Destination, Engine, MessageId, Nanos, Payload, SendError, SendOptions};

use super::Poller;

/// Queues messages like its [`Poller`], without reading the clock for each. Their timeouts count
/// from [`Poller::begin_batch`], so do not keep it across other work.
pub struct SendBatch<'poller> {
    engine: &'poller mut Engine,
    now: Nanos,
}

impl Poller {
    /// Begins a run of sends, calls and replies. It saves about 10 ns for each.
    #[inline(always)]
    pub fn begin_batch(&mut self) -> SendBatch<'_> {
        SendBatch {
            now: self.get_send_time(),
            engine: &mut self.engine,
        }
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
        self.engine
            .send(self.now, destination.into(), payload.into(), options)
    }

    /// See [`Poller::call`].
    #[inline(always)]
    pub fn call<'a>(
        &mut self,
        destination: impl Into<Destination<'a>>,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.engine
            .call(self.now, destination.into(), payload.into(), options)
    }

    /// See [`Poller::reply`].
    #[inline(always)]
    pub fn reply<'a>(
        &mut self,
        request: MessageId,
        payload: impl Into<Payload<'a>>,
        options: SendOptions,
    ) -> Result<(), SendError> {
        self.engine
            .reply(self.now, request, payload.into(), options)
    }
}
