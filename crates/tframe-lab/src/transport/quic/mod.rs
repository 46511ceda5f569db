//! The `quic` baseline: quinn's state machine on UDP sockets with GSO and GRO, without a runtime.

mod connection;
mod settings;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::{Bytes, BytesMut};
use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, Endpoint, Side, Transmit, VarInt,
};
use quinn_udp::{RecvMeta, UdpSocketState};
use rustc_hash::FxHashMap;
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use socket2::{Domain, Socket, Type};

use self::connection::{Connection, Received, build_hello};
use self::settings::{SERVER_NAME, Settings};
use super::baseline::{RouteTable, check_admission, wait_until_readable};
use super::calls::CallTable;
use super::{
    Event, MessageKind, Payload, RequestId, RequestSource, SendError, Transport, TransportConfig,
    TransportStats,
};

const RECEIVE_BATCH: usize = 32;
const DATAGRAM_BYTES: usize = 1 << 16;
/// The most 1,472-byte segments that fit one UDP datagram.
const MAX_GSO_SEGMENTS: usize = 44;
/// Bursts of one connection per flush, so that a long message does not hold up the others.
const BURSTS_PER_FLUSH: usize = 4;
const SOCKET_BUFFER_BYTES: usize = 16 << 20;

struct UdpSocket {
    socket: Socket,
    state: UdpSocketState,
}

impl UdpSocket {
    fn bind(address: SocketAddr, is_shared: bool) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(is_shared)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self { socket, state })
    }

    /// A datagram that the socket refuses is repaired like any other loss.
    fn send(&self, transmit: &Transmit, buffer: &[u8]) {
        let transmit = quinn_udp::Transmit {
            destination: transmit.destination,
            ecn: transmit
                .ecn
                .and_then(|ecn| quinn_udp::EcnCodepoint::from_bits(ecn as u8)),
            contents: &buffer[..transmit.size],
            segment_size: transmit.segment_size,
            src_ip: None,
        };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
    }
}

struct QuicTransport {
    endpoint: Endpoint,
    client_config: ClientConfig,
    hello: Bytes,
    /// The listening socket. A host with several cores shares its port among them, so each core
    /// has a second socket to dial from.
    sockets: Vec<UdpSocket>,
    connections: SlotMap<DefaultKey, Connection>,
    keys: FxHashMap<ConnectionHandle, DefaultKey>,
    routes: RouteTable,
    calls: CallTable,
    timers: BinaryHeap<Reverse<(Instant, DefaultKey)>>,
    /// Connections with input to process, and connections that may have output.
    active: Vec<DefaultKey>,
    dirty: Vec<DefaultKey>,
    receive_buffer: Vec<u8>,
    send_buffer: Vec<u8>,
    now: Instant,
}

pub(super) fn open(config: &TransportConfig) -> anyhow::Result<Vec<Box<dyn Transport>>> {
    let settings = Settings::new(config)?;
    let is_shared = config.core_count > 1;
    let open_core = |_| {
        let listener = UdpSocket::bind(config.address, is_shared)
            .with_context(|| format!("cannot bind UDP address {}", config.address))?;
        let mut sockets = vec![listener];
        if is_shared {
            sockets.push(UdpSocket::bind((config.address.ip(), 0).into(), false)?);
        }
        Ok(Box::new(QuicTransport {
            endpoint: Endpoint::new(
                settings.endpoint.clone(),
                Some(settings.server.clone()),
                false,
                None,
            ),
            client_config: settings.client.clone(),
            hello: build_hello(
                config.host_index,
                config.advertised_address.unwrap_or(config.address),
            ),
            sockets,
            connections: SlotMap::new(),
            keys: FxHashMap::default(),
            routes: RouteTable::new(),
            calls: CallTable::new(config.timeout),
            timers: BinaryHeap::new(),
            active: Vec::new(),
            dirty: Vec::new(),
            receive_buffer: vec![0; RECEIVE_BATCH * DATAGRAM_BYTES],
            send_buffer: Vec::new(),
            now: Instant::now(),
        }) as Box<dyn Transport>)
    };
    (0..config.core_count).map(open_core).collect()
}

impl QuicTransport {
    fn insert_connection(
        &mut self,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
    ) -> DefaultKey {
        let key = self
            .connections
            .insert(Connection::new(handle, quic, self.hello.clone()));
        self.keys.insert(handle, key);
        self.active.push(key);
        key
    }

