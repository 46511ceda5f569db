//! Draining shutdown and rolling restarts.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use tframe::{
    Config, Delivery, Endpoint, Failure, FailureReason, MemoryNetwork, SendError, block_on,
};
use tframe_lab::namespace;

use crate::support::*;

#[test]
fn draining_endpoint_refuses_sends_and_finishes_requests() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let call = client.call(address, b"request").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    let closure = server.shut_down(TIMEOUT);
    thread::sleep(Duration::from_millis(100));
    let receipt = server.reply(&request, b"reply").unwrap();
    assert_eq!(
        server.send(request.get_peer(), b"").unwrap_err(),
        SendError::Closed
    );
    assert_eq!(call.wait().unwrap(), "reply");
    receipt.wait().unwrap();
    block_on(closure);
    assert!(server.recv_blocking().is_none());
    assert_eq!(server.get_status().sum_counter("messages_delivered"), 2);
}

#[test]
fn dropping_the_last_handle_resolves_its_futures() {
    let Pair {
        client,
        server: _server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let (receipt, call) = (
        client.send(address, b"").unwrap(),
        client.call(address, b"").unwrap(),
    );
    drop(client);
    assert_eq!(receipt.wait().unwrap_err().reason, FailureReason::Closed);
    assert_eq!(call.wait().unwrap_err().reason, FailureReason::Closed);
}

#[test]
fn dropping_the_last_handle_delivers_sends_whose_receipts_were_dropped() {
    let network = MemoryNetwork::new();
    let server = bind_in_memory(&network, "192.0.2.2:7000", &Config::default());
    let address = server.get_info().address;
    let sender = thread::spawn(move || {
        let client = bind_in_memory(&network, "192.0.2.1:7000", &Config::default());
        for length in [5, 4 << 20] {
            client.send(address, &create_payload(0, length)).unwrap();
        }
    });
    for _ in 0..2 {
        let message = server.recv_timeout(TIMEOUT / 3).unwrap();
        assert!(message.data == create_payload(0, message.data.len()));
        thread::sleep(LONGER_THAN_LEASE);
    }
    sender.join().unwrap();
}

#[test]
fn drop_waits_neither_for_an_unread_reply_nor_for_a_peer_that_is_dropped_too() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let _call = client.call(address, b"request").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    let start_time = std::time::Instant::now();
    server.reply(&request, b"unread").unwrap();
    server.send(request.get_peer(), b"unread").unwrap();
    client.send(address, b"unread").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| drop(client));
        drop(server);
    });
    assert!(start_time.elapsed() < TIMEOUT / 3);
}

/// A long payload that panics in the engine that frees it.
struct PanickingPayload(Vec<u8>);

