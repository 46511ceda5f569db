//! Traffic patterns that the default schedules lack. Each of their messages states how soon it
//! must succeed, and the probes, which would repair a stuck session, start only afterwards.

mod kind;
#[cfg(test)]
mod tests;

use fastrand::Rng;
use tframe_fabric::BlockAction;
use tframe_proto::{Nanos, SHORT_MESSAGE_BYTES};

use super::kind::FaultKind;
use super::network::list_changes;
use super::plan::{FAULT_START, Plan, draw_choice, draw_log_uniform};
use super::workload::{self, Expectation, Operation, PlannedMessage, Route};
use crate::sim::{MILLISECOND, SECOND};
use crate::workload::Role;
pub use kind::TrafficKind;

/// By this time, a message that was sent at `FAULT_START` has connected its pair.
const CONNECTED_TIME: Nanos = 500 * MILLISECOND;
/// The documented time for a recovery or a fallback.
pub(super) const RECOVERY_NS: Nanos = SECOND;
/// The documented interval between the keepalives of an idle flow.
const KEEPALIVE_NS: Nanos = 10 * SECOND;

/// Adds the messages of `kind` to a plan that has its faults, and then the probes.
pub(super) fn add_traffic(
    plan: &mut Plan,
    kind: TrafficKind,
    rng: &mut Rng,
    boundaries: Vec<Nanos>,
) {
    let end = match kind {
        TrafficKind::SparseSends => add_sparse_sends(plan, rng),
        TrafficKind::LongTimeouts => add_long_timeouts(plan, rng, boundaries),
        TrafficKind::PeriodicReaders => add_periodic_readers(plan, rng),
        TrafficKind::ManyCancellations => add_cancellations(plan, rng, &boundaries),
        TrafficKind::NatClient | TrafficKind::FirewalledClientStrict => {
            add_reverse_sends(plan, rng, 0)
        }
        TrafficKind::FirewalledClient => add_reverse_sends(plan, rng, KEEPALIVE_NS),
        TrafficKind::FullTable => add_steady_sends(plan, rng, Route::Name),
        TrafficKind::FullTableByAddress => add_steady_sends(plan, rng, Route::Address),
        TrafficKind::FlowChurn => add_flow_churn(plan, rng),
    };
    plan.recovery_time = plan.recovery_time.max(end);
    plan.heal_time = plan.heal_time.max(end);
    workload::add_probes(plan, rng);
    if kind.has_undialable_client() {
        plan.endpoints[0].advertised_address = None;
        for message in (plan.messages.iter_mut()).filter(|message| message.destination == 0) {
            message.route = Route::Name;
        }
    }
}

/// Returns a short one-way message of which nothing is expected.
fn draw_message(rng: &mut Rng, pair: (usize, usize), timeout_ns: Nanos) -> PlannedMessage {
    PlannedMessage {
        source: pair.0,
        destination: pair.1,
        route: Route::Address,
        role: Role::OneWay,
        length: rng.usize(4..=SHORT_MESSAGE_BYTES),
        timeout_ns,
        engine: rng.usize(..12),
        delay_ns: 0,
        expectation: Expectation::None,
    }
}

/// Adds `message` as a call, with an equal reply after `delay_ns`. Returns the call's identifier.
fn add_call(plan: &mut Plan, time: Nanos, message: PlannedMessage, delay_ns: Nanos) -> usize {
    let request = PlannedMessage {
        role: Role::Request,
        ..message
    };
    let reply = PlannedMessage {
        source: message.destination,
        destination: message.source,
        role: Role::Reply,
        delay_ns,
        ..message
    };
    let id = plan.add_message(time, request);
    plan.add_message(time, reply);
    id
}

/// The first send after the last change may fail, because it reveals that change. The next is over a
/// second later, and must succeed. Middlebox faults continue until the last. Returns when it has ended.
fn add_sparse_sends(plan: &mut Plan, rng: &mut Rng) -> Nanos {
    let spare = plan.get_regular_count();
    let (client, stable_time) = (spare - 1, plan.recovery_time);
    plan.endpoints[client].is_fail_fast = rng.u8(..3) == 0;
    let gap_ns = draw_log_uniform(rng, 1500 * MILLISECOND, 15 * SECOND);
    let timeout_ns = rng.u64(100..300) * MILLISECOND;
    // Kernel TCP sends no full segment through an MTU black hole.
    let may_fall_back =
        plan.has_fault(FaultKind::Blocking) || plan.has_fault(FaultKind::Normalizer);
    let is_full = rng.bool() && !(may_fall_back && plan.has_fault(FaultKind::PathMtu));
    // With different lengths, a later send could be the first that exceeds the path's MTU.
    let length = if is_full { SHORT_MESSAGE_BYTES } else { 100 };
    let end = stable_time + 6 * gap_ns;
    let spare_start = (plan.endpoints[spare].controls.first()).map_or(Nanos::MAX, |start| start.0);
    for time in (FAULT_START + rng.u64(..gap_ns)..end - timeout_ns).step_by(gap_ns as usize) {
        let has_moved = time >= spare_start && plan.endpoints[spare].runs_at_end;
        let server = if has_moved { spare } else { 0 };
        let mut message = PlannedMessage {
            length,
            ..draw_message(rng, (client, server), timeout_ns)
        };
        if time >= stable_time + gap_ns && plan.endpoints[server].runs_at_end {
            message.expectation = Expectation::Success;
        }
        plan.add_message(time, message);
    }
    for episode in &mut plan.episodes {
        use FaultKind::*;
        if matches!(episode.kind, Blocking | Normalizer | PathMtu) {
            episode.interval.end = end;
        }
    }
    plan.changes = list_changes(plan.network.get_config(), &plan.episodes);
    end
}

