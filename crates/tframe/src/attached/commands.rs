//! The daemon's end of a client's shared memory. It checks each command before the adapter sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tframe_io::queue::{Consumer, CorruptQueue, Producer, QueueMemory};
use tframe_proto::{Engine, Limits, MessageKind, Nanos};

use super::bulk::{BulkReceiver, BulkSender};
use crate::interface::{
    Adapter, Body, Command, Content, MAX_NAME_BYTES, Operation, Receiver, Reporter, Sender,
    read_record,
};

/// The cost of the commands that one call applies, after which other clients have their turn.
const BATCH_COST: usize = 256;
/// The cost of a command that searches one peer's queue. Most commands cost 1.
const SEARCH_COST: usize = 32;
/// No command is read while this many wait for long payloads.
const MAX_WAITING_COMMANDS: usize = 1 << 16;

/// With lower limits, a client may still give back this much, which it can have dequeued at one time.
const MIN_REQUEUE_LIMIT_BYTES: usize = 128 << 20;

/// The long payload of a [`Command::Requeue`], counted for as long as the daemon holds it. The engine's
/// budgets limit only what arrives from the network.
struct RequeuedPayload {
    bytes: Bytes,
    total_bytes: Arc<AtomicUsize>,
}

impl RequeuedPayload {
    /// Returns `bytes`, which count in `total_bytes` until their last clone is dropped.
    fn charge_bytes(
        bytes: Bytes,
        total_bytes: &Arc<AtomicUsize>,
        limits: &Limits,
    ) -> Result<Bytes, CorruptQueue> {
        let limit = limits.receive_long_bytes.saturating_add(limits.long_bytes);
        let previous_bytes = total_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
        let total_bytes = total_bytes.clone();
        let payload = Bytes::from_owner(Self { bytes, total_bytes });
        (previous_bytes < limit.max(MIN_REQUEUE_LIMIT_BYTES))
            .then_some(payload)
            .ok_or(CorruptQueue)
    }
}

impl AsRef<[u8]> for RequeuedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for RequeuedPayload {
    fn drop(&mut self) {
        self.total_bytes
            .fetch_sub(self.bytes.len(), Ordering::Relaxed);
    }
}

pub(super) struct ClientQueues {
    pub(super) adapter: Adapter,
    long_commands: BulkReceiver<Command>,
    long_completions: BulkSender,
    limits: Limits,
    /// See [`RequeuedPayload`].
    requeued_bytes: Arc<AtomicUsize>,
}

impl ClientQueues {
    pub(super) fn new(memories: [QueueMemory; 4], limits: Limits) -> Self {
        let [commands, long_commands, completions, long_completions] = memories;
        let mut adapter = Adapter::new(
            Receiver::new(Consumer::new(commands)),
            Sender::new(Producer::new(completions)),
        );

        adapter.reporter.expect_copies();
        Self {
            adapter,
            long_commands: BulkReceiver::new(long_commands),
            long_completions: BulkSender::new(long_completions),
            limits,
            requeued_bytes: Arc::default(),
        }
    }

