//! The result of `tframe fleet merge`.

use std::collections::BTreeMap;
use std::fmt;

use hdrhistogram::Histogram;
use serde::Serialize;

const MAX_ROUND_TRIP_US: u64 = 1 << 37;
const EXAMPLES_PER_PROMISE: usize = 5;

/// Returns an empty histogram of microseconds, accurate to 1%. Both transports use it.
pub fn create_histogram() -> Histogram<u64> {
    Histogram::new_with_max(MAX_ROUND_TRIP_US, 2).expect("the bounds are valid")
}

/// Round-trip times of the calls of one transport and length class, after the warm-up.
pub struct RoundTrips {
    /// Calls that got a reply.
    pub replied_us: Histogram<u64>,
    /// Calls that were refused or failed.
    pub failed_count: u64,
}

impl Default for RoundTrips {
    fn default() -> Self {
        Self {
            replied_us: create_histogram(),
            failed_count: 0,
        }
    }
}

impl RoundTrips {
    /// Returns the percentiles.
    pub fn summarize(&self) -> Latency {
        let replied_count = self.replied_us.len();
        let get_percentile = |quantile: f64, call_count: u64| {
            let quantile = quantile * call_count as f64 / replied_count as f64;
            (quantile <= 1.0).then(|| self.replied_us.value_at_quantile(quantile))
        };
        let call_count = replied_count + self.failed_count;
        Latency {
            calls: call_count,
            failed: self.failed_count,
            p50: get_percentile(0.5, call_count),
            p99: get_percentile(0.99, call_count),
            p999: get_percentile(0.999, call_count),
            replied_p99: get_percentile(0.99, replied_count),
        }
    }
}

/// Round-trip percentiles in microseconds. A failed call counts as infinite, which is `None`.
#[derive(Debug, Default, Serialize)]
pub struct Latency {
    /// Calls that ended.
    pub calls: u64,
    /// Calls that were refused or failed.
    pub failed: u64,
    /// The median.
    pub p50: Option<u64>,
    /// The 99th percentile.
    pub p99: Option<u64>,
    /// The 99.9th percentile.
    pub p999: Option<u64>,
    /// The 99th percentile of the calls that got a reply.
    pub replied_p99: Option<u64>,
}

/// Totals of the framed phase, with the warm-up.
#[derive(Debug, Default, Serialize)]
pub struct Calls {
    /// Calls that senders started.
    pub sent: u64,
    /// Requests that receivers dequeued.
    pub received: u64,
    /// Calls that got a reply.
    pub replied: u64,
    /// Failed calls by `reason/delivery`.
    pub failed: BTreeMap<String, u64>,
    /// Calls whose sender was killed or stopped before their timeout.
    pub interrupted: u64,
}

/// Sessions of the endpoints that finished the framed phase. Each end counts one.
#[derive(Debug, Default, Serialize)]
pub struct Sessions {
    /// Session ends that never used kernel TCP.
    pub stayed_framed: u64,
    /// Session ends that used kernel TCP at some time.
    pub used_tcp: u64,
    /// Session ends that were on kernel TCP when the phase ended.
    pub ended_on_tcp: u64,
    /// `stayed_framed` as a share of all session ends.
    pub stayed_framed_share: Option<f64>,
}

/// The breaches of one promise.
#[derive(Debug, Default, Serialize)]
pub struct Violation {
    /// Number of breaches.
    pub count: u64,
    /// Descriptions of the first breaches.
    pub examples: Vec<String>,
}

