//! The library's interfaces through a daemon that uses kernel TCP on loopback. The devices and the
//! faults of processes are in `checker/tests/test_daemon.py`.

use std::path::PathBuf;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use tframe::{
    Config, Endpoint, Event, FailureReason, Limits, Message, PeerChanges, PeerEvent, Poller,
    SendError, SendOptions,
};
use tframe_daemon::Daemon;
use tframe_tls::{Issuer, KeyType};

const ADDRESS: &str = "127.0.0.1:0";
const TIMEOUT: Duration = Duration::from_secs(10);
const LONG_OPTIONS: SendOptions = SendOptions {
    tag: 0,
    timeout_ns: 6 * TIMEOUT.as_nanos() as u64,
};

fn create_embedded_config() -> Config {
    Config {
        tcp_only: true,
        ..Config::default()
    }
}

struct Host {
    daemon: Option<Daemon>,
    socket_path: PathBuf,
    _directory: tempfile::TempDir,
}

impl Host {
    fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut host = Self {
            daemon: None,
            socket_path: directory.path().join("socket"),
            _directory: directory,
        };
        host.restart_daemon();
        host
    }

    fn restart_daemon(&mut self) {
        self.restart_with_limits(Limits::default());
    }

    fn restart_with_limits(&mut self, limits: Limits) {
        let config = Config {
            limits,
            ..create_embedded_config()
        };
        self.daemon = None;
        self.daemon = Some(Daemon::start(&self.socket_path, &config).unwrap());
    }

    fn create_config(&self) -> Config {
        Config {
            daemon: Some(self.socket_path.clone()),
            ..Config::default()
        }
    }

    fn bind_poller(&self) -> Poller {
        Poller::bind(ADDRESS, &self.create_config())
            .unwrap()
            .remove(0)
    }

    fn bind_endpoint(&self) -> Endpoint {
        Endpoint::bind(ADDRESS, &self.create_config())
            .unwrap()
            .with_timeout(TIMEOUT)
    }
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

#[test]
fn identifiers_from_before_a_restart_reach_no_other_peer() {
    let mut host = Host::start();
    let mut server = host.bind_poller();
    let info = server.get_info().clone();
    let callers = [(); 2].map(|()| Endpoint::bind(ADDRESS, &create_embedded_config()).unwrap());
    let _old_call = callers[0].call(info.address, b"old").unwrap();
    let old_request = wait_for_message(&mut server);
    let [old_caller, new_caller] = callers;
    drop(old_caller);
    host.restart_daemon();
    let new_call = new_caller.call(info.address, b"new").unwrap();
    let new_request = std::iter::repeat_with(|| wait_for_event(&mut server))
        .find_map(|event| {
            if let Event::Message(message) = event {
                Some(message)
            } else {
                None
            }
        })
        .unwrap();
    assert_ne!(server.get_info().incarnation, info.incarnation);

    let options = SendOptions::default();
    server.reply(old_request.id, b"old", options).unwrap();
    server
        .send(old_request.id.get_peer(), b"old", options)
        .unwrap();
    for _ in 0..2 {
        assert!(matches!(
            wait_for_event(&mut server),
            Event::Failed {
                delivery: tframe::Delivery::No,
                ..
            }
        ));
    }
    server.reply(new_request.id, b"new", options).unwrap();
    server.flush();
    assert_eq!(new_call.wait().unwrap(), "new");
}

#[test]
fn loss_of_the_daemon_cancels_the_requests_and_disconnects_the_peers() {
    let mut host = Host::start();
    let server = host.bind_endpoint();
    let mut changes = server.subscribe_to_peers();
    let (client, _call, request) = start_call(&server);
    host.daemon = None;
    wait_until("cancellation", || server.is_cancelled(&request));
    wait_until("disconnection", || {
        changes.try_recv().is_ok_and(|change| {
            change.event == PeerEvent::Disconnected
                && change.identity.name == client.get_info().name
        })
    });
}

