//! The rules of delivery, checked by the same tests on every back end of the library.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Waker};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tframe::{
    BindError, Config, Delivery, Endpoint, Event, FailureReason, Handler, MemoryNetwork, Message,
    MessageView, Nanos, Poller, SendOptions, read_clock,
};
use tframe_daemon::Daemon;
use tframe_tls::{Issuer, KeyType};

const TIMEOUT: Duration = Duration::from_secs(20);

enum BackEnd {
    /// Embedded engines on framed flows, with the last byte of the next address.
    Framed(MemoryNetwork, AtomicU8),
    /// Embedded engines on kernel TCP.
    Tcp,
    Attached {
        _daemon: Daemon,
        directory: tempfile::TempDir,
    },
}

fn create_tcp_config() -> Config {
    Config {
        tcp_only: true,
        ..Config::default()
    }
}

impl BackEnd {
    fn create_framed() -> Self {
        Self::Framed(MemoryNetwork::new(), 1.into())
    }

    fn start_daemon() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self::Attached {
            _daemon: Daemon::start(&directory.path().join("socket"), &create_tcp_config()).unwrap(),
            directory,
        }
    }

    fn bind_poller(&self) -> Poller {
        self.bind_poller_with(Config::default())
    }

    fn bind_poller_with(&self, config: Config) -> Poller {
        let pollers = match self {
            Self::Framed(network, next_byte) => {
                let byte = next_byte.fetch_add(1, Ordering::Relaxed);
                let address = SocketAddr::from(([192, 0, 2, byte], 7000));
                network.bind(address, &config)
            }
            Self::Tcp => Poller::bind(
                "127.0.0.1:0",
                &Config {
                    tcp_only: true,
                    ..config
                },
            ),
            Self::Attached { directory, .. } => {
                let config = Config {
                    daemon: Some(directory.path().join("socket")),
                    ..config
                };
                Poller::bind("127.0.0.1:0", &config)
            }
        };
        pollers.unwrap().remove(0)
    }

    fn bind_endpoint(&self) -> Endpoint {
        let endpoint = Endpoint::start(vec![self.bind_poller()]).unwrap();
        endpoint.with_timeout(TIMEOUT)
    }

    /// Returns a sender, and a receiver that has confirmed one of its messages.
    fn connect_to_poller(&self) -> (Endpoint, Poller) {
        let (sender, mut receiver) = (self.bind_endpoint(), self.bind_poller());
        let mut receipt = sender.send(receiver.get_info().address, b"first").unwrap();
        wait_for_message(&mut receiver);
        while is_pending(&mut receipt) {
            receiver.wait(Some(Duration::from_millis(1)));
        }
        (sender, receiver)
    }
}

macro_rules! test_back_ends {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use super::BackEnd;

            #[test]
            fn framed() {
                super::$name(&BackEnd::create_framed());
            }

            #[test]
            fn tcp() {
                super::$name(&BackEnd::Tcp);
            }

            #[test]
            fn attached() {
                super::$name(&BackEnd::start_daemon());
            }
        }
    )*};
}

// After the macro, which it uses.
mod awaited_calls;
mod calls;
mod readers;

test_back_ends!(
    receipts_of_a_batch_leave_after_its_return,
    delivery_time_follows_the_handlers_of_earlier_requests,
    message_of_another_endpoint_completes_no_send,
    start_refuses_a_poller_with_an_undequeued_outcome,
    reply_is_not_delivered_after_the_timeout_of_its_call,
    futures_complete_if_polled_later_than_a_lease_after_each_wake_up,
    periodic_poller_gets_long_messages_and_replies,
    poller_that_sleeps_past_a_stall_connects_and_gets_a_long_message,
    long_message_waits_for_the_lease_of_a_paused_sender,
    cancel_spares_a_reply_with_the_same_tag,
    cancelled_reply_ends_its_call,
    status_counts_each_refusal,
    status_counts_a_reply_that_is_read_late_once,
    long_request_never_follows_its_cancellation,
    sender_with_the_longest_principal_has_its_message_requeued,
);

fn is_pending(future: &mut (impl Future + Unpin)) -> bool {
    let mut context = Context::from_waker(Waker::noop());
    Pin::new(future).poll(&mut context).is_pending()
}

