//! The rules that no fault and no shortage of CPU excuses: what is delivered, and what outcomes claim.

use std::collections::HashMap;

use super::history::{Exchange, History, Message, Observed};
use super::{Report, Rules};
use crate::payload::ID_BYTES;
use crate::record::{
    Delivery, Dequeue, MILLISECOND, Outcome, PeerChange, Reason, Role, VIRTUAL_HOST,
};

/// A send may reuse a clock reading that is one timer tick old, and a deadline on a peer's clock is an estimate.
const DEADLINE_TOLERANCE_NS: u64 = 10 * MILLISECOND;
/// Each receiving task of an `Endpoint` can be killed between a dequeue and its record.
const MAX_UNRECORDED_DEQUEUES: u64 = 2;

struct Safety<'a> {
    history: &'a History,
    /// The lease, for clocks whose rates differ by 2%.
    start_delay_ns: u64,
    /// By receiver, its incarnation's index and sender: an upper bound on when it accepted that sender.
    acceptance_times: HashMap<(usize, usize, usize), u64>,
    /// Indexed by process.
    unrecorded_counts: Vec<u64>,
}

pub fn check_safety(history: &History, report: &mut Report) {
    let mut safety = Safety {
        history,
        start_delay_ns: history.expectations.lease_ms * MILLISECOND * 51 / 50,
        acceptance_times: HashMap::new(),
        unrecorded_counts: vec![0; history.processes.len()],
    };
    for exchange in history.list_exchanges() {
        if let Some(dequeue) = exchange.request.dequeue {
            let key = safety.get_acceptance_key(&dequeue, exchange.request.send.process);
            let time_ns = safety.acceptance_times.entry(key).or_insert(u64::MAX);
            *time_ns = dequeue.time_ns.min(*time_ns);
        }
    }
    report.check_messages(history, |exchange, message, rules| {
        safety.check_outcome(exchange, message, rules);
        match message.dequeue {
            Some(dequeue) => {
                safety.check_dequeue(exchange, message, &dequeue, rules);
                safety.check_incarnation(message, &dequeue, rules);
            }
            None => rules.forbid("confirmed_not_delivered", safety.is_lost(exchange, message)),
        }
        if let (Role::Request, Some(reply)) = (message.send.value.role, &exchange.reply) {
            safety.check_call(message, reply, rules);
        }
    });
    safety.check_anonymous_messages(report);
    for change in history
        .peer_changes
        .iter()
        .filter(|each| each.value == PeerChange::Superseded)
    {
        let successors = history.processes[change.process].get_successors();
        if !successors
            .iter()
            .any(|&index| history.processes[index].spawn_ns < change.time_ns)
        {
            report.add_violation("superseded_without_successor", "", || {
                format!(
                    "process {} at {}",
                    change.process,
                    history.format_time(change.time_ns)
                )
            });
        }
    }
}

/// Returns a lower bound on the time of the delivery. A reply is delivered when it arrives, not when it is read.
fn get_earliest_delivery(message: &Message, dequeue: &Observed<Dequeue>) -> u64 {
    if dequeue.value.role == Role::Reply {
        message.send.time_ns
    } else {
        dequeue.value.earliest_ns
    }
}

