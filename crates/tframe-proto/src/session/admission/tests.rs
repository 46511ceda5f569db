//! The rule on a queue that is served in order. `engine/tests/admission.rs` checks its properties on engines.

use std::collections::VecDeque;

use super::{Admission, Conditions};
use crate::{MILLISECOND, Nanos, SECOND};

/// Its clock is that of the last call of `admit_message`.
#[derive(Default)]
struct Sender {
    admission: Admission,
    conditions: Conditions,
    now: Nanos,
    submission_times: VecDeque<Nanos>,
}

impl Sender {
    fn admit_message(&mut self, now: Nanos, timeout_ns: Nanos) -> bool {
        self.now = now;
        (self
            .admission
            .admit_message(now, timeout_ns, || self.conditions))
        .is_ok()
    }

    fn add_message(&mut self, is_admitted: bool) {
        if is_admitted {
            self.admission.add_message();
            self.submission_times.push_back(self.now);
        }
    }

    fn confirm_message(&mut self, is_due: bool) {
        if let Some(time) = self.submission_times.pop_front_if(|_| is_due) {
            self.admission.confirm_message(self.now - time);
        }
    }
}

#[test]
fn refusal_of_a_short_timeout_refuses_no_message_with_a_long_one() {
    for is_long in [false, true] {
        let mut sender = Sender::default();
        sender.conditions.is_long = is_long;
        let timeouts = [40 * MILLISECOND, 5 * SECOND];
        let mut refused_counts = [0; 2];
        // Per step: one receipt, one message with the short timeout, and in every second step one with the long.
        for step in 1..10_000 {
            for index in 0..=step as usize % 2 {
                let now = step * MILLISECOND / 10;
                let is_admitted = sender.admit_message(now, timeouts[index]);
                sender.add_message(is_admitted);
                refused_counts[index] += u32::from(!is_admitted);
            }
            sender.confirm_message(sender.admission.queued_count > 0);
        }
        assert!(refused_counts[0] > 4000, "{refused_counts:?}");
        assert_eq!(refused_counts[1], 0, "is_long = {is_long}");
    }
}

/// Offers 10,000 messages a second for 3 s. From 1 s on, `percent` of that rate is served for `slowdown_ms`,
/// and afterwards 120%. Returns the time from the slowdown's start to the first refusal.
fn find_refusal_in_slowdown(percent: u64, slowdown_ms: u64, is_marked: bool) -> Option<Nanos> {
    let (mut sender, mut credit) = (Sender::default(), 0);
    sender.conditions.is_marked = is_marked;
    (1..30_000).find_map(|step| {
        let now = step * MILLISECOND / 10;
        if !sender.admit_message(now, 5 * SECOND) {
            return Some(now - SECOND);
        }
        sender.add_message(true);
        let is_slow = (SECOND..SECOND + slowdown_ms * MILLISECOND).contains(&now);
        credit += if is_slow { percent } else { 120 };
        for _ in 0..(credit / 100).min(sender.admission.queued_count.into()) {
            sender.confirm_message(true);
        }
        credit %= 100;
        None
    })
}

#[test]
fn slowdown_of_350_ms_refuses_nothing() {
    for percent in (0..100).step_by(2) {
        let refused_after = find_refusal_in_slowdown(percent, 350, false);
        assert_eq!(refused_after, None, "percent = {percent}");
    }
}

#[test]
fn backlog_of_a_periodic_reader_refuses_no_send_unless_it_grows() {
    let mut sender = Sender::default();
    (0..150).for_each(|_| sender.add_message(true));
    for now in (0..4).map(|period| period * 700 * MILLISECOND) {
        assert!(sender.admit_message(now, 5 * SECOND), "now = {now}");
        (0..4).for_each(|_| sender.confirm_message(true));
    }
}

#[test]
fn lone_receipt_in_an_outage_starts_no_refusals() {
    for timeout_ns in [4 * SECOND, 5 * SECOND] {
        let mut sender = Sender::default();
        // 250 messages a second. From 1 s on, only one more gets its receipt.
        for now_ms in (0..3000).step_by(4) {
            let now = now_ms * MILLISECOND;
            let is_admitted = sender.admit_message(now, timeout_ns);
            assert!(is_admitted, "timeout_ns = {timeout_ns}, now_ms = {now_ms}");
            sender.add_message(true);
            if now_ms < 1000 || now_ms == 1300 {
                sender.confirm_message(true);
            }
        }
    }
}

#[test]
fn lasting_slowdown_starts_refusals_within_700_ms() {
    for percent in (2..80).step_by(2) {
        let refused_after = find_refusal_in_slowdown(percent, 2000, false).unwrap();
        assert!(
            refused_after < 700 * MILLISECOND,
            "percent = {percent}: {refused_after} ns"
        );
    }
}

#[test]
fn slowdown_with_congestion_marks_starts_refusals_within_100_ms() {
    let refused_after = find_refusal_in_slowdown(30, 2000, true).unwrap();
    assert!(refused_after < 100 * MILLISECOND, "{refused_after} ns");
}

