//! Two engines joined by a lossless wire. The fault simulator in `tframe-lab` covers networks.

mod admission;
mod awaited_calls;
mod cancellation;
mod cancellation_order;
mod claims;
mod credentials;
mod dead_callers;
mod deadlines;
mod drain_waits;
mod early_bind;
mod fast_path;
mod forged_headers;
mod frame_cost;
mod full_device;
mod fuzz;
mod handler;
mod handshake;
mod held;
mod lease;
mod limits;
mod messages;
mod open_work;
mod overload;
mod receipts;
mod repath;
mod replies;
mod sealing;
mod shutdown;
mod sparse_pairs;
mod stalling_hosts;

use std::net::SocketAddr;

use crate::{
    Action, CloseMode, Config, Destination, Engine, Event, MICROSECOND, Nanos, Output, Packet,
    SendOptions, StreamId, TcpParameters,
};

/// Sent packets, written bytes, and whether the device is full.
#[derive(Default)]
struct Packets(Vec<Vec<u8>>, Vec<(StreamId, Vec<u8>)>, bool);

impl Output for Packets {
    fn has_capacity(&mut self) -> bool {
        !self.2
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        self.0
            .push([packet.headers, packet.payload.as_slice()].concat());
    }

    fn write_stream(&mut self, stream: StreamId, bytes: &[u8]) -> usize {
        self.1.push((stream, bytes.to_vec()));
        bytes.len()
    }
}

fn get_address(side: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1 + side as u8], 7000))
}

fn create_engine(side: usize, incarnation: u64, now: Nanos) -> Engine {
    let mut config = Config::new(
        format!("side{side}"),
        get_address(side),
        incarnation,
        incarnation,
    );
    config.dial_ports = vec![40_000, 40_001, 40_002, 40_003];
    config.has_separate_link = true;
    Engine::create_group(config, now).remove(0)
}

/// Returns bytes that depend on `tag` and on their offset.
fn create_payload(tag: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(tag).fill(&mut bytes);
    bytes
}

/// Returns a `forward` function for [`Pair::run_with`].
fn drop_packets_of(side: u8) -> impl Fn(Vec<u8>) -> Vec<Vec<u8>> {
    const LAST_SOURCE_BYTE_OFFSET: usize = 15;
    move |packet| Vec::from_iter((packet[LAST_SOURCE_BYTE_OFFSET] != 1 + side).then_some(packet))
}

struct Pair {
    now: Nanos,
    engines: [Engine; 2],
    events: [Vec<Event>; 2],
    /// The side and the identifier of both ends of each connection, in both orders.
    connections: Vec<[(usize, StreamId); 2]>,
    /// Whether connection attempts get no answer.
    is_disconnected: bool,
    is_device_full: [bool; 2],
    /// If present, gets the side and the bytes of each write to a stream.
    stream_capture: Option<Vec<(usize, Vec<u8>)>>,
    /// Whether a dequeue sends no receipt.
    defers_receipts: bool,
}

impl Pair {
    fn new() -> Self {
        let engines = [create_engine(0, 1, 0), create_engine(1, 2, 0)];
        Self {
            now: engines[0].get_ready_time(),
            engines,
            connections: Vec::new(),
            is_disconnected: false,
            is_device_full: [false; 2],
            stream_capture: None,
            defers_receipts: false,
            events: [Vec::new(), Vec::new()],
        }
    }

    /// Sends `create_payload(tag, length)` from side 0 to `side`.
    fn send_to(&mut self, side: usize, tag: u64, length: usize) {
        let options = SendOptions {
            tag,
            ..SendOptions::default()
        };
        self.engines[0]
            .send(
                self.now,
                Destination::Address(get_address(side)),
                create_payload(tag, length)[..].into(),
                options,
            )
            .unwrap();
    }

