//! Takes what hosts send, and passes each packet to the shard of its flow.

use std::collections::VecDeque;

use tframe_fabric::{Checksum, DropReason, Header};

use super::channel::{Message, Sender};
use super::{BATCH_PACKETS, RetiredQueues};
use crate::emulator::{EmulatorResult, Shared};
use crate::vhost::TransmitQueue;

struct Source {
    host: u16,
    index: u8,
    queue: TransmitQueue,
    new_count: usize,
    /// The shard and the message number of each frame that has not been released.
    lent: VecDeque<Option<(usize, u64)>>,
    /// When the queue was last found empty.
    empty_ns: u64,
}

pub(super) struct Reader {
    sources: Vec<Source>,
    /// Indexed by shard.
    pub senders: Vec<Sender>,
    retired_queues: RetiredQueues,
}

impl Reader {
    pub fn new(retired_queues: RetiredQueues) -> Self {
        Self {
            sources: Vec::new(),
            senders: Vec::new(),
            retired_queues,
        }
    }

    pub fn add_host(&mut self, host: usize, queues: Vec<TransmitQueue>) {
        self.sources
            .extend((0..).zip(queues).map(|(index, queue)| Source {
                host: host as u16,
                index,
                queue,
                new_count: 0,
                lent: VecDeque::new(),
                empty_ns: 0,
            }));
    }

    /// Returns whether there was a packet.
    pub fn read_packets(
        &mut self,
        shared: &Shared,
        now_ns: u64,
        result: &mut EmulatorResult,
    ) -> bool {
        self.sources
            .iter()
            .for_each(|source| source.queue.prefetch_descriptor());
        let mut has_packets = false;
        for source in &mut self.sources {
            source.new_count = source.queue.take_frames(BATCH_PACKETS);
            has_packets |= source.new_count > 0;
            if source.new_count > 0 && shared.is_measured(now_ns) {
                result
                    .read_delay
                    .record_many(now_ns - source.empty_ns, source.new_count as u64);
            }
            if source.new_count < BATCH_PACKETS {
                source.empty_ns = now_ns;
            }
        }
        for source in &mut self.sources {
            for later_count in (0..source.new_count).rev() {
                let frame = source.queue.get_frame(later_count);
                let packet = frame.get_ipv4_packet();
                let checksum = if frame.needs_checksum {
                    Checksum::Offloaded
                } else {
                    Checksum::Complete
                };
                let Ok((header, range)) = Header::parse(packet, checksum) else {
                    // The kernel also sends IPv6 router solicitations and multicast reports.
                    if !packet.is_empty() {
                        result.stats.count_drop(DropReason::Malformed, packet.len());
                    }
                    source.lent.push_back(None);
                    continue;
                };
                let shard = shared
                    .layout
                    .get_shard(&shared.network, source.host.into(), &header);
                let number = self.senders[shard].send(Message {
                    time_ns: now_ns,
                    payload: &packet[range],
                    header,
                    segment_size: frame.segment_size,
                    host: source.host,
                    queue: source.index,
                });
                source.lent.push_back(Some((shard, number)));
            }
        }
        self.senders.iter_mut().for_each(Sender::flush);
        has_packets
    }

    /// Returns to the hosts the buffers that the shards have released.
    pub fn release_buffers(&mut self) {
        self.senders.iter_mut().for_each(Sender::read_releases);
        let is_released = |entry: &mut Option<(usize, u64)>| {
            entry.is_none_or(|(shard, number)| self.senders[shard].is_released(number))
        };
        for source in &mut self.sources {
            while source.lent.pop_front_if(is_released).is_some() {
                source.queue.release_frame();
            }
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut retired_queues = self.retired_queues.lock().expect("no holder panics");
        retired_queues.extend(self.sources.drain(..).map(|source| source.queue));
    }
}
