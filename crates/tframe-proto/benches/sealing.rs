//! Measures what sealing adds to a call and to a tagged segment, beside the cipher alone:
//! `cargo bench -p tframe-proto --bench sealing`.
//!
//! Both ends run on one thread, without a device. The variants alternate in short slices, and each
//! figure is the median over the slices.

use std::convert::Infallible;
use std::hint::black_box;
use std::net::SocketAddr;
use std::time::Instant;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use tframe_proto::{
    Action, Config, Engine, Event, MessageKind, Nanos, Output, Packet, StreamId, TcpParameters,
};

const SLICE_COUNT: usize = 101;
const CALLS_PER_SLICE: usize = 4000;
const CALL_BYTES: usize = 600;
const LONG_BYTES: usize = 4 << 20;
/// The payload of a full sealed segment with timestamps.
const SEGMENT_BYTES: usize = 1440;
const MAC_BYTES: usize = 16;
const PASS_NS: Nanos = 5000;

/// One pass's output.
#[derive(Default)]
struct Wire {
    packet_bytes: Vec<u8>,
    packet_lengths: Vec<usize>,
    stream_bytes: Vec<u8>,
}

impl Output for Wire {
    fn has_capacity(&mut self) -> bool {
        true
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        let payload = packet.payload.as_slice();
        self.packet_bytes.extend_from_slice(packet.headers);
        self.packet_bytes.extend_from_slice(payload);
        self.packet_lengths
            .push(packet.headers.len() + payload.len());
    }

    fn write_stream(&mut self, _stream: StreamId, bytes: &[u8]) -> usize {
        self.stream_bytes.extend_from_slice(bytes);
        bytes.len()
    }
}

fn get_address(side: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1 + side as u8], 7000))
}

/// A caller and a replier.
struct Pair {
    now: Nanos,
    engines: [Engine; 2],
    /// Both ends of their only connection.
    streams: [StreamId; 2],
}

impl Pair {
    fn new(is_sealed: bool) -> Self {
        let issuer = tframe_tls::Issuer::new(tframe_tls::KeyType::P256);
        let engines = [0, 1].map(|side| {
            let seed = side as u64 + 1;
            let mut config = Config::new(side.to_string(), get_address(side), seed, seed);
            (config.dial_ports, config.has_separate_link) = (vec![40_000], true);
            config.authenticator =
                is_sealed.then(|| issuer.create_fleet_authenticator(Default::default()) as _);
            Engine::create_group(config, 0).remove(0)
        });
        Self {
            now: engines[0].get_ready_time(),
            engines,
            streams: [StreamId(0); 2],
        }
    }

    /// Calls the replier, and returns after the reply, which has at most `CALL_BYTES`.
    fn complete_call(&mut self, request: &Bytes, wire: &mut Wire) {
        let (destination, options) = (get_address(1).into(), Default::default());
        (self.engines[0].call(self.now, destination, request.into(), options)).unwrap();
        for side in [0, 1].into_iter().cycle() {
            self.now += PASS_NS;
            let engine = &mut self.engines[side];
            engine.handle_timers(self.now);
            while let Some(event) = engine.poll_event(self.now) {
                match event {
                    Event::Message(reply) if matches!(reply.kind, MessageKind::Reply { .. }) => {
                        return assert!(reply.data == request[..CALL_BYTES]);
                    }
                    Event::Message(message) => {
                        assert_eq!(message.data.len(), request.len());
                        let reply = message.data[..CALL_BYTES].into();
                        engine.reply(self.now, message.id, reply, options).unwrap();
                    }
                    Event::Failed { reason, .. } => panic!("a call failed: {reason:?}"),
                    _ => {}
                }
            }
            engine.transmit(self.now, wire);
            self.deliver_output(side, wire);
        }
    }

