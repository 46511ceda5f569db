//! Calls whose replies exceed the budgets of both sides. See `journal/awaited-calls.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::task::Wake;
use std::thread;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tframe::{Bytes, Call, Received, SendError, block_on};

use super::*;

test_back_ends!(
    reply_to_the_first_call_passes_a_budget_that_later_replies_fill,
    first_calls_of_callers_that_fill_the_total_budget_are_answered,
    poller_gets_its_refused_reply_to_an_awaited_call_accepted,
    awaited_request_passes_withheld_ones,
    awaited_long_request_passes_a_queue_that_withheld_ones_fill,
    one_way_message_passes_withheld_requests,
    short_call_passes_long_replies_within_the_share_of_an_only_peer,
    nested_calls_pass_the_replies_of_calls_that_were_polled_once,
    task_keeps_its_await_level_for_its_next_calls,
    calls_that_a_task_leaves_unread_do_not_use_up_its_await_levels,
);

/// On a flow, the first needs no grant.
const REPLY_LENGTHS: [usize; 2] = [4000, 300_000];
/// How many replies a caller keeps unread, and how many more a server keeps for it.
const UNREAD_COUNT: usize = 4;
const UNCONFIRMED_COUNT: usize = 4;
const CALL_COUNT: usize = 24;

fn create_config(reply_length: usize) -> Config {
    let mut config = Config::default();
    config.limits.max_message_bytes = reply_length;
    config.limits.receive_long_bytes = UNREAD_COUNT * reply_length;
    config.limits.long_bytes_per_peer = reply_length;
    config
}

fn bind_endpoint(back_end: &BackEnd, config: &Config) -> Endpoint {
    let pollers = vec![back_end.bind_poller_with(config.clone())];
    Endpoint::start(pollers).unwrap().with_timeout(TIMEOUT)
}

fn start_calls(client: &Endpoint, address: SocketAddr, call_count: usize) -> Vec<Call> {
    let start_call = |_| block_on(client.call_when_ready(address, b"")).unwrap();
    (0..call_count).map(start_call).collect()
}

/// Returns `CALL_COUNT` calls and their requests, in the same order.
fn deliver_calls(client: &Endpoint, server: &Endpoint) -> (Vec<Call>, Vec<Received>) {
    let deliver_call = |_| {
        let call = client.call(server.get_info().address, b"").unwrap();
        (call, server.recv_timeout(TIMEOUT).unwrap())
    };
    (0..CALL_COUNT).map(deliver_call).unzip()
}

fn await_calls(calls: impl IntoIterator<Item = Call>, reply: &Bytes) {
    for (index, call) in calls.into_iter().enumerate() {
        let outcome = call.wait().map(|data| data == reply);
        assert_eq!(outcome, Ok(true), "index = {index}");
    }
}

fn answer_requests<'a>(
    server: &Endpoint,
    requests: impl IntoIterator<Item = &'a Received>,
    reply: &Bytes,
) {
    let answer = |request| server.reply_when_ready(request, reply);
    block_on(join_all(requests.into_iter().map(answer)));
}

/// Answers the first requests of a caller that reads no reply, until both budgets are full.
fn fill_budgets(server: &Endpoint, reply: &Bytes) {
    for _ in 0..UNREAD_COUNT + UNCONFIRMED_COUNT {
        server
            .reply(&server.recv_timeout(TIMEOUT).unwrap(), reply)
            .unwrap();
    }
}

/// Runs `run_client` while `server` answers each request in turn: with `reply`, or with itself if it is `short`.
fn serve_while(server: &Endpoint, reply: &Bytes, run_client: impl FnOnce() + Send) {
    thread::scope(|scope| {
        let client_thread = scope.spawn(run_client);
        while !client_thread.is_finished() {
            let message = server.recv_timeout(Duration::from_millis(1));
            if let Some(request) = message.filter(Received::is_request) {
                let response = if request.data == "short" {
                    &request.data
                } else {
                    reply
                };
                server.reply(&request, response).unwrap();
            }
        }
    });
}

fn reply_to_the_first_call_passes_a_budget_that_later_replies_fill(back_end: &BackEnd) {
    for length in REPLY_LENGTHS {
        let [client, server] = [(); 2].map(|()| bind_endpoint(back_end, &create_config(length)));
        let (calls, requests) = deliver_calls(&client, &server);
        let (late, early) = requests.split_at(CALL_COUNT - UNREAD_COUNT - UNCONFIRMED_COUNT);
        let reply = Bytes::from(vec![7; length]);
        answer_requests(&server, early, &reply);
        assert_eq!(
            server.reply(&late[0], &reply).err(),
            Some(SendError::Backpressure)
        );
        thread::scope(|scope| {
            scope.spawn(|| answer_requests(&server, late.iter().rev(), &reply));
            await_calls(calls, &reply);
        });
    }
}

