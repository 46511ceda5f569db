//! Keeps the encoding of long responses from delaying other methods.
//!
//! A response's first message is encoded when its body is first polled, before any window applies. A burst
//! of 100 requests for batches of 1 MB would occupy a worker for 100 encodings, ahead of every later RPC.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Buf;
use rustc_hash::FxBuildHasher;
use tokio::sync::Semaphore;

use super::body::{BodySource, COALESCING_BYTES};

const SLOT_COUNT: usize = 64;

/// The hash of a method's path.
#[derive(Clone, Copy)]
pub struct MethodHash(u64);

impl MethodHash {
    pub fn new(path: &str) -> Self {
        Self(FxBuildHasher.hash_one(path))
    }
}

/// It affects only the order in which tasks run.
pub struct EncodingQueue {
    /// The methods whose last response began with a long message, in a direct-mapped table.
    long_methods: [AtomicU64; SLOT_COUNT],
    turns: Semaphore,
}

impl EncodingQueue {
    pub fn new(worker_count: usize) -> Self {
        Self {
            long_methods: [const { AtomicU64::new(0) }; SLOT_COUNT],
            turns: Semaphore::new(worker_count),
        }
    }

    /// Runs [`BodySource::read_ahead`]. For a long method, it first lets the runtime's other tasks run.
    pub async fn read_ahead(&self, method: MethodHash, source: &mut BodySource, max_bytes: usize) {
        let slot = &self.long_methods[method.0 as usize % SLOT_COUNT];
        let was_long = slot.load(Ordering::Relaxed) == method.0;
        let mut _turn = None;
        if was_long {
            _turn = self.turns.acquire().await.ok();
            tokio::task::yield_now().await;
        }
        source.read_ahead(max_bytes);
        let is_long = source.remaining() >= COALESCING_BYTES;
        if is_long != was_long {
            slot.store(if is_long { method.0 } else { 0 }, Ordering::Relaxed);
        }
    }
}
