//! The load of each replica, and the choice between two random ones.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tframe_proto::Nanos;

use crate::read_clock;

/// A replica's latency is forgotten with this time constant, so a slow or failed one is tried again.
const DECAY_NS: f64 = 1e9;
/// A failure counts as a latency of this many times the hedge delay.
const FAILURE_PENALTY_FACTOR: Nanos = 10;
/// A host's own stalls last milliseconds, and a hedge does not help against them.
const MIN_HEDGE_DELAY_NS: Nanos = 5_000_000;
/// The hedge delay before the first success.
const INITIAL_HEDGE_DELAY_NS: Nanos = 100_000_000;
/// The latency of consecutive attempts that are dropped after the hedge delay doubles up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// The weight of one success in the latency of the set.
const LATENCY_GAIN: f64 = 1.0 / 64.0;

#[derive(Debug, Default)]
struct Load {
    /// An average that follows a higher sample at once.
    latency_ns: f64,
    sampled_at: Nanos,
    open_count: usize,
    /// Since when it has had open attempts, and has ended none.
    silent_since: Nanos,
    /// The attempts that were dropped after the hedge delay since the last outcome.
    overdue_count: u32,
}

impl Load {
    fn compute_decay(&self, now: Nanos) -> f64 {
        (-(now.saturating_sub(self.sampled_at) as f64) / DECAY_NS).exp()
    }

    /// Returns the expected time of one more attempt. That of a paused replica grows with its silence.
    fn compute_cost(&self, now: Nanos) -> f64 {
        let silence_ns = match self.open_count {
            0 => 0,
            _ => now.saturating_sub(self.silent_since),
        };
        (self.latency_ns * self.compute_decay(now)).max(silence_ns as f64)
            * (self.open_count + 1) as f64
    }

    fn add_sample(&mut self, now: Nanos, latency_ns: Nanos) {
        let (decay, sample) = (self.compute_decay(now), latency_ns as f64);
        self.latency_ns = sample.max(self.latency_ns * decay + sample * (1.0 - decay));
        self.sampled_at = now;
    }

    /// A hedge hides how slow a replica is, so without a backoff a paused one would use up their budget.
    fn add_overdue_attempt(&mut self, now: Nanos, elapsed_ns: Nanos) {
        self.add_sample(now, elapsed_ns << self.overdue_count);
        self.overdue_count = (self.overdue_count + 1).min(MAX_BACKOFF_EXPONENT);
    }
}

#[derive(Debug)]
struct Replica {
    address: SocketAddr,
    /// An attempt keeps it, because the replica may be removed meanwhile.
    load: Arc<Mutex<Load>>,
}

#[derive(Debug, Default)]
pub(super) struct LoadTable {
    /// In the order of their addresses.
    replicas: Vec<Replica>,
    /// The mean latency of the successful attempts, and its mean deviation.
    latency_ns: Option<(f64, f64)>,
}

impl LoadTable {
    /// Returns the addresses that are new.
    pub(super) fn set_addresses(&mut self, mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        addresses.sort_unstable();
        addresses.dedup();
        let mut loads = BTreeMap::from_iter(
            (self.replicas.drain(..)).map(|replica| (replica.address, replica.load)),
        );
        let mut new_addresses = Vec::new();
        for address in addresses {
            let load = loads.remove(&address).unwrap_or_else(|| {
                new_addresses.push(address);
                Arc::default()
            });
            self.replicas.push(Replica { address, load });
        }
        new_addresses
    }

    pub(super) fn list_addresses(&self) -> Vec<SocketAddr> {
        self.replicas
            .iter()
            .map(|replica| replica.address)
            .collect()
    }

    /// Returns the cheaper of two random replicas. A further attempt, which is rare, takes the cheapest untried one.
    fn select_replica(&self, now: Nanos, tried_addresses: &[SocketAddr]) -> Option<&Replica> {
        let compute_cost = |replica: &&Replica| replica.load.lock().compute_cost(now).to_bits();
        let count = self.replicas.len();
        if count < 2 || !tried_addresses.is_empty() {
            return (self.replicas.iter())
                .filter(|replica| !tried_addresses.contains(&replica.address))
                .min_by_key(compute_cost);
        }
        let first = fastrand::usize(..count);
        let second = (first + fastrand::usize(1..count)) % count;
        Some(std::cmp::min_by_key(
            &self.replicas[first],
            &self.replicas[second],
            compute_cost,
        ))
    }

