//! The rules on delays and failures that no fault explains. A shortage of CPU can break them too.

use std::collections::HashMap;

use super::history::{Disruption, Exchange, History, Message};
use super::{Report, Rules};
use crate::payload::MAX_MESSAGE_BYTES;
use crate::record::{Delivery, MILLISECOND, Outcome, PeerChange, Reason, Role, VIRTUAL_HOST};

/// For waits for a core, because about 25 threads share a few.
const OUTCOME_TOLERANCE_NS: u64 = 1000 * MILLISECOND;
const CANCELLATION_TOLERANCE_NS: u64 = 500 * MILLISECOND;
/// The promised time of a recovery or a fallback.
pub const RECOVERY_NS: u64 = 1000 * MILLISECOND;
const STALL_NS: u64 = RECOVERY_NS + 500 * MILLISECOND;
/// A message with a shorter timeout may fail for any reason.
const LONG_TIMEOUT_NS: u64 = 4000 * MILLISECOND;
/// A burst or a slow reader lasts at most 2 s, and its messages have ended one timeout later.
const OVERLOAD_NS: u64 = 2000 * MILLISECOND + LONG_TIMEOUT_NS + RECOVERY_NS;
/// Hosts 2, 4 and 5, and the balancer itself.
const BALANCER_HOSTS: u8 = 0b111_0100;

struct Liveness<'a> {
    history: &'a History,
    /// By sender, host and whether the destination is an address: the sorted times of successful outcomes, each
    /// with the latest delivery that the sender then knew of. A paused sender reads outcomes long after those.
    success_times: HashMap<(usize, u8, bool), Vec<(u64, u64)>>,
}

pub fn check_liveness(history: &History, report: &mut Report) {
    let mut liveness = Liveness {
        history,
        success_times: HashMap::new(),
    };
    for Exchange { request, .. } in history
        .list_exchanges()
        .filter(|each| each.request.is_successful() && each.request.send.value.read_delay_ms == 0)
    {
        let delivery_ns = (request.dequeue).map_or(request.send.time_ns, |each| each.time_ns);
        liveness
            .success_times
            .entry(get_route(request))
            .or_default()
            .push((history.get_end_ns(request), delivery_ns));
    }
    for times in liveness.success_times.values_mut() {
        times.sort_unstable();
        for index in 1..times.len() {
            times[index].1 = times[index].1.max(times[index - 1].1);
        }
    }
    report.check_messages(history, |exchange, message, rules| {
        if !(message.send.value.is_dropped && message.cancel_ns.is_some()) {
            liveness.check_delay(exchange, message, rules);
        }
        if message.send.value.role == Role::Reply {
            rules.forbid(
                "dead_caller_unnoticed",
                liveness.misses_dead_caller(exchange, message),
            );
        }
        if let Some(reason) = message.get_reason() {
            liveness.check_failure(exchange, message, reason, rules);
        }
    });
    for change in history
        .peer_changes
        .iter()
        .filter(|each| each.value == PeerChange::Fallback && history.expectations.forbids_fallback)
    {
        let recent_times = change.time_ns - 3 * RECOVERY_NS..change.time_ns;
        let flushes = (history.flush_times.iter()).filter(|time_ns| recent_times.contains(time_ns));
        let rule = match flushes.count() {
            ..3 => "fallback_without_block",
            3.. => "known issue: two-rebindings-cause-fallback",
        };
        report.add_violation(rule, "", || {
            format!(
                "process {} at {}",
                change.process,
                history.format_time(change.time_ns)
            )
        });
    }
}

fn get_route(message: &Message) -> (usize, u8, bool) {
    (
        message.send.process,
        message.send.value.host,
        message.send.value.suffix.is_some(),
    )
}

