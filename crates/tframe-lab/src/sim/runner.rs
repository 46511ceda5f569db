//! Conservative parallel execution.
//!
//! Nothing that a shard does within one lookahead affects another shard in that time, so all
//! shards run one such window independently and then exchange packets. The shards depend on the
//! network alone, which makes the result independent of the thread count.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Mutex, MutexGuard};

use crossbeam_utils::{Backoff, CachePadded};
use tframe_fabric::{Change, Delivery, Layout, Network, Output, Partition, Stats, Transit};
use tframe_proto::Nanos;

use super::endpoint::Program;
use super::host::{Host, Scratch};

/// The value of the window index that ends the run.
const STOPPED: u64 = u64::MAX;

/// Packets on their way to one shard.
#[derive(Default)]
struct PacketBatch {
    deliveries: Vec<Delivery>,
    transits: Vec<Transit>,
}

impl PacketBatch {
    fn is_empty(&self) -> bool {
        self.deliveries.is_empty() && self.transits.is_empty()
    }
}

/// What a shard has sent in the current window.
pub(super) struct Outbox {
    /// Hosts per shard. Shard `i` has the hosts from `i * group_size`.
    group_size: usize,
    /// Indexed by destination shard.
    batches: Vec<PacketBatch>,
    /// Indexes of the non-empty elements of `batches`.
    destinations: Vec<usize>,
    earliest_time: Nanos,
}

impl Outbox {
    fn get_batch(&mut self, shard: usize, time: Nanos) -> &mut PacketBatch {
        self.earliest_time = self.earliest_time.min(time);
        if self.batches[shard].is_empty() {
            self.destinations.push(shard);
        }
        &mut self.batches[shard]
    }
}

impl Output for Outbox {
    fn deliver(&mut self, delivery: Delivery) {
        let batch = self.get_batch(delivery.host / self.group_size, delivery.time_ns);
        batch.deliveries.push(delivery);
    }

    fn forward(&mut self, partition: usize, transit: Transit) {
        let batch = self.get_batch(partition, transit.get_time_ns());
        batch.transits.push(transit);
    }
}

/// One partition of the network, with the hosts attached to it.
struct Shard<P> {
    hosts: Vec<Host<P>>,
    /// The time of each host's next event.
    host_times: Vec<Nanos>,
    scratch: Scratch,
}

impl<P: Program> Shard<P> {
    /// Runs every event before `end`. Returns the time of the next event here or in the outbox.
    fn run_window(&mut self, batch: &mut PacketBatch, end: Nanos) -> Nanos {
        let scratch = &mut self.scratch;
        for transit in batch.transits.drain(..) {
            scratch.partition.receive(transit);
        }
        for delivery in batch.deliveries.drain(..) {
            let index = delivery.host % scratch.outbox.group_size;
            self.host_times[index] = self.host_times[index].min(delivery.time_ns);
            self.hosts[index].push_delivery(delivery);
        }
        let mut next_time = Nanos::MAX;
        for (host, time) in self.hosts.iter_mut().zip(&mut self.host_times) {
            if *time < end {
                *time = host.run_until(end, scratch);
            }
            next_time = next_time.min(*time);
        }
        scratch.partition.advance(end, &mut scratch.outbox);
        next_time
            .min(
                scratch
                    .partition
                    .get_next_event_time()
                    .unwrap_or(Nanos::MAX),
            )
            .min(std::mem::replace(
                &mut scratch.outbox.earliest_time,
                Nanos::MAX,
            ))
    }
}

/// A shard with what the threads need to share it.
struct Slot<P> {
    /// Index of the first window in which no thread has taken the shard.
    claim: CachePadded<AtomicU64>,
    shard: CachePadded<Mutex<Shard<P>>>,
    /// Written in one window and read in the next, alternately.
    inboxes: [CachePadded<Mutex<PacketBatch>>; 2],
}

#[derive(Default)]
struct Clock {
    window_index: AtomicU64,
    window_end: AtomicU64,
}

/// What the shards that have finished the current window report.
#[derive(Default)]
struct Tally {
    finished_count: AtomicUsize,
    /// Shards with a program that is not done.
    active_count: AtomicUsize,
    next_time: AtomicU64,
}

/// When a run ends: at the first time after `earliest` at which every program is done, or else
/// at `latest`.
#[derive(Clone, Copy)]
pub(super) struct StopRule {
    pub earliest: Nanos,
    pub latest: Nanos,
}

