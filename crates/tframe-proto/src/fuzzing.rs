//! The checks that the fuzz targets run. Each panics if its input breaks an invariant, and otherwise
//! returns whether the input was accepted.

use std::net::SocketAddr;

use crate::path::pair::FlowPair;
use crate::path::{FlowKey, Stream};
use crate::wire::PlainSegment;
use crate::wire::cipher::{CipherSuite, PathSecrets};
use crate::wire::frame::{Frame, Reader};
use crate::wire::offer::{Offer, starts_with_offer};
use crate::wire::packet::{self, IpHeader, Segment, Timestamps};
use crate::wire::record::{self, AckPolicy};
use crate::wire::sealed::{self, SegmentRun};
use crate::wire::tag::{self, OffsetResolver};
use crate::{Ipv4Key, MICROSECOND, MILLISECOND, Nanos, SECOND, StreamId};

/// Parses an IP packet. The same fields must result when it is written and parsed again.
pub fn check_packet(input: &[u8]) -> bool {
    let is_verified = Segment::parse(input, false).is_ok();
    let hint = Ipv4Key::read_packet(input).map(|[source, _]| source);
    let destination = input.as_chunks::<4>().0.get(4);
    let plain = destination.and_then(|&octets| PlainSegment::parse(input, octets.into()));
    let Ok(segment) = Segment::parse(input, true) else {
        assert!(!is_verified && plain.is_none());
        return false;
    };
    let key = FlowKey::from_segment(&segment);
    let ipv4_key = segment
        .get_ipv4_source()
        .map(|ip| Ipv4Key::new(ip, key.remote_port, key.local_port));
    assert!(hint.is_none() || hint == ipv4_key);
    if let Some(plain) = plain {
        let header = segment.header;
        assert_eq!(
            (
                plain.get_sequence(),
                plain.get_acknowledgment(),
                plain.get_window(),
                plain.payload
            ),
            (
                header.sequence,
                header.acknowledgment,
                header.window,
                segment.payload
            )
        );
        assert_eq!(
            segment.read_flow_options(),
            (plain.get_timestamp(), &[][..])
        );
        assert!(header.flags & !packet::PSH == packet::ACK && !segment.is_ce());
    }
    let (timestamp, sack_option) = segment.read_flow_options();
    let blocks: Vec<_> = packet::decode_sack_option(sack_option)
        .take(packet::MAX_SACK_BLOCKS)
        .collect();
    let payload = &segment.payload[..segment.payload.len().min(60_000)];
    let ip = IpHeader {
        source: key.remote_ip,
        destination: key.remote_ip,
        traffic_class: 3 * u8::from(segment.is_ce()),
        identification: 0,
    };
    let timestamps = timestamp.map(|local| Timestamps { local, remote: 0 });
    let options = packet::encode_sack_option(blocks.iter().copied());
    let bytes = [
        packet::write_headers(
            &mut [0; _],
            &ip,
            &segment.header,
            timestamps,
            &options,
            payload.len(),
        ),
        payload,
    ]
    .concat();
    let copy = Segment::parse(&bytes, true).expect("a written packet is well-formed");
    assert_eq!(
        (
            FlowKey::from_segment(&copy),
            copy.header,
            copy.is_ce(),
            copy.payload
        ),
        (key, segment.header, segment.is_ce(), payload)
    );
    assert_eq!(
        copy.read_flow_options(),
        (timestamp, &sack_option[..8 * blocks.len()])
    );
    assert!(copy.has_destination(&key.get_remote()));
    true
}

/// Verifies `input` as a record. Then seals it as frames, which must verify only while unchanged.
pub fn check_record(input: &[u8]) -> bool {
    assert!(
        record::verify(input, 0, 0)
            .is_none_or(|record| record.frames.len() + record::OVERHEAD_BYTES == input.len())
    );
    let Some((&[high, low, mask], frames)) =
        input.split_first_chunk().filter(|_| input.len() < 60_000)
    else {
        return false;
    };
    let index = usize::from(u16::from_be_bytes([high, low]));
    let mut bytes = Vec::new();
    record::begin(&mut bytes);
    bytes.extend_from_slice(frames);
    record::append_checksum(&mut bytes, 0, AckPolicy::Delayed, 7, index as u64);
    assert_eq!(record::read_length(&bytes), Some(bytes.len()));
    assert_eq!(
        record::verify(&bytes, 7, index as u64).map(|record| record.frames),
        Some(frames)
    );
    assert!(record::verify(&bytes, 7, index as u64 + 1).is_none());
    let length = bytes.len();
    bytes[index % length] ^= mask;
    assert_eq!(record::verify(&bytes, 7, index as u64).is_some(), mask == 0);
    true
}

