//! The test's thread is both the application and the engine's thread, so it decides the order of events.

use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;

use super::*;
use crate::clock::get_deadline;
use crate::endpoint::Threads;
use crate::{
    Config, Delivery, Endpoint, FailureReason, Limits, MemoryNetwork, Received, SendError,
};

const TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    /// Dropped first, because the last handle waits for the engine.
    worker: Worker,
    endpoint: Endpoint,
    address: SocketAddr,
}

fn poll_once<F: Future>(future: Pin<&mut F>) -> Poll<F::Output> {
    future.poll(&mut Context::from_waker(Waker::noop()))
}

impl Fixture {
    /// Returns a ready endpoint with open shards.
    fn new() -> Self {
        let config = Config {
            busy_poll: true,
            ..Config::default()
        };
        let mut pollers = MemoryNetwork::new().bind("192.0.2.1:0", &config).unwrap();
        let address = pollers[0].get_info().address;
        let (shared, mut adapters) = Shared::new(&pollers).unwrap();
        let shared = Arc::new(shared);
        let runner = Runner::new(pollers.remove(0), adapters.remove(0));
        let mut fixture = Self {
            worker: Worker::new(runner, shared.clone()),
            endpoint: Endpoint {
                threads: Arc::new(Threads {
                    shared,
                    handles: Vec::new(),
                }),
                timeout_ns: TIMEOUT.as_nanos() as Nanos,
                is_fail_fast: false,
            },
            address,
        };
        let call = fixture.endpoint.call(address, b"connect").unwrap();
        fixture.echo_request();
        fixture.complete_future(call).unwrap();
        fixture.open_shards();
        fixture
    }

    fn open_shards(&mut self) {
        (self.worker.sharding).open_shards(get_runner(&mut self.worker.runner));
        assert!(self.worker.channel.has_open_shards());
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Worker) -> bool) {
        let deadline = get_deadline(TIMEOUT);
        while !is_done(&mut self.worker) {
            assert!(read_clock() < deadline, "no result within {TIMEOUT:?}");
            get_runner(&mut self.worker.runner).run_pass();
            self.worker.exchange_records();
        }
    }

    fn complete_future<F: Future>(&mut self, future: F) -> F::Output {
        let (mut future, mut output) = (pin!(future), Poll::Pending);
        self.run_until(|_| {
            output = poll_once(future.as_mut());
            output.is_ready()
        });
        match output {
            Poll::Ready(output) => output,
            Poll::Pending => unreachable!("run_until returns after the output"),
        }
    }

    fn receive_message(&mut self) -> Received {
        let endpoint = self.endpoint.clone();
        self.complete_future(endpoint.recv()).unwrap()
    }

    fn echo_request(&mut self) {
        let request = self.receive_message();
        self.endpoint.reply(&request, &request.data).unwrap();
    }

    /// Makes a receiver claim a shard and never return. Returns a call whose request the engine has reported.
    fn leave_request_in_shard(&mut self) -> crate::Call {
        self.open_shards();
        assert!(poll_once(pin!(self.endpoint.recv())).is_pending());
        let call = self.endpoint.call(self.address, b"left").unwrap();
        self.run_until(|worker| {
            let reporter = &get_runner(&mut worker.runner).adapter.reporter;
            reporter.has_undequeued_messages()
        });
        call
    }
}

fn count_accepted_sends(endpoint: &Endpoint, address: SocketAddr) -> usize {
    let receipts = std::iter::from_fn(|| match endpoint.send(address, b"") {
        Err(SendError::Backpressure) => None,
        result => Some(result.unwrap()),
    });
    receipts.count()
}

