//! What application threads ask of an engine thread.

use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use tframe_proto::{Message, MessageId, Nanos, SHORT_MESSAGE_BYTES, SendOptions};

use super::budget::Target;

const BLOCK_BYTES: usize = 4096;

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
    },
    Confirm(MessageId),
    /// Confirms a reply. The engine thread drops the identity, whose reference count is in its cache.
    ConfirmReply(Message),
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
    /// The payloads of short messages.
    pub(super) bytes: Vec<u8>,
    /// How many outcomes of earlier exchanges the application had not dequeued.
    pub(super) backlog: usize,
}

impl Batch {
    #[inline]
    pub(super) fn push_command(&mut self, command: Command) {
        claim_cache_lines(&mut self.commands, 1);
        self.commands.push(command);
    }

    #[inline]
    pub(super) fn push_bytes(&mut self, bytes: &[u8]) -> Range<usize> {
        claim_cache_lines(&mut self.bytes, bytes.len());
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        start..self.bytes.len()
    }
}

/// Writes ahead of the end of `vector` if appending `count` elements crosses into a new block.
///
/// The engine's core has read this memory, so each first write to a line waits for that core.
/// Here those waits overlap; appending would pay them one by one, at each unlock.
#[inline]
fn claim_cache_lines<T>(vector: &mut Vec<T>, count: usize) {
    let block_length = BLOCK_BYTES / size_of::<T>();
    // Blocks start an eighth of a block in, so that a batch of one small command claims nothing.
    let compute_block_index = |length: usize| (length + block_length * 7 / 8) / block_length;
    if compute_block_index(vector.len()) == compute_block_index(vector.len() + count) {
        return;
    }
    let spare = vector.spare_capacity_mut();
    let end = spare.len().min(count + block_length);
    spare[..end].fill_with(MaybeUninit::zeroed);
    std::hint::black_box(spare);
}

/// Reads each cache line of a short message. In a batch, these misses overlap.
#[inline]
pub(super) fn load_cache_lines(data: &[u8]) {
    let lines = data[..data.len().min(SHORT_MESSAGE_BYTES)]
        .iter()
        .step_by(64);
    std::hint::black_box(lines.chain(data.last()).fold(0, |sum, byte| sum ^ byte));
}