/// Seals `input` as a flow's record, a stream's record or tagged segments. The unit must open only
/// while it is unchanged and at its position, and `input` itself must never open.
pub fn check_sealed(input: &[u8]) -> bool {
    const SEGMENT_BYTES: usize = 48;
    let Some((&[kind, high, low, mask], data)) =
        (input.split_first_chunk()).filter(|(_, data)| (1..20_000).contains(&data.len()))
    else {
        return false;
    };
    let (kind, index) = (kind % 3, usize::from(u16::from_be_bytes([high, low])));
    let [mut sender, mut receiver] = [true, false].map(|is_initiator| {
        let secrets = PathSecrets::create_example(CipherSuite::Aes128Gcm);
        let [ciphers, _] = secrets.with_generation_bits(14).into_ciphers(is_initiator);
        ciphers
    });
    let create_run = |position| SegmentRun {
        number: 7,
        position,
        segment_size: SEGMENT_BYTES,
    };
    let write_record = |buffer: &mut Vec<u8>| {
        record::begin(buffer);
        buffer.extend_from_slice(data);
    };
    let (sealer, position) = (&mut sender.sealer, index as u64);
    let (mut unit, mut stored) = (Vec::new(), Vec::new());
    match kind {
        0 => {
            write_record(&mut stored);
            sealed::seal_flow_record(sealer, position, AckPolicy::Delayed, &mut stored, &mut unit);
        }
        1 => sealed::seal_stream_record(sealer, position, &mut unit, write_record),
        _ => _ = create_run(position).seal(sealer, 0, data, &mut unit),
    }
    let mut open_unit = |position, bytes: &[u8]| {
        let (opener, mut buffer) = (&mut receiver.opener, vec![0; bytes.len()]);
        let header_lengths = [record::HEADER_BYTES, sealed::STREAM_HEADER_BYTES];
        if let Some(&header_length) = header_lengths.get(usize::from(kind)) {
            let record = sealed::open_record(opener, position, (bytes, header_length), &mut buffer);
            return Some(record?.frames.to_vec());
        }
        let segments = (tag::encode(1, position, 0, SEGMENT_BYTES), bytes);
        let range = create_run(position).open(
            opener,
            segments,
            &mut OffsetResolver::default(),
            |range| Some((&mut buffer, range.start)),
        )?;
        Some(buffer[range].to_vec())
    };
    assert_eq!(open_unit(position, input), None);
    assert_eq!(open_unit(position + 1, &unit), None);
    assert_eq!(open_unit(position, &unit).as_deref(), Some(data));
    let length = 1 + index % unit.len();
    let is_whole = length == unit.len() || (kind == 2 && length.is_multiple_of(SEGMENT_BYTES));
    assert_eq!(open_unit(position, &unit[..length]).is_some(), is_whole);
    unit[length - 1] ^= mask;
    assert_eq!(open_unit(position, &unit).is_some(), mask == 0);
    true
}

/// Decodes frames, those of the handshake included. Each must survive encoding and decoding.
pub fn check_frames(input: &[u8]) -> bool {
    let offer = Offer::peek(input);
    assert!(offer.is_none() || starts_with_offer(input));
    let mut reader = Reader(input);
    while !reader.is_empty() {
        let Some(frame) = reader.read_frame() else {
            return false;
        };
        let mut bytes = Vec::new();
        Frame::encode(&frame, &mut bytes);
        let mut copy = Reader(&bytes);
        assert_eq!((copy.read_frame(), copy.is_empty()), (Some(frame), true));
    }
    true
}

/// Splits a stream into records. The result must not depend on the lengths of the reads.
pub fn check_stream(input: &[u8]) -> bool {
    let Some((read_lengths, bytes)) = input.split_first_chunk::<4>() else {
        return false;
    };
    let create_stream = || {
        Stream::new(
            StreamId(0),
            FlowKey::new(SocketAddr::from(([192, 0, 2, 1], 7000)), 7000),
        )
    };
    let (_, expected) = create_stream().split_records(bytes);
    let (mut stream, mut rest, mut joined) = (create_stream(), bytes, Vec::new());
    let mut read_lengths = read_lengths.iter().cycle();
    while let Some(&length) = read_lengths.next().filter(|_| !rest.is_empty()) {
        let (read, tail) = rest.split_at(rest.len().min(1 + usize::from(length)));
        let (completed, records) = stream.split_records(read);
        for part in [&completed, records] {
            assert_eq!(create_stream().split_records(part).1, part);
            joined.extend_from_slice(part);
        }
        rest = tail;
    }
    assert_eq!(joined, expected);
    !joined.is_empty()
}

