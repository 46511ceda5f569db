//! The application thread of the host under test, for each interface.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use tframe::{
    Call, Endpoint, Handler, MessageView, Nanos, Payload, SendError, SendOptions, read_clock,
};

use super::call_loop::{CallLoop, Request};
use crate::transport::framed::FramedTransport;
use crate::transport::{Event, MessageKind, Transport};

/// Calls started between two polls, beyond those that replace completed ones.
const CALL_BATCH: usize = 32;
/// Calls between two flushes, so that a single peer works in parallel with the host.
const FLUSH_INTERVAL: usize = 256;
/// How often calls follow the peers that have moved to other engines.
const EXCHANGE_INTERVAL_NS: Nanos = 200_000;
/// A poll without events that is shorter than this did no work.
const IDLE_POLL_NS: Nanos = 1500;
const UNEXPECTED_EVENT: &str = "the host received an event other than the outcome of a call";

pub(super) trait Caller: Send {
    /// Makes calls until `calls` is finished.
    fn run_calls(&mut self, calls: CallLoop) -> Result<CallLoop>;

    /// Keeps the transport running without calls, asleep if it can, for at most `duration`.
    fn run_idle(&mut self, duration: Duration) -> Result<()> {
        std::thread::sleep(duration);
        Ok(())
    }

    /// See [`Transport::get_owner`].
    fn get_owner(&mut self, _peer: SocketAddr) -> Option<usize> {
        None
    }
}

/// Returns the result of an accepted call, or `None` after backpressure.
#[inline(always)]
fn check_acceptance<T>(
    calls: &mut CallLoop,
    request: Request,
    result: Result<T, SendError>,
) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(SendError::Backpressure) => {
            calls.defer_call(request.tag);
            Ok(None)
        }
        Err(error) => bail!("a call to {} was refused: {error}", { request.peer }),
    }
}

/// Passes at most `limit` due requests to `call`.
#[inline(always)]
fn start_calls(
    calls: &mut CallLoop,
    now: Nanos,
    limit: usize,
    mut call: impl FnMut(Request, Payload<'_>) -> Result<(), SendError>,
) -> Result<()> {
    for _ in 0..limit {
        let Some(request) = calls.start_call(now) else {
            break;
        };
        // Static bytes own nothing, and dropping them is an indirect call.
        let payload = ManuallyDrop::new(Bytes::from_static(request.payload));
        let result = call(request, Payload::Shared(&payload));
        if check_acceptance(calls, request, result)?.is_none() {
            break;
        }
    }
    Ok(())
}

pub(super) struct PollCaller<T: ?Sized> {
    pub transport: Box<T>,
    pub shares_cpus: bool,
}

impl<T: Transport + ?Sized> PollCaller<T> {
    /// Alternates between `start_calls` and `poll_outcomes`, which returns the time of its outcomes.
    #[inline(always)]
    fn run_loop(
        &mut self,
        mut calls: CallLoop,
        mut poll_outcomes: impl FnMut(&mut T, &mut CallLoop) -> Result<Nanos>,
        mut start_calls: impl FnMut(&mut T, &mut CallLoop, Nanos, usize) -> Result<()>,
    ) -> Result<CallLoop> {
        let mut previous_time = read_clock();
        let mut exchange_time = 0;
        while !calls.is_finished() {
            let previous_count = calls.totals.call_count;
            let now = poll_outcomes(&mut self.transport, &mut calls)?;
            let outcome_count = (calls.totals.call_count - previous_count) as usize;
            if outcome_count == 0 {
                if now - previous_time < IDLE_POLL_NS && calls.is_measuring(now) {
                    calls.totals.idle_ns += now - previous_time;
                }
                if self.shares_cpus {
                    std::thread::yield_now();
                }
            }
            previous_time = now;
            if now >= exchange_time {
                exchange_time = now + EXCHANGE_INTERVAL_NS;
                calls.exchange_slots(|peer| self.transport.get_owner(peer));
            }
            let call_limit = outcome_count + CALL_BATCH;
            for started_count in (0..call_limit).step_by(FLUSH_INTERVAL) {
                let limit = FLUSH_INTERVAL.min(call_limit - started_count);
                start_calls(&mut self.transport, &mut calls, now, limit)?;
                self.transport.flush()?;
            }
        }
        Ok(calls)
    }
}

impl<T: Transport + ?Sized> Caller for PollCaller<T> {
    fn run_calls(&mut self, calls: CallLoop) -> Result<CallLoop> {
        let mut events = Vec::new();
        self.run_loop(
            calls,
            |transport, calls| {
                transport.poll(&mut events)?;
                let now = read_clock();
                for event in events.drain(..) {
                    match event {
                        Event::Message {
                            kind: MessageKind::Reply { tag },
                            data,
                            ..
                        } => calls.finish_call(now, tag, Ok(&data))?,
                        Event::Failed { tag, reason, .. } => {
                            calls.finish_call(now, tag, Err(reason))?
                        }
                        _ => bail!(UNEXPECTED_EVENT),
                    }
                }
                Ok(now)
            },
            |transport, calls, now, limit| {
                start_calls(calls, now, limit, |request, payload| {
                    transport.call(request.peer.into(), payload, request.tag)
                })
            },
        )
    }

    fn run_idle(&mut self, duration: Duration) -> Result<()> {
        self.transport.poll(&mut Vec::new())?;
        self.transport.flush()?;
        self.transport.wait(duration)
    }

    fn get_owner(&mut self, peer: SocketAddr) -> Option<usize> {
        self.transport.get_owner(peer)
    }
}

/// Checks each reply in place, through [`tframe::Poller::poll_with`].
pub(super) struct HandlerCaller(pub PollCaller<FramedTransport>);

struct OutcomeHandler<'a> {
    calls: &'a mut CallLoop,
    /// The time of the poll's first outcome.
    now: Option<Nanos>,
    result: Result<()>,
}

