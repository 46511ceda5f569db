//! One client's backlog delays no other client, and stays where the engine can shed it.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use tframe::{Bytes, Call, Config, Endpoint, Event, MemoryNetwork, SendOptions, block_on};

use crate::support::*;

fn start_calls(client: &Endpoint, address: SocketAddr, count: usize) -> Vec<Call> {
    (0..count)
        .map(|_| client.call(address, b"greedy").unwrap())
        .collect()
}

fn wait_until_received(endpoint: &Endpoint, expected_count: u64) {
    wait_until("the messages have arrived", || {
        endpoint
            .get_status()
            .peers
            .iter()
            .map(|peer| peer.messages_received)
            .sum::<u64>()
            >= expected_count
    });
    // The next snapshot follows the pass that hands those messages to the endpoint.
    endpoint.get_status();
}

/// One client dequeues none of its replies, which fill the server's budget for it.
fn check_unread_replies(run_server: impl FnOnce(Endpoint, Bytes) + Send + 'static) {
    let mut config = Config::default();
    (
        config.limits.max_message_bytes,
        config.limits.long_bytes_per_peer,
    ) = (10_000, 50_000);
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &config);
    let other_client =
        bind_in_memory(&network, "192.0.2.3:7000", &config).with_timeout(TIMEOUT / 3);
    let reply = create_payload(0, 10_000);
    let calls = start_calls(&client, address, 100);
    wait_until_received(&server, 101);
    thread::spawn(move || run_server(server, create_payload(0, 10_000)));
    for _ in 0..50 {
        assert_eq!(
            other_client
                .call(address, b"other")
                .unwrap()
                .wait()
                .unwrap(),
            reply
        );
    }
    assert_eq!(
        block_on(futures_util::future::try_join_all(calls)).unwrap(),
        vec![reply; 100]
    );
}

#[test]
fn unread_replies_do_not_block_the_readme_loop() {
    check_unread_replies(|server, reply| {
        while let Some(request) = server.recv_blocking() {
            block_on(server.reply_when_ready(&request, &reply)).unwrap();
        }
    });
}

#[test]
fn unread_replies_do_not_occupy_the_handlers_of_serve() {
    check_unread_replies(|server, reply| {
        // Handlers are still running when the budget fills.
        let service = tower::service_fn(|_| async {
            tokio::time::sleep(Duration::from_millis(5)).await;
            Ok::<_, Infallible>(reply.clone())
        });
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()
            .unwrap();
        runtime.block_on(server.serve(service, 16)).unwrap();
    });
}

#[test]
fn request_overtakes_the_backlog_of_another_client() {
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &Config::default());
    let _calls = start_calls(&client, address, 1000);
    wait_until_received(&server, 1001);
    let other_client = bind_in_memory(&network, "192.0.2.3:7000", &Config::default());
    let _call = other_client.call(address, b"other").unwrap();
    wait_until_received(&server, 1002);
    // The engine has passed the request on before it answers again.
    server.get_status();
    assert_eq!(server.recv_timeout(TIMEOUT).unwrap().data, "other");
}

/// `backlog_of_a_stopped_reader_is_refused_before_its_timeout` checks in virtual time what the engine then does.
#[test]
fn backlog_of_a_stopped_reader_stays_in_the_engine() {
    let Pair {
        client,
        address,
        server,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let _calls = start_calls(&client, address, 200);
    wait_until_received(&server, 201);
    let handed_count = server.get_status().engines[0].counters["messages_delivered"] - 1;
    assert!(
        (1..=4).contains(&handed_count),
        "handed_count = {handed_count}"
    );
}

/// Returns whether `try_recv` returned the whole backlog. It may instead give up after its documented
/// wait, which happens if the engine's thread has no core for that long.
fn dequeue_backlog_with_try_recv() -> bool {
    const MAX_WAIT: Duration = Duration::from_millis(50);
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let _calls = start_calls(&client, address, 500);
    wait_until_received(&server, 501);
    for index in 0..500 {
        let start = Instant::now();
        if server.try_recv().is_none() {
            let wait = start.elapsed();
            assert!(wait >= MAX_WAIT, "no message {index} after {wait:?}");
            return false;
        }
    }
    assert!(server.try_recv().is_none());
    true
}

#[test]
fn try_recv_returns_the_whole_backlog() {
    let is_complete = (0..10).any(|_| dequeue_backlog_with_try_recv());
    assert!(
        is_complete,
        "the engine passed on none of 10 backlogs in time"
    );
}

#[test]
fn cancellation_passes_a_backlog() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let call = client.call(address, b"cancelled").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    let _calls = start_calls(&client, address, 100);
    wait_until_received(&server, 102);
    drop(call);
    block_on(server.wait_for_cancellation(&request));
    assert!(request.get_remaining_time().unwrap() > TIMEOUT / 2);
}

