//! Choosing the queues of an interface for `AF_XDP`, and binding them.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use super::XdpPath;
use super::socket::{MAX_FRAME_BYTES, XdpSocket};
use crate::PortSet;
use crate::bpf::{Hook, Map, programs};
use crate::error::Error;
use crate::filter::Selector;
use crate::headers::ETHERNET_HEADER_BYTES;
use crate::interface::{Interface, LOOPBACK_INDEX, LinkLayer};
use crate::{ethtool, sys};

/// The kernel frees a queue shortly after the exit of the process that was bound to it.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);
/// Drivers leave room for two VLAN tags and the frame check sequence.
const MAX_MTU: usize = MAX_FRAME_BYTES - ETHERNET_HEADER_BYTES - 12;

/// An endpoint's sockets, and the program that feeds them.
pub(crate) struct XdpGroup {
    /// One per engine.
    pub paths: Vec<XdpPath>,
    pub program_link: OwnedFd,
    pub description: String,
}

impl XdpGroup {
    /// Binds the interface's dedicated queues, or else all its queues, in turn to the engines.
    pub(crate) fn open(
        interface: &Interface,
        selector: &Selector,
        ports: Option<&PortSet>,
        flows: io::Result<&programs::SteeringTable>,
        engine_count: usize,
    ) -> Result<Self, Error> {
        if let Some(cause) = interface.find_xdp_obstacle() {
            return Err(Error::InvalidParameter(format!(
                "cannot use AF_XDP on {}: {cause}; choose the packet device",
                interface.name
            )));
        }
        flows
            .and_then(|flows| Self::bind_queues(interface, selector, ports, flows, engine_count))
            .map_err(|cause| Error::XdpUnavailable {
                interface: interface.name.clone(),
                cause,
            })
    }

    fn bind_queues(
        interface: &Interface,
        selector: &Selector,
        ports: Option<&PortSet>,
        flows: &programs::SteeringTable,
        engine_count: usize,
    ) -> io::Result<Self> {
        let queue_count = interface.receive_queue_count as u32;
        let dedicated_queues =
            list_dedicated_queues(queue_count, &interface.get_rss_table().unwrap_or_default());
        let is_dedicated = !dedicated_queues.is_empty();
        let queues = if is_dedicated {
            dedicated_queues
        } else {
            (0..queue_count).collect()
        };
        let hardware_ring_length = ethtool::get_receive_ring_length(&interface.name).unwrap_or(0);

        let sockets = Arc::new(Map::create_socket_array(queue_count)?);
        let mut paths: Vec<_> = (0..engine_count)
            .map(|_| XdpPath::new(interface, &sockets))
            .collect();
        for (index, &queue) in queues.iter().enumerate() {
            let open =
                || XdpSocket::open(interface.index, queue, hardware_ring_length, is_dedicated);
            let socket = sys::retry_on_error(io::ErrorKind::ResourceBusy, BIND_TIMEOUT, open)?;
            sockets.set_value(queue.to_ne_bytes(), Some(socket.as_fd().as_raw_fd() as u32))?;
            paths[index % engine_count].sockets.push(socket);
        }

        let is_zero_copy = paths[0].sockets[0].is_zero_copy;
        // virtio_net maps the header of zero-copy transmissions from static memory, whose physical address
        // is wrong in a module. The device then rejects every packet on some boots.
        if is_zero_copy && interface.get_driver_name().as_deref() == Some("virtio_net") {
            paths
                .iter_mut()
                .for_each(|path| path.is_receive_only = true);
        }
        // In copy mode, tagged segments are cheaper on the packet socket, where they are coalesced.
        let program = programs::load_redirect(
            selector,
            ports.map(PortSet::open_table).transpose()?,
            flows,
            &sockets,
            MAX_FRAME_BYTES,
            is_zero_copy,
        )?;
        // A killed process can release its queues before its program.
        let attach_program = |hook| {
            let attach = || program.attach(interface.index, hook);
            sys::retry_on_error(io::ErrorKind::ResourceBusy, BIND_TIMEOUT, attach)
        };
        let native_link = if interface.uses_generic_xdp() {
            Err(io::ErrorKind::Unsupported.into())
        } else {
            attach_program(Hook::NativeXdp)
        };
        let (program_link, mode) = match native_link {
            Err(error) if error.kind() == io::ErrorKind::Unsupported && !is_zero_copy => {
                (attach_program(Hook::GenericXdp)?, "generic copy")
            }
            result => (
                result?,
                if is_zero_copy {
                    "zero-copy"
                } else {
                    "native copy"
                },
            ),
        };
        let mut queue_text = if is_dedicated {
            format!("busy polling dedicated queues {queues:?}")
        } else {
            "sharing all queues".into()
        };
        if queues.len() < engine_count {
            queue_text += &format!(
                "; only {} of {engine_count} engines have a queue",
                queues.len()
            );
        }
        Ok(Self {
            paths,
            program_link,
            description: format!("AF_XDP in {mode} mode {queue_text}"),
        })
    }
}

impl Interface {
    /// Generic mode takes any MTU. On veth, a native program would turn off the peer's segmentation offload.
    fn uses_generic_xdp(&self) -> bool {
        self.is_veth() || self.index == LOOPBACK_INDEX
    }

    /// Returns why the XDP device cannot run on this interface, if it cannot.
    pub fn find_xdp_obstacle(&self) -> Option<String> {
        if self.link_layer == LinkLayer::Ip {
            Some("it has no Ethernet header".into())
        } else if self.get_driver_name().as_deref() == Some("bonding") {
            Some("it is a bond, whose packets arrive on the queues of its members".into())
        } else if self.mtu > MAX_MTU && !self.uses_generic_xdp() {
            Some(format!(
                "its MTU is {}, and the limit is {MAX_MTU}",
                self.mtu
            ))
        } else {
            None
        }
    }
}

/// Returns the queues that the operator has removed from the RSS table, so that only a steering rule
/// reaches them.
fn list_dedicated_queues(queue_count: u32, rss_table: &[u32]) -> Vec<u32> {
    (0..queue_count)
        .filter(|queue| !rss_table.is_empty() && !rss_table.contains(queue))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dedicated_queues_are_those_outside_an_existing_rss_table() {
        assert_eq!(list_dedicated_queues(4, &[0, 1, 0, 1]), [2, 3]);
        assert!(list_dedicated_queues(2, &[0, 1, 0, 1]).is_empty());
        assert!(list_dedicated_queues(4, &[]).is_empty());
    }
}