/// Returns the next event that is not about a peer.
fn wait_for_event(poller: &mut Poller) -> Event {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        assert!(Instant::now() < deadline, "no event within {TIMEOUT:?}");
        match poller.poll_event() {
            Some(Event::Peer { .. }) => {}
            Some(event) => return event,
            None => _ = poller.wait(Some(TIMEOUT)),
        }
    }
}

fn wait_for_message(poller: &mut Poller) -> Message {
    match wait_for_event(poller) {
        Event::Message(message) => message,
        event => panic!("expected a message, got {event:?}"),
    }
}

fn status_counts_each_refusal(back_end: &BackEnd) {
    let (endpoint, mut poller) = (back_end.bind_endpoint(), back_end.bind_poller());
    let receiver = back_end.bind_endpoint();
    let address = receiver.get_info().address;
    for _ in 0..Config::default().limits.short_messages_per_peer + 3 {
        _ = endpoint.send(address, b"");
        _ = poller.send(address, b"", SendOptions::default());
    }
    // A wait for capacity is no refusal.
    assert!(is_pending(&mut Box::pin(
        endpoint.send_when_ready(address, b"")
    )));
    wait_for_counter(&endpoint, "messages_refused", 3);
    let receipt = endpoint.send(tframe::Destination::Name("unknown"), b"");
    assert!(receipt.unwrap().wait().is_err());
    wait_for_counter(&endpoint, "failed_unreachable", 1);
    endpoint.shut_down_blocking(Duration::ZERO);
    let deadline = Instant::now() + TIMEOUT;
    while poller.get_status().counters.get("messages_refused") != Some(&3) {
        assert!(
            Instant::now() < deadline,
            "the poller's status lacks its refusals"
        );
    }
}

/// A status can be outdated on a busy machine.
fn wait_for_counter(endpoint: &Endpoint, name: &str, expected: u64) {
    let deadline = Instant::now() + TIMEOUT;
    while let value = endpoint.get_status().sum_counter(name)
        && value != expected
    {
        assert!(
            Instant::now() < deadline,
            "{name} is {value}, expected {expected}"
        );
    }
}

fn status_counts_a_reply_that_is_read_late_once(back_end: &BackEnd) {
    let (client, server) = (back_end.bind_endpoint(), back_end.bind_endpoint());
    let call = client.call(server.get_info().address, b"request").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    server.reply(&request, b"reply").unwrap();
    sleep(Duration::from_secs(1));
    assert_eq!(call.wait().unwrap(), "reply");
    wait_for_counter(&client, "messages_delivered", 1);
}

fn receipts_of_a_batch_leave_after_its_return(back_end: &BackEnd) {
    let (sender, mut receiver) = back_end.connect_to_poller();
    let address = receiver.get_info().address;
    let mut receipt = sender.send(address, b"valid").unwrap();
    let expiring_sender = sender.with_timeout(Duration::from_millis(40));
    let _expiring = expiring_sender.send(address, b"expiring").unwrap();
    sleep(Duration::from_millis(80));
    let is_valid =
        |event: &Event| matches!(event, Event::Message(message) if message.data == "valid");
    let mut events = Vec::new();
    while !events.iter().any(is_valid) {
        assert!(is_pending(&mut receipt), "the message was not returned");
        receiver.poll();
        receiver.poll_events(&mut events, 16);
    }
    sleep(Duration::from_millis(30));
    assert!(is_pending(&mut receipt), "poll_events sent the receipt");
    while is_pending(&mut receipt) {
        receiver.wait(Some(Duration::from_millis(1)));
    }
}

/// Records each message's delivery time, and when its slow handler returned.
#[derive(Default)]
struct SlowHandler(Vec<(Nanos, Nanos)>);

impl Handler for SlowHandler {
    fn handle_message(&mut self, message: MessageView<'_>) {
        sleep(Duration::from_millis(30));
        self.0.push((message.get_delivery_time(), read_clock()));
    }

    fn handle_event(&mut self, _: Event) {}
}

