//! The semantics of calls.

use tframe::{
    Bytes, Call, Destination, Failure, PeerChanges, PeerEvent, Receipt, Received, SendError,
    block_on,
};

use super::*;

test_back_ends!(
    request_and_reply_name_their_senders,
    confirmed_reply_outlasts_its_timeout_and_its_server,
    unread_replies_fill_a_bounded_budget,
    replies_of_dropped_calls_free_their_budget,
    calls_awaited_in_order_exceed_the_reply_budget,
    dropped_request_fails_its_call,
    abandoned_request_fails_its_call_unless_it_is_answered,
    panic_of_a_handler_fails_only_its_call,
    panic_in_serve_fails_only_its_call,
    reply_has_the_deadline_of_its_call,
    timeout_ends_the_wait_for_capacity,
    draining_endpoint_makes_nested_calls,
    draining_poller_makes_nested_calls,
    long_nested_send_precedes_the_last_reply_of_a_drain,
    repeated_reply_leaves_another_request_open_in_a_drain,
    long_reply_replaces_a_failed_one_however_late_its_next_poll,
    first_phase_of_a_drain_passes_only_continuations,
);

const REPLY_FAILURE: Failure = Failure {
    reason: FailureReason::ReplyFailed,
    delivery: Delivery::Yes,
};
const REPLY_BYTES: usize = 300_000;
const BUDGETED_REPLY_COUNT: usize = 4;

fn request_and_reply_name_their_senders(back_end: &BackEnd) {
    let (client, server) = (back_end.bind_endpoint(), back_end.bind_endpoint());
    let mut call = client.call(server.get_info().address, b"request").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    server.reply(&request, b"reply").unwrap();
    let reply = block_on(call.with_replier()).unwrap();
    assert_eq!(reply.data, "reply");
    for (identity, endpoint) in [(&request.from, &client), (&reply.from, &server)] {
        let info = endpoint.get_info();
        assert_eq!(
            (&identity.name, identity.incarnation, identity.address),
            (&info.name, info.incarnation, info.address)
        );
    }
    client.send(reply.get_peer(), b"pinned").unwrap();
    assert_eq!(server.recv_timeout(TIMEOUT).unwrap().data, "pinned");
}

fn confirmed_reply_outlasts_its_timeout_and_its_server(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let (timeout, address) = (Duration::from_secs(2), server.get_info().address);
    let calls = [100, REPLY_BYTES].map(|length| {
        let call = client.with_timeout(timeout).call(address, b"").unwrap();
        let request = wait_for_message(&mut server);
        (server.reply(request.id, &vec![7; length][..], SendOptions::default())).unwrap();
        assert!(matches!(
            wait_for_event(&mut server),
            Event::Confirmed { .. }
        ));
        (call, length)
    });
    drop(server);
    sleep(timeout + Duration::from_millis(100));
    client.shut_down_blocking(Duration::ZERO);
    for (call, length) in calls {
        call.cancel();
        assert!(call.wait().unwrap() == vec![7; length]);
    }
}

/// Returns a client with a small reply budget, and its `call_count` calls, of which the server has answered
/// the last one first.
fn answer_calls_in_reverse(
    back_end: &BackEnd,
    server: &Endpoint,
    call_count: usize,
) -> (Endpoint, Vec<Call>, Vec<Receipt>) {
    let mut config = Config::default();
    config.limits.max_message_bytes = REPLY_BYTES;
    config.limits.receive_long_bytes = BUDGETED_REPLY_COUNT * REPLY_BYTES;
    let client = Endpoint::start(vec![back_end.bind_poller_with(config)])
        .unwrap()
        .with_timeout(TIMEOUT);
    let (calls, requests): (Vec<_>, Vec<_>) = (0..call_count)
        .map(|_| {
            let call = client.call(server.get_info().address, b"").unwrap();
            (call, server.recv_timeout(TIMEOUT).unwrap())
        })
        .unzip();
    let replies = requests.iter().enumerate().rev();
    let receipts = replies
        .map(|(index, request)| {
            server
                .reply(request, &vec![index as u8; REPLY_BYTES][..])
                .unwrap()
        })
        .collect();
    (client, calls, receipts)
}

fn unread_replies_fill_a_bounded_budget(back_end: &BackEnd) {
    let server = back_end.bind_endpoint();
    let (_client, calls, receipts) = answer_calls_in_reverse(back_end, &server, 10);
    let are_confirmed = Vec::from_iter(receipts.into_iter().map(|receipt| receipt.wait().is_ok()));
    assert_eq!(
        are_confirmed
            .iter()
            .filter(|&&is_confirmed| is_confirmed)
            .count(),
        BUDGETED_REPLY_COUNT
    );
    for (call, is_confirmed) in calls.into_iter().rev().zip(are_confirmed) {
        assert_eq!(call.wait().err(), (!is_confirmed).then_some(REPLY_FAILURE));
    }
}

