//! One engine on one simulated core.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Wake;

use tframe_fabric::{Burst, Checksum, Delivery, Header};
use tframe_proto::{Engine, Nanos, Output, Packet, PacketPayload, StreamId};

use super::cost::CostTable;
use super::host::{Nic, Scratch};
use super::kernel::Kernel;

/// Packets taken from the receive queue in one pass.
const BATCH_SIZE: usize = 32;
/// Descriptors of one core's receive queue.
const RECEIVE_QUEUE_LENGTH: usize = 4096;

/// Sets one engine's bit in the endpoint's set of engines with forwarded work.
struct EngineWaker {
    woken: Arc<AtomicU32>,
    index: usize,
}

impl Wake for EngineWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.woken.fetch_or(1 << self.index, Relaxed);
    }
}

/// A busy-polling core. Its clock advances by the cost of each operation, and passes through
/// the driver's loop in which nothing would happen are skipped.
pub(super) struct Core {
    pub engine: Engine,
    pub index: usize,
    /// During a pass the current time, and afterwards the end of that pass.
    pub now: Nanos,
    /// Start of the current pass. Passes run whole, so this orders the actions of different cores.
    pub pass_start: Nanos,
    pub costs: CostTable,
    receive_queue: VecDeque<Delivery>,
    /// Consecutive passes that sent and received nothing although the engine had work pending.
    pub idle_pass_count: u32,
}

impl Core {
    pub fn new(mut engine: Engine, index: usize, costs: CostTable, woken: Arc<AtomicU32>) -> Self {
        engine.set_waker(Arc::new(EngineWaker { woken, index }).into());
        Self {
            engine,
            index,
            now: 0,
            pass_start: 0,
            costs,
            receive_queue: VecDeque::new(),
            idle_pass_count: 0,
        }
    }

    /// Charges for one send or one delivery.
    pub fn charge_message(&mut self) {
        self.now += self.costs.message_ns;
    }

    /// Returns whether the receive queue had room for the packet.
    pub fn push_packet(&mut self, delivery: Delivery) -> bool {
        let has_room = self.receive_queue.len() < RECEIVE_QUEUE_LENGTH;
        if has_room {
            self.receive_queue.push_back(delivery);
        }
        has_room
    }

    pub fn has_packets(&self) -> bool {
        !self.receive_queue.is_empty()
    }

    /// Gives one batch of packets to the engine, and shows each to `observe` first. `charge_owner`
    /// gets the cost to its flow's engine of each packet that is forwarded.
    pub fn receive_packets(
        &mut self,
        scratch: &mut Scratch,
        mut observe: impl FnMut(&Delivery),
        mut charge_owner: impl FnMut(&Header, Nanos),
    ) {
        let batch_size = self.receive_queue.len().min(BATCH_SIZE);
        let buffer = &mut scratch.packet_buffer;
        let mut handle_burst = |burst: &Burst<bytes::Bytes>| {
            buffer.clear();
            burst.append_to(buffer, Checksum::Offloaded);
            let byte_ns = self.costs.get_byte_cost(burst.payload_len);
            let forwarded_count = self.engine.get_counters().packets_forwarded;
            self.now += self.costs.forward_packet_ns + byte_ns / 2;
            self.engine.handle_packet(self.now, buffer, true);
            if self.engine.get_counters().packets_forwarded == forwarded_count {
                self.now +=
                    self.costs.receive_packet_ns - self.costs.forward_packet_ns + byte_ns / 2;
            } else {
                charge_owner(&burst.header, self.costs.forwarded_packet_ns + byte_ns);
            }
        };
        for delivery in self.receive_queue.drain(..batch_size) {
            observe(&delivery);
            scratch.coalescer.push(delivery.packet, &mut handle_burst);
        }
        scratch.coalescer.flush(&mut handle_burst);
    }

    /// Lets the engine transmit. Returns whether it sent anything.
    pub fn transmit(&mut self, nic: &mut Nic, kernel: &mut Kernel) -> bool {
        let mut output = CoreOutput {
            now: self.now,
            costs: &self.costs,
            nic,
            kernel,
            has_sent: false,
        };
        self.engine.transmit(self.now, &mut output);
        self.now = output.now;
        output.has_sent
    }
}

struct CoreOutput<'a, 'b> {
    now: Nanos,
    costs: &'a CostTable,
    nic: &'a mut Nic<'b>,
    kernel: &'a mut Kernel,
    has_sent: bool,
}

impl Output for CoreOutput<'_, '_> {
    fn has_capacity(&mut self) -> bool {
        self.nic.has_capacity(self.now)
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        let header =
            Header::parse_headers(packet.headers).expect("the engine writes valid headers");
        let payload = match packet.payload {
            PacketPayload::Records(bytes) => self.nic.copy_payload(bytes),
            PacketPayload::Tagged(bytes) => bytes,
        };
        self.now += self.costs.transmit_packet_ns + self.costs.get_byte_cost(payload.len());
        self.has_sent = true;
        self.nic
            .send_packet(self.now, header, payload, packet.segment_size);
    }

    fn write_stream(&mut self, stream: StreamId, bytes: &[u8]) -> usize {
        self.now += self.costs.stream_call_ns;
        let length = self.kernel.write(self.now, stream, bytes, self.nic);
        self.now += self.costs.get_byte_cost(length);
        self.has_sent = true;
        length
    }
}