/// The merged records of a run.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// How time was measured: `wall-clock`.
    pub mode: &'static str,
    /// Whether the emulator was in the path.
    pub emulator: bool,
    /// Number of machines.
    pub machines: u32,
    /// Number of endpoints on all machines.
    pub endpoints: u32,
    /// Endpoints without a record file.
    pub missing_endpoints: Vec<u32>,
    /// The other endpoints that lack, for some framed phase, one file from its start to its end.
    #[serde(skip)]
    pub incomplete_endpoints: Vec<u32>,
    /// The same for the `tcp-tuned` phases.
    #[serde(skip)]
    pub incomplete_baseline_endpoints: Vec<u32>,
    /// `tcp-tuned` calls that got no reply.
    #[serde(skip)]
    pub unanswered_baseline_calls: u64,
    /// Incarnations after the first of each endpoint.
    pub restarts: u64,
    /// Pauses that endpoints detected.
    pub pauses: u64,
    /// Totals of the framed calls.
    pub calls: Calls,
    /// Totals of the framed sessions.
    pub sessions: Sessions,
    /// By `framed_short`, `framed_long`, `tcp_tuned_short` and `tcp_tuned_long`.
    pub round_trip_us: BTreeMap<&'static str, Latency>,
    /// By the name of the promise.
    pub violations: BTreeMap<&'static str, Violation>,
}

impl Report {
    /// Counts a breach of `promise`, and keeps the first descriptions.
    pub fn add_violation(&mut self, promise: &'static str, description: fmt::Arguments<'_>) {
        let violation = self.violations.entry(promise).or_default();
        violation.count += 1;
        if violation.examples.len() < EXAMPLES_PER_PROMISE {
            violation.examples.push(description.to_string());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            calls, sessions, ..
        } = self;
        writeln!(
            f,
            "{} machines, {} endpoints ({} without records), {} endpoint restarts, {} pauses, {} the emulator",
            self.machines,
            self.endpoints,
            self.missing_endpoints.len(),
            self.restarts,
            self.pauses,
            if self.emulator { "with" } else { "without" }
        )?;
        if !self.incomplete_endpoints.is_empty() {
            writeln!(
                f,
                "{} endpoints did not record every framed phase from its start to its end",
                self.incomplete_endpoints.len()
            )?;
        }
        writeln!(
            f,
            "Framed calls: {} sent, {} received, {} replied, {} failed, {} interrupted at the sender",
            calls.sent,
            calls.received,
            calls.replied,
            calls.failed.values().sum::<u64>(),
            calls.interrupted
        )?;
        for (reason, count) in &calls.failed {
            writeln!(f, "  failed with {reason}: {count}")?;
        }
        if self.unanswered_baseline_calls > 0 {
            writeln!(
                f,
                "tcp-tuned calls: {} got no reply",
                self.unanswered_baseline_calls
            )?;
        }
        if let Some(share) = sessions.stayed_framed_share {
            writeln!(
                f,
                "Sessions: {:.2}% stayed framed ({} session ends; {} used TCP, {} ended on it)",
                share * 100.0,
                sessions.stayed_framed + sessions.used_tcp,
                sessions.used_tcp,
                sessions.ended_on_tcp
            )?;
        }
        writeln!(
            f,
            "\nRound trip in µs after the warm-up (wall-clock; a failed call is infinite):"
        )?;
        let mut write_row = |name: &str, cells: [String; 6]| {
            writeln!(
                f,
                "{name:<16}{}",
                cells.map(|cell| format!("{cell:>12}")).concat()
            )
        };
        write_row(
            "",
            ["calls", "failed", "p50", "p99", "p99.9", "replied p99"].map(String::from),
        )?;
        for name in [
            "framed_short",
            "tcp_tuned_short",
            "framed_long",
            "tcp_tuned_long",
        ] {
            if let Some(row) = self.round_trip_us.get(name) {
                let cells = [
                    Some(row.calls),
                    Some(row.failed),
                    row.p50,
                    row.p99,
                    row.p999,
                    row.replied_p99,
                ];
                write_row(
                    name,
                    cells.map(|cell| cell.map_or("inf".into(), |n| n.to_string())),
                )?;
            }
        }
        writeln!(f)?;
        for (promise, violation) in &self.violations {
            writeln!(f, "VIOLATION {promise}: {}", violation.count)?;
            for example in &violation.examples {
                writeln!(f, "  {example}")?;
            }
        }
        if self.violations.is_empty() {
            writeln!(f, "No promise was broken.")?;
        }
        Ok(())
    }
}
