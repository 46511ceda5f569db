//! An endpoint's clock and record file.

use std::path::Path;
use std::time::Duration;

use tframe::{Nanos, read_clock};

use super::record::{Header, Record, Writer};

/// Nanoseconds per millisecond.
pub const MILLISECOND: Nanos = 1_000_000;
/// Longest sleep of an endpoint's loop.
pub const MAX_SLEEP: Duration = Duration::from_millis(50);
/// A longer time between two clock readings is recorded as a pause.
const PAUSE_NS: Nanos = 300 * MILLISECOND;
const ALIVE_INTERVAL_MS: u64 = 900;

/// Time since the start of the run. It reads the wall clock once, so later steps do not affect it.
#[derive(Clone, Copy)]
pub struct RunClock {
    start: i64,
}

impl RunClock {
    /// Returns the clock of a run that starts `delay_ns` from now; negative if it has started.
    pub fn new(delay_ns: i64) -> Self {
        Self {
            start: read_clock() as i64 + delay_ns,
        }
    }

    /// Converts a reading of the engines' clock. The result is negative before the start.
    pub fn convert_time(self, engine_time: Nanos) -> i64 {
        (engine_time.min(i64::MAX as Nanos) as i64).saturating_sub(self.start)
    }

    /// Returns the current time, which is negative before the start.
    pub fn read_time(self) -> i64 {
        self.convert_time(read_clock())
    }
}

/// Stamps records with the time, and records the pauses of the process.
pub struct Recorder {
    clock: RunClock,
    writer: Writer,
    now: Nanos,
    resumed_at: Nanos,
}

impl Recorder {
    /// Creates the record file.
    pub fn create(directory: &Path, header: &Header, clock: RunClock) -> anyhow::Result<Self> {
        let now = header.ready_ms.max(0) as Nanos * MILLISECOND;
        Ok(Self {
            clock,
            writer: Writer::create(directory, header)?,
            now,
            resumed_at: now,
        })
    }

    /// Reads the clock and returns the time since the start, or 0 before it. Later records have
    /// this time.
    pub fn update_time(&mut self) -> Nanos {
        let now = self.clock.read_time().max(0) as Nanos;
        if now > self.now + PAUSE_NS {
            self.push_record(&Record::Alive);
            (self.now, self.resumed_at) = (now, now);
            self.push_record(&Record::Resumed);
        }
        self.now = now;
        if now / MILLISECOND >= self.writer.get_time_ms() + ALIVE_INTERVAL_MS {
            self.push_record(&Record::Alive);
        }
        now
    }

    /// Returns when the endpoint started or last resumed.
    pub fn get_resume_time(&self) -> Nanos {
        self.resumed_at
    }

    /// Buffers a record.
    pub fn push_record(&mut self, record: &Record) {
        self.writer.push_record(self.now / MILLISECOND, record);
    }

    /// Writes the buffered records.
    pub fn flush(&mut self) -> anyhow::Result<()> {
        self.writer.flush()
    }
}
