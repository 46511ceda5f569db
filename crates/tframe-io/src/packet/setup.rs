//! Opening an endpoint's packet devices, and choosing their accelerations.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use ipnet::IpNet;

use super::backlog::Backlog;
use super::group_filter::GroupFilter;
use super::receiver::{self, Receiver};
use super::send_socket::SpareSockets;
use super::sender::Sender;
use super::{Attachments, PacketDevice};
use crate::bpf::Hook;
use crate::bpf::programs::{self, SteeringTable};
use crate::error::{Context, Error};
use crate::filter::{self, Selector};
use crate::headers::{ETHERNET_HEADER_BYTES, IpLayout};
use crate::interface::{Interface, LOOPBACK_INDEX, LinkLayer};
use crate::route::{InterfaceObserver, RouteCache};
use crate::xdp::{XdpGroup, XdpPath};
use crate::{DeviceChoice, DeviceInfo, DeviceKind, PortSet};

/// The largest jumbo frame. It limits the segment size on the loopback interface.
const MAX_MTU: usize = 9216;
const MAX_STEERED_FLOWS: u32 = 65_536;

struct Setup {
    interface: Interface,
    selector: Selector,
    /// The ports whose packets skip the IP layer, or `None` for a subnet of other hosts.
    port_set: Option<PortSet>,
    attachments: Attachments,
    /// The parts of [`DeviceInfo::description`].
    features: Vec<String>,
}

/// Opens devices on the interface of `address` that receive TCP to `subnet` and `ports`.
pub(crate) fn open_group(
    address: SocketAddr,
    subnet: IpNet,
    ports: Vec<u16>,
    port_set: Option<&PortSet>,
    choice: &DeviceChoice,
    engine_count: usize,
) -> Result<(Vec<PacketDevice>, DeviceInfo), Error> {
    let interface = Interface::find_by_address(address.ip())?;
    if interface.link_layer == LinkLayer::Unsupported && !interface.is_gre() {
        return Err(Error::UnsupportedInterface(interface.name));
    }
    let selector = Selector {
        subnet,
        ports,
        interfaces: interface.list_ingress_interfaces(address.ip())?,
        interface_filter: interface.read_interface_filter()?,
    };
    let mut setup = Setup {
        port_set: port_set.cloned(),
        interface,
        selector,
        attachments: Attachments::default(),
        features: vec!["AF_PACKET".into()],
    };
    // Their descriptors precede the receivers', so a killed process releases them after its ports.
    let spare_sockets = Arc::new(SpareSockets::open()?);
    let receivers = setup.open_receivers(engine_count)?;
    let has_bypass = setup.bypass_stack();
    let xdp_paths = setup.open_xdp_paths(choice, engine_count)?;
    let Setup {
        interface,
        selector,
        attachments,
        features,
        ..
    } = setup;
    let attachments = Arc::new(attachments);
    let caches = RouteCache::create_group(address, engine_count)?;
    let filter = Arc::new(GroupFilter::new(selector.clone(), &receivers));
    caches[0].observe_interfaces(create_filter_updater(
        interface.clone(),
        filter.clone(),
        has_bypass,
    ));
    let devices = receivers
        .into_iter()
        .zip(xdp_paths)
        .zip(caches)
        .map(|((receiver, xdp), routes)| {
            Ok(PacketDevice {
                receiver,
                backlog: Backlog::default(),
                counters: Default::default(),
                sender: Sender::open(&spare_sockets)?,
                xdp,
                routes,
                attachments: attachments.clone(),
                filter: filter.clone(),
            })
        })
        .collect::<Result<_, Error>>()?;
    let info = DeviceInfo {
        kind: if *choice == DeviceChoice::Xdp {
            DeviceKind::Xdp
        } else {
            DeviceKind::Packet
        },
        interface: interface.name,
        mtu: selector
            .interfaces
            .iter()
            .map(|other| other.mtu)
            .fold(MAX_MTU, usize::min),
        max_burst_bytes: interface.max_burst_bytes,
        link_bits_per_second: interface.link_bits_per_second,
        description: features.join(", "),
    };
    Ok((devices, info))
}

