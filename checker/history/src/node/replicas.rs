//! Calls through a `ReplicaSet`. Each attempt is recorded as a call of its own.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fastrand::Rng;
use tframe::{Bytes, Endpoint, Failure, ReplicaSet};
use tokio::time::sleep;

use super::Node;
use super::endpoint::await_timed;
use super::workload::{convert_failure, get_address};
use crate::payload::{ID_BYTES, build_payload, draw_length};
use crate::record::{
    MILLISECOND, Outcome, ReplicaStep, Role, Step, Submission, list_replica_hosts, read_clock,
};

/// Records the drop of an attempt that has no outcome.
struct CancellationGuard<'a>(&'a Node, u64);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        self.0.recorder.append_record(self.1, Step::Cancel);
    }
}

async fn run_attempt(
    node: &Node,
    call_id: u64,
    endpoint: Endpoint,
    address: SocketAddr,
    (length, deadline): (usize, u64),
) -> Result<(), Failure> {
    let SocketAddr::V4(address_v4) = address else {
        unreachable!("every replica has an IPv4 address")
    };
    let [_, _, host, suffix] = address_v4.ip().octets();
    let (id, timeout_ns) = (
        node.workload.allocate_id(),
        deadline.saturating_sub(read_clock()),
    );
    let payload = Bytes::from(build_payload(id, length));
    let submission = Submission {
        role: Role::Request,
        length: length as u32,
        timeout_ns,
        host,
        suffix: Some(suffix),
        is_fail_fast: true,
        waits_for_capacity: false,
        is_dropped: true,
        read_delay_ms: 0,
    };
    node.recorder.append_record(id, Step::Send(submission));
    (node.recorder).append_record(call_id, Step::Replica(ReplicaStep::Attempt { id }));
    let endpoint = endpoint.with_timeout(Duration::from_nanos(timeout_ns));
    let mut call =
        (endpoint.call(address, &payload)).inspect_err(|&error| node.record_refusal(id, error))?;
    // It is dropped before `call`.
    let guard = CancellationGuard(node, id);
    let (result, earliest_ns) = await_timed(&mut call).await;
    std::mem::forget(guard);
    result
        .map(|reply| node.record_reply(id, &reply, None, earliest_ns))
        .inspect_err(|&failure| node.record_outcome(id, Err(failure)))
}

async fn run_call(node: &Node, mut replicas: ReplicaSet, length: usize, is_idempotent: bool) {
    let (id, timeout_ns) = (
        node.workload.allocate_id(),
        node.options.timeout_ms * MILLISECOND,
    );
    let record_step = |step| node.recorder.append_record(id, Step::Replica(step));
    if is_idempotent {
        replicas = replicas.with_idempotent_calls();
    }
    record_step(ReplicaStep::Start { is_idempotent });
    let limits = (length, read_clock() + timeout_ns);
    let result = (replicas.with_timeout(Duration::from_nanos(timeout_ns)))
        .run_attempts(|endpoint, address| run_attempt(node, id, endpoint, address, limits))
        .await;
    record_step(ReplicaStep::End(
        result.map_or_else(convert_failure, |()| Outcome::Replied),
    ));
}

pub async fn run_replica_calls(node: &'static Node, endpoint: Endpoint, mut random: Rng) {
    const BATCH_SIZE: u32 = 5;
    let list_addresses =
        || {
            Vec::from_iter(list_replica_hosts(node.options.host).map(|host| {
                get_address(host, node.controls[usize::from(host)].suffix.load(Relaxed))
            }))
        };
    while !node
        .controls
        .iter()
        .all(|each| each.suffix.load(Relaxed) != 0)
    {
        sleep(Duration::from_millis(10)).await;
    }
    let mut addresses = list_addresses();
    let replicas = ReplicaSet::new(&endpoint, addresses.clone());
    while !node.is_terminated.load(Relaxed) {
        if std::mem::replace(&mut addresses, list_addresses()) != addresses {
            replicas.set_addresses(addresses.clone());
        }
        for _ in 0..BATCH_SIZE * u32::from(node.get_control().is_sending.load(Relaxed)) {
            let length = draw_length(&mut random, node.options.long_per_100k).max(ID_BYTES);
            tokio::spawn(run_call(node, replicas.clone(), length, random.bool()));
        }
        sleep(Duration::from_secs(BATCH_SIZE.into()) / node.options.replica_calls_per_second).await;
    }
}