fn delivery_time_follows_the_handlers_of_earlier_requests(back_end: &BackEnd) {
    let (sender, mut receiver) = back_end.connect_to_poller();
    let address = receiver.get_info().address;
    let _calls = [(); 3].map(|()| sender.call(address, b"request").unwrap());
    sleep(Duration::from_millis(20));
    let mut handler = SlowHandler::default();
    while handler.0.len() < 3 {
        assert!(receiver.wait_with(Some(TIMEOUT), &mut handler));
    }
    for [(_, previous_end), (delivery_time, _)] in handler.0.array_windows() {
        assert!(
            delivery_time >= previous_end,
            "the delivery time is {} ns before the previous handler's return",
            previous_end - delivery_time
        );
    }
}

fn message_of_another_endpoint_completes_no_send(back_end: &BackEnd) {
    let [old, new] = [(); 2].map(|()| {
        let (client, server) = (back_end.bind_endpoint(), back_end.bind_endpoint());
        let address = server.get_info().address;
        let call = client.call(address, b"request").unwrap();
        let request = tframe::block_on(server.recv_deferred()).unwrap();
        let receipt = client.send(address, b"message").unwrap();
        let message = tframe::block_on(server.recv_deferred()).unwrap();
        (client, server, (call, receipt), (request, message))
    });
    let (_, _, _, (old_request, old_message)) = &old;
    let (_client, server, (call, mut receipt), (request, _)) = new;
    server.confirm(old_message);
    let failure = server
        .reply(old_request, b"old")
        .unwrap()
        .wait()
        .unwrap_err();
    assert_eq!(
        (failure.reason, failure.delivery),
        (FailureReason::Unreachable, Delivery::No)
    );
    server.reply(&request, b"new").unwrap();
    assert_eq!(call.wait().unwrap(), "new");
    assert!(is_pending(&mut receipt), "another message confirmed it");
}

fn start_refuses_a_poller_with_an_undequeued_outcome(back_end: &BackEnd) {
    let server = back_end.bind_endpoint();
    let options = SendOptions {
        tag: 0,
        timeout_ns: TIMEOUT.as_nanos() as Nanos,
    };
    // The steps after the call: the reply, its dequeue and requeue, and a final dequeue instead.
    for step_count in 0..4 {
        let mut poller = back_end.bind_poller();
        poller
            .call(server.get_info().address, b"request", options)
            .unwrap();
        let request = loop {
            poller.wait(Some(Duration::from_millis(1)));
            if let Some(request) = server.try_recv() {
                break request;
            }
        };
        if step_count > 0 {
            server.reply(&request, b"reply").unwrap();
            poller.wait(Some(Duration::from_millis(20)));
        }
        if step_count > 1 {
            let reply = loop {
                match poller.poll_event_deferred() {
                    Some(Event::Message(reply)) => break reply,
                    Some(_) => {}
                    None => assert!(poller.wait(Some(TIMEOUT))),
                }
            };
            match step_count {
                2 => poller.requeue(reply),
                _ => poller.confirm(reply.id),
            }
        }
        match Endpoint::start(vec![poller]) {
            Ok(_) => assert_eq!(step_count, 3),
            Err(error) => assert!(step_count < 3 && matches!(error, BindError::OpenSends)),
        }
    }
}

fn reply_is_not_delivered_after_the_timeout_of_its_call(back_end: &BackEnd) {
    let (server, mut caller) = back_end.connect_to_poller();
    let options = SendOptions {
        tag: 1,
        timeout_ns: 1_000_000_000,
    };
    (caller.call(server.get_info().address, b"request", options)).unwrap();
    let request = loop {
        caller.wait(Some(Duration::from_millis(1)));
        if let Some(request) = server.try_recv() {
            break request;
        }
    };
    // The reply is sent in time, to a caller that runs again only after the timeout. By then its daemon
    // has suspended its engine.
    sleep(Duration::from_millis(300));
    let receipt = server.reply(&request, b"reply").unwrap();
    sleep(Duration::from_millis(800));
    let event = wait_for_event(&mut caller);
    assert!(matches!(event, Event::Failed { tag: 1, .. }), "{event:?}");
    let _caller = Endpoint::start(vec![caller]).unwrap();
    receipt.wait().unwrap_err();
}

