//! A host's kernel interface: bursts in with TSO, coalesced packets out to RSS queues.

use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::io::Errno;
use tframe_fabric::{Burst, Checksum, Coalescer, Delivery, Header, Network, ParseError, Protocol};
use tframe_io::{TunLayer, TunQueue};

use super::ingress::{PayloadArena, Transmission};
use crate::namespace::{self, Namespace};
use crate::vhost::{ETHERNET_HEADER, HARDWARE_ADDRESS};

const INTERFACE: &str = "eth0";
/// The emulator's end, if the interface is a veth pair.
const VETH_PEER: &str = "wire0";
/// Contains every address of [`Network::get_host_address`].
const HOST_SUBNET: (Ipv4Addr, u8) = (Ipv4Addr::new(10, 0, 0, 0), 16);
const QUEUE_PACKETS: u32 = 4096;
const BUFFER_BYTES: usize = 65_600;
/// Preamble, frame check sequence and gap, which the kernel does not count.
const FRAMING_BYTES: u16 = 24;
/// The token bucket passes one whole TSO burst, or this much time on a fast link.
const MIN_BUCKET_BYTES: f64 = 72.0 * 1024.0;
const BUCKET_NS: f64 = 100_000.0;

/// The network's end of a host's interface.
///
/// The interface is a TAP, or a veth pair where `/dev/net/tun` is not accessible. Both carry virtio
/// headers, so bursts stay whole. A token bucket at the link rate keeps the backlog in the host's
/// queueing discipline, where TCP Small Queues and socket priorities act as they do with a NIC.
pub struct KernelPort {
    /// `"tap"` or `"veth"`.
    pub kind: &'static str,
    /// Takes what the host sends.
    pub reader: KernelReader,
    /// Delivers to the host. The kernel processes each packet within the call, on this thread.
    pub writer: KernelWriter,
}

/// The transmit queues of a host's interface.
pub struct KernelReader {
    queues: Vec<Arc<TunQueue>>,
    arena: PayloadArena,
    buffer: Vec<u8>,
}

/// The receive queues of a host's interface.
pub struct KernelWriter {
    queues: Vec<(Arc<TunQueue>, Coalescer)>,
    buffer: Vec<u8>,
}

impl KernelPort {
    /// Creates and configures the interface of `host` in the calling thread's namespace.
    pub fn create(network: &Network, host: usize, queue_count: usize) -> Result<Self> {
        let config = network.get_config();
        let mtu = config.mtu as u32;
        let tun_device = File::options().read(true).write(true).open("/dev/net/tun");
        let (kind, queues) = if tun_device.is_ok() {
            let queues = TunQueue::create_all(INTERFACE, TunLayer::Ethernet, queue_count)?;
            ("tap", queues)
        } else {
            namespace::create_veth(INTERFACE, VETH_PEER, &Namespace::get_current()?, 1)?;
            namespace::set_link_up(VETH_PEER, mtu)?;
            ("veth", vec![TunQueue::open_packet_socket(VETH_PEER)?])
        };
        // The kernel adds the overhead once per burst, not per segment. Scaling the rate makes
        // bursts exact, and half the overhead then brings single packets within 1%.
        let frame_bytes = (config.mtu + ETHERNET_HEADER.len()) as f64;
        let gbps = config.link_gbps * frame_bytes / (frame_bytes + f64::from(FRAMING_BYTES));
        let bucket_bytes = (gbps / 8.0 * BUCKET_NS).max(MIN_BUCKET_BYTES) as u32;
        namespace::set_rate_limit(
            INTERFACE,
            (gbps * 1e9) as u64,
            bucket_bytes,
            FRAMING_BYTES / 2,
        )?;
        configure_interface(network, host)?;
        let queues: Vec<_> = queues.into_iter().map(Arc::new).collect();
        let add_coalescer = |queue| (queue, Coalescer::new(config.nic.receive_offload));
        Ok(Self {
            kind,
            writer: KernelWriter {
                queues: queues.iter().cloned().map(add_coalescer).collect(),
                buffer: Vec::new(),
            },
            reader: KernelReader {
                queues,
                arena: PayloadArena::default(),
                buffer: vec![0; BUFFER_BYTES],
            },
        })
    }
}

/// Creates the TAP interface of `host` that its DPDK device attaches to, in the calling thread's namespace.
pub(crate) fn create_exception_interface(network: &Network, host: usize) -> Result<()> {
    TunQueue::create_persistent_tap(INTERFACE)?;
    configure_interface(network, host)
}

