//! A network in one partition, and TCP connections across it.

use std::net::SocketAddrV4;

use tframe_fabric::flags::{ACK, SYN};
use tframe_fabric::{
    Change, Delivery, DropReason, Header, Layout, Network, NetworkConfig, Outbox, Partition,
    SERVICE_PORT, TcpOptions,
};

use crate::common::{SYN_OPTIONS, build_packet};

pub const SECOND_NS: u64 = 1_000_000_000;

pub struct Harness {
    pub network: Network,
    pub partition: Partition,
    pub now: u64,
    outbox: Outbox,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct End {
    pub host: usize,
    /// The header of its next data segment.
    pub header: Header,
}

impl End {
    /// Returns the end that has received `delivery`, with its own data starting at `seq`.
    pub fn from_delivery(delivery: &Delivery, seq: u32) -> Self {
        let received = &delivery.packet.header;
        let reply = Header::new_tcp(received.destination, received.source, ACK);
        let ack = received.seq.wrapping_add(1);
        Self {
            host: delivery.host,
            header: Header {
                seq,
                ack,
                window: 1000,
                ..reply
            },
        }
    }

    pub fn with_offset(self, offset: i32) -> Self {
        let seq = self.header.seq.wrapping_add_signed(offset);
        Self {
            header: Header { seq, ..self.header },
            ..self
        }
    }

    pub fn with_flags(self, flags: u16) -> Self {
        Self {
            header: Header {
                flags,
                ..self.header
            },
            ..self
        }
    }

    pub fn with_window(self, window: u16) -> Self {
        Self {
            header: Header {
                window,
                ..self.header
            },
            ..self
        }
    }
}

impl Harness {
    pub fn new(host_count: usize, network_file: &str) -> Self {
        let network =
            Network::new(NetworkConfig::from_toml(network_file).unwrap(), host_count).unwrap();
        let mut partition = network.create_partitions(Layout::Single, 7).remove(0);
        partition.schedule_configured_changes(0);
        Self {
            network,
            partition,
            now: 0,
            outbox: Outbox::default(),
        }
    }

    /// Returns an end for segments that need no connection.
    pub fn create_end(&self, from: usize, to: usize, source_port: u16) -> End {
        let source = SocketAddrV4::new(self.network.get_host_address(from), source_port);
        let destination = self.network.get_peer_address(from, to, SERVICE_PORT);
        End {
            host: from,
            header: Header {
                window: 1000,
                ..Header::new_tcp(source, destination, ACK)
            },
        }
    }

    pub fn send(&mut self, end: End, payload_len: usize) {
        let packet = build_packet(end.header, payload_len);
        self.partition
            .send(self.now, end.host, packet, Some(1460), &mut self.outbox);
    }

    pub fn run_for(&mut self, duration_ns: u64) -> Vec<Delivery> {
        self.now += duration_ns;
        self.partition.advance(self.now, &mut self.outbox);
        std::mem::take(&mut self.outbox.deliveries)
    }

    /// Sends one burst and returns what arrives within 10 ms.
    pub fn exchange(&mut self, end: End, payload_len: usize) -> Vec<Delivery> {
        self.send(end, payload_len);
        self.run_for(10_000_000)
    }

    /// Sends one segment and returns its delivery, or why it was dropped.
    pub fn try_send(&mut self, end: End, payload_len: usize) -> Result<Delivery, DropReason> {
        let before = self.partition.get_stats();
        let mut deliveries = self.exchange(end, payload_len);
        assert!(deliveries.len() <= 1, "{deliveries:?}");
        deliveries.pop().ok_or_else(|| {
            let mut drops = self.partition.get_stats().drops.into_iter();
            drops
                .find(|&(reason, count)| count != before.get_drops(reason))
                .unwrap()
                .0
        })
    }

    pub fn get_drop_reason(&mut self, end: End, payload_len: usize) -> Option<DropReason> {
        self.try_send(end, payload_len).err()
    }

    pub fn apply(&mut self, change: Change) {
        self.partition.schedule_change(self.now, change);
    }

    /// Makes a handshake from `client` and returns both ends. Each offers a window of 128,000.
    pub fn try_connect(&mut self, client: End) -> Result<(End, End), DropReason> {
        let add_options = |end: End| End {
            header: Header {
                options: TcpOptions::new(&SYN_OPTIONS),
                ..end.header
            },
            ..end
        };
        let syn = self.try_send(add_options(client.with_flags(SYN).with_offset(-1)), 0)?;
        let server = End::from_delivery(&syn, 5000);
        let syn_ack =
            self.try_send(add_options(server.with_flags(SYN | ACK).with_offset(-1)), 0)?;
        let connected = End::from_delivery(&syn_ack, client.header.seq);
        assert_eq!(
            (
                connected.host,
                connected.header.source,
                connected.header.destination
            ),
            (client.host, client.header.source, client.header.destination)
        );
        assert_eq!(syn_ack.packet.header.ack, client.header.seq);
        assert_eq!(
            self.try_send(connected, 0)?.packet.header.ack,
            server.header.seq
        );
        self.try_send(server, 0)?;
        Ok((connected, server))
    }

    pub fn connect(&mut self, from: usize, to: usize) -> (End, End) {
        self.try_connect(self.create_end(from, to, 40_000)).unwrap()
    }
}
