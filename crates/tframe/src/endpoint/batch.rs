//! What application threads ask of an engine thread.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tframe_proto::{Message, MessageId, Nanos, PeerIdentity, SHORT_MESSAGE_BYTES, SendOptions};

use super::budget::Target;

/// How far ahead of its end a vector of a batch is prefetched.
const CLAIM_DISTANCE_BYTES: usize = 2048;

#[derive(Clone, Copy)]
pub(super) enum Operation {
    Send,
    Call,
    Reply(MessageId),
}

pub(super) enum Body {
    /// A range of [`Batch::bytes`].
    Inline(Range<usize>),
    Shared(Bytes),
}

pub(super) enum Command {
    Submit {
        operation: Operation,
        target: Target,
        body: Body,
        options: SendOptions,
        is_fail_fast: bool,
    },
    Confirm(MessageId),
    DiscardReply(MessageId),
    ReportOversizedReply(MessageId),
    Requeue(Message),
    Cancel(Target, u64),
    Connect(SocketAddr),
    SetForcedTcp(Option<Target>, bool),
    ShutDown {
        deadline: Nanos,
    },
}

#[derive(Default)]
pub(super) struct Batch {
    pub(super) commands: Vec<Command>,
    /// Replies to confirm. The engine thread drops each identity, whose reference count is in its cache.
    pub(super) receipts: Vec<(MessageId, Arc<PeerIdentity>)>,
    /// The payloads of short messages.
    pub(super) bytes: Vec<u8>,
    /// How many outcomes of earlier exchanges the application had not dequeued.
    pub(super) backlog: usize,
}

impl Batch {
    /// Returns the number of commands and receipts.
    #[inline]
    pub(super) fn count_entries(&self) -> usize {
        self.commands.len() + self.receipts.len()
    }

    /// Builds the command in place. A copy from the stack would defeat store forwarding.
    #[inline(always)]
    pub(super) fn push_command(&mut self, create_command: impl FnOnce() -> Command) {
        claim_cache_lines(&mut self.commands, 1);
        self.commands.extend(std::iter::once_with(create_command));
    }

    #[inline(always)]
    pub(super) fn push_receipt(&mut self, reply: MessageId, sender: Arc<PeerIdentity>) {
        claim_cache_lines(&mut self.receipts, 1);
        self.receipts.push((reply, sender));
    }

    #[inline]
    pub(super) fn push_bytes(&mut self, bytes: &[u8]) -> Range<usize> {
        claim_cache_lines(&mut self.bytes, bytes.len());
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len()
    }
}

/// Prefetches `count` elements for writing, ahead of the end of `vector`.
///
/// The engine's core has read this memory, so each first write to a line waits for that core.
/// Without the prefetch, each unlock would wait for that write.
#[inline(always)]
fn claim_cache_lines<T>(vector: &mut Vec<T>, count: usize) {
    let start = CLAIM_DISTANCE_BYTES / size_of::<T>();
    if let Some(elements) = vector.spare_capacity_mut().get(start..start + count) {
        tframe_io::prefetch_for_write(elements);
    }
    // The second entry of a batch claims the lines before that distance.
    if (1..=count).contains(&vector.len())
        && let Some(elements) = vector.spare_capacity_mut().get(..start)
    {
        tframe_io::prefetch_for_write(elements);
    }
}

/// Starts to load a short message, or the start of a long one.
#[inline]
pub(super) fn load_cache_lines(data: &[u8]) {
    let data = &data[..data.len().min(SHORT_MESSAGE_BYTES)];
    tframe_io::prefetch(data);
    tframe_io::prefetch(&data[data.len().saturating_sub(1)..]);
}
