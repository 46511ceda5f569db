//! The daemon's side of a client that sends to itself, in virtual time.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tframe_io::queue::{Consumer, QueueMemory};
use tframe_proto::{
    Delivery, Engine, Event, FailureReason, Handler, MessageView, Nanos, SendOptions,
};

use super::commands::ClientQueues;
use super::connection::map_queues;
use super::fuzzing::OwnStreams;
use crate::interface::{Completion, Reporter, read_record};

const MILLISECOND: Nanos = 1_000_000;
const SECOND: Nanos = 1000 * MILLISECOND;
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 7000);

/// An engine whose application dequeues nothing.
struct StoppedClient {
    now: Nanos,
    engine: Engine,
    streams: OwnStreams,
    queues: ClientQueues,
    completions: Consumer,
    long_completions: Consumer,
    /// The outcomes of the replies of [`answer_calls`](Self::answer_calls).
    reply_outcomes: Vec<Event>,
}

/// Answers each request with its payload, and passes only the replies to the client.
struct Echo<'a>(&'a mut Reporter, &'a mut Vec<Event>);

impl Handler for Echo<'_> {
    fn handle_message(&mut self, mut message: MessageView<'_>) {
        if message.get_id().is_reply() {
            return self.0.handle_message(message);
        }
        let options = SendOptions {
            tag: message.data.len() as u64,
            ..SendOptions::default()
        };
        message.reply(message.get_payload(), options).unwrap();
    }

    fn handle_event(&mut self, event: Event) {
        (self.1).extend(Some(event).filter(|event| !matches!(event, Event::Peer { .. })));
    }
}

impl StoppedClient {
    fn new() -> Self {
        let mut config = tframe_proto::Config::new("client".into(), ADDRESS, 1, 1);
        config.limits.max_message_bytes = 32 << 20;
        let files = [(); 4].map(|()| QueueMemory::create_file().unwrap());
        let limits = config.limits.clone();
        let mut engine = Engine::create_group(config, 0).remove(0);
        let queues = ClientQueues::new(map_queues(&files).unwrap(), limits, &mut engine);
        let [_, _, completions, long_completions] = map_queues(&files).unwrap();
        Self {
            now: engine.get_ready_time(),
            engine,
            streams: OwnStreams::default(),
            queues,
            completions: Consumer::new(completions),
            long_completions: Consumer::new(long_completions),
            reply_outcomes: Vec::new(),
        }
    }

    fn run_for(&mut self, duration_ns: Nanos) {
        for _ in 0..duration_ns / 100_000 {
            self.run_engine();
            (self.queues.adapter.reporter).report_events(self.now, &mut self.engine);
        }
    }

    fn run_engine(&mut self) {
        self.now += 100_000;
        self.engine.transmit(self.now, &mut self.streams);
        self.engine.handle_timers(self.now);
        self.streams
            .serve_engine(self.now, &mut self.engine, ADDRESS);
    }

    fn start_call(&mut self, length: usize, timeout_ns: Nanos) {
        let (payload, options) = (vec![7; length], SendOptions { tag: 0, timeout_ns });
        (self.engine)
            .call(self.now, ADDRESS.into(), payload[..].into(), options)
            .unwrap();
    }

    /// Returns the lengths of the replies that have been confirmed after `duration_ns`.
    fn answer_calls(&mut self, duration_ns: Nanos) -> Vec<u64> {
        for _ in 0..duration_ns / 100_000 {
            self.run_engine();
            let mut echo = Echo(&mut self.queues.adapter.reporter, &mut self.reply_outcomes);
            while self.engine.dispatch_event(self.now, &mut echo) {}
            self.queues.publish_completions();
            self.queues.confirm_replies(self.now, &mut self.engine);
        }
        let get_length = |event: &Event| match event {
            Event::Confirmed { tag, .. } => Some(*tag),
            _ => None,
        };
        self.reply_outcomes.iter().filter_map(get_length).collect()
    }

    /// Reads the completions, and returns how many are messages.
    fn read_messages(&mut self) -> usize {
        let mut message_count = 0;
        self.completions.poll_entries();
        while let Some((completion, _)) = read_record(&mut self.completions).unwrap() {
            message_count += usize::from(matches!(completion, Completion::Message { .. }));
        }
        self.completions.release_entries();
        message_count
    }

