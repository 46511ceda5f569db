//! The latency that the links and queues alone impose on a workload's short messages.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddrV4;
use std::ops::Range;

use crate::network::HEADER_LEN;
use crate::{
    FaultConfig, Header, Layout, Network, NetworkConfig, Outbox, Packet, Payload, SERVICE_PORT,
};

const MAX_SHORT_BYTES: usize = 1024;

/// One request of a workload, with its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FloorMessage {
    /// When the request is sent.
    pub time_ns: u64,
    /// The requesting host.
    pub source: usize,
    /// The replying host.
    pub destination: usize,
    /// Size of the request.
    pub request_bytes: usize,
    /// Size of the reply, or 0 if there is none.
    pub reply_bytes: usize,
}

impl FloorMessage {
    fn build_reply(&self, time_ns: u64) -> Option<Self> {
        (1..=MAX_SHORT_BYTES)
            .contains(&self.reply_bytes)
            .then_some(Self {
                time_ns,
                source: self.destination,
                destination: self.source,
                request_bytes: self.reply_bytes,
                reply_bytes: 0,
            })
    }
}

/// Stands in for a message's bytes.
#[derive(Clone)]
struct Placeholder(FloorMessage);

impl AsRef<[u8]> for Placeholder {
    fn as_ref(&self) -> &[u8] {
        &[0; MAX_SHORT_BYTES][..self.0.request_bytes]
    }
}

impl From<Vec<u8>> for Placeholder {
    fn from(_: Vec<u8>) -> Self {
        unreachable!("only faults and the firewall create payloads, and both are off")
    }
}

impl Payload for Placeholder {
    fn slice(&self, _: Range<usize>) -> Self {
        unreachable!("a short message is one segment")
    }
}

/// Returns `network` without middleboxes, faults, or buffer limits that a short message can reach.
fn build_lossless_network(network: &Network) -> Network {
    let mut config = NetworkConfig {
        inside_hosts: Some(0),
        firewall: Default::default(),
        faults: FaultConfig::default(),
        ..network.get_config().clone()
    };
    config.mtu = config.mtu.max(MAX_SHORT_BYTES + HEADER_LEN);
    config.nic.tx_queue_bytes = 1 << 30;
    config.switch.buffer_bytes = 1 << 32;
    config.switch.alpha = 1000.0;
    Network::new(config, network.get_host_count()).expect("the replaced values are in range")
}

/// Sends each short request and reply as one bare TCP segment over a lossless copy of `network`,
/// and calls `record` with its send time, its destination and its latency.
///
/// `messages` must be sorted by time. Messages over 1,024 bytes are left out; the reply to one
/// is sent after the request's idle-network time.
pub fn compute_floor(
    network: &Network,
    messages: impl IntoIterator<Item = FloorMessage>,
    mut record: impl FnMut(u64, usize, u64),
) {
    let lossless = build_lossless_network(network);
    let mut partition = lossless.create_partitions(Layout::Single, 0).remove(0);
    let get_endpoint = |host| SocketAddrV4::new(lossless.get_host_address(host), SERVICE_PORT);
    let mut requests = messages.into_iter().peekable();
    let mut replies = BinaryHeap::<Reverse<FloorMessage>>::new();
    let mut outbox = Outbox::<Placeholder>::default();
    loop {
        let next_times = [
            requests.peek().map(|message| message.time_ns),
            replies.peek().map(|reply| reply.0.time_ns),
            partition.get_next_event_time(),
        ];
        let Some(start) = next_times.into_iter().flatten().min() else {
            return;
        };
        let end = start + lossless.get_lookahead_ns();
        loop {
            let reply_time = replies.peek().map_or(end, |reply| reply.0.time_ns.min(end));
            let message = match requests.next_if(|request| request.time_ns < reply_time) {
                None if reply_time < end => replies.pop().map(|reply| reply.0),
                request => request,
            };
            let Some(message) = message else { break };
            let FloorMessage {
                time_ns,
                source,
                destination,
                request_bytes,
                ..
            } = message;
            if request_bytes > MAX_SHORT_BYTES {
                let idle_ns = network.get_idle_time_ns(source, destination, request_bytes as u64);
                replies.extend(message.build_reply(time_ns + idle_ns).map(Reverse));
                continue;
            }
            let header = Header::new_tcp(get_endpoint(source), get_endpoint(destination), 0);
            partition.send(
                time_ns,
                source,
                Packet::new(header, Placeholder(message)),
                None,
                &mut outbox,
            );
        }
        partition.advance(end, &mut outbox);
        for delivery in outbox.deliveries.drain(..) {
            let message = delivery.packet.payload.0;
            record(
                message.time_ns,
                delivery.host,
                delivery.time_ns - message.time_ns,
            );
            replies.extend(message.build_reply(delivery.time_ns).map(Reverse));
        }
    }
}
