//! First messages between hosts that stall, over a network with queues and loss.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use super::*;
use crate::{MILLISECOND, SECOND};

/// Only this source address is translated in framed packets too.
const NAT_IP: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 9);

enum Input {
    Packet(Vec<u8>),
    /// The initiator's stream, and its address.
    Accepted(StreamId, SocketAddr),
    Connected(StreamId, u16),
    /// The initiator's stream, and its next bytes or its end.
    Stream(StreamId, Option<Vec<u8>>),
}

/// Side 0 dials. The kernels lose nothing, and connect while their processes stall.
struct Hosts {
    engines: [Engine; 2],
    random: fastrand::Rng,
    rtt_ns: Nanos,
    /// The initiator's address, as the responder sees it.
    source_ip: IpAddr,
    /// By side, and then by the time of arrival and the order of transmission.
    inputs: [BTreeMap<(Nanos, u64), Input>; 2],
    input_count: u64,
    /// The initiator's and the responder's identifier of each connection.
    streams: Vec<[StreamId; 2]>,
    resume_times: [Nanos; 2],
}

impl Hosts {
    fn queue_input(&mut self, side: usize, time: Nanos, input: Input) {
        self.input_count += 1;
        self.inputs[side].insert((time, self.input_count), input);
    }

    fn convert_stream(&self, side: usize, stream: StreamId, to_side: usize) -> Option<StreamId> {
        let ends = self.streams.iter().find(|ends| ends[side] == stream);
        ends.map(|ends| ends[to_side])
            .or((side == 0 && to_side == 0).then_some(stream))
    }

    fn read_inputs(&mut self, now: Nanos, side: usize) {
        let create_parameters = |port, rtt_ns| TcpParameters {
            rtt_ns,
            ..TcpParameters::new_unrestricted(port)
        };
        while let Some(entry) =
            (self.inputs[side].first_entry()).filter(|entry| entry.key().0 <= now)
        {
            match entry.remove() {
                Input::Packet(packet) => self.engines[side].handle_packet(now, &packet, true),
                Input::Accepted(stream, source) => {
                    let parameters = create_parameters(7000, self.rtt_ns);
                    let accepted = self.engines[1].accept_stream(now, source, parameters);
                    self.streams.push([stream, accepted.unwrap()]);
                }
                Input::Connected(stream, port) => {
                    let parameters = create_parameters(port, self.rtt_ns);
                    self.engines[0].handle_stream_connected(now, stream, parameters);
                }
                Input::Stream(stream, bytes) => match (self.convert_stream(0, stream, side), bytes)
                {
                    (Some(id), Some(bytes)) => {
                        self.engines[side].handle_stream_data(now, id, &bytes)
                    }
                    (Some(id), None) => self.engines[side].handle_stream_closed(now, id, false),
                    (None, _) => {}
                },
            }
        }
    }

    fn run_pass(&mut self, now: Nanos, side: usize) {
        self.read_inputs(now, side);
        let (engine, mut output) = (&mut self.engines[side], Packets::default());
        engine.handle_timers(now);
        while engine.poll_event(now).is_some() {}
        engine.transmit(now, &mut output);
        let arrival = now + self.rtt_ns / 2;
        for mut packet in output.0 {
            if self.source_ip == NAT_IP {
                // The source address of side 0, and the destination address of side 1.
                packet[15 + 4 * side] = [NAT_IP.octets()[3], 1][side];
            }
            if self.random.u32(..100) > 0 {
                self.queue_input(1 - side, arrival, Input::Packet(packet));
            }
        }
        let mut writes = Vec::from_iter(output.1.into_iter().map(|(id, bytes)| (id, Some(bytes))));
        while let Some(action) = self.engines[side].poll_action() {
            match action {
                Action::Connect {
                    stream, local_port, ..
                } if side == 0 => {
                    let source = SocketAddr::new(self.source_ip, local_port.unwrap_or(50_000));
                    self.queue_input(
                        0,
                        now + self.rtt_ns,
                        Input::Connected(stream, source.port()),
                    );
                    self.queue_input(1, arrival + self.rtt_ns, Input::Accepted(stream, source));
                }
                Action::Close { stream, mode } if mode != CloseMode::Silent => {
                    writes.push((stream, None))
                }
                _ => {}
            }
        }
        for (stream, bytes) in writes {
            if let Some(stream) = self.convert_stream(side, stream, 0) {
                self.queue_input(1 - side, arrival, Input::Stream(stream, bytes));
            }
        }
    }
}