#[test]
fn slowdown_refuses_only_the_timeout_that_it_exceeds() {
    let (mut sender, mut refused_counts) = (Sender::default(), [0; 2]);
    // Two messages in each step. From 1 s on, a fifth of them is served.
    for step in 1..13_500 {
        let now = step * MILLISECOND / 10;
        for (index, timeout_ns) in [60 * MILLISECOND, 4 * SECOND].into_iter().enumerate() {
            let is_admitted = sender.admit_message(now, timeout_ns);
            sender.add_message(is_admitted);
            refused_counts[index] += u32::from(!is_admitted);
            sender.confirm_message(now < SECOND || step % 5 == 0);
        }
    }
    assert!(refused_counts[0] > 3000, "{refused_counts:?}");
    assert_eq!(refused_counts[1], 0);
}

#[test]
fn message_that_would_expire_in_a_draining_backlog_refuses_no_longer_timeout() {
    let mut sender = Sender::default();
    (0..2800).for_each(|_| sender.add_message(true));
    for now in (1..500).map(|step| step * MILLISECOND) {
        (0..6).for_each(|_| sender.confirm_message(true));
        if now == 200 * MILLISECOND {
            assert!(!sender.admit_message(now, 357 * MILLISECOND));
        }
        for _ in 0..3 {
            assert!(sender.admit_message(now, 4 * SECOND), "now = {now}");
            sender.add_message(true);
        }
    }
}

#[test]
fn new_stream_or_flow_with_a_backlog_starts_no_refusals_for_400_ms() {
    let paths = [(false, 0), (false, 20), (true, 0)];
    let [framed_ns, backlog_ns, stream_ns] = paths.map(|(is_stream, backlog_count)| {
        let mut sender = Sender::default();
        (0..backlog_count).for_each(|_| sender.add_message(true));
        sender.admission.handle_new_path(0, is_stream);
        // Per millisecond: five messages and one receipt.
        (1..).map(|step| step * MILLISECOND / 5).find(|&now| {
            let is_admitted = sender.admit_message(now, 5 * SECOND);
            sender.add_message(is_admitted);
            sender.confirm_message(now % MILLISECOND == 0);
            !is_admitted
        })
    });
    assert!(framed_ns.unwrap() < 50 * MILLISECOND, "{framed_ns:?}");
    assert_eq!([backlog_ns, stream_ns], [Some(400 * MILLISECOND); 2]);
}

#[test]
fn brief_slowdown_of_a_fast_peer_refuses_nothing() {
    let mut sender = Sender::default();
    // 100,000 messages a second, which normally have their receipts in tens. For 40 ms, 2% do.
    for step in 1..10_000 {
        let now = step * MILLISECOND / 100;
        assert!(sender.admit_message(now, 5 * SECOND), "step = {step}");
        sender.add_message(true);
        let receipt_count = match step {
            5000..9000 => u32::from(step % 50 == 0),
            _ => sender.admission.queued_count * u32::from(step % 10 == 0),
        };
        (0..receipt_count).for_each(|_| sender.confirm_message(true));
    }
}

#[test]
fn calls_that_move_from_other_peers_are_no_overload() {
    let refused_counts = [false, true].map(|has_moved| {
        let (mut sender, mut refused_count) = (Sender::default(), 0);
        // Per millisecond: one receipt, and two messages until 500 are queued.
        for now in (1..2000).map(|step| step * MILLISECOND) {
            for _ in 0..(500 - sender.submission_times.len()).min(2) {
                let open_count = if has_moved {
                    500
                } else {
                    sender.submission_times.len()
                };
                sender.conditions.sender.open_count = Some(open_count);
                let is_admitted = sender.admit_message(now, 5 * SECOND);
                sender.add_message(is_admitted);
                refused_count += u32::from(!is_admitted);
            }
            sender.confirm_message(true);
        }
        refused_count
    });
    assert!(
        refused_counts[0] > 1500 && refused_counts[1] == 0,
        "{refused_counts:?}"
    );
}

#[test]
fn overload_of_a_sender_that_always_pauses_ends() {
    let mut sender = Sender::default();
    // Per millisecond: one receipt, and for 2 s three messages. Then 40 come every 100 ms, behind a standing queue.
    for time_ms in 1..5000 {
        let now = time_ms * MILLISECOND;
        sender.conditions.sender.resumed_at = Some(now);
        let count = if time_ms < 2000 {
            3
        } else {
            40 * u64::from(time_ms % 100 == 0)
        };
        for _ in 0..count {
            let is_admitted = sender.admit_message(now, 5 * SECOND);
            assert!(is_admitted || time_ms < 3000, "time_ms = {time_ms}");
            sender.add_message(is_admitted);
        }
        sender.now = now;
        sender.confirm_message(sender.submission_times.len() > 1);
    }
}

#[test]
#[should_panic(expected = "journal/bugs/overload-limit-misses-targets.md")]
fn long_messages_leave_short_ones_a_share_of_an_overloaded_reader() {
    let mut senders = [Sender::default(), Sender::default()];
    senders[1].conditions.is_long = true;
    let (mut queue, mut short_count) = (VecDeque::new(), 0);
    // Per millisecond: one receipt, one short message and one long one.
    for time_ms in 1..5000 {
        for (index, sender) in senders.iter_mut().enumerate() {
            let is_admitted = sender.admit_message(time_ms * MILLISECOND, 5 * SECOND);
            sender.add_message(is_admitted);
            queue.extend(is_admitted.then_some(index));
        }
        if let Some(index) = queue.pop_front() {
            senders[index].confirm_message(true);
            short_count += u32::from(index == 0 && time_ms >= 3000);
        }
    }
    assert!(
        short_count > 200,
        "journal/bugs/overload-limit-misses-targets.md: short_count = {short_count}"
    );
}
