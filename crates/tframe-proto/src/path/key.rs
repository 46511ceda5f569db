//! The 4-tuple of a flow or stream.

use std::net::{IpAddr, SocketAddr};

use crate::wire::packet::Segment;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FlowKey {
    pub remote_ip: IpAddr,
    pub remote_port: u16,
    pub local_port: u16,
}

impl FlowKey {
    pub fn new(remote: SocketAddr, local_port: u16) -> Self {
        Self {
            remote_ip: remote.ip(),
            remote_port: remote.port(),
            local_port,
        }
    }

    pub fn from_segment(segment: &Segment<'_>) -> Self {
        Self {
            remote_ip: segment.get_source(),
            remote_port: segment.header.source_port,
            local_port: segment.header.destination_port,
        }
    }

    pub fn get_remote(&self) -> SocketAddr {
        SocketAddr::new(self.remote_ip, self.remote_port)
    }
}
