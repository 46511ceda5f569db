//! A channel's part in [lending](crate::endpoint::direct) its engine.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

use parking_lot::MutexGuard;
use rustix::event::{PollFd, PollFlags, Timespec};
use tframe_io::queue::Urgency;
use tframe_proto::Nanos;

use super::{Channel, Phase, State};
use crate::endpoint::direct::{BorrowedRunner, Borrower, Loan, Work, spawn_driver};
use crate::poller::wait_set::WaitSet;
use crate::read_clock;

/// How often the engine's thread checks a loan.
const STANDBY_INTERVAL_NS: Nanos = 16_000_000;
/// A borrower whose turn has been due for this long is blocked.
const STALL_TIMEOUT_NS: Nanos = 4_000_000;
/// Work waits at most this long for a blocked borrower.
pub(super) const MAX_TAKEOVER_NS: Nanos = 2 * (STANDBY_INTERVAL_NS + STALL_TIMEOUT_NS);
/// A loan without commands for this long ends, so that the checks do.
const IDLE_TIMEOUT_NS: Nanos = 200_000_000;

impl State {
    fn find_loan(&mut self, wait_set: &Arc<WaitSet>) -> Option<&mut Loan> {
        self.loan
            .as_mut()
            .filter(|loan| Arc::ptr_eq(&loan.wait_set, wait_set) && !loan.is_recalled)
    }
}

/// The application's side.
impl Channel {
    /// Precedes a wait for anything but an outcome.
    pub(in crate::endpoint) fn begin_wait(&self, is_receiving: bool) {
        // The threads that have made the endpoint open shards would contend for this lock.
        if self.notifications.has_shards() && !self.is_lent.load(Ordering::Relaxed) {
            return;
        }
        let mut state = self.state.lock();
        self.record_waiter(&mut state);
        state.is_waiter_receiving |= is_receiving;
    }

    /// Offers the caller as the next borrower. A waiter must not depend on another's thread.
    #[inline]
    pub(super) fn record_waiter(&self, state: &mut State) {
        if !state.waiter.as_ref().is_some_and(Borrower::is_polling) {
            (state.waiter, state.is_waiter_receiving) = (Borrower::find_current(), false);
            self.recall_loan(state, true);
        }
    }

    /// Returns the engine to its thread, because the caller is about to block without running it.
    pub(in crate::endpoint) fn end_loan(&self) {
        let mut state = self.state.lock();
        if state
            .waiter
            .take_if(|waiter| waiter.owns_current_thread())
            .is_some()
        {
            self.recall_loan(&mut state, false);
        }
    }

    pub(in crate::endpoint) fn fail_loan(&self, wait_set: &Arc<WaitSet>) {
        let mut state = self.state.lock();
        if state.find_loan(wait_set).is_some() {
            self.recall_loan(&mut state, true);
        }
    }

    pub(super) fn recall_loan(&self, state: &mut State, has_failed: bool) {
        if let Some(loan) = &mut state.loan {
            loan.is_recalled = true;
            loan.has_failed |= has_failed;
            self.standby.notify_one();
        }
    }

    /// Follows a command for a lent engine.
    #[inline(always)]
    pub(super) fn schedule_turn(&self, mut state: MutexGuard<'_, State>, now: Nanos, work: Work) {
        let Some(loan) = &mut state.loan else { return };
        let (is_due, driver) = (loan.add_work(now, work), loan.driver.take());
        if loan.is_recalled {
            self.standby.notify_one();
        }
        // A dequeued message must reach the application right after the check of its lease.
        if is_due && work == Work::Transmission {
            self.run_turn(state, true);
        } else {
            drop(state);
        }
        if let Some(driver) = driver {
            driver.wake();
        }
    }

    /// Runs a turn if the calling thread belongs to the borrower.
    pub(in crate::endpoint) fn poll_loan(&self) {
        let state = self.state.lock();
        if state
            .loan
            .as_ref()
            .is_some_and(|loan| loan.borrower.owns_current_thread())
        {
            self.run_turn(state, true);
        }
    }

    /// Returns how many futures the turn woke.
    #[inline(never)]
    pub(super) fn run_turn(&self, mut state: MutexGuard<'_, State>, may_sleep: bool) -> usize {
        let Some(mut turn) = state.loan.as_mut().and_then(Loan::begin_turn) else {
            return 0;
        };
        drop(state);
        let result = turn.run_passes(may_sleep);
        let mut state = self.state.lock();
        let State {
            loan,
            commands,
            direct_completions,
            ..
        } = &mut *state;
        // Commands that found the queue full may fit now.
        commands.flush(Urgency::Immediate);
        let loan = loan.as_mut().expect("a loan ends only between turns");
        loan.end_turn(turn, result, direct_completions);
        if loan.is_recalled {
            self.standby.notify_one();
        }
        let awaits_dequeue = direct_completions
            .iter()
            .any(|entry| matches!(entry.0, crate::interface::Completion::Message { .. }));
        let mut driver = if loan.needs_turn() {
            loan.driver.take()
        } else {
            None
        };
        let reported_count = loan.engine.as_ref().map_or(0, |engine| {
            engine.runner.adapter.reporter.get_reported_count()
        });
        let woken_count = if direct_completions.is_empty() {
            drop(state);
            0
        } else {
            let woken_count =
                self.read_and_unlock(state, usize::MAX) + self.announce_messages(reported_count);
            if woken_count == 0
                && awaits_dequeue
                && let Some(loan) = &mut self.state.lock().loan
            {
                loan.has_work = true;
                driver = driver.or(loan.driver.take());
            }
            woken_count
        };
        if let Some(driver) = driver {
            driver.wake();
        }
        woken_count
    }

