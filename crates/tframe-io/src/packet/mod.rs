//! The `AF_PACKET` device, with segmentation, coalescing and checksum offload.

mod receiver;
mod sender;

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};

use ipnet::IpNet;
use tframe_proto::Packet;

use self::receiver::Receiver;
use self::sender::Sender;
use crate::error::{Context, Error};
use crate::filter::{self, Selector};
use crate::interface::{Interface, LinkLayer};
use crate::route::RouteCache;
use crate::{DeviceInfo, DeviceKind};

/// The largest jumbo frame. It limits the segment size on the loopback interface.
const MAX_MTU: usize = 9216;

pub(crate) struct PacketDevice {
    receiver: Receiver,
    sender: Sender,
    routes: RouteCache,
}

impl PacketDevice {
    /// Opens devices on the interface of `address` that receive TCP to `subnet` and `ports`.
    pub(crate) fn open_group(
        address: SocketAddr,
        subnet: IpNet,
        ports: Vec<u16>,
        engine_count: usize,
    ) -> Result<(Vec<Self>, DeviceInfo), Error> {
        let interface = Interface::find_by_address(address.ip())?;
        if interface.link_layer == LinkLayer::Unsupported {
            return Err(Error::UnsupportedInterface(interface.name));
        }
        let selector = Selector {
            subnet,
            ports,
            interfaces: interface.list_ingress_interfaces(address.ip())?,
        };
        let filter = filter::build_device_filter(&selector);
        let receivers = (0..engine_count)
            .map(|_| Receiver::open(&filter))
            .collect::<Result<Vec<_>, _>>()?;
        let mut features = vec!["AF_PACKET".to_owned()];
        if engine_count > 1 && selector.ports.is_empty() {
            Receiver::join_fanout(&receivers, libc::PACKET_FANOUT_CBPF)
                .and_then(|()| {
                    receivers[0].set_fanout_filter(&filter::build_address_sum(address.ip()))
                })
                .context("spread packets over the devices")?;
        } else if engine_count > 1 {
            Receiver::join_fanout(&receivers, libc::PACKET_FANOUT_HASH)
                .context("spread packets over the engines")?;
            features.push("engines selected by flow hash".into());
        }
        let queue_limit = receivers[0]
            .get_queue_limit()
            .context("read the receive buffer size")?;
        if queue_limit < receiver::QUEUE_BYTES / 4 {
            features.push(format!(
                "{queue_limit} bytes for received bursts (raise net.core.rmem_max to 4194304)"
            ));
        }
        let devices = receivers
            .into_iter()
            .zip(RouteCache::create_group(address, engine_count)?)
            .map(|(receiver, routes)| {
                Ok(Self {
                    receiver,
                    sender: Sender::open()?,
                    routes,
                })
            })
            .collect::<Result<_, Error>>()?;
        let info = DeviceInfo {
            kind: DeviceKind::Packet,
            mtu: selector
                .interfaces
                .iter()
                .map(|other| other.mtu)
                .fold(MAX_MTU, usize::min),
            max_burst_bytes: interface.max_burst_bytes,
            link_bits_per_second: interface.link_bits_per_second,
            description: features.join(", "),
            interface: interface.name,
        };
        Ok((devices, info))
    }

    #[inline]
    pub(crate) fn receive(&mut self, handler: &mut impl FnMut(&[u8], bool)) -> usize {
        self.receiver.receive(handler)
    }

    #[inline]
    pub(crate) fn has_capacity(&mut self) -> bool {
        self.sender.has_capacity()
    }

    #[inline]
    pub(crate) fn send_packet(&mut self, packet: Packet<'_>) {
        match self.routes.find_next_hop(&packet) {
            Some(next_hop) => self.sender.queue_packet(&next_hop, packet),
            None => {
                self.flush();
                self.sender.dropped_packets += u64::from(!self.routes.send_through_kernel(&packet));
            }
        }
    }

    #[inline]
    pub(crate) fn flush(&mut self) {
        self.routes.apply_updates();
        if !self.sender.is_empty() {
            self.sender.flush();
        }
    }

    pub(crate) fn prepare_sleep(&mut self) -> bool {
        self.flush();
        self.sender.is_empty() && !self.receiver.has_packets()
    }

    pub(crate) fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        vec![self.receiver.as_fd()]
    }

    /// Returns the packets dropped when sending and when receiving.
    pub(crate) fn count_drops(&mut self) -> (u64, u64) {
        (self.sender.dropped_packets, self.receiver.count_drops())
    }
}
