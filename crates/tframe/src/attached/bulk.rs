//! Long payloads between processes. They have a queue of their own, in the order of their records,
//! so that short messages never wait for them.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use bytes::{Buf, Bytes};
use tframe_io::queue::{Consumer, CorruptQueue, MAX_ENTRY_BYTES, Producer, QueueMemory, Urgency};
use tframe_proto::Nanos;

use crate::buffers::BUFFER_POOL;
use crate::interface::Sender;

/// Entries copied per call, which bounds the delay of other work.
const BATCH_LENGTH: usize = 64;
/// How long a producer sleeps while its queue is full.
pub(super) const FULL_QUEUE_RETRY_NS: Nanos = 50_000;

pub(super) struct BulkSender {
    queue: Producer,
    payloads: VecDeque<Bytes>,
    unsent_bytes: usize,
}

impl BulkSender {
    pub(super) fn new(memory: QueueMemory) -> Self {
        Self {
            queue: Producer::new(memory),
            payloads: VecDeque::new(),
            unsent_bytes: 0,
        }
    }

    pub(super) fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Returns how many payloads of the last `copy_payloads` are not wholly in the queue.
    pub(super) fn get_unsent_count(&self) -> usize {
        self.payloads.len()
    }

    /// Copies a batch of the long payloads of `records` to the queue, and returns whether any fitted.
    #[inline]
    pub(super) fn copy_payloads(&mut self, records: &mut Sender<impl BorshSerialize>) -> bool {
        while let Some(payload) = records.take_buffer() {
            self.unsent_bytes += payload.len();
            self.payloads.push_back(payload);
        }
        let unsent_bytes = self.unsent_bytes;
        for _ in 0..BATCH_LENGTH {
            let Some(payload) = self.payloads.front_mut() else {
                break;
            };
            let length = payload.len().min(MAX_ENTRY_BYTES);
            if !self.queue.push([&payload[..length], &[]]) {
                break;
            }
            payload.advance(length);
            self.unsent_bytes -= length;
            self.payloads.pop_front_if(|payload| payload.is_empty());
        }
        self.unsent_bytes < unsent_bytes
    }

    /// Publishes both queues, and returns whether the receiver must be woken.
    #[inline]
    pub(super) fn flush(&mut self, records: &mut Sender<impl BorshSerialize>) -> bool {
        records.flush(Urgency::Immediate) | self.queue.publish_entries(Urgency::Immediate)
    }
}

/// Joins each record `T` with its payload.
pub(super) struct BulkReceiver<T> {
    queue: Consumer,
    /// Records and the lengths of their payloads.
    waiting: VecDeque<(T, usize)>,
    /// The received part of the first one's payload.
    buffer: Vec<u8>,
}

impl<T> BulkReceiver<T> {
    pub(super) fn new(memory: QueueMemory) -> Self {
        Self {
            queue: Consumer::new(memory),
            waiting: VecDeque::new(),
            buffer: Vec::new(),
        }
    }

    pub(super) fn get_waiting_count(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn expect_payload(&mut self, record: T, length: usize) {
        self.waiting.push_back((record, length));
    }

    #[inline]
    pub(super) fn has_input(&mut self) -> bool {
        self.waiting
            .front()
            .is_some_and(|(_, length)| *length == 0 || self.queue.poll_entries())
    }

    /// Like [`has_input`](Self::has_input), for the entries that its last call has found.
    pub(super) fn has_available_input(&self) -> bool {
        !self.waiting.is_empty() && self.queue.has_available_entries()
    }

    /// Copies a batch of entries, and passes each record that they complete to `handle_record`.
    pub(super) fn receive_payloads(
        &mut self,
        mut handle_record: impl FnMut(T, Bytes) -> Result<(), CorruptQueue>,
    ) -> Result<(), CorruptQueue> {
        for _ in 0..BATCH_LENGTH {
            let Some(&(_, length)) = self.waiting.front() else {
                break;
            };
            let missing_bytes = length - self.buffer.len();
            if missing_bytes > 0 {
                let Some(entry) = self.queue.pop()? else {
                    break;
                };
                if entry.len() > missing_bytes {
                    return Err(CorruptQueue);
                }
                if self.buffer.capacity() == 0 {
                    self.buffer = BUFFER_POOL.allocate_buffer(length);
                }
                self.buffer.extend_from_slice(entry);
            }
            if let Some((record, _)) = self.waiting.pop_front_if(|_| self.buffer.len() == length) {
                handle_record(
                    record,
                    BUFFER_POOL.freeze_buffer(std::mem::take(&mut self.buffer)),
                )?;
            }
        }
        self.queue.release_entries();
        Ok(())
    }

    /// Asks the producer of this queue and of `records` for a wake-up, and returns false if there is
    /// input already.
    pub(super) fn begin_wait(&mut self, records: &mut Consumer) -> bool {
        // A blocked producer retries by itself.
        records.begin_wait(Urgency::Immediate);
        if !self.waiting.is_empty() {
            self.queue.begin_wait(Urgency::Immediate);
        }
        !records.poll_entries() && !self.has_input()
    }

    pub(super) fn end_wait(&mut self, records: &mut Consumer) {
        records.end_wait();
        self.queue.end_wait();
    }
}