#[test]
fn loss_of_the_daemon_cancels_only_the_unanswered_requests_of_a_poller() {
    let mut host = Host::start();
    let (client, mut server) = (bind_embedded_endpoint(), host.bind_poller());
    let _calls = [(); 3].map(|()| client.call(server.get_info().address, b"").unwrap());
    let [answered, abandoned, open] = [(); 3].map(|()| wait_for_message(&mut server).id);
    server.reply(answered, b"", LONG_OPTIONS).unwrap();
    server.abandon_request(abandoned);
    host.daemon = None;
    let mut cancelled_ids = Vec::new();
    wait_until("cancellation", || {
        server.poll();
        while let Some(event) = server.poll_event() {
            if let Event::Cancelled(id) = event {
                cancelled_ids.push(id);
            }
        }
        !cancelled_ids.is_empty()
    });
    assert_eq!(cancelled_ids, [open]);
}

#[test]
fn server_cancels_the_request_of_a_caller_that_has_attached_again() {
    let mut host = Host::start();
    let (caller, server) = (host.bind_endpoint(), bind_embedded_endpoint());
    let caller = caller.with_timeout(6 * TIMEOUT);
    let _call = caller.call(server.get_info().address, b"").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    // The server has seen the caller running well after its start.
    std::thread::sleep(Duration::from_millis(600));
    host.restart_daemon();
    wait_until("cancellation", || server.is_cancelled(&request));
}

#[test]
fn start_silence_ends_without_a_daemon() {
    let mut host = Host::start();
    let mut poller = host.bind_poller();
    host.daemon = None;
    wait_until("readiness", || {
        poller.poll();
        poller.is_ready()
    });
}

#[test]
fn shutdown_without_a_daemon_ends_the_wait_and_the_reattachment() {
    let mut host = Host::start();
    let mut poller = host.bind_poller();
    (poller.send(poller.get_info().address, b"", LONG_OPTIONS)).unwrap();
    host.daemon = None;
    assert!(matches!(wait_for_event(&mut poller), Event::Failed { .. }));
    // This poll starts to wait for the next daemon.
    poller.poll();
    poller.shut_down(TIMEOUT);
    assert!(poller.wait(Some(TIMEOUT)) && poller.is_closed());
    host.restart_daemon();
    std::thread::sleep(Duration::from_millis(300));
    let status = tframe::DaemonStatus::fetch(&host.socket_path).unwrap();
    assert_eq!(status.attach_count, 0);
}

#[test]
fn bind_of_a_port_in_use_fails_at_the_embedded_timeout() {
    let host = Host::start();
    let listener = std::net::TcpListener::bind(ADDRESS).unwrap();
    let start = Instant::now();
    Poller::bind(listener.local_addr().unwrap(), &host.create_config()).unwrap_err();
    // It takes 1 s.
    assert!(start.elapsed() < TIMEOUT / 2, "{:?}", start.elapsed());
}

#[test]
fn reloads_and_their_errors_reach_the_daemon_without_a_poll() {
    let (host, directory) = (Host::start(), tempfile::tempdir().unwrap());
    let write_files = || {
        let issuer = Issuer::new(KeyType::P256);
        issuer.write_files("urn:client", directory.path()).unwrap()
    };
    let tls = write_files();
    let config = Config {
        tls: Some(tls.clone()),
        ..host.create_config()
    };
    let _pollers = Poller::bind(ADDRESS, &config).unwrap();
    let wait_for_state = |reload_count, has_error| {
        wait_until("reload", || {
            let clients = tframe::DaemonStatus::fetch(&host.socket_path)
                .unwrap()
                .clients;
            let mut states = clients.iter().flat_map(|client| &client.endpoint.tls);
            states.any(|tls| {
                tls.reload_count >= reload_count && tls.reload_error.is_some() == has_error
            })
        })
    };
    std::fs::write(&tls.private_key, "invalid").unwrap();
    wait_for_state(0, true);
    write_files();
    wait_for_state(1, false);
}

