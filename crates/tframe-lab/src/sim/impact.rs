//! What a fault at full load does to the short messages of its victims and of all others.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Serialize;
use tframe_proto::{Nanos, SHORT_MESSAGE_BYTES};

use super::MILLISECOND;
use crate::report::Distribution;

/// A short message is late above this latency.
const LATE_NS: Nanos = MILLISECOND;
/// The victims have recovered once less than this fraction of their short messages is late.
const RECOVERED_LATE_FRACTION: f64 = 0.01;
/// The bystanders' worst p99 is taken over this many milliseconds at a time.
const SPIKE_WINDOW_MS: usize = 5;

/// The pairs of hosts whose messages a fault hits.
#[derive(Clone, Debug)]
pub(super) enum Victims {
    /// Pairs with at least one of these hosts.
    Hosts(Range<usize>),
    /// Pairs with one host behind the firewall, which has this many.
    AcrossFirewall(usize),
    /// Pairs that had sent data over a link in `faults.spine_links` before the measured interval.
    AcrossSpineLinks,
}

impl Victims {
    pub fn has_pair(
        &self,
        host: usize,
        peer: usize,
        spine_link_pairs: &BTreeSet<(u16, u16)>,
    ) -> bool {
        match self {
            Self::Hosts(hosts) => hosts.contains(&host) || hosts.contains(&peer),
            &Self::AcrossFirewall(inside_count) => (host < inside_count) != (peer < inside_count),
            Self::AcrossSpineLinks => [(host as u16, peer as u16), (peer as u16, host as u16)]
                .iter()
                .any(|pair| spine_link_pairs.contains(pair)),
        }
    }
}

/// The short messages that were scheduled in some time.
#[derive(Clone, Default)]
struct Tally {
    victim_count: u64,
    timely_victim_count: u64,
    bystander_count: u64,
    bystander_latency: Distribution,
}

impl Tally {
    fn merge(&mut self, other: &Self) {
        self.victim_count += other.victim_count;
        self.timely_victim_count += other.timely_victim_count;
        self.bystander_count += other.bystander_count;
        self.bystander_latency.merge(&other.bystander_latency);
    }

    fn sum(tallies: &[Self]) -> Self {
        let mut sum = Self::default();
        tallies.iter().for_each(|tally| sum.merge(tally));
        sum
    }

    fn compute_bystander_quantile(&self, quantile: f64) -> f64 {
        (self.bystander_latency).get_scaled_quantile(quantile, self.bystander_count)
    }
}

/// Records the short messages of one endpoint, or of several merged. Times count from time 0 of the run.
pub(super) struct ImpactRecorder {
    start_ns: Nanos,
    /// Indexed by peer.
    is_victim: Vec<bool>,
    /// One for each millisecond from `start_ns`.
    tallies: Vec<Tally>,
}

impl ImpactRecorder {
    pub fn new(measured: Range<Nanos>, is_victim: Vec<bool>) -> Self {
        let interval_count = (measured.end - measured.start) / MILLISECOND;
        Self {
            start_ns: measured.start,
            is_victim,
            tallies: vec![Tally::default(); interval_count as usize],
        }
    }

    fn find_tally(&mut self, length: usize, scheduled_ns: Nanos) -> Option<&mut Tally> {
        let index = scheduled_ns.checked_sub(self.start_ns)? / MILLISECOND;
        (self.tallies.get_mut(index as usize)).filter(|_| length <= SHORT_MESSAGE_BYTES)
    }

    pub fn record_offer(&mut self, peer: u32, length: usize, scheduled_ns: Nanos) {
        let is_victim = self.is_victim[peer as usize];
        if let Some(tally) = self.find_tally(length, scheduled_ns) {
            tally.victim_count += u64::from(is_victim);
            tally.bystander_count += u64::from(!is_victim);
        }
    }

