//! The check of the `client_memory` fuzz target.

use std::collections::HashMap;
use std::net::SocketAddr;

use borsh::BorshDeserialize;
use tframe_io::queue::{Consumer, Producer, QueueMemory, Urgency};
use tframe_proto::{Action, Engine, Limits, Output, Packet, StreamId, TcpParameters};

use super::commands::ClientQueues;
use super::connection::map_queues;
use crate::interface::{Command, Completion, MessageHeader, Operation, Target, read_record};

/// The connections on which an engine dials itself.
#[derive(Default)]
pub(super) struct OwnStreams {
    other_ends: HashMap<StreamId, StreamId>,
    writes: Vec<(StreamId, Vec<u8>)>,
}

impl OwnStreams {
    pub(super) fn serve_engine(&mut self, now: u64, engine: &mut Engine, address: SocketAddr) {
        for (stream, bytes) in self.writes.drain(..) {
            engine.handle_stream_data(now, stream, &bytes);
        }
        let parameters = TcpParameters::new_unrestricted(address.port());
        while let Some(action) = engine.poll_action() {
            if let Action::Connect { stream, remote, .. } = action
                && remote == address
                && let Some(accepted) = engine.accept_stream(now, address, parameters)
            {
                self.other_ends
                    .extend([(stream, accepted), (accepted, stream)]);
                engine.handle_stream_connected(now, stream, parameters);
            }
        }
    }
}

impl Output for OwnStreams {
    fn has_capacity(&mut self) -> bool {
        true
    }