/// Gives the default bursts timeouts that outlast the faults, and some slow replies.
fn add_long_timeouts(plan: &mut Plan, rng: &mut Rng, boundaries: Vec<Nanos>) -> Nanos {
    const MAX_REPLY_DELAY_NS: Nanos = 20 * SECOND;
    workload::add_bursts(plan, rng, boundaries);
    let end = plan.heal_time + MAX_REPLY_DELAY_NS + 2 * RECOVERY_NS;
    for message in &mut plan.messages {
        message.timeout_ns = end + 10 * SECOND;
        message.expectation = Expectation::SuccessAfter(plan.recovery_time);
        if message.role == Role::Reply && rng.u8(..8) == 0 {
            message.delay_ns = draw_log_uniform(rng, 100 * MILLISECOND, MAX_REPLY_DELAY_NS);
        }
    }
    end
}

/// Each message has the time that its readers need for all events of the schedule.
fn add_periodic_readers(plan: &mut Plan, rng: &mut Rng) -> Nanos {
    /// A reader also dequeues peer events, and finds messages that wait for a lease.
    const SPARE_READ_COUNT: u64 = 100;
    let period_ns = draw_choice(rng, [5, 50, 250, 350, 700, 900]) * MILLISECOND;
    // `try_recv` waits this long for the renewal of a lease.
    let read_duration_ns = period_ns.min(50 * MILLISECOND);
    let event_count = draw_choice(rng, [1, 1, 4, 1000]);
    let message_count = draw_log_uniform(rng, 1, 100);
    let read_count = 4 + (2 * message_count + SPARE_READ_COUNT).div_ceil(event_count.into());
    let end = plan.heal_time + 2 * RECOVERY_NS + read_count * period_ns;
    let pairs = plan.list_final_pairs();
    for _ in 0..message_count {
        let (time, pair_index) = (
            rng.u64(FAULT_START..plan.heal_time),
            rng.usize(..pairs.len()),
        );
        let message = PlannedMessage {
            length: draw_choice(rng, [100, 100, 2000, 100_000]),
            expectation: Expectation::Success,
            ..draw_message(rng, pairs[pair_index], end - time)
        };
        match rng.bool() {
            true => add_call(plan, time, message, 0),
            false => plan.add_message(time, message),
        };
    }
    let reader_count = rng.usize(1..=plan.get_regular_count());
    for endpoint in &mut plan.endpoints[..reader_count] {
        let times = (FAULT_START + rng.u64(..period_ns)..end).step_by(period_ns as usize);
        for time in times {
            endpoint.operations.extend([
                (time, Operation::Read { event_count }),
                (time + read_duration_ns, Operation::Read { event_count: 0 }),
            ]);
        }
        endpoint.operations.extend([
            (FAULT_START, Operation::SetReading(false)),
            (end, Operation::SetReading(true)),
        ]);
    }
    end
}

/// Cancelled calls alternate with messages that must succeed, so that their numbers form no run.
fn add_cancellations(plan: &mut Plan, rng: &mut Rng, boundaries: &[Nanos]) -> Nanos {
    const GAP_NS: Nanos = 20_000;
    /// With their messages, this many calls fit into the send budget during an outage.
    const MAX_QUEUED_CALL_COUNT: u64 = 3000;
    let pair = rng.choice(plan.list_final_pairs()).expect("two hosts run");
    let (call_count, max_lifetime_ns) = match boundaries.is_empty() && rng.bool() {
        true => (70_000, draw_choice(rng, [1, 1, MILLISECOND])),
        false => (
            draw_log_uniform(rng, 10, MAX_QUEUED_CALL_COUNT),
            300 * MILLISECOND,
        ),
    };
    let boundary = rng.choice(boundaries).map_or(0, |&time| time);
    let start = CONNECTED_TIME.max(boundary.saturating_sub(rng.u64(..call_count * GAP_NS)));
    let end = plan.heal_time + call_count * GAP_NS + 3 * RECOVERY_NS;
    let recovery_time = plan.recovery_time;
    let mut draw_expected = |expectation| PlannedMessage {
        length: 100,
        expectation,
        ..draw_message(rng, pair, end + 10 * SECOND)
    };
    let success = draw_expected(Expectation::SuccessAfter(recovery_time));
    let cancelled = PlannedMessage {
        engine: success.engine,
        ..draw_expected(Expectation::CancellationAfter(recovery_time))
    };
    add_call(plan, FAULT_START, success, end - RECOVERY_NS);
    for time in (start..).step_by(GAP_NS as usize).take(call_count as usize) {
        plan.add_message(time, success);
        let id = add_call(plan, time, cancelled, workload::NO_REPLY);
        let cancel_time = time + draw_log_uniform(rng, 1, max_lifetime_ns) - 1;
        (plan.endpoints[pair.0].operations).push((cancel_time, Operation::Cancel(id)));
    }
    end
}