    pub fn record_delivery(&mut self, peer: u32, length: usize, scheduled_ns: Nanos, now: Nanos) {
        let (is_victim, latency_ns) = (
            self.is_victim[peer as usize],
            now.saturating_sub(scheduled_ns),
        );
        match self.find_tally(length, scheduled_ns) {
            Some(tally) if is_victim => {
                tally.timely_victim_count += u64::from(latency_ns <= LATE_NS)
            }
            Some(tally) => tally.bystander_latency.record(latency_ns),
            None => {}
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (sum, tally) in self.tallies.iter_mut().zip(&other.tallies) {
            sum.merge(tally);
        }
        self
    }

    /// Returns the figures of a run whose endpoints are all merged into this recorder.
    pub fn summarize(&self) -> FaultImpact {
        let total = Tally::sum(&self.tallies);
        let timeline: Vec<_> = (self.start_ns / MILLISECOND..)
            .zip(&self.tallies)
            .map(|(start_ms, tally)| ImpactInterval {
                start_ms,
                victim_late_fraction: tally.victim_count.saturating_sub(tally.timely_victim_count)
                    as f64
                    / tally.victim_count.max(1) as f64,
                bystander_p99_us: tally.compute_bystander_quantile(0.99),
            })
            .collect();
        let first_recovered_index = (timeline.iter())
            .rposition(|interval| interval.victim_late_fraction >= RECOVERED_LATE_FRACTION)
            .map_or(0, |index| index + 1);
        FaultImpact {
            victim_share: total.victim_count as f64
                / (total.victim_count + total.bystander_count).max(1) as f64,
            recovered_at_ms: (timeline.get(first_recovered_index))
                .map_or(f64::INFINITY, |interval| interval.start_ms as f64),
            bystander_p99_us: total.compute_bystander_quantile(0.99),
            bystander_p999_us: total.compute_bystander_quantile(0.999),
            worst_bystander_p99_us: (self.tallies.chunks(SPIKE_WINDOW_MS))
                .map(|tallies| Tally::sum(tallies).compute_bystander_quantile(0.99))
                .fold(0.0, f64::max),
            timeline,
        }
    }
}

/// The short messages that were scheduled in one millisecond.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ImpactInterval {
    /// Start of the interval.
    pub start_ms: u64,
    /// Fraction of the victims that took over 1 ms or were not delivered.
    pub victim_late_fraction: f64,
    /// 99th percentile of the bystanders.
    pub bystander_p99_us: f64,
}

/// The short messages from the start of a fault. Victims are those to or from a failed host or over a
/// failed path, and bystanders are all others.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultImpact {
    /// Fraction of the messages that are victims.
    pub victim_share: f64,
    /// From when under 1% of the victims are late in every millisecond. Infinite if the run ends first.
    pub recovered_at_ms: f64,
    /// 99th percentile of the bystanders.
    pub bystander_p99_us: f64,
    /// Their 99.9th percentile.
    pub bystander_p999_us: f64,
    /// Their 99th percentile in the worst 5 ms.
    pub worst_bystander_p99_us: f64,
    /// Each millisecond.
    pub timeline: Vec<ImpactInterval>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Peer 0 is a victim and peer 1 a bystander. Each gets 100 messages in every millisecond from 10 to
    /// 30. `get_latency` takes the peer, the millisecond and the message's index in it.
    fn summarize_run(get_latency: impl Fn(u32, u64, u64) -> Option<Nanos>) -> FaultImpact {
        let [mut sender, mut receiver] = [(); 2]
            .map(|()| ImpactRecorder::new(10 * MILLISECOND..30 * MILLISECOND, vec![true, false]));
        for (peer, time_ms, index) in itertools::iproduct!(0..2, 0..40, 0..100) {
            let scheduled_ns = time_ms * MILLISECOND + index;
            sender.record_offer(peer, SHORT_MESSAGE_BYTES, scheduled_ns);
            sender.record_offer(peer, SHORT_MESSAGE_BYTES + 1, scheduled_ns);
            if let Some(latency_ns) = get_latency(peer, time_ms, index) {
                receiver.record_delivery(
                    peer,
                    SHORT_MESSAGE_BYTES,
                    scheduled_ns,
                    scheduled_ns + latency_ns,
                );
            }
        }
        sender.merge(receiver).summarize()
    }

    #[test]
    fn recovery_follows_the_last_interval_with_late_or_lost_victims() {
        for (last_late_ms, latency_ns, expected_ms) in [
            (17, Some(LATE_NS), 10.0),
            (17, Some(LATE_NS + 1), 18.0),
            (17, None, 18.0),
            (29, None, f64::INFINITY),
        ] {
            let impact = summarize_run(|peer, time_ms, index| match (peer, index) {
                (0, 0) if time_ms == 12 || time_ms == last_late_ms => latency_ns,
                _ => Some(100),
            });
            assert_eq!(impact.recovered_at_ms, expected_ms);
            assert_eq!((impact.victim_share, impact.bystander_p999_us), (0.5, 0.1));
        }
    }

    #[test]
    fn a_brief_loss_of_bystanders_shows_in_their_worst_interval() {
        let impact = summarize_run(|peer, time_ms, index| {
            ((peer, time_ms) != (1, 22) || index >= 10).then_some(100)
        });
        assert_eq!(
            (impact.recovered_at_ms, impact.bystander_p99_us),
            (10.0, 0.1)
        );
        assert!(
            impact.worst_bystander_p99_us.is_infinite() && impact.bystander_p999_us.is_infinite()
        );
    }
}
