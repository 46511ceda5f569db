//! The division of the CPUs among host 0, its NIC and the peers, and of the peers among shards.

use std::cmp::Reverse;

use anyhow::{Result, ensure};

use crate::bench::{BenchOptions, HostInterface};
use crate::vhost::MAX_QUEUE_PAIRS;
use crate::workload::{Arrival, Workload};

/// Link rate for which the default gives host 0 one core.
const GBPS_PER_HOST_CORE: f64 = 3.2;
/// Link rate that one thread serves in one direction of the NIC.
const GBPS_PER_NIC_THREAD: f64 = 8.5;
/// Link rate whose peers leave a shard half idle. More threads would slow host 0; see `journal/rig.md`.
const GBPS_PER_SHARD: f64 = 2.1;
/// At a low link rate, the handshakes and timers of this many peers do.
const PEERS_PER_SHARD: usize = 200;
/// With this many spare CPUs, one is left to sleeping threads, which would otherwise preempt a polling one.
const MIN_CPUS_FOR_RESERVE: usize = 6;
/// A message costs a shard as much as this many of its bytes.
const MESSAGE_COST_BYTES: u64 = 6000;
/// How many arrivals in each direction determine the peers' costs.
const SAMPLE_COUNT: usize = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ThreadPlan {
    pub host_cores: usize,
    /// How many of them run an engine, each with a queue pair.
    pub engine_count: usize,
    /// Threads besides those of the host.
    pub thread_count: usize,
    /// The last threads run the peers. The others are the NIC's, or if there is none, the first.
    pub shard_count: usize,
    /// Into how many groups each direction of the NIC divides its queues.
    pub group_count: usize,
}

impl ThreadPlan {
    /// Fills in the thread counts that `options` leaves open.
    pub fn new(options: &BenchOptions, link_gbps: f64, cpu_count: usize) -> Result<Self> {
        let count_threads = |gbps_per_thread: f64| (link_gbps / gbps_per_thread).ceil() as usize;
        let default_cores = count_threads(GBPS_PER_HOST_CORE)
            .min(cpu_count / 3)
            .clamp(1, MAX_QUEUE_PAIRS);
        let has_runtime = options.interface == HostInterface::Tokio;
        let host_cores = options
            .cores
            .map_or(default_cores + usize::from(has_runtime), usize::from);
        let engine_count = match has_runtime {
            true => (3 * host_cores / 5).min(MAX_QUEUE_PAIRS),
            false => host_cores,
        };
        ensure!(
            engine_count > 0,
            "--interface tokio needs --cores 2 or more"
        );
        ensure!(
            engine_count <= MAX_QUEUE_PAIRS,
            "--cores {host_cores} exceeds the {MAX_QUEUE_PAIRS} queues of DPDK's virtio driver; lower it"
        );
        let (threads, shards) = (
            options.emulator_threads.map(usize::from),
            options.emulator_shards.map(usize::from),
        );
        let min_threads = threads.or(shards).unwrap_or(1);
        ensure!(
            host_cores + min_threads <= cpu_count,
            "--peers needs a CPU for each of {host_cores} host and {min_threads} emulator threads, and has \
             {cpu_count}; lower --cores or --emulator-threads, or allow more CPUs"
        );
        let peer_count = options.run.hosts as usize - 1;
        let max_shards = threads.unwrap_or(usize::MAX).min(peer_count);
        ensure!(
            shards.is_none_or(|shards| shards <= max_shards),
            "--emulator-shards exceeds {max_shards}, the lower of --peers and --emulator-threads; lower it"
        );
        let spare_cpus = cpu_count - host_cores;
        let spare_cpus = spare_cpus - usize::from(spare_cpus >= MIN_CPUS_FOR_RESERVE);
        let useful_nic_threads = 2 * count_threads(GBPS_PER_NIC_THREAD).min(engine_count);
        let useful_shards = count_threads(GBPS_PER_SHARD).max(peer_count / PEERS_PER_SHARD);
        let useful_shards = shards.unwrap_or(useful_shards.min(peer_count));
        let total = threads.unwrap_or(
            spare_cpus
                .min(useful_nic_threads + useful_shards)
                .max(min_threads),
        );
        let nic_threads = match shards {
            Some(shards) => (total - shards).min(2 * engine_count),
            None => (3 * total / 8)
                .max(total.saturating_sub(useful_shards))
                .max(usize::from(total > 1))
                .min(useful_nic_threads),
        };
        // Above one, each direction has the same number.
        let nic_threads = (nic_threads & !1).max(nic_threads.min(1));
        let shard_count = shards.unwrap_or((total - nic_threads).min(peer_count));
        Ok(Self {
            host_cores,
            engine_count,
            thread_count: nic_threads + shard_count,
            shard_count,
            group_count: (nic_threads / 2).max(1),
        })
    }

