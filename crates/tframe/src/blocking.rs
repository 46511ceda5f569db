//! Runs a future on the calling thread, and while it waits, the engines that the thread has borrowed.

use std::cell::{Cell, RefCell};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use crossbeam_utils::sync::{Parker, Unparker};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use smallvec::SmallVec;
use tframe_proto::Nanos;

use crate::clock::read_real_time_offset;
use crate::config::DEFAULT_SPIN_US;
use crate::driver::{SpinPolicy, ThreadTimes};
use crate::endpoint::channel::Channel;
use crate::poller::signal::{self, Signal};
use crate::poller::wait_set::WaitSet;
use crate::read_clock;

/// A thread that uses [`block_on`]. It is also that function's waker.
pub(crate) struct BlockedThread {
    unparker: Unparker,
    is_notified: AtomicBool,
    /// Ends a sleep on wait sets. It is created for the first loan.
    signal: OnceLock<Signal>,
    /// The channels that may have lent their engine to the thread.
    lenders: Mutex<Vec<Weak<Channel>>>,
}

struct WatchedLoan {
    channel: Arc<Channel>,
    wait_set: Arc<WaitSet>,
    is_readable: bool,
}

/// What a thread needs in order to wait.
struct WaitState {
    thread: Arc<BlockedThread>,
    waker: Waker,
    /// The thread's own park token may belong to another executor.
    parker: Parker,
    spin_policy: RefCell<SpinPolicy>,
}

thread_local! {
    static CURRENT: WaitState = WaitState::new();
    static IS_BLOCKING: Cell<bool> = const { Cell::new(false) };
}

/// Restores the previous value of `IS_BLOCKING`.
struct BlockingGuard(bool);

impl Drop for BlockingGuard {
    fn drop(&mut self) {
        IS_BLOCKING.set(self.0);
    }
}

impl Wake for BlockedThread {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_notified.swap(true, Ordering::AcqRel) {
            self.unparker.unpark();
            if let Some(signal) = self.signal.get() {
                signal.raise(signal::WORK);
            }
        }
    }
}

impl BlockedThread {
    /// Returns whether the calling thread is in [`block_on`].
    #[inline]
    pub(crate) fn is_blocking() -> bool {
        IS_BLOCKING.get()
    }

    /// Returns the calling thread if it is in [`block_on`].
    pub(crate) fn find_current() -> Option<Arc<Self>> {
        Self::is_blocking().then(|| CURRENT.with(|state| state.thread.clone()))
    }

    #[inline]
    pub(crate) fn is_current(&self) -> bool {
        CURRENT.try_with(|state| std::ptr::eq(self, &*state.thread)) == Ok(true)
    }

    /// Without a descriptor for the signal, the thread ignores the loan, which is then recalled.
    pub(crate) fn add_loan(self: &Arc<Self>, channel: &Arc<Channel>) {
        if self.signal.get().is_none() {
            let Ok(signal) = Signal::new() else { return };
            self.signal.get_or_init(|| signal);
        }
        let (mut lenders, channel) = (self.lenders.lock(), Arc::downgrade(channel));
        lenders.retain(|other| !other.ptr_eq(&channel));
        lenders.push(channel);
        self.wake_by_ref();
    }

    fn list_loans(&self) -> SmallVec<[WatchedLoan; 4]> {
        let mut loans = SmallVec::new();
        let find_loan = |channel: Arc<Channel>| {
            Some(WatchedLoan {
                wait_set: channel.find_own_loan()?,
                channel,
                is_readable: false,
            })
        };
        self.lenders.lock().retain(|channel| {
            channel
                .upgrade()
                .and_then(find_loan)
                .map(|loan| loans.push(loan))
                .is_some()
        });
        loans
    }

    /// Gives each engine a turn, and then sleeps until `sleep_deadline`, if present, or until there is work.
    fn drive_loans(&self, loans: &mut SmallVec<[WatchedLoan; 4]>, sleep_deadline: Option<Nanos>) {
        loans.retain(|loan| {
            let is_readable = std::mem::take(&mut loan.is_readable);
            loan.channel
                .drive_loan(&loan.wait_set, is_readable, sleep_deadline.is_some())
                .is_some()
        });
        let (Some(deadline), Some(signal)) = (sleep_deadline, self.signal.get()) else {
            return;
        };
        signal.take_flags();
        if self.is_notified.load(Ordering::Acquire)
            || !loans
                .iter()
                .all(|loan| loan.channel.suspend_driver(&loan.wait_set, None))
            || !signal.begin_sleep()
        {
            return;
        }
        let wait_sets = loans
            .iter()
            .map(|loan| PollFd::new(&*loan.wait_set, PollFlags::IN));
        let mut watched =
            SmallVec::<[_; 5]>::from_iter(wait_sets.chain([PollFd::new(signal, PollFlags::IN)]));
        // A sleep without a timeout programs no timer.
        let timeout = (deadline != Nanos::MAX)
            .then(|| {
                Timespec::try_from(Duration::from_nanos(deadline.saturating_sub(read_clock()))).ok()
            })
            .flatten();
        // After EINTR the caller sleeps again.
        _ = rustix::event::poll(&mut watched, timeout.as_ref());
        let readiness = SmallVec::<[_; 5]>::from_iter(
            watched.into_iter().map(|entry| !entry.revents().is_empty()),
        );
        signal.end_sleep(readiness[loans.len()]);
        for (loan, is_readable) in loans.iter_mut().zip(readiness) {
            loan.is_readable = is_readable;
        }
    }
}

