//! The sockets of one endpoint in its host's kernel: the listener with its filter, the dial
//! ports, and the connections.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::net::{Ipv4Addr, SocketAddrV4};

use bytes::Bytes;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tframe_fabric::Header;
use tframe_fabric::flags::{ACK, PSH, RST, SYN};
use tframe_proto::{CloseMode, Nanos, StreamId, TcpParameters};

use super::endpoint::MAX_ENGINES;
use super::host::Nic;
use super::tcp::{Connection, State, send_reset};
use crate::device_filter::{has_kernel_timestamps, is_claim_probe};

/// Local port and remote address.
type Key = (u16, SocketAddrV4);

/// What the driver learns from its sockets.
pub(super) enum StreamEvent {
    /// To be answered with [`Kernel::finish_accept`].
    Accepted {
        parameters: TcpParameters,
        remote: SocketAddrV4,
    },
    Connected(StreamId, TcpParameters),
    Data(StreamId, Vec<u8>),
    Writable(StreamId),
    Closed {
        stream: StreamId,
        refused: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Owner {
    Listener,
    Stream(StreamId),
    /// Closed by the process. The kernel finishes the connection.
    Orphan,
}

struct Socket {
    connection: Connection,
    owner: Owner,
    engine: usize,
    /// A write was partial, so the engine waits for `Writable`.
    is_blocked: bool,
    /// The engine waits for `Connected`.
    is_connecting: bool,
    /// Whether the socket is in its engine's ready queue.
    is_ready: bool,
    /// The time under which the socket is in `Kernel::timers`.
    timer: Nanos,
}

impl Socket {
    fn has_event(&self) -> bool {
        let connection = &self.connection;
        match self.owner {
            Owner::Listener => connection.state == State::Established,
            Owner::Stream(_) => {
                self.is_connecting && connection.state == State::Established
                    || connection.has_data()
                    || connection.has_ended()
                    || self.is_blocked && connection.is_writable()
            }
            Owner::Orphan => false,
        }
    }
}

pub(super) struct Kernel {
    address: Ipv4Addr,
    segment_size: usize,
    /// Seed of the initial sequence numbers.
    secret: u64,
    is_powered: bool,
    pub has_ipsec_policy: bool,
    /// The listener's port and then the dial ports. Empty while the process is down.
    bound_ports: Vec<u16>,
    added_ports: Vec<u16>,
    sockets: BTreeMap<Key, Socket>,
    streams: FxHashMap<StreamId, Key>,
    timers: BTreeSet<(Nanos, Key)>,
    ready: [VecDeque<Key>; MAX_ENGINES],
}

impl Kernel {
    pub fn new(address: Ipv4Addr, mtu: usize, secret: u64) -> Self {
        Self {
            address,
            segment_size: mtu - 40,
            secret,
            is_powered: true,
            has_ipsec_policy: false,
            bound_ports: Vec::new(),
            added_ports: Vec::new(),
            sockets: BTreeMap::new(),
            streams: FxHashMap::default(),
            timers: BTreeSet::new(),
            ready: Default::default(),
        }
    }

    pub fn bind(&mut self, listener_port: u16, dial_ports: &[u16]) {
        self.is_powered = true;
        self.bound_ports = [&[listener_port], dial_ports].concat();
    }

    pub fn is_bound(&self, port: u16) -> bool {
        self.bound_ports.contains(&port) || self.added_ports.contains(&port)
    }

    /// Binds `port` if it is new, and then releases the added ports that `is_in_use` rejects.
    pub fn open_port(&mut self, port: u16, is_in_use: impl Fn(u16) -> bool) {
        if !self.is_bound(port) {
            self.added_ports.retain(|&other| is_in_use(other));
            self.added_ports.push(port);
        }
    }

    /// Closes every socket of the process, with resets if the machine stays powered.
    pub fn close_all(&mut self, now: Nanos, is_powered: bool, nic: &mut Nic) {
        for (_, mut socket) in std::mem::take(&mut self.sockets) {
            if is_powered {
                socket.connection.reset(now, nic);
            }
        }
        *self = Self {
            is_powered,
            ..Self::new(self.address, self.segment_size + 40, self.secret)
        };
    }

    pub fn get_next_time(&self) -> Nanos {
        self.timers.first().map_or(Nanos::MAX, |&(time, _)| time)
    }

    /// Returns the set of engines for which `poll_event` may have something.
    pub fn get_ready_engines(&self) -> u32 {
        if self.sockets.is_empty() {
            return 0;
        }
        (self.ready.iter().rev()).fold(0, |set, queue| set << 1 | u32::from(!queue.is_empty()))
    }

    /// Applies `operation` to a socket, and then brings the timers and the ready queue up to date.
    fn update_socket<T>(
        &mut self,
        key: Key,
        operation: impl FnOnce(&mut Socket) -> T,
    ) -> Option<T> {
        let socket = self.sockets.get_mut(&key)?;
        let result = operation(socket);
        let timer = socket.connection.get_timer();
        if timer != socket.timer {
            self.timers.remove(&(socket.timer, key));
            socket.timer = timer;
            if timer != Nanos::MAX {
                self.timers.insert((timer, key));
            }
        }
        if !socket.is_ready && socket.has_event() {
            socket.is_ready = true;
            self.ready[socket.engine].push_back(key);
        }
        if socket.connection.is_closed() && !matches!(socket.owner, Owner::Stream(_)) {
            self.sockets.remove(&key);
        }
        Some(result)
    }

    fn insert_socket(&mut self, now: Nanos, key: Key, owner: Owner, engine: usize) {
        let local = SocketAddrV4::new(self.address, key.0);
        // As in Linux, it increases with time for one 4-tuple, which firewalls rely on.
        let initial_sequence =
            (FxBuildHasher.hash_one((self.secret, key)) as u32).wrapping_add((now / 64) as u32);
        let socket = Socket {
            connection: Connection::new(local, key.1, self.segment_size, initial_sequence),
            owner,
            engine,
            is_blocked: false,
            is_connecting: owner != Owner::Listener,
            is_ready: false,
            timer: Nanos::MAX,
        };
        self.sockets.insert(key, socket);
    }

    /// Processes any packet for the endpoint's ports. Returns whether a socket took it.
    pub fn receive_segment(
        &mut self,
        now: Nanos,
        segment: &Header,
        payload: &Bytes,
        nic: &mut Nic,
    ) -> bool {
        let key = (segment.destination.port(), segment.source);
        if self
            .sockets
            .get(&key)
            .is_some_and(|socket| !socket.connection.is_closed())
        {
            self.update_socket(key, |socket| {
                socket
                    .connection
                    .receive_segment(now, segment, payload, nic)
            });
            return true;
        }
        let is_syn = segment.flags & SYN != 0;
        if self.is_bound(segment.destination.port()) {
            let passes_filter = segment.destination.port() == self.bound_ports[0]
                && !is_claim_probe(segment)
                && (is_syn
                    || has_kernel_timestamps(segment)
                    || (segment.flags & PSH == 0 && payload.is_empty()));
            if !passes_filter {
                return false;
            }
            if is_syn && segment.flags & (ACK | RST) == 0 {
                self.unhash_socket(key);
                self.insert_socket(now, key, Owner::Listener, 0);
                self.update_socket(key, |socket| socket.connection.accept(now, segment, nic));
                return true;
            }
        }
        if self.is_powered && segment.flags & RST == 0 {
            send_reset(now, segment, payload.len(), nic);
        }
        false
    }

    /// Frees the 4-tuple of a closed socket whose process has not yet read the error.
    fn unhash_socket(&mut self, key: Key) {
        if let Some(
            socket @ Socket {
                owner: Owner::Stream(stream),
                ..
            },
        ) = self.sockets.remove(&key)
        {
            let unique_key = (0, SocketAddrV4::new((stream.0 as u32).into(), 0));
            self.ready[socket.engine].push_back(unique_key);
            self.streams.insert(stream, unique_key);
            self.sockets.insert(unique_key, socket);
        }
    }

    pub fn handle_timers(&mut self, now: Nanos, nic: &mut Nic) {
        while let Some(&(_, key)) = self.timers.first().filter(|&&(time, _)| time <= now) {
            self.update_socket(key, |socket| socket.connection.handle_timer(now, nic));
        }
    }

    /// Connects from the first of `ports` that gives an unused 4-tuple.
    pub fn connect(
        &mut self,
        now: Nanos,
        (stream, engine): (StreamId, usize),
        remote: SocketAddrV4,
        ports: impl Iterator<Item = u16>,
        nic: &mut Nic,
    ) {
        let key = (ports.map(|port| (port, remote)))
            .find(|key| !self.sockets.contains_key(key))
            .expect("the ports are infinite");
        self.insert_socket(now, key, Owner::Stream(stream), engine);
        self.streams.insert(stream, key);
        self.update_socket(key, |socket| socket.connection.connect(now, nic));
    }

    pub fn finish_accept(
        &mut self,
        now: Nanos,
        local_port: u16,
        remote: SocketAddrV4,
        stream: Option<StreamId>,
        nic: &mut Nic,
    ) {
        let key = (local_port, remote);
        self.streams.extend(stream.map(|stream| (stream, key)));
        self.update_socket(key, |socket| match stream {
            Some(stream) => socket.owner = Owner::Stream(stream),
            None => socket.connection.reset(now, nic),
        });
    }

    pub fn write(&mut self, now: Nanos, stream: StreamId, bytes: &[u8], nic: &mut Nic) -> usize {
        let Some(&key) = self.streams.get(&stream) else {
            return 0;
        };
        let length = self.update_socket(key, |socket| {
            let length = socket.connection.write(now, bytes, nic);
            socket.is_blocked = length < bytes.len();
            length
        });
        length.expect("a stream has a socket")
    }

    pub fn close(&mut self, now: Nanos, stream: StreamId, mode: CloseMode, nic: &mut Nic) {
        if let Some(key) = self.streams.remove(&stream) {
            self.update_socket(key, |socket| {
                socket.owner = Owner::Orphan;
                let connection = &mut socket.connection;
                connection.withdraw_syn(now, nic);
                match mode {
                    CloseMode::Orderly => connection.close(now, nic),
                    CloseMode::Reset => connection.reset(now, nic),
                    CloseMode::Silent => connection.state = State::Closed,
                }
            });
        }
    }

    pub fn transfer(&mut self, stream: StreamId, engine: usize) {
        if let Some(&key) = self.streams.get(&stream) {
            self.update_socket(key, |socket| {
                socket.engine = engine;
                socket.is_blocked = true;
                socket.is_ready = false;
            });
        }
    }

    /// Returns the next event of the sockets that `engine` owns.
    pub fn poll_event(&mut self, now: Nanos, engine: usize, nic: &mut Nic) -> Option<StreamEvent> {
        loop {
            let key = self.ready[engine].pop_front()?;
            let has_ipsec_policy = self.has_ipsec_policy;
            let event = self.update_socket(key, |socket| {
                if socket.engine != engine {
                    return None;
                }
                socket.is_ready = false;
                if !socket.has_event() {
                    return None;
                }
                let connection = &mut socket.connection;
                let parameters = TcpParameters {
                    has_ipsec_policy,
                    ..connection.get_parameters()
                };
                let Owner::Stream(stream) = socket.owner else {
                    socket.owner = Owner::Orphan;
                    return Some(StreamEvent::Accepted {
                        parameters,
                        remote: key.1,
                    });
                };
                Some(
                    if std::mem::take(&mut socket.is_connecting)
                        && connection.state == State::Established
                    {
                        StreamEvent::Connected(stream, parameters)
                    } else if socket.is_blocked && connection.is_writable() {
                        socket.is_blocked = false;
                        StreamEvent::Writable(stream)
                    } else if connection.has_data() {
                        StreamEvent::Data(stream, connection.read(now, nic))
                    } else {
                        let refused = connection.state == State::Refused;
                        StreamEvent::Closed { stream, refused }
                    },
                )
            });
            if let Some(event) = event.flatten() {
                if let StreamEvent::Closed { stream, .. } = event {
                    self.close(now, stream, CloseMode::Orderly, nic);
                }
                return Some(event);
            }
        }
    }
}
