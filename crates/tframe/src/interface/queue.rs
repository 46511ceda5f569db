//! Queues of records with payloads.

use std::collections::VecDeque;
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tframe_io::queue::{
    Consumer, CorruptQueue, EntryWriter, Producer, Urgency, allocate_queue, allocate_small_queue,
};
use tframe_proto::{Arena, Payload, SHORT_MESSAGE_BYTES};

/// What a record states in place of a long payload's length if its payload follows it.
const INLINE_MARKER: u32 = u32::MAX;

/// The long payloads of the records in a queue, in order.
type BufferTable = Arc<Mutex<VecDeque<Bytes>>>;

/// What a queue holds of a record's payload.
pub(crate) enum Content<'a> {
    Inline(&'a [u8]),
    /// The length.
    Long(usize),
}

/// Returns the next record that `queue` has made available.
#[inline(always)]
pub(crate) fn read_record<T: BorshDeserialize>(
    queue: &mut Consumer,
) -> Result<Option<(T, Content<'_>)>, CorruptQueue> {
    let Some(mut entry) = queue.pop()? else {
        return Ok(None);
    };
    let (length, record) = <(u32, T)>::deserialize(&mut entry).map_err(|_| CorruptQueue)?;
    let content = match length {
        INLINE_MARKER => Content::Inline(entry),
        _ => Content::Long(length as usize),
    };
    Ok(Some((record, content)))
}

/// The payload of a received record.
pub(crate) enum Body<'a> {
    Inline(&'a [u8]),
    Buffer(Bytes),
}

impl Body<'_> {
    #[inline(always)]
    pub(crate) fn as_payload(&self) -> Payload<'_> {
        match self {
            Self::Inline(bytes) => Payload::Slice(bytes),
            Self::Buffer(bytes) => Payload::Shared(bytes),
        }
    }
}

/// Returns the ends of a queue between two threads.
pub(crate) fn create_queue<T>() -> io::Result<(Sender<T>, Receiver<T>)> {
    allocate_queue().map(connect_ends)
}

/// The same for a queue of a shard.
pub(crate) fn create_small_queue<T>() -> io::Result<(Sender<T>, Receiver<T>)> {
    allocate_small_queue().map(connect_ends)
}

fn connect_ends<T>((producer, consumer): (Producer, Consumer)) -> (Sender<T>, Receiver<T>) {
    let (sender, mut receiver) = (Sender::new(producer), Receiver::new(consumer));
    receiver.buffers = sender.buffers.clone();
    (sender, receiver)
}

/// A position in a [`Sender`]'s output. It counts only what can wait outside the queue.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// Records that found the queue full.
    pub(crate) overflow_count: u64,
    /// Long payloads.
    pub(crate) buffer_count: u64,
}

impl Progress {
    #[inline]
    pub(super) fn covers(self, other: Self) -> bool {
        self.overflow_count >= other.overflow_count && self.buffer_count >= other.buffer_count
    }
}

/// The writing end, which never waits or refuses. The send and receive limits bound what it holds.
pub(crate) struct Sender<T> {
    queue: Producer,
    buffers: BufferTable,
    /// Entries that found the queue full.
    overflow: VecDeque<Vec<u8>>,
    pushed: Progress,
    /// While present, it takes the records in place of the queue, for a reader on the same thread.
    pub(crate) bypass: Option<(VecDeque<(T, Bytes)>, Arena)>,
    record_type: PhantomData<T>,
}

impl<T> Sender<T> {
    pub(crate) fn new(queue: Producer) -> Self {
        Self {
            queue,
            buffers: BufferTable::default(),
            overflow: VecDeque::new(),
            pushed: Progress::default(),
            bypass: None,
            record_type: PhantomData,
        }
    }

    /// Takes the next long payload, for a receiver in another process.
    #[inline]
    pub(crate) fn take_buffer(&mut self) -> Option<Bytes> {
        self.buffers.lock().pop_front()
    }

    /// Returns the position after the last record.
    #[inline]
    pub(crate) fn get_pushed_progress(&self) -> Progress {
        self.pushed
    }

    /// Returns how far the records are in the queue, without the last `unsent_buffer_count` long payloads.
    #[inline]
    pub(crate) fn get_written_progress(&self, unsent_buffer_count: usize) -> Progress {
        Progress {
            overflow_count: self.pushed.overflow_count - self.overflow.len() as u64,
            buffer_count: self.pushed.buffer_count - unsent_buffer_count as u64,
        }
    }

    /// See [`Producer::read_cutoff`].
    #[inline]
    pub(crate) fn read_cutoff(&self) -> u64 {
        self.queue.read_cutoff()
    }

    /// Returns whether records wait for room in the queue.
    #[inline]
    pub(crate) fn has_overflow(&self) -> bool {
        !self.overflow.is_empty()
    }
}

