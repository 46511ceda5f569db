//! Closing sockets whose options another process controls.
//!
//! The last `close` of a TCP socket waits for as long as its `SO_LINGER` says, even if the socket is
//! non-blocking or is only queued on the Unix socket that is closed. A process that shares the socket
//! can set the option again at any time, so clearing it does not help. A pending signal ends the wait.

use std::borrow::Borrow;
use std::net::TcpStream;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicU64};
use std::{mem, ptr};

use crate::get_time;

/// Its default action is to ignore it, so a handler changes nothing else.
const SIGNAL: libc::c_int = libc::SIGURG;
const MIN_TIMEOUT_NS: u64 = 200_000;
const MAX_TIMEOUT_NS: u64 = 100_000_000;
/// A tracer stops the thread once to deliver a signal, and three more times after the handler has set
/// the timer. If the timer always expired during those stops, the thread would run only its handler.
const STOPS_AFTER_DELIVERY: u64 = 3;

/// Owns a one-shot timer that sends [`SIGNAL`] to the thread that created it.
struct ThreadTimer(libc::timer_t);

/// What the handler needs to set its thread's timer again.
struct TimerState {
    id: AtomicPtr<libc::c_void>,
    /// 0 while the timer is stopped.
    expiry_time: AtomicU64,
}

thread_local! {
    /// `None` if the process is at its limit of pending signals.
    static TIMER: Option<ThreadTimer> = ThreadTimer::create();
    /// Has neither lazy initialization nor a destructor, so that a signal handler can use it.
    static STATE: TimerState = const {
        TimerState {
            id: AtomicPtr::new(ptr::null_mut()),
            expiry_time: AtomicU64::new(0),
        }
    };
}

extern "C" fn restart_timer(_: libc::c_int) {
    STATE.with(|state| {
        let expiry_time = state.expiry_time.load(SeqCst);
        if expiry_time != 0 {
            let delay_ns = get_time().saturating_sub(expiry_time);
            state.set_timeout(
                (MIN_TIMEOUT_NS + STOPS_AFTER_DELIVERY * delay_ns).min(MAX_TIMEOUT_NS),
            );
        }
    });
}

impl ThreadTimer {
    fn create() -> Option<Self> {
        static HANDLER: Once = Once::new();
        // SAFETY: Zero is a valid value of each structure, every pointer refers to a local, and the
        // handler makes only async-signal-safe calls, which succeed and so keep `errno`.
        unsafe {
            HANDLER.call_once(|| {
                let mut action: libc::sigaction = mem::zeroed();
                action.sa_sigaction = restart_timer as *const () as libc::sighandler_t;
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
            (libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut id) == 0).then(|| {
                STATE.with(|state| state.id.store(id, SeqCst));
                Self(id)
            })
        }
    }
}

impl TimerState {
    /// Returns whether the timer was running. `timeout_ns` is less than a second, and 0 stops the timer.
    fn set_timeout(&self, timeout_ns: u64) -> bool {
        let expiry_time = match timeout_ns {
            0 => 0,
            _ => get_time() + timeout_ns,
        };
        let was_running = self.expiry_time.swap(expiry_time, SeqCst) != 0;
        let [it_interval, it_value] = [0, timeout_ns].map(|duration_ns| libc::timespec {
            tv_sec: 0,
            tv_nsec: duration_ns as libc::c_long,
        });
        let setting = libc::itimerspec {
            it_interval,
            it_value,
        };
        // SAFETY: The timer runs only within `run_without_linger`, while its `ThreadTimer` exists.
        unsafe { libc::timer_settime(self.id.load(SeqCst), 0, &setting, ptr::null_mut()) };
        was_running
    }
}

impl Drop for ThreadTimer {
    fn drop(&mut self) {
        // SAFETY: The timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// Runs `close_sockets`, in which no `close` or `connect` waits for more than 200 µs, plus three times
/// the delay of the previous signal. It must not panic. The first call installs a handler for `SIGURG`.
pub fn run_without_linger<T>(close_sockets: impl FnOnce() -> T) -> T {
    let set_timeout = |timeout_ns| {
        TIMER.with(Option::is_some) && STATE.with(|state| state.set_timeout(timeout_ns))
    };
    let is_nested = set_timeout(MIN_TIMEOUT_NS);
    let result = close_sockets();
    set_timeout(if is_nested { MIN_TIMEOUT_NS } else { 0 });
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
