//! Packet devices, routes and fallback sockets for tframe.
#![allow(unused_variables, missing_docs)]
use std::{io, net::*, os::fd::*, path::*};
use tframe_proto::{Nanos, Packet};

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error("missing CAP_NET_RAW")]
    MissingCapability,
    #[error("port in use")]
    PortInUse(SocketAddr),
    #[error("address not local")]
    AddressNotLocal(IpAddr),
    #[error("{operation}: {source}")]
    System {
        operation: String,
        source: io::Error,
    },
}
/// CLOCK_BOOTTIME: monotonic, counts suspend, comparable between processes.
pub fn get_time() -> Nanos {
    todo!()
}

/// The endpoint's listener and dial ports. Send + Sync. The descriptor is the listener's.
pub struct Ports(OwnedFd);
impl Ports {
    /// Port 0 picks a free port. Needs no privileges. `dial_port_count` 0 for TCP-only.
    pub fn reserve(address: SocketAddr, dial_port_count: usize) -> Result<Self, Error> {
        todo!()
    }
    pub fn get_address(&self) -> SocketAddr {
        todo!()
    }
    pub fn get_dial_ports(&self) -> Vec<u16> {
        todo!()
    }
    /// A non-blocking, fully configured stream, or None when no connection waits.
    pub fn accept_stream(&self) -> io::Result<Option<(TcpStream, SocketAddr)>> {
        todo!()
    }
    /// Action::Connect. Non-blocking: a failure shows as an error of the first read.
    pub fn connect_stream(
        &self,
        remote: SocketAddr,
        local_port: Option<u16>,
    ) -> io::Result<TcpStream> {
        todo!()
    }
}
impl AsFd for Ports {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
/// Closes with RST.
pub fn reset_stream(stream: TcpStream) {
    todo!()
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum DeviceChoice {
    #[default]
    Auto,
    Packet,
    Xdp,
    Ring {
        path: PathBuf,
        side: ring::Side,
    },
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceKind {
    Packet,
    Xdp,
    Ring,
}
impl std::fmt::Display for DeviceKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}
#[derive(Clone, Debug)]
pub struct DeviceInfo {
    pub kind: DeviceKind,
    pub interface: String,
    /// For Config::mtu, Config::max_burst_bytes and Link::new.
    pub mtu: usize,
    pub max_burst_bytes: usize,
    pub link_bits_per_second: Option<u64>,
    /// One line for logs and doctor: the accelerations in use, and why others are not.
    pub description: String,
}
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceCounters {
    pub sent_packets: u64,
    pub received_packets: u64,
    pub send_drops: u64,
    pub receive_drops: u64,
}
/// Opens one device per engine. Error::MissingCapability means that only TCP is possible.
pub fn open_devices(
    ports: &Ports,
    choice: &DeviceChoice,
    engine_count: usize,
) -> Result<(Vec<Device>, DeviceInfo), Error> {
    todo!()
}
/// One engine's queue. Send.
pub struct Device(OwnedFd);
impl Device {
    /// Calls handler(ip_packet, checksum_verified) for a bounded batch; returns the count. No system call when idle.
    pub fn receive(&mut self, handler: impl FnMut(&[u8], bool)) -> usize {
        todo!()
    }
    pub fn has_capacity(&mut self) -> bool {
        todo!()
    }
    pub fn send_packet(&mut self, packet: Packet<'_>) {
        todo!()
    }
    /// Call after every Engine::transmit; free when nothing is queued.
    pub fn flush(&mut self) {
        todo!()
    }
    /// Call before each sleep. False: work is pending, do not sleep.
    pub fn prepare_sleep(&mut self) -> bool {
        todo!()
    }
    /// Descriptors to watch for readability while asleep (constant). Use ppoll, not epoll: a
    /// permanent epoll registration costs a wake-up callback per received packet.
    pub fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        vec![self.0.as_fd()]
    }
    /// Action::Steer.
    pub fn steer_flow(&mut self, remote: SocketAddr, local_port: u16, engine: Option<usize>) {
        todo!()
    }
    pub fn get_counters(&mut self) -> DeviceCounters {
        todo!()
    }
}
pub fn pin_thread(cpu: usize) -> Result<(), Error> {
    todo!()
}
pub fn list_allowed_cpus() -> Result<Vec<usize>, Error> {
    todo!()
}
/// Drops all capabilities of the calling thread (and threads that it starts later). Open devices keep working.
pub fn drop_capabilities() -> Result<(), Error> {
    todo!()
}

#[derive(Clone, Debug)]
pub struct Interface {
    pub name: String,
    pub index: u32,
    pub mtu: usize,
    pub max_burst_bytes: usize,
    pub link_bits_per_second: Option<u64>,
    pub receive_queue_count: usize,
}
impl Interface {
    pub fn find_by_address(address: IpAddr) -> Result<Self, Error> {
        todo!()
    }
    pub fn find_by_name(name: &str) -> Result<Self, Error> {
        todo!()
    }
    pub fn get_offloads(&self) -> Result<Offloads, Error> {
        todo!()
    }
    /// The RSS indirection table (queue per entry), or None if the driver has none.
    pub fn get_rss_table(&self) -> Option<Vec<u32>> {
        todo!()
    }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offloads {
    pub transmit_checksum: bool,
    pub tso: bool,
    pub gro: bool,
    pub lro: bool,
}

pub mod ring {
    use super::*;
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum Side {
        Host,
        Network,
    }
    /// Shared memory between `host_queue_count` and `network_queue_count` queues; every queue can send to
    /// every queue of the other side. Keep it alive until the other processes have opened get_path().
    pub struct RingLink;
    impl RingLink {
        pub fn create(host_queue_count: usize, network_queue_count: usize) -> Result<Self, Error> {
            todo!()
        }
        pub fn get_path(&self) -> PathBuf {
            todo!()
        }
    }
    pub struct RingPacket<'a> {
        pub bytes: &'a [u8],
        pub segment_size: Option<u16>,
        pub checksum_verified: bool,
    }
    /// A raw queue, for the emulator and load generators. Send.
    pub struct RingQueue(OwnedFd);
    impl RingQueue {
        pub fn open_all(path: &Path, side: Side) -> Result<Vec<Self>, Error> {
            todo!()
        }
        /// Copies the concatenated parts (one IP packet, at most 65,575 bytes) to a queue of the other side. False: full.
        pub fn send(
            &mut self,
            queue: usize,
            parts: &[&[u8]],
            segment_size: Option<u16>,
            checksum_verified: bool,
        ) -> bool {
            todo!()
        }
        pub fn flush(&mut self) {
            todo!()
        }
        pub fn receive(
            &mut self,
            max_packets: usize,
            handler: impl FnMut(RingPacket<'_>),
        ) -> usize {
            todo!()
        }
        pub fn prepare_sleep(&mut self) -> bool {
            todo!()
        }
        /// The queue that the other side has steered this IP packet's flow to, if any.
        pub fn get_steered_queue(&self, packet: &[u8]) -> Option<usize> {
            todo!()
        }
    }
    impl AsFd for RingQueue {
        fn as_fd(&self) -> BorrowedFd<'_> {
            self.0.as_fd()
        }
    }
    /// A Device without Ports (no address filter), for load generators that run many engines on one queue.
    impl From<RingQueue> for Device {
        fn from(queue: RingQueue) -> Self {
            todo!()
        }
    }
    /// Where a Device sends an unsteered flow: (sum of the addresses' last 32 bits) % queue_count.
    pub fn select_queue(source: IpAddr, destination: IpAddr, queue_count: usize) -> usize {
        todo!()
    }
}

pub mod lab {
    use super::*;
    /// Without CAP_SYS_ADMIN + CAP_NET_ADMIN, becomes root of a new user namespace (and enters a new
    /// network namespace); otherwise does nothing. The process must still be single-threaded.
    pub fn acquire_privileges() -> Result<(), Error> {
        todo!()
    }
    /// Makes the command start in a new network namespace with `lo` up (as root of a new user namespace if unprivileged).
    pub fn isolate_command(command: &mut std::process::Command) {
        todo!()
    }
    /// The child gets SIGKILL when the thread that spawned it exits.
    pub fn kill_with_parent(command: &mut std::process::Command) {
        todo!()
    }
    /// For tests: `if !lab::isolate_test() { return; }` re-runs the current #[test] in an isolated child
    /// process (true there), and in the parent panics if the child failed, else returns false.
    pub fn isolate_test() -> bool {
        todo!()
    }
    /// An anonymous network namespace with `lo` up; gone with its last handle, socket and process.
    pub struct Namespace(OwnedFd);
    impl Namespace {
        pub fn create() -> Result<Self, Error> {
            todo!()
        }
        pub fn get_current() -> Result<Self, Error> {
            todo!()
        }
        /// Moves the calling thread.
        pub fn enter(&self) -> Result<(), Error> {
            todo!()
        }
        /// Runs `function` in the namespace on this thread, then returns. Sockets, threads and processes created meanwhile stay in it.
        pub fn run<T>(&self, function: impl FnOnce() -> T) -> Result<T, Error> {
            todo!()
        }
    }
    impl AsFd for Namespace {
        fn as_fd(&self) -> BorrowedFd<'_> {
            self.0.as_fd()
        }
    }
    // These act on the calling thread's namespace.
    pub fn create_veth(
        name: &str,
        peer_name: &str,
        peer_namespace: &Namespace,
        queue_count: u32,
    ) -> Result<(), Error> {
        todo!()
    }
    pub fn set_link_up(name: &str, mtu: u32) -> Result<(), Error> {
        todo!()
    }
    /// IPv6 addresses skip duplicate address detection.
    pub fn add_address(name: &str, address: IpAddr, prefix_length: u8) -> Result<(), Error> {
        todo!()
    }
    /// Adds or replaces a route.
    pub fn add_route(
        name: &str,
        destination: IpAddr,
        prefix_length: u8,
        gateway: Option<IpAddr>,
    ) -> Result<(), Error> {
        todo!()
    }
    pub fn set_offloads(name: &str, offloads: Offloads) -> Result<(), Error> {
        todo!()
    }
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum TunLayer {
        Ip,
        Ethernet,
    }
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct TunPacket {
        pub length: usize,
        pub segment_size: Option<u16>,
        /** The checksum field holds only the pseudo-header sum. */
        pub needs_checksum: bool,
    }
    /// One non-blocking queue of a TUN or TAP interface with TSO and checksum offload. The interface is gone with its last queue.
    pub struct TunQueue(OwnedFd);
    impl TunQueue {
        /// In the calling thread's namespace. Follow with set_link_up and add_address.
        pub fn create_all(
            name: &str,
            layer: TunLayer,
            queue_count: usize,
        ) -> Result<Vec<Self>, Error> {
            todo!()
        }
        /// `buffer` holds at least 65,600 bytes. None: empty.
        pub fn receive(&self, buffer: &mut [u8]) -> io::Result<Option<TunPacket>> {
            todo!()
        }
        /// `segment_size`: a coalesced TCP packet (implies verified). `checksum_verified`: the kernel skips the check.
        pub fn send(
            &self,
            packet: &[u8],
            segment_size: Option<u16>,
            checksum_verified: bool,
        ) -> io::Result<()> {
            todo!()
        }
    }
    impl AsFd for TunQueue {
        fn as_fd(&self) -> BorrowedFd<'_> {
            self.0.as_fd()
        }
    }
}
