//! The rule by which a sender refuses new messages in an overload.
//!
//! Every queue between a send and the peer's application delays its receipt: the sender's own, a switch's,
//! the receive ring and the reader's. So the messages without a receipt, divided by the capacity, are the wait
//! of a new message wherever the bottleneck is. An overload starts when that wait is long because the demand
//! exceeds the capacity. A limit then keeps the wait short, until the demand falls below the capacity.
//!
//! A rate of receipts is only a lower bound of the capacity while the demand, a pause or that limit restricts it.
//! `journal/admission.md` has the alternatives.

mod conditions;
mod detector;
mod limit;
mod meter;
#[cfg(test)]
mod tests;

pub use self::conditions::{Conditions, OverloadCause, SenderState};
use self::detector::OverloadDetector;
use self::limit::QueueLimit;
pub use self::meter::MIN_MEASURED_COUNT;
use self::meter::{Outcomes, ReceiptMeter};
use crate::Nanos;
use crate::timeouts::{MAX_SLOWDOWN_NS, MIN_PAUSE_NS, RATE_WINDOW_NS};

/// The short or the long messages of one session that wait for their receipt. One that is short or fits a
/// record counts from its submission, any other from its last byte, and a reply never.
#[derive(Default)]
pub struct Admission {
    /// The outcomes since the last check.
    outcomes: Outcomes,
    /// A submission before this time is checked only if `MIN_MEASURED_COUNT` messages are queued.
    check_at: Nanos,
    controller: Option<Box<Controller>>,
    queued_count: u32,
}

impl Admission {
    #[inline(always)]
    pub fn add_message(&mut self) {
        self.queued_count += 1;
    }

    #[inline(always)]
    pub fn confirm_message(&mut self, latency_ns: Nanos) {
        self.queued_count -= 1;
        self.outcomes.receipt_count = self.outcomes.receipt_count.wrapping_add(1);
        self.outcomes.latency_ns = self.outcomes.latency_ns.min(latency_ns);
    }

    pub fn remove_failed_message(&mut self) {
        self.queued_count -= 1;
        self.outcomes.failure_count = self.outcomes.failure_count.saturating_add(1);
    }

    pub fn get_queued_count(&self) -> u32 {
        self.queued_count
    }

    /// Ends the overload and the measurement of the queue, which were those of the previous path.
    pub fn handle_new_path(&mut self, now: Nanos, is_stream: bool) {
        if is_stream || self.queued_count >= MIN_MEASURED_COUNT {
            self.get_controller(now).detector.begin_ramp(now);
        }
        if let Some(controller) = &mut self.controller {
            controller.meter.handle_new_path();
            controller.limit = None;
        }
    }

    fn get_controller(&mut self, now: Nanos) -> &mut Controller {
        (self.controller).get_or_insert_with(|| Box::new(Controller::new(now)))
    }

    /// Handles the peer's report that `count` of these messages wait for something other than their dequeue.
    pub fn handle_deferred_count(&mut self, now: Nanos, count: f32) {
        if let Some(controller) = &mut self.controller {
            controller.meter.handle_deferred_count(now, count);
        }
    }

    /// Returns whether the peer must be asked for its deferred count, once per sample.
    #[inline(always)]
    pub fn take_report_request(&mut self) -> bool {
        self.check_at == 0
            && (self.controller.as_mut())
                .is_some_and(|controller| std::mem::take(&mut controller.needs_report))
    }

    /// Decides on a message with `timeout_ns`.
    #[inline(always)]
    pub fn admit_message(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        get_conditions: impl FnOnce() -> Conditions,
    ) -> Result<(), OverloadCause> {
        if self.queued_count < MIN_MEASURED_COUNT && now < self.check_at {
            return Ok(());
        }
        self.check_queue(now, timeout_ns, &get_conditions())
    }

    #[inline(never)]
    fn check_queue(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        conditions: &Conditions,
    ) -> Result<(), OverloadCause> {
        let (outcomes, queued_count) = (std::mem::take(&mut self.outcomes), self.queued_count);
        self.check_at = 0;
        let controller = self.get_controller(now);
        if queued_count < MIN_MEASURED_COUNT && controller.limit.is_none() {
            controller.meter.skip_outcomes(now, outcomes);
            self.check_at = now + RATE_WINDOW_NS;
            return Ok(());
        }
        controller.add_outcomes(now, outcomes, queued_count, conditions);
        controller.admit_message(now, timeout_ns, conditions)
    }
}

struct Controller {
    meter: ReceiptMeter,
    detector: OverloadDetector,
    /// Exists during an overload.
    limit: Option<QueueLimit>,
    needs_report: bool,
}

impl Controller {
    fn new(now: Nanos) -> Self {
        Self {
            meter: ReceiptMeter::new(now),
            detector: OverloadDetector::default(),
            limit: None,
            needs_report: false,
        }
    }

    fn add_outcomes(
        &mut self,
        now: Nanos,
        outcomes: Outcomes,
        queued_count: u32,
        conditions: &Conditions,
    ) {
        let meter = &mut self.meter;
        if !meter.is_sampling() {
            meter.start_sampling(now, outcomes, queued_count);
            return self.detector.restart(meter.get_sustained_rate(now));
        }
        // A sample covers the bunches that the limit or a queue forms.
        let min_duration_ns = match &self.limit {
            Some(limit) => {
                meter.retain_base_latency(now);
                limit.compute_latency(meter)
            }
            None => (meter.get_last_latency() / 2).min(MAX_SLOWDOWN_NS),
        };
        if meter.add_outcomes(now, outcomes, queued_count, min_duration_ns) {
            self.detector.handle_sample(now, meter, conditions);
            if let Some(limit) = &mut self.limit {
                limit.handle_sample(now, meter, conditions);
            }
            self.needs_report = self.limit.is_some()
                || (self.detector.has_excess() && meter.get_last_latency() >= MIN_PAUSE_NS);
        }
        if (self
            .limit
            .take_if(|limit| limit.poll_end(now, meter, conditions)))
        .is_some()
        {
            self.detector.restart(self.detector.get_capacity());
        }
    }

    fn admit_message(
        &mut self,
        now: Nanos,
        timeout_ns: Nanos,
        conditions: &Conditions,
    ) -> Result<(), OverloadCause> {
        let (meter, detector) = (&self.meter, &mut self.detector);
        if let Some(limit) = (self.limit.as_mut()).filter(|limit| limit.covers_timeout(timeout_ns))
        {
            let is_admitted = limit.admit_message(now, timeout_ns, meter, conditions);
            return is_admitted.then_some(()).ok_or(OverloadCause::Limit);
        }
        let Some(cause) = detector.detect_overload(now, timeout_ns, meter, conditions) else {
            return Ok(());
        };
        // A backlog that drains refuses only the messages that would expire in it.
        if cause == OverloadCause::Growth || detector.has_excess() {
            (self.limit)
                .get_or_insert_with(|| QueueLimit::new(now, detector.get_capacity(), meter))
                .extend_to_timeout(now, timeout_ns);
        }
        Err(cause)
    }
}
