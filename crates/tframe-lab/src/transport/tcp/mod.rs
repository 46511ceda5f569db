//! The `tcp` and `tcp-tuned` baselines: kernel TCP under edge-triggered epoll.

mod framing;
mod tuning;

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustc_hash::FxHashMap;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use socket2::{Domain, Socket, Type};
use tframe_io::{defer_port_selection, get_tcp_byte_counts};

use self::framing::{FrameKind, Header, Hello, Reader, Writer};
use self::tuning::{SHORT_CHANNEL, Tuning};
use super::baseline::{RouteTable, check_admission, wait_until_readable};
use super::calls::CallTable;
use super::{
    Event, MessageKind, Payload, RequestId, RequestSource, SendError, Transport, TransportConfig,
    TransportStats,
};

const READ_BYTES: usize = 64 << 10;
const EPOLL_BATCH: usize = 64;

/// What an epoll registration stands for.
#[derive(Clone, Copy)]
enum Source {
    Listener,
    Inbox,
    /// An accepted connection whose hello has not arrived.
    Unidentified(DefaultKey),
    Channel(DefaultKey, usize),
}

/// One connection of a pair.
#[derive(Default)]
struct Channel {
    /// The socket and its key in `sources`. `None` until the peer's connection has been accepted.
    socket: Option<(Socket, DefaultKey)>,
    /// The peer's host index.
    source: u32,
    reader: Reader,
    writer: Writer,
    is_established: bool,
    is_writable: bool,
    /// The peer has closed: read to the end, because no further edge follows.
    is_closing: bool,
    is_in_read_queue: bool,
}

/// The connections to one peer.
struct Pair {
    id: u64,
    address: SocketAddr,
    channels: Vec<Channel>,
}

/// Passes accepted connections to the core that owns their pair.
struct Inbox {
    sender: mpsc::Sender<(Socket, Hello)>,
    eventfd: OwnedFd,
}

struct TcpTransport {
    tuning: Tuning,
    host_index: u32,
    address: SocketAddr,
    advertised_address: SocketAddr,
    epoll: OwnedFd,
    /// Only the first core accepts.
    listener: Option<Socket>,
    core_index: usize,
    inboxes: Arc<[Inbox]>,
    receiver: mpsc::Receiver<(Socket, Hello)>,
    sources: SlotMap<DefaultKey, Source>,
    unidentified: SlotMap<DefaultKey, Socket>,
    pairs: SlotMap<DefaultKey, Pair>,
    accepted_pairs: FxHashMap<u64, DefaultKey>,
    next_pair_id: u64,
    routes: RouteTable,
    calls: CallTable,
    /// Pairs with input, and with output, by channel index.
    read_queues: [Vec<DefaultKey>; 2],
    write_queues: [Vec<DefaultKey>; 2],
    broken_pairs: Vec<DefaultKey>,
    scratch: Vec<u8>,
    now: Instant,
}

pub(super) fn open(config: &TransportConfig) -> anyhow::Result<Vec<Box<dyn Transport>>> {
    let mut listener = Some(
        listen(config.address)
            .with_context(|| format!("cannot listen on TCP address {}", config.address))?,
    );
    let (mut inboxes, mut receivers) = (Vec::new(), Vec::new());
    for _ in 0..config.core_count {
        let (sender, receiver) = mpsc::channel();
        let eventfd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        inboxes.push(Inbox { sender, eventfd });
        receivers.push(receiver);
    }
    let inboxes: Arc<[Inbox]> = inboxes.into();
    let mut transports: Vec<Box<dyn Transport>> = Vec::new();
    for (core_index, receiver) in receivers.into_iter().enumerate() {
        let mut transport = TcpTransport {
            tuning: Tuning::new(config),
            host_index: config.host_index,
            address: config.address,
            advertised_address: config.advertised_address.unwrap_or(config.address),
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            listener: None,
            core_index,
            inboxes: inboxes.clone(),
            receiver,
            sources: SlotMap::new(),
            unidentified: SlotMap::new(),
            pairs: SlotMap::new(),
            accepted_pairs: FxHashMap::default(),
            next_pair_id: fastrand::u64(..1 << 63),
            routes: RouteTable::new(),
            calls: CallTable::new(config.timeout),
            read_queues: Default::default(),
            write_queues: Default::default(),
            broken_pairs: Vec::new(),
            scratch: Vec::with_capacity(READ_BYTES),
            now: Instant::now(),
        };
        transport.register(&inboxes[core_index].eventfd, Source::Inbox)?;
        if let Some(listener) = listener.take() {
            transport.register(&listener, Source::Listener)?;
            transport.listener = Some(listener);
        }
        transports.push(Box::new(transport));
    }
    Ok(transports)
}

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )
}

