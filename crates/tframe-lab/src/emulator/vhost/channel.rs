//! Queues that lend payloads from one thread to another.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_utils::CachePadded;
use rtrb::{Consumer, Producer, RingBuffer};
use tframe_fabric::Header;

const CAPACITY: usize = 1024;

/// A packet whose payload stays valid until the receiver releases the message.
#[derive(Clone, Copy)]
pub(super) struct Message {
    /// When the host sent the packet, or when it is to receive it.
    pub time_ns: u64,
    pub payload: *const [u8],
    pub header: Header,
    pub segment_size: Option<u16>,
    pub host: u16,
    pub queue: u8,
}

// SAFETY: No thread writes to a lent payload.
unsafe impl Send for Message {}

pub(super) struct Sender {
    producer: Producer<Message>,
    unflushed: Vec<Message>,
    sent_count: u64,
    /// The last value read from `shared_released_count`.
    released_count: u64,
    shared_released_count: Arc<CachePadded<AtomicU64>>,
}

pub(super) struct Receiver {
    consumer: Consumer<Message>,
    released_count: u64,
    shared_released_count: Arc<CachePadded<AtomicU64>>,
}

pub(super) fn create_channel() -> (Sender, Receiver) {
    let (producer, consumer) = RingBuffer::new(CAPACITY);
    let sender = Sender {
        producer,
        unflushed: Vec::new(),
        sent_count: 0,
        released_count: 0,
        shared_released_count: Arc::default(),
    };
    let shared_released_count = sender.shared_released_count.clone();
    (
        sender,
        Receiver {
            consumer,
            released_count: 0,
            shared_released_count,
        },
    )
}

impl Sender {
    /// Queues `message` until a flush finds room, and returns its number.
    #[inline(always)]
    pub fn send(&mut self, message: Message) -> u64 {
        self.unflushed.push(message);
        self.sent_count += 1;
        self.sent_count - 1
    }

    #[inline]
    pub fn flush(&mut self) {
        if !self.unflushed.is_empty() {
            let count = self.producer.push_partial_slice(&self.unflushed).0.len();
            self.unflushed.drain(..count);
        }
    }

    /// Reads the receiver's progress, which misses the cache if there is any.
    #[inline]
    pub fn read_releases(&mut self) {
        self.released_count = self.shared_released_count.load(Ordering::Acquire);
    }

    #[inline(always)]
    pub fn is_released(&self, number: u64) -> bool {
        number < self.released_count
    }
}

impl Receiver {
    /// Starts to load the first messages, so that the cache misses of several channels overlap.
    #[inline]
    pub fn prefetch_messages(&mut self, max_count: usize) {
        let count = self.consumer.slots().min(max_count);
        if count > 0
            && let Ok(chunk) = self.consumer.read_chunk(count)
        {
            tframe_io::prefetch(chunk.as_slices().0);
        }
    }

    /// Passes at most `max_count` of the messages that `prefetch_messages` saw to `take`, until that returns `false`.
    #[inline(always)]
    pub fn take_messages(
        &mut self,
        max_count: usize,
        mut take: impl FnMut(&Message) -> bool,
    ) -> usize {
        let count = self.consumer.cached_slots().min(max_count);
        let (1.., Ok(chunk)) = (count, self.consumer.read_chunk(count)) else {
            return 0;
        };
        let count = chunk
            .as_slices()
            .0
            .iter()
            .take_while(|message| take(message))
            .count();
        chunk.commit(count);
        count
    }

    /// Releases the `count` oldest messages that have been taken.
    #[inline]
    pub fn release_messages(&mut self, count: usize) {
        if count > 0 {
            self.released_count += count as u64;
            self.shared_released_count
                .store(self.released_count, Ordering::Release);
        }
    }
}
