//! Repair above TCP. A message that was acknowledged and has no receipt may have been dropped at a
//! full queue or lost with its path, so the sender asks, and resends what is missing.

use std::ops::Range;

use super::Peer;
use crate::context::Context;
use crate::path::PathLoss;
use crate::wire::frame::Frame;
use crate::wire::record::AckPolicy;
use crate::{MILLISECOND, Nanos};

pub const MIN_QUERY_INTERVAL_NS: Nanos = 20 * MILLISECOND;
const MAX_QUERY_INTERVAL_NS: Nanos = 160 * MILLISECOND;
/// The interval while resent messages are accepted and more are missing.
const RESEND_INTERVAL_NS: Nanos = 2 * MILLISECOND;
const MIN_RESENDS_PER_ROUND: u32 = 64;

/// Limits the resends after one round of queries to twice the messages resolved since the previous
/// round. A receiver with a full queue would otherwise get the whole backlog in every round.
#[derive(Default)]
pub struct ResendBudget {
    remaining_count: u32,
    /// Whether a missing message was left for the next round.
    is_exceeded: bool,
    /// The session's resolved messages at the start of the round.
    resolved_total: u64,
}

impl ResendBudget {
    /// Starts a round. Returns whether the previous one made progress and was limited by the budget.
    fn start_round(&mut self, resolved_total: u64) -> bool {
        let resolved_count = resolved_total
            .saturating_sub(std::mem::replace(&mut self.resolved_total, resolved_total));
        self.remaining_count = u32::try_from(2 * resolved_count)
            .unwrap_or(u32::MAX)
            .max(MIN_RESENDS_PER_ROUND);
        std::mem::take(&mut self.is_exceeded) && resolved_count > 0
    }
}

impl Peer {
    pub(super) fn query_messages(&mut self, now: Nanos, context: &mut Context) {
        let Some(path) = &mut self.path else { return };
        if now < self.outbox.query_at {
            return;
        }
        let min_age = path
            .get_stream_mut()
            .map_or(0, |stream| stream.get_min_query_age(now))
            .max(4 * path.get_rtt());
        let cutoff = now.saturating_sub(self.outbox.query_interval_ns.max(min_age));
        let is_silent = path.received_at + MAX_QUERY_INTERVAL_NS <= now;
        let (mut is_overdue, mut is_resending) = (false, false);
        // While older bytes are unacknowledged, TCP-level repair is still responsible.
        if !path.has_control()
            && path
                .get_flow()
                .is_none_or(|flow| flow.sender.is_acknowledged_until(cutoff))
        {
            let resolved_total = self.outbox.next_number - self.outbox.messages.len() as u64;
            is_resending = self.outbox.resend_budget.start_round(resolved_total);
            is_overdue = self.send_queries(cutoff, context)
                | self.repeat_announcements(now, cutoff, context);
        }
        if is_silent && self.has_unresolved_messages() {
            self.request_echo(now, context);
        }
        if self
            .outbox
            .uncovered_failure
            .is_some_and(|number| number < self.get_floor())
        {
            self.send_floor(context);
        }
        let has_work = self.has_unresolved_messages();
        let outbox = &mut self.outbox;
        outbox.query_interval_ns = if is_resending {
            RESEND_INTERVAL_NS
        } else if is_overdue {
            (2 * outbox.query_interval_ns).min(MAX_QUERY_INTERVAL_NS)
        } else {
            MIN_QUERY_INTERVAL_NS
        };
        outbox.query_at = if has_work {
            now + context.add_jitter(outbox.query_interval_ns)
        } else {
            Nanos::MAX
        };
    }

    /// Queries every sent message on a new path. All that the old path lost are resent at once.
    pub(super) fn query_all_messages(&mut self, context: &mut Context) {
        self.outbox.resend_budget.remaining_count = u32::MAX;
        self.send_queries(Nanos::MAX, context);
    }

