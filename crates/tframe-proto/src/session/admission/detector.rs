//! When an overload starts.
//!
//! The capacity is the highest recent rate of receipts, so a pause or a slowdown lowers it only once it has lasted.
//! What the demand exceeds it by is the excess. A closed loop has none, and a burst none that grows.

use super::conditions::{Conditions, OverloadCause};
use super::meter::{MIN_MEASURED_COUNT, ReceiptMeter, Sample};
use crate::Nanos;
use crate::timeouts::{
    MAX_RECEIPT_GAP_NS, MAX_SLOWDOWN_NS, MIN_LATENCY_RISE_NS, MIN_PAUSE_NS, OVERLOAD_DELAY_NS,
    RATE_WINDOW_NS,
};

/// A shorter queue starts an overload only if its messages would expire. A path that loses only some messages
/// leaves as many without a receipt under a light load.
const MIN_OVERLOAD_COUNT: f32 = 64.0;
/// A short message may wait for one part in this many of its timeout, if that exceeds `OVERLOAD_DELAY_NS`.
const TIMEOUT_DIVISOR: u64 = 40;
/// A sample with this many arrivals per receipt counts as a pause, because a stalled path lets some messages pass.
const STALL_FACTOR: f32 = 20.0;

#[derive(Default)]
pub struct OverloadDetector {
    /// Receipts per nanosecond, as of the last sample.
    capacity: f32,
    /// The queue that a peer with `capacity` would have at the end of that sample.
    excess_count: f32,
    growth: Option<Growth>,
    /// The end of the last pause in the receipts.
    resumed_at: Option<Nanos>,
    /// Until this time, a new path's slow start limits the rate of receipts.
    ramp_end: Nanos,
}

/// Exists while there is an excess and messages wait. Until they do, the excess may only be in transit.
#[derive(Clone, Copy)]
struct Growth {
    started_at: Nanos,
    /// Whether the growth may be the result of a pause, and began within `MAX_SLOWDOWN_NS`.
    is_recovering: bool,
    /// False while the capacity rests on one sample, or only on those of a pause.
    has_rate: bool,
    initial: Level,
}

/// What a burst, a closed loop or a pause has queued. Only an increase beyond it is an overload.
#[derive(Clone, Copy)]
struct Level {
    excess_count: f32,
    /// See `SenderState::open_count`.
    open_count: f32,
}

impl OverloadDetector {
    pub fn get_capacity(&self) -> f32 {
        self.capacity
    }

    pub fn has_excess(&self) -> bool {
        self.excess_count > 0.0
    }

    /// Begins a new queue at a peer that has sustained `capacity`.
    pub fn restart(&mut self, capacity: f32) {
        (self.capacity, self.excess_count, self.growth) = (capacity, 0.0, None);
    }

    pub fn begin_ramp(&mut self, now: Nanos) {
        self.ramp_end = now + MAX_SLOWDOWN_NS;
    }

    /// Returns `excess_count` after `sample`.
    fn compute_excess(&self, sample: &Sample) -> f32 {
        let rate = self.capacity.max(sample.get_rate());
        // What was not submitted during a gap may follow it: a closed loop refills, and a paused sender catches up.
        (self.excess_count + sample.arrival_count - rate * sample.duration_ns as f32)
            .max(-rate * sample.gap_ns as f32)
    }

    /// Returns the current level, plus the recent receipts that a closed loop has yet to replace.
    fn measure_level(&self, meter: &ReceiptMeter, conditions: &Conditions) -> Level {
        let refill_count = meter.count_below_peak() as f32;
        Level {
            excess_count: self.compute_excess(&meter.current) + refill_count,
            open_count: conditions.sender.open_count.unwrap_or(0) as f32 + refill_count,
        }
    }

