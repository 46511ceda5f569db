//! Runs a future on the calling thread.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use tframe_proto::Nanos;

use crate::clock::read_real_time_offset;
use crate::config::DEFAULT_SPIN_US;
use crate::driver::{SpinPolicy, ThreadTimes};
use crate::read_clock;

struct Signal {
    thread: Thread,
    is_notified: AtomicBool,
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_notified.swap(true, Ordering::AcqRel) {
            self.thread.unpark();
        }
    }
}

thread_local! {
    static SPIN_POLICY: RefCell<SpinPolicy> =
        SpinPolicy::new(DEFAULT_SPIN_US * 1000, read_real_time_offset()).into();
    static SIGNAL: (Arc<Signal>, Waker) = {
        let signal = Arc::new(Signal { thread: thread::current(), is_notified: AtomicBool::new(false) });
        (signal.clone(), signal.into())
    };
}

/// Blocks until `future` completes. While its waits are short and its CPU is free, the thread polls
/// instead of sleeping, so a prompt reply costs no wake-up. Do not call it from inside a future.
pub fn block_on<F: Future>(future: F) -> F::Output {
    block_until(future, Nanos::MAX).expect("the clock reached Nanos::MAX")
}

/// Returns `None` if `future` is still pending at `deadline`.
pub(crate) fn block_until<F: Future>(future: F, deadline: Nanos) -> Option<F::Output> {
    let mut future = pin!(future);
    SIGNAL.with(|(signal, waker)| {
        loop {
            if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(waker)) {
                SPIN_POLICY.with_borrow_mut(|policy| policy.record_messages(1));
                return Some(output);
            }
            let mut now = read_clock();
            let spin_deadline =
                SPIN_POLICY.with_borrow_mut(|policy| policy.begin_wait(now, ThreadTimes::read));
            while now < deadline && !signal.is_notified.load(Ordering::Relaxed) {
                if now < spin_deadline {
                    std::hint::spin_loop();
                } else {
                    thread::park_timeout(Duration::from_nanos(deadline - now));
                }
                now = read_clock();
            }
            SPIN_POLICY.with_borrow_mut(|policy| policy.end_wait(now));
            if now >= deadline {
                return None;
            }
            signal.is_notified.swap(false, Ordering::AcqRel);
        }
    })
}