    /// Queries the messages that were sent completely by `cutoff`, and returns whether there are any.
    fn send_queries(&mut self, cutoff: Nanos, context: &mut Context) -> bool {
        let numbers = self.outbox.select_numbers(|message| {
            message
                .get_sent_time(&context.records)
                .is_some_and(|time| time <= cutoff)
        });
        for run in numbers.chunk_by(|previous, next| previous + 1 == *next) {
            self.push_control(&Frame::Query(run[0]..run[0] + run.len() as u64), context);
        }
        !numbers.is_empty()
    }

    fn get_floor(&self) -> u64 {
        self.outbox
            .messages
            .iter()
            .next()
            .map_or(self.outbox.next_number, |(number, _)| number)
    }

    /// Lets the receiver close the gaps that failed messages left in its sets.
    pub(super) fn send_floor(&mut self, context: &mut Context) {
        let floor = self.get_floor();
        self.outbox
            .uncovered_failure
            .take_if(|number| *number < floor);
        if floor > 0 {
            self.push_control(&Frame::Floor(floor), context);
        }
    }

    pub(super) fn handle_floor(&mut self, floor: u64, position: u64, context: &mut Context) {
        self.inbox.accepted.insert(0..floor);
        self.inbox.confirmed.insert(0..floor);
        self.discard_incoming(0..floor, position, context);
    }

    /// Repeats the receipts in `numbers` and reports the messages that never arrived. Messages that
    /// wait for the application get no answer.
    pub(super) fn handle_query(
        &mut self,
        now: Nanos,
        numbers: Range<u64>,
        position: u64,
        context: &mut Context,
    ) -> Result<(), PathLoss> {
        // Every byte of a queried message was acknowledged. If a granted one is still incomplete,
        // some other packet has claimed its positions.
        if self.has_granted_incoming(numbers.clone()) {
            return Err(PathLoss::TagsFailed);
        }
        self.discard_incoming(numbers.clone(), position, context);
        let mut start = numbers.start;
        while start < numbers.end {
            let unconfirmed = self
                .inbox
                .confirmed
                .find_gap(start..numbers.end)
                .unwrap_or(numbers.end..numbers.end);
            if start < unconfirmed.start {
                self.inbox
                    .add_receipt(start..unconfirmed.start, AckPolicy::Immediate, now);
            }
            start = unconfirmed.end;
        }
        start = numbers.start;
        while let Some(missing) = self.inbox.accepted.find_gap(start..numbers.end) {
            start = missing.end;
            self.push_control(&Frame::Missing(missing), context);
        }
        Ok(())
    }

    /// A sender repeats an announcement once all that it sent of the message is acknowledged. If it
    /// has the grants too and bytes are still missing, some other packet has claimed their positions,
    /// as when LRO merges them with a cancelled message's segments. No query would ever follow.
    pub(super) fn check_announcement(&self, now: Nanos, number: u64) -> Result<(), PathLoss> {
        let cutoff = now.saturating_sub(MAX_QUERY_INTERVAL_NS);
        if let Some(reassembly) = &self.reassembly
            && reassembly.is_stalled(number, cutoff)
            && let Some(path) = self.path.as_ref().filter(|path| !path.has_control())
            && let Some(flow) = path.get_flow()
            && flow
                .sender
                .is_acknowledged_until(cutoff + MAX_QUERY_INTERVAL_NS / 2)
        {
            return Err(PathLoss::TagsFailed);
        }
        Ok(())
    }

    pub(super) fn handle_missing(
        &mut self,
        now: Nanos,
        mut numbers: Range<u64>,
        context: &mut Context,
    ) {
        if let Some(stream) = self.path.as_mut().and_then(|path| path.get_stream_mut()) {
            stream.missing_at = Some(now);
        }
        while let Some(number) = self.outbox.messages.find_first(numbers.clone()) {
            numbers.start = number + 1;
            if self
                .outbox
                .messages
                .get_mut(number)
                .is_some_and(|message| message.get_sent_time(&context.records).is_some())
            {
                let budget = &mut self.outbox.resend_budget;
                if budget.remaining_count == 0 {
                    budget.is_exceeded = true;
                    return;
                }
                budget.remaining_count -= 1;
                context.counters.messages_resent += 1;
                self.requeue_outgoing(now, number, context);
            }
        }
    }
}
