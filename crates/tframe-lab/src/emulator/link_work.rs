//! How shards share the hosts' links.
//!
//! Each shard has its own copy of every link. It publishes the total transmission time of its
//! packets on each, and occupies its copy for the time that the other shards have published since it
//! last looked. So every copy has the whole load and the whole queue, about one iteration late, and
//! no cache line has two writers.

use std::sync::atomic::{AtomicU64, Ordering};

use tframe_fabric::{Partition, Payload};

use super::ThreadLayout;

const HOSTS_PER_BLOCK: usize = 8;

/// Totals in picoseconds for the uplink and the downlink of consecutive hosts.
#[derive(Default)]
#[repr(align(128))]
struct Block([[AtomicU64; 2]; HOSTS_PER_BLOCK]);

/// The published totals, indexed by shard.
pub(super) struct LinkWorkTable(Vec<Vec<Block>>);

impl LinkWorkTable {
    pub fn new(layout: &ThreadLayout) -> Self {
        let block_count = layout.host_count.div_ceil(HOSTS_PER_BLOCK);
        let create_blocks = |_| (0..block_count).map(|_| Block::default()).collect();
        Self((0..layout.shard_count).map(create_blocks).collect())
    }

    /// Starts to load the totals, so that an exchange does not wait for other cores' caches.
    pub fn prefetch_totals(&self) {
        for block in self.0.iter().flatten() {
            branches::prefetch_read_data::<_, 0>(block);
        }
    }

    fn get_totals(&self, shard: usize, host: usize) -> &[AtomicU64; 2] {
        &self.0[shard][host / HOSTS_PER_BLOCK].0[host % HOSTS_PER_BLOCK]
    }
}

/// One shard's view of the table.
pub(super) struct LinkWorkReader {
    shard: usize,
    /// The sum of the other shards' totals at the last exchange, indexed by host.
    imported_ps: Vec<[u64; 2]>,
    last_exchange_ns: u64,
}

impl LinkWorkReader {
    pub fn new(shard: usize, host_count: usize) -> Self {
        Self {
            shard,
            imported_ps: vec![[0; 2]; host_count],
            last_exchange_ns: 0,
        }
    }

    /// Publishes the work of `partition` and adds the other shards' new work to it.
    pub fn exchange(
        &mut self,
        table: &LinkWorkTable,
        partition: &mut Partition<impl Payload>,
        now_ns: u64,
    ) {
        for (host, imported_ps) in self.imported_ps.iter_mut().enumerate() {
            let mut sum_ps = [0; 2];
            for shard in (0..table.0.len()).filter(|&shard| shard != self.shard) {
                for (sum, total) in sum_ps.iter_mut().zip(table.get_totals(shard, host)) {
                    *sum += total.load(Ordering::Relaxed);
                }
            }
            let new_ps = [0, 1].map(|link| sum_ps[link] - imported_ps[link]);
            // Dating the work at the previous exchange keeps a stall from looking like a burst.
            partition.add_link_work(self.last_exchange_ns, host, new_ps);
            *imported_ps = sum_ps;
        }
        for host in 0..self.imported_ps.len() {
            let totals = table.get_totals(self.shard, host);
            for (total, work_ps) in totals.iter().zip(partition.get_link_work_ps(host)) {
                total.store(work_ps, Ordering::Relaxed);
            }
        }
        self.last_exchange_ns = now_ns;
    }
}
