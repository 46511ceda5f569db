//! Engines joined by a network that carries framed packets and kernel TCP, with a round trip and a link rate.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use tframe_proto::{
    Action, CloseMode, Config, Destination, Engine, Event, Nanos, Output, Packet, SendOptions,
    StreamId, TcpParameters, format_default_name,
};

use crate::network::{MICROSECOND, MILLISECOND, Outcome, get_address};

const MIN_PASS_INTERVAL_NS: Nanos = 5 * MICROSECOND;
const LAST_DESTINATION_BYTE_OFFSET: usize = 19;
pub const PROXY_HOST: u8 = 201;

#[derive(Default)]
struct Transmissions {
    packets: Vec<Vec<u8>>,
    writes: Vec<(StreamId, Vec<u8>)>,
}

impl Output for Transmissions {
    fn has_capacity(&mut self) -> bool {
        true
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        (self.packets).push([packet.headers, packet.payload.as_slice()].concat());
    }

    fn write_stream(&mut self, stream: StreamId, bytes: &[u8]) -> usize {
        self.writes.push((stream, bytes.to_vec()));
        bytes.len()
    }
}

/// The index of a process, and its identifier for a connection.
type StreamEnd = (usize, StreamId);

enum Input {
    Packet(Vec<u8>),
    /// The answer to a SYN, with the dial's remote address and local port.
    SynAnswer(StreamId, SocketAddr, u16),
    /// The initiator's end, and its address.
    Accepted(StreamEnd, SocketAddr),
    /// The sending end, and its next bytes or its close.
    Stream(StreamEnd, Option<Vec<u8>>),
}

pub struct Process {
    pub engine: Engine,
    pub events: Vec<Event>,
    /// It runs no pass before this time. `Nanos::MAX` means that it has exited.
    pub resume_time: Nanos,
    /// Whether a firewall drops the framed packets from it and to it.
    pub is_framing_blocked: bool,
    address: SocketAddr,
    /// By the time of arrival and the order of transmission.
    inputs: BTreeMap<(Nanos, u64), Input>,
    /// When its link has transmitted all earlier packets.
    link_idle_time: Nanos,
}

#[derive(Default)]
pub struct FramedNetwork {
    pub now: Nanos,
    pub processes: Vec<Process>,
    pub rtt_ns: Nanos,
    /// The rate at which each process's framed packets leave an unbounded queue. `None` is unlimited.
    pub link_mbps: Option<u64>,
    /// The processes to which a TCP proxy on `PROXY_HOST` leads connections, in rotation.
    pub proxy_backends: Vec<usize>,
    /// The dials that have neither been answered nor withdrawn.
    open_dials: Vec<StreamEnd>,
    /// For each initiator's end, the process that it has reached.
    responders: BTreeMap<StreamEnd, usize>,
    /// For each end of an accepted connection, the other end.
    other_ends: BTreeMap<StreamEnd, StreamEnd>,
    input_count: u64,
    last_tag: u64,
}

impl FramedNetwork {
    pub fn new(rtt_ns: Nanos) -> Self {
        Self {
            rtt_ns,
            ..Self::default()
        }
    }

    /// Starts a process and waits until it is ready. An empty `name` selects the default one.
    pub fn start_process(
        &mut self,
        name: &str,
        host: u8,
        edit_config: impl FnOnce(&mut Config),
    ) -> usize {
        let (index, address) = (self.processes.len(), get_address(host));
        let incarnation = index as u64 + 1;
        let name = match name {
            "" => format_default_name(address, incarnation),
            name => name.to_owned(),
        };
        let mut config = Config::new(name, address, incarnation, incarnation);
        config.boot_id = host.into();
        config.dial_ports = Vec::from_iter(40_000..40_008);
        config.has_separate_link = true;
        edit_config(&mut config);
        let engine = Engine::create_group(config, self.now).remove(0);
        let start_delay_ns = engine.get_ready_time() - self.now;
        self.processes.push(Process {
            engine,
            events: Vec::new(),
            resume_time: 0,
            is_framing_blocked: false,
            address,
            inputs: BTreeMap::new(),
            link_idle_time: 0,
        });
        self.run_for(start_delay_ns);
        index
    }