fn replies_of_dropped_calls_free_their_budget(back_end: &BackEnd) {
    let server = back_end.bind_endpoint();
    let (client, ..) = answer_calls_in_reverse(back_end, &server, 0);
    let start_call = || {
        let call = client.call(server.get_info().address, b"").unwrap();
        let request = server.recv_timeout(TIMEOUT).unwrap();
        (
            call,
            server.reply(&request, &vec![7; REPLY_BYTES][..]).unwrap(),
        )
    };
    // The call is dropped before, while and after its reply arrives.
    for delay_us in (0..2000).step_by(20).chain([50_000]) {
        let (call, receipt) = start_call();
        sleep(Duration::from_micros(delay_us));
        drop(call);
        if let Err(failure) = receipt.wait() {
            assert_eq!(
                (failure.reason, failure.delivery),
                (FailureReason::Cancelled, Delivery::No),
                "delay_us = {delay_us}"
            );
        }
    }
    let (_unread_calls, receipts): (Vec<_>, Vec<_>) =
        (0..BUDGETED_REPLY_COUNT).map(|_| start_call()).unzip();
    assert!(receipts.into_iter().all(|receipt| receipt.wait().is_ok()));
}

fn calls_awaited_in_order_exceed_the_reply_budget(back_end: &BackEnd) {
    let server = back_end.bind_endpoint();
    let (_client, calls, _) = answer_calls_in_reverse(back_end, &server, 40);
    for (index, call) in calls.into_iter().enumerate() {
        assert!(call.wait().unwrap() == vec![index as u8; REPLY_BYTES]);
    }
}

fn dropped_request_fails_its_call(back_end: &BackEnd) {
    let (client, server) = (back_end.bind_endpoint(), back_end.bind_endpoint());
    let call = client.call(server.get_info().address, b"").unwrap();
    drop(server.recv_timeout(TIMEOUT).unwrap());
    assert_eq!(call.wait(), Err(REPLY_FAILURE));
}

/// Runs `poll` until `call` has its outcome.
fn poll_until_outcome(mut call: Call, mut poll: impl FnMut()) -> Result<Bytes, Failure> {
    loop {
        match call.poll_reply(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(outcome) => return outcome.map(|reply| reply.data),
            Poll::Pending => poll(),
        }
    }
}

fn abandoned_request_fails_its_call_unless_it_is_answered(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let [short_reply, long_reply] = [5, REPLY_BYTES].map(|length| Ok(vec![7; length].into()));
    for expected in [Err(REPLY_FAILURE), short_reply, long_reply] {
        let call = client.call(server.get_info().address, b"").unwrap();
        let request = wait_for_message(&mut server);
        if let Ok::<&Bytes, _>(reply) = expected.as_ref() {
            (server.reply(request.id, reply, SendOptions::default())).unwrap();
        }
        server.abandon_request(request.id);
        assert_eq!(
            poll_until_outcome(call, || _ = server.wait(Some(Duration::from_millis(1)))),
            expected
        );
        if expected.is_ok() {
            assert!(matches!(
                wait_for_event(&mut server),
                Event::Confirmed { .. }
            ));
        }
    }
}

fn long_reply_replaces_a_failed_one_however_late_its_next_poll(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let limit = server.get_config().limits.max_message_bytes;
    let (payload, options) = (vec![7; limit + 1], SendOptions::default());
    let call = client.call(server.get_info().address, b"").unwrap();
    let request = wait_for_message(&mut server).id;
    server.reply(request, &payload[..], options).unwrap_err();
    server
        .reply(request, &payload[..REPLY_BYTES], options)
        .unwrap();
    server.flush();
    sleep(Duration::from_millis(60));
    let outcome = poll_until_outcome(call, || _ = server.wait(Some(Duration::from_millis(1))));
    assert_eq!(outcome.map(|reply| reply.len()), Ok(REPLY_BYTES));
}

struct PanickingEcho;

impl Handler for PanickingEcho {
    fn handle_message(&mut self, mut request: MessageView<'_>) {
        assert_ne!(request.data, b"early", "injected panic");
        (request.reply(request.get_payload(), SendOptions::default())).unwrap();
        assert_ne!(request.data, b"late", "injected panic");
    }

    fn handle_event(&mut self, _: Event) {}
}