/// Runs a flow over a network that drops, delays, marks and corrupts segments as `input` says,
/// with checksums or sealed.
/// Without corruption every segment must be delivered once. With it, the flow may end instead.
pub fn check_flow(input: &[u8]) -> bool {
    let Some((&[short_count, long_count, options], actions)) = input.split_first_chunk() else {
        return false;
    };
    let counts = [short_count % 64, long_count % 64].map(usize::from);
    let mut pair = FlowPair::new(50 * MICROSECOND, options & 1 == 0);
    let (mut actions, mut is_corrupted) = (actions.iter().copied(), false);
    pair.unsent_counts = counts;
    if options & 2 != 0 {
        pair.begin_sealing();
    }
    let outcome = pair.run_until(100 * MILLISECOND, |_, _, segment| {
        match actions.next().unwrap_or(0) {
            0..128 => {}
            128..192 => return None,
            action @ 192..240 => {
                return Some(Nanos::from(action - 192).pow(2 + segment.class as u32) * MICROSECOND);
            }
            240..248 => segment.bytes[1] |= 3,
            action @ 248.. => {
                let index = usize::from(actions.next()?) % segment.bytes.len().min(80);
                segment.bytes[index] ^= 1 << (action - 248);
                is_corrupted = true;
            }
        }
        Some(25 * MICROSECOND)
    });
    let outcome =
        outcome.and_then(|()| pair.run_until(60 * SECOND, |_, _, _| Some(25 * MICROSECOND)));
    assert!(
        pair.now < 60 * SECOND,
        "the flow neither finished nor stalled"
    );
    assert!(is_corrupted || (outcome, pair.delivered_counts) == (Ok(()), counts));
    outcome.is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `check` on seeded mutations of `valid_input`, and requires that some are accepted.
    fn run_mutations(check: fn(&[u8]) -> bool, valid_input: &[u8], run_count: usize) {
        let mut random = fastrand::Rng::with_seed(1);
        assert!(check(valid_input));
        let accepted = (0..run_count).filter(|_| {
            let mut input = valid_input.to_vec();
            for _ in 0..1 << random.u8(..7) {
                input[random.usize(..valid_input.len())] =
                    random.u8(..) >> (random.u8(..2) * random.u8(..8));
            }
            input.truncate(random.usize(..4 * input.len()));
            check(&input)
        });
        assert!((run_count / 20..run_count).contains(&accepted.count()));
    }

    #[test]
    fn mutated_packets_keep_the_invariants() {
        for address in ["192.0.2.1", "2001:db8::1"] {
            let address = address.parse().unwrap();
            let ip = IpHeader {
                source: address,
                destination: address,
                traffic_class: 0,
                identification: 0,
            };
            let tcp = packet::TcpHeader {
                source_port: 1,
                destination_port: 2,
                sequence: 3,
                acknowledgment: 4,
                flags: packet::ACK,
                window: 5,
            };
            let options = packet::encode_sack_option([(6, 7)].into_iter());
            let timestamps = Some(Timestamps {
                local: 8,
                remote: 9,
            });
            run_mutations(
                check_packet,
                packet::write_headers(&mut [0; _], &ip, &tcp, timestamps, &options, 0),
                100_000,
            );
        }
    }

    #[test]
    fn mutated_records_frames_and_streams_keep_the_invariants() {
        for check in [check_record, check_frames, check_stream] {
            run_mutations(check, &[0; 200], 100_000);
        }
    }

    #[test]
    fn mutated_sealed_units_keep_the_invariants() {
        for kind in 0..3 {
            run_mutations(check_sealed, &[kind; 200], 5000);
        }
    }

    #[test]
    fn sealed_flows_survive_any_network() {
        run_mutations(check_flow, &[22; 120], 3000);
    }

    #[test]
    fn flows_survive_any_network() {
        run_mutations(check_flow, &[20; 120], 3000);
    }
}
