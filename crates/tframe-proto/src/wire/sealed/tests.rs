//! The bytes of sealed units. `checker/tests/test_sealed_format.py` computes the same answers.

use super::*;
use crate::wire::cipher::{CipherSuite, Ciphers, PathSecrets};
use crate::wire::tag;

const PLAINTEXT: &[u8] = b"tframe";
const SEGMENT_BYTES: usize = 400;
const DATA_BYTES: usize = SEGMENT_BYTES - MAC_BYTES;

/// Returns the stream's and the flow's ciphers.
fn create_ciphers(suite: CipherSuite, is_initiator: bool) -> [Box<Ciphers>; 2] {
    PathSecrets::create_example(suite).into_ciphers(is_initiator)
}

fn write_record(buffer: &mut Vec<u8>) {
    record::begin(buffer);
    buffer.extend_from_slice(PLAINTEXT);
}

fn create_run(number: u64, position: u64) -> SegmentRun {
    SegmentRun {
        number,
        position,
        segment_size: SEGMENT_BYTES,
    }
}

/// Returns the offset and the plaintext of segments whose window says that they start at `offset`.
fn open_segments(
    opener: &mut Opener,
    run: SegmentRun,
    offset: usize,
    segments: &[u8],
) -> Option<(usize, Vec<u8>)> {
    let sealed_offset = run.compute_sealed_length(offset);
    let window = tag::encode(1, run.position, sealed_offset, SEGMENT_BYTES);
    let (mut resolver, mut buffer) = (OffsetResolver::default(), vec![0; segments.len()]);
    let range = run.open(opener, (window, segments), &mut resolver, |_| {
        Some((&mut buffer, 0))
    })?;
    Some((range.start, buffer[..range.len()].to_vec()))
}

#[test]
fn each_unit_has_its_known_bytes() {
    let lines = Vec::from_iter(include_str!("known_answers.txt").lines());
    assert_eq!(lines.len(), 24);
    for line in lines {
        let [key_bits, sender, unit, position, expected] = Vec::from_iter(line.split(' '))[..]
        else {
            panic!("{line:?} does not have five fields");
        };
        let suite = match key_bits {
            "128" => CipherSuite::Aes128Gcm,
            _ => CipherSuite::Aes256Gcm,
        };
        let (position, is_initiator) = (position.parse().unwrap(), sender == "initiator");
        let [mut stream, mut flow] = create_ciphers(suite, is_initiator);
        let [mut peer_stream, mut peer_flow] = create_ciphers(suite, !is_initiator);
        let (mut bytes, mut stored, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        let plaintext = match unit {
            "flow-record" => {
                write_record(&mut stored);
                let sealer = &mut flow.sealer;
                seal_flow_record(sealer, position, AckPolicy::Prompt, &mut stored, &mut bytes);
                let record = (&bytes[..], HEADER_BYTES);
                let record = open_record(&mut peer_flow.opener, position, record, &mut buffer);
                record.map(|record| record.frames.to_vec())
            }
            "stream-record" => {
                seal_stream_record(&mut stream.sealer, position, &mut bytes, write_record);
                assert!(has_consistent_length(&bytes));
                let record = (&bytes[..], STREAM_HEADER_BYTES);
                let record = open_record(&mut peer_stream.opener, position, record, &mut buffer);
                record.map(|record| record.frames.to_vec())
            }
            _ => {
                let run = create_run(7, position);
                run.seal(&mut flow.sealer, 768, PLAINTEXT, &mut bytes);
                open_segments(&mut peer_flow.opener, run, 768, &bytes).map(|result| result.1)
            }
        };
        let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        assert_eq!((&*hex, plaintext.as_deref()), (expected, Some(PLAINTEXT)));
    }
}

#[test]
fn each_segment_of_a_burst_opens_alone_and_only_with_its_own_message_and_offset() {
    let [_, mut sender] = create_ciphers(CipherSuite::Aes128Gcm, true);
    let [_, mut receiver] = create_ciphers(CipherSuite::Aes128Gcm, false);
    let data = Vec::from_iter((0..3 * DATA_BYTES + 1).map(|index| index as u8));
    // The third segment is the first of generation 1.
    let first_position = (1 << 32) - 500;
    let mut burst = Vec::new();
    create_run(7, first_position).seal(&mut sender.sealer, 0, &data, &mut burst);
    for (index, segment) in burst.chunks(SEGMENT_BYTES).enumerate().rev() {
        let position = first_position + (index * SEGMENT_BYTES) as u64;
        let offset = index * DATA_BYTES;
        let mut open = |number, position, offset| {
            open_segments(
                &mut receiver.opener,
                create_run(number, position),
                offset,
                segment,
            )
        };
        let expected = data.chunks(DATA_BYTES).nth(index).unwrap().to_vec();
        assert_eq!(open(7, position, offset), Some((offset, expected)));
        assert_eq!(open(8, position, offset), None);
        assert_eq!(open(7, position, offset + DATA_BYTES), None);
        assert_eq!(open(7, position + SEGMENT_BYTES as u64, offset), None);
    }
    let run = create_run(7, first_position);
    let result = open_segments(&mut receiver.opener, run, 0, &burst);
    assert_eq!(result, Some((0, data)));
}

#[test]
#[should_panic(expected = "record at position 9 has changed")]
fn a_changed_record_is_not_retransmitted() {
    let [_, mut flow] = create_ciphers(CipherSuite::Aes128Gcm, true);
    let (mut stored, mut first, mut second) = (Vec::new(), Vec::new(), Vec::new());
    write_record(&mut stored);
    seal_flow_record(
        &mut flow.sealer,
        9,
        AckPolicy::Prompt,
        &mut stored,
        &mut first,
    );
    repeat_flow_record(&mut flow.sealer, 9, &stored, &mut second);
    assert_eq!(first, second);
    stored[HEADER_BYTES] ^= 1;
    repeat_flow_record(&mut flow.sealer, 9, &stored, &mut second);
}

#[test]
fn any_range_of_a_burst_is_repeated_identically_unless_its_data_has_changed() {
    let [_, mut flow] = create_ciphers(CipherSuite::Aes128Gcm, true);
    let (run, mut burst) = (create_run(7, (1 << 32) - 500), Vec::new());
    let mut data = Vec::from_iter((0..3 * DATA_BYTES + 1).map(|index| index as u8));
    let macs = run.seal(&mut flow.sealer, 768, &data, &mut burst);
    data[2 * DATA_BYTES] ^= 1;
    let bounds = [0, 1, 399, 400, 401, 800, 801, 1199, 1200, 1201, burst.len()];
    for (start, end) in bounds
        .iter()
        .flat_map(|&start| bounds.map(|end| (start, end)))
    {
        if start < end {
            let positions = run.position + start as u64..run.position + end as u64;
            let (source, mut output) = ((768, &data[..], &macs[..]), Vec::new());
            let expected = (end <= 800 || start >= 1200).then_some(&burst[start..end]);
            let bytes = run.repeat(&mut flow.sealer, source, positions, &mut output);
            assert_eq!(bytes, expected, "{start}..{end}");
        }
    }
}
