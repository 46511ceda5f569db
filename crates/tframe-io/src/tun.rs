//! The network's end of a virtual interface, with segmentation and checksum offload.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;

use socket2::Domain;

use crate::error::{Context, Error};
use crate::headers::{self, ETHERNET_HEADER_BYTES, VIRTIO_HEADER_BYTES, VirtioHeader};
use crate::{ethtool, sys};

const SOCKET_BUFFER_BYTES: usize = 64 << 20;

/// What the packets of a [`TunQueue`] start with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TunLayer {
    /// An IP header, as on a TUN interface.
    Ip,
    /// An Ethernet header, as on a TAP or veth interface.
    Ethernet,
}

/// A packet that the kernel has transmitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TunPacket {
    /// Bytes written to the buffer.
    pub length: usize,
    /// Payload bytes per segment if the packet is a burst.
    pub segment_size: Option<u16>,
    /// Whether the checksum field holds only the pseudo-header sum.
    pub needs_checksum: bool,
}

/// One non-blocking queue of a TUN or TAP interface, or a packet socket on a veth interface.
#[derive(Debug)]
pub struct TunQueue {
    file: File,
    layer: TunLayer,
}

impl TunQueue {
    /// Creates an interface, which is down and exists until its last queue is closed.
    pub fn create_all(name: &str, layer: TunLayer, queue_count: usize) -> Result<Vec<Self>, Error> {
        let queue_flag = if queue_count > 1 {
            libc::IFF_MULTI_QUEUE
        } else {
            0
        };
        let offloads = libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6;
        (0..queue_count)
            .map(|_| Self::open(name, layer, queue_flag, offloads))
            .collect::<Result<_, _>>()
            .context(format!("create {name} through /dev/net/tun"))
    }

    /// Creates a TAP interface that outlives its users, as `ip tuntap add` does.
    pub fn create_persistent_tap(name: &str) -> Result<(), Error> {
        let persist = |queue: Self| {
            // SAFETY: `TUNSETPERSIST` takes an integer.
            sys::check_status(unsafe {
                libc::ioctl(
                    queue.file.as_raw_fd(),
                    libc::TUNSETPERSIST,
                    1 as libc::c_ulong,
                )
            })
        };
        Self::attach_tap(name)
            .and_then(persist)
            .map(drop)
            .context(format!("create {name} through /dev/net/tun"))
    }

    /// Opens the only queue of a TAP interface, and creates that if necessary. The kernel segments
    /// what it sends, and completes the checksums.
    pub fn attach_tap(name: &str) -> io::Result<Self> {
        Self::open(name, TunLayer::Ethernet, 0, 0)
    }

    fn open(
        name: &str,
        layer: TunLayer,
        flags: libc::c_int,
        offloads: libc::c_uint,
    ) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .custom_flags(libc::O_NONBLOCK)
            .open("/dev/net/tun")?;
        let mut request = ethtool::build_interface_request(name);
        let layer_flag = if layer == TunLayer::Ip {
            libc::IFF_TUN
        } else {
            libc::IFF_TAP
        };
        request.ifr_ifru.ifru_flags =
            (layer_flag | flags | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
        // SAFETY: `TUNSETIFF` accesses one `ifreq`, and `TUNSETOFFLOAD` takes an integer.
        unsafe {
            sys::check_status(libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &mut request))?;
            sys::check_status(libc::ioctl(
                file.as_raw_fd(),
                libc::TUNSETOFFLOAD,
                libc::c_ulong::from(offloads),
            ))?;
        }
        Ok(Self { file, layer })
    }

    /// Receives and sends the Ethernet frames of one end of a veth pair. Unlike a TAP interface,
    /// this needs no access to `/dev/net/tun`.
    pub fn open_packet_socket(name: &str) -> Result<Self, Error> {
        let socket = sys::open_raw_socket(Domain::PACKET, 0)?;
        let index = rustix::net::netdevice::name_to_index(&socket, name)
            .map_err(|_| Error::InterfaceNotFound(name.into()))?;
        sys::set_option(&socket, libc::SOL_PACKET, libc::PACKET_VNET_HDR, 1)
            .and_then(|()| sys::set_receive_buffer(&socket, SOCKET_BUFFER_BYTES))
            .and_then(|()| sys::set_send_buffer(&socket, SOCKET_BUFFER_BYTES))
            .and_then(|()| sys::bind_packet_socket(&socket, index))
            .context(format!("bind a packet socket to {name}"))?;
        Ok(Self {
            file: OwnedFd::from(socket).into(),
            layer: TunLayer::Ethernet,
        })
    }

    /// Reads one packet into `buffer`, which needs 65,600 bytes to hold any burst.
    pub fn receive(&self, buffer: &mut [u8]) -> io::Result<Option<TunPacket>> {
        let mut header = VirtioHeader::default();
        match (&self.file)
            .read_vectored(&mut [IoSliceMut::new(&mut header.0), IoSliceMut::new(buffer)])
        {
            Ok(length) => Ok(Some(TunPacket {
                length: length.saturating_sub(VIRTIO_HEADER_BYTES),
                segment_size: header.get_segment_size(),
                needs_checksum: header.needs_checksum(),
            })),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Delivers one packet to the kernel. With `segment_size` it is a coalesced TCP packet. The
    /// kernel does not verify the TCP checksum of such a packet, nor with `checksum_verified`.
    pub fn send(
        &self,
        packet: &[u8],
        segment_size: Option<u16>,
        checksum_verified: bool,
    ) -> io::Result<()> {
        let link_header_bytes = if self.layer == TunLayer::Ip {
            0
        } else {
            ETHERNET_HEADER_BYTES
        };
        let ip_packet = packet.get(link_header_bytes..).unwrap_or_default();
        let offload = VirtioHeader::request_offload(link_header_bytes, ip_packet, segment_size)
            .filter(|_| checksum_verified || segment_size.is_some());
        let write = |parts: &[IoSlice<'_>]| (&self.file).write_vectored(parts).map(drop);
        let Some(offload) = offload else {
            return write(&[&VirtioHeader::default().0, packet].map(IoSlice::new));
        };
        // The kernel trusts a packet whose checksum is still to be computed, as after GRO.
        let (sum, offset) = headers::sum_pseudo_header(ip_packet);
        let (head, tail) = packet
            .split_at_checked(link_header_bytes + offset)
            .ok_or(io::ErrorKind::InvalidInput)?;
        write(
            &[
                &offload.0,
                head,
                &sum,
                tail.get(sum.len()..).unwrap_or_default(),
            ]
            .map(IoSlice::new),
        )
    }
}

impl AsFd for TunQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl From<TunQueue> for OwnedFd {
    fn from(queue: TunQueue) -> Self {
        queue.file.into()
    }
}

/// Restores a queue from its descriptor, for example one that another process has passed.
impl From<OwnedFd> for TunQueue {
    fn from(descriptor: OwnedFd) -> Self {
        let mut request = ethtool::build_interface_request("");
        // SAFETY: `TUNGETIFF` writes one `ifreq` and sets its flags. It fails on a socket.
        let is_tun = unsafe {
            libc::ioctl(descriptor.as_raw_fd(), libc::TUNGETIFF, &mut request) == 0
                && libc::c_int::from(request.ifr_ifru.ifru_flags) & libc::IFF_TUN != 0
        };
        Self {
            file: descriptor.into(),
            layer: if is_tun {
                TunLayer::Ip
            } else {
                TunLayer::Ethernet
            },
        }
    }
}
