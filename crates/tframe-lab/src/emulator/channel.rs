//! Queues between the emulator's threads.

use rtrb::{Consumer, Producer, RingBuffer};
use tframe_fabric::Delivery;

use super::ingress::Transmission;

/// Entries of each queue: about 10 ms of what one thread can read from the kernel.
const CAPACITY: usize = 8192;

pub(super) enum Message {
    /// For the shard that owns the flow.
    Transmit {
        time_ns: u64,
        host: usize,
        transmission: Transmission,
        /// The index of the ring among those of `host`, or `None` for its kernel.
        ring: Option<usize>,
    },
    /// A packet that is due, for the thread that owns the host's kernel port.
    Deliver(Delivery),
}

/// One thread's queues to all threads, itself included.
pub(super) struct Senders {
    producers: Vec<Producer<Message>>,
    pub drop_count: u64,
}

impl Senders {
    pub fn send(&mut self, thread: usize, message: Message) {
        self.drop_count += u64::from(self.producers[thread].push(message).is_err());
    }
}

/// Returns each thread's outgoing and incoming queues.
pub(super) fn create_mesh(thread_count: usize) -> Vec<(Senders, Vec<Consumer<Message>>)> {
    let create_ends = |_| {
        let senders = Senders {
            producers: Vec::new(),
            drop_count: 0,
        };
        (senders, Vec::new())
    };
    let mut mesh: Vec<_> = (0..thread_count).map(create_ends).collect();
    for source in 0..thread_count {
        for destination in 0..thread_count {
            let (producer, consumer) = RingBuffer::new(CAPACITY);
            mesh[source].0.producers.push(producer);
            mesh[destination].1.push(consumer);
        }
    }
    mesh
}
