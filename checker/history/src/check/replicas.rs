//! The rules of a `ReplicaSet`'s calls. The rules of messages cover each attempt.

use super::history::{History, Message, Observed};
use super::liveness::RECOVERY_NS;
use super::{Report, Rules};
use crate::record::{Delivery, Outcome, Reason, ReplicaStep, list_replica_hosts};

pub fn check_replica_calls(history: &History, report: &mut Report) {
    for (id, steps) in &history.replica_steps {
        let exchanges = Vec::from_iter(steps.iter().filter_map(|step| match step.value {
            ReplicaStep::Attempt { id } => history.get_exchange(id),
            _ => None,
        }));
        let attempts = Vec::from_iter(exchanges.iter().map(|each| &each.request));
        let mut rules = Rules::default();
        check_call(history, steps, &attempts, &mut rules);
        for rule in rules.0 {
            let class = format!("process {}, {:?}", steps[0].process, steps[0].value);
            report.add_violation(rule, &class, || {
                let descriptions = exchanges.iter().map(|each| {
                    let host = each.request.send.value.host;
                    format!("to host {host}: {}", history.describe_exchange(each))
                });
                let start = history.format_time(steps[0].time_ns);
                format!("{id:#x} at {start}: {:?}", Vec::from_iter(descriptions))
            });
        }
    }
}

fn check_call(
    history: &History,
    steps: &[Observed<ReplicaStep>],
    attempts: &[&Message],
    rules: &mut Rules,
) {
    let (start, end) = (steps[0], steps[steps.len() - 1]);
    let is_idempotent = start.value
        == ReplicaStep::Start {
            is_idempotent: true,
        };
    let get_replica = |attempt: &Message| (attempt.send.value.host, attempt.send.value.suffix);
    for (index, attempt) in attempts.iter().enumerate() {
        // A replica gets a second attempt only after its first has failed, and never a third.
        let repetitions = attempts[..index]
            .iter()
            .filter(|each| get_replica(each) == get_replica(attempt));
        let has_failed = |each: &&Message| {
            each.get_reason().is_some() && history.get_end_ns(each) <= attempt.send.time_ns
        };
        rules.forbid(
            "replica_tried_too_often",
            repetitions.clone().count() > 1 || !repetitions.clone().all(has_failed),
        );
        for earlier in &attempts[..index] {
            let was_undelivered = earlier.get_delivery() == Some(Delivery::No)
                && history.get_end_ns(earlier) <= attempt.send.time_ns;
            rules.forbid("unsafe_repetition", !is_idempotent && !was_undelivered);
        }
    }
    let ReplicaStep::End(outcome) = end.value else {
        return;
    };
    let has_reply = attempts.iter().any(|attempt| attempt.is_successful());
    rules.forbid(
        "wrong_outcome_of_attempts",
        has_reply != (outcome == Outcome::Replied),
    );
    let is_undelivered = outcome.get_delivery() == Delivery::No;
    rules.forbid(
        "wrong_outcome_of_attempts",
        is_undelivered
            && attempts
                .iter()
                .any(|each| each.get_delivery() != Some(Delivery::No)),
    );
    let is_final = |reason| {
        use Reason::{Closed, Superseded, Timeout, TooLarge};
        matches!(reason, Closed | Superseded | Timeout | TooLarge)
    };
    if has_reply
        || !(is_idempotent || is_undelivered)
        || attempts
            .iter()
            .any(|each| each.get_reason().is_some_and(is_final))
    {
        return;
    }
    let caller = history.processes[start.process].host;
    let is_available = |host: u8| {
        !history.disruptions.iter().any(|each| {
            each.hosts & (1 << host | 1 << caller) != 0
                && each.start < end.time_ns
                && each.end.saturating_add(RECOVERY_NS) > start.time_ns
        })
    };
    rules.forbid(
        "available_replica_not_tried",
        list_replica_hosts(caller).any(|host| {
            is_available(host) && attempts.iter().all(|each| each.send.value.host != host)
        }),
    );
}
