//! Work that moves between the engines of an endpoint.

use super::Engine;
use crate::group::{Command, Mail, Target};
use crate::{Delivery, FailureReason, Nanos, Payload, PeerId, SECOND};

/// How long `connect` keeps dialling.
const CONNECT_NS: Nanos = 5 * SECOND;

impl Engine {
    /// Runs a command if this engine owns the target, and forwards it otherwise.
    pub(super) fn route_command(&mut self, now: Nanos, target: Target, command: Command) {
        let id = self.resolve_target(now, target).ok();
        if let Some(id) = id.filter(|&id| self.peers.find(id).is_some()) {
            return self.run_command(now, id, command);
        }
        // The owner may be this engine, if the peer is still in its mailbox.
        match (
            id.and_then(|id| self.context.group.find_peer_owner(id)),
            command,
        ) {
            (Some(owner), command) => self
                .context
                .group
                .post_mail(owner, Mail::Command(target, command)),
            (None, Command::Submit(submission, _)) => self.context.report_failure(
                submission.ticket,
                FailureReason::Unreachable,
                Delivery::No,
            ),
            (None, Command::Requeue(held)) => {
                held.discard(FailureReason::Unreachable, &mut self.context)
            }
            (None, _) => {}
        }
    }

    fn run_command(&mut self, now: Nanos, id: PeerId, command: Command) {
        let (Some(peer), context) = (self.peers.find(id), &mut self.context) else {
            return;
        };
        match command {
            Command::Submit(submission, data) => {
                match peer.check_submission(submission.role, submission.session) {
                    Ok(()) => peer.submit(now, submission, Payload::Shared(&data), context),
                    Err(error) => {
                        context.report_failure(submission.ticket, error.get_reason(), Delivery::No)
                    }
                }
            }
            Command::Connect if peer.path.is_none() => {
                peer.dialer.request_path(now, CONNECT_NS);
                peer.mark_ready(context);
            }
            Command::Connect => {}
            Command::Redial => {
                peer.dialer.skip_backoff(now);
                peer.mark_ready(context);
            }
            Command::Cancel { tag, engine } => peer.cancel_messages(tag, engine, context),
            Command::Confirm(message) => peer.confirm_message(now, message, context),
            Command::Requeue(held) => peer.offer_message(now, *held, context),
            Command::ForceTcp(is_forced) => {
                peer.dialer.is_forced_tcp = is_forced;
                if let Some(entry) = context.group.lock_directory().get_entry(id) {
                    entry.is_forced_tcp = is_forced;
                }
                self.enforce_tcp(now, id.index);
            }
            Command::FinishDial(result) => self.finish_dial(now, id.index, result),
        }
    }

    #[inline]
    pub(super) fn handle_mail(&mut self, now: Nanos) {
        if !self.context.group.has_mail() {
            return;
        }
        self.context.group.flush_mail();
        let mut buffer = std::mem::take(&mut self.mail_buffer);
        self.context.group.take_mail(&mut buffer);
        for mail in buffer.drain(..) {
            match mail {
                Mail::Command(target, command) => self.route_command(now, target, command),
                Mail::Outcome(event, charge) => self.context.queues.push_outcome(event, charge),
                Mail::Packet(packet, arrival_engine) => {
                    self.handle_forwarded_packet(now, &packet, arrival_engine)
                }
                Mail::StreamRecords(stream, records) => {
                    self.handle_stream_records(now, stream, &records)
                }
                Mail::Binding(transfer) => {
                    let (mut binding, mut records) = *transfer;
                    binding.path.visit_records(&mut |id| {
                        self.context.records.import_record(id, &mut records)
                    });
                    if binding.path.get_flow().is_some() {
                        self.route_binding(now, binding);
                    } else {
                        self.bind_path(now, binding);
                    }
                }
                Mail::Evict => {
                    let path_count = self.context.group.lock_directory().path_count;
                    if path_count >= self.context.config.limits.flow_budget {
                        self.evict_path(now);
                    }
                }
                Mail::Peer(peer, records) => self.adopt_peer(now, peer, *records),
            }
        }
        self.mail_buffer = buffer;
    }
}
