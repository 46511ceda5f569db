//! When a sample of the short messages passed each stage of the rig, and how their latency divides.
//!
//! A message is identified by its stamp: the scheduled time in its label. Each thread logs what it
//! sees, and the logs are joined after the run.

use std::fmt;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::report::Window;
use crate::workload::mix_bits;

/// One in this many messages is traced.
const SAMPLE_INTERVAL: u64 = 128;
/// The entries of each kind that one thread logs. Later messages are left out.
const MAX_ENTRIES: usize = 1 << 18;

/// The times of the packet that carried a message. They count from the origin, like its stamp.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Passage {
    pub is_inbound: bool,
    /// When the sender wrote the packet, at the earliest.
    pub sent_ns: u64,
    /// When it joined the queue of host 0's link.
    pub queued_ns: u64,
    /// Its serialization and the network's fixed delay.
    pub wire_ns: u64,
    pub due_ns: u64,
    /// When the rig gave it to the receiver.
    pub received_ns: u64,
}

/// What one thread saw, by stamp. The default logs nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MessageLog {
    pub submissions: Vec<(u64, u64)>,
    pub passages: Vec<(u64, Passage)>,
    pub deliveries: Vec<(u64, u64)>,
}

#[inline]
fn push_sample<T>(entries: &mut Vec<(u64, T)>, stamp: u64, get_value: impl FnOnce() -> T) {
    if mix_bits(stamp).is_multiple_of(SAMPLE_INTERVAL) && entries.len() < entries.capacity() {
        entries.push((stamp, get_value()));
    }
}

impl MessageLog {
    /// Returns a log whose memory is mapped.
    pub fn reserve_memory() -> Self {
        fn create_entries<T: Clone + Default>() -> Vec<(u64, T)> {
            let mut entries = std::hint::black_box(vec![(1, T::default()); MAX_ENTRIES]);
            entries.clear();
            entries
        }
        Self {
            submissions: create_entries(),
            passages: create_entries(),
            deliveries: create_entries(),
        }
    }

    #[inline]
    pub fn record_submission(&mut self, stamp: u64, length: u32, get_time: impl FnOnce() -> u64) {
        if length as usize <= tframe_proto::SHORT_MESSAGE_BYTES {
            push_sample(&mut self.submissions, stamp, get_time);
        }
    }

    #[inline]
    pub fn record_passage(&mut self, stamp: u64, get_passage: impl FnOnce() -> Passage) {
        push_sample(&mut self.passages, stamp, get_passage);
    }

    #[inline]
    pub fn record_delivery(&mut self, stamp: u64, now_ns: u64) {
        push_sample(&mut self.deliveries, stamp, || now_ns);
    }

    pub fn merge(&mut self, other: Self) {
        self.submissions.extend(other.submissions);
        self.passages.extend(other.passages);
        self.deliveries.extend(other.deliveries);
    }

    /// Divides the latency of the messages from the start of `window` on that passed every stage once.
    pub fn compute_breakdown(&self, window: Window) -> Option<LatencyBreakdown> {
        let (passages, deliveries) = (
            index_by_stamp(&self.passages),
            index_by_stamp(&self.deliveries),
        );
        let join_stages = |(stamp, submitted_ns): (u64, Option<u64>)| {
            let (passage, delivered_ns) = ((*passages.get(&stamp)?)?, (*deliveries.get(&stamp)?)?);
            (stamp >= window.start_ns).then_some(divide_latency(
                stamp,
                submitted_ns?,
                passage,
                delivered_ns,
            ))
        };
        let mut samples: Vec<_> = (index_by_stamp(&self.submissions).into_iter())
            .filter_map(join_stages)
            .collect();
        samples.sort_by_key(|parts| parts.iter().sum::<u64>());
        let count = samples.len();
        let summarize = |start: usize, end: usize| {
            LatencyParts::compute_mean(&samples[count * start / 1000..count * end / 1000])
        };
        (count >= 1000).then(|| LatencyBreakdown {
            sample_count: count,
            typical: summarize(400, 600),
            around_p99: summarize(985, 995),
            slowest_percent: summarize(990, 1000),
        })
    }
}

/// A stamp that two messages share has `None`.
fn index_by_stamp<T: Copy>(entries: &[(u64, T)]) -> FxHashMap<u64, Option<T>> {
    let mut values = FxHashMap::default();
    for &(stamp, value) in entries {
        (values.entry(stamp))
            .and_modify(|value| *value = None)
            .or_insert(Some(value));
    }
    values
}

/// The parts of a latency. They add up to it.
const PART_NAMES: [&str; 9] = [
    "send_lateness",
    "host_send",
    "uplink_wait",
    "wire",
    "downlink_wait",
    "host_receive",
    "peer_engine",
    "peer_lateness",
    "nic_lateness",
];

