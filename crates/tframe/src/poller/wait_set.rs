//! One descriptor that stands for all that an engine waits for, so that another event loop can run it.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::signal::Signal;

const DEVICE_KEY: u64 = 0;
const SIGNAL_KEY: u64 = 1;
const SOCKET_KEY: u64 = 2;
const TIMER_KEY: u64 = 4;

/// The ready descriptors other than the device's, which every pass polls.
#[derive(Clone, Copy, Default)]
pub(crate) struct Readiness {
    pub(crate) is_signalled: bool,
    pub(crate) has_socket_input: bool,
}

/// It keeps none of the engine's descriptors open.
pub(crate) struct WaitSet {
    epoll: OwnedFd,
    timer: OwnedFd,
}

impl WaitSet {
    pub(crate) fn new(
        signal: &Signal,
        sockets: &[BorrowedFd<'_>],
        devices: &[BorrowedFd<'_>],
    ) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        for (descriptors, key, flags) in [
            (devices, DEVICE_KEY, EventFlags::IN),
            (&[signal.as_fd()], SIGNAL_KEY, EventFlags::IN),
            (sockets, SOCKET_KEY, EventFlags::IN),
            // The timer is never read.
            (&[timer.as_fd()], TIMER_KEY, EventFlags::IN | EventFlags::ET),
        ] {
            for descriptor in descriptors {
                epoll::add(&epoll, descriptor, EventData::new_u64(key), flags)?;
            }
        }
        Ok(Self { epoll, timer })
    }

    /// Makes the set readable at `time`.
    pub(crate) fn set_timer(&self, time: tframe_proto::Nanos) {
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: Duration::from_nanos(time)
                .try_into()
                .expect("Nanos fits a Timespec"),
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the setting is valid");
    }

    pub(crate) fn poll_readiness(&self) -> Readiness {
        let mut events = [MaybeUninit::uninit(); 32];
        // A poll without a timeout is not interrupted.
        let keys = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()))
            .map_or(0, |(events, _)| {
                events.iter().fold(0, |keys, event| keys | event.data.u64())
            });
        Readiness {
            is_signalled: keys & SIGNAL_KEY != 0,
            has_socket_input: keys & SOCKET_KEY != 0,
        }
    }
}

impl AsFd for WaitSet {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

impl AsRawFd for WaitSet {
    fn as_raw_fd(&self) -> RawFd {
        self.epoll.as_raw_fd()
    }
}
