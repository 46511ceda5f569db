//! Measures the models' cost per packet on one thread.
//!
//! Usage: `throughput [HOSTS] [fifo|priority] [single|per-rack] [DURATION_US]`
//!
//! Every host sends at 80% load to Zipf-distributed peers over established connections: 600-byte
//! packets in the high class and bursts of four full segments in the low class. The time includes
//! generating and discarding the packets.

use std::error::Error;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Instant;

use tframe_fabric::{
    Delivery, Header, Layout, Network, NetworkConfig, Output, Packet, Partition, Payload,
    SERVICE_PORT, Stats, Transit, flags,
};

const SHORT_LEN: usize = 600;
const BURST_LEN: usize = 4 * 1460;
/// The share of the sends that are bursts, which makes 43% of the link short packets.
const BURST_SHARE: f32 = 0.087;

/// A payload handle of the size of `Bytes`, without its reference count.
#[derive(Clone)]
struct Zeros(&'static [u8], [usize; 2]);

impl Zeros {
    fn new(len: usize) -> Self {
        Self(&[0; BURST_LEN][..len], [0; 2])
    }
}

impl AsRef<[u8]> for Zeros {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl From<Vec<u8>> for Zeros {
    fn from(bytes: Vec<u8>) -> Self {
        Self::new(bytes.len())
    }
}

impl Payload for Zeros {
    fn slice(&self, range: Range<usize>) -> Self {
        Self(&self.0[range], self.1)
    }
}

/// One side of a connection. Every packet repeats the same sequence number.
#[derive(Clone, Copy)]
struct Connection {
    source: SocketAddrV4,
    destination: SocketAddrV4,
    ack: u32,
}

struct Sink {
    transits: Vec<Vec<Transit<Zeros>>>,
    /// Deliveries of SYN and SYN-ACK.
    handshakes: Vec<Delivery<Zeros>>,
}

impl Output<Zeros> for Sink {
    fn deliver(&mut self, delivery: Delivery<Zeros>) {
        if std::hint::black_box(&delivery)
            .packet
            .header
            .has_flag(flags::SYN)
        {
            self.handshakes.push(delivery);
        }
    }

    fn forward(&mut self, partition: usize, transit: Transit<Zeros>) {
        self.transits[partition].push(transit);
    }
}

struct Driver {
    partitions: Vec<Partition<Zeros>>,
    host_partitions: Vec<usize>,
    sink: Sink,
    now: u64,
    lookahead_ns: u64,
}

impl Driver {
    fn send(&mut self, time: u64, host: usize, header: Header, len: usize) {
        let packet = Packet::new(
            Header {
                window: u16::MAX,
                ..header
            },
            Zeros::new(len),
        );
        let partition = &mut self.partitions[self.host_partitions[host]];
        partition.send(time, host, packet, Some(1460), &mut self.sink);
    }

    fn run_window(&mut self) {
        self.now += self.lookahead_ns;
        for (index, partition) in self.partitions.iter_mut().enumerate() {
            self.sink.transits[index]
                .drain(..)
                .for_each(|transit| partition.receive(transit));
            partition.advance(self.now, &mut self.sink);
        }
    }

    fn drain(&mut self) {
        while self
            .sink
            .transits
            .iter()
            .any(|transits| !transits.is_empty())
            || self
                .partitions
                .iter()
                .any(|partition| partition.get_next_event_time().is_some())
        {
            self.run_window();
        }
    }

    fn get_stats(&self) -> Stats {
        let mut total = Stats::default();
        self.partitions
            .iter()
            .for_each(|partition| total.merge(&partition.get_stats()));
        total
    }
}

/// Opens one connection per pair and returns them indexed by `host * host_count + peer`.
fn connect_all(driver: &mut Driver, network: &Network) -> Vec<Option<Connection>> {
    let host_count = network.get_host_count();
    let mut connections = vec![None; host_count * host_count];
    for (low, high) in (0..host_count).flat_map(|high| (0..high).map(move |low| (low, high))) {
        let (from, to) = if (low + high) % 2 == 0 {
            (low, high)
        } else {
            (high, low)
        };
        let source = SocketAddrV4::new(network.get_host_address(from), 40_000);
        let destination = network.get_peer_address(from, to, SERVICE_PORT);
        driver.send(
            driver.now,
            from,
            Header::new_tcp(source, destination, flags::SYN),
            0,
        );
    }
    for reply_flags in [flags::SYN | flags::ACK, flags::ACK] {
        driver.drain();
        for Delivery { host, packet, .. } in std::mem::take(&mut driver.sink.handshakes) {
            let Header {
                source: destination,
                destination: source,
                seq,
                ..
            } = packet.header;
            let ack = seq.wrapping_add(1);
            connections[host * host_count + packet.get_source_host()] = Some(Connection {
                source,
                destination,
                ack,
            });
            let seq = u32::from(reply_flags == flags::ACK);
            let reply = Header {
                seq,
                ack,
                ..Header::new_tcp(source, destination, reply_flags)
            };
            driver.send(driver.now, host, reply, 0);
        }
    }
    driver.drain();
    connections
}

fn main() -> Result<(), Box<dyn Error>> {
    let get_argument = |index, default: &str| std::env::args().nth(index).unwrap_or(default.into());
    let host_count: usize = get_argument(1, "4").parse()?;
    let mut config = NetworkConfig::default();
    config.switch.kind = get_argument(2, "fifo").parse()?;
    let layout = match get_argument(3, "single").as_str() {
        "single" => Layout::Single,
        "per-rack" => Layout::PerRack,
        other => return Err(format!("unknown layout {other:?}; use single or per-rack").into()),
    };
    let duration_us: u64 = get_argument(4, &(4_000_000 / host_count).to_string()).parse()?;

    let network = Network::new(config, host_count)?;
    let partitions = network.create_partitions(layout, 1);
    let mut driver = Driver {
        host_partitions: (0..host_count)
            .map(|host| network.get_host_partition(layout, host))
            .collect(),
        sink: Sink {
            transits: partitions.iter().map(|_| Vec::new()).collect(),
            handshakes: Vec::new(),
        },
        partitions,
        now: 0,
        lookahead_ns: network.get_lookahead_ns(),
    };
    let connections = connect_all(&mut driver, &network);
    let handshake_packets = driver.get_stats().delivered_packets;

    // Random values are drawn ahead, so that the loop measures little but the models.
    let mut rng = fastrand::Rng::with_seed(1);
    let mut offsets: Vec<usize> = (1..host_count).collect();
    rng.shuffle(&mut offsets);
    let mean_wire_len = (1.0 - BURST_SHARE) * 678.0 + BURST_SHARE * 4.0 * 1538.0;
    let mean_gap_ns = mean_wire_len * 8.0 / (25.0 * 0.8);
    let draws: Vec<(u32, u16, bool)> = (0..1 << 16)
        .map(|_| {
            let gap_ns = -(1.0 - rng.f32()).ln() * mean_gap_ns;
            let rank = ((host_count as f32).powf(rng.f32()) as usize).min(host_count - 1);
            (
                gap_ns.round() as u32,
                offsets[rank - 1] as u16,
                rng.f32() < BURST_SHARE,
            )
        })
        .collect();

    let mut next_times = vec![driver.now; host_count];
    let mut draws = draws.iter().cycle();
    let end = driver.now + duration_us * 1000;
    let start = Instant::now();
    while driver.now < end {
        for (host, time) in next_times.iter_mut().enumerate() {
            while *time < driver.now + driver.lookahead_ns {
                let &(gap_ns, offset, is_burst) = draws.next().ok_or("no draws")?;
                let peer = host + usize::from(offset);
                let peer = peer.checked_sub(host_count).unwrap_or(peer);
                let Connection {
                    source,
                    destination,
                    ack,
                } = connections[host * host_count + peer].ok_or("a handshake was dropped")?;
                let (tos, len) = if is_burst {
                    (0, BURST_LEN)
                } else {
                    (46 << 2, SHORT_LEN)
                };
                let header = Header {
                    seq: 1,
                    ack,
                    tos,
                    ..Header::new_tcp(source, destination, flags::ACK)
                };
                driver.send(*time, host, header, len);
                *time += u64::from(gap_ns);
            }
        }
        driver.run_window();
    }
    driver.drain();
    let elapsed = start.elapsed();
    let stats = driver.get_stats();
    let packet_count = stats.delivered_packets - handshake_packets;
    println!(
        "{packet_count} packets, {} dropped, {} firewall entries, {:.1} ns per packet",
        stats.get_dropped_packets(),
        stats.firewall_peak_entries,
        elapsed.as_nanos() as f64 / packet_count as f64,
    );
    Ok(())
}
