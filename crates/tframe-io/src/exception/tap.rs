//! The TAP interface and the thread that makes its system calls.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::{LinkAttribute, LinkMessage};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::ExceptionPath;
use super::classifier::Classifier;
use super::queue::FrameQueue;
use crate::error::{Context, Error};
use crate::headers::{ETHERNET_HEADER_BYTES, MAX_PACKET_BYTES};
use crate::interface::LinkLayer;
use crate::netlink::Netlink;
use crate::route::RouteCache;
use crate::{Interface, PortSet, Ports, TunQueue};

/// Frames moved in one direction before the other has its turn.
const BATCH_FRAMES: usize = 64;
/// How long the thread waits while the engine's queue is full or the interface fails.
const RETRY_INTERVAL: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 1_000_000,
};

/// A TAP interface that stands for a NIC which the kernel does not drive.
pub struct Tap {
    queue: TunQueue,
    interface: Interface,
    address: SocketAddr,
    ports: PortSet,
}

/// What a [`Tap`] was attached with.
pub struct TapBinding {
    interface: Interface,
    address: SocketAddr,
    ports: PortSet,
}

impl TapBinding {
    /// Attaches to the interface that has the address now.
    pub fn attach_tap(&self) -> Result<Tap, Error> {
        Tap::attach_shared(self.address, self.ports.clone())
    }

    /// Returns whether the interface has been deleted or has another MTU.
    pub fn has_changed(&self) -> bool {
        let mut query = LinkMessage::default();
        query.header.index = self.interface.index;
        let mtu = LinkAttribute::Mtu(self.interface.mtu as u32);
        match Netlink::open()
            .and_then(|netlink| netlink.request(RouteNetlinkMessage::GetLink(query), 0))
        {
            Ok(replies) => {
                matches!(&replies[..], [RouteNetlinkMessage::NewLink(link)] if !link.attributes.contains(&mtu))
            }
            Err(error) => error.raw_os_error() == Some(libc::ENODEV),
        }
    }

    /// Gives the interface the MTU that it had, so that the kernel sends no frame that the NIC refuses.
    pub fn restore_mtu(&self) {
        let mut message = LinkMessage::default();
        message.header.index = self.interface.index;
        message.attributes = vec![LinkAttribute::Mtu(self.interface.mtu as u32)];
        // This fails if the interface has been deleted.
        _ = Netlink::open()
            .and_then(|netlink| netlink.request(RouteNetlinkMessage::SetLink(message), 0));
    }

    /// Returns the hardware addresses of the groups that the kernel has joined on the interface.
    pub fn list_multicast_addresses(&self) -> Vec<[u8; 6]> {
        let parse_line = |line: &str| {
            let mut fields = line.split_whitespace();
            fields
                .next()
                .filter(|index| index.parse() == Ok(self.interface.index))?;
            u64::from_str_radix(fields.next_back()?, 16)
                .ok()?
                .to_be_bytes()
                .last_chunk()
                .copied()
        };
        let table = std::fs::read_to_string("/proc/thread-self/net/dev_mcast").unwrap_or_default();
        table.lines().filter_map(parse_line).collect()
    }
}

pub(super) struct Queues {
    /// Each frame, and whether it is TCP with a verified checksum.
    pub(super) to_kernel: FrameQueue<(Box<[u8]>, bool)>,
    pub(super) from_kernel: FrameQueue<Box<[u8]>>,
    is_stopping: AtomicBool,
}

/// Stops the thread when dropped, which frees the interface for the next endpoint.
pub(super) struct TapThread {
    queues: Arc<Queues>,
    handle: Option<JoinHandle<()>>,
}

impl Tap {
    /// Attaches to the persistent TAP interface that has the address of `ports`.
    pub fn attach(ports: &Ports) -> Result<Self, Error> {
        if !ports.is_filtered {
            return Err(Error::MissingCapability);
        }
        Self::attach_shared(ports.get_address(), ports.get_port_set().clone())
    }

    /// Like [`attach`](Self::attach), for a changing set of `ports`.
    pub fn attach_shared(address: SocketAddr, ports: PortSet) -> Result<Self, Error> {
        super::activate_address(address.ip())?;
        let interface = Interface::find_by_address(address.ip())?;
        let queue = super::setup::attach_queue(&interface)?;
        Ok(Self {
            queue,
            interface,
            address,
            ports,
        })
    }

    /// Fails, with the remedy, if the address's traffic would use another interface.
    pub fn check_routes(&self) -> Result<(), Error> {
        super::setup::check_routes(self.address.ip(), &self.interface)
    }