#[test]
fn slow_poller_transmits_and_reads_between_events() {
    let network = MemoryNetwork::new();
    let mut server = network
        .bind("192.0.2.2:7000", &Config::default())
        .unwrap()
        .remove(0);
    let address = server.get_info().address;
    let [client, other_client] = ["192.0.2.1:7000", "192.0.2.3:7000"]
        .map(|address| bind_in_memory(&network, address, &Config::default()));
    let _calls = start_calls(&client, address, 2000);
    let caller = thread::spawn(move || {
        [b"first", b"other"].map(|request| other_client.call(address, request).unwrap().wait())
    });
    wait_until("the requests have arrived", || {
        server.poll();
        server
            .list_peers()
            .iter()
            .map(|peer| peer.messages_received)
            .sum::<u64>()
            == 2001
    });
    // The other client's second request follows the reply to its first.
    let mut served_count = 0;
    'serving: loop {
        server.wait(None);
        while let Some(event) = server.poll_event() {
            let Event::Message(request) = event else {
                continue;
            };
            thread::sleep(Duration::from_millis(1));
            server
                .reply(request.id, b"", SendOptions::default())
                .unwrap();
            if request.data == "other" {
                break 'serving;
            }
            served_count += 1;
        }
    }
    assert!(served_count < 1000, "served_count = {served_count}");
    server.flush();
    assert!(caller.join().unwrap().iter().all(Result::is_ok));
}

/// See `journal/bugs/slow-reply-reader-stops-engine.md`.
#[test]
fn slow_poller_transmits_and_reads_between_outcomes() {
    const SEND_COUNT: u64 = 2000;
    for are_calls in [true, false] {
        let (network, config) = (MemoryNetwork::new(), Config::default());
        let mut client = network.bind("192.0.2.1:0", &config).unwrap().remove(0);
        let server = bind_in_memory(&network, "192.0.2.2:7000", &config);
        let address = server.get_info().address;
        let options = SendOptions {
            tag: 0,
            timeout_ns: TIMEOUT.as_nanos() as u64,
        };
        for _ in 0..SEND_COUNT {
            match are_calls {
                true => client.call(address, b"", options).unwrap(),
                false => client.send(address, b"", options).unwrap(),
            }
        }
        wait_until("every outcome is queued", || {
            client.poll();
            while let Some(message) = server.try_recv() {
                _ = message.is_request().then(|| server.reply(&message, b""));
            }
            client.get_status().counters["messages_confirmed"] == SEND_COUNT
        });
        client.send(address, b"last", options).unwrap();
        let has_arrived = (0..SEND_COUNT / 2).any(|_| {
            client.poll_event();
            server.recv_timeout(Duration::from_millis(2)).is_some()
        });
        assert!(has_arrived, "are_calls = {are_calls}");
    }
}

#[test]
fn busy_serve_yields_to_its_executor() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let _calls = start_calls(&client, address, 400);
    wait_until_received(&server, 401);
    let served_count = std::cell::Cell::new(0);
    // The engine's thread refills the inbox during each handler.
    let service = tower::service_fn(|_| async {
        thread::sleep(Duration::from_millis(2));
        served_count.set(served_count.get() + 1);
        Ok::<_, Infallible>(Bytes::new())
    });
    let mut serving = std::pin::pin!(server.serve(service, 1));
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    wait_until("all requests are served", || {
        let previous_count = served_count.get();
        assert!(serving.as_mut().poll(&mut context).is_pending());
        assert!(served_count.get() - previous_count <= 64);
        served_count.get() == 400
    });
}

/// The replies to later calls arrive first, each from its own server, and exceed the receive limit.
#[test]
fn reply_to_the_oldest_call_passes_the_replies_of_other_servers() {
    // The shorter reply needs no grant.
    for length in [10_000, 100_000] {
        let mut config = Config::default();
        (
            config.limits.max_message_bytes,
            config.limits.receive_long_bytes,
        ) = (length, 8 * length);
        let network = MemoryNetwork::new();
        let client = bind_in_memory(&network, "192.0.2.1:0", &config);
        let servers = [(); 14].map(|()| bind_in_memory(&network, "192.0.2.2:0", &config));
        let calls = servers
            .each_ref()
            .map(|server| client.call(server.get_info().address, b"").unwrap());
        let requests = servers
            .each_ref()
            .map(|server| server.recv_timeout(TIMEOUT).unwrap());
        let reply = create_payload(0, length);
        for (server, request) in servers.iter().zip(&requests).rev() {
            server.reply(request, &reply).unwrap();
            thread::sleep(Duration::from_millis(5));
        }
        for call in calls {
            assert!(call.wait().unwrap() == reply);
        }
    }
}

