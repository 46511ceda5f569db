//! Two handshakes, joined by a model of their kernels' connection and by their devices.

use std::net::SocketAddr;

use super::*;
use crate::path::{PacketWriter, WriterSettings};
use crate::timeouts::VERIFICATION_TIMEOUT_NS;
use crate::wire::VERSION;
use crate::wire::offer::Offer;
use crate::wire::packet::{self, IpHeader, PSH, TcpHeader, Timestamps};
use crate::{MILLISECOND, Output, Packet, SECOND, StreamId};

/// The kernels' sequence numbers of stream position 0, and their clocks at time 0.
const SEQUENCES: [u32; 2] = [u32::MAX - 50, 7777];
const CLOCKS: [u32; 2] = [500_000, 900];

fn get_address(side: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, side as u8], 7000))
}

fn create_hello(side: usize) -> Box<Hello> {
    Box::new(Hello {
        features: 0,
        key: 5 + side as u64,
        incarnation: 1,
        fencing_token: 0,
        lease_ms: Hello::DEFAULT_LEASE_MS,
        epoch: 0,
        address: get_address(side),
        bound_address: ([192, 0, 2, 1], 7000).into(),
        recipient_address: get_address(1 - side),
        name: side.to_string(),
        request: None,
        credentials: None,
        sender: None,
    })
}

#[derive(Default)]
struct Written {
    packets: Vec<Vec<u8>>,
    stream_bytes: Vec<u8>,
}

impl Output for Written {
    fn has_capacity(&mut self) -> bool {
        true
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        self.packets
            .push([packet.headers, packet.payload.as_slice()].concat());
    }

    fn write_stream(&mut self, _: StreamId, bytes: &[u8]) -> usize {
        self.stream_bytes.extend_from_slice(bytes);
        bytes.len()
    }
}

struct Pair {
    now: Nanos,
    step_ns: Nanos,
    /// The initiator and the responder.
    sides: [Handshake; 2],
    results: [Option<Result<(), DialFailure>>; 2],
    stream_lengths: [u32; 2],
    devices_receive_offers: bool,
    records: RecordStore,
}

impl Pair {
    fn new() -> Self {
        let create_path = |side: usize| {
            Path::new(
                0,
                Carrier::Stream(Stream::new(
                    StreamId(0),
                    FlowKey::new(get_address(1 - side), 7000),
                )),
                side == 0,
                0,
            )
        };
        let create_settings = |nonce| FramingSettings {
            nonce,
            device_segment_size: 1460,
            segment_alignment: 1,
            segment_limit: usize::MAX,
            has_separate_link: false,
            accepts_separate_link: false,
            has_ecn: true,
            has_tags: true,
            probe_allowance_ns: MILLISECOND,
        };
        let parameters = TcpParameters {
            has_timestamps: true,
            ..TcpParameters::new_unrestricted(7000)
        };
        let mut initiator = Handshake::connect(0, create_path(0), create_settings(1), SECOND, None);
        initiator.handle_connected(0, parameters);
        initiator.begin_exchange(0, create_hello(0)).unwrap();
        Self {
            now: 0,
            step_ns: MILLISECOND,
            sides: [
                initiator,
                Handshake::accept(0, create_path(1), create_settings(2), parameters, None),
            ],
            results: [None; 2],
            stream_lengths: [0; 2],
            devices_receive_offers: true,
            records: RecordStore::default(),
        }
    }

    fn get_kernel_sequence(&self, side: usize) -> u32 {
        SEQUENCES[side].wrapping_add(self.stream_lengths[side])
    }

