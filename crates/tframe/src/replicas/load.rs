//! The load of each replica, and the choice between two random ones.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tframe_proto::Nanos;

use crate::read_clock;

/// A replica's latency is forgotten with this time constant, so a slow one is tried again.
const DECAY_NS: f64 = 1e9;
/// After a failure, a replica ranks behind all others for this long. Each failed trial doubles that, up to the maximum.
const MIN_EXCLUSION_NS: Nanos = 500_000_000;
const MAX_EXCLUSION_NS: Nanos = 4_000_000_000;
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
    /// `None` unless its last outcome was a failure.
    exclusion: Option<Exclusion>,
}

/// No latency can stand for a failure, because that of a busy replica has no upper bound.
#[derive(Clone, Copy, Debug)]
struct Exclusion {
    end_time: Nanos,
    duration_ns: Nanos,
}

impl Load {
    fn is_excluded(&self, now: Nanos) -> bool {
        self.exclusion
            .is_some_and(|exclusion| now < exclusion.end_time)
    }

    /// The first attempt after an exclusion is a trial. It starts the next exclusion, which a success ends.
    fn add_attempt(&mut self, now: Nanos) {
        if self.open_count == 0 {
            self.silent_since = now;
        }
        self.open_count += 1;
        if let Some(exclusion) = self.exclusion.filter(|_| !self.is_excluded(now)) {
            self.exclude(now, (2 * exclusion.duration_ns).min(MAX_EXCLUSION_NS));
        }
    }

    fn add_outcome(&mut self, now: Nanos, elapsed_ns: Nanos, is_success: bool) {
        self.add_sample(now, elapsed_ns);
        (self.silent_since, self.overdue_count) = (now, 0);
        match is_success {
            true => self.exclusion = None,
            false => self.add_failure(now),
        }
    }

    fn add_failure(&mut self, now: Nanos) {
        let duration_ns = self.exclusion.map(|exclusion| exclusion.duration_ns);
        self.exclude(now, duration_ns.unwrap_or(MIN_EXCLUSION_NS));
    }

    fn exclude(&mut self, now: Nanos, duration_ns: Nanos) {
        self.exclusion = Some(Exclusion {
            end_time: now + duration_ns,
            duration_ns,
        });
    }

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
    /// The mean latency of the successful attempts and its mean deviation, indexed by `is_idempotent`. Slow
    /// writes would otherwise delay the hedges of fast queries.
    latencies_ns: [Option<(f64, f64)>; 2],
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

    pub(super) fn add_failure(&self, now: Nanos, address: SocketAddr) {
        if let Ok(index) = (self.replicas).binary_search_by_key(&address, |replica| replica.address)
        {
            self.replicas[index].load.lock().add_failure(now);
        }
    }

    pub(super) fn list_addresses(&self) -> Vec<SocketAddr> {
        self.replicas
            .iter()
            .map(|replica| replica.address)
            .collect()
    }

    /// Returns the cheaper of two random replicas that are not excluded. A further attempt, which is rare, takes
    /// the best untried one.
    fn select_replica(&self, now: Nanos, tried_addresses: &[SocketAddr]) -> Option<&Replica> {
        let compute_rank = |replica: &&Replica| {
            let load = replica.load.lock();
            (load.is_excluded(now), load.compute_cost(now).to_bits())
        };
        if tried_addresses.is_empty()
            && let Some(first) = self.draw_replica(now, None)
        {
            let second = self.draw_replica(now, Some(first.address));
            return [first].into_iter().chain(second).min_by_key(compute_rank);
        }
        (self.replicas.iter())
            .filter(|replica| !tried_addresses.contains(&replica.address))
            .min_by_key(compute_rank)
    }

    /// Returns the first replica from a random index that is neither excluded nor at `skipped_address`.
    fn draw_replica(&self, now: Nanos, skipped_address: Option<SocketAddr>) -> Option<&Replica> {
        let (earlier, later) = self
            .replicas
            .split_at(fastrand::usize(..self.replicas.len().max(1)));
        (later.iter().chain(earlier)).find(|replica| {
            Some(replica.address) != skipped_address && !replica.load.lock().is_excluded(now)
        })
    }

    fn compute_hedge_delay(&self, is_idempotent: bool) -> Nanos {
        self.latencies_ns[usize::from(is_idempotent)].map_or(
            INITIAL_HEDGE_DELAY_NS,
            |(mean, deviation)| {
                ((mean + deviation.max(mean / 8.0) * 4.0) as Nanos).max(MIN_HEDGE_DELAY_NS)
            },
        )
    }

