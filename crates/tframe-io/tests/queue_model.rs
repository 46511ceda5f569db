//! Checks the queue's own source with loom: entries arrive whole and in order, no access to them races,
//! and no wake-up or cutoff is lost.
#![allow(unsafe_code)]

#[allow(dead_code, unused_imports)]
#[path = "../src/queue.rs"]
mod queue;

/// Memory whose accesses loom tracks.
mod sys {
    use std::cell::Cell;
    use std::io;

    use loom::cell::UnsafeCell;
    pub use loom::sync::atomic::fence;
    use loom::sync::atomic::{self, Ordering};

    pub const CACHE_LINE_BYTES: usize = 64;
    /// Four of the longest entries, of which two can be queued.
    pub const QUEUE_BUFFER_BYTES: u64 = 4 * (8 + crate::queue::MAX_ENTRY_BYTES as u64);

    pub struct AtomicU64(atomic::AtomicU64);

    impl AtomicU64 {
        pub fn load(&self, ordering: Ordering) -> u64 {
            self.0.load(ordering)
        }

        /// Loom leaves a store and a concurrent swap unordered, although Rust orders all writes to one word.
        pub fn store(&self, value: u64, ordering: Ordering) {
            self.swap(value, ordering);
        }

        pub fn swap(&self, value: u64, ordering: Ordering) -> u64 {
            self.0.swap(value, ordering)
        }
    }

    pub struct Mapping {
        bytes: Vec<Cell<u8>>,
        /// For each offset that is a multiple of 8: the word there, and a marker for the entry there.
        words: Vec<(AtomicU64, UnsafeCell<()>)>,
    }

    // SAFETY: Loom runs one thread at a time.
    unsafe impl Sync for Mapping {}

    impl Mapping {
        pub fn map_anonymous(length: usize) -> io::Result<Self> {
            let words = (0..length / 8).map(|_| (AtomicU64(0.into()), UnsafeCell::new(())));
            Ok(Self {
                bytes: vec![Cell::new(0); length],
                words: words.collect(),
            })
        }

        pub fn map_shared<File>(_: File, _: u64, _: usize) -> io::Result<Self> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn get_word(&self, offset: usize) -> &AtomicU64 {
            &self.words[offset / 8].0
        }

        pub fn get_pointer(&self, offset: usize, length: usize) -> *mut u8 {
            if length > 0 {
                self.words[offset / 8].1.with_mut(|_| {});
            }
            self.bytes[offset..][..length].as_ptr().cast_mut().cast()
        }
    }

    pub fn prefetch_line(_: *const u8) {}

    pub fn prefetch_line_for_write(_: *const u8) {}
}

use loom::sync::mpsc;
use queue::{Consumer, MAX_ENTRY_BYTES, Producer, Urgency, allocate_queue};

fn push_entry(producer: &mut Producer, index: u8) -> bool {
    producer.push([&[index; MAX_ENTRY_BYTES], &[]])
}

/// Reads the available entries, which must continue from `next_index`.
fn pop_entries(consumer: &mut Consumer, next_index: &mut u8) {
    while let Some(entry) = consumer.pop().unwrap() {
        assert_eq!(entry, [*next_index; MAX_ENTRY_BYTES]);
        *next_index += 1;
    }
    consumer.release_entries();
}

/// A lost wake-up is a deadlock.
fn check_wake_ups() {
    let (mut producer, mut consumer) = allocate_queue().unwrap();
    let (wake_sender, wake_receiver) = mpsc::channel();
    let thread = loom::thread::spawn(move || {
        for index in 0..2 {
            assert!(push_entry(&mut producer, index));
            if producer.publish_entries(Urgency::Immediate) {
                wake_sender.send(()).unwrap();
            }
        }
    });
    let mut next_index = 0;
    while next_index < 2 {
        if consumer.begin_wait(Urgency::Immediate) {
            wake_receiver.recv().unwrap();
        }
        consumer.end_wait();
        pop_entries(&mut consumer, &mut next_index);
    }
    thread.join().unwrap();
}

/// The fifth entry overwrites the first.
fn check_reuse() {
    let (mut producer, mut consumer) = allocate_queue().unwrap();
    let thread = loom::thread::spawn(move || {
        let mut next_index = 0;
        while next_index < 5 {
            if !consumer.poll_entries() {
                loom::thread::yield_now();
            }
            pop_entries(&mut consumer, &mut next_index);
        }
    });
    for index in 0..5 {
        while !push_entry(&mut producer, index) {
            loom::thread::yield_now();
        }
        producer.publish_entries(Urgency::Immediate);
    }
    thread.join().unwrap();
}

/// The consumer sees the entry, or the producer the cutoff.
fn check_cutoff() {
    let (mut producer, mut consumer) = allocate_queue().unwrap();
    let thread = loom::thread::spawn(move || {
        assert!(push_entry(&mut producer, 0));
        producer.publish_entries(Urgency::Immediate);
        producer.read_cutoff()
    });
    consumer.publish_cutoff(1);
    let has_entry = consumer.poll_entries();
    assert!(thread.join().unwrap() == 1 || has_entry);
}

fn main() {
    let mut model = loom::model::Builder::new();
    model.preemption_bound = Some(2);
    model.check(check_reuse);
    model.check(check_wake_ups);
    model.check(check_cutoff);
}