fn listen(address: SocketAddr) -> io::Result<Socket> {
    let socket = create_socket(address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(i32::MAX)?;
    Ok(socket)
}

impl TcpTransport {
    fn register(&mut self, descriptor: impl AsFd, source: Source) -> io::Result<DefaultKey> {
        let key = self.sources.insert(source);
        let mut flags = EventFlags::IN | EventFlags::RDHUP | EventFlags::ET;
        flags.set(EventFlags::OUT, matches!(source, Source::Channel(..)));
        epoll::add(
            &self.epoll,
            descriptor,
            EventData::new_u64(key.data().as_ffi()),
            flags,
        )?;
        Ok(key)
    }

    fn insert_pair(&mut self, id: u64, address: SocketAddr, is_dialled: bool) -> DefaultKey {
        let mut channels = Vec::new();
        channels.resize_with(self.tuning.get_channel_count(), Channel::default);
        for (channel, Channel { writer, .. }) in channels.iter_mut().enumerate() {
            if is_dialled {
                writer.push_hello(Hello {
                    pair_id: id,
                    channel,
                    address: self.advertised_address,
                });
            }
            writer.push_message(
                Header {
                    kind: FrameKind::HostIndex,
                    call: self.host_index,
                },
                b"".into(),
            );
        }
        let key = self.pairs.insert(Pair {
            id,
            address,
            channels,
        });
        self.routes.insert(address, key);
        key
    }

    fn find_or_dial(&mut self, peer: SocketAddr) -> Result<DefaultKey, SendError> {
        if let Some(key) = self.routes.find(self.now, peer)? {
            return Ok(key);
        }
        self.next_pair_id += 1;
        let key = self.insert_pair(self.next_pair_id, peer, true);
        for channel in 0..self.tuning.get_channel_count() {
            if self.dial(key, channel).is_err() {
                self.broken_pairs.push(key);
                return Err(SendError::Unreachable);
            }
        }
        Ok(key)
    }

    fn dial(&mut self, key: DefaultKey, channel: usize) -> io::Result<()> {
        let pair = &self.pairs[key];
        let socket = create_socket(pair.address)?;
        self.tuning.apply(&socket, channel)?;
        defer_port_selection(&socket)?;
        socket.bind(&SocketAddr::new(self.address.ip(), 0).into())?;
        match rustix::net::connect(&socket, &pair.address) {
            Ok(()) | Err(Errno::INPROGRESS) => {}
            Err(error) => return Err(error.into()),
        }
        self.attach(key, channel, socket)
    }

    fn attach(&mut self, key: DefaultKey, channel: usize, socket: Socket) -> io::Result<()> {
        let source = self.register(&socket, Source::Channel(key, channel))?;
        self.pairs[key].channels[channel].socket = Some((socket, source));
        Ok(())
    }

    fn accept_connections(&mut self) -> anyhow::Result<()> {
        while let Some(listener) = &self.listener {
            let socket = match listener.accept() {
                Ok((socket, _)) => socket,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                Err(error) => return Err(error).context("cannot accept a TCP connection"),
            };
            socket.set_nonblocking(true)?;
            let source = self.register(&socket, Source::Listener)?;
            self.sources[source] = Source::Unidentified(self.unidentified.insert(socket));
        }
        Ok(())
    }

    /// Reads the hello of an accepted connection, and passes the connection to its core.
    fn identify(
        &mut self,
        source: DefaultKey,
        key: DefaultKey,
        is_closing: bool,
    ) -> io::Result<()> {
        let mut bytes = [0; Hello::BYTES];
        let peeked = recv(&self.unidentified[key], &mut bytes, RecvFlags::PEEK);
        let is_complete = matches!(peeked, Ok((Hello::BYTES, _)));
        if !is_complete && !is_closing {
            return Ok(());
        }
        self.sources.remove(source);
        let socket = self
            .unidentified
            .remove(key)
            .expect("the socket was just read");
        epoll::delete(&self.epoll, &socket)?;
        if is_complete
            && recv(&socket, &mut bytes, RecvFlags::empty()).is_ok()
            && let Some(hello) = Hello::decode(&bytes)
            && hello.channel < self.tuning.get_channel_count()
        {
            let inbox = &self.inboxes[(hello.pair_id % self.inboxes.len() as u64) as usize];
            if inbox.sender.send((socket, hello)).is_ok() {
                rustix::io::write(&inbox.eventfd, &1u64.to_ne_bytes())?;
            }
        }
        Ok(())
    }

    fn adopt_connections(&mut self) -> io::Result<()> {
        // The counter only has to be reset; it is zero if an earlier call has already done so.
        let _ = rustix::io::read(&self.inboxes[self.core_index].eventfd, &mut [0; 8]);
        while let Ok((socket, hello)) = self.receiver.try_recv() {
            let key = match self.accepted_pairs.get(&hello.pair_id) {
                Some(&key) => key,
                None => self.insert_pair(hello.pair_id, hello.address, false),
            };
            self.accepted_pairs.insert(hello.pair_id, key);
            if self.pairs[key].channels[hello.channel].socket.is_none() {
                self.tuning.apply(&socket, hello.channel)?;
                self.attach(key, hello.channel, socket)?;
            }
        }
        Ok(())
    }

    fn note_readiness(&mut self, key: DefaultKey, index: usize, flags: EventFlags) {
        let channel = &mut self.pairs[key].channels[index];
        channel.is_closing |= has_closed(flags);
        if flags.contains(EventFlags::OUT) && !channel.is_writable {
            channel.is_writable = true;
            channel.is_established = true;
            self.write_queues[index].push(key);
        }
        if (flags.contains(EventFlags::IN) || channel.is_closing) && !channel.is_in_read_queue {
            channel.is_in_read_queue = true;
            self.read_queues[index].push(key);
        }
    }

    /// Reads a connection once. Returns whether it must be read again.
    fn read_channel(&mut self, key: DefaultKey, index: usize, events: &mut Vec<Event>) -> bool {
        let Some(pair) = self.pairs.get_mut(key) else {
            return false;
        };
        let channel = &mut pair.channels[index];
        let Some((socket, _)) = &channel.socket else {
            return false;
        };
        let connection = key.data().as_ffi();
        let result = channel
            .reader
            .read(socket, &mut self.scratch, |header, data| {
                let kind = match header.kind {
                    FrameKind::HostIndex => return channel.source = header.call,
                    FrameKind::OneWay => MessageKind::OneWay,
                    FrameKind::Request => {
                        MessageKind::Request(RequestId(RequestSource::Baseline {
                            connection,
                            call: header.call.into(),
                        }))
                    }
                    FrameKind::Reply => match self.calls.complete(connection, header.call) {
                        Some(tag) => MessageKind::Reply { tag },
                        None => return,
                    },
                };
                events.push(Event::Message {
                    source: channel.source,
                    kind,
                    data,
                });
            });
        channel.is_in_read_queue = match result {
            Ok(has_more) => has_more || channel.is_closing,
            Err(error) => {
                if error.kind() != io::ErrorKind::WouldBlock {
                    self.broken_pairs.push(key);
                }
                false
            }
        };
        channel.is_in_read_queue
    }

    fn close_broken_pairs(&mut self, events: &mut Vec<Event>) {
        while let Some(key) = self.broken_pairs.pop() {
            let Some(pair) = self.pairs.remove(key) else {
                continue;
            };
            self.routes.remove(self.now, pair.address, key);
            self.accepted_pairs.remove(&pair.id);
            self.calls.fail_connection(key.data().as_ffi(), events);
            for (_, source) in pair
                .channels
                .into_iter()
                .filter_map(|channel| channel.socket)
            {
                self.sources.remove(source);
            }
        }
    }

    /// Queues a message. `build_header` runs only if the message is accepted.
    fn enqueue(
        &mut self,
        key: DefaultKey,
        payload: Payload<'_>,
        build_header: impl FnOnce(&mut CallTable) -> Header,
    ) -> Result<(), SendError> {
        let length = payload.as_slice().len();
        let index = self.tuning.select_channel(length);
        let pair = self.pairs.get_mut(key).ok_or(SendError::Unreachable)?;
        let writer = &mut pair.channels[index].writer;
        check_admission(length, writer.get_queued_bytes())?;
        if writer.get_queued_bytes() == 0 {
            self.write_queues[index].push(key);
        }
        writer.push_message(build_header(&mut self.calls), payload);
        Ok(())
    }
}

fn has_closed(flags: EventFlags) -> bool {
    flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR)
}