    /// Runs for `duration`. `forward` turns each packet into the packets that arrive.
    fn run_with(&mut self, duration: Nanos, mut forward: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>) {
        let end = self.now + duration;
        while self.now < end {
            for side in 0..2 {
                let (engine, mut packets) = (&mut self.engines[side], Packets::default());
                packets.2 = self.is_device_full[side];
                engine.handle_timers(self.now);
                self.events[side].extend(std::iter::from_fn(|| match self.defers_receipts {
                    true => engine.poll_event_deferred(self.now),
                    false => engine.poll_event(self.now),
                }));
                engine.transmit(self.now, &mut packets);
                self.run_streams(side, packets.1);
                packets.0.retain(|_| !packets.2);
                for packet in packets.0.into_iter().flat_map(&mut forward) {
                    self.engines[1 - side].handle_packet(self.now, &packet, true);
                }
            }
            let deadline = self
                .engines
                .iter()
                .map(Engine::get_next_deadline)
                .min()
                .unwrap();
            self.now = deadline.min(end).max(self.now + 5 * MICROSECOND);
        }
    }

    /// Delivers what `side` has written to its streams, and carries out its actions.
    fn run_streams(&mut self, side: usize, writes: Vec<(StreamId, Vec<u8>)>) {
        for (stream, bytes) in writes {
            if let Some(capture) = &mut self.stream_capture {
                capture.push((side, bytes.clone()));
            }
            if let Some((other_side, other)) = self.find_other_end(side, stream) {
                self.engines[other_side].handle_stream_data(self.now, other, &bytes);
            }
        }
        while let Some(action) = self.engines[side].poll_action() {
            self.run_action(side, action);
        }
    }

    fn find_other_end(&self, side: usize, stream: StreamId) -> Option<(usize, StreamId)> {
        Some(
            self.connections
                .iter()
                .rfind(|ends| ends[0] == (side, stream))?[1],
        )
    }

    fn run_action(&mut self, side: usize, action: Action) {
        match action {
            _ if self.is_disconnected => {}
            Action::Connect {
                stream,
                remote,
                local_port,
                ..
            } => {
                let Some(other_side) = (0..2).find(|&other| remote == get_address(other)) else {
                    return;
                };
                let new_port = 50_000 + stream.0 as u16 % 10_000;
                let source =
                    SocketAddr::new(get_address(side).ip(), local_port.unwrap_or(new_port));
                let accepted = self.engines[other_side].accept_stream(
                    self.now,
                    source,
                    TcpParameters::new_unrestricted(remote.port()),
                );
                let ends = [(side, stream), (other_side, accepted.unwrap())];
                self.connections.extend([ends, [ends[1], ends[0]]]);
                self.engines[side].handle_stream_connected(
                    self.now,
                    stream,
                    TcpParameters::new_unrestricted(source.port()),
                );
            }
            Action::Close { stream, mode } if mode != CloseMode::Silent => {
                if let Some((other_side, other)) = self.find_other_end(side, stream) {
                    self.engines[other_side].handle_stream_closed(self.now, other, false);
                }
            }
            _ => {}
        }
    }

    fn run(&mut self, duration: Nanos) {
        self.run_with(duration, |packet| vec![packet]);
    }

    /// Runs for `duration` with a link that carries no packet and no connection attempt.
    fn run_disconnected(&mut self, duration: Nanos) {
        self.is_disconnected = true;
        self.run_with(duration, |_| Vec::new());
        self.is_disconnected = false;
    }

    fn list_payloads(&self, side: usize) -> Vec<&[u8]> {
        self.events[side]
            .iter()
            .filter_map(|event| {
                if let Event::Message(message) = event {
                    Some(&message.data[..])
                } else {
                    None
                }
            })
            .collect()
    }

    fn list_confirmed_tags(&self) -> Vec<u64> {
        self.events[0]
            .iter()
            .filter_map(|event| {
                if let Event::Confirmed { tag, .. } = event {
                    Some(*tag)
                } else {
                    None
                }
            })
            .collect()
    }
}