impl Safety<'_> {
    fn get_acceptance_key(
        &self,
        dequeue: &Observed<Dequeue>,
        sender: usize,
    ) -> (usize, usize, usize) {
        let incarnations = &self.history.processes[dequeue.process].incarnations;
        (
            dequeue.process,
            incarnations.partition_point(|each| each.0 < dequeue.time_ns),
            sender,
        )
    }

    fn check_outcome(&self, exchange: &Exchange, message: &Message, rules: &mut Rules) {
        let Some(outcome) = message.outcome else {
            return;
        };
        let (request, reason) = (&exchange.request, message.get_reason());
        let deadline = request.get_deadline();
        rules.forbid(
            "early_timeout",
            reason == Some(Reason::Timeout) && outcome.time_ns + DEADLINE_TOLERANCE_NS < deadline,
        );
        rules.forbid(
            "confirmed_before_stored",
            message.is_successful() && message.store_ns > Some(outcome.time_ns),
        );
        rules.forbid(
            "refusal_may_be_delivered",
            reason == Some(Reason::Backpressure) && message.get_delivery() != Some(Delivery::No),
        );
        let was_cancelled = message
            .cancel_ns
            .is_some_and(|time_ns| time_ns <= outcome.time_ns);
        rules.forbid(
            "cancelled_without_cancellation",
            message.send.value.role != Role::Reply
                && reason == Some(Reason::Cancelled)
                && !was_cancelled,
        );
        let sender = &self.history.processes[message.send.process];
        rules.forbid(
            "superseded_without_successor",
            reason == Some(Reason::Superseded) && sender.get_successors().is_empty(),
        );
        if sender.superseded_ns < Some(message.send.time_ns) && sender.superseded_ns.is_some() {
            rules.forbid(
                "send_after_supersession",
                !matches!(reason, Some(Reason::Superseded | Reason::TooLarge))
                    || message.dequeue.is_some(),
            );
        }
    }

    fn check_dequeue(
        &self,
        exchange: &Exchange,
        message: &Message,
        dequeue: &Observed<Dequeue>,
        rules: &mut Rules,
    ) {
        let (history, submission) = (self.history, message.send.value);
        let (receiver, earliest_ns) = (
            &history.processes[dequeue.process],
            get_earliest_delivery(message, dequeue),
        );
        let end_ns = history.get_end_ns(message);
        rules.forbid("corrupt", !dequeue.value.is_intact);
        rules.forbid(
            "wrong_length_or_role",
            (dequeue.value.length, dequeue.value.role) != (submission.length, submission.role),
        );
        rules.forbid(
            "wrong_sender",
            dequeue
                .value
                .incarnation
                .is_some_and(|each| history.owners.get(&each) != Some(&message.send.process)),
        );
        rules.forbid(
            "delivery_no_but_delivered",
            message.get_delivery() == Some(Delivery::No),
        );
        rules.forbid(
            "confirmed_before_delivery",
            message.get_delivery() == Some(Delivery::Yes) && end_ns < earliest_ns,
        );
        // The time of a timeout is an upper bound on the deadline.
        rules.forbid(
            "expired_delivered",
            message.get_reason() == Some(Reason::Timeout)
                && end_ns + DEADLINE_TOLERANCE_NS < earliest_ns,
        );
        rules.forbid(
            "dequeued_after_supersession",
            receiver
                .superseded_ns
                .is_some_and(|time_ns| time_ns < earliest_ns),
        );
        let is_right_receiver = if submission.role == Role::Reply {
            dequeue.process == exchange.request.send.process
        } else if submission.host == VIRTUAL_HOST {
            history.backends.iter().any(|(host, suffix, interval)| {
                (*host, *suffix) == (receiver.host, receiver.suffix)
                    && interval.start <= dequeue.time_ns
                    && message.send.time_ns <= interval.end
            })
        } else {
            receiver.host == submission.host
                && submission
                    .suffix
                    .is_none_or(|suffix| suffix == receiver.suffix)
        };
        rules.forbid("wrong_receiver", !is_right_receiver);
    }

    fn check_incarnation(&self, message: &Message, dequeue: &Observed<Dequeue>, rules: &mut Rules) {
        let (processes, earliest_ns) = (
            &self.history.processes,
            get_earliest_delivery(message, dequeue),
        );
        let sender = &processes[message.send.process];
        let precedes = |time_ns: Option<u64>, delay_ns: u64| {
            time_ns.is_some_and(|time_ns| time_ns + delay_ns < earliest_ns)
        };
        rules.forbid(
            "delivered_after_supersession",
            precedes(sender.superseded_ns, self.start_delay_ns),
        );
        let next_incarnation = sender
            .incarnations
            .iter()
            .skip_while(|each| Some(each.1) != dequeue.value.incarnation)
            .nth(1);
        rules.forbid(
            "delivered_after_reattachment",
            precedes(next_incarnation.map(|each| each.0), self.start_delay_ns),
        );
        // Only a live sender renews its lease, whatever its name. A daemon renews its clients' leases.
        rules.forbid(
            "delivered_after_senders_exit",
            !sender.is_attached && precedes(sender.exit_ns, self.start_delay_ns),
        );
        for &index in sender.get_successors() {
            let successor = &processes[index];
            rules.forbid(
                "delivered_after_successor_was_ready",
                successor.suffix == sender.suffix && precedes(successor.ready_ns, 0),
            );
            let acceptance_ns = self
                .acceptance_times
                .get(&self.get_acceptance_key(dequeue, index));
            rules.forbid(
                "delivered_after_successor_was_accepted",
                precedes(acceptance_ns.copied(), 0),
            );
        }
    }

    fn check_call(&self, request: &Message, reply: &Message, rules: &mut Rules) {
        rules.forbid(
            "call_failed_but_reply_confirmed",
            reply.is_successful() && request.get_reason().is_some(),
        );
        if request.is_successful() {
            // The request was submitted before its dequeue, so this is an upper bound on its deadline.
            let deadline = request.dequeue.map_or(u64::MAX, |dequeue| {
                dequeue.time_ns + request.send.value.timeout_ns
            });
            rules.forbid(
                "reply_after_deadline",
                reply.send.time_ns.saturating_sub(DEADLINE_TOLERANCE_NS) > deadline,
            );
            let is_false = |time_ns: u64| time_ns + self.start_delay_ns < request.get_deadline();
            rules.forbid(
                "false_cancellation_notice",
                request.cancel_ns.is_none() && request.cancellation_notice_ns.is_some_and(is_false),
            );
        }
    }

    /// Returns whether a message that nobody dequeued was confirmed.
    fn is_lost(&mut self, exchange: &Exchange, message: &Message) -> bool {
        let submission = message.send.value;
        if message.get_delivery() != Some(Delivery::Yes) {
            return false;
        }
        if submission.role == Role::Reply {
            // A caller can end, or drop its call, before it reads the reply. `check_call` covers failed calls.
            return exchange
                .request
                .outcome
                .is_some_and(|outcome| outcome.value == Outcome::Replied);
        }
        if (submission.length as usize) < ID_BYTES {
            return false;
        }
        let interval = message.send.time_ns..self.history.get_end_ns(message) + 200 * MILLISECOND;
        let killed_receiver = self
            .history
            .processes
            .iter()
            .zip(&mut self.unrecorded_counts)
            .find(|(process, count)| {
                let last_pause = process
                    .pauses
                    .last()
                    .filter(|pause| pause.end >= process.end_ns);
                let stop_ns = last_pause.map_or(process.end_ns, |pause| pause.start);
                process.is_endpoint
                    && process.drain_ns.is_none()
                    && [process.host, VIRTUAL_HOST].contains(&submission.host)
                    && interval.contains(&stop_ns)
                    && **count < MAX_UNRECORDED_DEQUEUES
            });
        killed_receiver.map(|(_, count)| *count += 1).is_none()
    }

    /// Compares counts for each sender, receiving host and length.
    fn check_anonymous_messages(&self, report: &mut Report) {
        #[derive(Debug, Default)]
        struct Counts {
            confirmed: u64,
            possible: u64,
            dequeued: u64,
        }
        let history = self.history;
        let mut counts: HashMap<_, Counts> = HashMap::new();
        for Exchange { request, .. } in history
            .list_exchanges()
            .filter(|each| (each.request.send.value.length as usize) < ID_BYTES)
        {
            let send = request.send;
            let counts = counts
                .entry((
                    Some(&request.send.process),
                    send.value.host,
                    send.value.length,
                ))
                .or_default();
            counts.confirmed += u64::from(request.is_successful());
            counts.possible += u64::from(request.get_delivery() != Some(Delivery::No));
        }
        for dequeue in &history.anonymous_dequeues {
            let sender = dequeue
                .value
                .incarnation
                .and_then(|each| history.owners.get(&each));
            counts
                .entry((
                    sender,
                    history.processes[dequeue.process].host,
                    dequeue.value.length,
                ))
                .or_default()
                .dequeued += 1;
            if !dequeue.value.is_intact {
                report.add_violation("corrupt", "", || format!("{dequeue:?}"));
            }
        }
        for (key, counts) in counts {
            let was_killed = history.processes.iter().any(|each| {
                each.host == key.1
                    && each.is_endpoint
                    && each.drain_ns.is_none()
                    && !each.replacements.is_empty()
            });
            if counts.dequeued + MAX_UNRECORDED_DEQUEUES * u64::from(was_killed) < counts.confirmed
                || counts.dequeued > counts.possible
            {
                report.add_violation("wrong_count_of_tiny_messages", "", || {
                    format!("(sender, host, length) = {key:?}: {counts:?}")
                });
            }
        }
    }
}