fn cancel_spares_a_reply_with_the_same_tag(back_end: &BackEnd) {
    let (client, mut server) = back_end.connect_to_poller();
    let call = client.call(server.get_info().address, b"request").unwrap();
    let (request, options) = (wait_for_message(&mut server).id, SendOptions::default());
    server.reply(request, b"reply", options).unwrap();
    server.cancel(request.get_peer(), options.tag);
    let reply = std::thread::spawn(|| call.wait());
    let event = wait_for_event(&mut server);
    assert!(matches!(event, Event::Confirmed { .. }), "{event:?}");
    assert_eq!(reply.join().unwrap().unwrap(), "reply");
}

fn cancelled_reply_ends_its_call(back_end: &BackEnd) {
    let (mut client, server) = (back_end.bind_poller(), back_end.bind_endpoint());
    let options = SendOptions {
        tag: 0,
        timeout_ns: TIMEOUT.as_nanos() as Nanos,
    };
    client
        .call(server.get_info().address, b"request", options)
        .unwrap();
    let request = loop {
        client.wait(Some(Duration::from_millis(1)));
        if let Some(request) = server.try_recv() {
            break request;
        }
    };
    // No grant follows while the client is not polled. An attached client's daemon grants, so the
    // reply may then be complete.
    let receipt = server.reply(&request, &vec![0; 4 << 20][..]).unwrap();
    receipt.cancel();
    let delivery = receipt.wait().unwrap_err().delivery;
    match wait_for_event(&mut client) {
        Event::Message(_) if delivery == Delivery::Unknown => {}
        Event::Failed {
            reason: FailureReason::ReplyFailed,
            delivery: Delivery::Yes,
            ..
        } => {}
        event => panic!("expected the call to fail with its reply, got {event:?}"),
    }
}

fn periodic_poller_gets_long_messages_and_replies(back_end: &BackEnd) {
    let (endpoint, mut poller) = back_end.connect_to_poller();
    let payload = Vec::from_iter((0..3 << 20).map(|index| (index % 251) as u8));
    let options = SendOptions {
        tag: 1,
        timeout_ns: TIMEOUT.as_nanos() as Nanos,
    };
    poller
        .call(endpoint.get_info().address, b"request", options)
        .unwrap();
    let _receipt = endpoint
        .send(poller.get_info().address, &payload[..])
        .unwrap();
    let (start, mut received_count) = (Instant::now(), 0);
    while received_count < 2 {
        assert!(start.elapsed() < TIMEOUT, "{received_count} of 2 arrived");
        sleep(Duration::from_millis(20));
        if let Some(request) = endpoint.try_recv() {
            endpoint.reply(&request, &payload[..]).unwrap();
        }
        poller.poll();
        while let Some(event) = poller.poll_event() {
            if let Event::Message(message) = event {
                assert!(message.data == payload);
                received_count += 1;
            }
        }
    }
}

fn long_message_waits_for_the_lease_of_a_paused_sender(back_end: &BackEnd) {
    // A daemon runs the engine of a paused application a little longer.
    let mut sender = match back_end {
        BackEnd::Attached { .. } => BackEnd::Tcp.bind_poller(),
        _ => back_end.bind_poller(),
    };
    let mut receiver = back_end.bind_poller();
    let options = SendOptions {
        tag: 1,
        timeout_ns: TIMEOUT.as_nanos() as Nanos,
    };
    let address = receiver.get_info().address;
    sender.send(address, &[7; 100_000], options).unwrap();
    let dequeue_message = |receiver: &mut Poller| {
        receiver.wait(Some(Duration::from_millis(1)));
        std::iter::from_fn(|| receiver.poll_event_deferred()).find_map(|event| match event {
            Event::Message(message) => Some(message),
            _ => None,
        })
    };
    let run_until_message = |sender: &mut Poller, receiver: &mut Poller| {
        let start = Instant::now();
        loop {
            assert!(start.elapsed() < TIMEOUT, "no message within {TIMEOUT:?}");
            sender.poll();
            if let Some(message) = dequeue_message(receiver) {
                break message;
            }
        }
    };
    let message = run_until_message(&mut sender, &mut receiver);
    let lease = Duration::from_nanos(tframe_proto::LEASE_NS);
    sleep(lease);
    receiver.requeue(message);
    let start = Instant::now();
    while start.elapsed() < 2 * lease {
        assert!(dequeue_message(&mut receiver).is_none());
    }
    let message = run_until_message(&mut sender, &mut receiver);
    assert!(message.data == [7; 100_000][..]);
}

