//! A bounded queue of frames whose consumer can sleep.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering, fence};

use crossbeam_queue::ArrayQueue;
use rustix::event::{EventfdFlags, eventfd};

const CAPACITY: usize = 4096;

pub(super) struct FrameQueue<T> {
    pub(super) frames: ArrayQueue<T>,
    is_consumer_asleep: AtomicBool,
    event: OwnedFd,
}

impl<T> FrameQueue<T> {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self {
            frames: ArrayQueue::new(CAPACITY),
            is_consumer_asleep: AtomicBool::new(false),
            event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    /// Must follow a change that the consumer waits for. It makes a system call only if that sleeps.
    pub(super) fn wake_consumer(&self) {
        // With the fence in `begin_sleep`, the consumer sees the change or this sees its flag.
        fence(Ordering::SeqCst);
        if self.is_consumer_asleep.swap(false, Ordering::Relaxed) {
            // This fails only if the counter is at its maximum, which also wakes the consumer.
            let _ = rustix::io::write(&self.event, &1_u64.to_ne_bytes());
        }
    }

    /// Makes the descriptor readable at the next `wake_consumer`. Returns whether the queue is empty.
    pub(super) fn begin_sleep(&self) -> bool {
        // This fails if there has been no wake-up.
        let _ = rustix::io::read(&self.event, &mut [0; 8]);
        self.is_consumer_asleep.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        self.frames.is_empty()
    }

    pub(super) fn end_sleep(&self) {
        self.is_consumer_asleep.store(false, Ordering::Relaxed);
    }
}

impl<T> AsFd for FrameQueue<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}