impl Liveness<'_> {
    fn get_successes(&self, message: &Message) -> &[(u64, u64)] {
        let times = self.success_times.get(&get_route(message));
        times.map_or(&[], Vec::as_slice)
    }

    /// Lists the disruptions of the exchange's two hosts that overlap the interval from `start` to `end`.
    fn list_disruptions(
        &self,
        exchange: &Exchange,
        start: u64,
        end: u64,
    ) -> impl Iterator<Item = &Disruption> {
        let send = exchange.request.send;
        let receivers = if send.value.host == VIRTUAL_HOST {
            BALANCER_HOSTS
        } else {
            1 << send.value.host
        };
        let hosts = receivers | 1 << self.history.processes[send.process].host;
        self.history
            .disruptions
            .iter()
            .filter(move |each| each.hosts & hosts != 0 && each.start < end && each.end > start)
    }

    fn check_delay(&self, exchange: &Exchange, message: &Message, rules: &mut Rules) {
        let (history, send) = (self.history, message.send);
        let (sender, end_ns) = (
            &history.processes[send.process],
            history.get_end_ns(message),
        );
        let first_read_ns = send.time_ns + u64::from(send.value.read_delay_ms) * MILLISECOND;
        let is_later_than =
            |time_ns: u64| end_ns > time_ns + sender.get_paused_ns(send.time_ns..end_ns);
        // For a reply, this is later than the deadline of its call.
        let deadline = send.time_ns + exchange.request.send.value.timeout_ns;
        rules.forbid(
            "late_outcome",
            is_later_than(deadline.max(first_read_ns) + OUTCOME_TOLERANCE_NS),
        );
        rules.forbid(
            "no_outcome_after_drain",
            sender.drain_ns.is_some() && message.outcome.is_none(),
        );
        rules.forbid(
            "late_outcome_after_supersession",
            sender.superseded_ns.is_some_and(|time_ns| {
                is_later_than(time_ns.max(first_read_ns) + OUTCOME_TOLERANCE_NS)
            }),
        );
        if let Some(cancel_ns) = message
            .cancel_ns
            .filter(|time_ns| is_later_than(time_ns + CANCELLATION_TOLERANCE_NS))
        {
            rules.forbid(
                "cancellation_ignored",
                !history.has_daemon_outage(message, cancel_ns),
            );
        }
        if end_ns > first_read_ns + STALL_NS && !self.has_wrong_address(message) {
            rules.forbid(
                "stalled_without_fault",
                self.get_longest_stall(exchange, message, first_read_ns) > STALL_NS,
            );
        }
    }

    /// Returns the longest wait for the outcome that neither a disruption nor the receiving application explains.
    /// In an overload, any success on the exchange's route ends a wait.
    fn get_longest_stall(&self, exchange: &Exchange, message: &Message, start: u64) -> u64 {
        let end = self.history.get_end_ns(message);
        let application_delay = message.dequeue.and_then(|dequeue| {
            let receiver = &self.history.processes[dequeue.process];
            let response_ns = match dequeue.value.role {
                Role::Reply => return None,
                Role::Request => exchange
                    .reply
                    .map(|reply| reply.send.time_ns)
                    .or(message.abandon_ns),
                Role::OneWay if message.is_successful() => Some(message.store_ns?),
                Role::OneWay => message.store_ns,
            };
            Some((dequeue.time_ns, response_ns.unwrap_or(receiver.end_ns)))
        });
        let successes = match self.history.expectations.is_overloaded {
            true => self.get_successes(&exchange.request),
            false => &[],
        };
        let [first, last] =
            [start, end].map(|time| successes.partition_point(|each| each.0 < time));
        let mut intervals: Vec<_> = self
            .list_disruptions(exchange, start, end)
            .filter(|each| !each.is_partial)
            .map(|each| (each.start, each.end))
            .chain(application_delay)
            .chain(successes[first..last].iter().map(|each| (each.0, each.0)))
            .collect();
        intervals.sort_unstable();
        let (mut cursor, mut longest_ns) = (start, 0);
        for interval in intervals.into_iter().chain([(end, end)]) {
            longest_ns = longest_ns.max(interval.0.min(end).saturating_sub(cursor));
            cursor = cursor.max(interval.1);
        }
        longest_ns
    }

    /// Returns whether a server replied, without a notice, long after the caller's successor was ready.
    fn misses_dead_caller(&self, exchange: &Exchange, reply: &Message) -> bool {
        let (processes, reply_ns) = (&self.history.processes, reply.send.time_ns);
        let caller = &processes[exchange.request.send.process];
        let ready_ns = caller
            .replacements
            .iter()
            .find_map(|&index| processes[index].ready_ns);
        exchange.request.cancellation_notice_ns.is_none()
            && ready_ns.is_some_and(|ready_ns| ready_ns.max(caller.end_ns) + STALL_NS < reply_ns)
            && self
                .list_disruptions(exchange, reply_ns - STALL_NS, reply_ns)
                .next()
                .is_none()
    }

    /// Returns whether a session may have ended since the sender last had evidence of it.
    fn follows_restart(&self, exchange: &Exchange, message: &Message) -> bool {
        let send_ns = exchange.request.send.time_ns;
        let evidence_ns = if message.send.value.role == Role::Reply {
            send_ns
        } else {
            let times = self.get_successes(message);
            let earlier_times =
                &times[..times.partition_point(|each| each.0 + 20 * MILLISECOND < send_ns)];
            earlier_times.last().map_or(0, |each| each.1)
        };
        self.list_disruptions(
            exchange,
            evidence_ns.saturating_sub(50 * MILLISECOND),
            self.history.get_end_ns(message),
        )
        .any(|each| each.ends_sessions)
    }

    /// Returns whether an undelivered message's dial to the load balancer may have reached a closed port.
    fn may_reach_closed_backend(&self, message: &Message) -> bool {
        let (history, end_ns) = (self.history, self.history.get_end_ns(message));
        let is_open = |host, suffix| {
            history.processes.iter().any(|process| {
                (process.host, process.suffix) == (host, suffix)
                    && (process.spawn_ns..process.end_ns).contains(&end_ns)
            })
        };
        message.send.value.host == VIRTUAL_HOST
            && message.get_delivery() == Some(Delivery::No)
            && (history.backends.iter())
                .any(|(host, suffix, times)| times.contains(&end_ns) && !is_open(*host, *suffix))
    }

    fn has_wrong_address(&self, message: &Message) -> bool {
        let send = message.send;
        let current = self
            .history
            .processes
            .iter()
            .rfind(|each| each.host == send.value.host && each.spawn_ns < send.time_ns);
        send.value
            .suffix
            .zip(current)
            .is_some_and(|(suffix, process)| process.suffix != suffix)
    }

    fn check_failure(
        &self,
        exchange: &Exchange,
        message: &Message,
        reason: Reason,
        rules: &mut Rules,
    ) {
        let (history, send, request) = (self.history, message.send, &exchange.request);
        let end_ns = history.get_end_ns(message);
        let is_refusal = message
            .outcome
            .is_some_and(|outcome| matches!(outcome.value, Outcome::Refused(_)));
        let is_oversized = exchange
            .reply
            .is_some_and(|reply| reply.send.value.length as usize > MAX_MESSAGE_BYTES);
        let is_cancelled = reason == Reason::Cancelled
            && (request.cancel_ns.is_some()
                || send.value.role == Role::Reply && !request.is_successful());
        if request.send.value.timeout_ns < LONG_TIMEOUT_NS
            || is_cancelled
            || is_oversized && reason == Reason::TooLarge
        {
            return;
        }
        let has_expired = end_ns + 200 * MILLISECOND >= request.get_deadline();
        let follows_disruption = self
            .list_disruptions(exchange, request.send.time_ns - RECOVERY_NS, end_ns)
            .next()
            .is_some();
        let is_explained = match reason {
            Reason::Backpressure => {
                history.expectations.is_overloaded
                    && send.time_ns < history.last_fault_ns + OVERLOAD_NS
            }
            Reason::Unreachable => {
                send.value.is_fail_fast && follows_disruption
                    || self.may_reach_closed_backend(message)
            }
            Reason::ReplyFailed => request.abandon_ns.is_some(),
            // `check_safety` covers it.
            Reason::Superseded => true,
            _ => false,
        };
        let is_explained = is_explained
            || has_expired && follows_disruption
            || self.has_wrong_address(message)
            || self.follows_restart(exchange, message);
        rules.forbid("unjustified_failure", !is_explained);
        rules.forbid(
            "when_ready_refused",
            send.value.waits_for_capacity && is_refusal && reason == Reason::Backpressure,
        );
        rules.forbid(
            "unknown_despite_drain",
            history.expectations.forbids_unknown
                && message.get_delivery() != Some(Delivery::No)
                && !has_expired,
        );
    }
}
