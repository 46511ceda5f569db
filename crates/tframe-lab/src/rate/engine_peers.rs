//! Many framed peers on one device.
//!
//! Each peer is a whole engine with its own address and name. They share a device because veth runs
//! the receive path on the sender's core: one packet socket per peer would charge the host under
//! test for hundreds of socket filters per packet.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use tframe_io::{Device, get_time};
use tframe_proto::{
    Authenticator, Config, Engine, Event, Handler, LEASE_NS, MessageKind, MessageView, Nanos,
    SendError, SendOptions,
};

use super::peer_streams::{Acceptor, PeerStreams};
use super::peers::PeerGroup;
use super::replier::ReplyFormat;
use super::trial::{CALL_TIMEOUT, Trial};

/// How often the deadlines of all engines are checked. An engine with a nearer one stays active.
const TIMER_SCAN_NS: Nanos = 200_000;
/// While batches are this large, timers wait, so that retransmissions do not displace the input.
const BACKLOG_PACKETS: usize = 32;
const BACKLOG_DELAY_NS: Nanos = 20_000_000;
/// Requests after which a receive batch ends. Otherwise one peer answers a whole window of requests
/// before it sends, and it and the host alternate instead of running in parallel.
const TRANSMIT_INTERVAL: u64 = 192;
/// A deadline this near keeps an engine active.
const NEAR_DEADLINE_NS: Nanos = 20_000;

/// Answers each request with its own bytes, and any other message with a call.
struct Echo {
    format: ReplyFormat,
    request_count: u64,
    error: Option<SendError>,
}

impl Handler for Echo {
    #[inline(always)]
    fn handle_message(&mut self, mut request: MessageView<'_>) {
        let options = SendOptions {
            tag: 0,
            timeout_ns: CALL_TIMEOUT.as_nanos() as Nanos,
        };
        self.request_count += 1;
        let result = if let MessageKind::Request { .. } = request.kind {
            request.reply(request.get_payload(), options)
        } else {
            let (now, host) = (request.get_delivery_time(), request.get_id().get_peer());
            let described = self
                .format
                .decode_request(request.data)
                .map(Bytes::from_static);
            let payload = described.as_ref().map_or(request.get_payload(), Into::into);
            request
                .get_engine()
                .call(now, host.into(), payload, options)
        };
        if let Err(error) = result {
            self.error = Some(error);
        }
    }

    // The host reports a failed reply as a failed call.
    #[inline(always)]
    fn handle_event(&mut self, _: Event) {}
}

struct Peer {
    engine: Box<Engine>,
    streams: PeerStreams,
    is_active: bool,
}

pub(super) struct EnginePeers {
    device: Box<dyn Device>,
    acceptor: Acceptor,
    reply_format: ReplyFormat,
    has_separate_link: bool,
    authenticator: Option<Arc<dyn Authenticator>>,
    addresses: Vec<SocketAddr>,
    /// By peer index. An engine is created when the host connects to it.
    peers: Vec<Option<Peer>>,
    /// The peer index and deadline of each engine, and each peer's index in this list.
    deadlines: Vec<(usize, Nanos)>,
    deadline_indexes: Vec<usize>,
    active: Vec<usize>,
    next_scan_time: Nanos,
}

impl EnginePeers {
    pub(super) fn new(
        device: Box<dyn Device>,
        acceptor: Acceptor,
        trial: &Trial,
        authenticator: Option<Arc<dyn Authenticator>>,
    ) -> Self {
        let indexes = 0..trial.options.peers;
        Self {
            device,
            acceptor,
            authenticator,
            reply_format: ReplyFormat::for_sizes(trial.options.size),
            has_separate_link: trial.ring.is_some() && trial.nic_cpus.is_empty(),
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
    fn receive_packets(&mut self, now: Nanos, echo: &mut Echo) -> usize {
        self.device.receive_batches(&mut |batch| {
            for lent in batch {
                let (packet, is_verified) = (lent.bytes, lent.is_checksum_verified);
                // The peer index is the low half of the IPv4 destination address.
                let Some(&[high, low]) = packet.get(18..20) else {
                    continue;
                };
                let index = usize::from(u16::from_be_bytes([high, low]));
                let Some(Some(peer)) = self.peers.get_mut(index) else {
                    continue;
                };
                let packets = std::iter::once((packet, is_verified, now));
                peer.engine
                    .handle_packets(now, packets, Some(&mut *echo), || now);
                if !std::mem::replace(&mut peer.is_active, true) {
                    self.active.push(index);
                }
                if echo.request_count >= TRANSMIT_INTERVAL {
                    break;
                }
            }
        })
    }

    fn accept_connections(&mut self, now: Nanos) -> Result<()> {
        while let Some(connection) = self.acceptor.accept_connection()? {
            let Ok(index) = self.addresses.binary_search(&connection.local) else {
                continue;
            };
            let peer = self.peers[index].get_or_insert_with(|| {
                self.deadline_indexes[index] = self.deadlines.len();
                self.deadlines.push((index, Nanos::MAX));
                create_peer(
                    index,
                    connection.local,
                    self.has_separate_link,
                    self.authenticator.clone(),
                    now,
                )
            });
            peer.streams
                .add_connection(now, &mut peer.engine, connection);
            self.deadlines[self.deadline_indexes[index]].1 = now;
        }
        Ok(())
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

fn create_peer(
    index: usize,
    address: SocketAddr,
    has_separate_link: bool,
    authenticator: Option<Arc<dyn Authenticator>>,
    now: Nanos,
) -> Peer {
    let config = Config {
        has_separate_link,
        authenticator,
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
        streams: PeerStreams::default(),
        is_active: false,
    }
}

impl PeerGroup for EnginePeers {
    fn serve_requests(&mut self) -> Result<u64> {
        let now = get_time();
        let mut echo = Echo {
            format: self.reply_format,
            request_count: 0,
            error: None,
        };
        let is_backlogged = self.receive_packets(now, &mut echo) >= BACKLOG_PACKETS;
        if now >= self.next_scan_time + if is_backlogged { BACKLOG_DELAY_NS } else { 0 } {
            self.accept_connections(now)?;
            self.activate_due_engines(now);
        }
        self.active.retain(|&index| {
            let Some(Peer {
                engine,
                streams,
                is_active,
            }) = &mut self.peers[index]
            else {
                return false;
            };
            streams.read_streams(now, engine);
            engine.handle_timers(now);
            while engine.dispatch_event(now, &mut echo) {}
            streams.transmit(now, engine, &mut *self.device);
            let deadline = engine.get_next_deadline();
            self.deadlines[self.deadline_indexes[index]].1 = deadline;
            *is_active = deadline < now + NEAR_DEADLINE_NS || !streams.is_empty();
            *is_active
        });
        self.device.flush();
        echo.error
            .map_or(Ok(echo.request_count), |error| Err(error.into()))
    }
}
