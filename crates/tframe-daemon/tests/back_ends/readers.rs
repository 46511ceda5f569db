//! A confirmed reply ends its call, however its caller reads.

use std::collections::BTreeSet;
use std::thread::JoinHandle;

use tframe::MessageKind;

use super::*;

test_back_ends!(
    slow_reader_gets_each_confirmed_reply,
    paused_reader_gets_each_confirmed_reply,
    late_reader_gets_each_confirmed_reply_after_its_shutdown,
    slow_reader_sends_receipts_between_its_events,
);

/// The number and the length of the replies. Each case is three times as long as a queue of an attached endpoint.
const CASES: [(u64, usize); 3] = [(3000, 1000), (300, 10_000), (1, 3_000_000)];
const CALL_TIMEOUT: Duration = Duration::from_millis(1500);

/// Calls whose server has just replied.
struct AnsweredCalls {
    caller: Poller,
    call_count: u64,
    /// Returns the tags of the calls whose replies it has seen confirmed.
    server: JoinHandle<BTreeSet<u64>>,
}

impl AnsweredCalls {
    fn start(back_end: &BackEnd, (call_count, length): (u64, usize), timeout: Duration) -> Self {
        // This one outlives a daemon.
        let server = match back_end {
            BackEnd::Attached { .. } => BackEnd::Tcp.bind_endpoint(),
            _ => back_end.bind_endpoint(),
        };
        let (address, mut caller) = (server.get_info().address, back_end.bind_poller());
        let create_options = |tag, timeout: Duration| SendOptions {
            tag,
            timeout_ns: timeout.as_nanos() as Nanos,
        };
        (caller.probe(address, b"", create_options(0, TIMEOUT))).unwrap();
        wait_for_event(&mut caller);
        let deadline = Instant::now() + timeout;
        for tag in 0..call_count {
            (caller.call(address, &tag.to_le_bytes(), create_options(tag, timeout))).unwrap();
        }
        let mut requests = Vec::new();
        while requests.len() < call_count as usize && Instant::now() < deadline {
            caller.poll();
            requests.extend(std::iter::from_fn(|| server.try_recv()));
        }
        let server = std::thread::spawn(move || {
            let reply = vec![7; length];
            let receipts = Vec::from_iter(requests.iter().map(|request| {
                let tag = u64::from_le_bytes(request.data[..].try_into().unwrap());
                (tag, server.reply(request, &reply[..]).unwrap())
            }));
            (receipts.into_iter())
                .filter_map(|(tag, receipt)| receipt.wait().map(|_| tag).ok())
                .collect()
        });
        Self {
            caller,
            call_count,
            server,
        }
    }

    /// Reads every outcome, with `event_time` for each.
    fn check_outcomes(mut self, event_time: Duration) {
        let mut failed_tags = BTreeSet::new();
        for _ in 0..self.call_count {
            match wait_for_event(&mut self.caller) {
                Event::Message(reply) => assert!(matches!(reply.kind, MessageKind::Reply { .. })),
                Event::Failed { tag, .. } => _ = failed_tags.insert(tag),
                event => panic!("expected the outcome of a call, got {event:?}"),
            }
            sleep(event_time);
        }
        while !self.server.is_finished() {
            self.caller.wait(Some(Duration::from_millis(1)));
        }
        let confirmed_tags = self.server.join().unwrap();
        assert_eq!(
            failed_tags.intersection(&confirmed_tags).count(),
            0,
            "calls have failed although their replies are confirmed; call_count = {}",
            self.call_count
        );
    }
}

fn slow_reader_gets_each_confirmed_reply(back_end: &BackEnd) {
    for case in CASES {
        let calls = AnsweredCalls::start(back_end, case, CALL_TIMEOUT);
        calls.check_outcomes(2 * CALL_TIMEOUT / case.0 as u32);
    }
}

fn paused_reader_gets_each_confirmed_reply(back_end: &BackEnd) {
    for case in CASES {
        let mut calls = AnsweredCalls::start(back_end, case, CALL_TIMEOUT);
        // The second pause outlasts the time that an attached poller gives its daemon after the first.
        for duration in [CALL_TIMEOUT, Duration::from_millis(100)] {
            sleep(duration);
            calls.caller.poll();
        }
        calls.check_outcomes(Duration::ZERO);
    }
}

fn late_reader_gets_each_confirmed_reply_after_its_shutdown(back_end: &BackEnd) {
    for case in CASES {
        let mut calls = AnsweredCalls::start(back_end, case, Duration::from_secs(4));
        sleep(Duration::from_millis(60));
        calls.caller.shut_down(Duration::ZERO);
        calls.caller.flush();
        sleep(Duration::from_millis(1100));
        calls.check_outcomes(Duration::ZERO);
    }
}

#[test]
fn reader_gets_each_confirmed_reply_after_the_end_of_its_daemon() {
    for case in CASES {
        let back_end = BackEnd::start_daemon();
        let calls = AnsweredCalls::start(&back_end, case, Duration::from_secs(4));
        sleep(Duration::from_millis(200));
        drop(back_end);
        calls.check_outcomes(Duration::ZERO);
    }
}

fn slow_reader_sends_receipts_between_its_events(back_end: &BackEnd) {
    let (sender, mut receiver) = back_end.connect_to_poller();
    let address = receiver.get_info().address;
    // The loop starts again if the second message was not queued behind the first.
    let has_receipt = (0..20).any(|_| {
        let mut receipts = [(); 2].map(|()| sender.send(address, b"").unwrap());
        sleep(Duration::from_millis(20));
        wait_for_message(&mut receiver);
        sleep(Duration::from_millis(5));
        let is_queued = receiver.poll_event().is_some();
        sleep(Duration::from_millis(50));
        let has_receipt = !is_pending(&mut receipts[0]);
        if !is_queued {
            wait_for_message(&mut receiver);
        }
        is_queued && has_receipt
    });
    assert!(has_receipt, "no receipt has left before the next poll");
}