fn panic_of_a_handler_fails_only_its_call(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let calls = ["early", "late", "valid"].map(|request| {
        client
            .call(server.get_info().address, request.as_bytes())
            .unwrap()
    });
    let outcomes = calls.map(|call| {
        poll_until_outcome(call, || {
            _ = server.wait_with(Some(Duration::from_millis(1)), &mut PanickingEcho)
        })
    });
    assert_eq!(
        outcomes,
        [Err(REPLY_FAILURE), Ok("late".into()), Ok("valid".into())]
    );
}

fn panic_in_serve_fails_only_its_call(back_end: &BackEnd) {
    let (client, server) = (back_end.bind_endpoint(), back_end.bind_endpoint());
    let service = tower::service_fn(|request: Received| {
        assert_ne!(request.data, "call", "injected panic");
        async move {
            assert_ne!(request.data, "future", "injected panic");
            Ok(request.data)
        }
    });
    let serving_handle = server.clone();
    let thread = std::thread::spawn(move || block_on(serving_handle.serve(service, 1)));
    let address = server.get_info().address;
    client.send(address, b"future").unwrap().wait().unwrap();
    let outcomes = ["call", "future", "valid"]
        .map(|request| client.call(address, request.as_bytes()).unwrap().wait());
    assert_eq!(
        outcomes,
        [Err(REPLY_FAILURE), Err(REPLY_FAILURE), Ok("valid".into())]
    );
    server.shut_down_blocking(TIMEOUT);
    assert_eq!(thread.join().unwrap(), Ok(()));
}

fn reply_has_the_deadline_of_its_call(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let call = client.call(server.get_info().address, b"").unwrap();
    let request = wait_for_message(&mut server);
    let options = SendOptions {
        tag: 0,
        timeout_ns: 0,
    };
    (server.reply(request.id, &vec![7; REPLY_BYTES][..], options)).unwrap();
    assert!(matches!(
        wait_for_event(&mut server),
        Event::Confirmed { .. }
    ));
    assert_eq!(call.wait().unwrap().len(), REPLY_BYTES);

    let call = client.call(client.get_info().address, b"").unwrap();
    let request = client.recv_timeout(TIMEOUT).unwrap();
    (client
        .with_timeout(Duration::ZERO)
        .reply(&request, b"reply"))
    .unwrap();
    assert_eq!(call.wait().unwrap(), "reply");
}

fn timeout_ends_the_wait_for_capacity(back_end: &BackEnd) {
    let mut config = Config::default();
    config.limits.short_messages_per_peer = 1;
    let client = Endpoint::start(vec![back_end.bind_poller_with(config)]).unwrap();
    let server = back_end.bind_endpoint();
    let (address, timeout) = (server.get_info().address, Duration::from_millis(100));
    let open_call = client.with_timeout(TIMEOUT).call(address, b"").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();

    let (brief_client, start) = (client.with_timeout(timeout), Instant::now());
    let errors = [
        block_on(brief_client.call_when_ready(address, b"")).err(),
        block_on(brief_client.send_when_ready(address, b"")).err(),
    ];
    assert_eq!(errors, [Some(SendError::Timeout); 2]);
    let outcome = block_on(tower::Service::call(
        &mut brief_client.create_client(address),
        Bytes::new(),
    ));
    assert_eq!(outcome, Err(SendError::Timeout.into()));
    assert!(start.elapsed() >= 3 * timeout);

    // A call that has waited gets only the rest of its timeout.
    let client = client.with_timeout(TIMEOUT);
    let mut waiting_call = Box::pin(client.call_when_ready(address, b""));
    assert!(is_pending(&mut waiting_call));
    sleep(5 * timeout);
    drop((request, open_call));
    let _call = block_on(waiting_call).unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    assert!(request.get_remaining_time().unwrap() < TIMEOUT - 2 * timeout);
}

fn wait_for_peer_event(changes: &mut PeerChanges, event: PeerEvent) {
    let deadline = Instant::now() + TIMEOUT;
    while !changes.try_recv().is_ok_and(|change| change.event == event) {
        assert!(Instant::now() < deadline, "no {event:?} within {TIMEOUT:?}");
        sleep(Duration::from_millis(1));
    }
}

