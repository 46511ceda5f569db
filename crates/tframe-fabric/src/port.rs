//! The transmit side of a link.
//!
//! A packet that nothing can overtake gets its departure time on arrival, by arithmetic. Only
//! low-class packets on a busy priority port wait in a queue and need an event to be served.

use std::collections::VecDeque;

use crate::{NetworkConfig, Packet, Stage, SwitchKind};

pub(crate) const PS_PER_NS: u64 = 1000;

/// A link rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rate {
    /// Picoseconds per byte, with 12 fractional bits.
    scaled_ps_per_byte: u64,
    /// Bytes per picosecond, with 64 fractional bits.
    scaled_bytes_per_ps: u64,
}

impl Rate {
    pub(crate) fn from_gbps(gbps: f64) -> Self {
        Self {
            scaled_ps_per_byte: (8000.0 * 4096.0 / gbps).round() as u64,
            scaled_bytes_per_ps: (gbps / 8000.0 * u64::MAX as f64) as u64,
        }
    }

    #[inline]
    pub(crate) fn get_duration_ps(self, wire_len: u64) -> u64 {
        (wire_len * self.scaled_ps_per_byte) >> 12
    }

    #[inline]
    pub(crate) fn count_bytes(self, duration_ps: u64) -> u64 {
        ((u128::from(duration_ps) * u128::from(self.scaled_bytes_per_ps)) >> 64) as u64
    }
}

pub(crate) struct Port<P> {
    rate: Rate,
    stage: Stage,
    /// When the last packet with a departure time has left.
    busy_until_ps: u64,
    /// Link time that this port's own packets have taken.
    work_ps: u64,
    /// Packets whose TOS byte is below this value are in the low class. 0 on a FIFO port.
    min_high_tos: u8,
    is_service_scheduled: bool,
    /// On a downlink, the time of the host's latest receive interrupt.
    interrupt_time: u64,
    waiting_bytes: u64,
    /// Low-class packets with their arrival times.
    waiting: VecDeque<(u64, Packet<P>)>,
}

impl<P> Port<P> {
    pub(crate) fn new(rate: Rate, stage: Stage, config: &NetworkConfig) -> Self {
        Self {
            rate,
            stage,
            busy_until_ps: 0,
            work_ps: 0,
            min_high_tos: config.switch.get_priority_dscp() << 2,
            is_service_scheduled: false,
            interrupt_time: 0,
            waiting_bytes: 0,
            waiting: VecDeque::new(),
        }
    }

    #[inline]
    fn get_committed_bytes(&self, now: u64) -> u64 {
        let remaining_ps = self.busy_until_ps.saturating_sub(now * PS_PER_NS);
        self.rate.count_bytes(remaining_ps)
    }

    /// Returns the bytes of both classes that have not left at `now`.
    #[inline]
    pub(crate) fn get_backlog_bytes(&self, now: u64) -> u64 {
        self.get_committed_bytes(now) + self.waiting_bytes
    }

    pub(crate) fn get_backlog_ns(&self, now: u64) -> u64 {
        let drained_ps = self.busy_until_ps + self.rate.get_duration_ps(self.waiting_bytes);
        drained_ps.div_ceil(PS_PER_NS).saturating_sub(now)
    }

    /// Returns the length of the queue that a packet with this TOS byte would join.
    #[inline]
    pub(crate) fn get_queue_bytes(&self, now: u64, tos: u8) -> u64 {
        if tos < self.min_high_tos {
            self.waiting_bytes
        } else {
            self.get_committed_bytes(now)
        }
    }

    /// Returns whether a packet that arrives at `now` must go to [`Self::enqueue`] rather than to
    /// [`Self::transmit`]. The port must have been served up to `now`.
    #[inline]
    pub(crate) fn must_wait(&self, now: u64, tos: u8) -> bool {
        tos < self.min_high_tos && self.busy_until_ps > now * PS_PER_NS
    }

    /// Commits the link to a packet and returns when its last bit leaves.
    #[inline]
    pub(crate) fn transmit(&mut self, arrival: u64, packet: &mut Packet<P>) -> u64 {
        let start_ps = self.busy_until_ps.max(arrival * PS_PER_NS);
        packet.set_wait_ns(self.stage, start_ps / PS_PER_NS - arrival);
        let duration_ps = self.rate.get_duration_ps(packet.get_wire_len());
        self.work_ps += duration_ps;
        self.busy_until_ps = start_ps + duration_ps;
        self.busy_until_ps.div_ceil(PS_PER_NS)
    }

    /// Committed packets keep their departure times.
    pub(crate) fn set_rate(&mut self, rate: Rate) {
        self.rate = rate;
    }

    /// Changes the rate if this port is an end of a host's link.
    pub(crate) fn set_host_rate(&mut self, rate: Rate) {
        if matches!(self.stage, Stage::Nic | Stage::Downlink) {
            self.set_rate(rate);
        }
    }

    /// Returns the time of the interrupt for a packet that reaches the host's NIC at `arrival`.
    #[inline]
    pub(crate) fn schedule_interrupt(&mut self, arrival: u64, interval_ns: u64) -> u64 {
        if arrival > self.interrupt_time {
            self.interrupt_time = arrival.max(self.interrupt_time + interval_ns);
        }
        self.interrupt_time
    }

    pub(crate) fn get_work_ps(&self) -> u64 {
        self.work_ps
    }

    /// Occupies the link with traffic that does not pass through this port.
    pub(crate) fn add_foreign_work(&mut self, now: u64, work_ps: u64) {
        self.busy_until_ps = self.busy_until_ps.max(now * PS_PER_NS) + work_ps;
    }

    pub(crate) fn enqueue(&mut self, now: u64, packet: Packet<P>) {
        self.waiting_bytes += packet.get_wire_len();
        self.waiting.push_back((now, packet));
    }

    /// Returns whether a waiting packet's transmission starts by `now`.
    #[inline]
    pub(crate) fn can_dequeue(&self, now: u64) -> bool {
        self.waiting_bytes > 0 && self.busy_until_ps <= now * PS_PER_NS
    }

    /// Transmits the first waiting packet and returns when its last bit leaves.
    #[inline]
    pub(crate) fn dequeue(&mut self) -> Option<(u64, Packet<P>)> {
        let (arrival, mut packet) = self.waiting.pop_front()?;
        self.waiting_bytes -= packet.get_wire_len();
        Some((self.transmit(arrival, &mut packet), packet))
    }

    /// Returns when to call [`Self::dequeue`] next, unless that event is already scheduled.
    pub(crate) fn request_service(&mut self) -> Option<u64> {
        if self.waiting_bytes == 0 || self.is_service_scheduled {
            return None;
        }
        self.is_service_scheduled = true;
        Some(self.busy_until_ps.div_ceil(PS_PER_NS))
    }

    pub(crate) fn handle_service_event(&mut self) {
        self.is_service_scheduled = false;
    }
}

impl crate::SwitchConfig {
    /// Returns the DSCP that an operator sets for short messages on these switches.
    pub fn get_priority_dscp(&self) -> u8 {
        match self.kind {
            SwitchKind::Fifo => 0,
            SwitchKind::Priority => self.priority_dscp,
        }
    }
}
