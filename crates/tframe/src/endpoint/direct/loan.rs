//! A lent engine, as its channel holds it.

use std::any::Any;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Waker;

use tframe_proto::{Nanos, Payload};
use tokio::runtime::Handle;

use super::BorrowedRunner;
use crate::blocking::BlockedThread;
use crate::endpoint::channel::Completions;
use crate::interface::{Command, Completion};
use crate::poller::wait_set::WaitSet;

/// A borrower that keeps sending or dequeuing runs a turn that has been due for twice the duration of
/// the last, within these bounds.
const MIN_BATCHING_NS: Nanos = 100_000;
const MAX_BATCHING_NS: Nanos = 500_000;
/// A thread that transmits more messages one by one, without a wait, needs the engine's thread to batch them.
const MAX_SINGLE_TRANSMISSIONS: usize = 8;
/// The release of a short reply frees no memory, so it waits this long for other work.
const REPLY_RELEASE_DELAY_NS: Nanos = 1_000_000;

/// What can run an engine in place of its thread.
#[derive(Clone)]
pub(crate) enum Borrower {
    Thread(Arc<BlockedThread>),
    Runtime(Handle),
}

impl Borrower {
    /// Returns the one that polls the calling future.
    pub(crate) fn find_current() -> Option<Self> {
        BlockedThread::find_current()
            .map(Self::Thread)
            .or_else(|| Handle::try_current().ok().map(Self::Runtime))
    }

    /// Returns whether it polls the calling future.
    #[inline]
    pub(crate) fn is_polling(&self) -> bool {
        matches!(self, Self::Thread(_)) == BlockedThread::is_blocking()
            && self.owns_current_thread()
    }

    #[inline]
    pub(crate) fn owns_current_thread(&self) -> bool {
        match self {
            Self::Thread(thread) => thread.is_current(),
            Self::Runtime(runtime) => {
                Handle::try_current().is_ok_and(|current| current.id() == runtime.id())
            }
        }
    }
}

/// What a command leaves for the next turn.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Work {
    Transmission,
    MessageReceipt,
    /// A reply usually follows, and replaces this receipt.
    RequestReceipt,
    ShortReplyRelease,
}

pub(crate) struct Loan {
    pub(crate) borrower: Borrower,
    /// It also identifies the loan.
    pub(crate) wait_set: Arc<WaitSet>,
    /// `None` during a turn.
    pub(crate) engine: Option<Box<BorrowedRunner>>,
    /// The driver task's, while it waits for commands.
    pub(crate) driver: Option<Waker>,
    /// When the next turn is due.
    pub(crate) due_at: Nanos,
    /// When the application last gave a command.
    pub(crate) used_at: Nanos,
    pub(crate) turn_count: u64,
    /// Whether the engine is on its way back to its thread.
    pub(crate) is_recalled: bool,
    /// Whether the next loan should wait.
    pub(crate) has_failed: bool,
    /// The engine's thread continues it.
    pub(crate) panic: Option<Box<dyn Any + Send>>,
    /// Whether the wait set has been readable since the last turn began.
    pub(crate) is_readable: bool,
    /// Whether a command or an unclaimed message needs a turn.
    pub(crate) has_work: bool,
    batching_ns: Nanos,
    /// How many of the last turn's messages and replies the application has yet to dequeue.
    undequeued_count: usize,
    pub(crate) single_transmission_count: usize,
}