/// The first caller never reads its replies.
fn first_calls_of_callers_that_fill_the_total_budget_are_answered(back_end: &BackEnd) {
    let length = REPLY_LENGTHS[1];
    let (mut config, reply) = (create_config(length), Bytes::from(vec![7; length]));
    config.limits.long_bytes = 4 * length;
    let server = bind_endpoint(back_end, &config);
    let clients = [(); 5].map(|()| bind_endpoint(back_end, &config));
    let (mut calls, mut requests): (Vec<_>, Vec<_>) = clients
        .iter()
        .map(|client| deliver_calls(client, &server))
        .unzip();
    for requests in &mut requests {
        for request in requests.drain(CALL_COUNT - UNREAD_COUNT..) {
            block_on(server.reply_when_ready(&request, &reply))
                .unwrap()
                .wait()
                .unwrap();
        }
    }
    for requests in &mut requests {
        while server.reply(requests.last().unwrap(), &reply).is_ok() {
            requests.pop();
        }
    }
    thread::scope(|scope| {
        for calls in calls.drain(1..) {
            scope.spawn(|| await_calls(calls, &reply));
        }
        answer_requests(&server, requests[1..].iter().flatten().rev(), &reply);
    });
}

fn poller_gets_its_refused_reply_to_an_awaited_call_accepted(back_end: &BackEnd) {
    let config = create_config(REPLY_LENGTHS[1]);
    let (client, mut server) = (
        bind_endpoint(back_end, &config),
        back_end.bind_poller_with(config),
    );
    let (reply, address) = (
        Bytes::from(vec![7; REPLY_LENGTHS[1]]),
        server.get_info().address,
    );
    let deliver_call = |_| {
        (
            client.call(address, b"").unwrap(),
            wait_for_message(&mut server).id,
        )
    };
    let (calls, mut requests): (Vec<_>, Vec<_>) = (0..CALL_COUNT).map(deliver_call).unzip();
    requests.reverse();
    let mut retry_replies = || {
        requests.retain(|&id| server.reply(id, &reply, SendOptions::default()).is_err());
        server.wait(Some(Duration::from_millis(1)));
        while server.poll_event().is_some() {}
        requests.len()
    };
    while retry_replies() > CALL_COUNT - UNREAD_COUNT - UNCONFIRMED_COUNT {}
    thread::scope(|scope| {
        let client_thread = scope.spawn(|| await_calls(calls, &reply));
        while !client_thread.is_finished() {
            retry_replies();
        }
    });
}

fn awaited_request_passes_withheld_ones(back_end: &BackEnd) {
    for length in REPLY_LENGTHS {
        let [client, server] = [(); 2].map(|()| bind_endpoint(back_end, &create_config(length)));
        let calls = start_calls(&client, server.get_info().address, CALL_COUNT);
        let reply = Bytes::from(vec![7; length]);
        fill_budgets(&server, &reply);
        serve_while(&server, &reply, || {
            await_calls(calls.into_iter().rev(), &reply)
        });
    }
}

fn awaited_long_request_passes_a_queue_that_withheld_ones_fill(back_end: &BackEnd) {
    // The server's margin for requests has over 16 MiB.
    let length = 4 << 20;
    let (mut config, payload) = (create_config(length), Bytes::from(vec![7; length]));
    let server = bind_endpoint(back_end, &config);
    config.limits.long_bytes_per_peer = CALL_COUNT * length;
    let (client, address) = (bind_endpoint(back_end, &config), server.get_info().address);
    let mut calls = start_calls(&client, address, UNREAD_COUNT + UNCONFIRMED_COUNT);
    fill_budgets(&server, &payload);
    calls.extend((0..CALL_COUNT).map(|_| client.call(address, &payload).unwrap()));
    serve_while(&server, &payload, || {
        await_calls(calls.into_iter().rev(), &payload)
    });
}

fn one_way_message_passes_withheld_requests(back_end: &BackEnd) {
    let length = REPLY_LENGTHS[1];
    let [client, server] = [(); 2].map(|()| bind_endpoint(back_end, &create_config(length)));
    let (address, reply) = (server.get_info().address, Bytes::from(vec![7; length]));
    let calls = start_calls(&client, address, CALL_COUNT);
    fill_budgets(&server, &reply);
    drop(client.send(address, b"one-way").unwrap());
    assert_eq!(server.recv_timeout(TIMEOUT).unwrap().data, "one-way");
    serve_while(&server, &reply, || await_calls(calls, &reply));
}

/// The server has the default limits in units of its longest message.
fn short_call_passes_long_replies_within_the_share_of_an_only_peer(back_end: &BackEnd) {
    let length = REPLY_LENGTHS[0];
    let (mut config, reply) = (create_config(length), Bytes::from(vec![7; length]));
    (config.limits.long_bytes_per_peer, config.limits.long_bytes) = (32 * length, 128 * length);
    let [client, server] = [(); 2].map(|()| bind_endpoint(back_end, &config));
    let (address, mut calls) = (server.get_info().address, Vec::new());
    for _ in 0..127 {
        calls.push(client.call(address, b"").unwrap());
        server
            .reply(&server.recv_timeout(TIMEOUT).unwrap(), &reply)
            .unwrap();
    }
    let short_call = client.call(address, b"short").unwrap();
    server
        .reply(&server.recv_timeout(TIMEOUT).unwrap(), b"short")
        .unwrap();
    assert_eq!(short_call.wait().unwrap(), "short");
    await_calls(calls, &reply);
}