    fn send_packet(&mut self, _: Packet<'_>) {}

    fn write_stream(&mut self, stream: StreamId, bytes: &[u8]) -> usize {
        let other_end = self.other_ends.get(&stream);
        self.writes
            .extend(other_end.map(|&end| (end, bytes.to_vec())));
        bytes.len()
    }
}

/// One command, and the damage done to it.
#[derive(BorshDeserialize)]
struct Step {
    kind: u8,
    argument: u8,
    elapsed_ms: u8,
    /// If it is inside the record, `damage` is written there.
    damage_offset: u8,
    damage: [u8; 4],
}

fn build_command(step: &Step, now: u64, target: Target, header: Option<MessageHeader>) -> Command {
    let (tag, flag) = (step.argument.into(), step.argument & 1 == 1);
    let build_submission = |operation, target| Command::Submit {
        operation,
        target,
        tag,
        deadline: now + (tag << 24),
        is_fail_fast: flag,
    };
    match (step.kind % 16, header) {
        (0, Some(header)) => build_submission(Operation::Reply(header.id), target),
        (1 | 2, Some(header)) => Command::Dequeue {
            id: header.id,
            length: tag as u32,
            is_confirmed: flag,
        },
        (3, Some(header)) => Command::Requeue(header),
        (4, _) if flag => Command::ReleaseReply((tag << 8) as u32),
        (4, _) => Command::AwaitReply(target, tag, (tag >> 1) as u8),
        (5, Some(header)) if flag => Command::AbandonRequest(header.id),
        (5, Some(header)) => Command::Confirm(header.id),
        (6, Some(header)) => Command::WithholdRequests(header.id, u8::from(flag) * tag as u8),
        (7, Some(header)) => Command::ReportOversizedReply(header.id),
        (13, Some(header)) if flag => Command::Renew(header.id),
        (8, _) => Command::Cancel(target, tag),
        (9, _) if tag == 0 => Command::ShutDown {
            deadline: now + (1 << 30),
        },
        (9, _) if tag == 2 => Command::AnswerDrain,
        (9, _) if tag == 1 => Command::BeginDrain,
        (9, _) if tag < 64 => Command::ReconnectAll,
        (9, _) => Command::SetForcedTcp(Some(target), flag),
        (10, _) => build_submission(Operation::Probe, target),
        (11 | 12, _) => build_submission(Operation::Send, target),
        _ => build_submission(Operation::Call, target),
    }
}

/// Plays a client that sends to itself, and damages its records as `input` says. The daemon's side must
/// not panic, and must write only valid completions. Returns the number of messages that it reported.
pub fn check_client_memory(mut input: &[u8]) -> usize {
    let address = ([192, 0, 2, 1], 7000).into();
    let config = tframe_proto::Config::new("client".into(), address, 1, 1);
    let mut engine = Engine::create_group(config, 0).remove(0);
    let files = [(); 4].map(|()| QueueMemory::create_file().expect("there is memory for a queue"));
    let map_files = || map_queues(&files).expect("the files are queues");
    let [commands, payloads, completions, _] = map_files();
    let [mut commands, mut payloads] = [commands, payloads].map(Producer::new);
    let mut completions = Consumer::new(completions);
    let mut queues = ClientQueues::new(map_files(), Limits::default(), &mut engine);
    let (mut now, mut headers) = (engine.get_ready_time(), Vec::new());
    let mut streams = OwnStreams::default();
    while let Ok(step) = Step::deserialize(&mut input) {
        now += u64::from(step.elapsed_ms).pow(3) * 30;
        let header = headers
            .iter()
            .rev()
            .nth(usize::from(step.argument % 4))
            .copied();
        let command = build_command(&step, now, Target::Address(address), header);
        let is_long = step.kind >= 224;
        let length = if is_long { 1500 } else { u32::MAX };
        let mut record = borsh::to_vec(&(length, command)).expect("a Vec accepts writes");
        let damaged = record.iter_mut().skip(step.damage_offset.into());
        damaged
            .zip(step.damage.repeat(1 + usize::from(step.kind >> 4 & 1)))
            .for_each(|(byte, value)| *byte = value);
        commands.push([&record, b"payload"]);
        if is_long {
            payloads.push([&[0; 1500], &[]]);
        }
        commands.publish_entries(Urgency::Immediate);
        payloads.publish_entries(Urgency::Immediate);
        // The daemon ends the connection at an error. Continuing reaches more states.
        if queues.has_input() {
            _ = queues.apply_commands(now, &mut engine);
        }
        for _ in 0..4 {
            engine.transmit(now, &mut streams);
            engine.handle_timers(now);
            streams.serve_engine(now, &mut engine, address);
            queues.adapter.reporter.report_events(now, &mut engine);
            queues.adapter.reporter.report_renewals(now, &mut engine);
        }
        queues.publish_completions();
        queues.confirm_replies(now, &mut engine);
        completions.poll_entries();
        while let Some((completion, _)) =
            read_record(&mut completions).expect("completions are valid")
        {
            if let Completion::Message { header, .. } = completion {
                headers.push(header);
            }
        }
        completions.release_entries();
    }
    headers.len()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tframe_proto::{Destination, Event, Payload, SendOptions};

    use super::*;
    use crate::attached::bulk::BulkSender;
    use crate::interface::Sender;

    /// Returns the request of a call of `engine` to itself, with no receipt.
    fn receive_request(now: u64, engine: &mut Engine, address: SocketAddr) -> MessageHeader {
        let (payload, mut streams) = (Bytes::from_static(b"data"), OwnStreams::default());
        let options = SendOptions::default();
        let destination = Destination::Address(address);
        (engine.call(now, destination, Payload::Shared(&payload), options)).unwrap();
        for _ in 0..100 {
            engine.transmit(now, &mut streams);
            engine.handle_timers(now);
            streams.serve_engine(now, engine, address);
            if let Some(Event::Message(request)) = engine.poll_event_deferred(now) {
                return MessageHeader {
                    id: request.id,
                    kind: request.kind,
                    valid_until: request.valid_until,
                };
            }
        }
        panic!("no request within 100 passes");
    }

    #[test]
    fn requeued_requests_count_against_the_limits() {
        let address = ([192, 0, 2, 1], 7000).into();
        let config = tframe_proto::Config::new("client".into(), address, 1, 1);
        let mut engine = Engine::create_group(config, 0).remove(0);
        let header = receive_request(engine.get_ready_time(), &mut engine, address);
        let files = [(); 4].map(|()| QueueMemory::create_file().unwrap());
        let [commands, payloads, ..] = map_queues(&files).unwrap();
        let (mut commands, mut payloads) = (
            Sender::new(Producer::new(commands)),
            BulkSender::new(payloads),
        );
        let limits = Limits {
            long_bytes: 96 << 20,
            receive_long_bytes: 64 << 20,
            ..Limits::default()
        };
        let mut queues = ClientQueues::new(map_queues(&files).unwrap(), limits, &mut engine);
        // The lease has ended, so the engine holds each copy.
        let (now, payload) = (header.valid_until + 1, Bytes::from(vec![0; 4 << 20]));
        let accepted_count = (0..60).position(|_| {
            let command = Command::Requeue(header);
            commands.push_with_payload(command, Payload::Shared(&payload));
            while payloads.copy_payloads(&mut commands) {
                payloads.flush(&mut commands);
                while queues.has_input() {
                    if queues.apply_commands(now, &mut engine).is_err() {
                        return true;
                    }
                }
            }
            false
        });
        assert_eq!(accepted_count, Some(40));
    }

    #[test]
    fn damaged_commands_cause_no_panic() {
        let check_seed = |seed| {
            let mut input = [0; 4096];
            let mut random = fastrand::Rng::with_seed(seed);
            random.fill(&mut input);
            input
                .chunks_mut(8)
                .filter(|_| random.bool())
                .for_each(|step| step[4..].fill(0xff));
            super::check_client_memory(&input)
        };
        assert!((0..500).map(check_seed).sum::<usize>() > 5000);
    }
}