    fn deliver_output(&mut self, side: usize, wire: &mut Wire) {
        let (now, peer) = (self.now, &mut self.engines[1 - side]);
        if !wire.stream_bytes.is_empty() {
            peer.handle_stream_data(now, self.streams[1 - side], &wire.stream_bytes);
            wire.stream_bytes.clear();
        }
        let mut rest = &wire.packet_bytes[..];
        let packets = (wire.packet_lengths.drain(..))
            .map(|length| (rest.split_off(..length).unwrap(), true, now));
        peer.handle_packets(now, packets, None::<Infallible>, || now);
        wire.packet_bytes.clear();
        while let Some(action) = self.engines[side].poll_action() {
            let Action::Connect {
                stream,
                remote,
                local_port,
                ..
            } = action
            else {
                continue;
            };
            let build_parameters = |port| TcpParameters {
                has_timestamps: true,
                ..TcpParameters::new_unrestricted(port)
            };
            let source = SocketAddr::new(get_address(0).ip(), local_port.unwrap());
            let accepted =
                self.engines[1].accept_stream(now, source, build_parameters(remote.port()));
            self.streams = [stream, accepted.unwrap()];
            self.engines[0].handle_stream_connected(now, stream, build_parameters(source.port()));
        }
    }
}

/// Returns a function that runs `call_count` calls of `length` bytes.
fn prepare_calls(is_sealed: bool, length: usize, call_count: usize) -> impl FnMut() {
    let (mut pair, mut wire) = (Pair::new(is_sealed), Wire::default());
    let request = Bytes::from(vec![7; length]);
    move || (0..call_count).for_each(|_| pair.complete_call(&request, &mut wire))
}

/// Returns a function that seals and opens `unit_count` units of `length` bytes, all in the cache.
fn prepare_cipher(length: usize, unit_count: usize) -> impl FnMut() {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
    let (mut plaintext, mut unit) = (vec![7; length], Vec::new());
    move || {
        let create_nonce = || Nonce::assume_unique_for_key([2; 12]);
        for _ in 0..unit_count {
            unit.clear();
            let aad = Aad::from([3; 3]);
            (key.seal_out_of_place_append(create_nonce(), aad, &plaintext, &[], &mut unit))
                .unwrap();
            let ((ciphertext, mac), aad) = (black_box(&unit).split_at(length), Aad::from([3; 3]));
            (key.open_separate_gather(create_nonce(), aad, ciphertext, mac, &mut plaintext))
                .unwrap();
        }
    }
}

/// Prints the nanoseconds per unit of the variants with checksums, sealed, and of the cipher alone.
fn compare_variants(name: &str, unit_count: usize, mut variants: [&mut dyn FnMut(); 3]) {
    let slices = Vec::from_iter((0..SLICE_COUNT).map(|_| {
        variants.each_mut().map(|run_slice| {
            let start = Instant::now();
            run_slice();
            start.elapsed().as_nanos() as f64 / unit_count as f64
        })
    }));
    let compute_median = |get_value: fn(&[f64; 3]) -> f64| {
        let mut values = Vec::from_iter(slices.iter().map(get_value));
        *values
            .select_nth_unstable_by(SLICE_COUNT / 2, f64::total_cmp)
            .1
    };
    println!(
        "{name:<24} {:>9.0} {:>7.0} {:>6.0} {:>7.0}",
        compute_median(|times| times[0]),
        compute_median(|times| times[1]),
        compute_median(|times| times[1] - times[0]),
        compute_median(|times| times[2]),
    );
}

fn main() {
    println!("ns to send and receive   checksums  sealed  added  cipher");
    let [mut checksummed, mut sealed] =
        [false, true].map(|is_sealed| prepare_calls(is_sealed, CALL_BYTES, CALLS_PER_SLICE));
    let mut cipher = prepare_cipher(CALL_BYTES, 2 * CALLS_PER_SLICE);
    compare_variants(
        "a message of 600 bytes",
        2 * CALLS_PER_SLICE,
        [&mut checksummed, &mut sealed, &mut cipher],
    );
    let [mut checksummed, mut sealed] =
        [false, true].map(|is_sealed| prepare_calls(is_sealed, LONG_BYTES, 4));
    let segment_count = 4 * LONG_BYTES / (SEGMENT_BYTES - MAC_BYTES);
    let mut cipher = prepare_cipher(SEGMENT_BYTES - MAC_BYTES, segment_count);
    compare_variants(
        "a segment of 4 MiB",
        segment_count,
        [&mut checksummed, &mut sealed, &mut cipher],
    );
}
