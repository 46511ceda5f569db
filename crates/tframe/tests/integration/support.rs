//! Shared fixtures.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tframe::{Bytes, Config, Endpoint, LEASE_NS, MemoryNetwork, block_on};
use tframe_lab::namespace::{self, Namespace};

/// Long enough for a loaded machine. No passing test waits for it.
pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const LONGER_THAN_LEASE: Duration = Duration::from_nanos(LEASE_NS * 3 / 2);
pub const MIXED_LENGTHS: [usize; 9] = [0, 1, 700, 1024, 1025, 9000, 65_536, 1_000_003, 4 << 20];

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        thread::sleep(Duration::from_millis(2));
    }
}

pub fn create_tcp_config() -> Config {
    Config {
        tcp_only: true,
        ..Config::default()
    }
}

pub fn bind_in_memory(network: &MemoryNetwork, address: &str, config: &Config) -> Endpoint {
    network
        .bind_endpoint(address, config)
        .unwrap()
        .with_timeout(TIMEOUT)
}

pub struct Pair {
    pub client: Endpoint,
    pub server: Endpoint,
    /// The server's address.
    pub address: SocketAddr,
}

impl Pair {
    pub fn new(client: Endpoint, server: Endpoint) -> Self {
        let address = server.get_info().address;
        Self {
            client: client.with_timeout(TIMEOUT),
            server: server.with_timeout(TIMEOUT),
            address,
        }
    }

    /// Returns the pair after one confirmed message, so that its session is open.
    pub fn connect(self) -> Self {
        let receipt = self.client.send(self.address, b"first").unwrap();
        assert_eq!(self.server.recv_timeout(TIMEOUT).unwrap().data, "first");
        receipt.wait().unwrap();
        self
    }
}

pub fn connect_in_memory(network: &MemoryNetwork, config: &Config) -> Pair {
    let [client, server] = ["192.0.2.1:7000", "192.0.2.2:7000"]
        .map(|address| bind_in_memory(network, address, config));
    Pair::new(client, server).connect()
}

pub fn create_payload(seed: usize, length: usize) -> Bytes {
    let compute_byte =
        |index: usize| ((index + seed * 7919).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
    (0..length).map(compute_byte).collect()
}

/// Echoes requests on a thread until the endpoint shuts down. The thread returns their count.
pub fn spawn_echo_server(server: &Endpoint) -> JoinHandle<usize> {
    let server = server.clone();
    thread::spawn(move || {
        let mut request_count = 0;
        while let Some(request) = server.recv_blocking() {
            block_on(server.reply_when_ready(&request, &request.data)).unwrap();
            request_count += 1;
        }
        request_count
    })
}

/// Calls an echo server with each length, 64 calls at a time, and checks the replies.
pub fn check_echoes(
    client: &Endpoint,
    address: SocketAddr,
    lengths: impl IntoIterator<Item = usize>,
) {
    let mut calls = VecDeque::new();
    let check_reply = |(payload, call): (Bytes, tframe::Call)| {
        assert!(
            call.wait().unwrap() == payload,
            "wrong reply to {} bytes",
            payload.len()
        );
    };
    for (seed, length) in lengths.into_iter().enumerate() {
        let payload = create_payload(seed, length);
        calls.push_back((
            payload.clone(),
            block_on(client.call_when_ready(address, &payload)).unwrap(),
        ));
        calls
            .drain(..calls.len().saturating_sub(63))
            .for_each(check_reply);
    }
    calls.into_iter().for_each(check_reply);
}

/// Two network namespaces joined by a veth pair. Each end is named `eth0`.
pub struct Hosts {
    pub namespaces: [Namespace; 2],
    pub addresses: [IpAddr; 2],
}

pub const IPV4_ADDRESSES: [&str; 2] = ["192.0.2.1", "192.0.2.2"];

impl Hosts {
    pub fn create(addresses: [&str; 2], mtu: u32, queue_count: u32) -> Self {
        let namespaces = [(); 2].map(|()| Namespace::create().unwrap());
        let hosts = Self {
            namespaces,
            addresses: addresses.map(|address| address.parse().unwrap()),
        };
        hosts.run(0, || {
            namespace::create_veth("eth0", "eth0", &hosts.namespaces[1], queue_count).unwrap()
        });
        for (index, address) in hosts.addresses.into_iter().enumerate() {
            hosts.run(index, || {
                namespace::set_link_up("eth0", mtu).unwrap();
                namespace::add_address("eth0", address, if address.is_ipv4() { 24 } else { 64 })
                    .unwrap();
            });
        }
        hosts
    }

    pub fn run<T>(&self, host_index: usize, function: impl FnOnce() -> T) -> T {
        self.namespaces[host_index].run(function).unwrap()
    }

    pub fn bind(&self, host_index: usize, port: u16, config: &Config) -> Endpoint {
        let bind = || Endpoint::bind((self.addresses[host_index], port), config);
        self.run(host_index, bind).unwrap().with_timeout(TIMEOUT)
    }

    pub fn bind_pair(&self, config: &Config) -> Pair {
        Pair::new(self.bind(0, 0, config), self.bind(1, 7000, config))
    }
}
