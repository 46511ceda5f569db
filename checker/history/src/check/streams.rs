//! The rules of ordered streams. Each direction's receiver has compared every message with the expected one.

use super::history::{History, Observed};
use super::liveness::RECOVERY_NS;
use super::{Report, Rules};
use crate::record::{MILLISECOND, REPLY_BIT, StreamStep, VIRTUAL_HOST};

/// Longer than any stream of the workload takes, and than a stream needs to notice that its peer is gone.
const MAX_DURATION_NS: u64 = 12_000 * MILLISECOND;

/// The steps of one direction, at both ends.
struct Direction<'a>(&'a [Observed<StreamStep>]);

impl Direction<'_> {
    fn find_step(&self, is_match: impl Fn(StreamStep) -> bool) -> Option<&Observed<StreamStep>> {
        self.0.iter().find(|step| is_match(step.value))
    }

    fn has_step(&self, expected: StreamStep) -> bool {
        self.find_step(|step| step == expected).is_some()
    }
}

pub fn check_streams(history: &History, report: &mut Report) {
    let get_direction = |id| Direction(history.stream_steps.get(&id).map_or(&[], Vec::as_slice));
    for &id in history
        .stream_steps
        .keys()
        .filter(|&id| id & REPLY_BIT == 0)
    {
        let mut rules = Rules::default();
        let directions = [id, id | REPLY_BIT].map(get_direction);
        check_stream(history, &directions, &mut rules);
        for rule in rules.0 {
            report.add_violation(rule, "", || {
                let describe = |step: &Observed<StreamStep>| {
                    format!(
                        "{:?} by process {} at {}",
                        step.value,
                        step.process,
                        history.format_time(step.time_ns)
                    )
                };
                format!(
                    "stream {id:#x}: {:?}",
                    directions
                        .each_ref()
                        .map(|each| Vec::from_iter(each.0.iter().map(describe)))
                )
            });
        }
    }
}

fn check_stream(history: &History, directions: &[Direction; 2], rules: &mut Rules) {
    let forward = &directions[0];
    let Some(
        &open @ Observed {
            value: StreamStep::Open { host },
            ..
        },
    ) = forward.find_step(|step| matches!(step, StreamStep::Open { .. }))
    else {
        return rules.forbid("never_sent", true);
    };
    let accept = forward.find_step(|step| step == StreamStep::Accept);
    rules.forbid(
        "duplicate",
        forward
            .0
            .iter()
            .filter(|step| step.value == StreamStep::Accept)
            .count()
            > 1,
    );
    // A proxy chooses the receiver, and may refuse an RPC after its client has begun to send.
    let is_rpc = host == VIRTUAL_HOST;
    let host = match accept {
        Some(step) if is_rpc => history.processes[step.process].host,
        _ => host,
    };
    rules.forbid(
        "wrong_receiver",
        accept.is_some_and(|step| history.processes[step.process].host != host),
    );
    rules.forbid(
        "delivery_no_but_delivered",
        accept.is_some()
            && forward.has_step(StreamStep::OpenFailed {
                is_undelivered: true,
            }),
    );
    let is_open = forward
        .find_step(|step| matches!(step, StreamStep::OpenFailed { .. }))
        .is_none();
    let ends = [
        Some(open.process).filter(|_| is_open),
        accept.map(|step| step.process),
    ];
    let opener_host = 1 << history.processes[open.process].host;
    let is_unassigned = is_rpc && accept.is_none();
    let hosts = opener_host | if is_unassigned { u8::MAX } else { 1 << host };
    // A proxy's first attempt is fail-fast. Of the drains, only that of the client's proxy refuses it.
    let may_be_refused = is_rpc
        && history.disruptions.iter().any(|each| {
            let is_relevant = match history.expectations.forbids_unknown {
                true => is_unassigned && each.hosts & opener_host != 0,
                false => each.hosts & hosts != 0,
            };
            is_relevant
                && each.start < open.time_ns + RECOVERY_NS
                && each.end.saturating_add(RECOVERY_NS) > open.time_ns
        });
    let may_have_lost_peer = |step: &Observed<StreamStep>| {
        let mut restarts = history
            .disruptions
            .iter()
            .filter(|each| each.ends_sessions && each.hosts & hosts != 0);
        // A drain waits for the streams that it has accepted.
        !is_open
            || may_be_refused
            || !history.expectations.forbids_unknown
                && restarts.any(|each| each.start < step.time_ns && each.end > open.time_ns)
    };
    for (direction, [sender, receiver]) in directions.iter().zip([ends, [ends[1], ends[0]]]) {
        let end = direction
            .find_step(|step| matches!(step, StreamStep::End { .. }))
            .map(|step| step.value);
        rules.forbid(
            "corrupt_stream",
            direction.has_step(StreamStep::WrongMessage),
        );
        rules.forbid("truncated_stream", matches!(end, Some(StreamStep::End { count }) if !direction.has_step(StreamStep::Finish { count })));
        rules.forbid(
            "finished_stream_failed",
            direction.has_step(StreamStep::Finished)
                && direction.has_step(StreamStep::ReceiveFailed),
        );
        for (failure, cause) in [
            (StreamStep::SendFailed, StreamStep::DropReceiver),
            (StreamStep::ReceiveFailed, StreamStep::DropSender),
        ] {
            let failure = direction.find_step(|step| step == failure);
            rules.forbid(
                "unjustified_stream_failure",
                failure.is_some_and(|step| !direction.has_step(cause) && !may_have_lost_peer(step)),
            );
        }
        let has_sender_ended = [
            StreamStep::Finished,
            StreamStep::Submitted,
            StreamStep::SendFailed,
            StreamStep::DropSender,
        ]
        .iter()
        .any(|&step| direction.has_step(step));
        let has_receiver_ended = end.is_some()
            || [StreamStep::ReceiveFailed, StreamStep::DropReceiver]
                .iter()
                .any(|&step| direction.has_step(step));
        for (process, has_ended) in [(sender, has_sender_ended), (receiver, has_receiver_ended)] {
            let Some(process) = process
                .map(|index| &history.processes[index])
                .filter(|_| !has_ended)
            else {
                continue;
            };
            let faults = history.disruptions.iter().filter(|each| {
                each.hosts & hosts != 0 && each.start < process.end_ns - MILLISECOND
            });
            let quiet_since = faults.map(|each| each.end).fold(open.time_ns, u64::max);
            rules.forbid(
                "stalled_stream",
                quiet_since.saturating_add(MAX_DURATION_NS) < process.end_ns,
            );
        }
    }
}