    fn add_success(&mut self, is_idempotent: bool, latency_ns: Nanos) {
        let sample = latency_ns as f64;
        let (mean, deviation) =
            self.latencies_ns[usize::from(is_idempotent)].get_or_insert((sample, sample / 2.0));
        *deviation += ((sample - *mean).abs() - *deviation) * LATENCY_GAIN;
        *mean += (sample - *mean) * LATENCY_GAIN;
    }
}

/// One call to one replica. If it is dropped unfinished, it has taken at least that long.
pub(super) struct Attempt<'a> {
    pub(super) address: SocketAddr,
    /// Whether the set has another replica.
    pub(super) has_alternative: bool,
    /// After this long it is unusually slow.
    pub(super) hedge_delay_ns: Nanos,
    table: &'a Mutex<LoadTable>,
    load: Arc<Mutex<Load>>,
    started_at: Nanos,
    is_idempotent: bool,
    /// `None` until it has an outcome.
    has_succeeded: Option<bool>,
}

impl<'a> Attempt<'a> {
    /// Returns `None` if every replica has been tried, or else if `take_budget` fails.
    pub(super) fn begin(
        table: &'a Mutex<LoadTable>,
        now: Nanos,
        tried_addresses: &[SocketAddr],
        is_idempotent: bool,
        take_budget: impl FnOnce() -> bool,
    ) -> Option<Self> {
        let locked_table = table.lock();
        let replica =
            (locked_table.select_replica(now, tried_addresses)).filter(|_| take_budget())?;
        replica.load.lock().add_attempt(now);
        Some(Self {
            address: replica.address,
            has_alternative: locked_table.replicas.len() > 1,
            hedge_delay_ns: locked_table.compute_hedge_delay(is_idempotent),
            table,
            load: replica.load.clone(),
            started_at: now,
            is_idempotent,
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
            self.table
                .lock()
                .add_success(self.is_idempotent, elapsed_ns);
        }
        let mut load = self.load.lock();
        load.open_count -= 1;
        match self.has_succeeded {
            Some(is_success) => load.add_outcome(now, elapsed_ns, is_success),
            None if elapsed_ns >= self.hedge_delay_ns => load.add_overdue_attempt(now, elapsed_ns),
            None if elapsed_ns as f64 > load.latency_ns => load.add_sample(now, elapsed_ns),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Nanos = 1_000_000;

    #[test]
    #[should_panic(expected = "journal/bugs/accepted-rpc-hides-unavailable.md")]
    fn acceptance_of_an_overlapping_rpc_does_not_end_an_exclusion() {
        const FAILURE_TIME: Nanos = 1000 * MILLISECOND;
        let selection_count = count_selections(FAILURE_TIME + 50 * MILLISECOND, |load| {
            load.add_attempt(FAILURE_TIME - 50 * MILLISECOND);
            load.add_failure(FAILURE_TIME);
            load.add_outcome(FAILURE_TIME + 50 * MILLISECOND, 0, true);
            load.open_count = 0;
        });
        assert!(
            selection_count == 0,
            "see journal/bugs/accepted-rpc-hides-unavailable.md"
        );
    }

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
    fn failed_replicas_get_only_trials_however_slow_the_live_one_is() {
        let mut table = LoadTable::default();
        table.set_addresses(Vec::from_iter(
            (1..=4).map(|port| ([192, 0, 2, 1], port).into()),
        ));
        let live_address = table.replicas[3].address;
        let run_calls = |times_ms: std::ops::Range<Nanos>, has_recovered| {
            let is_other = |now| {
                let replica = table.select_replica(now, &[]).unwrap();
                let (mut load, is_live) = (replica.load.lock(), replica.address == live_address);
                load.add_attempt(now);
                load.open_count -= 1;
                let elapsed_ns = if is_live { 300 * MILLISECOND } else { 1000 };
                load.add_outcome(now, elapsed_ns, is_live || has_recovered);
                !is_live
            };
            times_ms
                .map(|time| time * MILLISECOND)
                .map(is_other)
                .filter(|&is_other| is_other)
                .count()
        };
        // Each is tried after 0, 0.5, 1.5, 3.5 and 7.5 s.
        assert_eq!(run_calls(0..10_000, false), 3 * 5);
        assert!(run_calls(12_000..13_000, true) > 900);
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