fn futures_complete_if_polled_later_than_a_lease_after_each_wake_up(back_end: &BackEnd) {
    let (busy, peer) = (back_end.bind_endpoint(), back_end.bind_endpoint());
    let mut call = busy.call(peer.get_info().address, b"request").unwrap();
    let request = peer.recv_timeout(TIMEOUT).unwrap();
    let mut recv = std::pin::pin!(busy.recv());
    assert!(is_pending(&mut call) && is_pending(&mut recv));
    peer.reply(&request, b"reply").unwrap();
    let _receipt = peer.send(request.get_peer(), b"message").unwrap();
    let mut context = Context::from_waker(Waker::noop());
    let (mut reply, mut message) = (Poll::Pending, Poll::Pending);
    for _ in 0..20 {
        sleep(Duration::from_millis(450));
        if reply.is_pending() {
            reply = Pin::new(&mut call).poll(&mut context);
        }
        if message.is_pending() {
            message = recv.as_mut().poll(&mut context);
        }
        if let (Poll::Ready(reply), Poll::Ready(message)) = (&reply, &message) {
            assert_eq!(reply.as_ref().unwrap(), "reply");
            return assert_eq!(message.as_ref().unwrap().data, "message");
        }
    }
    panic!("reply = {reply:?}, message = {message:?}");
}

fn poller_that_sleeps_past_a_stall_connects_and_gets_a_long_message(back_end: &BackEnd) {
    let (sender, mut receiver) = (back_end.bind_endpoint(), back_end.bind_poller());
    for length in [10, 4_000_000] {
        let payload = vec![7_u8; length];
        let _receipt = sender
            .send(receiver.get_info().address, &payload[..])
            .unwrap();
        let mut messages = Vec::new();
        for _ in 0..20 {
            sleep(Duration::from_millis(900));
            receiver.poll();
            while let Some(event) = receiver.poll_event() {
                if let Event::Message(message) = event {
                    messages.push(message.data);
                }
            }
            receiver.flush();
            if !messages.is_empty() {
                break;
            }
        }
        assert!(messages == [payload], "length = {length}");
    }
}

fn long_request_never_follows_its_cancellation(back_end: &BackEnd) {
    let (caller, mut server) = back_end.connect_to_poller();
    let address = server.get_info().address;
    let calls = [(); 20].map(|()| caller.call(address, &[0; 2000]).unwrap());
    sleep(Duration::from_millis(30));
    drop(calls);
    sleep(Duration::from_millis(30));
    let (mut cancelled_ids, end) = (Vec::new(), Instant::now() + Duration::from_millis(300));
    while Instant::now() < end {
        match server.poll_event() {
            Some(Event::Cancelled(id)) => cancelled_ids.push(id),
            Some(Event::Message(request)) => assert!(!cancelled_ids.contains(&request.id)),
            _ => _ = server.wait(Some(Duration::from_millis(1))),
        }
    }
    let _receipt = caller.send(address, &[1; 2000]).unwrap();
    while wait_for_message(&mut server).data[0] != 1 {}
}

fn sender_with_the_longest_principal_has_its_message_requeued(back_end: &BackEnd) {
    let issuer = Issuer::new(KeyType::P256);
    let [
        (sender, principal, _sender_files),
        (mut receiver, _, _receiver_files),
    ] = ["a", "b"].map(|suffix| {
        let principal = format!("{:x<254}{suffix}", "spiffe://example.org/");
        let directory = tempfile::tempdir().unwrap();
        let config = Config {
            name: Some(principal.clone()),
            tls: Some(issuer.write_files(&principal, directory.path()).unwrap()),
            ..Config::default()
        };
        (back_end.bind_poller_with(config), principal, directory)
    });
    let sender = Endpoint::start(vec![sender]).unwrap().with_timeout(TIMEOUT);
    let receipt = (sender.send(receiver.get_info().address, &[7; 1024])).unwrap();
    let message = loop {
        match receiver.poll_event_deferred() {
            Some(Event::Message(message)) => break message,
            Some(_) => {}
            None => assert!(receiver.wait(Some(TIMEOUT))),
        }
    };
    receiver.requeue(message);
    // The endpoint requeues it again at the end of its lease.
    let receiver = Endpoint::start(vec![receiver]).unwrap();
    sleep(Duration::from_nanos(2 * tframe_proto::LEASE_NS));
    let message = receiver.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(message.from.principal, Some(principal));
    receipt.wait().unwrap();
}