    fn run_steps(&mut self, side: usize, mut cursor: Cursor<'_>) -> Result<(), DialFailure> {
        while let Some(step) =
            self.sides[side].poll_step(self.now, &mut cursor, &mut Counters::default())?
        {
            match (step, side) {
                (Step::AdmitHello(_), 1) => self.sides[1].answer_hello(self.now, create_hello(1)),
                (Step::Finish(_), _) => {
                    self.results[side] = Some(Ok(()));
                    break;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn deliver_stream_bytes(&mut self, side: usize, bytes: &[u8]) -> Result<(), DialFailure> {
        let sender = 1 - side;
        let ip = IpHeader {
            source: get_address(sender).ip(),
            destination: get_address(side).ip(),
            traffic_class: 0,
            identification: 0,
        };
        let tcp = TcpHeader {
            source_port: 7000,
            destination_port: 7000,
            sequence: self.get_kernel_sequence(sender),
            acknowledgment: self.get_kernel_sequence(side),
            flags: ACK | PSH,
            window: 500,
        };
        let timestamps = Timestamps {
            local: CLOCKS[sender],
            remote: CLOCKS[side],
        };
        let packet = [
            packet::write_headers(&mut [0; _], &ip, &tcp, Some(timestamps), &[], bytes.len()),
            bytes,
        ]
        .concat();
        if self.devices_receive_offers && Offer::peek(bytes).is_some() {
            self.sides[side].observe_offer(&Segment::parse(&packet, true).unwrap());
        }
        let position = self.stream_lengths[sender].into();
        self.stream_lengths[sender] += bytes.len() as u32;
        self.run_steps(side, Cursor { position, bytes })
    }

    fn deliver_packet(&mut self, side: usize, packet: &[u8]) -> Result<(), DialFailure> {
        let segment = Segment::parse(packet, true).unwrap();
        let cursor = self.sides[side].handle_segment(
            self.now,
            &segment,
            &mut self.records,
            &mut Counters::default(),
        )?;
        cursor.map_or(Ok(()), |cursor| self.run_steps(side, cursor))
    }

    /// Returns the initiator's result. `forward` may change a side's framed packet, and returns whether it arrives.
    fn run(
        &mut self,
        mut forward: impl FnMut(usize, &mut Vec<u8>) -> bool,
    ) -> Result<(), DialFailure> {
        loop {
            let side = (self.now / self.step_ns % 2) as usize;
            let (handshake, mut written, mut buffer) =
                (&mut self.sides[side], Written::default(), Vec::new());
            self.results[side] =
                self.results[side].or(handshake.handle_timer(self.now).err().map(Err));
            if let Some(result) = self.results[0] {
                return result;
            }
            let settings = WriterSettings {
                source_ip: get_address(side).ip(),
                short_dscp: 0,
                mtu: 1500,
            };
            let mut writer = PacketWriter::new(self.now, &mut written, settings, &mut buffer);
            handshake
                .path
                .handle_timers(self.now, 0, &mut Counters::default())?;
            handshake
                .path
                .send_control(self.now, &mut self.records, &mut writer, |_| {});
            handshake.path.flush(self.now, &mut writer);
            written.packets.retain_mut(|packet| forward(side, packet));
            let result = self
                .deliver_stream_bytes(1 - side, &written.stream_bytes)
                .and_then(|()| {
                    written
                        .packets
                        .iter()
                        .try_for_each(|packet| self.deliver_packet(1 - side, packet))
                });
            self.results[1 - side] = self.results[1 - side].or(result.err().map(Err));
            self.now += self.step_ns;
        }
    }
}

#[test]
fn the_flow_continues_the_kernels_sequence_numbers_and_clocks() {
    let (mut pair, mut first_packets) = (Pair::new(), [None, None]);
    assert_eq!(
        pair.run(|side, packet| !first_packets[side].get_or_insert(packet.clone()).is_empty()),
        Ok(())
    );
    for (side, packet) in first_packets.iter().enumerate() {
        let segment = Segment::parse(packet.as_ref().unwrap(), true).unwrap();
        // The responder has received the initiator's two records.
        let received_bytes = (side * (crate::wire::record::OVERHEAD_BYTES + 1 + 1448)) as u32;
        assert_eq!(
            [
                segment.header.sequence,
                segment.header.acknowledgment.wrapping_sub(received_bytes)
            ],
            [side, 1 - side].map(|side| pair.get_kernel_sequence(side))
        );
        let (value, echo) = segment.get_timestamps().unwrap();
        assert!(
            (CLOCKS[side] + 3..CLOCKS[side] + 10).contains(&value)
                && (CLOCKS[1 - side]..CLOCKS[1 - side] + 10).contains(&echo)
        );
        let flow = pair.sides[side].path.get_flow().unwrap();
        assert_eq!(
            (flow.get_segment_size(), flow.receives_tags()),
            (1448, true)
        );
    }
}

#[test]
fn the_handshake_survives_the_loss_of_any_framed_packet() {
    for lost_index in 0..6 {
        let (mut pair, mut indices) = (Pair::new(), 0..);
        assert_eq!(pair.run(|_, _| indices.next() != Some(lost_index)), Ok(()));
        assert!(pair.now < 30 * MILLISECOND);
    }
}

#[test]
fn either_side_can_keep_the_stream() {
    for side in 0..2 {
        let mut pair = Pair::new();
        pair.sides[side].decline_framing();
        assert_eq!(pair.run(|_, _| panic!("a framed packet was sent")), Ok(()));
        assert!(pair.sides.iter().all(|side| side.path.get_flow().is_none()));
    }
}

#[test]
fn nothing_is_framed_unless_the_device_receives_the_kernels_segment() {
    let mut pair = Pair {
        devices_receive_offers: false,
        ..Pair::new()
    };
    assert_eq!(
        pair.run(|_, _| panic!("a framed packet was sent")),
        Err(DialFailure::FramingBlocked)
    );
}

#[test]
fn a_block_is_distinguished_from_a_size_limit_in_each_direction() {
    for blocked_side in 0..2 {
        let mut pair = Pair::new();
        assert_eq!(
            pair.run(|side, _| side != blocked_side),
            Err(DialFailure::FramingBlocked)
        );
        assert!(pair.now < VERIFICATION_TIMEOUT_NS + 10 * MILLISECOND);
        assert_eq!(
            Pair::new().run(|side, packet| side != blocked_side || packet.len() < 1300),
            Err(DialFailure::SegmentTooLarge)
        );
    }
}

#[test]
fn a_rewritten_window_is_distinguished_from_a_proxy() {
    for is_proxy in [false, true] {
        let mut pair = Pair::new();
        let result = pair.run(|_, packet| {
            packet[34] = 0x40;
            if is_proxy && Segment::parse(packet, true).unwrap().payload.is_empty() {
                packet[33] &= !PSH;
            }
            true
        });
        assert_eq!(
            result.err(),
            is_proxy.then_some(DialFailure::FramingBlocked)
        );
        assert!(!pair.sides[0].path.get_flow().unwrap().receives_tags());
    }
}

#[test]
fn a_version_mismatch_names_the_peers_version() {
    let later_offer = Offer {
        lowest_version: VERSION + 1,
        highest_version: VERSION + 2,
        ..Pair::new().sides[1].takeover.build_offer()
    };
    for (frame, version) in [
        (Frame::Padding, 1),
        (Frame::Offer(later_offer.into()), VERSION + 2),
    ] {
        let result = Pair::new().sides[0].handle_frame(0, Some(frame), (0, &[]));
        assert_eq!(result.err(), Some(DialFailure::VersionMismatch(version)));
    }
}

#[test]
fn only_version_6_is_offered_and_accepted() {
    let own_offer = Pair::new().sides[1].takeover.build_offer();
    assert_eq!(
        (own_offer.lowest_version, own_offer.highest_version),
        (6, 6)
    );
    for version in 2..=7 {
        let offer = Offer {
            lowest_version: version,
            highest_version: version,
            ..own_offer
        };
        let result =
            Pair::new().sides[0].handle_frame(0, Some(Frame::Offer(offer.into())), (0, &[]));
        let expected = (version != 6).then_some(DialFailure::VersionMismatch(version));
        assert_eq!(result.err(), expected);
    }
}

#[test]
fn a_slow_handshake_is_weak_evidence_of_a_block() {
    let mut pair = Pair {
        step_ns: 80 * MILLISECOND,
        ..Pair::new()
    };
    assert_eq!(pair.run(|_, _| false), Err(DialFailure::SlowVerification));
    assert_eq!(pair.sides[0].get_rtt(), Some(0));
}

#[test]
fn a_delayed_handshake_does_not_lengthen_the_timeouts_of_its_stream() {
    let mut pair = Pair {
        step_ns: 100 * MILLISECOND,
        ..Pair::new()
    };
    pair.sides[0].decline_framing();
    assert_eq!(pair.run(|_, _| true), Ok(()));
    // The responder would do this at `Bind`.
    pair.sides[1].measure_rtt(pair.now);
    assert_eq!(
        pair.sides.map(|side| side.path.get_rtt()),
        [MAX_STREAM_RTT_NS; 2]
    );
}

#[test]
fn a_hello_that_has_outlasted_the_responders_timeout_starts_no_flow() {
    let result = Pair::new().sides[0].handle_hello(HANDSHAKE_TIMEOUT_NS, create_hello(1));
    assert_eq!(result.err(), Some(PathLoss::ResetByPeer.into()));
}

#[test]
fn a_split_record_ends_the_verification_early() {
    let mut pair = Pair::new();
    let result = pair.run(|_, packet| {
        packet.truncate(300);
        let length = packet.len() as u16;
        packet[2..4].copy_from_slice(&length.to_be_bytes());
        true
    });
    assert_eq!(result, Err(DialFailure::SegmentTooLarge));
    assert!(pair.now < VERIFICATION_TIMEOUT_NS / 2);
}