#[test]
fn calls_beyond_the_reply_budget_of_their_server_complete_in_order() {
    const CALL_COUNT: u16 = 2000;
    let mut config = Config::default();
    (
        config.limits.max_message_bytes,
        config.limits.long_bytes_per_peer,
    ) = (10_000, 20_000);
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &config);
    let calls = Vec::from_iter(
        (0..CALL_COUNT).map(|index| client.call(address, &index.to_le_bytes()).unwrap()),
    );
    wait_until_received(&server, 1 + u64::from(CALL_COUNT));
    let reply = create_payload(0, 10_000);
    let _server_thread = thread::spawn(move || {
        for _ in 0..CALL_COUNT {
            let request = server.recv_blocking().unwrap();
            block_on(server.reply_when_ready(&request, &reply)).unwrap();
        }
        server
    });
    for call in calls {
        call.wait().unwrap();
    }
}

#[test]
fn many_callers_with_unread_replies_do_not_block_a_server() {
    let mut config = Config::default();
    (config.limits.max_message_bytes, config.limits.long_bytes) = (10_000, 400_000);
    let network = MemoryNetwork::new();
    config.max_engines = Some(1);
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &config);
    let callers = [(); 12].map(|()| bind_in_memory(&network, "192.0.2.3:0", &config));
    let (reply, mut unread_calls) = (create_payload(0, 10_000), Vec::new());
    for caller in &callers {
        unread_calls.extend(start_calls(caller, address, 70));
        wait_until_received(&server, 1 + unread_calls.len() as u64);
        while let Some(request) = server.try_recv() {
            server.reply(&request, &reply).unwrap();
        }
    }
    let call = client.call(address, b"other").unwrap();
    let request =
        std::iter::from_fn(|| server.recv_timeout(TIMEOUT)).find(|request| request.data == "other");
    server.reply(&request.unwrap(), &reply).unwrap();
    assert!(call.wait().unwrap() == reply);
}

#[test]
fn three_callers_with_unread_replies_leave_another_several_open_replies() {
    let mut config = Config {
        max_engines: Some(1),
        ..Config::default()
    };
    let limits = &mut config.limits;
    (
        limits.max_message_bytes,
        limits.long_bytes_per_peer,
        limits.long_bytes,
    ) = (10_000, 100_000, 400_000);
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &config);
    let callers = [(); 3].map(|()| bind_in_memory(&network, "192.0.2.3:0", &config));
    let mut unread_calls = Vec::new();
    for (caller, count, length) in callers
        .iter()
        .map(|caller| (caller, 20, 10_000))
        .chain([(&client, 10, 2000)])
    {
        unread_calls.extend(start_calls(caller, address, count));
        for _ in 0..count {
            let request = server.recv_timeout(TIMEOUT).unwrap();
            server.reply(&request, &create_payload(0, length)).unwrap();
        }
    }
    for call in unread_calls {
        call.wait().unwrap();
    }
}

#[test]
fn long_first_request_is_received_although_later_replies_fill_the_budget() {
    let (network, mut config) = (MemoryNetwork::new(), Config::default());
    let limits = &mut config.limits;
    (
        config.max_engines,
        limits.max_message_bytes,
        limits.long_bytes_per_peer,
    ) = (Some(1), 1_000_000, 2_000_000);
    let server = bind_in_memory(&network, "192.0.2.1:7000", &config);
    let address = "192.0.2.2:0".parse::<SocketAddr>().unwrap();
    let mut client = network.bind(address, &config).unwrap().remove(0);
    let data = create_payload(0, 1_000_000);
    for length in [data.len(), 1, 1, 1, 1] {
        client
            .call(
                server.get_info().address,
                &data.slice(..length),
                SendOptions::default(),
            )
            .unwrap();
    }
    // The client dequeues no reply before that of its first call.
    let (start, mut request_count) = (std::time::Instant::now(), 0);
    while request_count < 5 && start.elapsed() < Duration::from_secs(3) {
        client.poll();
        client.flush();
        if let Some(request) = server.recv_timeout(Duration::from_micros(200)) {
            server.reply(&request, &data).unwrap();
            request_count += 1;
        }
    }
    assert_eq!(request_count, 5);
}

#[test]
fn waiting_sends_to_one_peer_by_address_and_by_id_all_succeed() {
    let mut config = Config::default();
    (config.max_engines, config.limits.short_messages_per_peer) = (Some(1), 1);
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &config);
    drop(server.send(client.get_info().address, b"").unwrap());
    let peer = client.recv_timeout(TIMEOUT).unwrap().get_peer();
    // This call holds the peer's budget until it is answered.
    let call = block_on(client.call_when_ready(address, b"")).unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    let (sender, (finished, receiver)) = (client.clone(), std::sync::mpsc::channel::<()>());
    let thread = thread::spawn(move || {
        let _finished = finished;
        block_on(sender.send_when_ready(peer, b"")).unwrap().wait()
    });
    _ = receiver.recv_timeout(Duration::from_secs(4));
    drop(server.reply(&request, b"").unwrap());
    call.wait().unwrap();
    spawn_echo_server(&server);
    thread.join().unwrap().unwrap();
}