    /// Returns the threads of the uplink and the downlink of a group.
    pub fn get_nic_threads(&self, group: usize) -> [usize; 2] {
        [
            2 * group,
            2 * group + usize::from(self.get_first_shard_thread() > 1),
        ]
    }

    pub fn get_first_shard_thread(&self) -> usize {
        self.thread_count - self.shard_count
    }
}

/// Which shard runs each peer.
pub(super) struct Placement {
    /// The host indexes of each shard's peers.
    pub peers: Vec<Vec<u32>>,
    /// By host index: the shard, and the index among its peers.
    pub locations: Vec<(u16, u16)>,
}

impl Placement {
    /// Gives each peer, the costliest first, to the shard with the lowest cost so far.
    pub fn new(workload: &Workload, shard_count: usize) -> Self {
        let host_count = workload.get_parameters().host_count;
        let outbound = (workload.create_schedule(0)).map(|arrival| (arrival.destination, arrival));
        let inbound = workload.list_inbound_arrivals();
        let mut costs = vec![1; host_count as usize];
        for (peer, arrival) in outbound
            .take(SAMPLE_COUNT)
            .chain(inbound.take(SAMPLE_COUNT))
        {
            costs[peer as usize] += estimate_cost(&arrival);
        }
        let mut hosts: Vec<u32> = (1..host_count).collect();
        hosts.sort_by_key(|&host| Reverse(costs[host as usize]));
        let mut placement = Self {
            peers: vec![Vec::new(); shard_count],
            locations: vec![(0, 0); host_count as usize],
        };
        let mut shard_costs = vec![0; shard_count];
        for host in hosts {
            let shard = (0..shard_count)
                .min_by_key(|&shard| shard_costs[shard])
                .expect("there is a shard");
            shard_costs[shard] += costs[host as usize];
            placement.locations[host as usize] =
                (shard as u16, placement.peers[shard].len() as u16);
            placement.peers[shard].push(host);
        }
        placement
    }
}

fn estimate_cost(arrival: &Arrival) -> u64 {
    let message_count = 1 + u64::from(arrival.reply_bytes > 0);
    message_count * MESSAGE_COST_BYTES + u64::from(arrival.request_bytes + arrival.reply_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::RunOptions;
    use crate::transport::TransportKind;

    #[test]
    fn each_thread_has_a_cpu_and_each_nic_group_has_a_queue() {
        let run = RunOptions {
            hosts: 800,
            ..RunOptions::default()
        };
        let mut options = BenchOptions::new(run, TransportKind::Framed);
        for (cpu_count, cores, link_gbps) in itertools::iproduct!(1..70, 1..=8, [0.1, 25.0, 100.0])
        {
            options.cores = Some(cores);
            let result = ThreadPlan::new(&options, link_gbps, cpu_count);
            assert_eq!(result.is_ok(), cpu_count > cores.into());
            let Ok(plan) = result else { continue };
            assert!(plan.host_cores + plan.thread_count <= cpu_count, "{plan:?}");
            assert!(
                plan.shard_count > 0 && plan.group_count <= plan.engine_count,
                "{plan:?}"
            );
            let [_, last_nic_thread] = plan.get_nic_threads(plan.group_count - 1);
            assert_eq!(
                last_nic_thread + 1,
                plan.get_first_shard_thread().max(1),
                "{plan:?}"
            );
        }
    }
}
