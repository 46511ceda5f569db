//! The interface between an application and an engine: commands go one way and completions the
//! other, as plain data in single-producer queues. See `journal/library-hand-off.md`.
//!
//! [`Adapter`] is the engine's side. It shares no pointer with the application's side, so the queues
//! work between processes as they do between threads. A short payload follows its record in the
//! queue, and long ones travel beside it, in the order of their records.

mod adapter;
mod queue;
mod receipts;
mod records;
mod renewals;
mod shards;
mod window;

pub(crate) use self::adapter::{Adapter, Reporter};
pub(crate) use self::queue::{
    Body, Content, Progress, Receiver, Sender, create_queue, create_small_queue, read_record,
};
pub(crate) use self::records::{
    Command, Completion, MessageHeader, Notice, Operation, Target, read_address, write_address,
};
pub(crate) use self::shards::{SHARD_COUNT, ShardQueue, TAG_INDEX_BITS, compute_tag_prefix};
