//! Interrupts an engine's wait from another thread, with a system call only if it sleeps.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::Wake;

use rustix::event::{EventfdFlags, eventfd};

/// The application or another engine has work for this engine.
pub(crate) const WORK: u8 = 1;
/// A monitor waits for a snapshot.
pub(crate) const STATUS: u8 = 2;
/// Another engine has transferred a stream.
pub(crate) const STREAM: u8 = 4;
/// Another engine of the endpoint has panicked, or could not be started.
pub(crate) const ABORT: u8 = 16;
const SLEEPING: u8 = 8;

/// Flags for a thread that may sleep on the descriptor.
#[repr(align(128))]
pub struct Signal {
    flags: AtomicU8,
    event: OwnedFd,
}

impl Signal {
    /// Returns a signal with no flag raised.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            flags: AtomicU8::new(0),
            event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    pub(crate) fn raise(&self, flag: u8) {
        if self.flags.fetch_or(flag, Ordering::AcqRel) == SLEEPING {
            // The write fails only if the counter is full, and then the descriptor is readable.
            _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
        }
    }

    /// Returns and clears the raised flags.
    pub fn take_flags(&self) -> u8 {
        if self.flags.load(Ordering::Relaxed) == 0 {
            return 0;
        }
        self.flags.swap(0, Ordering::AcqRel)
    }

    /// Returns false if a flag is raised. Otherwise the next `raise` makes the descriptor readable.
    pub fn begin_sleep(&self) -> bool {
        self.flags
            .compare_exchange(0, SLEEPING, Ordering::AcqRel, Ordering::Acquire)
            .is_ok()
    }

    /// Follows each sleep.
    pub fn end_sleep(&self, is_readable: bool) {
        self.flags.fetch_and(!SLEEPING, Ordering::AcqRel);
        if is_readable {
            _ = rustix::io::read(&self.event, &mut [0; 8]);
        }
    }
}

impl AsFd for Signal {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.raise(WORK);
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.raise(WORK);
    }
}
