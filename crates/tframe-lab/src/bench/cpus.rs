//! The CPUs on which the threads of a run execute.
//!
//! Each polling thread is pinned to its own CPU, because a scheduler can take a second to spread
//! new threads. Threads that sleep share the remaining CPUs, because a scheduler wakes a thread on
//! the CPU of the polling thread that woke it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::emulator::ThreadLayout;

/// Ten ticks of `/proc/stat`.
const IDLE_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// A CPU with this many idle ticks in the sample counts as unused.
const UNUSED_IDLE_TICKS: u64 = 9;

pub(super) struct CpuAssignment {
    /// The CPU of each emulator thread. Empty if they are not pinned.
    pub emulator: Vec<usize>,
    /// The CPU of each load loop, host by host. Empty if they are not pinned.
    pub hosts: Vec<usize>,
    /// The CPUs of all other threads.
    pub shared: Vec<usize>,
    cores_per_host: usize,
}

impl CpuAssignment {
    /// Divides `cpus`, of which the pinned threads get the first. `hosts_poll` requires a CPU for
    /// each emulator thread and each load loop.
    pub fn new(cpus: &[usize], layout: &ThreadLayout, hosts_poll: bool) -> Self {
        let is_emulator_pinned = layout.busy_poll && layout.thread_count < cpus.len();
        let emulator_count = usize::from(is_emulator_pinned) * layout.thread_count;
        let loop_count = usize::from(hosts_poll) * layout.host_count * layout.queue_count;
        let (emulator, rest) = cpus.split_at(emulator_count);
        let (hosts, rest) = rest.split_at(loop_count);
        Self {
            emulator: emulator.into(),
            hosts: hosts.into(),
            shared: if rest.is_empty() { cpus } else { rest }.into(),
            cores_per_host: layout.queue_count,
        }
    }

    /// Returns the CPU of each load loop of `host`, or nothing if they are not pinned.
    pub fn get_host_cpus(&self, host: usize) -> &[usize] {
        (self.hosts.chunks(self.cores_per_host).nth(host)).unwrap_or_default()
    }
}

/// Returns the allowed CPUs, those that other programs use least first.
pub(super) fn list_cpus_by_idle_time() -> Result<Vec<usize>> {
    let initial_ticks = read_idle_ticks();
    std::thread::sleep(IDLE_SAMPLE_DURATION);
    let final_ticks = read_idle_ticks();
    let mut cpus = tframe_io::list_allowed_cpus()?;
    cpus.sort_by_key(|cpu| {
        let ticks = final_ticks.get(cpu).zip(initial_ticks.get(cpu));
        UNUSED_IDLE_TICKS.saturating_sub(ticks.map_or(0, |(end, start)| end.saturating_sub(*start)))
    });
    Ok(cpus)
}

/// Returns each CPU's total idle time, or nothing if `/proc/stat` cannot be read.
fn read_idle_ticks() -> BTreeMap<usize, u64> {
    let parse_line = |line: &str| {
        let mut fields = line.split_whitespace();
        let cpu = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
        Some((cpu, fields.nth(3)?.parse().ok()?))
    };
    let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    text.lines().filter_map(parse_line).collect()
}

/// Calls `function` on `cpus`. The threads and processes that it starts stay there.
pub(super) fn run_on_cpus<T>(cpus: &[usize], function: impl FnOnce() -> Result<T>) -> Result<T> {
    let previous = sched_getaffinity(None)?;
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    sched_setaffinity(None, &set)?;
    let result = function();
    sched_setaffinity(None, &previous)?;
    result
}

#[cfg(test)]
mod tests {
    use tframe_fabric::{Network, NetworkConfig};

    use super::*;
    use crate::emulator::{Attachment, ThreadCounts};

    #[test]
    fn only_polling_threads_are_pinned_and_none_share_a_cpu() {
        let network = Network::new(NetworkConfig::default(), 2).unwrap();
        let counts = ThreadCounts {
            threads: 2,
            shards: 1,
            queues: 2,
            endpoints: 1,
        };
        let layout = ThreadLayout::new(&network, Attachment::Ring, counts, true);
        let cpus = [7, 6, 5, 4, 3, 2, 1];

        let polling = CpuAssignment::new(&cpus, &layout, true);
        assert_eq!(polling.emulator, [7, 6]);
        assert_eq!(polling.get_host_cpus(0), [5, 4]);
        assert_eq!(polling.get_host_cpus(1), [3, 2]);
        assert_eq!(polling.shared, [1]);

        let sleeping = CpuAssignment::new(&cpus[..4], &layout, false);
        assert!(sleeping.get_host_cpus(0).is_empty());
        assert_eq!(sleeping.shared, [5, 4]);

        let oversubscribed = CpuAssignment::new(&cpus[..2], &layout, false);
        assert!(oversubscribed.emulator.is_empty());
        assert_eq!(oversubscribed.shared, [7, 6]);
    }
}