thread_local! {
    static IS_IN_TURN: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether the calling thread is running a borrowed engine.
pub(crate) fn is_in_turn() -> bool {
    IS_IN_TURN.get()
}

/// A turn in progress, which has the engine and needs no lock.
pub(crate) struct Turn {
    engine: Box<BorrowedRunner>,
    due_at: Nanos,
    is_readable: bool,
}

impl Turn {
    pub(crate) fn run_passes(&mut self, may_sleep: bool) -> std::thread::Result<Option<Nanos>> {
        let was_in_turn = IS_IN_TURN.replace(true);
        let result = catch_unwind(AssertUnwindSafe(|| {
            self.engine
                .run_turn(self.due_at, self.is_readable, may_sleep)
        }));
        IS_IN_TURN.set(was_in_turn);
        result
    }
}

impl Loan {
    pub(crate) fn new(now: Nanos, borrower: Borrower, mut engine: BorrowedRunner) -> Self {
        engine.sleeps_until_dequeue = matches!(borrower, Borrower::Runtime(_));
        Self {
            borrower,
            wait_set: engine.wait_set.clone(),
            engine: Some(engine.into()),
            driver: None,
            due_at: now,
            used_at: now,
            turn_count: 0,
            is_recalled: false,
            has_failed: false,
            panic: None,
            is_readable: false,
            has_work: false,
            batching_ns: MIN_BATCHING_NS,
            undequeued_count: 0,
            single_transmission_count: 0,
        }
    }

    /// Returns whether the borrower may use the engine now.
    #[inline(always)]
    pub(crate) fn is_available(&self) -> bool {
        self.engine.is_some() && !self.is_recalled
    }

    /// Returns whether the borrower must not sleep on the wait set yet.
    pub(crate) fn needs_turn(&self) -> bool {
        self.has_work
            || self.is_readable
            || self
                .engine
                .as_ref()
                .is_some_and(|engine| !engine.is_asleep())
    }

    /// Applies a command to an [available](Self::is_available) engine.
    #[inline(always)]
    pub(crate) fn apply_command(&mut self, now: Nanos, command: Command, payload: Payload<'_>) {
        let runner = &mut self
            .engine
            .as_mut()
            .expect("the engine is available")
            .runner;
        if let Err(panic) = catch_unwind(AssertUnwindSafe(
            #[inline(always)]
            || runner.apply_command(now, command, payload),
        )) {
            (self.panic, self.is_recalled) = (Some(panic), true);
        }
    }

    /// Records a command, and returns whether the calling thread must run a turn now.
    #[inline(always)]
    pub(crate) fn add_work(&mut self, now: Nanos, work: Work) -> bool {
        let delay_ns = if work == Work::ShortReplyRelease {
            REPLY_RELEASE_DELAY_NS
        } else {
            0
        };
        (self.due_at, self.used_at, self.has_work) = (self.due_at.min(now + delay_ns), now, true);
        let Borrower::Thread(thread) = &self.borrower else {
            return self.is_turn_late();
        };
        // Unless the thread returns for further messages, nothing else would transmit.
        let is_single = work == Work::Transmission && self.undequeued_count == 0;
        self.undequeued_count = self
            .undequeued_count
            .saturating_sub((work != Work::Transmission).into());
        self.single_transmission_count += usize::from(is_single);
        self.has_failed |=
            !thread.is_current() || self.single_transmission_count > MAX_SINGLE_TRANSMISSIONS;
        self.is_recalled |= self.has_failed;
        is_single || self.is_turn_late()
    }

    /// Returns whether the calling thread should have run a turn at the last command.
    #[inline(always)]
    pub(crate) fn is_turn_late(&self) -> bool {
        self.used_at.saturating_sub(self.due_at) >= self.batching_ns
            && self.borrower.owns_current_thread()
    }

    pub(crate) fn begin_turn(&mut self) -> Option<Turn> {
        let engine = self.engine.take_if(|_| !self.is_recalled)?;
        (self.has_work, self.turn_count) = (false, self.turn_count + 1);
        Some(Turn {
            engine,
            due_at: std::mem::replace(&mut self.due_at, Nanos::MAX),
            is_readable: std::mem::take(&mut self.is_readable),
        })
    }

    /// Takes the result of [`Turn::run_passes`], and appends the engine's completions to `completions`.
    pub(crate) fn end_turn(
        &mut self,
        Turn { mut engine, .. }: Turn,
        result: std::thread::Result<Option<Nanos>>,
        completions: &mut Completions,
    ) {
        match result {
            Ok(Some(due_at)) => self.due_at = self.due_at.min(due_at),
            result => (self.panic, self.is_recalled, self.has_failed) = (result.err(), true, true),
        }
        self.has_work |= engine.runner.adapter.commands.queue.poll_entries();
        self.batching_ns = (2 * engine.turn_ns).clamp(MIN_BATCHING_NS, MAX_BATCHING_NS);
        self.engine = Some(engine);
        self.take_completions(completions);
        if let Borrower::Thread(_) = self.borrower {
            let messages = completions
                .iter()
                .filter(|entry| matches!(entry.0, Completion::Message { .. }));
            self.undequeued_count = messages.count();
            if self.undequeued_count > 0 {
                self.single_transmission_count = 0;
            }
        }
    }

    pub(crate) fn take_completions(&mut self, completions: &mut Completions) {
        if let Some(engine) = &mut self.engine
            && let Some((records, _)) = &mut engine.runner.adapter.reporter.completions.bypass
        {
            if completions.is_empty() {
                std::mem::swap(completions, records);
            } else {
                completions.append(records);
            }
        }
    }
}
