//! The workload of ordered streams, on a `tframe_tonic::Transport`.
//!
//! The direction from a stream's opener has the stream's identifier, and the other also has `REPLY_BIT`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fastrand::Rng;
use tframe::{Bytes, Destination, Endpoint};
use tframe_tonic::{Stream, StreamError, StreamReceiver, StreamSender, Transport};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::workload::Generator;
use super::{DRAIN_TIMEOUT, Node, endpoint};
use crate::payload::{build_payload, draw_length, parse_id};
use crate::record::{HOST_COUNT, REPLY_BIT, Step, StreamStep};

pub const MAX_OPEN_STREAMS: usize = 500;

/// Returns the messages of a direction, without end.
pub fn generate_messages(node: &Node, id: u64) -> impl Iterator<Item = Vec<u8>> {
    let mut random = Rng::with_seed(id);
    std::iter::repeat_with(move || {
        build_payload(
            random.u64(..),
            draw_length(&mut random, node.options.long_per_100k),
        )
    })
}

/// Makes a few streams slow, so that they overlap faults and fill their windows.
pub async fn sleep_rarely(random: &mut Rng) {
    if random.u8(..200) == 0 {
        sleep(Duration::from_millis(random.u64(..300))).await;
    }
}

pub fn draw_message_count(random: &mut Rng, id: u64) -> u32 {
    random.u32(..[2, 20, 20, 400][id as usize % 4])
}

pub fn record_step(node: &Node, id: u64, step: StreamStep) {
    node.recorder.append_record(id, Step::Stream(step));
}

fn record_failure(node: &Node, id: u64, step: StreamStep, error: StreamError) {
    record_step(node, id, step);
    if error != StreamError::Cancelled {
        eprintln!("stream {id:#x}: {step:?}: {error}");
    }
}

async fn send_messages(node: &Node, id: u64, mut sender: StreamSender) {
    let mut random = Rng::with_seed(!id);
    let count = draw_message_count(&mut random, id);
    let result = async {
        for message in generate_messages(node, id).take(count as usize) {
            sleep_rarely(&mut random).await;
            sender.send(message).await?;
        }
        if random.u8(..10) == 0 {
            record_step(node, id, StreamStep::DropSender);
            return Ok(());
        }
        record_step(node, id, StreamStep::Finish { count });
        sender
            .finish()
            .await
            .inspect(|()| record_step(node, id, StreamStep::Finished))
    };
    if let Err(error) = result.await {
        record_failure(node, id, StreamStep::SendFailed, error);
    }
}

async fn receive_messages(node: &Node, id: u64, mut receiver: StreamReceiver) {
    let mut random = Rng::with_seed(id.rotate_left(20));
    let max_count = if random.u8(..10) == 0 {
        random.u32(..20)
    } else {
        u32::MAX
    };
    for (count, expected) in (0..max_count).zip(generate_messages(node, id)) {
        sleep_rarely(&mut random).await;
        match receiver.recv().await {
            Ok(Some(message)) if message == expected => {}
            Ok(Some(_)) => return record_step(node, id, StreamStep::WrongMessage),
            Ok(None) => return record_step(node, id, StreamStep::End { count }),
            Err(error) => return record_failure(node, id, StreamStep::ReceiveFailed, error),
        }
    }
    record_step(node, id, StreamStep::DropReceiver);
}

async fn run_stream(node: &Node, sending_id: u64, stream: Stream) {
    tokio::join!(
        send_messages(node, sending_id, stream.sender),
        receive_messages(node, sending_id ^ REPLY_BIT, stream.receiver)
    );
}

async fn open_stream(node: &Node, transport: Transport, host: u8, destination: Destination<'_>) {
    let id = node.workload.allocate_id();
    record_step(node, id, StreamStep::Open { host });
    match transport.open_stream(destination, &id.to_le_bytes()).await {
        Ok(stream) => run_stream(node, id, stream).await,
        Err(error) => record_step(
            node,
            id,
            StreamStep::OpenFailed {
                is_undelivered: error.is_undelivered(),
            },
        ),
    }
}

pub async fn run_streams(node: &'static Node, endpoint: Endpoint, mut random: Rng) {
    endpoint::record_endpoint_events(node, &endpoint);
    let transport = Transport::new(endpoint);
    tokio::spawn(transport.serve_streams(move |header: Bytes, stream| {
        let id = parse_id(&header);
        record_step(node, id, StreamStep::Accept);
        run_stream(node, id | REPLY_BIT, stream)
    }));
    let (mut generator, mut tasks) = (Generator::new(node, random.fork(), 1), JoinSet::new());
    while !node.is_terminated.load(Relaxed) {
        while tasks.try_join_next().is_some() {}
        if tasks.len() < MAX_OPEN_STREAMS && node.get_control().is_sending.load(Relaxed) != 0 {
            let host = (node.options.host + random.u8(1..HOST_COUNT)) % HOST_COUNT;
            let destination = generator.draw_destination(host).0;
            tasks.spawn(open_stream(node, transport.clone(), host, destination));
        }
        sleep(Duration::from_secs(1) / node.options.streams_per_second).await;
    }
    tasks.join_all().await;
    transport.shut_down(DRAIN_TIMEOUT).await;
}