impl<T: BorshSerialize> Sender<T> {
    #[inline(always)]
    pub(crate) fn push(&mut self, record: T) {
        self.push_with_payload(record, Payload::Slice(&[]));
    }

    #[inline(always)]
    pub(crate) fn push_with_payload(&mut self, record: T, payload: Payload<'_>) {
        if let Some((records, arena)) = &mut self.bypass {
            let data = match payload {
                Payload::Slice([]) => Bytes::new(),
                Payload::Slice(bytes) => arena.copy_bytes(bytes),
                _ => payload.to_bytes(),
            };
            return records.push_back((record, data));
        }
        let (length, inline_bytes) = match payload.as_slice() {
            bytes if bytes.len() <= SHORT_MESSAGE_BYTES => (INLINE_MARKER, bytes),
            bytes => {
                self.buffers.lock().push_back(payload.to_bytes());
                self.pushed.buffer_count += 1;
                (bytes.len() as u32, &[][..])
            }
        };
        let header = (length, record);
        let write_entry = |entry: &mut EntryWriter<'_>| {
            header
                .serialize(entry)
                .expect("an EntryWriter returns no error");
            entry.append_bytes(inline_bytes);
        };
        if !self.overflow.is_empty() || !self.queue.push_with(write_entry) {
            std::hint::cold_path();
            let mut entry = borsh::to_vec(&header).expect("a Vec returns no error");
            entry.extend_from_slice(inline_bytes);
            entry.shrink_to_fit();
            self.overflow.push_back(entry);
            self.pushed.overflow_count += 1;
        }
    }

    /// Publishes as many records as fit, and returns whether the receiver must be woken.
    #[inline(always)]
    pub(crate) fn flush(&mut self, urgency: Urgency) -> bool {
        self.move_overflow();
        self.queue.publish_entries(urgency)
    }

    /// Like [`flush`](Self::flush), for a receiver that never sleeps on the queue.
    #[inline(always)]
    pub(crate) fn flush_without_wake(&mut self) {
        self.move_overflow();
        self.queue.store_position();
    }

    /// See [`Producer::prefetch_entry`].
    #[inline(always)]
    pub(crate) fn prefetch_record(&mut self, payload_length: usize) {
        self.queue.prefetch_entry(size_of::<T>() + payload_length);
    }

    #[inline(always)]
    fn move_overflow(&mut self) {
        while self
            .overflow
            .pop_front_if(|entry| self.queue.push([entry, &[]]))
            .is_some()
        {
            if self.overflow.is_empty() {
                self.overflow.shrink_to_fit();
            }
        }
    }

    /// Returns whether the receiver has read every record.
    #[inline]
    pub(crate) fn is_empty(&mut self) -> bool {
        self.overflow.is_empty() && self.queue.is_empty()
    }

    /// Returns the result of `read_receiver_position` once every record in the queue has been read.
    #[inline]
    pub(crate) fn get_position(&self) -> u64 {
        self.queue.get_position()
    }

    /// Returns a number that grows whenever the receiver reads.
    #[inline]
    pub(crate) fn read_receiver_position(&mut self) -> u64 {
        self.queue.read_consumer_position()
    }
}

/// The reading end.
pub(crate) struct Receiver<T> {
    pub(crate) queue: Consumer,
    buffers: BufferTable,
    record_type: PhantomData<T>,
}

impl<T> Receiver<T> {
    pub(crate) fn new(queue: Consumer) -> Self {
        Self {
            queue,
            buffers: BufferTable::default(),
            record_type: PhantomData,
        }
    }
}

impl<T: BorshDeserialize> Receiver<T> {
    /// Returns the next record that `queue` has made available.
    #[inline(always)]
    pub(crate) fn pop(&mut self) -> Result<Option<(T, Body<'_>)>, CorruptQueue> {
        let Some((record, content)) = read_record(&mut self.queue)? else {
            return Ok(None);
        };
        let body = match content {
            Content::Inline(bytes) => Body::Inline(bytes),
            Content::Long(_) => Body::Buffer(self.buffers.lock().pop_front().ok_or(CorruptQueue)?),
        };
        Ok(Some((record, body)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_beyond_the_capacity_follow_in_order() {
        let create_payload = |index: u32| vec![index as u8; index as usize % 1100];
        let (mut sender, mut receiver) = create_queue().unwrap();
        (0..10_000).for_each(|index| {
            sender.push_with_payload(index, Payload::Slice(&create_payload(index)))
        });
        let mut expected = 0;
        while !sender.is_empty() {
            sender.flush(Urgency::Immediate);
            assert!(receiver.queue.poll_entries());
            while let Some((index, body)) = receiver.pop().unwrap() {
                assert_eq!(
                    (index, body.as_payload().as_slice()),
                    (expected, &create_payload(expected)[..])
                );
                expected += 1;
            }
            receiver.queue.release_entries();
            assert_eq!(receiver.queue.is_producer_blocked(), expected < 10_000);
        }
        assert_eq!(expected, 10_000);
    }
}
