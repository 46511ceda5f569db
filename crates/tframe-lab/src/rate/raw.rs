//! The device's rate without a protocol: both sides reflect each packet, and never read its payload.

use std::net::SocketAddr;

use anyhow::Result;
use bytes::Bytes;
use internet_checksum::{Checksum, checksum};
use tframe_io::ring::Side;
use tframe_io::{Device, DeviceChoice, Ports, get_time, open_devices};
use tframe_proto::{Class, Nanos, Packet, PacketPayload};

use super::Measurement;
use super::call_loop::Totals;
use super::host::plan_interval;
use super::peers::PeerGroup;
use super::trial::{CALL_TIMEOUT, HOST_ADDRESS, Trial, convert_to_ipv4, run_pinned};
use crate::workload::get_expected_content;

const HEADER_BYTES: usize = 52;
const SEGMENT_BYTES: usize = 1448;
const MAX_BURST_BYTES: usize = 44 * SEGMENT_BYTES;
/// Payload bytes in flight per core, few enough that no queue drops.
const MAX_WINDOW_BYTES: usize = 1 << 20;
/// After this long without a packet, the window is assumed lost and is sent again.
const LOSS_TIMEOUT_NS: Nanos = 20_000_000;

/// The addresses and the payload length of a packet to send.
struct Reflection {
    source: [u8; 4],
    destination: [u8; 4],
    length: usize,
}

pub(super) struct Reflector {
    device: Box<dyn Device>,
    pending: std::collections::VecDeque<Reflection>,
}

impl Reflector {
    pub(super) fn new(device: Box<dyn Device>) -> Self {
        Self {
            device,
            pending: Default::default(),
        }
    }

    /// Reflects a batch, and returns its packet count and its payload bytes.
    fn reflect_packets(&mut self) -> (u64, u64) {
        let mut byte_count = 0;
        let packet_count = self.device.receive(|packet, _| {
            if let Some((headers, payload)) = packet.split_first_chunk::<HEADER_BYTES>() {
                let (words, _) = headers.as_chunks();
                byte_count += payload.len() as u64;
                self.pending.push_back(Reflection {
                    source: words[4],
                    destination: words[3],
                    length: payload.len(),
                });
            }
        });
        while !self.pending.is_empty()
            && self.device.has_capacity()
            && let Some(reflection) = self.pending.pop_front()
        {
            let payload = get_expected_content(0, reflection.length as u32);
            let is_burst = payload.len() > SEGMENT_BYTES;
            self.device.send_packet(Packet {
                class: Class::Short,
                destination: reflection.destination.into(),
                headers: &build_headers(&reflection),
                payload: if is_burst {
                    PacketPayload::Tagged(Bytes::from_static(payload))
                } else {
                    PacketPayload::Records(payload)
                },
                segment_size: is_burst.then_some(SEGMENT_BYTES as u16),
            });
        }
        self.device.flush();
        (packet_count as u64, byte_count)
    }
}

impl PeerGroup for Reflector {
    fn serve_requests(&mut self) -> Result<u64> {
        Ok(self.reflect_packets().0)
    }
}

/// Builds IPv4 and TCP headers with timestamps and the window tag of slot 0, or of slot 1 for a burst.
#[inline]
fn build_headers(packet: &Reflection) -> [u8; HEADER_BYTES] {
    const TCP: u8 = 6;
    let tcp_length = (HEADER_BYTES - 20 + packet.length) as u16;
    let mut headers = [0; HEADER_BYTES];
    headers[0] = 0x45;
    headers[2..4].copy_from_slice(&(20 + tcp_length).to_be_bytes());
    headers[6..10].copy_from_slice(&[0x40, 0, 64, TCP]);
    headers[12..16].copy_from_slice(&packet.source);
    headers[16..20].copy_from_slice(&packet.destination);
    let ip_checksum = checksum(&headers[..20]);
    headers[10..12].copy_from_slice(&ip_checksum);
    headers[20..22].copy_from_slice(&HOST_ADDRESS.port().to_be_bytes());
    headers[22..24].copy_from_slice(&HOST_ADDRESS.port().to_be_bytes());
    let window_tag = if packet.length > SEGMENT_BYTES {
        0x84
    } else {
        0x80
    };
    headers[32..35].copy_from_slice(&[0x80, 0x18, window_tag]);
    headers[40..].copy_from_slice(&[8, 10, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1]);
    let mut pseudo_header = Checksum::new();
    pseudo_header.add_bytes(&headers[12..20]);
    pseudo_header.add_bytes(&(u32::from(TCP) << 16 | u32::from(tcp_length)).to_be_bytes());
    headers[36..38].copy_from_slice(&pseudo_header.checksum().map(|byte| !byte));
    headers
}

