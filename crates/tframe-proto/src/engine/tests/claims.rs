//! Side 1 sends to the address of side 0, which has opened their connection.

use super::*;
use crate::timeouts::{CLAIM_PROBE_DELAY_NS, CLAIM_WAIT_NS};
use crate::wire::packet::{ACK, RST};

const ACKNOWLEDGMENT_OFFSET: usize = 28;
const FLAGS_OFFSET: usize = 33;
const PROOF_OFFSET: usize = 42;

/// Checks that the message arrives within `timeout`, and returns the number of dials by side 1.
/// The byte at `corrupt_offset` of the probe's answer is changed.
fn count_dials(timeout: Nanos, corrupt_offset: Option<usize>) -> u64 {
    let mut pair = Pair::new();
    pair.send_to(1, 1, 10);
    while pair.engines[1].get_counters().paths_opened == 0 {
        pair.run(MICROSECOND);
    }
    let destination = Destination::Address(get_address(0));
    pair.engines[1]
        .send(
            pair.now,
            destination,
            b"data"[..].into(),
            SendOptions::default(),
        )
        .unwrap();
    pair.run_with(timeout, |mut packet| {
        if let Some(offset) = corrupt_offset
            && packet[FLAGS_OFFSET] == RST | ACK
            && let Some(byte) = packet.get_mut(offset)
        {
            *byte ^= 1;
        }
        vec![packet]
    });
    assert_eq!(pair.list_payloads(0), [b"data"]);
    pair.engines[1].get_counters().syns_sent
}

#[test]
fn verified_claim_needs_no_dial() {
    assert_eq!(count_dials(2 * CLAIM_PROBE_DELAY_NS, None), 0);
}

#[test]
fn answer_with_a_wrong_proof_causes_a_dial_before_the_timeout() {
    assert_eq!(count_dials(2 * CLAIM_PROBE_DELAY_NS, Some(PROOF_OFFSET)), 1);
}

#[test]
fn answer_that_does_not_acknowledge_the_probe_is_ignored() {
    assert_eq!(
        count_dials(
            CLAIM_WAIT_NS + CLAIM_PROBE_DELAY_NS,
            Some(ACKNOWLEDGMENT_OFFSET)
        ),
        1
    );
}
