//! Keeps a receiver that always finds a message from starving its executor.
//!
//! Tokio's cooperative budget would cover only tokio, and would stop another executor inside a tokio task.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

const MAX_CONSECUTIVE_DEQUEUES: u32 = 64;

thread_local! {
    /// The thread's dequeues since one last waited or yielded.
    static DEQUEUE_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Runs `dequeue`, and first yields once if too many dequeues have followed each other.
pub(super) async fn yield_periodically<T>(dequeue: impl Future<Output = T>) -> T {
    let mut dequeue = pin!(dequeue);
    poll_fn(|context| {
        let count = DEQUEUE_COUNT.replace(0);
        if count >= MAX_CONSECUTIVE_DEQUEUES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let output = std::task::ready!(dequeue.as_mut().poll(context));
        DEQUEUE_COUNT.set(count + 1);
        Poll::Ready(output)
    })
    .await
}