    fn find_or_dial(&mut self, peer: SocketAddr) -> Result<DefaultKey, SendError> {
        if let Some(key) = self.routes.find(self.now, peer)? {
            return Ok(key);
        }
        let dialled = self.endpoint.connect(
            Instant::now(),
            self.client_config.clone(),
            peer,
            SERVER_NAME,
        );
        let (handle, quic) = dialled.map_err(|_| SendError::Unreachable)?;
        let key = self.insert_connection(handle, quic);
        self.routes.insert(peer, key);
        self.mark_dirty(key).address = Some(peer);
        Ok(key)
    }

    fn mark_dirty(&mut self, key: DefaultKey) -> &mut Connection {
        let connection = &mut self.connections[key];
        if !std::mem::replace(&mut connection.is_dirty, true) {
            self.dirty.push(key);
        }
        connection
    }

    fn admit(&self, key: DefaultKey, payload: Payload<'_>) -> Result<(), SendError> {
        let connection = self.connections.get(key).ok_or(SendError::Unreachable)?;
        check_admission(payload.as_slice().len(), connection.queued_bytes)
    }

    fn receive_datagrams(&mut self, socket_index: usize) {
        let mut buffer = std::mem::take(&mut self.receive_buffer);
        let mut chunks = buffer.chunks_mut(DATAGRAM_BYTES).map(IoSliceMut::new);
        let mut slices: [_; RECEIVE_BATCH] =
            std::array::from_fn(|_| chunks.next().expect("the buffer holds a batch"));
        let mut metadata = [RecvMeta::default(); RECEIVE_BATCH];
        let UdpSocket { socket, state } = &self.sockets[socket_index];
        // Besides `WouldBlock`, errors report ICMP messages, which QUIC ignores.
        let count = state
            .recv(socket.into(), &mut slices, &mut metadata)
            .unwrap_or(0);
        for (slice, meta) in slices.iter().zip(&metadata).take(count) {
            let mut data = BytesMut::from(&slice[..meta.len]);
            while !data.is_empty() {
                let datagram = data.split_to(meta.stride.min(data.len()));
                self.handle_datagram(socket_index, meta, datagram);
            }
        }
        self.receive_buffer = buffer;
    }

    fn handle_datagram(&mut self, socket_index: usize, meta: &RecvMeta, datagram: BytesMut) {
        let ecn = meta
            .ecn
            .and_then(|ecn| quinn_proto::EcnCodepoint::from_bits(ecn as u8));
        let buffer = &mut self.send_buffer;
        buffer.clear();
        let mut response = None;
        match self
            .endpoint
            .handle(self.now, meta.addr, None, ecn, datagram, buffer)
        {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let key = self.keys[&handle];
                self.connections[key].quic.handle_event(event);
                if self.active.last() != Some(&key) {
                    self.active.push(key);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                match self.endpoint.accept(incoming, self.now, buffer, None) {
                    Ok((handle, quic)) => drop(self.insert_connection(handle, quic)),
                    Err(error) => response = error.response,
                }
            }
            Some(DatagramEvent::Response(transmit)) => response = Some(transmit),
            None => {}
        }
        if let Some(transmit) = response {
            self.sockets[socket_index].send(&transmit, &self.send_buffer);
        }
    }

    fn run_timers(&mut self) {
        while let Some(&Reverse((time, key))) = self.timers.peek()
            && time <= self.now
        {
            self.timers.pop();
            if let Some(connection) = self.connections.get_mut(key)
                && connection.timer.take_if(|timer| *timer == time).is_some()
            {
                connection.quic.handle_timeout(self.now);
                self.active.push(key);
            }
        }
    }

    fn process_connection(&mut self, key: DefaultKey, events: &mut Vec<Event>) {
        let Some(connection) = self.connections.get_mut(key) else {
            return;
        };
        let id = key.data().as_ffi();
        let is_open = connection.process_events(|source, received| {
            let (kind, data) = match received {
                Received::Hello(address) => return self.routes.insert(address, key),
                Received::OneWay(data) => (MessageKind::OneWay, data),
                Received::Request(stream, data) => {
                    let source = RequestSource::Baseline {
                        connection: id,
                        call: stream.into(),
                    };
                    (MessageKind::Request(RequestId(source)), data)
                }
                Received::Reply(call, data) => match self.calls.complete(id, call) {
                    Some(tag) => (MessageKind::Reply { tag }, data),
                    None => return,
                },
            };
            events.push(Event::Message { source, kind, data });
        });
        if !is_open {
            self.calls.fail_connection(id, events);
            if let Some(address) = connection.address {
                self.routes.remove(self.now, address, key);
            }
        }
        while let Some(event) = connection.quic.poll_endpoint_events() {
            if let Some(event) = self.endpoint.handle_event(connection.handle, event) {
                connection.quic.handle_event(event);
            }
        }
        if connection.quic.is_drained() {
            self.keys.remove(&connection.handle);
            self.connections.remove(key);
        } else {
            self.mark_dirty(key);
        }
    }