/// Returns the observer that keeps `filter` equal to the host's interfaces.
fn create_filter_updater(
    interface: Interface,
    filter: Arc<GroupFilter>,
    has_bypass: bool,
) -> InterfaceObserver {
    Box::new(move |interfaces, vrf_index| {
        // After a failure, the next reload of the interfaces repeats the attempt.
        _ = filter.update_selector(|selector| {
            let mut interfaces = interfaces.to_vec();
            for other in &mut interfaces {
                // The bypass stays on an interface that joins a bond or bridge, which then gets no framed packet.
                if has_bypass
                    && (selector.interfaces.iter()).any(|ingress| ingress.index == other.index)
                {
                    other.controller_index = None;
                }
            }
            selector.interface_filter = interface.build_interface_filter(interfaces, vrf_index);
        });
    })
}

impl Attachments {
    /// Returns the table of flows, which the first call creates.
    fn open_flow_table(&mut self) -> io::Result<&SteeringTable> {
        let table = match self.flows.take() {
            Some(table) => table,
            None => SteeringTable::create_hash_table(MAX_STEERED_FLOWS)?,
        };
        Ok(self.flows.insert(table))
    }
}

impl Setup {
    /// Records whether an optional feature is in use.
    fn report_feature<T>(&mut self, name: &str, result: io::Result<T>) -> Option<T> {
        self.features.push(match &result {
            Ok(_) => name.into(),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                format!("no {name} (needs CAP_BPF)")
            }
            Err(error) => format!("no {name} ({error})"),
        });
        result.ok()
    }

    fn open_receivers(&mut self, engine_count: usize) -> Result<Vec<Receiver>, Error> {
        let filter = filter::build_device_filter(&self.selector);
        let receivers = (0..engine_count)
            .map(|_| Receiver::open(&filter))
            .collect::<Result<Vec<_>, _>>()?;
        if engine_count > 1 {
            self.spread_flows(&receivers)
                .context("spread packets over the engines")?;
        }
        let queue_limit = receivers[0]
            .get_queue_limit()
            .context("read the receive buffer size")?;
        if queue_limit < receiver::QUEUE_BYTES / 4 {
            self.features.push(format!(
                "only {queue_limit} bytes for received bursts (raise net.core.rmem_max to 4194304)"
            ));
        }
        Ok(receivers)
    }

    fn spread_flows(&mut self, receivers: &[Receiver]) -> io::Result<()> {
        let address = self.selector.subnet.addr();
        if self.port_set.is_none() {
            Receiver::join_fanout(receivers, libc::PACKET_FANOUT_CBPF)?;
            return receivers[0].set_fanout_filter(&filter::build_address_sum(address));
        }
        let steering = (self.attachments.open_flow_table())
            .and_then(|table| programs::load_steering(IpLayout::for_address(address), table));
        let Some(program) = self.report_feature("flow steering", steering) else {
            return Receiver::join_fanout(receivers, libc::PACKET_FANOUT_HASH);
        };
        self.attachments.has_steering = true;
        Receiver::join_fanout(receivers, libc::PACKET_FANOUT_EBPF)?;
        receivers[0].set_fanout_program(&program)
    }

    /// Returns whether the programs are attached.
    fn bypass_stack(&mut self) -> bool {
        let attach = |interface: &Interface| {
            let ip_offset = if interface.link_layer == LinkLayer::Ip {
                0
            } else {
                ETHERNET_HEADER_BYTES
            };
            programs::load_stack_bypass(
                &self.selector,
                self.port_set
                    .as_ref()
                    .map(PortSet::open_table)
                    .transpose()?,
                self.attachments.open_flow_table()?,
                ip_offset,
            )?
            .attach(interface.index, Hook::TcxIngress)
        };
        // An interface takes 64 programs, and all endpoints of the machine share the loopback one.
        let interfaces = self.selector.interfaces.iter();
        let interfaces = interfaces
            .filter(|other| other.index != LOOPBACK_INDEX || other.index == self.interface.index);
        let links = interfaces.map(attach).collect::<io::Result<Vec<OwnedFd>>>();
        let links = self.report_feature("tcx bypass of the IP layer", links);
        let is_attached = links.is_some();
        self.attachments.links.extend(links.into_iter().flatten());
        is_attached
    }

    fn open_xdp_paths(
        &mut self,
        choice: &DeviceChoice,
        engine_count: usize,
    ) -> Result<Vec<XdpPath>, Error> {
        if *choice != DeviceChoice::Xdp {
            return Ok((0..engine_count).map(|_| XdpPath::default()).collect());
        }
        let group = XdpGroup::open(
            &self.interface,
            &self.selector,
            self.port_set.as_ref(),
            self.attachments.open_flow_table(),
            engine_count,
        )?;
        self.attachments.links.push(group.program_link);
        self.features.push(group.description);
        Ok(group.paths)
    }
}