fn draining_endpoint_makes_nested_calls(back_end: &BackEnd) {
    let [client, coordinator, shard] = [(); 3].map(|()| back_end.bind_endpoint());
    let (mut changes, address) = (client.subscribe_to_peers(), shard.get_info().address);
    let call = client.call(coordinator.get_info().address, b"").unwrap();
    let request = coordinator.recv_timeout(TIMEOUT).unwrap();
    let closure = coordinator.shut_down(TIMEOUT);
    wait_for_peer_event(&mut changes, PeerEvent::Closing);
    // The drain closes the path after each.
    for _ in 0..3 {
        let nested_call = coordinator.call(address, b"").unwrap();
        (shard.reply(&shard.recv_timeout(TIMEOUT).unwrap(), b"part")).unwrap();
        assert_eq!(nested_call.wait().unwrap(), "part");
        sleep(Duration::from_millis(20));
    }
    coordinator.reply(&request, b"result").unwrap();
    assert_eq!(
        coordinator.call(address, b"").err(),
        Some(SendError::Closed)
    );
    assert_eq!(call.wait().unwrap(), "result");
    block_on(closure);
}

fn draining_poller_makes_nested_calls(back_end: &BackEnd) {
    let (client, mut coordinator) = back_end.connect_to_poller();
    let (shard, options) = (back_end.bind_endpoint(), SendOptions::default());
    let address = shard.get_info().address;
    let call = client.call(coordinator.get_info().address, b"").unwrap();
    let request = wait_for_message(&mut coordinator);
    coordinator.shut_down(TIMEOUT);
    coordinator.call(address, b"", options).unwrap();
    let part = std::thread::scope(|scope| {
        scope.spawn(|| (shard.reply(&shard.recv_timeout(TIMEOUT).unwrap(), b"part")).unwrap());
        wait_for_message(&mut coordinator)
    });
    coordinator.reply(request.id, &part.data, options).unwrap();
    assert_eq!(
        coordinator.call(address, b"", options),
        Err(SendError::Closed)
    );
    coordinator.flush();
    let outcome = poll_until_outcome(call, || {
        _ = coordinator.wait(Some(Duration::from_millis(1)))
    });
    assert_eq!(outcome.unwrap(), "part");
}

fn long_nested_send_precedes_the_last_reply_of_a_drain(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let (store, options) = (back_end.bind_endpoint(), SendOptions::default());
    let mut changes = client.subscribe_to_peers();
    let call = client.call(server.get_info().address, b"").unwrap();
    let request = wait_for_message(&mut server);
    server.shut_down(TIMEOUT);
    while !(changes.try_recv()).is_ok_and(|change| change.event == PeerEvent::Closing) {
        server.wait(Some(Duration::from_millis(1)));
    }
    (server.send(store.get_info().address, &vec![7; REPLY_BYTES][..], options)).unwrap();
    server.reply(request.id, b"reply", options).unwrap();
    // An attached poller copies only a part of the send, and its engine finishes with the caller.
    server.flush();
    sleep(Duration::from_millis(60));
    let reader = std::thread::spawn(move || (store.recv_timeout(TIMEOUT).is_some(), store));
    for _ in 0..2 {
        let event = wait_for_event(&mut server);
        assert!(matches!(event, Event::Confirmed { .. }), "{event:?}");
    }
    assert!(reader.join().unwrap().0);
    assert_eq!(call.wait().unwrap(), "reply");
}

fn repeated_reply_leaves_another_request_open_in_a_drain(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let (store, options) = (back_end.bind_endpoint(), SendOptions::default());
    let _calls = [(); 2].map(|()| client.call(server.get_info().address, b"").unwrap());
    let [answered, _open] = [(); 2].map(|()| wait_for_message(&mut server).id);
    server.shut_down(TIMEOUT);
    (0..2).for_each(|_| server.reply(answered, b"", options).unwrap());
    assert_eq!(server.send(store.get_info().address, b"", options), Ok(()));
}

fn first_phase_of_a_drain_passes_only_continuations(back_end: &BackEnd) {
    let (client, server) = (back_end.bind_endpoint(), back_end.bind_endpoint());
    let (mut changes, address) = (client.subscribe_to_peers(), server.get_info().address);
    let mut call = client.call(address, b"open").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    server.reply(&request, b"").unwrap();
    let replier = block_on(call.with_replier()).unwrap().get_peer();
    server.begin_drain();
    wait_for_peer_event(&mut changes, PeerEvent::Closing);

    let refusal = Failure {
        reason: FailureReason::Unreachable,
        delivery: Delivery::No,
    };
    for destination in [address.into(), Destination::Name(&server.get_info().name)] {
        assert_eq!(client.call(destination, b"").unwrap().wait(), Err(refusal));
    }
    for (sender, receiver, peer) in [
        (&client, &server, replier),
        (&server, &client, request.get_peer()),
    ] {
        let receipt = sender.send(peer, b"chunk").unwrap();
        assert_eq!(receiver.recv_timeout(TIMEOUT).unwrap().data, "chunk");
        receipt.wait().unwrap();
    }
    server.shut_down_blocking(TIMEOUT);
}
