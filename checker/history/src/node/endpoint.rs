//! The workload on an `Endpoint`, with one task for each send.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tframe::{Endpoint, Received, SendError};
use tokio::time::{sleep, timeout};

use super::alternator::Alternator;
use super::replicas::run_replica_calls;
use super::workload::{Generator, Request, get_max_batch_ns};
use super::{DRAIN_TIMEOUT, Node, take_change};
use crate::record::{MILLISECOND, REPLY_BIT, Role, Step, read_clock};

/// Returns the output of `future`, and a clock reading that precedes its last poll.
pub async fn await_timed<T>(future: impl Future<Output = T>) -> (T, u64) {
    let mut future = pin!(future);
    poll_fn(|context| {
        let now = read_clock();
        future.as_mut().poll(context).map(|output| (output, now))
    })
    .await
}

/// Awaits `future`, and cancels it if `request` says so. Returns `None` if it drops it instead.
async fn await_or_cancel<F: Future + Unpin>(
    node: &Node,
    request: &Request,
    mut future: F,
    cancel: impl FnOnce(&mut F),
) -> Option<(F::Output, u64)> {
    if let Some(delay_ns) = request.cancellation_delay_ns {
        if delay_ns > 0
            && let Ok(output) =
                timeout(Duration::from_nanos(delay_ns), await_timed(&mut future)).await
        {
            return Some(output);
        }
        node.recorder.append_record(request.id, Step::Cancel);
        if request.submission.is_dropped {
            return None;
        }
        cancel(&mut future);
    }
    if request.submission.read_delay_ms > 0 {
        sleep(Duration::from_millis(
            request.submission.read_delay_ms.into(),
        ))
        .await;
    }
    Some(await_timed(future).await)
}

async fn run_request(node: &Node, endpoint: Endpoint, request: &Request) -> Result<(), SendError> {
    let &Request {
        id,
        submission,
        destination,
        ref payload,
        ..
    } = request;
    let mut endpoint = endpoint.with_timeout(Duration::from_nanos(submission.timeout_ns));
    if submission.is_fail_fast {
        endpoint = endpoint.with_fail_fast();
    }
    if submission.role == Role::OneWay {
        let receipt = if submission.waits_for_capacity {
            endpoint.send_when_ready(destination, payload).await?
        } else {
            endpoint.send(destination, payload)?
        };
        if let Some((result, _)) =
            await_or_cancel(node, request, receipt, |receipt| receipt.cancel()).await
        {
            node.record_outcome(id, result);
        }
    } else {
        let call = if submission.waits_for_capacity {
            endpoint.call_when_ready(destination, payload).await?
        } else {
            endpoint.call(destination, payload)?
        };
        match await_or_cancel(node, request, call, |call| call.cancel()).await {
            Some((Ok(reply), earliest_ns)) => node.record_reply(id, &reply, None, earliest_ns),
            Some((Err(failure), _)) => node.record_outcome(id, Err(failure)),
            None => {}
        }
    }
    Ok(())
}

/// Replies to a request, or confirms a one-way message whose receipt is deferred.
async fn respond_to_message(node: &Node, endpoint: Endpoint, message: Received, id: u64) {
    let response = node.plan_response(id);
    if let Some(delay_ns) = response.delay_ns {
        sleep(Duration::from_nanos(delay_ns)).await;
    }
    if !message.is_request() {
        node.recorder.append_record(id, Step::Store);
        return endpoint.confirm(&message);
    }
    if endpoint.is_cancelled(&message) {
        node.recorder.append_record(id, Step::CancellationNotice);
    }
    if response.is_abandoned {
        return node.recorder.append_record(id, Step::Abandon);
    }
    let result = endpoint.reply(&message, &node.create_reply(id, &response));
    drop(message);
    match result {
        Ok(receipt) => node.record_outcome(id | REPLY_BIT, receipt.await),
        Err(error) => node.record_refusal(id | REPLY_BIT, error),
    }
}

async fn receive_messages(node: &'static Node, endpoint: Endpoint, is_deferred: bool) {
    let receive = async || {
        if is_deferred {
            endpoint.recv_deferred().await
        } else {
            endpoint.recv().await
        }
    };
    while let (Some(message), earliest_ns) = await_timed(receive()).await {
        let id = node.record_message(
            &message.data,
            message.is_request(),
            message.from.incarnation,
            earliest_ns,
        );
        // The reply confirms the other requests.
        if is_deferred && message.is_request() && id.is_multiple_of(2) {
            endpoint.confirm(&message);
        }
        if is_deferred || message.is_request() {
            tokio::spawn(respond_to_message(node, endpoint.clone(), message, id));
        }
        if node.options.has_slow_readers {
            tokio::task::yield_now().await;
        }
    }
}

/// Starts the tasks that record the readiness and the peer events.
pub fn record_endpoint_events(node: &'static Node, endpoint: &Endpoint) {
    let mut changes = endpoint.subscribe_to_peers();
    tokio::spawn(async move {
        while let Ok(change) = changes.recv().await {
            node.record_peer_event(change.peer, &change.identity, change.event);
        }
    });
    let observer = endpoint.clone();
    tokio::spawn(async move {
        observer.wait_until_ready().await;
        node.recorder.append_record(0, Step::Ready);
    });
}

pub async fn run_endpoint(node: &'static Node, endpoint: Endpoint, mut random: fastrand::Rng) {
    record_endpoint_events(node, &endpoint);
    for is_deferred in [true, false] {
        tokio::spawn(receive_messages(node, endpoint.clone(), is_deferred));
    }
    if node.options.replica_calls_per_second > 0 {
        tokio::spawn(run_replica_calls(node, endpoint.clone(), random.fork()));
    }
    let (control, mut generator) = (node.get_control(), Generator::new(node, random, 1));
    let (mut reconnect_count, mut forces_tcp) = (control.reconnect_count.load(Relaxed), 0);
    let mut alternator = node.options.alternates_threads.then(Alternator::new);
    while !node.is_terminated.load(Relaxed) {
        if take_change(&control.reconnect_count, &mut reconnect_count).is_some() {
            endpoint.reconnect_all();
        }
        if let Some(value) = take_change(&control.forces_tcp, &mut forces_tcp) {
            endpoint.set_forced_tcp(None, value != 0);
        }
        let now = read_clock();
        while let Some(request) = generator.take_request(now) {
            let endpoint = endpoint.clone();
            let task = async move {
                if let Err(error) = run_request(node, endpoint, &request).await {
                    node.record_refusal(request.id, error);
                }
                node.workload.end_send(request.submission.host);
            };
            match &mut alternator {
                Some(alternator) => alternator.start_task(Box::pin(task)),
                None => drop(tokio::spawn(task)),
            }
        }
        let interval_ns = alternator
            .as_ref()
            .map_or(MILLISECOND, |_| get_max_batch_ns(node));
        sleep(Duration::from_nanos(interval_ns)).await;
    }
    endpoint.shut_down(DRAIN_TIMEOUT).await;
    // The other tasks record their outcomes meanwhile.
    let longest_delay_ms = node
        .options
        .slow_reply_ms
        .max(node.options.late_read_ms.into());
    sleep(Duration::from_millis(300 + longest_delay_ms)).await;
}
