//! Many framed peers on one device.
//!
//! Each peer is a whole engine with its own address and name. They share a device because veth runs
//! the receive path on the sender's core: one packet socket per peer would charge the host under
//! test for hundreds of socket filters per packet.

use std::net::SocketAddr;

use anyhow::Result;
use tframe_io::{Device, get_time};
use tframe_proto::{Config, Engine, Event, LEASE_NS, Nanos, Output, Packet, SendOptions, StreamId};

use super::peers::PeerGroup;
use super::trial::{CALL_TIMEOUT, Trial};

/// How often the deadlines of all engines are checked. An engine with a nearer one stays active.
const TIMER_SCAN_NS: Nanos = 200_000;
/// While batches are this large, timers wait, so that retransmissions do not displace the input.
const BACKLOG_PACKETS: usize = 32;
const BACKLOG_DELAY_NS: Nanos = 20_000_000;
/// Replies between two transmissions. Otherwise one peer answers a whole window of requests before
/// it sends, and it and the host alternate instead of running in parallel.
const TRANSMIT_INTERVAL: u64 = 256;
/// A deadline this near keeps an engine active.
const NEAR_DEADLINE_NS: Nanos = 20_000;

struct DeviceOutput(Device);

impl Output for DeviceOutput {
    #[inline]
    fn has_capacity(&mut self) -> bool {
        self.0.has_capacity()
    }

    #[inline]
    fn send_packet(&mut self, packet: Packet<'_>) {
        self.0.send_packet(packet);
    }

    fn write_stream(&mut self, _: StreamId, _: &[u8]) -> usize {
        0
    }
}

struct Peer {
    engine: Box<Engine>,
    is_active: bool,
}

pub(super) struct EnginePeers {
    output: DeviceOutput,
    addresses: Vec<SocketAddr>,
    /// By peer index. An engine is created when the device delivers its first packet.
    peers: Vec<Option<Peer>>,
    /// The peer index and deadline of each engine, and each peer's index in this list.
    deadlines: Vec<(usize, Nanos)>,
    deadline_indexes: Vec<usize>,
    active: Vec<usize>,
    next_scan_time: Nanos,
}

impl EnginePeers {
    pub(super) fn new(device: Device, trial: &Trial) -> Self {
        let indexes = 0..trial.options.peers;
        Self {
            output: DeviceOutput(device),
            addresses: indexes
                .clone()
                .map(|index| trial.get_peer_address(index))
                .collect(),
            peers: indexes.clone().map(|_| None).collect(),
            deadlines: Vec::new(),
            deadline_indexes: vec![0; indexes.len()],
            active: Vec::new(),
            next_scan_time: 0,
        }
    }

    /// Returns the number of packets.
    fn receive_packets(&mut self, now: Nanos) -> usize {
        self.output.0.receive(|packet, is_verified| {
            // The peer index is the low half of the IPv4 destination address.
            let Some(&[high, low]) = packet.get(18..20) else {
                return;
            };
            let index = usize::from(u16::from_be_bytes([high, low]));
            let Some(entry) = self.peers.get_mut(index) else {
                return;
            };
            let peer = entry.get_or_insert_with(|| {
                self.deadline_indexes[index] = self.deadlines.len();
                self.deadlines.push((index, Nanos::MAX));
                create_peer(index, self.addresses[index], now)
            });
            peer.engine.handle_packet(now, packet, is_verified);
            if !std::mem::replace(&mut peer.is_active, true) {
                self.active.push(index);
            }
        })
    }

    fn activate_due_engines(&mut self, now: Nanos) {
        self.next_scan_time = now + TIMER_SCAN_NS;
        for &(index, _) in self
            .deadlines
            .iter()
            .filter(|(_, deadline)| *deadline <= now)
        {
            if let Some(peer) = &mut self.peers[index]
                && !std::mem::replace(&mut peer.is_active, true)
            {
                self.active.push(index);
            }
        }
    }
}

fn create_peer(index: usize, address: SocketAddr, now: Nanos) -> Peer {
    let config = Config {
        dial_ports: vec![address.port() + 1],
        ..Config::new(
            index.to_string(),
            address,
            fastrand::u64(..),
            fastrand::u64(..),
        )
    };
    // The address has had no previous incarnation, so the start-up silence is put in the past.
    let engine = Engine::create_group(config, now - 2 * LEASE_NS).remove(0);
    Peer {
        engine: Box::new(engine),
        is_active: false,
    }
}

impl PeerGroup for EnginePeers {
    fn serve_requests(&mut self) -> Result<u64> {
        let now = get_time();
        let is_backlogged = self.receive_packets(now) >= BACKLOG_PACKETS;
        if now >= self.next_scan_time + if is_backlogged { BACKLOG_DELAY_NS } else { 0 } {
            self.activate_due_engines(now);
        }
        let options = SendOptions {
            tag: 0,
            timeout_ns: CALL_TIMEOUT.as_nanos() as Nanos,
        };
        let mut request_count = 0;
        let mut result = Ok(());
        self.active.retain(|&index| {
            let Some(Peer { engine, is_active }) = &mut self.peers[index] else {
                return false;
            };
            engine.handle_timers(now);
            while let Some(event) = engine.poll_event(now) {
                if let Event::Message(request) = event {
                    result =
                        result.and(engine.reply(now, request.id, (&request.data).into(), options));
                    request_count += 1;
                    if request_count % TRANSMIT_INTERVAL == 0 {
                        engine.transmit(now, &mut self.output);
                        self.output.0.flush();
                    }
                }
            }
            engine.transmit(now, &mut self.output);
            // These peers have no kernel sockets, so a session that falls back fails the trial.
            while engine.poll_action().is_some() {}
            let deadline = engine.get_next_deadline();
            self.deadlines[self.deadline_indexes[index]].1 = deadline;
            *is_active = deadline < now + NEAR_DEADLINE_NS;
            *is_active
        });
        self.output.0.flush();
        result?;
        Ok(request_count)
    }
}