#[test]
fn call_that_is_awaited_without_a_daemon_passes_later_replies() {
    const REPLY_BYTES: usize = 300_000;
    let mut host = Host::start();
    let mut config = host.create_config();
    config.limits.max_message_bytes = REPLY_BYTES;
    config.limits.receive_long_bytes = 4 * REPLY_BYTES;
    let client = Endpoint::bind(ADDRESS, &config).unwrap();
    let (client, server) = (client.with_timeout(6 * TIMEOUT), bind_embedded_endpoint());
    let start_call = |request: &[u8]| client.call(server.get_info().address, request).unwrap();
    let answer = |request| server.reply(&request, &vec![7; REPLY_BYTES][..]).unwrap();
    // Unread replies make the memory scarce, so that the first poll of a call reports it as awaited.
    let _unread_calls = [(); 3].map(|()| {
        let call = start_call(b"");
        answer(server.recv_timeout(TIMEOUT).unwrap())
            .wait()
            .unwrap();
        call
    });
    let open_call = start_call(b"");
    let _open_request = server.recv_timeout(TIMEOUT).unwrap();
    host.daemon = None;
    open_call.wait().unwrap_err();
    let mut awaited_call = start_call(b"awaited");
    let _later_calls = [(); 4].map(|()| start_call(b""));
    assert!(!is_future_ready(&mut awaited_call));
    let waiter = std::thread::spawn(move || awaited_call.wait());
    host.restart_daemon();
    let requests = (0..5).map(|_| server.recv_timeout(TIMEOUT).unwrap());
    let (mut awaited, later): (Vec<_>, Vec<_>) = requests.partition(|each| each.data == "awaited");
    for receipt in Vec::from_iter(later.into_iter().map(answer)) {
        receipt.wait().unwrap();
    }
    answer(awaited.remove(0)).wait().unwrap();
    assert_eq!(waiter.join().unwrap().unwrap().len(), REPLY_BYTES);
}

#[test]
fn receipt_waits_for_the_dequeue_of_an_application_that_polls_rarely() {
    let host = Host::start();
    let (sender, mut receiver) = (host.bind_endpoint(), host.bind_poller());
    let address = receiver.get_info().address;
    let first = sender.send(address, b"first").unwrap();
    wait_for_message(&mut receiver);
    receiver.flush();
    first.wait().unwrap();

    let unread = sender
        .with_timeout(Duration::from_millis(400))
        .send(address, b"unread")
        .unwrap();
    assert_eq!(unread.wait().unwrap_err().reason, FailureReason::Timeout);
    let receipt = sender.send(address, b"late").unwrap();
    let message = (0..10).find_map(|_| {
        std::thread::sleep(Duration::from_millis(350));
        receiver.poll();
        std::iter::from_fn(|| receiver.poll_event()).find_map(|event| {
            if let Event::Message(message) = event {
                Some(message)
            } else {
                None
            }
        })
    });
    assert_eq!(message.unwrap().data, "late");
    receiver.flush();
    receipt.wait().unwrap();
}

#[test]
fn shutdown_and_cancellation_follow_long_submissions() {
    let host = Host::start();
    let (sender, receiver) = (host.bind_endpoint(), host.bind_endpoint());
    let (sender_address, address) = (sender.get_info().address, receiver.get_info().address);
    let payload = Vec::from_iter((0..4 << 20).map(|index| (index % 251) as u8));
    let cancelled = sender.send(address, &payload[1..]).unwrap();
    cancelled.cancel();
    let receipt = sender.send(address, &payload[..]).unwrap();
    let shutdown = sender.shut_down(TIMEOUT);
    assert_eq!(
        cancelled.wait().unwrap_err().reason,
        FailureReason::Cancelled
    );
    while receiver.recv_timeout(TIMEOUT).unwrap().data != payload {}
    receipt.wait().unwrap();
    tframe::block_on(shutdown);
    std::net::TcpListener::bind(sender_address).unwrap();
}

#[test]
fn limits_refuse_a_send_at_once() {
    let host = Host::start();
    let limits = Limits {
        short_messages_per_peer: 1,
        max_message_bytes: 10,
        ..Limits::default()
    };
    let mut poller = Poller::bind(
        ADDRESS,
        &Config {
            limits,
            ..host.create_config()
        },
    )
    .unwrap()
    .remove(0);
    let address = poller.get_info().address;
    let results = [11, 10, 10]
        .map(|length| poller.send(address, &vec![0; length][..], SendOptions::default()));
    assert_eq!(
        results,
        [
            Err(SendError::TooLarge {
                length: 11,
                limit: 10
            }),
            Ok(()),
            Err(SendError::Backpressure)
        ]
    );
}