    /// Transmits for one connection and sets its timer. Returns whether it has more to send.
    fn flush_connection(&mut self, key: DefaultKey, now: Instant) -> bool {
        let Some(connection) = self.connections.get_mut(key) else {
            return false;
        };
        let is_dialled = connection.quic.side() == Side::Client;
        let socket = &self.sockets[if is_dialled {
            self.sockets.len() - 1
        } else {
            0
        }];
        let segment_count = socket.state.max_gso_segments().min(MAX_GSO_SEGMENTS);
        connection.is_dirty = (0..BURSTS_PER_FLUSH).all(|_| {
            self.send_buffer.clear();
            let transmit = connection
                .quic
                .poll_transmit(now, segment_count, &mut self.send_buffer);
            transmit
                .inspect(|transmit| socket.send(transmit, &self.send_buffer))
                .is_some()
        });
        if let Some(time) = connection.quic.poll_timeout()
            && connection.timer.is_none_or(|timer| time < timer)
        {
            connection.timer = Some(time);
            self.timers.push(Reverse((time, key)));
        }
        connection.is_dirty
    }
}

impl Transport for QuicTransport {
    fn connect(&mut self, peer: SocketAddr) -> Result<(), SendError> {
        self.find_or_dial(peer).map(drop)
    }

    fn send(&mut self, peer: SocketAddr, payload: Payload<'_>, _: u64) -> Result<(), SendError> {
        let key = self.find_or_dial(peer)?;
        self.admit(key, payload)?;
        self.mark_dirty(key).send_message(payload.to_bytes(), None);
        Ok(())
    }

    fn call(&mut self, peer: SocketAddr, payload: Payload<'_>, tag: u64) -> Result<(), SendError> {
        let key = self.find_or_dial(peer)?;
        self.admit(key, payload)?;
        let call = self.calls.insert(self.now, key.data().as_ffi(), tag);
        self.mark_dirty(key)
            .send_message(payload.to_bytes(), Some(call));
        Ok(())
    }

    fn reply(&mut self, request: RequestId, payload: Payload<'_>, _: u64) -> Result<(), SendError> {
        let RequestSource::Baseline { connection, call } = request.0 else {
            return Err(SendError::Unreachable);
        };
        let key = KeyData::from_ffi(connection).into();
        let stream = VarInt::from_u64(call).map_err(|_| SendError::Unreachable)?;
        self.admit(key, payload)?;
        self.mark_dirty(key)
            .send_reply(stream.into(), payload.to_bytes());
        Ok(())
    }

    fn flush(&mut self) -> anyhow::Result<()> {
        let mut dirty = std::mem::take(&mut self.dirty);
        dirty.retain(|&key| self.flush_connection(key, Instant::now()));
        self.dirty = dirty;
        Ok(())
    }

    fn poll(&mut self, events: &mut Vec<Event>) -> anyhow::Result<()> {
        self.now = Instant::now();
        for socket_index in 0..self.sockets.len() {
            self.receive_datagrams(socket_index);
        }
        self.run_timers();
        let mut active = std::mem::take(&mut self.active);
        active
            .drain(..)
            .for_each(|key| self.process_connection(key, events));
        self.active = active;
        self.calls.expire(self.now, events);
        Ok(())
    }

    fn wait(&mut self, timeout: Duration) -> anyhow::Result<()> {
        if self.dirty.is_empty() && self.active.is_empty() {
            let timer = self.timers.peek().map(|Reverse((time, _))| *time);
            let deadline = timer
                .into_iter()
                .chain(self.calls.get_next_deadline())
                .min();
            let descriptors: Vec<_> = self.sockets.iter().map(|udp| udp.socket.as_fd()).collect();
            wait_until_readable(&descriptors, deadline, timeout)?;
            self.now = Instant::now();
        }
        Ok(())
    }

    fn get_stats(&mut self) -> TransportStats {
        let is_connected = |key: &DefaultKey| !self.connections[*key].quic.is_handshaking();
        let mut totals = TransportStats {
            connected_peers: self.routes.list_connections().filter(is_connected).count(),
            ..TransportStats::default()
        };
        for stats in self
            .connections
            .values()
            .map(|connection| connection.quic.stats())
        {
            totals.packets_sent += stats.udp_tx.datagrams;
            totals.bytes_sent += stats.udp_tx.bytes;
            totals.bytes_retransmitted += stats.path.lost_bytes;
        }
        totals
    }
}
