//! Measures a device without the protocol: one pinned thread exchanges packets with another.
//!
//! Usage: `raw_rate auto|packet|xdp|ring PAYLOAD_BYTES WINDOW [REPLY_BYTES]`
//!
//! A window of 1 measures the round trip. A payload above 1,460 bytes is sent as a burst.

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use etherparse::{IpNumber, Ipv4Header, TcpHeader};
use tframe_io::ring::{RingLink, Side};
use tframe_io::{Device, DeviceChoice, Ports, get_time, open_devices};
use tframe_lab::namespace::{self, Namespace};
use tframe_proto::{Class, Packet, PacketPayload};

const ADDRESSES: [Ipv4Addr; 2] = [Ipv4Addr::new(10, 0, 0, 1), Ipv4Addr::new(10, 0, 0, 2)];
const PORT: u16 = 7000;
const SEGMENT_BYTES: usize = 1460;
const DURATION_NS: u64 = 1_000_000_000;

/// Sends one packet again and again, and copies out what it receives.
struct Endpoint {
    _ports: Ports,
    device: Box<dyn Device>,
    destination: Ipv4Addr,
    headers: Vec<u8>,
    payload: Bytes,
    receive_buffer: Vec<u8>,
}

impl Endpoint {
    fn open(
        index: usize,
        choice: &DeviceChoice,
        payload_bytes: usize,
    ) -> Result<Self, Box<dyn Error>> {
        let (source, destination) = (ADDRESSES[index], ADDRESSES[1 - index]);
        namespace::set_link_up("eth0", 1500)?;
        namespace::add_address("eth0", source.into(), 24)?;
        let ports = Ports::reserve(SocketAddr::new(source.into(), PORT), 1)?;
        let (mut devices, info) = open_devices(&ports, choice, 1)?;
        eprintln!("{source}: {}", info.description);

        let length = u16::try_from(20 + payload_bytes)?;
        let mut ip = Ipv4Header::new(
            length,
            64,
            IpNumber::TCP,
            source.octets(),
            destination.octets(),
        )?;
        ip.header_checksum = ip.calc_header_checksum();
        let window = if payload_bytes > SEGMENT_BYTES {
            0x8400
        } else {
            0x8000
        };
        let mut tcp = TcpHeader::new(PORT, PORT, 0, window);
        (tcp.ack, tcp.psh) = (true, true);
        let pseudo_header = [
            &source.octets()[..],
            &destination.octets(),
            &[0, 6],
            &length.to_be_bytes(),
        ]
        .concat();
        tcp.checksum = !u16::from_be_bytes(internet_checksum::checksum(&pseudo_header));
        Ok(Self {
            _ports: ports,
            device: devices.remove(0),
            destination,
            headers: [&ip.to_bytes()[..], &tcp.to_bytes()].concat(),
            payload: vec![7; payload_bytes].into(),
            receive_buffer: vec![0; 1 << 16],
        })
    }

    fn send_packets(&mut self, count: usize) {
        let is_burst = self.payload.len() > SEGMENT_BYTES;
        for _ in 0..count {
            while !self.device.has_capacity() {
                self.device.flush();
            }
            self.device.send_packet(Packet {
                class: Class::Short,
                destination: self.destination.into(),
                headers: &self.headers,
                payload: if is_burst {
                    PacketPayload::Tagged(self.payload.clone())
                } else {
                    PacketPayload::Records(&self.payload)
                },
                segment_size: is_burst.then_some(SEGMENT_BYTES as u16),
            });
        }
        self.device.flush();
    }

    /// Answers each packet, or the last segment of each burst, and returns the number of answers.
    fn echo_packets(&mut self) -> usize {
        let mut count = 0;
        self.device.receive(|packet, _| {
            self.receive_buffer[..packet.len()].copy_from_slice(packet);
            count += usize::from(std::hint::black_box(&self.receive_buffer)[33] & 0x08 != 0);
        });
        self.send_packets(count);
        count
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, device, payload_bytes, window, rest @ ..] = &arguments[..] else {
        return Err(
            "usage: raw_rate auto|packet|xdp|ring PAYLOAD_BYTES WINDOW [REPLY_BYTES]".into(),
        );
    };
    let reply_bytes: usize = rest.first().unwrap_or(payload_bytes).parse()?;
    let (payload_bytes, window): (usize, usize) = (payload_bytes.parse()?, window.parse()?);
    namespace::acquire_privileges()?;
    let link = RingLink::create(1, 1)?;
    let choices = match device.as_str() {
        "auto" => [DeviceChoice::Auto, DeviceChoice::Auto],
        "packet" => [DeviceChoice::Packet, DeviceChoice::Packet],
        "xdp" => [DeviceChoice::Xdp, DeviceChoice::Xdp],
        "ring" => [Side::Host, Side::Network].map(|side| DeviceChoice::Ring {
            path: link.get_path(),
            side,
        }),
        other => {
            return Err(format!("unknown device {other:?}; use auto, packet, xdp or ring").into());
        }
    };
    let peer = Namespace::create()?;
    Namespace::create()?.enter()?;
    namespace::create_veth("eth0", "eth0", &peer, 1)?;
    let mut server = peer.run(|| Endpoint::open(1, &choices[1], reply_bytes))??;
    let mut client = Endpoint::open(0, &choices[0], payload_bytes)?;
    let [client_cpu, server_cpu, ..] = tframe_io::list_allowed_cpus()?[..] else {
        return Err("the measurement needs 2 CPUs".into());
    };

    let is_finished = AtomicBool::new(false);
    tframe_io::pin_thread(server_cpu)?;
    let (exchange_count, mut intervals) = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                server.echo_packets();
            }
        });
        let result =
            tframe_io::pin_thread(client_cpu).map(|()| measure_exchanges(&mut client, window));
        is_finished.store(true, Ordering::Relaxed);
        result
    })?;
    intervals.sort_unstable();
    let rate = exchange_count as f64 * 1e9 / DURATION_NS as f64;
    let drop_count: u64 = [client, server]
        .map(|mut endpoint| endpoint.device.get_counters())
        .iter()
        .map(|counters| counters.send_drops + counters.receive_drops)
        .sum();
    print!(
        "{:.3} M packets/s each way, {:.1} Gb/s, {drop_count} drops",
        rate / 1e6,
        rate * payload_bytes as f64 * 8e-9
    );
    match intervals.get(intervals.len() / 2).filter(|_| window == 1) {
        Some(&median) => println!(", round trip p50 {:.2} us", median as f64 / 1e3),
        None => println!(),
    }
    Ok(())
}

/// Returns the number of replies in `DURATION_NS`, and the times between batches of replies.
fn measure_exchanges(client: &mut Endpoint, window: usize) -> (usize, Vec<u64>) {
    // One packet circulates until both sides know their next hop.
    client.send_packets(1);
    let start = get_time() + DURATION_NS / 10;
    while get_time() < start {
        client.echo_packets();
    }
    client.send_packets(window.saturating_sub(1));
    let (mut exchange_count, mut intervals, mut previous) = (0, Vec::new(), start);
    loop {
        let count = client.echo_packets();
        let now = get_time();
        if now >= start + DURATION_NS {
            return (exchange_count, intervals);
        }
        if count != 0 {
            exchange_count += count;
            intervals.push(now - std::mem::replace(&mut previous, now));
        }
    }
}