/// Creates one TAP interface for all hosts of `network` but `other_host`, in the calling thread's namespace.
pub(crate) fn create_shared_interface(network: &Network, other_host: usize) -> Result<TunQueue> {
    let queue = TunQueue::attach_tap(INTERFACE)?;
    configure_link(network)?;
    let (subnet, prefix_length) = HOST_SUBNET;
    namespace::add_local_route(subnet.into(), prefix_length)?;
    namespace::add_route(
        INTERFACE,
        network.get_host_address(other_host).into(),
        32,
        None,
    )?;
    Ok(queue)
}

fn configure_link(network: &Network) -> Result<()> {
    namespace::set_hardware_address(INTERFACE, HARDWARE_ADDRESS)?;
    namespace::disable_arp(INTERFACE)?;
    namespace::set_queue_length(INTERFACE, QUEUE_PACKETS)?;
    namespace::set_link_up(INTERFACE, network.get_config().mtu as u32)
}

fn configure_interface(network: &Network, host: usize) -> Result<()> {
    configure_link(network)?;
    namespace::add_address(INTERFACE, network.get_host_address(host).into(), 32)?;
    namespace::add_route(INTERFACE, Ipv4Addr::UNSPECIFIED.into(), 0, None)
}

impl KernelReader {
    /// Returns each queue's descriptor, which is readable while the host has sent packets to it.
    pub fn list_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.queues.iter().map(|queue| queue.as_fd())
    }

    /// Returns the next IPv4 packet that the host has sent on `queue`, or `None` if it is empty.
    pub fn receive(
        &mut self,
        queue: usize,
    ) -> io::Result<Option<Result<Transmission, ParseError>>> {
        while let Some(frame) = self.queues[queue].receive(&mut self.buffer)? {
            // The kernel also sends IPv6 router solicitations and multicast reports.
            let Some([.., 0x08, 0x00]) = self.buffer[..frame.length].first_chunk::<14>() else {
                continue;
            };
            let bytes = &self.buffer[ETHERNET_HEADER.len()..frame.length];
            let checksum = match frame.needs_checksum {
                true => Checksum::Offloaded,
                false => Checksum::Complete,
            };
            return Ok(Some(Header::parse(bytes, checksum).map(
                |(header, range)| Transmission {
                    packet: self.arena.create_packet(header, &bytes[range]),
                    segment_size: frame.segment_size,
                },
            )));
        }
        Ok(None)
    }
}

impl KernelWriter {
    /// Gives a packet to GRO, which may hold it until [`flush`](Self::flush). Calls `count_drop`
    /// with the payload length of each packet that the kernel has no room for.
    pub fn deliver(
        &mut self,
        delivery: Delivery,
        count_drop: &mut impl FnMut(usize),
    ) -> io::Result<()> {
        let index = delivery.queue % self.queues.len();
        let (queue, coalescer) = &mut self.queues[index];
        let mut result = Ok(());
        coalescer.push(delivery.packet, &mut |burst| {
            write_burst(queue, &mut self.buffer, burst, count_drop, &mut result);
        });
        result
    }

    /// Ends a batch of deliveries, as the end of a NAPI poll does.
    pub fn flush(&mut self, count_drop: &mut impl FnMut(usize)) -> io::Result<()> {
        let mut result = Ok(());
        for (queue, coalescer) in &mut self.queues {
            coalescer.flush(&mut |burst| {
                write_burst(queue, &mut self.buffer, burst, count_drop, &mut result);
            });
        }
        result
    }
}

fn write_burst(
    queue: &TunQueue,
    buffer: &mut Vec<u8>,
    burst: &Burst,
    count_drop: &mut impl FnMut(usize),
    result: &mut io::Result<()>,
) {
    buffer.clear();
    buffer.extend_from_slice(&ETHERNET_HEADER);
    let checksum = match burst.header.protocol {
        Protocol::Tcp => Checksum::Offloaded,
        Protocol::Udp => Checksum::Complete,
    };
    burst.append_to(buffer, checksum);
    let is_offloaded = checksum == Checksum::Offloaded;
    if let Err(error) = queue.send(buffer, burst.get_segment_size(), is_offloaded) {
        match Errno::from_io_error(&error) {
            Some(Errno::AGAIN | Errno::NOBUFS | Errno::NOMEM) => count_drop(burst.payload_len),
            _ => *result = Err(error),
        }
    }
}

/// Returns the packets that the interface in the calling thread's namespace has dropped because the
/// emulator did not read them in time.
pub(super) fn count_interface_drops() -> Result<u64> {
    const TRANSMIT_DROP_COLUMN: usize = 11;
    let table = std::fs::read_to_string("/proc/thread-self/net/dev")?;
    (table.lines().filter_map(|line| line.split_once(':')))
        .find(|(name, _)| name.trim() == INTERFACE)
        .and_then(|(_, row)| {
            row.split_whitespace()
                .nth(TRANSMIT_DROP_COLUMN)?
                .parse()
                .ok()
        })
        .with_context(|| format!("/proc/net/dev has no drop count for {INTERFACE}"))
}