    /// Drains a process, which then exits.
    pub fn drain_process(&mut self, index: usize, timeout_ns: Nanos) {
        (self.processes[index].engine).shut_down(self.now, self.now + timeout_ns);
        while !self.processes[index].engine.is_closed() {
            self.run_for(MILLISECOND);
        }
        self.processes[index].resume_time = Nanos::MAX;
    }

    /// Submits a message to the address of `host`, and returns its tag.
    pub fn start_send(&mut self, sender: usize, host: u8, data: &[u8], timeout_ns: Nanos) -> u64 {
        self.last_tag += 1;
        let (tag, destination) = (self.last_tag, Destination::Address(get_address(host)));
        let options = SendOptions { tag, timeout_ns };
        (self.processes[sender].engine)
            .send(self.now, destination, data.into(), options)
            .expect("the send budget must have capacity");
        tag
    }

    /// Removes the events of a process, and returns the tag and the outcome of each send among them.
    pub fn take_outcomes(&mut self, sender: usize) -> Vec<(u64, Outcome)> {
        let events = self.processes[sender].events.drain(..);
        Vec::from_iter(events.filter_map(|event| match event {
            Event::Confirmed { tag, .. } => Some((tag, Ok(()))),
            Event::Failed { tag, reason, .. } => Some((tag, Err(reason))),
            _ => None,
        }))
    }

    /// Sends a short message and waits for its outcome. It discards the outcomes of other sends.
    pub fn send_message(&mut self, sender: usize, host: u8, timeout_ns: Nanos) -> Outcome {
        let expected_tag = self.start_send(sender, host, b"data", timeout_ns);
        loop {
            self.run_for(MILLISECOND);
            let mut outcomes = self.take_outcomes(sender).into_iter();
            if let Some((_, outcome)) = outcomes.find(|(tag, _)| *tag == expected_tag) {
                return outcome;
            }
        }
    }

    pub fn run_for(&mut self, duration_ns: Nanos) {
        let end = self.now + duration_ns;
        while self.now < end {
            for index in 0..self.processes.len() {
                if self.processes[index].resume_time <= self.now {
                    self.read_inputs(index);
                    self.run_pass(index);
                }
            }
            let wake_times = self.processes.iter().map(|process| {
                let arrival = process.inputs.keys().next().map_or(end, |key| key.0);
                (process.engine.get_next_deadline().min(arrival)).max(process.resume_time)
            });
            self.now = (wake_times.fold(end, Nanos::min)).max(self.now + MIN_PASS_INTERVAL_NS);
        }
    }

    fn find_listener(&self, host: u8) -> Option<usize> {
        (self.processes.iter()).rposition(|process| {
            process.address == get_address(host) && process.resume_time != Nanos::MAX
        })
    }

    fn queue_input(&mut self, index: usize, delay_ns: Nanos, input: Input) {
        self.input_count += 1;
        (self.processes[index].inputs).insert((self.now + delay_ns, self.input_count), input);
    }

    fn create_parameters(&self, port: u16) -> TcpParameters {
        TcpParameters {
            rtt_ns: self.rtt_ns,
            ..TcpParameters::new_unrestricted(port)
        }
    }

    fn read_inputs(&mut self, index: usize) {
        let now = self.now;
        while let Some(entry) =
            (self.processes[index].inputs.first_entry()).filter(|entry| entry.key().0 <= now)
        {
            match entry.remove() {
                Input::Packet(packet) => {
                    (self.processes[index].engine).handle_packet(now, &packet, true);
                }
                Input::SynAnswer(stream, remote, port) => {
                    self.complete_dial((index, stream), remote, port);
                }
                Input::Accepted(initiator, source) => {
                    let parameters = self.create_parameters(self.processes[index].address.port());
                    let engine = &mut self.processes[index].engine;
                    let stream = engine.accept_stream(now, source, parameters);
                    let responder = (index, stream.expect("the listener must accept"));
                    (self.other_ends).extend([(initiator, responder), (responder, initiator)]);
                }
                Input::Stream(sender, bytes) => {
                    let (stream, engine) = (
                        self.other_ends[&sender].1,
                        &mut self.processes[index].engine,
                    );
                    match bytes {
                        Some(bytes) => engine.handle_stream_data(now, stream, &bytes),
                        None => engine.handle_stream_closed(now, stream, false),
                    }
                }
            }
        }
    }