/// Host 0 connects to each server once, and has `detection_ns` to notice a lost flow. They send to it
/// during the faults, and once the time for a recovery has passed.
fn add_reverse_sends(plan: &mut Plan, rng: &mut Rng, detection_ns: Nanos) -> Nanos {
    let recovery_time = plan.recovery_time.max(CONNECTED_TIME) + detection_ns;
    // A new server does not know the name. Until the client notices, refusals look like its exit.
    let rules = &plan.network.get_config().firewall.rules;
    let may_fail_early = plan.has_fault(FaultKind::Restart)
        || plan.has_fault(FaultKind::Shutdown)
        || (detection_ns > 0 && rules.iter().any(|rule| rule.action == BlockAction::Reset));
    let end = recovery_time + 3 * RECOVERY_NS;
    for server in 1..plan.get_regular_count() {
        plan.add_message(FAULT_START, draw_message(rng, (0, server), SECOND));
        let early_count = if may_fail_early { 0 } else { rng.usize(..8) };
        let mut times = vec![recovery_time + RECOVERY_NS; 2];
        times.extend((0..early_count).map(|_| rng.u64(CONNECTED_TIME..=recovery_time)));
        for time in times {
            let message = PlannedMessage {
                length: draw_choice(rng, [100, 2000]),
                expectation: Expectation::SuccessAfter(recovery_time),
                ..draw_message(rng, (server, 0), end + 15 * SECOND - time)
            };
            plan.add_message(time, message);
        }
    }
    end
}

/// Most pairs connect before the table fills, and must work throughout. The others must connect once
/// it has room.
fn add_steady_sends(plan: &mut Plan, rng: &mut Rng, responder_route: Route) -> Nanos {
    let recovery_time = plan.recovery_time;
    for (first, second) in plan.list_final_pairs() {
        if first > second {
            continue;
        }
        let (initiator, responder) = draw_choice(rng, [(first, second), (second, first)]);
        if rng.u8(..4) == 0 {
            let message = PlannedMessage {
                expectation: Expectation::SuccessAfter(recovery_time),
                ..draw_message(rng, (initiator, responder), recovery_time + 5 * SECOND)
            };
            plan.add_message(rng.u64(FAULT_START..=recovery_time), message);
            continue;
        }
        for (start, pair, route) in [
            (FAULT_START, (initiator, responder), Route::Address),
            (CONNECTED_TIME, (responder, initiator), responder_route),
        ] {
            let gap_ns = draw_log_uniform(rng, 50 * MILLISECOND, 12 * SECOND);
            for time in (start..recovery_time).step_by(gap_ns as usize) {
                let message = PlannedMessage {
                    route,
                    expectation: Expectation::SuccessAfter(0),
                    ..draw_message(rng, pair, 5 * SECOND)
                };
                plan.add_message(time, message);
            }
        }
    }
    recovery_time + RECOVERY_NS
}

/// Nearly every message needs a flow that the budget has just closed.
fn add_flow_churn(plan: &mut Plan, rng: &mut Rng) -> Nanos {
    for endpoint in &mut plan.endpoints {
        endpoint.limits.flow_budget = draw_choice(rng, [1, 1, 2, 100]);
        endpoint.is_fail_fast = rng.bool();
    }
    let pairs = plan.list_final_pairs();
    let end = CONNECTED_TIME + draw_log_uniform(rng, 100 * MILLISECOND, 10 * SECOND);
    for _ in 0..300 {
        let (time, pair) = (
            rng.u64(CONNECTED_TIME..end),
            pairs[rng.usize(..pairs.len())],
        );
        let message = PlannedMessage {
            expectation: Expectation::FramedSuccess,
            ..draw_message(rng, pair, RECOVERY_NS)
        };
        match rng.bool() {
            true => add_call(plan, time, message, draw_choice(rng, [0, MILLISECOND])),
            false => plan.add_message(time, message),
        };
    }
    end + RECOVERY_NS
}