/// Blocks until `future` completes. While its waits are short and its CPU is free, the thread polls
/// instead of sleeping, so a prompt reply costs no wake-up. Do not call it from inside a future.
pub fn block_on<F: Future>(future: F) -> F::Output {
    block_until(future, Nanos::MAX).expect("the clock reached Nanos::MAX")
}

/// Returns `None` if `future` is still pending at `deadline`.
pub(crate) fn block_until<F: Future>(future: F, deadline: Nanos) -> Option<F::Output> {
    let mut future = pin!(future);
    CURRENT
        .try_with(|state| {
            let guard = BlockingGuard(IS_BLOCKING.replace(true));
            state.run_future(future.as_mut(), deadline, guard.0)
        })
        // An `atexit` handler or a thread-local destructor can run after `CURRENT` has been destroyed.
        .unwrap_or_else(|_| WaitState::new().run_future(future, deadline, false))
}

impl WaitState {
    fn new() -> Self {
        let parker = Parker::new();
        let thread = Arc::new(BlockedThread {
            unparker: parker.unparker().clone(),
            is_notified: AtomicBool::new(false),
            signal: OnceLock::new(),
            lenders: Mutex::default(),
        });
        Self {
            waker: thread.clone().into(),
            thread,
            parker,
            spin_policy: SpinPolicy::new(DEFAULT_SPIN_US * 1000, read_real_time_offset()).into(),
        }
    }

    /// A wait that `is_nested` in another shares its waker, and so repeats the wake-ups that it consumes.
    fn run_future<F: Future>(
        &self,
        mut future: Pin<&mut F>,
        deadline: Nanos,
        is_nested: bool,
    ) -> Option<F::Output> {
        let mut was_notified = false;
        let output = loop {
            if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&self.waker))
            {
                self.spin_policy.borrow_mut().record_messages(1);
                break Some(output);
            }
            if !self.wait_for_notification(deadline) {
                break None;
            }
            was_notified |= self.thread.is_notified.swap(false, Ordering::AcqRel);
        };
        if is_nested && was_notified {
            self.waker.wake_by_ref();
        }
        output
    }

    /// Returns false if `deadline` has passed.
    fn wait_for_notification(&self, deadline: Nanos) -> bool {
        let thread = &self.thread;
        let (mut now, mut loans) = (read_clock(), thread.list_loans());
        let spin_deadline = self
            .spin_policy
            .borrow_mut()
            .begin_wait(now, ThreadTimes::read);
        while now < deadline && !thread.is_notified.load(Ordering::Relaxed) {
            if !loans.is_empty() {
                thread.drive_loans(&mut loans, (now >= spin_deadline).then_some(deadline));
            } else if now < spin_deadline {
                std::hint::spin_loop();
            } else {
                self.parker
                    .park_timeout(Duration::from_nanos(deadline - now));
            }
            now = read_clock();
        }
        self.spin_policy.borrow_mut().end_wait(now);
        now < deadline
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, poll_fn};

    use super::*;
    use crate::clock::get_deadline;

    #[test]
    fn nested_wait_keeps_the_wake_up_of_the_outer_future() {
        let mut poll_count = 0;
        let outer = poll_fn(|context| {
            poll_count += 1;
            if poll_count > 1 {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            block_until(pending::<()>(), get_deadline(Duration::from_millis(5)));
            Poll::Pending
        });
        assert!(block_until(outer, get_deadline(Duration::from_secs(30))).is_some());
    }

    #[test]
    fn wait_keeps_the_park_token_of_another_executor() {
        std::thread::current().unpark();
        block_until(pending::<()>(), get_deadline(Duration::from_millis(5)));
        let deadline = get_deadline(Duration::from_secs(30));
        std::thread::park_timeout(Duration::from_secs(30));
        assert!(read_clock() < deadline);
    }
}
