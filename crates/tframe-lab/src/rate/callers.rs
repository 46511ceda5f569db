//! The application thread of the host under test, for each interface.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use tframe::{Call, Endpoint, Nanos, SendError, read_clock};

use super::call_loop::{CallLoop, Request};
use crate::transport::{Event, MessageKind, Transport};

/// Calls started between two polls, beyond those that replace completed ones.
const CALL_BATCH: usize = 32;
/// A poll without events that is shorter than this did no work.
const IDLE_POLL_NS: Nanos = 1500;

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
#[inline]
fn check_acceptance<T>(
    calls: &mut CallLoop,
    request: &Request,
    result: Result<T, SendError>,
) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(SendError::Backpressure) => {
            calls.defer_call(request.tag);
            Ok(None)
        }
        Err(error) => bail!("a call to {} was refused: {error}", request.peer),
    }
}

pub(super) struct PollCaller<T: ?Sized> {
    pub transport: Box<T>,
    pub shares_cpus: bool,
}

impl<T: Transport + ?Sized> Caller for PollCaller<T> {
    fn run_calls(&mut self, mut calls: CallLoop) -> Result<CallLoop> {
        let mut events = Vec::new();
        let mut previous_time = read_clock();
        while !calls.is_finished() {
            self.transport.poll(&mut events)?;
            let now = read_clock();
            if events.is_empty() {
                if now - previous_time < IDLE_POLL_NS && calls.is_measuring(now) {
                    calls.totals.idle_ns += now - previous_time;
                }
                if self.shares_cpus {
                    std::thread::yield_now();
                }
            }
            previous_time = now;
            let call_limit = events.len() + CALL_BATCH;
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
                    _ => bail!("the host received an event other than the outcome of a call"),
                }
            }
            for _ in 0..call_limit {
                let Some(request) = calls.start_call(now) else {
                    break;
                };
                let result =
                    self.transport
                        .call(request.peer, (&request.payload).into(), request.tag);
                if check_acceptance(&mut calls, &request, result)?.is_none() {
                    break;
                }
            }
            self.transport.flush()?;
        }
        Ok(calls)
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

/// Keeps its calls in a queue and blocks on the oldest.
pub(super) struct BlockingCaller(pub Endpoint);

impl Caller for BlockingCaller {
    fn run_calls(&mut self, mut calls: CallLoop) -> Result<CallLoop> {
        let mut outstanding = VecDeque::<(u64, Call)>::new();
        let mut now = read_clock();
        while !calls.is_finished() {
            while let Some(request) = calls.start_call(now) {
                let result = self.0.call(request.peer, &request.payload);
                match check_acceptance(&mut calls, &request, result)? {
                    Some(call) => outstanding.push_back((request.tag, call)),
                    None => break,
                }
            }
            let outcome = outstanding
                .pop_front()
                .map(|(tag, call)| (tag, call.wait()));
            now = read_clock();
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
        let runtime =
            tokio::runtime::Builder::new_current_thread().build_local(Default::default())?;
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
    let mut now = read_clock();
    loop {
        let Some(request) = calls.borrow_mut().start_call(now) else {
            return Ok(());
        };
        let outcome = endpoint
            .call_when_ready(request.peer, &request.payload)
            .await?
            .await;
        now = read_clock();
        calls.borrow_mut().finish_call(
            now,
            request.tag,
            outcome.as_deref().map_err(|failure| failure.reason),
        )?;
    }
}