    /// Reads the long payloads, and returns their length.
    fn read_payloads(&mut self) -> usize {
        let mut length = 0;
        self.long_completions.poll_entries();
        while let Some(entry) = self.long_completions.pop().unwrap() {
            length += entry.len();
        }
        self.long_completions.release_entries();
        length
    }
}

/// Sends long messages whose copy never ends, and then a short one.
fn check_short_message_after(long_lengths: &[usize]) {
    let mut client = StoppedClient::new();
    for (&length, count) in long_lengths.iter().chain(&[10]).zip(1..) {
        let (payload, options) = (vec![7; length], SendOptions::default());
        (client
            .engine
            .send(client.now, ADDRESS.into(), payload[..].into(), options))
        .unwrap();
        client.run_for(SECOND);
        let (reporter, engine) = (&client.queues.adapter.reporter, &client.engine);
        // The window has room for two long messages.
        let queued_count = count.min(long_lengths.len()).saturating_sub(2);
        assert_eq!(
            (
                reporter.get_reported_count() as usize,
                engine.count_queued_messages()
            ),
            (count - queued_count, queued_count),
            "after the message of {length} bytes"
        );
    }
}

#[test]
fn short_message_passes_the_copy_of_one_that_exceeds_the_window() {
    check_short_message_after(&[20 << 20]);
}

#[test]
fn short_message_passes_the_copies_of_several_long_ones() {
    check_short_message_after(&[4 << 20; 2]);
    check_short_message_after(&[4 << 20; 5]);
}

#[test]
fn backlog_of_a_stopped_reader_is_refused_before_its_timeout() {
    let mut client = StoppedClient::new();
    let timeout_ns = 2 * SECOND;
    for tag in 0..200 {
        let options = SendOptions { tag, timeout_ns };
        (client
            .engine
            .call(client.now, ADDRESS.into(), b"greedy".into(), options))
        .unwrap();
    }
    client.run_for(timeout_ns - MILLISECOND);
    client.queues.publish_completions();
    client.completions.poll_entries();
    let mut refused_count = 0;
    while let Some((completion, _)) = read_record(&mut client.completions).unwrap() {
        if let Completion::Failed {
            reason, delivery, ..
        } = completion
        {
            assert_eq!(
                (reason, delivery),
                (FailureReason::Backpressure, Delivery::No)
            );
            refused_count += 1;
        }
    }
    assert!(refused_count >= 196, "refused_count = {refused_count}");
}

#[test]
fn reply_is_confirmed_once_its_record_is_in_the_queue() {
    const CALL_COUNT: usize = 2500;
    let (mut client, mut read_count) = (StoppedClient::new(), 0);
    (0..CALL_COUNT).for_each(|_| client.start_call(1000, 60 * SECOND));
    while read_count < CALL_COUNT {
        let confirmed_count = client.answer_calls(SECOND).len();
        read_count += client.read_messages();
        assert_eq!(confirmed_count, read_count);
    }
}

#[test]
fn long_reply_is_confirmed_once_its_payload_is_in_the_queue_and_delays_no_short_one() {
    const LONG_LENGTH: usize = 3 << 20;
    let mut client = StoppedClient::new();
    client.start_call(LONG_LENGTH, 60 * SECOND);
    assert_eq!(client.answer_calls(SECOND), [0; 0]);
    client.start_call(10, 60 * SECOND);
    let mut read_length = 0;
    while read_length < LONG_LENGTH {
        let confirmed_lengths = client.answer_calls(SECOND);
        read_length += client.read_payloads();
        let expected_count = 1 + usize::from(read_length == LONG_LENGTH);
        assert_eq!(
            confirmed_lengths,
            [10, LONG_LENGTH as u64][..expected_count]
        );
    }
}

#[test]
fn reply_to_a_call_that_the_client_has_expired_has_an_unknown_outcome() {
    let mut client = StoppedClient::new();
    client.completions.publish_cutoff(client.now + SECOND);
    client.start_call(10, SECOND);
    client.start_call(11, SECOND + 1);
    assert_eq!(client.answer_calls(2 * SECOND), [11]);
    let outcome = &client.reply_outcomes[1];
    assert!(
        matches!(
            outcome,
            Event::Failed {
                tag: 10,
                delivery: Delivery::Unknown,
                ..
            }
        ),
        "{outcome:?}"
    );
}