/// Returns the nanoseconds of each of [`PART_NAMES`].
fn divide_latency(
    stamp: u64,
    submitted_ns: u64,
    passage: Passage,
    delivered_ns: u64,
) -> [u64; PART_NAMES.len()] {
    let mut time_ns = stamp;
    let [late, sending, reading, link, arriving, receiving] = [
        submitted_ns,
        passage.sent_ns,
        passage.queued_ns,
        passage.due_ns,
        passage.received_ns,
        delivered_ns,
    ]
    .map(|end_ns| {
        let duration_ns = end_ns.min(delivered_ns).saturating_sub(time_ns);
        time_ns += duration_ns;
        duration_ns
    });
    let wire = passage.wire_ns.min(link);
    match passage.is_inbound {
        true => [
            0,
            0,
            0,
            wire,
            link - wire,
            receiving,
            sending,
            late,
            reading + arriving,
        ],
        false => [
            late,
            sending,
            link - wire,
            wire,
            0,
            0,
            receiving,
            arriving,
            reading,
        ],
    }
}

/// The mean latency of a set of messages, of both directions, and its parts.
#[derive(Clone, Debug, Serialize)]
pub struct LatencyParts {
    /// The sum of the parts.
    pub total_us: f64,
    /// The mean of each part.
    pub parts_us: std::collections::BTreeMap<&'static str, f64>,
    /// The share of the messages in which each part is the largest.
    pub largest_shares: std::collections::BTreeMap<&'static str, f64>,
}

impl LatencyParts {
    fn compute_mean(samples: &[[u64; PART_NAMES.len()]]) -> Self {
        let (mut sums_ns, mut largest_counts) = ([0; PART_NAMES.len()], [0; PART_NAMES.len()]);
        for parts in samples {
            (sums_ns.iter_mut().zip(parts)).for_each(|(sum_ns, part_ns)| *sum_ns += part_ns);
            largest_counts[itertools::Itertools::position_max(parts.iter()).unwrap_or(0)] += 1;
        }
        let list_means = |sums: [u64; PART_NAMES.len()], unit: f64| {
            let means = sums.map(|sum| sum as f64 / unit / samples.len() as f64);
            PART_NAMES.into_iter().zip(means).collect()
        };
        Self {
            total_us: sums_ns.iter().sum::<u64>() as f64 / 1e3 / samples.len() as f64,
            parts_us: list_means(sums_ns, 1e3),
            largest_shares: list_means(largest_counts, 1.0),
        }
    }
}

/// How the latency of sampled short messages divides. `Display` prints a table.
#[derive(Clone, Debug, Serialize)]
pub struct LatencyBreakdown {
    /// The messages that were traced at every stage.
    pub sample_count: usize,
    /// Those from the 40th to the 60th percentile.
    pub typical: LatencyParts,
    /// Those from the 98.5th to the 99.5th percentile.
    pub around_p99: LatencyParts,
    /// Those above the 99th percentile.
    pub slowest_percent: LatencyParts,
}

impl fmt::Display for LatencyBreakdown {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "short latency, µs    typical  around p99  slowest 1%")?;
        let sets = [&self.typical, &self.around_p99, &self.slowest_percent];
        let rows = (PART_NAMES.into_iter())
            .map(|name| (name, sets.map(|set| set.parts_us[name])))
            .chain([("total", sets.map(|set| set.total_us))]);
        for (name, [typical, around_p99, slowest]) in rows {
            let name = name.replace('_', " ");
            writeln!(
                out,
                "  {name:<14}{typical:>12.1}{around_p99:>12.1}{slowest:>12.1}"
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowest_messages_are_divided_as_a_set() {
        let mut log = MessageLog::default();
        for index in 0..1000 {
            // The 10 slowest are inbound and wait for the link. The others are outbound and late.
            let (stamp, is_inbound) = (index * 1_000_000, index % 100 == 0);
            let (lateness_ns, wait_ns) = if is_inbound { (0, 90_000) } else { (5000, 0) };
            let sent_ns = stamp + lateness_ns + 1000;
            let due_ns = sent_ns + wait_ns + 10_000;
            let passage = Passage {
                is_inbound,
                sent_ns,
                queued_ns: sent_ns,
                wire_ns: 10_000,
                due_ns,
                received_ns: due_ns + 2000,
            };
            log.submissions.push((stamp, stamp + lateness_ns));
            log.passages.push((stamp, passage));
            log.deliveries.push((stamp, due_ns + 5000));
        }
        // One message was not delivered.
        log.submissions.push((7, 7));
        let window = Window {
            start_ns: 0,
            end_ns: 1,
        };
        let breakdown = log.compute_breakdown(window).unwrap();
        let list_parts = |set: &LatencyParts| PART_NAMES.map(|name| set.parts_us[name] as u64);
        assert_eq!(breakdown.sample_count, 1000);
        assert_eq!(list_parts(&breakdown.typical), [5, 1, 0, 10, 0, 0, 3, 2, 0]);
        assert_eq!(
            list_parts(&breakdown.slowest_percent),
            [0, 0, 0, 10, 90, 3, 1, 0, 2]
        );
        assert_eq!(breakdown.slowest_percent.total_us, 106.0);
        assert_eq!(breakdown.around_p99.largest_shares["downlink_wait"], 0.5);
    }
}