impl AsRef<[u8]> for PanickingPayload {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PanickingPayload {
    fn drop(&mut self) {
        assert!(thread::panicking(), "injected panic");
    }
}

#[test]
fn engine_panic_gives_every_open_call_its_outcome() {
    for engines in [1, 3] {
        let network = MemoryNetwork::new();
        let config = Config {
            engines,
            ..Config::default()
        };
        let client = bind_in_memory(&network, "192.0.2.1:7000", &config);
        let servers = [(); 8].map(|()| bind_in_memory(&network, "192.0.2.2:0", &Config::default()));
        let addresses = servers.each_ref().map(|server| server.get_info().address);
        let calls = addresses.map(|address| client.call(address, b"open").unwrap());
        let _requests = servers
            .each_ref()
            .map(|server| block_on(server.recv_deferred()).unwrap());
        let payload = tframe::Bytes::from_owner(PanickingPayload(vec![0; 100_000]));
        client.send(addresses[0], &payload).unwrap();
        drop(payload);
        let waiter = thread::spawn(move || {
            let outcomes = calls.map(tframe::Call::wait);
            assert!(client.recv_blocking().is_none());
            outcomes
        });
        servers[0].recv_timeout(TIMEOUT).unwrap();
        wait_until("the endpoint has closed", || waiter.is_finished());
        let expected = Failure {
            reason: FailureReason::Closed,
            delivery: Delivery::Unknown,
        };
        assert_eq!(
            waiter.join().unwrap().map(Result::unwrap_err),
            [expected; 8]
        );
    }
}

/// A server that echoes requests. Its thread returns the number of each message that it received.
fn start_server(
    hosts: &Hosts,
    port: u16,
    config: &Config,
) -> (Endpoint, thread::JoinHandle<Vec<u64>>) {
    let server = hosts.bind(1, port, config);
    let handle = server.clone();
    let serve = move || {
        let mut numbers = Vec::new();
        while let Some(message) = handle.recv_blocking() {
            numbers.push(u64::from_le_bytes(message.data[..8].try_into().unwrap()));
            if message.is_request() {
                block_on(handle.reply_when_ready(&message, &message.data)).unwrap();
            }
        }
        numbers
    };
    (server, thread::spawn(serve))
}

/// Sends rounds of calls and one-way messages, short and long, and returns the outcome of each.
fn generate_load(
    client: &Endpoint,
    address: SocketAddr,
    next_number: &AtomicU64,
    is_stopped: &AtomicBool,
) -> Vec<(u64, Result<(), Failure>)> {
    let mut outcomes = Vec::new();
    while !is_stopped.load(Ordering::Relaxed) {
        let first_number = next_number.fetch_add(32, Ordering::Relaxed);
        let round = (first_number..first_number + 32).map(|number| async move {
            let payload = number
                .to_le_bytes()
                .repeat(if number % 31 == 0 { 20_000 } else { 80 });
            let outcome = async {
                if number % 2 == 0 {
                    assert!(client.call(address, &payload[..])?.await? == payload);
                } else {
                    client.send(address, &payload[..])?.await?;
                }
                Ok(())
            };
            (number, outcome.await)
        });
        outcomes.extend(block_on(futures_util::future::join_all(round)));
        if outcomes.last().is_some_and(|(_, outcome)| outcome.is_err()) {
            thread::sleep(Duration::from_millis(1));
        }
    }
    outcomes
}

fn check_rolling_restart(config: &Config) {
    const PORTS: [u16; 3] = [7000, 7001, 7002];
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let client = hosts.bind(0, 0, config);
    let (next_number, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    let wait_for_traffic = |server: &Endpoint| {
        wait_until("the server has traffic", || {
            server.get_status().sum_counter("messages_delivered") > 2000
        });
    };
    let mut received = Vec::new();
    let mut stop_server = |(server, thread): (Endpoint, thread::JoinHandle<Vec<u64>>)| {
        server.shut_down_blocking(TIMEOUT);
        received.extend(thread.join().unwrap());
    };
    let servers = PORTS.map(|port| start_server(&hosts, port, config));
    let outcomes: Vec<_> = thread::scope(|scope| {
        let generators = PORTS.map(|port| {
            let (client, next_number, is_stopped) = (&client, &next_number, &is_stopped);
            let address = SocketAddr::new(hosts.addresses[1], port);
            scope.spawn(move || generate_load(client, address, next_number, is_stopped))
        });
        let _stop_on_panic = StopGuard(&is_stopped);
        let successors = servers.map(|server| {
            let port = server.0.get_info().address.port();
            wait_for_traffic(&server.0);
            stop_server(server);
            let successor = start_server(&hosts, port, config);
            wait_for_traffic(&successor.0);
            successor
        });
        // The client drains under load too.
        client.shut_down_blocking(TIMEOUT);
        is_stopped.store(true, Ordering::Relaxed);
        successors.into_iter().for_each(stop_server);
        generators
            .into_iter()
            .flat_map(|generator| generator.join().unwrap())
            .collect()
    });

    let unique: HashSet<u64> = received.iter().copied().collect();
    assert_eq!(
        unique.len(),
        received.len(),
        "a message was delivered twice"
    );
    for (number, outcome) in &outcomes {
        assert!(
            outcome.is_ok() || outcome.unwrap_err().delivery == Delivery::No,
            "message {number}: {outcome:?}"
        );
        assert_eq!(
            unique.contains(number),
            outcome.is_ok(),
            "message {number}: {outcome:?}"
        );
    }
    println!("{} outcomes, {} delivered", outcomes.len(), received.len());
}

struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn rolling_restart_gives_no_unknown_outcome() {
    if namespace::isolate_test() {
        check_rolling_restart(&Config::default());
    }
}

#[test]
fn rolling_restart_of_several_engines_gives_no_unknown_outcome() {
    if namespace::isolate_test() {
        check_rolling_restart(&Config {
            engines: 2,
            ..Config::default()
        });
    }
}

#[test]
fn rolling_restart_on_tcp_gives_no_unknown_outcome() {
    if namespace::isolate_test() {
        check_rolling_restart(&create_tcp_config());
    }
}

#[test]
fn later_shutdown_or_drop_shortens_a_drain() {
    for drops in [false, true] {
        let Pair {
            client,
            server: _server,
            address,
        } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
        let start_time = std::time::Instant::now();
        let call = client.call(address, b"unanswered").unwrap();
        drop(client.shut_down(TIMEOUT));
        if drops {
            drop(client);
        } else {
            drop(client.shut_down(Duration::from_millis(50)));
            drop(client.shut_down(TIMEOUT));
        }
        assert_eq!(call.wait().unwrap_err().reason, FailureReason::Closed);
        assert!(start_time.elapsed() < TIMEOUT / 3);
    }
}

#[test]
fn blocking_shutdown_works_in_a_thread_local_destructor() {
    struct ShutdownGuard(Endpoint);
    impl Drop for ShutdownGuard {
        fn drop(&mut self) {
            self.0.shut_down_blocking(TIMEOUT);
        }
    }
    thread_local! {
        static GUARD: std::cell::Cell<Option<ShutdownGuard>> = const { std::cell::Cell::new(None) };
    }
    let endpoint = bind_in_memory(&MemoryNetwork::new(), "192.0.2.1:0", &Config::default());
    let guard = ShutdownGuard(endpoint.clone());
    let thread = thread::spawn(move || {
        // Destructors run in the reverse order of first use.
        GUARD.set(Some(guard));
        block_on(async {});
    });
    thread.join().unwrap();
    assert!(!block_on(endpoint.wait_until_ready()));
}

#[test]
fn dropping_the_last_handle_delivers_a_reply_that_its_caller_reads_late() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let call = client
        .with_timeout(Duration::from_secs(3))
        .call(address, b"ping")
        .unwrap();
    drop(
        server
            .reply(&server.recv_timeout(TIMEOUT).unwrap(), b"pong")
            .unwrap(),
    );
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || drop((server, sender)));
    _ = receiver.recv_timeout(Duration::from_secs(2));
    // The reply's lease ends meanwhile.
    std::thread::sleep(Duration::from_millis(400));
    assert_eq!(call.wait().unwrap(), "pong");
}

