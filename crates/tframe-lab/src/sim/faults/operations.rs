//! Operations that close paths and move peers, placed where messages are in flight.

use std::ops::Range;

use fastrand::Rng;
use tframe_proto::Nanos;

use super::kind::FaultKind;
use super::plan::{FAULT_START, Plan, draw_log_uniform};
use super::workload::Operation;
use crate::sim::MILLISECOND;

/// Adds the reconnects, policy changes and moves of a plan that has its messages.
pub(super) fn add_operations(plan: &mut Plan, rng: &mut Rng) {
    let mut operations = Vec::new();
    for episode in &plan.episodes {
        let (host, interval) = (episode.endpoint, episode.interval.clone());
        let operation = match episode.kind {
            FaultKind::Reconnect => Operation::Reconnect,
            FaultKind::PolicyChange => Operation::RevokeFlows,
            _ => continue,
        };
        let time = draw_busy_time(plan, host, interval.clone(), rng);
        operations.push((host, time, operation));
        if episode.kind == FaultKind::PolicyChange {
            plan.endpoints[host]
                .ipsec_intervals
                .push(time..interval.end);
        }
    }
    if plan.has_fault(FaultKind::PeerMoves) {
        let mut moves = Vec::new();
        // A path that one of the operations closes outlives it by this long.
        for &(host, time, _) in &operations {
            moves.push((
                host,
                time + draw_log_uniform(rng, 100_000, 100 * MILLISECOND),
            ));
        }
        for _ in 0..draw_log_uniform(rng, 4, 200) {
            let host = rng.usize(..plan.endpoints.len());
            moves.push((
                host,
                draw_busy_time(plan, host, FAULT_START..plan.heal_time, rng),
            ));
        }
        for (host, time) in moves {
            let distance = rng.usize(1..4);
            operations.push((host, time, Operation::MovePeers { distance }));
        }
    }
    for (host, time, operation) in operations {
        plan.endpoints[host].operations.push((time, operation));
    }
}

/// Returns a time in `interval`, if possible shortly after a send from or to `host`.
fn draw_busy_time(plan: &Plan, host: usize, interval: Range<Nanos>, rng: &mut Rng) -> Nanos {
    let operations = plan
        .endpoints
        .iter()
        .flat_map(|endpoint| &endpoint.operations);
    let sends = operations.filter(|(time, operation)| {
        interval.contains(time)
            && matches!(*operation, Operation::Send(id)
                if plan.messages[id].source == host || plan.messages[id].destination == host)
    });
    let time = rng
        .choice(Vec::from_iter(sends))
        .map_or(interval.start, |send| send.0);
    interval
        .end
        .min(time + draw_log_uniform(rng, 1000, 20 * MILLISECOND))
}
