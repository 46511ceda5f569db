//! The daemon's end of a client's shared memory. It checks each command before the adapter sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tframe_io::queue::{Consumer, CorruptQueue, Producer, QueueMemory};
use tframe_proto::{Engine, Limits, MessageKind, Nanos};

use super::bulk::{BulkReceiver, BulkSender};
use super::order::CommandOrder;
use crate::interface::{
    Adapter, Body, Command, Content, Operation, Receiver, Reporter, Sender, read_record,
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
    order: CommandOrder,
    long_completions: BulkSender,
    limits: Limits,
    /// See [`RequeuedPayload`].
    requeued_bytes: Arc<AtomicUsize>,
}

impl ClientQueues {
    pub(super) fn new(memories: [QueueMemory; 4], limits: Limits, engine: &mut Engine) -> Self {
        let [commands, long_commands, completions, long_completions] = memories;
        let mut adapter = Adapter::new(
            Receiver::new(Consumer::new(commands)),
            Sender::new(Producer::new(completions)),
        );
        adapter.reporter.expect_other_process(engine);
        Self {
            adapter,
            long_commands: BulkReceiver::new(long_commands),
            order: CommandOrder::default(),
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
        !self.is_full()
            && (self.has_records()
                || self.long_commands.has_input()
                || self.order.has_ready_commands())
    }

    #[inline]
    fn has_records(&mut self) -> bool {
        self.order.count_commands() < MAX_WAITING_COMMANDS
            && self.adapter.commands.queue.poll_entries()
    }

    /// Applies a bounded batch of commands. It follows a successful [`has_input`](Self::has_input).
    pub(super) fn apply_commands(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
    ) -> Result<(), CorruptQueue> {
        if !self.order.has_ready_commands() {
            self.read_records(now, engine)?;
            self.receive_payloads()?;
        }
        let (reporter, mut cost) = (&mut self.adapter.reporter, 0);
        while cost < BATCH_COST
            && let Some((command, payload)) = self.order.pop_ready_command()
        {
            cost += get_cost(&command);
            let body = Body::Buffer(payload);
            apply_command(now, engine, reporter, &self.limits, command, body)?;
        }
        reporter.finish_commands(now, engine);
        Ok(())
    }

    /// Reads a batch of commands, and applies those that wait for nothing.
    #[inline]
    fn read_records(&mut self, now: Nanos, engine: &mut Engine) -> Result<(), CorruptQueue> {
        let (Adapter { commands, reporter }, mut cost) = (&mut self.adapter, 0);
        while cost < BATCH_COST
            && self.order.count_commands() < MAX_WAITING_COMMANDS
            && let Some((command, content)) = read_record(&mut commands.queue)?
        {
            cost += get_cost(&command);
            match content {
                Content::Long(length) if length > self.limits.max_message_bytes => {
                    return Err(CorruptQueue);
                }
                Content::Long(length) => {
                    self.order.add_long_command(&command);
                    self.long_commands.expect_payload(command, length);
                }
                Content::Inline(bytes) => {
                    if let Some(command) = self.order.defer_command(command, bytes) {
                        let body = Body::Inline(bytes);
                        apply_command(now, engine, reporter, &self.limits, command, body)?;
                    }
                }
            }
        }
        commands.queue.release_entries();
        Ok(())
    }

    #[inline]
    fn receive_payloads(&mut self) -> Result<(), CorruptQueue> {
        if !self.long_commands.has_input() {
            return Ok(());
        }
        self.long_commands.receive_payloads(|command, mut payload| {
            if matches!(command, Command::Requeue(_)) {
                payload =
                    RequeuedPayload::charge_bytes(payload, &self.requeued_bytes, &self.limits)?;
            }
            self.order.complete_command(command, payload);
            Ok(())
        })
    }

    /// Returns whether commands have been read and not applied.
    pub(super) fn has_waiting_commands(&self) -> bool {
        self.order.count_commands() > 0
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

    /// Confirms the replies that the client is certain to read. It directly follows
    /// [`publish_completions`](Self::publish_completions).
    #[inline]
    pub(super) fn confirm_replies(&mut self, now: Nanos, engine: &mut Engine) {
        let reporter = &mut self.adapter.reporter;
        let completions = &reporter.completions;
        let published = completions.get_written_progress(self.long_completions.get_unsent_count());
        if let Some(receipts) = &mut reporter.reply_receipts {
            receipts.confirm_replies(now, engine, published, completions.read_cutoff());
        }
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
fn get_cost(command: &Command) -> usize {
    match command {
        Command::Cancel(..)
        | Command::AwaitReply(..)
        | Command::WithholdRequests(..)
        | Command::Connect(_)
        | Command::RestoreDialled { .. } => SEARCH_COST,
        Command::SetForcedTcp(..)
        | Command::ReconnectAll
        | Command::BeginDrain
        | Command::AnswerDrain
        | Command::ShutDown { .. } => BATCH_COST,
        _ => 1,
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
        Command::Requeue(header) => {
            let (short_messages, _) = engine.get_receive_usage();
            !engine.is_forged(header.id)
                && !header.id.is_reply()
                && !matches!(header.kind, MessageKind::Reply { .. })
                && short_messages / 2
                    <= limits.receive_short_messages + limits.short_messages + MAX_WAITING_COMMANDS
        }
        // The client admits a send while it has an open request. The reply to that can overtake the send.
        Command::ShutDown { .. } => {
            engine.delegate_drain_admission();
            true
        }
        _ => true,
    };
    if !is_valid {
        return Err(CorruptQueue);
    }
    reporter.apply_command(now, engine, command, body.as_payload());
    Ok(())
}