    /// Returns the wait set of a loan to the calling thread.
    pub(crate) fn find_own_loan(&self) -> Option<Arc<WaitSet>> {
        let state = self.state.lock();
        let loan = state
            .loan
            .as_ref()
            .filter(|loan| !loan.is_recalled && loan.borrower.is_polling())?;
        Some(loan.wait_set.clone())
    }

    /// Runs a turn for a waiting borrower, unless the engine may go on sleeping. Returns how many futures
    /// that woke, or `None` if the loan has ended.
    pub(crate) fn drive_loan(
        &self,
        wait_set: &Arc<WaitSet>,
        is_readable: bool,
        may_sleep: bool,
    ) -> Option<usize> {
        let mut state = self.state.lock();
        let loan = state.find_loan(wait_set)?;
        loan.is_readable |= is_readable;
        (loan.driver, loan.single_transmission_count) = (None, 0);
        Some(if may_sleep && !loan.needs_turn() {
            0
        } else {
            self.run_turn(state, may_sleep)
        })
    }

    /// Returns whether the borrower may sleep on `wait_set`. The next command calls `waker`.
    pub(crate) fn suspend_driver(&self, wait_set: &Arc<WaitSet>, waker: Option<&Waker>) -> bool {
        self.state.lock().find_loan(wait_set).is_some_and(|loan| {
            loan.driver = waker.cloned();
            // So does the end of another thread's turn that leaves work.
            !loan.is_available() || !loan.needs_turn()
        })
    }
}

/// The side of the engine's thread.
impl Channel {
    pub(in crate::endpoint) fn has_borrower(&self) -> bool {
        let state = &mut *self.state.lock();
        state.phase == Phase::Open
            && match &state.waiter {
                // Between its waits, a thread would leave the other receivers without an engine.
                Some(Borrower::Thread(_)) => {
                    self.notifications.receivers.count_listeners()
                        <= state.is_waiter_receiving.into()
                }
                Some(Borrower::Runtime(runtime)) => !state.driver_tasks.has_task_on(runtime),
                None => false,
            }
    }

    /// Gives `engine` back if nothing can borrow it any longer.
    pub(in crate::endpoint) fn lend_engine(
        self: &Arc<Self>,
        engine: BorrowedRunner,
    ) -> Option<BorrowedRunner> {
        let mut state = self.state.lock();
        let Some(borrower) = state.waiter.clone().filter(|_| state.phase == Phase::Open) else {
            return Some(engine);
        };
        self.is_lent.store(true, Ordering::Relaxed);
        let wait_set = state
            .loan
            .insert(Loan::new(read_clock(), borrower.clone(), engine))
            .wait_set
            .clone();
        drop(state);
        match borrower {
            Borrower::Thread(thread) => thread.add_loan(self),
            Borrower::Runtime(runtime) => {
                let task = spawn_driver(&runtime, self, &wait_set);
                self.state.lock().driver_tasks.add_task(&runtime, task);
            }
        }
        None
    }

    /// Sleeps for one interval, and at most until `deadline`. Returns whether the loan continues.
    pub(in crate::endpoint) fn supervise_loan(&self, deadline: Nanos) -> bool {
        let mut state = self.state.lock();
        let Some(loan) = state.loan.as_ref().filter(|loan| !loan.is_recalled) else {
            return false;
        };
        let (now, turn_count) = (read_clock(), loan.turn_count);
        let interval_ns = if now >= loan.due_at {
            STALL_TIMEOUT_NS
        } else {
            STANDBY_INTERVAL_NS
        };
        let timeout = Duration::from_nanos(interval_ns.min(deadline.saturating_sub(now)));
        self.standby.wait_for(&mut state, timeout);
        let (now, Some(loan)) = (read_clock(), &mut state.loan) else {
            return false;
        };
        if loan.turn_count == turn_count {
            let watched = &mut [PollFd::new(&*loan.wait_set, PollFlags::IN)];
            if loan.needs_turn()
                || rustix::event::poll(watched, Some(&Timespec::default())) != Ok(0)
            {
                loan.due_at = loan.due_at.min(now);
            }
        }
        loan.has_failed |=
            now.saturating_sub(loan.due_at) >= STALL_TIMEOUT_NS && loan.turn_count == turn_count;
        !loan.has_failed && now < loan.used_at + IDLE_TIMEOUT_NS
    }

    /// Ends the loan, if any, after its current turn.
    pub(in crate::endpoint) fn take_loan(&self) -> Option<Loan> {
        let mut state = self.state.lock();
        self.recall_loan(&mut state, false);
        while state.loan.as_ref()?.engine.is_none() {
            self.standby.wait(&mut state);
        }
        let mut loan = state.loan.take()?;
        self.is_lent.store(false, Ordering::Relaxed);
        loan.take_completions(&mut state.direct_completions);
        self.read_and_unlock(state, usize::MAX);
        if let Some(driver) = loan.driver.take() {
            driver.wake();
        }
        if let Borrower::Thread(thread) = &loan.borrower {
            Waker::from(thread.clone()).wake();
        }
        Some(loan)
    }
}
