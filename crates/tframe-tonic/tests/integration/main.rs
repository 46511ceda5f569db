//! Streams and RPCs between endpoints on a `MemoryNetwork`. `interop/` tests generated services.

mod backlog;
mod bad_input;
mod replicas;
mod rolling;
mod rpcs;
mod streams;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use tframe::{Config, MemoryNetwork, ReplicaSet};
use tframe_tonic::{Channel, Transport};

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

struct Pair {
    network: MemoryNetwork,
    client: Transport,
    server: Transport,
    address: SocketAddr,
}

impl Pair {
    fn new() -> Self {
        Self::with_server_config(&Config::default())
    }

    fn with_server_config(config: &Config) -> Self {
        let network = MemoryNetwork::new();
        let server = Transport::new(network.bind_endpoint("192.0.2.2:0", config).unwrap());
        let client = network.bind_endpoint("192.0.2.1:0", &Config::default());
        Self {
            network,
            client: Transport::new(client.unwrap()),
            address: server.get_endpoint().get_info().address,
            server,
        }
    }

    /// Binds `address`, as soon as any predecessor has freed it.
    async fn bind_transport(&self, address: SocketAddr) -> Transport {
        let mut endpoint = None;
        // The predecessor frees the address when its last task has ended.
        wait_until(|| {
            endpoint = self.network.bind_endpoint(address, &Config::default()).ok();
            endpoint.is_some()
        })
        .await;
        Transport::new(endpoint.unwrap())
    }

    fn create_balanced_channel(&self, addresses: &[SocketAddr]) -> Channel {
        let replicas = ReplicaSet::new(self.client.get_endpoint(), addresses.iter().copied());
        self.client.create_balanced_channel(replicas)
    }

    async fn wait_until_streams_are_freed(&self) {
        wait_until(|| self.client.get_stream_count() + self.server.get_stream_count() == 0).await;
    }
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    limit_duration(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
}

async fn limit_duration<T>(future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(TEST_TIMEOUT, future).await;
    result.expect("the test timed out")
}

fn create_data(seed: u64, length: usize) -> Bytes {
    let mut data = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut data);
    data.into()
}