    /// Returns whether the client must read before it gets further completions.
    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.adapter.reporter.completions.has_overflow()
            || self.long_completions.get_unsent_bytes() > self.limits.receive_long_bytes
    }

    pub(super) fn has_unsent_completions(&self) -> bool {
        self.is_full() || self.long_completions.get_unsent_bytes() > 0
    }

    #[inline]
    pub(super) fn has_input(&mut self) -> bool {
        !self.is_full() && (self.has_records() || self.long_commands.has_input())
    }

    #[inline]
    fn has_records(&mut self) -> bool {
        self.long_commands.get_waiting_count() < MAX_WAITING_COMMANDS
            && self.adapter.commands.queue.poll_entries()
    }

    /// Applies a bounded batch of commands. It follows a successful [`has_input`](Self::has_input).
    pub(super) fn apply_commands(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
    ) -> Result<(), CorruptQueue> {
        let Adapter { commands, reporter } = &mut self.adapter;
        let mut cost = 0;
        while cost < BATCH_COST
            && self.long_commands.get_waiting_count() < MAX_WAITING_COMMANDS
            && let Some((command, content)) = read_record(&mut commands.queue)?
        {
            cost += match command {
                Command::Cancel(..)
                | Command::AwaitReply(..)
                | Command::SetSenderBlocked(..)
                | Command::Connect(_)
                | Command::RestoreDialled { .. } => SEARCH_COST,
                Command::SetForcedTcp(..)
                | Command::ReconnectAll
                | Command::BeginDrain
                | Command::AnswerDrain
                | Command::ShutDown { .. } => BATCH_COST,
                _ => 1,
            };
            let has_waiting = self.long_commands.get_waiting_count() > 0;
            match (content, &command) {
                (Content::Long(length), _) if length > self.limits.max_message_bytes => {
                    return Err(CorruptQueue);
                }
                (Content::Long(length), _) => self.long_commands.expect_payload(command, length),
                // These must follow the earlier submissions.
                (_, Command::ShutDown { .. } | Command::AnswerDrain | Command::AwaitReply(..))
                    if has_waiting =>
                {
                    self.long_commands.expect_payload(command, 0)
                }
                (_, Command::Cancel(target, tag)) if has_waiting => {
                    engine.cancel_submission(now, target.as_destination(), *tag);
                    self.long_commands.expect_payload(command, 0);
                }
                (Content::Inline(bytes), _) => apply_command(
                    now,
                    engine,
                    reporter,
                    &self.limits,
                    command,
                    Body::Inline(bytes),
                )?,
            }
        }
        commands.queue.release_entries();
        if self.long_commands.has_input() {
            self.long_commands
                .receive_payloads(|command, mut payload| {
                    if matches!(command, Command::Requeue(..)) {
                        payload = RequeuedPayload::charge_bytes(
                            payload,
                            &self.requeued_bytes,
                            &self.limits,
                        )?;
                    }
                    apply_command(
                        now,
                        engine,
                        reporter,
                        &self.limits,
                        command,
                        Body::Buffer(payload),
                    )
                })?;
        }
        reporter.finish_commands(now, engine);
        Ok(())
    }

    /// Returns whether long payloads have advanced, and whether the client must be woken.
    #[inline]
    pub(super) fn publish_completions(&mut self) -> (bool, bool) {
        let completions = &mut self.adapter.reporter.completions;
        (
            self.long_completions.copy_payloads(completions),
            self.long_completions.flush(completions),
        )
    }

    /// Asks the client for a wake-up. Check [`has_input`](Self::has_input) afterwards.
    pub(super) fn begin_wait(&mut self) {
        self.long_commands
            .begin_wait(&mut self.adapter.commands.queue);
    }

    pub(super) fn end_wait(&mut self) {
        self.long_commands
            .end_wait(&mut self.adapter.commands.queue);
    }
}

#[inline(always)]
fn apply_command(
    now: Nanos,
    engine: &mut Engine,
    reporter: &mut Reporter,
    limits: &Limits,
    command: Command,
    body: Body<'_>,
) -> Result<(), CorruptQueue> {
    let is_valid = match &command {
        Command::Submit {
            operation: Operation::Reply(id),
            ..
        }
        | Command::Dequeue { id, .. }
        | Command::Confirm(id)
        | Command::Refuse(id)
        | Command::Renew(id)
        | Command::AbandonRequest(id)
        | Command::ReportOversizedReply(id) => !engine.is_forged(*id),
        Command::Requeue(header, sender) => {
            let (short_messages, _) = engine.get_receive_usage();
            !engine.is_forged(header.id)
                && !header.id.is_reply()
                && !matches!(header.kind, MessageKind::Reply { .. })
                && sender.name.len() <= MAX_NAME_BYTES
                && short_messages / 2
                    <= limits.receive_short_messages + limits.short_messages + MAX_WAITING_COMMANDS
        }
        _ => true,
    };
    if !is_valid {
        return Err(CorruptQueue);
    }
    reporter.apply_command(now, engine, command, body.as_payload());
    Ok(())
}