fn get_octets(address: SocketAddr) -> [u8; 4] {
    convert_to_ipv4(address).ip().octets()
}

/// Sends packets until one returns. A new interface may lose its first ARP request, which costs a second.
fn wait_for_link(
    reflectors: &mut [Reflector],
    create_packet: impl Fn() -> Reflection,
) -> Result<()> {
    let deadline = std::time::Instant::now() + CALL_TIMEOUT;
    while reflectors
        .iter_mut()
        .all(|reflector| reflector.device.receive(|_, _| {}) == 0)
    {
        anyhow::ensure!(
            std::time::Instant::now() < deadline,
            "no packet returned within {CALL_TIMEOUT:?}"
        );
        reflectors[0].pending.push_back(create_packet());
        reflectors[0].reflect_packets();
        std::thread::sleep(std::time::Duration::from_nanos(LOSS_TIMEOUT_NS));
    }
    Ok(())
}

/// Keeps one packet of the mean message length, or one burst, in flight per call of the other trials.
pub(super) fn measure_device(trial: &Trial) -> Result<Measurement> {
    let options = &trial.options;
    let (ports, engine_count) = (Ports::reserve(HOST_ADDRESS, 1)?, options.cores as usize);
    let (devices, info) = match (trial.ring.clone(), &trial.dpdk) {
        (Some(path), _) => open_devices(
            &ports,
            &DeviceChoice::Ring {
                path,
                side: Side::Host,
            },
            engine_count,
        ),
        #[cfg(feature = "dpdk")]
        (_, Some(dpdk)) => {
            tframe_dpdk::open_devices(&ports, &dpdk.port, &dpdk.eal_arguments, engine_count)
        }
        _ => open_devices(&ports, &trial.get_kernel_device(), engine_count),
    }?;
    let length = (options.size.get_mean() as usize).min(MAX_BURST_BYTES);
    let packets_per_call = options
        .size
        .get_mean()
        .div_ceil(MAX_BURST_BYTES as u32)
        .max(1);
    let max_window = options.cores * (MAX_WINDOW_BYTES / length.max(1000)) as u32;
    let window = (options.peers * options.depth)
        .saturating_mul(packets_per_call)
        .min(max_window);
    anyhow::ensure!(
        trial.dpdk.is_none() || length <= SEGMENT_BYTES,
        "the DPDK device receives single segments, so it cannot reflect bursts"
    );
    let create_packet = |index| Reflection {
        source: get_octets(HOST_ADDRESS),
        destination: get_octets(trial.get_peer_address(index % options.peers)),
        length,
    };
    let mut reflectors: Vec<_> = devices.into_iter().map(Reflector::new).collect();
    wait_for_link(&mut reflectors, || create_packet(0))?;
    let interval = plan_interval(trial);
    let run_core = |(core, mut reflector): (u32, Reflector)| {
        let mut totals = Totals::default();
        let mut last_arrival_time = 0;
        loop {
            let (packet_count, byte_count) = reflector.reflect_packets();
            let now = get_time();
            if now >= interval.end {
                return Ok(totals);
            } else if packet_count > 0 {
                if now >= interval.start {
                    totals.measured_calls += packet_count;
                    totals.measured_bytes += byte_count;
                    if window == 1 {
                        totals.round_trips.record(now - last_arrival_time);
                    }
                }
                last_arrival_time = now;
            } else if now - last_arrival_time > LOSS_TIMEOUT_NS {
                last_arrival_time = now;
                let indexes = (core..window).step_by(options.cores as usize);
                reflector.pending = indexes.map(create_packet).collect();
            } else {
                trial.yield_if_shared();
            }
        }
    };
    let (results, ()) = run_pinned(&trial.host_cpus, (0..).zip(reflectors), run_core, || Ok(()))?;
    let mut totals = Totals::default();
    results.iter().for_each(|result| totals.merge(result));
    anyhow::ensure!(
        totals.measured_calls > 0,
        "no packet returned in the measured interval"
    );
    Ok(Measurement::new(
        trial,
        &info.kind.to_string(),
        &totals,
        2 * totals.measured_calls,
        None,
    ))
}