#[test]
fn calls_in_shards_get_their_own_short_and_long_replies() {
    let mut fixture = Fixture::new();
    let lengths = [0, 600, 1024, 1025, 1461, 100_000];
    let start_call = |length: usize| {
        fixture
            .endpoint
            .call(fixture.address, &length.to_le_bytes()[..])
            .unwrap()
    };
    let calls = lengths.map(start_call);
    assert!(!fixture.worker.channel.release_shards());
    for _ in lengths {
        let request = fixture.receive_message();
        let length = usize::from_le_bytes(request.data[..].try_into().unwrap());
        let reply = Bytes::from(vec![length as u8; length]);
        fixture.endpoint.reply(&request, &reply).unwrap();
    }
    for (call, length) in calls.into_iter().zip(lengths) {
        assert_eq!(
            fixture.complete_future(call).unwrap(),
            vec![length as u8; length]
        );
    }
    fixture.run_until(|worker| {
        let reporter = &get_runner(&mut worker.runner).adapter.reporter;
        reporter.count_undequeued() == 0
    });
}

#[test]
fn request_that_a_receiver_leaves_in_its_shard_reaches_another_receiver() {
    let mut fixture = Fixture::new();
    let call = fixture.leave_request_in_shard();
    let shared = fixture.worker.shared.clone();
    let listener = shared.notifications.receivers.create_listener(None);
    fixture.complete_future(listener);
    let mut request = None;
    fixture.run_until(|_| {
        request = shared.pop_message(None, true);
        request.is_some()
    });
    fixture.endpoint.reply(&request.unwrap(), b"moved").unwrap();
    assert_eq!(fixture.complete_future(call).unwrap(), &b"moved"[..]);
}

#[test]
fn request_that_is_dropped_after_its_shard_is_released_fails_its_call() {
    let mut fixture = Fixture::new();
    // A long call is in the primary channel, and so keeps no shard in use.
    assert!(poll_once(pin!(fixture.endpoint.recv())).is_pending());
    let long_call = fixture
        .endpoint
        .call(fixture.address, &[0; 1025][..])
        .unwrap();
    let request = fixture.receive_message();
    fixture.run_until(|worker| !get_runner(&mut worker.runner).has_shards());
    drop(request);
    let failure = fixture.complete_future(long_call).unwrap_err();
    assert_eq!(
        (failure.reason, failure.delivery),
        (FailureReason::ReplyFailed, Delivery::Yes)
    );
}

#[test]
fn shards_share_the_limit_of_a_peer_and_return_it_when_idle() {
    let limit = Limits::default().short_messages_per_peer;
    let mut fixture = Fixture::new();
    let accepted_count: usize = (0..4 * crate::interface::SHARD_COUNT)
        .map(|_| {
            let (endpoint, address) = (&fixture.endpoint, fixture.address);
            std::thread::scope(|scope| {
                scope
                    .spawn(|| count_accepted_sends(endpoint, address))
                    .join()
                    .unwrap()
            })
        })
        .sum();
    assert!(
        (limit / 4 * 3 + 1..=limit).contains(&accepted_count),
        "{accepted_count}"
    );
    assert_eq!(fixture.endpoint.get_limits().short_messages_per_peer, limit);
    (0..accepted_count).for_each(|_| drop(fixture.receive_message()));
    fixture.run_until(|worker| {
        !get_runner(&mut worker.runner).has_shards() && !worker.channel.has_open_sends(true)
    });
    assert_eq!(
        count_accepted_sends(&fixture.endpoint, fixture.address),
        limit
    );
}

#[test]
fn shutdown_follows_every_earlier_send_of_a_shard() {
    let mut fixture = Fixture::new();
    // One pass applies fewer commands.
    let send = |_| fixture.endpoint.send(fixture.address, b"early").unwrap();
    let receipts = Vec::from_iter((0..250).map(send));
    fixture.worker.shared.shut_down(get_deadline(TIMEOUT));
    let late_result = fixture.endpoint.send(fixture.address, b"late");
    assert_eq!(late_result.unwrap_err(), SendError::Closed);
    for _ in &receipts {
        assert_eq!(fixture.receive_message().data, &b"early"[..]);
    }
    for receipt in receipts {
        fixture.complete_future(receipt).unwrap();
    }
}

#[test]
fn stopped_engine_fails_the_sends_in_its_shards() {
    let mut fixture = Fixture::new();
    let sent_call = fixture.leave_request_in_shard();
    fixture.open_shards();
    let unsent_call = fixture.endpoint.call(fixture.address, b"unsent").unwrap();
    drop(fixture.worker);
    assert_eq!(sent_call.wait().unwrap_err().delivery, Delivery::Unknown);
    assert_eq!(unsent_call.wait().unwrap_err().delivery, Delivery::No);
}

