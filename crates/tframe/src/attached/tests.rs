//! The daemon's side of a client that sends to itself, in virtual time.

use tframe_io::queue::QueueMemory;
use tframe_proto::{Engine, SendOptions};

use super::commands::ClientQueues;
use super::connection::map_queues;
use super::fuzzing::OwnStreams;

/// Sends long messages whose copy never ends, and then a short one.
fn check_short_message_after(long_lengths: &[usize]) {
    let address = ([192, 0, 2, 1], 7000).into();
    let mut config = tframe_proto::Config::new("client".into(), address, 1, 1);
    config.limits.max_message_bytes = 32 << 20;
    let files = [(); 4].map(|()| QueueMemory::create_file().unwrap());
    let mut queues = ClientQueues::new(map_queues(&files).unwrap(), config.limits.clone());
    let mut engine = Engine::create_group(config, 0).remove(0);
    let (mut now, mut streams) = (engine.get_ready_time(), OwnStreams::default());
    for (&length, count) in long_lengths.iter().chain(&[10]).zip(1..) {
        let payload = vec![7; length];
        engine
            .send(
                now,
                address.into(),
                payload[..].into(),
                SendOptions::default(),
            )
            .unwrap();
        let reporter = &mut queues.adapter.reporter;
        for _ in 0..10_000 {
            now += 100_000;
            engine.transmit(now, &mut streams);
            engine.handle_timers(now);
            streams.serve_engine(now, &mut engine, address);
            reporter.report_events(now, &mut engine);
        }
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