#[test]
fn tuning_that_differs_from_the_daemons_is_refused_by_name() {
    let host = Host::start();
    let mut config = host.create_config();
    config.tuning.burst_ns *= 2;
    let error = Poller::bind(ADDRESS, &config).err().unwrap();
    assert!(error.to_string().contains("tuning differs"), "{error}");
}

#[test]
fn handles_wait_at_the_limits_of_each_daemon() {
    let create_limits = |short_messages_per_peer| Limits {
        short_messages_per_peer,
        ..Limits::default()
    };
    let mut host = Host::start();
    host.restart_with_limits(create_limits(4));
    let sender = host.bind_endpoint();
    let receiver = Endpoint::bind(ADDRESS, &create_embedded_config()).unwrap();
    let address = receiver.get_info().address;
    let check_limit = |limit: usize| {
        let accepted = std::iter::from_fn(|| sender.send(address, b"").ok());
        let receipts = Vec::from_iter(accepted.take(limit + 1));
        assert_eq!(receipts.len(), limit);
        (0..limit).for_each(|_| assert!(receiver.recv_timeout(TIMEOUT).is_some()));
        receipts
            .into_iter()
            .for_each(|receipt| _ = receipt.wait().unwrap());
    };
    check_limit(4);
    for limit in [2, 8] {
        let (incarnation, deadline) = (sender.get_info().incarnation, Instant::now() + TIMEOUT);
        host.restart_with_limits(create_limits(limit));
        while sender.get_info().incarnation == incarnation {
            assert!(
                Instant::now() < deadline,
                "no reattachment within {TIMEOUT:?}"
            );
            std::thread::sleep(Duration::from_millis(2));
        }
        // The handles have the new limits before they get an outcome from the new daemon.
        let receipt = sender.send(address, b"").unwrap();
        receiver.recv_timeout(TIMEOUT).unwrap();
        receipt.wait().unwrap();
        check_limit(limit);
    }
}

#[test]
fn handler_makes_a_call_during_the_daemons_drain() {
    let (mut host, mut other_host) = (Host::start(), Host::start());
    let (proxy, neighbour) = (host.bind_endpoint(), other_host.bind_endpoint());
    let local_receiver = host.bind_endpoint();
    other_host.daemon = None;
    let [client, backend] = [(); 2].map(|()| {
        let endpoint = Endpoint::bind(ADDRESS, &create_embedded_config()).unwrap();
        endpoint.with_timeout(TIMEOUT)
    });
    let call = client.call(proxy.get_info().address, b"outer").unwrap();
    let request = proxy.recv_timeout(TIMEOUT).unwrap();
    let daemon = host.daemon.as_mut().unwrap();
    daemon.begin_drain(6 * TIMEOUT);
    std::thread::sleep(Duration::from_millis(500));

    // The draining daemon cannot deliver this one.
    let receipt = proxy.send(neighbour.get_info().address, b"later").unwrap();
    let local_receipt = (proxy.send(local_receiver.get_info().address, b"local")).unwrap();
    let nested_call = proxy
        .call(backend.get_info().address, &[7; 100_000])
        .unwrap();
    let nested_request = backend.recv_timeout(TIMEOUT).unwrap();
    backend.reply(&nested_request, b"reply").unwrap();
    assert_eq!(local_receiver.recv_timeout(TIMEOUT).unwrap().data, "local");
    local_receipt.wait().unwrap();
    proxy.reply(&request, &nested_call.wait().unwrap()).unwrap();
    assert_eq!(call.wait().unwrap(), b"reply"[..]);
    let deadline = Instant::now() + TIMEOUT;
    while daemon.has_clients() {
        assert!(Instant::now() < deadline, "the drain has not ended");
        std::thread::sleep(Duration::from_millis(5));
    }
    other_host.restart_daemon();
    host.restart_daemon();
    assert_eq!(neighbour.recv_timeout(TIMEOUT).unwrap().data, b"later"[..]);
    receipt.wait().unwrap();
}

