//! The daemon's side of a client that sends to itself, in virtual time.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tframe_io::queue::{Consumer, QueueMemory};
use tframe_proto::{Delivery, Engine, FailureReason, Nanos, SendOptions};

use super::commands::ClientQueues;
use super::connection::map_queues;
use super::fuzzing::OwnStreams;
use crate::interface::{Completion, read_record};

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
}

impl StoppedClient {
    fn new() -> Self {
        let mut config = tframe_proto::Config::new("client".into(), ADDRESS, 1, 1);
        config.limits.max_message_bytes = 32 << 20;
        let files = [(); 4].map(|()| QueueMemory::create_file().unwrap());
        let queues = ClientQueues::new(map_queues(&files).unwrap(), config.limits.clone());
        let [_, _, completions, _] = map_queues(&files).unwrap();
        let engine = Engine::create_group(config, 0).remove(0);
        Self {
            now: engine.get_ready_time(),
            engine,
            streams: OwnStreams::default(),
            queues,
            completions: Consumer::new(completions),
        }
    }

    fn run_for(&mut self, duration_ns: Nanos) {
        for _ in 0..duration_ns / 100_000 {
            self.now += 100_000;
            self.engine.transmit(self.now, &mut self.streams);
            self.engine.handle_timers(self.now);
            self.streams
                .serve_engine(self.now, &mut self.engine, ADDRESS);
            (self.queues.adapter.reporter).report_events(self.now, &mut self.engine);
        }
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