    /// Follows the newest sample of `meter`.
    pub fn handle_sample(&mut self, now: Nanos, meter: &ReceiptMeter, conditions: &Conditions) {
        let sample = &meter.recent[0];
        self.excess_count = (self.compute_excess(sample)).min(meter.get_queued_count() as f32);
        self.capacity = meter.get_recent_rate();
        if !conditions.is_marked {
            self.capacity = self.capacity.max(meter.get_sustained_rate(now));
        }
        // A shorter gap is the service of single messages.
        let service_ns = (MIN_MEASURED_COUNT as f32 / self.capacity) as Nanos;
        let has_stalled =
            sample.arrival_count > STALL_FACTOR * sample.outcomes.receipt_count as f32;
        let has_paused =
            has_stalled || sample.gap_ns >= service_ns.clamp(MIN_PAUSE_NS, MAX_RECEIPT_GAP_NS);
        if has_paused {
            self.resumed_at = Some(now);
        }
        // Behind a long queue, a new excess cannot wait for the next sample.
        let min_wait_ns =
            (meter.get_base_latency() / 4 + MIN_LATENCY_RISE_NS).max(if self.has_excess() {
                0
            } else {
                OVERLOAD_DELAY_NS
            });
        let deferral_ns = (meter.get_deferred_count(now) / self.capacity) as Nanos;
        let has_queue = (meter.get_last_wait())
            .min(meter.get_last_latency().saturating_sub(deferral_ns))
            >= min_wait_ns;
        let is_outage = sample.gap_ns >= MAX_SLOWDOWN_NS.max(2 * meter.recent[1].gap_ns);
        let is_continued = self.has_excess() && !is_outage;
        self.growth = match self.growth.filter(|_| is_continued) {
            _ if !has_queue => None,
            Some(growth) => Some(Growth {
                has_rate: growth.has_rate
                    || !has_stalled
                    || now >= growth.started_at + RATE_WINDOW_NS,
                ..growth
            }),
            None => Some(Growth {
                started_at: now,
                has_rate: !has_paused && meter.recent[1].duration_ns > 0,
                is_recovering: false,
                initial: self.measure_level(meter, conditions),
            }),
        };
    }

    /// Returns why a message with `timeout_ns` must be refused, if it must.
    pub fn detect_overload(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        meter: &ReceiptMeter,
        conditions: &Conditions,
    ) -> Option<OverloadCause> {
        let is_late = meter.has_recent_latency(timeout_ns / 2);
        // The capacity is unknown until a pause or a ramp ends.
        if (self.growth.is_none() && !is_late)
            || meter.get_time_since_receipt(now) >= MAX_RECEIPT_GAP_NS
            || now < self.ramp_end
        {
            return None;
        }
        let compute_expiry_count =
            |rate: f32| (rate * (timeout_ns / 4 * 3) as f32).max(MIN_MEASURED_COUNT as f32);
        // A slowdown has lasted for a message whose predecessors take half of its timeout.
        let rate = meter.get_recent_rate().max(meter.get_current_rate());
        if is_late
            && meter.count_waiting(now, rate, conditions.min_rtt_ns) >= compute_expiry_count(rate)
        {
            return Some(OverloadCause::Expiry);
        }
        let capacity = self.capacity.max(rate);
        let waiting_count = meter.count_waiting(now, capacity, conditions.min_rtt_ns);
        let expiry_count = compute_expiry_count(capacity);
        let [short_threshold, long_threshold] = [
            (timeout_ns / TIMEOUT_DIVISOR).max(OVERLOAD_DELAY_NS.min(timeout_ns / 2)),
            timeout_ns / 2,
        ]
        .map(|wait_ns| {
            (capacity * wait_ns as f32)
                .max(MIN_OVERLOAD_COUNT)
                .min(expiry_count)
        });

        let growth = self.update_recovery(now, meter, conditions)?;
        let min_increase = short_threshold / 2.0;
        let has_opened_more = (conditions.sender.open_count)
            .is_none_or(|count| count as f32 >= growth.initial.open_count + min_increase);
        let threshold = match (conditions.is_long, has_opened_more) {
            (false, true) if !growth.is_recovering => short_threshold,
            // Long messages that were submitted at once join the queue gradually.
            (true, false) => return None,
            // Without more open sends, a closed loop is moving its calls from other peers.
            _ => long_threshold,
        };
        let increase = self.compute_excess(&meter.current) - growth.initial.excess_count;
        (waiting_count >= threshold && increase >= min_increase).then_some(OverloadCause::Growth)
    }

    /// Returns the growth if it has a rate. What it has queued by the end of a recovery counts as initial.
    fn update_recovery(
        &mut self,
        now: Nanos,
        meter: &ReceiptMeter,
        conditions: &Conditions,
    ) -> Option<Growth> {
        let mut growth = self.growth.filter(|growth| growth.has_rate)?;
        // Deferred receipts hide the reader's pauses.
        let may_follow_pause = meter.has_peer_deferred(now)
            || (self.resumed_at.max(conditions.sender.resumed_at))
                .is_some_and(|time| growth.started_at < time + MAX_SLOWDOWN_NS);
        let is_recovering =
            may_follow_pause && !conditions.is_marked && now < growth.started_at + MAX_SLOWDOWN_NS;
        if std::mem::replace(&mut growth.is_recovering, is_recovering) && !is_recovering {
            growth.initial = self.measure_level(meter, conditions);
        }
        self.growth = Some(growth);
        self.growth
    }
}