/// Hosts on a network, in virtual time.
pub(super) struct Cluster<P> {
    slots: Vec<Slot<P>>,
    lookahead_ns: Nanos,
    clock: CachePadded<Clock>,
    tally: CachePadded<Tally>,
    /// The index and the start of the window with which a stopped run continues.
    next_window: Mutex<(u64, Nanos)>,
}

impl<P: Program> Cluster<P> {
    /// Attaches `hosts` to `network`. With `is_parallel` unset there is a single shard.
    pub fn new(network: &Network, hosts: Vec<Host<P>>, is_parallel: bool, seed: u64) -> Self {
        let (layout, group_size) = if is_parallel {
            let group_size = 1 << hosts.len().div_ceil(48).next_power_of_two().ilog2().min(4);
            (Layout::HostGroups(group_size), group_size)
        } else {
            (Layout::Single, hosts.len())
        };
        let partitions: Vec<Partition> = network.create_partitions(layout, seed);
        let shard_count = partitions.len();
        let mut hosts = hosts.into_iter();
        let slots = partitions.into_iter().map(|partition| {
            let hosts: Vec<_> = hosts.by_ref().take(group_size).collect();
            let outbox = Outbox {
                group_size,
                batches: (0..shard_count).map(|_| PacketBatch::default()).collect(),
                destinations: Vec::new(),
                earliest_time: Nanos::MAX,
            };
            Slot {
                claim: CachePadded::default(),
                shard: CachePadded::new(Mutex::new(Shard {
                    host_times: vec![0; hosts.len()],
                    hosts,
                    scratch: Scratch::new(network, partition, outbox),
                })),
                inboxes: Default::default(),
            }
        });
        Self {
            slots: slots.collect(),
            lookahead_ns: network.get_lookahead_ns(),
            clock: CachePadded::default(),
            tally: CachePadded::default(),
            next_window: Mutex::default(),
        }
    }

    /// Arms the changes in the network's configuration, whose times count from `start`.
    pub fn schedule_configured_changes(&mut self, start: Nanos) {
        for slot in &self.slots {
            let partition = &mut lock(&slot.shard).scratch.partition;
            partition.schedule_configured_changes(start);
        }
    }

    /// Changes the network at `time`.
    pub fn schedule_change(&mut self, time: Nanos, change: &Change) {
        for slot in &self.slots {
            let partition = &mut lock(&slot.shard).scratch.partition;
            partition.schedule_change(time, change.clone());
        }
    }

    /// Runs until `rule` is met, calling `report_progress` with the virtual time now and then.
    /// Returns the hosts, the network's counters and the final time.
    pub fn run(
        mut self,
        rule: StopRule,
        thread_count: usize,
        report_progress: &(dyn Fn(Nanos) + Sync),
    ) -> (Vec<Host<P>>, Stats, Nanos) {
        self.advance(rule, thread_count, report_progress);
        let take_hosts = |slot: &Slot<P>| std::mem::take(&mut lock(&slot.shard).hosts);
        let hosts = self.slots.iter().flat_map(take_hosts).collect();
        (hosts, self.get_stats(), self.clock.window_end.load(Relaxed))
    }

    /// Returns the network's counters.
    pub fn get_stats(&self) -> Stats {
        let mut stats = Stats::default();
        for slot in &self.slots {
            stats.merge(&lock(&slot.shard).scratch.partition.get_stats());
        }
        stats
    }

    /// Returns the sum of `count` over the hosts.
    pub fn sum_hosts(&self, count: impl Fn(&Host<P>) -> usize) -> usize {
        let sum_shard = |slot: &Slot<P>| lock(&slot.shard).hosts.iter().map(&count).sum::<usize>();
        self.slots.iter().map(sum_shard).sum()
    }

    /// Applies `update` to each host.
    pub fn update_hosts(&mut self, mut update: impl FnMut(&mut Host<P>)) {
        for slot in &self.slots {
            lock(&slot.shard).hosts.iter_mut().for_each(&mut update);
        }
    }

