//! The engines' clock.

use std::time::Duration;

use rustix::time::{ClockId, Timespec, clock_gettime};
use tframe_proto::Nanos;

/// How many consecutive deliveries share one reading of the clock.
const REUSE_LIMIT: u32 = 32;
/// Two timer ticks at the lowest tick rate of Linux.
const MAX_READING_AGE_NS: Nanos = 20_000_000;

/// Returns the time on the clock of [`Message::valid_until`](crate::Message::valid_until) and of
/// request deadlines. It is monotonic and keeps running during suspend.
#[inline]
pub fn read_clock() -> Nanos {
    tframe_io::get_time()
}

/// Returns what to add to [`read_clock`] for the real time, on which hosts roughly agree.
pub(crate) fn read_real_time_offset() -> Nanos {
    convert_to_nanos(std::time::UNIX_EPOCH.elapsed().unwrap_or_default()).wrapping_sub(read_clock())
}

/// Converts a duration, limited to about 146 years so that adding a time cannot overflow.
pub(crate) fn convert_to_nanos(duration: Duration) -> Nanos {
    duration.as_nanos().min(1 << 62) as Nanos
}

pub(crate) fn get_deadline(timeout: Duration) -> Nanos {
    read_clock() + convert_to_nanos(timeout)
}

/// The time for a run of consecutive deliveries.
///
/// The coarse clock is several times cheaper than the precise one, and changes at each timer tick
/// and after a suspend. So a reused reading is at most one tick old, even after a pause.
#[derive(Default)]
pub(crate) struct CachedClock {
    now: Nanos,
    tick: Timespec,
    remaining_uses: u32,
}

impl CachedClock {
    #[inline(always)]
    fn read(&mut self) -> Nanos {
        let tick = clock_gettime(ClockId::RealtimeCoarse);
        if self.remaining_uses == 0 || tick != self.tick {
            *self = Self {
                now: read_clock(),
                tick,
                remaining_uses: REUSE_LIMIT,
            };
        }
        self.remaining_uses -= 1;
        self.now
    }

    /// Returns a time that is not before the current one, for comparison with a lease.
    #[inline(always)]
    pub(crate) fn read_upper_bound(&mut self) -> Nanos {
        self.read() + MAX_READING_AGE_NS
    }
}