    /// Returns what is needed to follow the interface, and to attach again.
    pub fn get_binding(&self) -> TapBinding {
        TapBinding {
            interface: self.interface.clone(),
            address: self.address,
            ports: self.ports.clone(),
        }
    }

    /// Returns the interface, whose MTU the NIC should have.
    pub fn get_interface(&self) -> &Interface {
        &self.interface
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Gives the interface the NIC's `hardware_address`, starts the thread, and returns one path per engine.
    pub fn start(
        self,
        hardware_address: [u8; 6],
        engine_count: usize,
    ) -> Result<Vec<ExceptionPath>, Error> {
        // A change would flush the interface's neighbours.
        if self.interface.link_layer != LinkLayer::Ethernet(hardware_address) {
            // A virtual function may get a new address at each start, which these make the kernel
            // announce. After a failure, neighbours learn it when their entries expire.
            for (family, key) in [("ipv4", "arp_notify"), ("ipv6", "ndisc_notify")] {
                _ = std::fs::write(
                    format!("/proc/sys/net/{family}/conf/{}/{key}", self.interface.name),
                    "1",
                );
            }
            let mut message = LinkMessage::default();
            message.header.index = self.interface.index;
            message.attributes = vec![LinkAttribute::Address(hardware_address.into())];
            Netlink::open()
                .and_then(|netlink| netlink.request(RouteNetlinkMessage::SetLink(message), 0))
                .context(format!(
                    "set the hardware address of {}",
                    self.interface.name
                ))?;
        }
        let thread = Arc::new(TapThread::start(self.queue).context("start the TAP thread")?);
        let classifier = Classifier::new(self.address.ip(), self.ports);
        let create_path = |(index, routes)| ExceptionPath {
            classifier: classifier.clone(),
            routes,
            interface_index: self.interface.index,
            queues: thread.queues.clone(),
            _thread: thread.clone(),
            sends_kernel_frames: index == 0,
            needs_wake_up: false,
            drop_count: 0,
        };
        let caches = RouteCache::create_group(self.address, engine_count)?;
        Ok(caches.into_iter().enumerate().map(create_path).collect())
    }
}

impl TapThread {
    fn start(tap: TunQueue) -> io::Result<Self> {
        let queues = Arc::new(Queues {
            to_kernel: FrameQueue::new()?,
            from_kernel: FrameQueue::new()?,
            is_stopping: AtomicBool::new(false),
        });
        let thread_queues = queues.clone();
        let thread = std::thread::Builder::new().name("tframe-tap".into());
        let handle = Some(thread.spawn(move || forward_frames(&tap, &thread_queues))?);
        Ok(Self { queues, handle })
    }
}

impl Drop for TapThread {
    fn drop(&mut self) {
        self.queues.is_stopping.store(true, Ordering::Relaxed);
        self.queues.to_kernel.wake_consumer();
        let _ = self.handle.take().map(JoinHandle::join);
    }
}

fn forward_frames(tap: &TunQueue, queues: &Queues) {
    let Queues {
        to_kernel,
        from_kernel,
        is_stopping,
    } = queues;
    crate::thread::apply_confinement();
    let mut buffer = vec![0; ETHERNET_HEADER_BYTES + MAX_PACKET_BYTES];
    loop {
        for (frame, is_verified) in std::iter::from_fn(|| to_kernel.frames.pop()).take(BATCH_FRAMES)
        {
            // The interface counts the frames that it refuses.
            let _ = tap.send(&frame, None, is_verified);
        }
        let (mut frame_count, mut can_read) = (0, true);
        while frame_count < BATCH_FRAMES && can_read {
            match (!from_kernel.frames.is_full()).then(|| tap.receive(&mut buffer)) {
                Some(Ok(Some(frame))) => {
                    // This is the only producer, so there is still room.
                    let _ = from_kernel.frames.push(buffer[..frame.length].into());
                    frame_count += 1;
                }
                Some(Ok(None)) => break,
                Some(Err(_)) | None => can_read = false,
            }
        }
        if frame_count > 0 {
            from_kernel.wake_consumer();
        }
        let is_idle = to_kernel.frames.is_empty() && to_kernel.begin_sleep();
        if is_stopping.load(Ordering::Relaxed) {
            return;
        }
        if is_idle {
            let mut descriptors = [
                PollFd::new(to_kernel, PollFlags::IN),
                PollFd::new(tap, PollFlags::IN),
            ];
            let _ = match can_read {
                true => poll(&mut descriptors, None),
                false => poll(&mut descriptors[..1], Some(&RETRY_INTERVAL)),
            };
        }
        to_kernel.end_sleep();
    }
}