    /// Like [`run`](Self::run), but the run can continue afterwards.
    pub fn advance(
        &mut self,
        rule: StopRule,
        thread_count: usize,
        report_progress: &(dyn Fn(Nanos) + Sync),
    ) {
        let thread_count = thread_count.clamp(1, self.slots.len());
        let (window, start) = *lock(&self.next_window);
        self.clock.window_index.store(window, Relaxed);
        self.clock
            .window_end
            .store(start.min(rule.latest) + self.lookahead_ns, Relaxed);
        self.tally.next_time.store(Nanos::MAX, Relaxed);
        std::thread::scope(|scope| {
            let cluster = &self;
            for index in 1..thread_count {
                scope.spawn(move || cluster.run_worker(index, thread_count, rule, report_progress));
            }
            cluster.run_worker(0, thread_count, rule, report_progress);
        });
    }

    /// Each thread first takes its own shards, which keeps them in its cache, and then any that
    /// are left. So no window waits for a thread that the system has not scheduled.
    fn run_worker(
        &self,
        thread_index: usize,
        thread_count: usize,
        rule: StopRule,
        report_progress: &dyn Fn(Nanos),
    ) {
        let _stop_on_panic = scopeguard::guard_on_unwind((), |()| {
            self.clock.window_index.store(STOPPED, Release);
        });
        // Switches and middleboxes come last in `slots` and take longest, so they start first.
        let mut order: Vec<usize> = (0..self.slots.len()).rev().collect();
        order.sort_by_key(|index| (index + thread_count - thread_index) % thread_count);
        let own_count = (self.slots.len() - thread_index).div_ceil(thread_count);
        order[own_count..].reverse();

        let mut batch = PacketBatch::default();
        let mut finished_window = None;
        while let Some(window) = self.wait_for_window(finished_window) {
            let end = self.clock.window_end.load(Relaxed);
            let (mut shard_count, mut active_count, mut next_time) = (0, 0, Nanos::MAX);
            for (rank, &index) in order.iter().enumerate() {
                let slot = &self.slots[index];
                let is_free = rank < own_count || slot.claim.load(Relaxed) == window;
                if !is_free
                    || (slot
                        .claim
                        .compare_exchange(window, window + 1, AcqRel, Relaxed))
                    .is_err()
                {
                    continue;
                }
                let mut shard = lock(&slot.shard);
                std::mem::swap(&mut batch, &mut lock(&slot.inboxes[window as usize % 2]));
                next_time = next_time.min(shard.run_window(&mut batch, end));
                self.post_batches(&mut shard.scratch.outbox, window + 1);
                shard_count += 1;
                active_count +=
                    usize::from(end < rule.earliest || !shard.hosts.iter().all(Host::is_done));
            }
            finished_window = Some(window);
            if shard_count > 0 {
                let tally = &self.tally;
                tally.next_time.fetch_min(next_time, Relaxed);
                tally.active_count.fetch_add(active_count, Relaxed);
                let finished_count = tally.finished_count.fetch_add(shard_count, AcqRel);
                if finished_count + shard_count == self.slots.len() {
                    if window % 1024 == 0 {
                        report_progress(end);
                    }
                    self.open_window(window + 1, end, rule);
                }
            }
        }
    }

    fn wait_for_window(&self, finished_window: Option<u64>) -> Option<u64> {
        let backoff = Backoff::new();
        loop {
            match self.clock.window_index.load(Acquire) {
                STOPPED => return None,
                window if Some(window) != finished_window => return Some(window),
                _ => backoff.snooze(),
            }
        }
    }

    fn post_batches(&self, outbox: &mut Outbox, window: u64) {
        for index in outbox.destinations.drain(..) {
            let mut inbox = lock(&self.slots[index].inboxes[window as usize % 2]);
            inbox
                .deliveries
                .append(&mut outbox.batches[index].deliveries);
            inbox.transits.append(&mut outbox.batches[index].transits);
        }
    }

    /// Starts the next window at the next event, or ends the run.
    fn open_window(&self, window: u64, previous_end: Nanos, rule: StopRule) {
        let start = self.tally.next_time.swap(Nanos::MAX, Relaxed);
        let is_done = self.tally.active_count.swap(0, Relaxed) == 0;
        self.tally.finished_count.store(0, Relaxed);
        let window = if is_done || start >= rule.latest {
            *lock(&self.next_window) = (window, start.max(previous_end));
            STOPPED
        } else {
            let end = start.max(previous_end) + self.lookahead_ns;
            self.clock.window_end.store(end, Relaxed);
            window
        };
        self.clock.window_index.fetch_max(window, Release);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the run")
}