#[test]
fn handler_calls_a_client_of_the_same_daemon_during_its_drain() {
    for is_connected in [false, true] {
        let mut host = Host::start();
        let [proxy, backend, store] = [(); 3].map(|()| host.bind_endpoint());
        let links = [(&proxy, &backend), (&backend, &store)];
        for (caller, callee) in links.into_iter().filter(|_| is_connected) {
            let receipt = caller.send(callee.get_info().address, b"").unwrap();
            callee.recv_timeout(TIMEOUT).unwrap();
            receipt.wait().unwrap();
        }
        let (_client, call, request) = start_call(&proxy);
        let daemon = host.daemon.as_mut().unwrap();
        daemon.begin_drain(6 * TIMEOUT);
        std::thread::sleep(Duration::from_secs(1));
        let nested_calls = links.map(|(caller, callee)| {
            let call = caller.call(callee.get_info().address, b"inner").unwrap();
            let request = callee.recv_timeout(TIMEOUT);
            (
                callee,
                call,
                request.expect("the nested call waits for the end of the drain"),
            )
        });
        for (callee, call, request) in nested_calls
            .into_iter()
            .rev()
            .chain([(&proxy, call, request)])
        {
            callee.reply(&request, b"reply").unwrap();
            assert_eq!(call.wait().unwrap(), "reply");
        }
        wait_until("end of the drain", || !daemon.has_clients());
    }
}

#[test]
fn drained_client_attaches_to_a_successor_during_a_call_of_another() {
    let mut host = Host::start();
    let (server, idle) = (host.bind_endpoint(), host.bind_endpoint());
    let incarnation = idle.get_info().incarnation;
    let (_client, call, request) = start_call(&server);
    let mut predecessor = host.daemon.take().unwrap();
    predecessor.begin_drain(6 * TIMEOUT);
    host.restart_daemon();
    wait_until("reattachment", || {
        idle.get_info().incarnation != incarnation
    });
    server.reply(&request, b"reply").unwrap();
    assert_eq!(call.wait().unwrap(), "reply");
}

/// See journal/bugs/long-call-stalls-daemon-restart.md.
#[test]
#[should_panic(expected = "the send waits for the call of another client")]
fn long_call_of_one_client_fails_no_send_of_another_during_a_drain() {
    let mut host = Host::start();
    let (server, sender) = (host.bind_endpoint(), host.bind_endpoint());
    let (peer, _call, _request) = start_call(&server);
    let daemon = host.daemon.as_mut().unwrap();
    daemon.prepare_drain(6 * TIMEOUT);
    wait_until("answer of each peer", || daemon.is_drain_prepared());
    daemon.begin_drain(6 * TIMEOUT);
    std::thread::sleep(Duration::from_secs(1));
    let _receipt = sender.send(peer.get_info().address, b"").unwrap();
    let message = peer.recv_timeout(Duration::from_secs(1));
    host.daemon = None;
    message.expect("the send waits for the call of another client");
}

/// See journal/bugs/drain-waits-for-unattached-client.md.
#[test]
#[should_panic(expected = "the drain waits for an endpoint that waits for the next daemon")]
fn bind_that_begins_during_a_drain_reaches_the_next_daemon() {
    let mut host = Host::start();
    let (sender, config) = (host.bind_endpoint(), host.create_config());
    // No other test uses this IP address.
    let address = std::net::SocketAddr::from(([127, 77, 0, 4], 7000));
    host.daemon.as_mut().unwrap().prepare_drain(6 * TIMEOUT);
    let binder = std::thread::spawn(move || Endpoint::bind(address, &config));
    wait_until("listener", || std::net::TcpStream::connect(address).is_ok());
    let _receipt = sender.send(address, b"").unwrap();
    wait_until("dial", || {
        !sender.get_status().peers.is_empty() || binder.is_finished()
    });
    let daemon = host.daemon.as_mut().unwrap();
    daemon.begin_drain(6 * TIMEOUT);
    wait_until("end of the drain", || {
        !daemon.has_clients() || binder.is_finished()
    });
    let has_given_up = binder.is_finished();
    host.restart_daemon();
    assert!(
        !has_given_up,
        "the drain waits for an endpoint that waits for the next daemon"
    );
}

