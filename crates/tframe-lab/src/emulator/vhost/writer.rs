//! Copies one host's packets from their senders' buffers to its own.

use tframe_fabric::DropReason;

use super::BATCH_PACKETS;
use super::channel::{Message, Receiver};
use crate::emulator::{EmulatorResult, Shared};
use crate::vhost::ReceiveQueue;

const PREFETCH_DISTANCE: usize = 3;

pub(super) struct Writer {
    queues: Vec<ReceiveQueue>,
    /// Indexed by shard, with the number of messages in `batch`.
    receivers: Vec<(Receiver, usize)>,
    batch: Vec<Message>,
}

impl Writer {
    pub fn new(queues: Vec<ReceiveQueue>, receivers: Vec<Receiver>) -> Self {
        Self {
            queues,
            receivers: receivers
                .into_iter()
                .map(|receiver| (receiver, 0))
                .collect(),
            batch: Vec::new(),
        }
    }

    /// Returns whether a packet was due.
    pub fn write_packets(
        &mut self,
        shared: &Shared,
        now_ns: u64,
        result: &mut EmulatorResult,
    ) -> bool {
        self.batch.clear();
        for (receiver, _) in &mut self.receivers {
            receiver.prefetch_messages(BATCH_PACKETS);
        }
        for (receiver, count) in &mut self.receivers {
            *count = receiver.take_messages(BATCH_PACKETS, |message| {
                let is_due = message.time_ns <= now_ns;
                if is_due {
                    self.batch.push(*message);
                }
                is_due
            });
        }
        // SAFETY: The messages are released below.
        let get_payload = |message: &Message| unsafe { &*message.payload };
        let mut later_payloads = self.batch.iter().map(get_payload);
        later_payloads
            .by_ref()
            .take(PREFETCH_DISTANCE)
            .for_each(tframe_io::prefetch);
        self.queues.iter_mut().for_each(ReceiveQueue::notify_host);
        let is_measured = shared.is_measured(now_ns);
        for message in &self.batch {
            tframe_io::prefetch(later_payloads.next().unwrap_or_default());
            if !self.queues[usize::from(message.queue)]
                .write_packet(&message.header, get_payload(message))
            {
                result
                    .stats
                    .count_drop(DropReason::RxQueueFull, message.payload.len());
            }
            if is_measured {
                result.delivery_lateness.record(now_ns - message.time_ns);
            }
        }
        self.queues
            .iter_mut()
            .for_each(ReceiveQueue::publish_frames);
        for (receiver, count) in &mut self.receivers {
            receiver.release_messages(*count);
        }
        !self.batch.is_empty()
    }
}
