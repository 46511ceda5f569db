//! The task that runs a lent engine on a tokio runtime.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;
use std::sync::{Arc, Once};
use std::task::{Context, Poll};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::endpoint::channel::Channel;
use crate::poller::wait_set::WaitSet;

/// Dropping it ends the loan, also when the runtime shuts down.
struct DriverTask {
    channel: Arc<Channel>,
    wait_set: Arc<WaitSet>,
    is_multi_thread: bool,
}

pub(super) fn spawn_driver(runtime: &Handle, channel: Arc<Channel>, wait_set: Arc<WaitSet>) {
    let is_multi_thread = runtime.runtime_flavor() != RuntimeFlavor::CurrentThread;
    let task = DriverTask {
        channel,
        wait_set,
        is_multi_thread,
    };
    runtime.spawn(async move {
        if let Some(registration) = register_wait_set(task.wait_set.clone()) {
            poll_fn(|context| task.poll_engine(&registration, context)).await;
        }
    });
}

/// Returns `None` on a runtime without an I/O driver. Tokio reports that only by a panic, which must
/// neither abort the process nor reach the application's hook.
fn register_wait_set(wait_set: Arc<WaitSet>) -> Option<AsyncFd<Arc<WaitSet>>> {
    thread_local! {
        static IS_REGISTERING: Cell<bool> = const { Cell::new(false) };
    }
    static HOOK: Once = Once::new();
    cfg!(panic = "unwind").then_some(())?;
    HOOK.call_once(|| {
        let hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_REGISTERING.get() {
                hook(info);
            }
        }));
    });
    IS_REGISTERING.set(true);
    #[allow(
        deprecated,
        reason = "a WaitSet owns its descriptor, as the unsafe replacement requires"
    )]
    let result = panic::catch_unwind(AssertUnwindSafe(|| {
        AsyncFd::with_interest(wait_set, Interest::READABLE)
    }));
    IS_REGISTERING.set(false);
    result.ok()?.ok()
}

impl DriverTask {
    fn poll_engine(
        &self,
        registration: &AsyncFd<Arc<WaitSet>>,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        let mut is_readable = false;
        while let Poll::Ready(result) = registration.poll_read_ready(context) {
            let Ok(mut guard) = result else {
                return Poll::Ready(());
            };
            guard.clear_ready();
            is_readable = true;
        }
        let Some(woken_count) = self.channel.drive_loan(&self.wait_set, is_readable, true) else {
            return Poll::Ready(());
        };
        // A worker runs the task that it woke last first, so each of a batch's sends would be
        // transmitted alone if it woke this task.
        let waker = (!self.is_multi_thread || woken_count <= 1).then(|| context.waker());
        if !self.channel.suspend_driver(&self.wait_set, waker) || waker.is_none() {
            // This schedules the task after those that are ready.
            _ = pin!(tokio::task::yield_now()).poll(context);
        }
        Poll::Pending
    }
}

impl Drop for DriverTask {
    fn drop(&mut self) {
        self.channel.fail_loan(&self.wait_set);
    }
}
