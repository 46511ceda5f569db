//! The interface between an application and an engine: commands go one way and completions the
//! other, as plain data in single-producer queues. See `journal/library-hand-off.md`.
//!
//! [`Adapter`] is the engine's side. It shares no pointer with the application's side, so the queues
//! work between processes as they do between threads. A short payload follows its record in the
//! queue, and a record names a long one by its handle in a buffer table.

mod adapter;
mod queue;
mod records;
mod window;

pub(crate) use self::adapter::Adapter;
pub(crate) use self::queue::{Body, Receiver, Sender, create_queue};
pub(crate) use self::records::{Command, Completion, MessageHeader, Notice, Operation, Target};
