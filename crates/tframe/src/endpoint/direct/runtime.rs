//! The task that runs a lent engine on a tokio runtime.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{self, AssertUnwindSafe};
use std::pin::pin;
use std::sync::{Arc, Once};
use std::task::{Context, Poll};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Handle, Id, RuntimeFlavor};
use tokio::task::JoinHandle;

use crate::endpoint::channel::Channel;
use crate::poller::wait_set::WaitSet;

/// The driver tasks of one channel. A runtime that nothing runs would collect one for each loan.
#[derive(Default)]
pub(crate) struct DriverTasks(Vec<(Id, JoinHandle<()>)>);

impl DriverTasks {
    pub(crate) fn add_task(&mut self, runtime: &Handle, task: JoinHandle<()>) {
        self.0.push((runtime.id(), task));
    }

    /// Returns whether `runtime` has yet to finish the task of an earlier loan.
    pub(crate) fn has_task_on(&mut self, runtime: &Handle) -> bool {
        self.0.retain(|(_, task)| !task.is_finished());
        self.0.iter().any(|(id, _)| *id == runtime.id())
    }
}

/// Dropping it ends the loan, also when the runtime shuts down.
struct DriverTask {
    channel: Arc<Channel>,
    wait_set: Arc<WaitSet>,
    is_multi_thread: bool,
}

/// The task owns neither `channel` nor `wait_set` until it runs, which it may never do.
pub(crate) fn spawn_driver(
    runtime: &Handle,
    channel: &Arc<Channel>,
    wait_set: &Arc<WaitSet>,
) -> JoinHandle<()> {
    let is_multi_thread = runtime.runtime_flavor() != RuntimeFlavor::CurrentThread;
    let (channel, wait_set) = (Arc::downgrade(channel), Arc::downgrade(wait_set));
    runtime.spawn(async move {
        let (Some(channel), Some(wait_set)) = (channel.upgrade(), wait_set.upgrade()) else {
            return;
        };
        let task = DriverTask {
            channel,
            wait_set,
            is_multi_thread,
        };
        if let Some(registration) = register_wait_set(task.wait_set.clone()) {
            poll_fn(|context| task.poll_engine(&registration, context)).await;
        }
    })
}

/// Returns `None` on a runtime without an I/O driver. Tokio reports that only by a panic, which must
/// neither abort the process nor reach the application's hook.
fn register_wait_set(wait_set: Arc<WaitSet>) -> Option<AsyncFd<Arc<WaitSet>>> {
    thread_local! {
        static IS_REGISTERING: Cell<bool> = const { Cell::new(false) };
    }
    static HOOK: Once = Once::new();
    // A thread that unwinds cannot replace the hook.
    (cfg!(panic = "unwind") && !std::thread::panicking()).then_some(())?;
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
