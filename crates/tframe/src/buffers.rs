//! The process's buffer pool, and the thread that maps and frees its memory so that no engine has to.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::Wake;
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use tframe_io::HUGE_PAGE_BYTES;
use tframe_proto::BufferPool;

use crate::read_clock;

/// The buffers of all the process's endpoints.
pub(crate) static BUFFER_POOL: LazyLock<BufferPool> = LazyLock::new(BufferPool::default);

/// The running thread, and the number of its `PoolThread` handles.
static THREAD: Mutex<Option<(JoinHandle<()>, usize)>> = Mutex::new(None);
static IS_STOPPING: AtomicBool = AtomicBool::new(false);

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Keeps the pool's thread running. Dropping the last handle ends it, and frees the idle buffers.
pub(crate) struct PoolThread(());

impl PoolThread {
    pub(crate) fn start() -> io::Result<Self> {
        match &mut *THREAD.lock() {
            Some((_, handle_count)) => *handle_count += 1,
            state => {
                IS_STOPPING.store(false, Ordering::Relaxed);
                let builder = thread::Builder::new().name("tframe-buffers".into());
                let handle = builder.spawn(maintain_pool)?;
                BUFFER_POOL.set_waker(Some(Arc::new(ThreadWaker(handle.thread().clone())).into()));
                // It may have missed a wake-up.
                handle.thread().unpark();
                *state = Some((handle, 1));
            }
        }
        Ok(Self(()))
    }
}

impl Drop for PoolThread {
    fn drop(&mut self) {
        let mut state = THREAD.lock();
        let last = state.take_if(|(_, handle_count)| {
            *handle_count -= 1;
            *handle_count == 0
        });
        if let Some((handle, _)) = last {
            IS_STOPPING.store(true, Ordering::Relaxed);
            handle.thread().unpark();
            // A panic has been reported by its own thread.
            _ = handle.join();
        }
    }
}

/// Maps the pool's full reserve for messages of up to `max_length` bytes, in huge pages if the kernel
/// provides them. The caller must hold a [`PoolThread`]. See `journal/host-memory.md`.
pub(crate) fn map_full_reserve(max_length: usize) {
    BUFFER_POOL.keep_full_reserve(max_length);
    BUFFER_POOL.refill_buffers();
    // Allocators place consecutive small buffers next to each other, so they fill whole pages.
    let pages: BTreeSet<_> = (BUFFER_POOL.list_idle_ranges().into_iter())
        .flat_map(|range| range.start / HUGE_PAGE_BYTES..range.end.div_ceil(HUGE_PAGE_BYTES))
        .collect();
    for page in pages {
        let start = std::ptr::without_provenance_mut(page * HUGE_PAGE_BYTES);
        tframe_io::request_huge_pages(start, HUGE_PAGE_BYTES);
    }
}

fn maintain_pool() {
    while !IS_STOPPING.load(Ordering::Relaxed) {
        BUFFER_POOL.refill_buffers();
        let now = read_clock();
        match BUFFER_POOL.trim_buffers(now) {
            Some(time) => thread::park_timeout(Duration::from_nanos(time.saturating_sub(now))),
            None => thread::park(),
        }
    }
    BUFFER_POOL.set_waker(None);
    BUFFER_POOL.clear_buffers();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_page_faults() -> u64 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let mut fields = stat.rsplit_once(')').unwrap().1.split_whitespace();
        fields.nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn growing_backlog_takes_no_page_fault_while_another_thread_refills() {
        const LENGTH: usize = 1 << 20;
        let (pool, payload) = (BufferPool::default(), vec![7; LENGTH]);
        let add_message = |_| {
            thread::scope(|scope| drop(scope.spawn(|| pool.refill_buffers())));
            let initial_count = count_page_faults();
            let message = pool.share_payload(payload[..].into());
            (message, count_page_faults() - initial_count)
        };
        let backlog = Vec::from_iter((0..40).map(add_message));
        // Without the reserve, each message takes 256 faults.
        let fault_count: u64 = backlog[20..].iter().map(|entry| entry.1).sum();
        assert!(fault_count < 64, "{fault_count} page faults");
    }
}
