//! What each polling thread counted in each twentieth of a run, to locate the cause of a failure.
#![allow(unsafe_code)]

use std::collections::BTreeMap;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tframe_proto::Counters;

use crate::report::{MessageCounts, Window};

/// The work of some threads in one interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slice {
    /// The longest time between two passes of one thread: a stall, or an overlong pass.
    pub longest_pass_us: u64,
    /// The increase of each counter that changed.
    pub counters: BTreeMap<String, u64>,
}

impl Slice {
    /// Returns the increase of the counter `name`.
    pub fn get_count(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.longest_pass_us = self.longest_pass_us.max(other.longest_pass_us);
        for (name, count) in &other.counters {
            *self.counters.entry(name.clone()).or_default() += count;
        }
    }
}

/// One thread's slices: one for each interval of the timeline, and one for the drain.
pub(super) struct SliceLog {
    window: Window,
    /// When the current slice ends. The first call of `close_slice` only reads the initial totals.
    end_ns: u64,
    pass_ns: u64,
    longest_pass_ns: u64,
    /// At the end of the previous slice.
    totals: Option<BTreeMap<String, u64>>,
    slices: Vec<Slice>,
}

impl SliceLog {
    pub fn new(window: Window) -> Self {
        Self {
            window,
            end_ns: 0,
            pass_ns: 0,
            longest_pass_ns: 0,
            totals: None,
            slices: Vec::new(),
        }
    }

    /// Returns whether the thread must call [`Self::close_slice`].
    #[inline]
    pub fn record_pass(&mut self, now_ns: u64) -> bool {
        let duration_ns = now_ns - std::mem::replace(&mut self.pass_ns, now_ns);
        self.longest_pass_ns = self.longest_pass_ns.max(duration_ns);
        now_ns >= self.end_ns
    }

    /// Ends the slice with the totals of the calling thread, its application, its engines and `others`.
    pub fn close_slice<'a>(
        &mut self,
        messages: &MessageCounts,
        engines: impl IntoIterator<Item = &'a Counters>,
        others: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let counters = engines
            .into_iter()
            .flat_map(Counters::iter)
            .map(|(name, _, count)| (name, count));
        self.record_totals(
            counters
                .chain(read_thread_usage())
                .chain(list_errors(messages))
                .chain(others),
        );
    }

    /// Ends the slice with these totals. Those with equal names are added.
    pub fn record_totals<'a>(&mut self, counts: impl Iterator<Item = (&'a str, u64)>) {
        let mut totals = BTreeMap::<String, u64>::new();
        for (name, count) in counts.filter(|&(_, count)| count > 0) {
            match totals.get_mut(name) {
                Some(total) => *total += count,
                None => _ = totals.insert(name.to_owned(), count),
            }
        }
        if let Some(previous) = &self.totals {
            let counters = (totals.iter())
                .map(|(name, total)| {
                    (
                        name,
                        total.saturating_sub(previous.get(name).copied().unwrap_or(0)),
                    )
                })
                .filter(|&(_, increase)| increase > 0)
                .map(|(name, increase)| (name.clone(), increase));
            self.slices.push(Slice {
                longest_pass_us: std::mem::take(&mut self.longest_pass_ns) / 1000,
                counters: counters.collect(),
            });
        }
        self.totals = Some(totals);
        self.end_ns = match self.end_ns < self.window.end_ns {
            true => self.end_ns + self.window.get_interval_ns(),
            false => u64::MAX,
        };
    }

    /// Returns when the current slice ends.
    pub fn get_end(&self) -> u64 {
        self.end_ns
    }

    pub fn into_slices(self) -> Vec<Slice> {
        self.slices
    }
}

pub(super) fn list_errors(messages: &MessageCounts) -> [(&'static str, u64); 2] {
    [("refused", messages.refused), ("failed", messages.failed)]
}

fn read_thread_usage() -> [(&'static str, u64); 4] {
    // SAFETY: The call fills the structure, for which all zeros are valid.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    };
    // A guest kernel leaves the time that the hypervisor has taken out of a thread's CPU time.
    let cpu_time = clock_gettime(ClockId::ThreadCPUTime);
    let cpu_us = (cpu_time.tv_sec * 1_000_000 + cpu_time.tv_nsec / 1000) as u64;
    [
        ("suspended_us", tframe_io::get_time() / 1000 - cpu_us),
        ("page_faults", (usage.ru_minflt + usage.ru_majflt) as u64),
        ("sleeps", usage.ru_nvcsw as u64),
        ("preemptions", usage.ru_nivcsw as u64),
    ]
}