/// See journal/bugs/slow-reader-stalls-daemon-drain.md.
#[test]
#[should_panic(expected = "no end of the drain")]
fn handlers_send_to_a_late_reader_of_the_same_daemon_waits_for_the_next_daemon() {
    let mut host = Host::start();
    let proxy = host.bind_endpoint().with_timeout(6 * TIMEOUT);
    let (neighbour, observer) = (host.bind_endpoint(), host.bind_endpoint());
    let (_client, call, request) = start_call(&proxy);
    let daemon = host.daemon.as_mut().unwrap();
    daemon.begin_drain(6 * TIMEOUT);
    std::thread::sleep(Duration::from_millis(500));
    let receipt = proxy.send(neighbour.get_info().address, b"later").unwrap();
    // The outcome of a later send shows that the drain has taken the first.
    let later_receipt = proxy.send(observer.get_info().address, b"").unwrap();
    observer.recv_timeout(TIMEOUT).unwrap();
    later_receipt.wait().unwrap();
    proxy.reply(&request, b"reply").unwrap();
    assert_eq!(call.wait().unwrap(), "reply");
    wait_until("end of the drain", || !daemon.has_clients());
    host.restart_daemon();
    assert_eq!(neighbour.recv_timeout(TIMEOUT).unwrap().data, "later");
    receipt.wait().unwrap();
}

#[test]
fn kept_send_is_not_delivered_if_its_sender_shuts_down_during_a_drain() {
    let mut host = Host::start();
    let mut server = host.bind_poller();
    let [client, receiver] = [(); 2].map(|()| bind_embedded_endpoint());
    let mut changes = client.subscribe_to_peers();
    let call = client.call(server.get_info().address, b"").unwrap();
    let request = wait_for_message(&mut server);
    host.daemon.as_mut().unwrap().begin_drain(6 * TIMEOUT);
    wait_until("start of the drain", || {
        server.poll();
        has_closing_event(&mut changes)
    });
    // The daemon asks for the kept sends, and the server reads that only after its engine has closed.
    delay_poll(&mut server, Duration::from_millis(300));
    (server.send(receiver.get_info().address, b"kept", LONG_OPTIONS)).unwrap();
    server.reply(request.id, b"reply", LONG_OPTIONS).unwrap();
    let caller = std::thread::spawn(move || call.wait());
    delay_poll(&mut server, Duration::from_millis(200));
    server.shut_down(6 * TIMEOUT);
    delay_poll(&mut server, Duration::from_millis(300));
    let mut failures = Vec::new();
    wait_until("end of the shutdown", || {
        server.poll();
        while let Some(event) = server.poll_event() {
            if let Event::Failed {
                reason, delivery, ..
            } = event
            {
                failures.push((reason, delivery));
            }
        }
        server.is_closed()
    });
    assert_eq!(caller.join().unwrap().unwrap(), "reply");
    assert_eq!(failures, [(FailureReason::Closed, tframe::Delivery::No)]);
    assert!(receiver.try_recv().is_none());
}

#[test]
fn send_that_precedes_a_drain_reaches_a_client_of_the_same_daemon() {
    let mut host = Host::start();
    let (mut sender, receiver) = (host.bind_poller(), host.bind_endpoint());
    // A message shows that a worker has the sender.
    let client = bind_embedded_endpoint();
    let _receipt = client.send(sender.get_info().address, b"").unwrap();
    wait_for_message(&mut sender);
    let daemon = host.daemon.as_mut().unwrap();
    daemon.begin_drain(6 * TIMEOUT);
    delay_poll(&mut sender, Duration::from_millis(100));
    (sender.send(receiver.get_info().address, b"local", LONG_OPTIONS)).unwrap();
    // This poll starts the sender's drain, and the dial needs further ones.
    sender.poll();
    delay_poll(&mut sender, Duration::from_millis(300));
    wait_until("delivery of the send", || {
        sender.poll();
        (receiver.try_recv()).is_some_and(|message| message.data == "local")
    });
    let event = wait_for_event(&mut sender);
    assert!(matches!(event, Event::Confirmed { .. }), "{event:?}");
    wait_until("end of the drain", || {
        sender.poll();
        !daemon.has_clients()
    });
}

