//! Measures the ring-attached emulator alone, with generators that run no transport.
//!
//! `cargo run --release -p tframe-lab --example emulator_capacity -- [SHARDS] [GBPS] [SECONDS]`
//!
//! Four hosts send valid TCP through the firewall and the NAT at 80% load, in the mix of `lanmark`
//! without packing: one packet per short message, and long data in bursts of four segments.

use std::net::SocketAddrV4;

use anyhow::{Context, Result};
use tframe_fabric::flags::{ACK, PSH, SYN};
use tframe_fabric::{Header, MAX_HEADER_LEN, Network, NetworkConfig, SERVICE_PORT, TcpOptions};
use tframe_io::ring::{RingQueue, Side, select_queue};
use tframe_io::{Ports, get_time};
use tframe_lab::bench::Quantiles;
use tframe_lab::emulator::{Attachment, Emulator, EmulatorConfig, ThreadCounts, ThreadLayout};
use tframe_lab::report::Distribution;

const HOST_COUNT: usize = 4;
const SHORT_BYTES: usize = 620;
const SEGMENT_BYTES: usize = 1460;
/// 2 million short packets and 190,000 bursts a second fill 80% of 25 Gb/s.
const PACKETS_PER_GIGABIT: f64 = 2.19e6 / 25.0;
const BURST_SHARE: f64 = 0.19 / 2.19;
const SETUP_NS: u64 = 300_000_000;
/// The TCP option for a window scale of 10.
const WINDOW_SCALE: [u8; 4] = [1, 3, 3, 10];

struct Generator {
    queue: RingQueue,
    shard_count: usize,
    /// The header of the next packet to each peer.
    flows: Vec<Header>,
    latencies: Distribution,
}

impl Generator {
    fn send_packet(&mut self, flow: usize, flags: u16, payload: &[u8]) -> bool {
        let header = &mut self.flows[flow];
        // PSH hides the SYN from the listener that keeps the host's kernel from sending RST.
        header.flags = flags | PSH;
        header.window = u16::MAX;
        header.options = TcpOptions::new(if flags & SYN == 0 { &[] } else { &WINDOW_SCALE });
        let mut buffer = [0; MAX_HEADER_LEN];
        let header_len = header.write(payload.len(), &mut buffer);
        let headers = &buffer[..header_len];
        let (source, destination) = (*header.source.ip(), *header.destination.ip());
        let shard = (self.queue.get_steered_queue(headers))
            .unwrap_or_else(|| select_queue(source.into(), destination.into(), self.shard_count));
        let segment_size = (payload.len() > SEGMENT_BYTES).then_some(SEGMENT_BYTES as u16);
        let is_sent = self
            .queue
            .send(shard, &[headers, payload], segment_size, true);
        if is_sent {
            let length = payload.len() as u32 + u32::from(flags & SYN != 0);
            header.seq = header.seq.wrapping_add(length);
        }
        is_sent
    }

    fn receive_packets(&mut self) {
        let (now_ns, mut answers) = (get_time(), Vec::new());
        self.queue.receive(64, |packet| {
            let header = Header::parse_headers(packet.bytes).expect("the emulator writes TCP");
            let payload = &packet.bytes[header.get_len()..];
            let is_syn = header.flags & (SYN | ACK) == SYN;
            if is_syn {
                (self.flows).push(Header::new_tcp(header.destination, header.source, 0));
            }
            let is_match = |flow: &Header| flow.destination == header.source;
            let flow = self.flows.iter().position(is_match).expect("a known peer");
            let length = payload.len() as u32 + u32::from(header.has_flag(SYN));
            self.flows[flow].ack = header.seq.wrapping_add(length);
            if header.has_flag(SYN) {
                answers.push((flow, if is_syn { SYN | ACK } else { ACK }));
            } else if payload.len() == SHORT_BYTES {
                let scheduled_ns = u64::from_le_bytes(*payload.first_chunk().expect("8 bytes"));
                self.latencies.record(now_ns.saturating_sub(scheduled_ns));
            }
        });
        for (flow, flags) in answers {
            self.send_packet(flow, flags, &[]);
        }
    }

