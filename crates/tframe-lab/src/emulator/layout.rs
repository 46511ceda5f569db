//! The division of the emulator's work among threads.

use std::ops::Range;

use tframe_fabric::{Header, NAT_ADDRESS, Network, SERVICE_PORT};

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
    /// Endpoints of each host, on consecutive ports from `SERVICE_PORT`. It divides `queues`.
    pub endpoints: usize,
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
    /// Endpoints of each host. Each has its own ring.
    pub endpoint_count: usize,
    /// Whether the threads poll without sleeping. Several threads always do.
    pub busy_poll: bool,
    /// How the hosts are attached.
    pub attachment: Attachment,
    /// The shard of each source, destination and endpoint. Empty with one shard.
    flow_shards: Vec<u8>,
    readers: Range<usize>,
    writers: Range<usize>,
}

/// Returns the pairs of hosts by cyclic distance. Generated workloads load equal distances equally.
fn list_pairs(host_count: usize) -> Vec<(usize, usize)> {
    let mut pairs: Vec<_> = (0..host_count)
        .flat_map(|high| (0..high).map(move |low| (low, high)))
        .collect();
    pairs.sort_by_key(|(low, high)| (high - low).min(host_count + low - high));
    pairs
}

impl ThreadLayout {
    /// Returns the most shards that `network` can be divided into.
    pub fn get_max_shard_count(network: &Network, endpoint_count: usize) -> usize {
        // Shards share only the hosts' own links, which are all the links of a single rack.
        match network.get_host_count() <= network.get_config().rack_size {
            true => (list_pairs(network.get_host_count()).len() * endpoint_count).min(MAX_SHARDS),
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
            endpoints: endpoint_count,
        } = counts;
        let mut flow_shards = Vec::new();
        if shard_count > 1 {
            flow_shards.resize(host_count * host_count * endpoint_count, 0);
            for (index, (low, high)) in list_pairs(host_count).into_iter().enumerate() {
                for endpoint in 0..endpoint_count {
                    let shard = ((index * endpoint_count + endpoint) % shard_count) as u8;
                    for pair in [low * host_count + high, high * host_count + low] {
                        flow_shards[pair * endpoint_count + endpoint] = shard;
                    }
                }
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
            endpoint_count,
            flow_shards,
        }
    }

    /// Returns the threads that a message to `queue` of `destination` visits, in order.
    pub fn get_route(&self, source: usize, destination: usize, queue: usize) -> [usize; 3] {
        let shard = self.get_flow_shard(
            source,
            destination,
            queue * self.endpoint_count / self.queue_count,
        );
        match self.attachment {
            Attachment::Ring => [shard; 3],
            Attachment::Tap | Attachment::Vhost => {
                [self.get_reader(source), shard, self.get_writer(destination)]
            }
        }
    }

    pub(super) fn get_reader(&self, host: usize) -> usize {
        self.readers.start + host % self.readers.len()
    }

    pub(super) fn get_writer(&self, host: usize) -> usize {
        self.writers.start + host % self.writers.len()
    }

    /// Returns the index of the endpoint that listens on `port`.
    #[inline]
    fn find_endpoint(&self, port: u16) -> Option<usize> {
        Some(usize::from(port.wrapping_sub(SERVICE_PORT)))
            .filter(|&index| index < self.endpoint_count)
    }

    fn get_flow_shard(&self, source: usize, destination: usize, endpoint: usize) -> usize {
        let pair = source * self.host_count + destination;
        let shard = self.flow_shards.get(pair * self.endpoint_count + endpoint);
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
        let endpoint = self
            .find_endpoint(address.port())
            .max(self.find_endpoint(header.source.port()));
        self.get_flow_shard(source, destination, endpoint.unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use tframe_fabric::{NetworkConfig, flags};

    use super::*;

    #[test]
    fn both_directions_of_a_flow_reach_one_shard() {
        for (host_count, endpoints, shards) in [
            (2, 1, 1),
            (4, 1, 3),
            (4, 1, 6),
            (4, 4, 24),
            (9, 2, 5),
            (32, 1, 7),
        ] {
            let network = Network::new(NetworkConfig::default(), host_count).unwrap();
            let counts = ThreadCounts {
                threads: shards,
                shards,
                queues: endpoints,
                endpoints,
            };
            let layout = ThreadLayout::new(&network, Attachment::Ring, counts, true);
            let get_shard = |host, source, destination| {
                layout.get_shard(
                    &network,
                    host,
                    &Header::new_tcp(source, destination, flags::SYN),
                )
            };
            let mut used_shards = vec![false; layout.shard_count];
            for (server, client) in list_pairs(host_count) {
                for port in (SERVICE_PORT..).take(endpoints) {
                    let dialer = SocketAddrV4::new(network.get_host_address(client), 40_000);
                    let listener = SocketAddrV4::new(network.get_host_address(server), port);
                    let shard = get_shard(
                        client,
                        dialer,
                        network.get_peer_address(client, server, port),
                    );
                    assert_eq!(get_shard(server, listener, dialer), shard);
                    used_shards[shard] = true;
                }
            }
            assert!(used_shards.into_iter().all(|is_used| is_used));
        }
    }
}
