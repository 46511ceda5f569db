//! The division of the emulator's work among threads.

use std::ops::Range;

use tframe_fabric::{Header, NAT_ADDRESS, Network};

use super::Attachment;

/// The most queues that a ring has on one side.
const MAX_SHARDS: usize = 64;

/// The size of an emulator. Each count is at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThreadCounts {
    /// All threads.
    pub threads: usize,
    /// The threads that run the network model.
    pub shards: usize,
    /// Receive queues of each host.
    pub queues: usize,
}

/// Which thread runs the model for a flow, and which makes the system calls for a host.
///
/// The first threads are shards and the last are writers. Where threads are scarce, a shard is
/// also a reader, or all three.
#[derive(Clone, Debug)]
pub struct ThreadLayout {
    /// Number of hosts.
    pub host_count: usize,
    /// Number of threads.
    pub thread_count: usize,
    /// Number of threads that run the network model.
    pub shard_count: usize,
    /// Receive queues of each host.
    pub queue_count: usize,
    /// Whether the threads poll without sleeping. Several threads always do.
    pub busy_poll: bool,
    /// How the hosts are attached.
    pub attachment: Attachment,
    /// The shard of each ordered pair of hosts. Empty with one shard.
    pair_shards: Vec<u8>,
    readers: Range<usize>,
    writers: Range<usize>,
}

fn list_pairs(host_count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..host_count).flat_map(|high| (0..high).map(move |low| (low, high)))
}

impl ThreadLayout {
    /// Returns the most shards that `network` can be divided into.
    pub fn get_max_shard_count(network: &Network) -> usize {
        // Shards share only the hosts' own links, which are all the links of a single rack.
        match network.get_host_count() <= network.get_config().rack_size {
            true => list_pairs(network.get_host_count()).count().min(MAX_SHARDS),
            false => 1,
        }
    }

    /// Divides the work among the threads. `counts.shards` is at most `counts.threads` and
    /// [`get_max_shard_count`](Self::get_max_shard_count).
    pub fn new(
        network: &Network,
        attachment: Attachment,
        counts: ThreadCounts,
        busy_poll: bool,
    ) -> Self {
        let host_count = network.get_host_count();
        let ThreadCounts {
            threads: thread_count,
            shards: shard_count,
            queues: queue_count,
        } = counts;
        let mut pair_shards = Vec::new();
        if shard_count > 1 {
            pair_shards.resize(host_count * host_count, 0);
            for (index, (low, high)) in list_pairs(host_count).enumerate() {
                pair_shards[low * host_count + high] = (index % shard_count) as u8;
                pair_shards[high * host_count + low] = (index % shard_count) as u8;
            }
        }
        // A write runs the host's receive path, so it costs about twice as much as a read.
        let writer_count = (2 * (thread_count - shard_count))
            .div_ceil(3)
            .min(host_count);
        let first_writer = thread_count - writer_count;
        let first_reader = if first_writer >= shard_count + 2 {
            shard_count
        } else {
            0
        };
        Self {
            readers: first_reader..first_writer,
            writers: first_writer % thread_count..thread_count,
            host_count,
            thread_count,
            shard_count,
            queue_count,
            busy_poll: busy_poll || thread_count > 1,
            attachment,
            pair_shards,
        }
    }

    /// Returns the threads that a message of the transport under test visits, in order.
    pub fn get_route(&self, source: usize, destination: usize) -> [usize; 3] {
        let shard = self.get_pair_shard(source, destination);
        match self.attachment {
            Attachment::Ring => [shard; 3],
            Attachment::Tap => [self.get_reader(source), shard, self.get_writer(destination)],
        }
    }

    pub(super) fn get_reader(&self, host: usize) -> usize {
        self.readers.start + host % self.readers.len()
    }

    pub(super) fn get_writer(&self, host: usize) -> usize {
        self.writers.start + host % self.writers.len()
    }

    fn get_pair_shard(&self, source: usize, destination: usize) -> usize {
        let shard = self.pair_shards.get(source * self.host_count + destination);
        shard.map_or(0, |&shard| shard.into())
    }

    /// Returns the shard for a packet that `source` sends.
    #[inline]
    pub(super) fn get_shard(&self, network: &Network, source: usize, header: &Header) -> usize {
        if self.shard_count == 1 {
            return 0;
        }
        let mut address = header.destination;
        if *address.ip() == NAT_ADDRESS {
            match network.resolve_forwarded_port(address.port()) {
                Some(private_address) => address = private_address,
                // Each shard's NAT allocates the ports that equal its index.
                None => return usize::from(address.port()) % self.shard_count,
            }
        }
        let destination = network.find_host(*address.ip()).unwrap_or(source);
        self.get_pair_shard(source, destination)
    }
}

#[cfg(test)]
mod tests {
    use tframe_fabric::{NetworkConfig, SERVICE_PORT, flags};

    use super::*;

    #[test]
    fn both_directions_of_a_flow_reach_one_shard() {
        for (host_count, shards) in [(2, 1), (4, 3), (4, 6), (9, 5), (32, 7)] {
            let network = Network::new(NetworkConfig::default(), host_count).unwrap();
            let counts = ThreadCounts {
                threads: shards,
                shards,
                queues: 1,
            };
            let layout = ThreadLayout::new(&network, Attachment::Ring, counts, true);
            let get_shard = |from, to| {
                let address = network.get_peer_address(from, to, SERVICE_PORT);
                let header = Header::new_tcp(address, address, flags::SYN);
                layout.get_shard(&network, from, &header)
            };
            let mut used_shards = vec![false; layout.shard_count];
            for (low, high) in list_pairs(host_count) {
                assert_eq!(get_shard(low, high), get_shard(high, low));
                used_shards[get_shard(low, high)] = true;
            }
            assert!(used_shards.into_iter().all(|is_used| is_used));
        }
    }
}
