//! Closing sockets whose options another process controls.
//!
//! The last `close` of a TCP socket waits for as long as its `SO_LINGER` says, even if the socket is
//! non-blocking or is only queued on the Unix socket that is closed. A process that shares the socket
//! can set the option again at any time, so clearing it does not help. A pending signal ends the wait.

use std::borrow::Borrow;
use std::cell::Cell;
use std::net::TcpStream;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Once;
use std::{mem, ptr};

/// Its default action is to ignore it, so an empty handler changes nothing else.
const SIGNAL: libc::c_int = libc::SIGURG;
const SIGNAL_INTERVAL_NS: libc::c_long = 200_000;

/// A timer that sends [`SIGNAL`] to the thread that created it.
struct ThreadTimer {
    id: libc::timer_t,
    interval_ns: Cell<libc::c_long>,
}

thread_local! {
    /// `None` if the process is at its limit of pending signals.
    static TIMER: Option<ThreadTimer> = ThreadTimer::create();
}

extern "C" fn ignore_signal(_: libc::c_int) {}

impl ThreadTimer {
    fn create() -> Option<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: Zero is a valid value of each structure, every pointer refers to a local, and the
        // handler does nothing.
        unsafe {
            HANDLER.call_once(|| {
                let mut action: libc::sigaction = mem::zeroed();
                action.sa_sigaction = ignore_signal as *const () as libc::sighandler_t;
                libc::sigaction(SIGNAL, &action, ptr::null_mut());
            });
            let mut signals = mem::zeroed();
            libc::sigemptyset(&mut signals);
            libc::sigaddset(&mut signals, SIGNAL);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = SIGNAL;
            event.sigev_notify_thread_id = libc::gettid();
            let mut id = mem::zeroed();
            (libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut id) == 0).then(|| Self {
                id,
                interval_ns: Cell::new(0),
            })
        }
    }

    /// Returns the previous interval. 0 stops the timer.
    fn replace_interval(&self, interval_ns: libc::c_long) -> libc::c_long {
        let interval = libc::timespec {
            tv_sec: 0,
            tv_nsec: interval_ns,
        };
        let setting = libc::itimerspec {
            it_interval: interval,
            it_value: interval,
        };
        // SAFETY: The timer exists until `self` is dropped.
        unsafe { libc::timer_settime(self.id, 0, &setting, ptr::null_mut()) };
        self.interval_ns.replace(interval_ns)
    }
}

impl Drop for ThreadTimer {
    fn drop(&mut self) {
        // SAFETY: The timer exists, and is not used again.
        unsafe { libc::timer_delete(self.id) };
    }
}

/// Runs `close_sockets`, in which no `close` or `connect` waits for more than 200 µs. It must not panic.
/// The first call installs an empty handler for `SIGURG`.
pub fn run_without_linger<T>(close_sockets: impl FnOnce() -> T) -> T {
    let replace_interval = |interval_ns| {
        TIMER.with(|timer| (timer.as_ref()).map_or(0, |timer| timer.replace_interval(interval_ns)))
    };
    let previous_interval_ns = replace_interval(SIGNAL_INTERVAL_NS);
    let result = close_sockets();
    replace_interval(previous_interval_ns);
    result
}

/// A kernel TCP connection whose drop does not linger, whoever else holds the socket.
pub struct KernelStream {
    /// `None` only during the drop.
    stream: Option<TcpStream>,
    is_shared: bool,
}

impl KernelStream {
    /// Wraps a socket of which another process may keep a descriptor.
    pub(crate) fn from_shared(socket: OwnedFd) -> Self {
        Self {
            stream: Some(socket.into()),
            is_shared: true,
        }
    }

    /// Returns whether another process may hold the socket.
    pub(crate) fn is_shared(&self) -> bool {
        self.is_shared
    }
}

impl From<TcpStream> for KernelStream {
    fn from(stream: TcpStream) -> Self {
        Self {
            stream: Some(stream),
            is_shared: false,
        }
    }
}

impl Deref for KernelStream {
    type Target = TcpStream;

    #[inline]
    fn deref(&self) -> &TcpStream {
        self.stream
            .as_ref()
            .expect("only the drop takes the stream")
    }
}

impl Borrow<TcpStream> for KernelStream {
    fn borrow(&self) -> &TcpStream {
        self
    }
}

impl AsFd for KernelStream {
    #[inline]
    fn as_fd(&self) -> BorrowedFd<'_> {
        TcpStream::as_fd(self)
    }
}

impl Drop for KernelStream {
    fn drop(&mut self) {
        if self.is_shared {
            run_without_linger(|| self.stream = None);
        }
    }
}