impl Transport for TcpTransport {
    fn connect(&mut self, peer: SocketAddr) -> Result<(), SendError> {
        self.find_or_dial(peer).map(drop)
    }

    fn send(&mut self, peer: SocketAddr, payload: Payload<'_>, _: u64) -> Result<(), SendError> {
        let key = self.find_or_dial(peer)?;
        self.enqueue(key, payload, |_| Header {
            kind: FrameKind::OneWay,
            call: 0,
        })
    }

    fn call(&mut self, peer: SocketAddr, payload: Payload<'_>, tag: u64) -> Result<(), SendError> {
        let (key, now) = (self.find_or_dial(peer)?, self.now);
        self.enqueue(key, payload, |calls| Header {
            kind: FrameKind::Request,
            call: calls.insert(now, key.data().as_ffi(), tag),
        })
    }

    fn reply(&mut self, request: RequestId, payload: Payload<'_>, _: u64) -> Result<(), SendError> {
        let RequestSource::Baseline { connection, call } = request.0 else {
            return Err(SendError::Unreachable);
        };
        self.enqueue(KeyData::from_ffi(connection).into(), payload, |_| Header {
            kind: FrameKind::Reply,
            call: call as u32,
        })
    }

    fn flush(&mut self) -> anyhow::Result<()> {
        for (index, queue) in self.write_queues.iter_mut().enumerate() {
            for key in queue.drain(..) {
                if let Some(pair) = self.pairs.get_mut(key)
                    && let Channel {
                        socket: Some((socket, _)),
                        writer,
                        is_writable,
                        ..
                    } = &mut pair.channels[index]
                    && *is_writable
                    && let Err(error) = writer.write(socket, self.tuning.get_burst_bytes(index))
                {
                    *is_writable = false;
                    if error.kind() != io::ErrorKind::WouldBlock {
                        self.broken_pairs.push(key);
                    }
                }
            }
        }
        Ok(())
    }

