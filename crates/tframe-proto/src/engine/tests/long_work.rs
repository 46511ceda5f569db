//! Long messages on an engine whose input has a backlog.

use super::*;
use crate::{MILLISECOND, SECOND};

const LONG_BYTES: usize = 1 << 20;
const PASS_NS: Nanos = 20 * MICROSECOND;

/// Returns a connected pair whose side 0 has just accepted a long message, `idle_ns` after a short one.
fn start_long_message(idle_ns: Nanos) -> Pair {
    let mut pair = Pair::new();
    pair.send_to(1, 1, 100);
    pair.run(10 * MILLISECOND + idle_ns);
    pair.send_to(1, 2, LONG_BYTES);
    pair
}

/// Runs one pass of both sides, in which `side` has an input backlog.
fn run_backlog_pass(pair: &mut Pair, side: usize) {
    pair.engines[side].set_input_backlog(true);
    pair.run(1);
    pair.now += PASS_NS;
}

/// Returns the bytes that side 1 receives in seven such passes.
fn count_backlog_bytes(pair: &mut Pair, side: usize) -> u64 {
    let previous_bytes = pair.engines[1].get_counters().bytes_received;
    (0..7).for_each(|_| run_backlog_pass(pair, side));
    pair.engines[1].get_counters().bytes_received - previous_bytes
}

#[test]
fn short_messages_pass_long_work_during_an_input_backlog_at_either_end() {
    for side in 0..2 {
        let mut pair = start_long_message(0);
        pair.send_to(1, 3, 100);
        let bytes = count_backlog_bytes(&mut pair, side);
        assert!(bytes < 1000, "side {side}: {bytes} bytes");
        assert_eq!(pair.list_confirmed_tags(), [1, 3]);
        pair.engines[side].set_input_backlog(false);
        pair.run(20 * MILLISECOND);
        assert_eq!(pair.list_confirmed_tags(), [1, 3, 2]);
    }
}

#[test]
fn a_long_message_completes_during_an_endless_input_backlog() {
    for side in 0..2 {
        let mut pair = start_long_message(0);
        (0..100 * MILLISECOND / PASS_NS).for_each(|_| run_backlog_pass(&mut pair, side));
        assert_eq!(pair.list_payloads(1)[1], create_payload(2, LONG_BYTES));
    }
}

#[test]
fn long_work_does_not_wait_on_a_link_without_short_messages() {
    for side in 0..2 {
        let bytes = count_backlog_bytes(&mut start_long_message(2 * SECOND), side);
        assert!(bytes > 20_000, "side {side}: {bytes} bytes");
    }
}
