//! Runs the model on the headers of a set of flows.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::SocketAddrV4;

use rustc_hash::FxBuildHasher;
use tframe_fabric::{Packet, Stats};

use super::BATCH_PACKETS;
use super::channel::{Message, Receiver, Sender};
use super::payload::{HeldBuffers, HostPayload, PinnedPayload};
use crate::emulator::Shared;
use crate::emulator::model::Model;

const STEERING_ENTRIES: usize = 1 << 16;
/// A writer gets a packet this long before it is due, which covers the time between the threads.
const LEAD_NS: u64 = 3000;

pub(super) struct Shard {
    model: Model<HostPayload>,
    readers: Vec<(Receiver, HeldBuffers)>,
    /// Indexed by host, with the number and the payload of each message that has not been released.
    writers: Vec<(Sender, VecDeque<(u64, PinnedPayload)>)>,
    /// The queue that last transmitted each flow. As the virtio specification describes, it also receives the flow.
    steering: Box<[Option<u8>]>,
}

#[inline(always)]
fn hash_flow(local: SocketAddrV4, remote: SocketAddrV4) -> usize {
    let pack =
        |address: SocketAddrV4| u64::from(address.ip().to_bits()) << 16 | u64::from(address.port());
    FxBuildHasher.hash_one((pack(local), pack(remote))) as usize % STEERING_ENTRIES
}

impl Shard {
    pub fn new(model: Model<HostPayload>, readers: Vec<Receiver>, writers: Vec<Sender>) -> Self {
        Self {
            model,
            readers: readers
                .into_iter()
                .map(|receiver| (receiver, HeldBuffers::default()))
                .collect(),
            writers: writers
                .into_iter()
                .map(|sender| (sender, VecDeque::new()))
                .collect(),
            steering: vec![None; STEERING_ENTRIES].into(),
        }
    }

    /// Returns whether it moved a packet.
    pub fn forward_packets(&mut self, shared: &Shared, now_ns: u64) -> bool {
        let mut is_busy = false;
        self.model.prefetch_link_work(now_ns);
        for (receiver, _) in &mut self.readers {
            receiver.prefetch_messages(BATCH_PACKETS);
        }
        for (receiver, buffers) in &mut self.readers {
            is_busy |= 0 < receiver.take_messages(BATCH_PACKETS, |message| {
                let Message {
                    time_ns,
                    host,
                    header,
                    segment_size,
                    ..
                } = *message;
                self.steering[hash_flow(header.source, header.destination)] = Some(message.queue);
                // SAFETY: `release_buffers` releases a message only when `buffers` has counted it.
                let payload = unsafe { buffers.hold_buffer(now_ns, message.payload) };
                self.model.send_packet(
                    time_ns,
                    host.into(),
                    Packet::new(header, payload),
                    segment_size,
                );
                true
            });
        }
        self.model.advance(now_ns);
        for (host, (sender, lent)) in self.writers.iter_mut().enumerate() {
            while let Some(delivery) = self.model.pop_delivery(host, now_ns + LEAD_NS) {
                is_busy = true;
                let Packet {
                    header, payload, ..
                } = delivery.packet;
                let steered_queue = self.steering[hash_flow(header.destination, header.source)];
                let number = sender.send(Message {
                    time_ns: delivery.time_ns,
                    payload: payload.as_ref(),
                    header,
                    segment_size: None,
                    host: host as u16,
                    queue: steered_queue
                        .unwrap_or_else(|| (delivery.queue % shared.layout.queue_count) as u8),
                });
                lent.push_back((number, payload.into()));
            }
            sender.flush();
        }
        is_busy
    }

    /// Returns to the readers the buffers that have been delivered, dropped or copied.
    pub fn release_buffers(&mut self, now_ns: u64) {
        for (sender, _) in &mut self.writers {
            sender.read_releases();
        }
        for (sender, lent) in &mut self.writers {
            while lent
                .pop_front_if(|(number, _)| sender.is_released(*number))
                .is_some()
            {}
        }
        for (receiver, buffers) in &mut self.readers {
            receiver.release_messages(buffers.release_buffers(now_ns));
        }
    }

    pub fn get_stats(&self) -> Stats {
        self.model.get_stats()
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        // A writer may still be reading the copies among these payloads.
        self.writers
            .drain(..)
            .for_each(|(_, lent)| std::mem::forget(lent));
    }
}
