//! One engine on one simulated core.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Wake;

use tframe::driver::Driver;
use tframe_fabric::Delivery;
use tframe_proto::{Engine, Nanos};

use super::cost::CostTable;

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

/// A core that runs the library's driver loop. Its clock advances by the cost of each operation,
/// and passes in which nothing would happen are skipped.
pub(super) struct Core {
    pub engine: Engine,
    pub driver: Driver,
    pub index: usize,
    /// During a pass the current time, and afterwards the end of that pass.
    pub now: Nanos,
    /// Start of the current pass. Passes run whole, so this orders the actions of different cores.
    pub pass_start: Nanos,
    /// How far the engine's clock is ahead of virtual time.
    pub clock_offset_ns: Nanos,
    /// From when the thread sleeps, unless work arrives first.
    pub sleep_time: Nanos,
    pub costs: CostTable,
    pub receive_queue: VecDeque<Delivery>,
    /// Packets taken from that queue, after coalescing.
    pub arrived_count: u64,
    /// Consecutive passes that sent and received nothing although the engine had work pending.
    pub idle_pass_count: u32,
    /// The TLS flights whose cost `now` includes.
    pub charged_flight_count: u64,
    /// The total of `charge_counted_work`.
    counted_ns: Nanos,
}

impl Core {
    pub fn new(
        mut engine: Engine,
        driver: Driver,
        costs: CostTable,
        clock_offset_ns: Nanos,
        woken: Arc<AtomicU32>,
    ) -> Self {
        let index = engine.get_index();
        engine.set_waker(Arc::new(EngineWaker { woken, index }).into());
        Self {
            engine,
            driver,
            index,
            now: 0,
            pass_start: 0,
            clock_offset_ns,
            sleep_time: Nanos::MAX,
            costs,
            receive_queue: VecDeque::new(),
            arrived_count: 0,
            idle_pass_count: 0,
            charged_flight_count: 0,
            counted_ns: 0,
        }
    }

    /// Returns the time on the engine's clock.
    pub fn read_clock(&self) -> Nanos {
        self.now + self.clock_offset_ns
    }

    /// Converts a time on the engine's clock to virtual time. `Nanos::MAX` stays.
    pub fn convert_clock(&self, time: Nanos) -> Nanos {
        match time {
            Nanos::MAX => time,
            _ => time.saturating_sub(self.clock_offset_ns),
        }
    }

    /// Charges for one send or one delivery.
    pub fn charge_message(&mut self) {
        self.driver.record_activity(self.now);
        self.now += self.costs.message_ns;
    }

    /// Charges for the timers, the hand-offs and the packets that were not forwarded since the last call.
    pub fn charge_counted_work(&mut self) {
        let counters = self.engine.get_counters();
        let processing_ns = self.costs.receive_packet_ns - self.costs.forward_packet_ns;
        let total_ns = self
            .arrived_count
            .saturating_sub(counters.packets_forwarded)
            * processing_ns
            + counters.timers_expired * self.costs.timer_ns
            + counters.handoffs_received * self.costs.handoff_work_ns;
        self.now += total_ns.saturating_sub(std::mem::replace(&mut self.counted_ns, total_ns));
    }

    /// Returns when the core runs for work that is ready at `time`.
    pub fn compute_start_time(&self, time: Nanos) -> Nanos {
        let delay_ns = if time > self.sleep_time {
            self.costs.wake_delay_ns
        } else {
            0
        };
        time.saturating_add(delay_ns).max(self.now)
    }

    /// Returns whether the receive queue had room for the packet.
    pub fn push_packet(&mut self, delivery: Delivery) -> bool {
        let has_room = self.receive_queue.len() < RECEIVE_QUEUE_LENGTH;
        if has_room {
            self.receive_queue.push_back(delivery);
        }
        has_room
    }
}