#[test]
fn rarely_polled_attached_poller_sends_a_long_message() {
    let back_end = BackEnd::start_daemon();
    let (receiver, mut sender) = back_end.connect_to_poller();
    let (address, payload) = (receiver.get_info().address, vec![7; 4_000_000]);
    sender
        .send(address, &payload[..], SendOptions::default())
        .unwrap();
    // The dequeue needs a lease, which only a sender that is still polled renews.
    let reader = std::thread::spawn(move || receiver.recv_timeout(Duration::from_secs(5)));
    while !reader.is_finished() {
        sender.poll();
        while sender.poll_event().is_some() {}
        sender.flush();
        sleep(Duration::from_millis(900));
    }
    assert!(
        reader.join().unwrap().is_some(),
        "the long message did not arrive"
    );
}

#[test]
fn long_first_request_of_an_attached_caller_passes_later_replies() {
    let mut config = create_tcp_config();
    // Four replies fill the budget.
    (
        config.limits.max_message_bytes,
        config.limits.long_bytes_per_peer,
    ) = (1_000_000, 2_000_000);
    let server = Endpoint::bind("127.0.0.1:0", &config)
        .unwrap()
        .with_timeout(TIMEOUT);
    let back_end = BackEnd::start_daemon();
    let (mut client, data) = (back_end.bind_poller(), vec![7; 1_000_000]);
    let options = SendOptions {
        tag: 0,
        timeout_ns: TIMEOUT.as_nanos() as Nanos,
    };
    for length in [data.len(), 1, 1, 1, 1] {
        (client.call(server.get_info().address, &data[..length], options)).unwrap();
    }
    let (mut deadline, mut request_count) = (Instant::now() + TIMEOUT, 0);
    while request_count < 5 && Instant::now() < deadline {
        client.poll();
        client.flush();
        if let Some(request) = server.recv_timeout(Duration::from_millis(1)) {
            server.reply(&request, &data[..]).unwrap();
            (deadline, request_count) =
                (Instant::now() + Duration::from_secs(3), request_count + 1);
        }
    }
    assert!(request_count >= 4, "only {request_count} requests arrived");
    assert_eq!(request_count, 5, "the first request is withheld");
}

#[test]
fn periodic_attached_poller_sends_a_long_reply_in_few_polls() {
    let back_end = BackEnd::start_daemon();
    let (client, mut server) = back_end.connect_to_poller();
    let mut call = client.call(server.get_info().address, b"request").unwrap();
    let request = wait_for_message(&mut server);
    (server.reply(request.id, &vec![7; 4_000_000][..], SendOptions::default())).unwrap();
    // A single check at the end could coincide with the renewal of the unread reply's lease.
    let has_reply = (0..16).any(|_| {
        server.poll();
        server.flush();
        sleep(Duration::from_millis(40));
        !is_pending(&mut call)
    });
    assert!(has_reply, "the reply has not left the client");
}

#[test]
fn periodic_attached_poller_gets_a_long_message_in_few_polls() {
    let back_end = BackEnd::start_daemon();
    let (sender, mut receiver) = back_end.connect_to_poller();
    let _call = (sender.call(receiver.get_info().address, &vec![7; 4_000_000][..])).unwrap();
    let deadline = Instant::now() + TIMEOUT;
    // At one batch per poll, the copy takes 41 polls. A poll counts only if the daemon has written since the last.
    let has_message = (0..40).any(|_| {
        loop {
            sleep(Duration::from_millis(30));
            if receiver.poll() {
                break;
            }
            assert!(Instant::now() < deadline, "the daemon has stopped copying");
        }
        std::iter::from_fn(|| receiver.poll_event()).any(|event| matches!(event, Event::Message(_)))
    });
    assert!(has_message, "the message has not reached the client");
}