    fn run(mut self, seed: u64, gbps: f64, start_ns: u64, end_ns: u64) -> Distribution {
        for flow in 0..self.flows.len() {
            self.send_packet(flow, SYN, &[]);
        }
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut payload = [0; 4 * SEGMENT_BYTES];
        let mut next_ns = start_ns as f64;
        loop {
            let now_ns = get_time();
            if now_ns > end_ns + SETUP_NS {
                return self.latencies;
            }
            for _ in 0..64 {
                if next_ns as u64 > now_ns.min(end_ns) {
                    break;
                }
                payload[..8].copy_from_slice(&(next_ns as u64).to_le_bytes());
                let length = if rng.f64() < BURST_SHARE {
                    payload.len()
                } else {
                    SHORT_BYTES
                };
                if self.send_packet(rng.usize(..self.flows.len()), ACK, &payload[..length]) {
                    next_ns += rng.f64() * 2e9 / (PACKETS_PER_GIGABIT * gbps);
                }
            }
            self.queue.flush();
            self.receive_packets();
        }
    }
}

fn main() -> Result<()> {
    let parse_argument = |index, default: f64| match std::env::args().nth(index) {
        Some(text) => text.parse().context("expected [SHARDS] [GBPS] [SECONDS]"),
        None => Ok(default),
    };
    let (gbps, seconds) = (parse_argument(2, 25.0)?, parse_argument(3, 2.0)?);
    let config = NetworkConfig {
        link_gbps: gbps,
        ..NetworkConfig::default()
    };
    let network = Network::new(config, HOST_COUNT)?;
    let shards =
        (parse_argument(1, 6.0)? as usize).clamp(1, ThreadLayout::get_max_shard_count(&network, 1));
    let counts = ThreadCounts {
        threads: shards,
        shards,
        queues: 1,
        endpoints: 1,
    };
    tframe_lab::namespace::acquire_privileges()?;
    let emulator = Emulator::start(EmulatorConfig {
        layout: ThreadLayout::new(&network, Attachment::Ring, counts, true),
        network: network.clone(),
        seed: 1,
        cpus: Vec::new(),
        capture: None,
    })?;

    let (mut generators, mut listeners) = (Vec::new(), Vec::new());
    for host in 0..HOST_COUNT {
        let path = emulator.list_ring_paths(host).pop().context("no ring")?;
        let address = (network.get_host_address(host), SERVICE_PORT).into();
        listeners.push(
            emulator
                .get_namespace(host)
                .run(|| Ports::reserve(address, 0))??,
        );
        let create_flow = |peer| {
            let source = SocketAddrV4::new(network.get_host_address(host), 40_000 + peer as u16);
            Header::new_tcp(
                source,
                network.get_peer_address(host, peer, SERVICE_PORT),
                0,
            )
        };
        generators.push(Generator {
            queue: RingQueue::open_all(&path, Side::Host)?.remove(0),
            shard_count: shards,
            flows: (host + 1..HOST_COUNT).map(create_flow).collect(),
            latencies: Distribution::default(),
        });
    }
    let start_ns = get_time() + SETUP_NS;
    let end_ns = start_ns + (seconds * 1e9) as u64;
    emulator.set_origin(start_ns, 0);
    let threads: Vec<_> = (1..)
        .zip(generators)
        .map(|(seed, generator)| {
            std::thread::spawn(move || generator.run(seed, gbps, start_ns, end_ns))
        })
        .collect();
    let mut latencies = Distribution::default();
    for thread in threads {
        latencies.merge(&thread.join().expect("a generator does not panic"));
    }

    let result = emulator.stop()?;
    let stats = &result.stats;
    println!(
        "{shards} shards: {:.2} million packets/s, load {:.3}, {} lost to overload, dropped {:?}",
        stats.delivered_packets as f64 / seconds / 1e6,
        stats.delivered_wire_bytes as f64 * 8.0 / (seconds * gbps * 1e9 * HOST_COUNT as f64),
        result.overload_drops,
        stats.drops,
    );
    println!("short latency  {}", Quantiles::from(&latencies));
    println!("read delay     {}", Quantiles::from(&result.read_delay));
    println!(
        "lateness       {}",
        Quantiles::from(&result.delivery_lateness)
    );
    Ok(())
}