fn nested_calls_pass_the_replies_of_calls_that_were_polled_once(back_end: &BackEnd) {
    for length in REPLY_LENGTHS {
        let [client, server] = [(); 2].map(|()| bind_endpoint(back_end, &create_config(length)));
        let (address, reply) = (server.get_info().address, Bytes::from(vec![7; length]));
        let mut calls = FuturesUnordered::from_iter(start_calls(&client, address, 4 * CALL_COUNT));
        assert!(is_pending(&mut calls.next()));
        serve_while(&server, &reply, || {
            // The polled calls fill the margin meanwhile.
            sleep(Duration::from_millis(200));
            await_calls(start_calls(&client, address, 1), &reply);
            while let Some(outcome) = block_on(calls.next()) {
                assert_eq!(outcome.map(|data| data == reply), Ok(true));
                await_calls(start_calls(&client, address, 1), &reply);
            }
        });
    }
}

/// Counts its wake-ups, and unparks its thread.
struct CountingWaker(AtomicUsize, thread::Thread);

impl Wake for CountingWaker {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Ordering::Relaxed);
        self.1.unpark();
    }
}

/// A call whose level must be raised is woken once before its reply.
fn task_keeps_its_await_level_for_its_next_calls(back_end: &BackEnd) {
    const NESTED_COUNT: usize = 100;
    let length = REPLY_LENGTHS[1];
    let [client, server] = [(); 2].map(|()| bind_endpoint(back_end, &create_config(length)));
    let (address, reply) = (server.get_info().address, Bytes::from(vec![7; length]));
    let mut polled_calls = start_calls(&client, address, CALL_COUNT);
    assert!(polled_calls.iter_mut().all(is_pending));
    serve_while(&server, &reply, || {
        // The polled calls fill the margin meanwhile.
        sleep(Duration::from_millis(200));
        let counter = Arc::new(CountingWaker(0.into(), thread::current()));
        let waker = Waker::from(counter.clone());
        for _ in 0..NESTED_COUNT {
            let mut call = client.call(address, b"").unwrap();
            let outcome = loop {
                match call.poll_reply(&mut Context::from_waker(&waker)) {
                    Poll::Ready(outcome) => break outcome,
                    Poll::Pending => thread::park(),
                }
            };
            outcome.unwrap();
        }
        let wake_count = counter.0.load(Ordering::Relaxed);
        assert!(
            wake_count < NESTED_COUNT * 3 / 2,
            "wake_count = {wake_count}"
        );
    });
}

/// In each round, a task polls one call `poll_count` times and awaits another. Returns the duration of each round.
fn run_rounds_with_unread_calls(back_end: &BackEnd, poll_count: usize) -> Vec<Duration> {
    let mut durations = Vec::new();
    let length = REPLY_LENGTHS[1];
    let [client, server] = [(); 2].map(|()| bind_endpoint(back_end, &create_config(length)));
    let (address, reply) = (server.get_info().address, Bytes::from(vec![7; length]));
    serve_while(&server, &reply, || {
        let waker = Waker::from(Arc::new(CountingWaker(0.into(), thread::current())));
        let (mut context, mut unread_calls) = (Context::from_waker(&waker), Vec::new());
        for _ in 0..CALL_COUNT {
            let start = std::time::Instant::now();
            let [mut unread_call, mut call] = [(); 2].map(|()| client.call(address, b"").unwrap());
            _ = (0..poll_count).all(|_| unread_call.poll_reply(&mut context).is_pending());
            unread_calls.push(unread_call);
            let outcome = loop {
                match call.poll_reply(&mut context) {
                    Poll::Ready(outcome) => break outcome,
                    Poll::Pending => thread::park(),
                }
            };
            outcome.unwrap();
            durations.push(start.elapsed());
        }
    });
    durations
}

fn calls_that_a_task_leaves_unread_do_not_use_up_its_await_levels(back_end: &BackEnd) {
    run_rounds_with_unread_calls(back_end, 1);
}

/// See journal/bugs/each-call-waits-for-its-await-level.md. A slow machine only lengthens the rounds.
#[test]
#[should_panic(expected = "each call waits for its await level")]
fn calls_that_a_task_polls_twice_and_leaves_unread_do_not_delay_its_later_ones() {
    let durations = run_rounds_with_unread_calls(&BackEnd::create_framed(), 2);
    let last_durations = &durations[CALL_COUNT * 3 / 4..];
    assert!(
        last_durations.iter().sum::<Duration>()
            < Duration::from_millis(last_durations.len() as u64),
        "each call waits for its await level: {durations:?}"
    );
}