    fn compute_hedge_delay(&self) -> Nanos {
        self.latency_ns
            .map_or(INITIAL_HEDGE_DELAY_NS, |(mean, deviation)| {
                ((mean + deviation.max(mean / 8.0) * 4.0) as Nanos).max(MIN_HEDGE_DELAY_NS)
            })
    }

    fn add_success(&mut self, latency_ns: Nanos) {
        let sample = latency_ns as f64;
        let (mean, deviation) = self.latency_ns.get_or_insert((sample, sample / 2.0));
        *deviation += ((sample - *mean).abs() - *deviation) * LATENCY_GAIN;
        *mean += (sample - *mean) * LATENCY_GAIN;
    }
}

/// One call to one replica. If it is dropped unfinished, it has taken at least that long.
pub(super) struct Attempt<'a> {
    pub(super) address: SocketAddr,
    /// After this long it is unusually slow.
    pub(super) hedge_delay_ns: Nanos,
    table: &'a Mutex<LoadTable>,
    load: Arc<Mutex<Load>>,
    started_at: Nanos,
    /// `None` until it has an outcome.
    has_succeeded: Option<bool>,
}

impl<'a> Attempt<'a> {
    /// Returns `None` if every replica has been tried, or else if `take_budget` fails.
    pub(super) fn begin(
        table: &'a Mutex<LoadTable>,
        now: Nanos,
        tried_addresses: &[SocketAddr],
        take_budget: impl FnOnce() -> bool,
    ) -> Option<Self> {
        let locked_table = table.lock();
        let replica =
            (locked_table.select_replica(now, tried_addresses)).filter(|_| take_budget())?;
        let mut load = replica.load.lock();
        if load.open_count == 0 {
            load.silent_since = now;
        }
        load.open_count += 1;
        Some(Self {
            address: replica.address,
            hedge_delay_ns: locked_table.compute_hedge_delay(),
            table,
            load: replica.load.clone(),
            started_at: now,
            has_succeeded: None,
        })
    }

    pub(super) fn finish(mut self, has_succeeded: bool) {
        self.has_succeeded = Some(has_succeeded);
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let now = read_clock();
        let elapsed_ns = now - self.started_at;
        if self.has_succeeded == Some(true) {
            self.table.lock().add_success(elapsed_ns);
        }
        let mut load = self.load.lock();
        load.open_count -= 1;
        match self.has_succeeded {
            Some(true) => load.add_sample(now, elapsed_ns),
            Some(false) => load.add_sample(
                now,
                elapsed_ns.max(FAILURE_PENALTY_FACTOR * self.hedge_delay_ns),
            ),
            None if elapsed_ns >= self.hedge_delay_ns => {
                return load.add_overdue_attempt(now, elapsed_ns);
            }
            None if elapsed_ns as f64 > load.latency_ns => return load.add_sample(now, elapsed_ns),
            None => return,
        }
        (load.silent_since, load.overdue_count) = (now, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Nanos = 1_000_000;

    /// Returns how often replica 0 of three is selected at `now`, in 300 draws.
    fn count_selections(now: Nanos, change_load: impl FnOnce(&mut Load)) -> usize {
        let mut table = LoadTable::default();
        let addresses = table.set_addresses(Vec::from_iter(
            (1..=3).map(|port| ([192, 0, 2, 1], port).into()),
        ));
        for replica in &table.replicas[1..] {
            replica.load.lock().add_sample(now, MILLISECOND);
        }
        change_load(&mut table.replicas[0].load.lock());
        (0..300)
            .filter(|_| table.select_replica(now, &[]).unwrap().address == addresses[0])
            .count()
    }

    #[test]
    fn slow_replica_is_avoided_and_later_tried_again() {
        let add_slow_sample = |load: &mut Load| load.add_sample(0, 50 * MILLISECOND);
        assert_eq!(count_selections(1000 * MILLISECOND, add_slow_sample), 0);
        assert!(count_selections(5000 * MILLISECOND, add_slow_sample) > 100);
    }

    #[test]
    fn consecutive_overdue_attempts_extend_the_avoidance() {
        let count_after_overdue_attempts = |count| {
            count_selections(3000 * MILLISECOND, |load| {
                (0..count).for_each(|_| load.add_overdue_attempt(0, 5 * MILLISECOND))
            })
        };
        assert!(count_after_overdue_attempts(1) > 100);
        assert_eq!(count_after_overdue_attempts(4), 0);
    }

    #[test]
    fn silent_replica_is_avoided_for_as_long_as_its_call_is_open() {
        for now in [MILLISECOND, 100_000 * MILLISECOND] {
            assert_eq!(count_selections(now, |load| load.open_count = 1), 0);
        }
    }
}
