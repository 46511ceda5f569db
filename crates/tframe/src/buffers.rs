//! The process's buffer pool, and the thread that maps and frees its memory so that no engine has to.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::Wake;
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;

use parking_lot::Mutex;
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
                *state = Some((builder.spawn(maintain_pool)?, 1));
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

fn maintain_pool() {
    BUFFER_POOL.set_waker(Some(Arc::new(ThreadWaker(thread::current())).into()));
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