/// Returns in how many of 300 runs the initiator falls back. For 3 s, each process stalls for 100 to 400 ms
/// about twice a second. 1% of the framed packets are lost.
fn count_fallbacks(rtt_ms: u64, source_ip: IpAddr) -> usize {
    let falls_back = |&seed: &u64| {
        let mut hosts = Hosts {
            engines: [0, 1].map(|side| {
                let config = Config {
                    dial_ports: Vec::from_iter(40_000..40_032),
                    ..Config::clone(&create_engine(side, 2 * seed + side as u64 + 1, 0).config)
                };
                Engine::create_group(config, 0).remove(0)
            }),
            random: fastrand::Rng::with_seed(seed),
            rtt_ns: rtt_ms * MILLISECOND,
            source_ip,
            inputs: Default::default(),
            input_count: 0,
            streams: Vec::new(),
            resume_times: [0; 2],
        };
        let (start, destination) = (hosts.engines[0].get_ready_time(), get_address(1).into());
        let options = SendOptions {
            tag: 0,
            timeout_ns: 10 * SECOND,
        };
        (hosts.engines[0].send(start, destination, b"first"[..].into(), options)).unwrap();
        for now in (start..start + 5 * SECOND).step_by(MILLISECOND as usize) {
            for side in 0..2 {
                if now >= hosts.resume_times[side] {
                    hosts.run_pass(now, side);
                    if now < start + 3 * SECOND && hosts.random.u32(..250) == 0 {
                        hosts.resume_times[side] = now + hosts.random.u64(100..400) * MILLISECOND;
                    }
                }
            }
        }
        let counters = hosts.engines[0].get_counters();
        assert_eq!(counters.messages_confirmed, 1, "seed = {seed}");
        counters.fallbacks > 0
    };
    (0..300).filter(falls_back).count()
}

#[test]
fn stalls_during_a_handshake_cause_no_fallback_of_a_nearby_peer() {
    let counts = [2, 10].map(|rtt_ms| count_fallbacks(rtt_ms, get_address(0).ip()));
    assert_eq!(counts, [0, 0]);
}

#[test]
fn stalls_on_a_network_that_is_slower_than_the_timeouts_cause_no_fallback() {
    let counts = [100, 150].map(|rtt_ms| count_fallbacks(rtt_ms, get_address(0).ip()));
    assert_eq!(counts, [0, 0]);
}

#[test]
fn late_hello_suggests_a_proxy_only_if_the_addresses_differ() {
    assert_eq!(count_fallbacks(60, get_address(0).ip()), 0);
    // No framed packet has this source, so each of these runs must deliver its message on a stream.
    assert_eq!(count_fallbacks(30, get_address(5).ip()), 300);
}

#[test]
fn stalls_during_a_handshake_cause_no_fallback_of_a_distant_peer() {
    let count = count_fallbacks(30, get_address(0).ip());
    assert_eq!(
        count, 0,
        "see journal/bugs/stalls-cause-distant-fallback.md"
    );
}

#[test]
#[should_panic(expected = "journal/bugs/stalls-cause-distant-fallback.md")]
fn stalls_during_a_handshake_cause_no_fallback_behind_nat() {
    let count = count_fallbacks(30, NAT_IP.into());
    assert!(count < 200, "{count} fallbacks exceed the known rate");
    assert_eq!(
        count, 0,
        "see journal/bugs/stalls-cause-distant-fallback.md"
    );
}