/// See journal/bugs/nested-call-waits-one-second.md.
#[test]
#[should_panic(expected = "the nested call waits for the end of its peer's unavailability")]
fn nested_call_follows_the_previous_one_promptly_during_a_drain() {
    let mut host = Host::start();
    let [proxy, backend] = [(); 2].map(|()| host.bind_endpoint().with_timeout(6 * TIMEOUT));
    let (_client, _call, _request) = start_call(&proxy);
    let first_call = proxy.call(backend.get_info().address, b"first").unwrap();
    let first_request = backend.recv_timeout(TIMEOUT).unwrap();
    begin_drain_of_peers(&mut host, [&proxy, &backend]);
    let _second_call = proxy.call(backend.get_info().address, b"second").unwrap();
    let start = Instant::now();
    backend.reply(&first_request, b"").unwrap();
    first_call.wait().unwrap();
    assert_eq!(backend.recv_timeout(TIMEOUT).unwrap().data, "second");
    let delay = start.elapsed();
    host.daemon = None;
    assert!(
        delay < Duration::from_millis(900),
        "the nested call waits for the end of its peer's unavailability: {delay:?}"
    );
}

/// See journal/bugs/nested-call-deadlocks-drain.md.
#[test]
#[should_panic(expected = "the callback waits for the call that depends on it")]
fn handler_calls_its_caller_back_during_the_daemons_drain() {
    let mut host = Host::start();
    let [caller, server] = [(); 2].map(|()| host.bind_endpoint().with_timeout(6 * TIMEOUT));
    let _call = caller.call(server.get_info().address, b"outer").unwrap();
    let _request = server.recv_timeout(TIMEOUT).unwrap();
    begin_drain_of_peers(&mut host, [&caller, &server]);
    let callback = server.call(caller.get_info().address, b"inner").unwrap();
    std::thread::sleep(Duration::from_secs(2));
    // A prompt failure would let the handler answer too.
    let has_progress = caller.try_recv().is_some() || is_future_ready(callback);
    host.daemon = None;
    assert!(
        has_progress,
        "the callback waits for the call that depends on it"
    );
}

/// See journal/bugs/nested-call-deadlocks-drain.md.
#[test]
#[should_panic(expected = "the remote handler's call waits for the end of the drain")]
fn remote_handler_calls_another_client_of_its_callers_daemon_during_the_drain() {
    let mut host = Host::start();
    let [proxy, store] = [(); 2].map(|()| host.bind_endpoint().with_timeout(6 * TIMEOUT));
    let backend = bind_embedded_endpoint();
    let (_client, _call, _request) = start_call(&proxy);
    let _backend_call = proxy.call(backend.get_info().address, b"").unwrap();
    let _backend_request = backend.recv_timeout(TIMEOUT).unwrap();
    begin_drain_of_idle_client(&mut host, &store);
    let _store_call = backend.call(store.get_info().address, b"").unwrap();
    let request = store.recv_timeout(Duration::from_secs(2));
    host.daemon = None;
    request.expect("the remote handler's call waits for the end of the drain");
}

/// See journal/bugs/idle-client-shut-down-waits-for-drain.md.
#[test]
fn idle_client_shuts_down_during_a_call_that_holds_the_daemons_drain() {
    let mut host = Host::start();
    let (server, idle) = (host.bind_endpoint(), host.bind_endpoint());
    let (_client, _call, _request) = start_call(&server);
    begin_drain_of_idle_client(&mut host, &idle);
    let shutdown = idle.shut_down(6 * TIMEOUT);
    std::thread::sleep(Duration::from_secs(2));
    let is_closed = is_future_ready(shutdown);
    host.daemon = None;
    assert!(
        is_closed,
        "the shutdown waits for the call of another client"
    );
}

fn is_future_ready(future: impl Future) -> bool {
    let mut context = Context::from_waker(Waker::noop());
    std::pin::pin!(future).poll(&mut context).is_ready()
}