#[test]
fn server_that_exits_delivers_a_reply_that_another_process_reads_late() {
    const ADDRESS_VARIABLE: &str = "TFRAME_TEST_CALLER_ADDRESS";
    let endpoint = Endpoint::bind("127.0.0.1:0", &create_tcp_config()).unwrap();
    let endpoint = endpoint.with_timeout(TIMEOUT);
    if let Ok(address) = std::env::var(ADDRESS_VARIABLE) {
        drop(
            endpoint
                .send(address.parse::<SocketAddr>().unwrap(), b"")
                .unwrap(),
        );
        drop(
            endpoint
                .reply(&endpoint.recv_timeout(TIMEOUT).unwrap(), b"pong")
                .unwrap(),
        );
        return;
    }
    let mut server = std::process::Command::new(std::env::current_exe().unwrap())
        .arg("server_that_exits_delivers_a_reply_that_another_process_reads_late")
        .env(ADDRESS_VARIABLE, endpoint.get_info().address.to_string())
        .stdout(std::process::Stdio::null())
        .spawn()
        .unwrap();
    let peer = endpoint.recv_timeout(TIMEOUT).unwrap().get_peer();
    let call = endpoint.call(peer, b"ping").unwrap();
    thread::sleep(2 * LONGER_THAN_LEASE);
    let outcome = call.wait();
    assert!(server.wait().unwrap().success());
    assert_eq!(outcome.unwrap(), "pong");
}