    fn poll(&mut self, events: &mut Vec<Event>) -> anyhow::Result<()> {
        self.now = Instant::now();
        let mut buffer = [MaybeUninit::uninit(); EPOLL_BATCH];
        let (ready, _) = epoll::wait(&self.epoll, &mut buffer, Some(&Timespec::default()))?;
        for &epoll::Event { flags, data, .. } in &*ready {
            let source = KeyData::from_ffi(data.u64()).into();
            match self.sources.get(source) {
                Some(Source::Listener) => self.accept_connections()?,
                Some(Source::Inbox) => self.adopt_connections()?,
                Some(&Source::Unidentified(key)) => {
                    self.identify(source, key, has_closed(flags))?
                }
                Some(&Source::Channel(key, index)) => self.note_readiness(key, index, flags),
                None => {}
            }
        }
        for index in SHORT_CHANNEL..self.read_queues.len() {
            let mut queue = std::mem::take(&mut self.read_queues[index]);
            queue.retain(|&key| self.read_channel(key, index, events));
            self.read_queues[index] = queue;
        }
        self.close_broken_pairs(events);
        self.calls.expire(self.now, events);
        Ok(())
    }

    fn wait(&mut self, timeout: Duration) -> anyhow::Result<()> {
        if self.broken_pairs.is_empty() && self.read_queues.iter().all(Vec::is_empty) {
            wait_until_readable(
                &[self.epoll.as_fd()],
                self.calls.get_next_deadline(),
                timeout,
            )?;
            self.now = Instant::now();
        }
        Ok(())
    }

    fn get_stats(&mut self) -> TransportStats {
        let is_connected = |key: &DefaultKey| {
            let mut channels = self.pairs[*key].channels.iter();
            channels.all(|channel| channel.is_established && !channel.is_closing)
        };
        let mut totals = TransportStats {
            connected_peers: self.routes.list_connections().filter(is_connected).count(),
            ..TransportStats::default()
        };
        let channels = self.pairs.values().flat_map(|pair| &pair.channels);
        for (socket, _) in channels.filter_map(|channel| channel.socket.as_ref()) {
            let (sent, retransmitted) = get_tcp_byte_counts(socket).unwrap_or_default();
            totals.bytes_sent += sent;
            totals.bytes_retransmitted += retransmitted;
        }
        totals
    }
}