/// Returns when `client`, which has no open message, drains.
fn begin_drain_of_idle_client(host: &mut Host, client: &Endpoint) {
    let (observer, call, request) = start_call(client);
    client.reply(&request, b"").unwrap();
    call.wait().unwrap();
    let mut changes = observer.subscribe_to_peers();
    host.daemon.as_mut().unwrap().begin_drain(6 * TIMEOUT);
    wait_until("start of the drain", || has_closing_event(&mut changes));
}

fn bind_embedded_endpoint() -> Endpoint {
    let endpoint = Endpoint::bind(ADDRESS, &create_embedded_config()).unwrap();
    endpoint.with_timeout(6 * TIMEOUT)
}

/// Keeps the engine of `poller` running for `duration`, and reads none of the daemon's messages.
fn delay_poll(poller: &mut Poller, duration: Duration) {
    let deadline = Instant::now() + duration;
    loop {
        poller.set_forced_tcp(None, false);
        poller.flush();
        if Instant::now() >= deadline {
            return;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn has_closing_event(changes: &mut PeerChanges) -> bool {
    std::iter::from_fn(|| changes.try_recv().ok()).any(|change| change.event == PeerEvent::Closing)
}

/// Returns when each of the two connected `clients` knows that the other drains.
fn begin_drain_of_peers(host: &mut Host, clients: [&Endpoint; 2]) {
    let subscriptions = clients.map(Endpoint::subscribe_to_peers);
    host.daemon.as_mut().unwrap().begin_drain(6 * TIMEOUT);
    for mut changes in subscriptions {
        wait_until("start of the drain", || has_closing_event(&mut changes));
    }
}

/// Returns an embedded caller, its call to `server`, and the dequeued request.
fn start_call(server: &Endpoint) -> (Endpoint, tframe::Call, tframe::Received) {
    let client = bind_embedded_endpoint();
    let call = client.call(server.get_info().address, b"outer").unwrap();
    (client, call, server.recv_timeout(TIMEOUT).unwrap())
}

fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "no {description} within {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn superseded_client_stops_and_does_not_attach_to_the_next_daemon() {
    let mut host = Host::start();
    let create_config = |config, fencing_token| Config {
        name: Some("superseded-client".into()),
        fencing_token: Some(fencing_token),
        ..config
    };
    let bind = |address, config| {
        Endpoint::bind(address, &config).map(|endpoint| endpoint.with_timeout(TIMEOUT))
    };
    let [informed, other] = [(); 2].map(|()| bind(ADDRESS, create_embedded_config()).unwrap());
    let successor = bind(ADDRESS, create_config(create_embedded_config(), 2)).unwrap();
    // No other test can get its port on this IP address.
    let predecessor = bind("127.77.0.3:0", create_config(host.create_config(), 1)).unwrap();
    let info = predecessor.get_info().clone();
    let _receipt = successor.send(informed.get_info().address, b"").unwrap();
    informed.recv_timeout(TIMEOUT).unwrap();
    let queued = other.send(info.address, b"queued").unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while !(predecessor.get_status().peers.iter()).any(|peer| peer.messages_received == 1) {
        assert!(Instant::now() < deadline, "no message within {TIMEOUT:?}");
    }
    let silent_peer = std::net::TcpListener::bind(ADDRESS).unwrap();
    let unsent = (predecessor.send(silent_peer.local_addr().unwrap(), b"")).unwrap();

    let refused = predecessor.send(informed.get_info().address, b"").unwrap();
    assert_eq!(
        refused.wait().unwrap_err().reason,
        FailureReason::Superseded
    );
    let failure = unsent.wait().unwrap_err();
    assert_eq!(
        (failure.reason, failure.delivery),
        (FailureReason::Superseded, tframe::Delivery::No)
    );
    assert!(predecessor.recv_blocking().is_none());
    assert!(queued.wait().is_err());
    host.restart_daemon();
    let error = predecessor.send(other.get_info().address, b"").err();
    assert_eq!(error, Some(SendError::Superseded));
    assert!(predecessor.get_status().is_superseded);
    assert!(std::net::TcpStream::connect(info.address).is_err());
    let error = bind(ADDRESS, create_config(host.create_config(), 1)).unwrap_err();
    assert!(
        matches!(error, tframe::BindError::Superseded { .. }),
        "{error}"
    );
}