    fn complete_dial(&mut self, initiator: StreamEnd, remote: SocketAddr, port: u16) {
        if (self.open_dials.extract_if(.., |dial| *dial == initiator)).count() == 0 {
            return;
        }
        let (index, stream) = initiator;
        let (responder, source) = if remote == get_address(PROXY_HOST) {
            self.proxy_backends.rotate_left(1);
            (self.proxy_backends.last().copied(), remote)
        } else {
            let host = (1..=u8::MAX).find(|&host| get_address(host) == remote);
            let responder = host.and_then(|host| self.find_listener(host));
            (responder, self.processes[index].address)
        };
        let parameters = self.create_parameters(port);
        let engine = &mut self.processes[index].engine;
        let Some(responder) = responder else {
            return engine.handle_stream_closed(self.now, stream, true);
        };
        engine.handle_stream_connected(self.now, stream, parameters);
        self.responders.insert(initiator, responder);
        let input = Input::Accepted(initiator, SocketAddr::new(source.ip(), port));
        self.queue_input(responder, self.rtt_ns / 2, input);
    }

    fn run_pass(&mut self, index: usize) {
        let (now, process) = (self.now, &mut self.processes[index]);
        let mut output = Transmissions::default();
        process.engine.handle_timers(now);
        let events = std::iter::from_fn(|| process.engine.poll_event(now));
        (process.events).extend(events.filter(|event| !matches!(event, Event::Message(_))));
        process.engine.transmit(now, &mut output);
        for packet in output.packets {
            self.forward_packet(index, packet);
        }
        for (stream, bytes) in output.writes {
            self.write_stream((index, stream), Some(bytes));
        }
        while let Some(action) = self.processes[index].engine.poll_action() {
            match action {
                Action::Connect {
                    stream,
                    remote,
                    local_port,
                    ..
                } => {
                    let port = local_port.unwrap_or(50_000 + stream.0 as u16 % 10_000);
                    self.open_dials.push((index, stream));
                    self.queue_input(index, self.rtt_ns, Input::SynAnswer(stream, remote, port));
                }
                Action::Close { stream, mode } => {
                    self.open_dials.retain(|dial| *dial != (index, stream));
                    if mode != CloseMode::Silent {
                        self.write_stream((index, stream), None);
                    }
                }
                _ => {}
            }
        }
    }

    fn forward_packet(&mut self, sender: usize, packet: Vec<u8>) {
        let Some(receiver) = self.find_listener(packet[LAST_DESTINATION_BYTE_OFFSET]) else {
            return;
        };
        if self.processes[sender].is_framing_blocked || self.processes[receiver].is_framing_blocked
        {
            return;
        }
        let transmission_ns = (self.link_mbps).map_or(0, |mbps| 8000 * packet.len() as u64 / mbps);
        let idle_time = &mut self.processes[sender].link_idle_time;
        *idle_time = self.now.max(*idle_time) + transmission_ns;
        let delay_ns = *idle_time - self.now + self.rtt_ns / 2;
        self.queue_input(receiver, delay_ns, Input::Packet(packet));
    }

    fn write_stream(&mut self, sender: StreamEnd, bytes: Option<Vec<u8>>) {
        let receiver = (self.responders.get(&sender).copied())
            .or_else(|| Some(self.other_ends.get(&sender)?.0));
        if let Some(receiver) = receiver {
            self.queue_input(receiver, self.rtt_ns / 2, Input::Stream(sender, bytes));
        }
    }
}
