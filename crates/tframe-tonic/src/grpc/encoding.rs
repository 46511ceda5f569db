//! Keeps the encoding of long responses from delaying other methods.
//!
//! A response's first message is encoded when its body is first polled, before any window applies. A burst
//! of 100 requests for batches of 1 MB would occupy a worker for 100 encodings, ahead of every later RPC.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use rustc_hash::FxBuildHasher;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::body::COALESCING_BYTES;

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

    fn get_slot(&self, method: MethodHash) -> &AtomicU64 {
        &self.long_methods[method.0 as usize % SLOT_COUNT]
    }

    /// Returns whether the response of `method` should be encoded in a turn.
    pub fn is_long(&self, method: MethodHash) -> bool {
        self.get_slot(method).load(Ordering::Relaxed) == method.0
    }

    /// Lets the runtime's other tasks run first. The turn ends when the result is dropped.
    pub async fn wait_for_turn(&self) -> Option<SemaphorePermit<'_>> {
        let turn = self.turns.acquire().await.ok();
        tokio::task::yield_now().await;
        turn
    }

    /// Records how much of a response was encoded before its reply.
    pub fn record_length(&self, method: MethodHash, length: usize) {
        let is_long = length >= COALESCING_BYTES;
        if is_long != self.is_long(method) {
            (self.get_slot(method)).store(if is_long { method.0 } else { 0 }, Ordering::Relaxed);
        }
    }
}