impl OutcomeHandler<'_> {
    #[inline(always)]
    fn finish_call(&mut self, tag: u64, outcome: Result<&[u8], tframe::FailureReason>) {
        let now = *self.now.get_or_insert_with(read_clock);
        if let Err(error) = self.calls.finish_call(now, tag, outcome) {
            self.result = Err(error);
        }
    }
}

impl Handler for OutcomeHandler<'_> {
    #[inline(always)]
    fn handle_message(&mut self, message: MessageView<'_>) {
        match message.kind {
            tframe::MessageKind::Reply { tag } => self.finish_call(tag, Ok(message.data)),
            _ => self.result = Err(anyhow!(UNEXPECTED_EVENT)),
        }
    }

    fn handle_event(&mut self, event: tframe::Event) {
        match event {
            tframe::Event::Failed { tag, reason, .. } => self.finish_call(tag, Err(reason)),
            tframe::Event::Peer { .. } => {}
            _ => self.result = Err(anyhow!(UNEXPECTED_EVENT)),
        }
    }
}

impl Caller for HandlerCaller {
    fn run_calls(&mut self, calls: CallLoop) -> Result<CallLoop> {
        self.0.run_loop(
            calls,
            |transport, calls| {
                let mut handler = OutcomeHandler {
                    calls,
                    now: None,
                    result: Ok(()),
                };
                transport.poller.poll_with(&mut handler);
                handler.result?;
                Ok(handler.now.unwrap_or_else(read_clock))
            },
            |transport, calls, now, limit| {
                let (mut batch, timeout_ns) =
                    (transport.poller.begin_batch(), transport.timeout_ns);
                start_calls(calls, now, limit, |Request { peer, tag, .. }, payload| {
                    batch.call(peer, payload, SendOptions { tag, timeout_ns })
                })
            },
        )
    }

    fn run_idle(&mut self, duration: Duration) -> Result<()> {
        self.0.run_idle(duration)
    }

    fn get_owner(&mut self, peer: SocketAddr) -> Option<usize> {
        self.0.get_owner(peer)
    }
}

/// Keeps its calls in a queue and blocks on the oldest.
pub(super) struct BlockingCaller(pub Endpoint);

impl Caller for BlockingCaller {
    fn run_calls(&mut self, mut calls: CallLoop) -> Result<CallLoop> {
        let mut outstanding = VecDeque::<(u64, Call)>::new();
        let mut now = calls.read_outcome_time();
        while !calls.is_finished() {
            while let Some(request) = calls.start_call(now) {
                let result = self
                    .0
                    .call(request.peer, &Bytes::from_static(request.payload));
                match check_acceptance(&mut calls, request, result)? {
                    Some(call) => outstanding.push_back((request.tag, call)),
                    None => break,
                }
            }
            let outcome = outstanding
                .pop_front()
                .map(|(tag, call)| (tag, call.wait()));
            now = calls.read_outcome_time();
            if let Some((tag, outcome)) = outcome {
                calls.finish_call(
                    now,
                    tag,
                    outcome.as_deref().map_err(|failure| failure.reason),
                )?;
            }
        }
        Ok(calls)
    }
}

/// Runs one task per outstanding call on a single-threaded runtime.
pub(super) struct TokioCaller(pub Endpoint);

impl Caller for TokioCaller {
    fn run_calls(&mut self, calls: CallLoop) -> Result<CallLoop> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_io()
            .build_local(Default::default())?;
        let task_count = calls.get_concurrency();
        let calls = Rc::new(RefCell::new(calls));
        let spawn = |_| runtime.spawn_local(run_task(self.0.clone(), calls.clone()));
        for task in (0..task_count).map(spawn).collect::<Vec<_>>() {
            runtime.block_on(task)??;
        }
        Ok(Rc::into_inner(calls)
            .expect("every task has ended")
            .into_inner())
    }
}

async fn run_task(endpoint: Endpoint, calls: Rc<RefCell<CallLoop>>) -> Result<()> {
    let mut now = calls.borrow_mut().read_outcome_time();
    loop {
        let Some(request) = calls.borrow_mut().start_call(now) else {
            return Ok(());
        };
        let outcome = endpoint
            .call_when_ready(request.peer, &Bytes::from_static(request.payload))
            .await?
            .await;
        now = calls.borrow_mut().read_outcome_time();
        calls.borrow_mut().finish_call(
            now,
            request.tag,
            outcome.as_deref().map_err(|failure| failure.reason),
        )?;
    }
}