#[test]
fn burst_beyond_the_queues_of_a_shard_is_delivered() {
    let mut fixture = Fixture::new();
    let call = |index: u8| (fixture.endpoint.call(fixture.address, &[index; 1000][..])).unwrap();
    let calls = Vec::from_iter((0..250).map(call));
    calls.iter().for_each(|_| fixture.echo_request());
    for (index, call) in (0..=u8::MAX).zip(calls) {
        assert_eq!(fixture.complete_future(call).unwrap(), &[index; 1000][..]);
    }
}

#[test]
fn runtime_reads_the_completions_of_its_shard_and_then_stops_polling() {
    let mut fixture = Fixture::new();
    let runtime = (tokio::runtime::Builder::new_current_thread().build()).unwrap();
    let expired_endpoint = fixture.endpoint.with_timeout(Duration::ZERO);
    let mut receipt = {
        let _context = runtime.enter();
        expired_endpoint.send(fixture.address, b"").unwrap()
    };
    drop(expired_endpoint);
    let submit_time = read_clock();
    while read_clock() == submit_time {}
    // The engine publishes the failure, and does not serve the shards.
    let runner = get_runner(&mut fixture.worker.runner);
    while runner.apply_queued_commands() > 0 {}
    (runner.adapter.reporter.shards.queues.iter_mut())
        .for_each(|queue| queue.completions.flush_without_wake());
    assert!(poll_once(Pin::new(&mut receipt)).is_pending());
    let deadline = get_deadline(TIMEOUT);
    while runtime.metrics().num_alive_tasks() > 0 {
        assert!(read_clock() < deadline, "the task outlasts {TIMEOUT:?}");
        runtime.block_on(tokio::task::yield_now());
    }
    assert!(poll_once(Pin::new(&mut receipt)).is_ready());
}

#[test]
fn contention_opens_the_shards_before_the_end_of_its_interval() {
    let mut fixture = Fixture::new();
    fixture.worker.channel.suspend_shards();
    let (now, runner) = (
        get_deadline(TIMEOUT),
        get_runner(&mut fixture.worker.runner),
    );
    fixture.worker.sharding.update_phase(now, runner, 0, true);
    let send = || fixture.endpoint.send(fixture.address, b"").unwrap();
    for _ in 0..32 {
        assert!(!fixture.worker.channel.has_open_shards());
        std::thread::scope(|scope| scope.spawn(send).join().unwrap());
        send();
        (fixture.worker.sharding).update_phase(now + 1, runner, 2, true);
    }
    assert!(fixture.worker.channel.has_open_shards());
}

#[test]
fn receiver_counts_as_waiting_until_its_future_is_dropped() {
    let fixture = Fixture::new();
    let receivers = &fixture.worker.shared.notifications.receivers;
    let mut future = Box::pin(fixture.endpoint.recv());
    assert!(poll_once(future.as_mut()).is_pending() && receivers.has_shard_waiters());
    drop(future);
    assert!(!receivers.has_shard_waiters());
}

#[test]
fn engine_reads_for_a_thread_with_a_polling_task_only_after_a_longer_timeout() {
    let mut fixture = Fixture::new();
    let expired_endpoint = fixture.endpoint.with_timeout(Duration::ZERO);
    let mut receipt = expired_endpoint.send(fixture.address, b"").unwrap();
    drop(expired_endpoint);
    let polled_mask = &fixture.worker.shared.notifications.polled_mask;
    polled_mask.store(u8::MAX, std::sync::atomic::Ordering::Relaxed);
    let now = read_clock();
    while read_clock() == now {}
    let runner = get_runner(&mut fixture.worker.runner);
    while runner.apply_queued_commands() > 0 {}
    let readiness = [0, 99_000, 100_000].map(|delay_ns| {
        fixture.worker.sharding.serve_shards(now + delay_ns, runner);
        poll_once(Pin::new(&mut receipt)).is_ready()
    });
    assert_eq!(readiness, [false, false, true]);
}
