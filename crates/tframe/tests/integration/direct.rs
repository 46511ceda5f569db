//! The thread or the runtime that waits on an `Endpoint` runs its engine, and may stop doing so.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use tframe::{Bytes, Config, Endpoint, FailureReason, MemoryNetwork, SendOptions, block_on};
use tframe_lab::namespace;
use tokio::runtime::{Builder, Runtime};

use crate::support::*;

/// A long payload that calls a function on the thread whose engine frees it.
struct ObservedPayload<F: Fn()>(F);

impl<F: Fn()> AsRef<[u8]> for ObservedPayload<F> {
    fn as_ref(&self) -> &[u8] {
        &[7; 2000]
    }
}

impl<F: Fn()> Drop for ObservedPayload<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Calls an echo server, and returns the thread that ran the client's engine.
async fn find_engine_thread(client: &Endpoint, address: SocketAddr) -> ThreadId {
    let (sender, receiver) = mpsc::channel();
    let payload = Bytes::from_owner(ObservedPayload(move || {
        _ = sender.send(thread::current().id())
    }));
    let call = client.call(address, &payload).unwrap();
    drop(payload);
    let was_freed_here = receiver.try_recv().is_ok();
    assert_eq!(call.await.unwrap()[..], [7; 2000]);
    if was_freed_here {
        return Box::pin(find_engine_thread(client, address)).await;
    }
    receiver.recv_timeout(TIMEOUT).unwrap()
}

async fn wait_until_borrowed(client: &Endpoint, address: SocketAddr) {
    let deadline = Instant::now() + TIMEOUT;
    while find_engine_thread(client, address).await != thread::current().id() {
        assert!(Instant::now() < deadline, "the caller never ran the engine");
    }
}

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

fn connect_to_echo_server(network: &MemoryNetwork) -> (Endpoint, SocketAddr) {
    let pair = connect_in_memory(network, &Config::default());
    spawn_echo_server(&pair.server);
    (pair.client, pair.address)
}

fn run_on_each_borrower(check: impl AsyncFn()) {
    block_on(check());
    create_runtime().block_on(check());
}

#[test]
fn engine_thread_takes_over_from_a_blocked_borrower_and_lends_again() {
    run_on_each_borrower(async || {
        let network = MemoryNetwork::new();
        let receiver = bind_in_memory(&network, "192.0.2.3:7000", &Config::default());
        let (client, address) = connect_to_echo_server(&network);
        wait_until_borrowed(&client, address).await;
        let payload = create_payload(0, 1 << 20);
        let receipt = client.send(receiver.get_info().address, &payload).unwrap();
        // The join blocks the borrower for a handshake and a granted transfer.
        let message = thread::scope(|scope| scope.spawn(|| receiver.recv_timeout(TIMEOUT)).join());
        assert!(message.unwrap().unwrap().data == payload);
        receipt.await.unwrap();
        wait_until_borrowed(&client, address).await;
    });
}

#[test]
fn panic_of_a_borrowed_engine_closes_the_endpoint_and_spares_the_borrower() {
    run_on_each_borrower(async || {
        let (client, address) = connect_to_echo_server(&MemoryNetwork::new());
        let unanswered = client.call(client.get_info().address, b"open").unwrap();
        wait_until_borrowed(&client, address).await;
        let payload = Bytes::from_owner(ObservedPayload(|| {
            assert!(thread::panicking(), "injected panic")
        }));
        // The request stays in the engine until the cancellation, because nothing dequeues it.
        let call = client.call(client.get_info().address, &payload).unwrap();
        drop((payload, call));
        assert_eq!(unanswered.await.unwrap_err().reason, FailureReason::Closed);
    });
}

#[test]
fn payload_may_own_the_last_handle_of_a_borrowed_engine() {
    run_on_each_borrower(async || {
        let (client, address) = connect_to_echo_server(&MemoryNetwork::new());
        let own_address = client.get_info().address;
        wait_until_borrowed(&client, address).await;
        let owner = client.clone();
        let payload = Bytes::from_owner(ObservedPayload(move || _ = owner.get_info()));
        let calls = (
            client.call(own_address, &payload),
            client.call(own_address, b"open"),
        );
        drop((client, payload, calls.0));
        assert!(calls.1.unwrap().await.is_err());
    });
}

#[test]
fn timeout_runs_while_a_send_waits_for_a_paused_engine() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let barrier = std::sync::Arc::new(std::sync::Barrier::new(2));
    let engine_barrier = barrier.clone();
    let payload = Bytes::from_owner(ObservedPayload(move || {
        (0..2).for_each(|_| _ = engine_barrier.wait())
    }));
    let call = client.call(client.get_info().address, &payload).unwrap();
    thread::spawn(|| drop((payload, call)));
    barrier.wait();
    let receipt = client
        .with_timeout(Duration::from_millis(100))
        .send(address, b"late")
        .unwrap();
    thread::sleep(Duration::from_millis(110));
    barrier.wait();
    assert!(server.recv_timeout(Duration::from_millis(200)).is_none());
    assert_eq!(receipt.wait().unwrap_err().reason, FailureReason::Timeout);
}

#[test]
fn dequeues_just_before_a_recall_reopen_the_window() {
    run_on_each_borrower(async || {
        let network = MemoryNetwork::new();
        let sender = bind_in_memory(&network, "192.0.2.3:7000", &Config::default());
        let (client, address) = connect_to_echo_server(&network);
        let _receipts = [(); 3].map(|()| sender.send(client.get_info().address, b"").unwrap());
        wait_until("the initial window of two messages is full", || {
            client.get_status().sum_counter("messages_delivered") == 2
        });
        wait_until_borrowed(&client, address).await;
        assert!(client.try_recv().is_some() && client.try_recv().is_some());
        thread::sleep(Duration::from_millis(100));
        assert!(client.recv_timeout(TIMEOUT / 3).is_some());
    });
}

#[test]
fn endpoint_outlives_its_runtime_and_works_on_one_without_io() {
    let (client, address) = connect_to_echo_server(&MemoryNetwork::new());
    create_runtime().block_on(wait_until_borrowed(&client, address));
    Builder::new_current_thread()
        .build()
        .unwrap()
        .block_on(async {
            let end = Instant::now() + Duration::from_millis(300);
            while Instant::now() < end {
                assert_eq!(
                    client.call(address, b"ping").unwrap().await.unwrap(),
                    "ping"
                );
            }
        });
    block_on(wait_until_borrowed(&client, address));
}

#[test]
fn blocked_runtime_loses_no_flow_and_no_call() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let Pair {
        client,
        server,
        address,
    } = hosts.bind_pair(&Config::default()).connect();
    spawn_echo_server(&server);
    let block_repeatedly = async {
        for duration_ms in [10, 1500] {
            wait_until_borrowed(&client, address).await;
            let call = client.call(address, b"ping").unwrap();
            thread::sleep(Duration::from_millis(duration_ms));
            assert_eq!(call.await.unwrap(), "ping");
        }
    };
    hosts.run(0, || create_runtime().block_on(block_repeatedly));
    for endpoint in [client, server] {
        assert_eq!(endpoint.get_status().sum_counter("flows_stalled"), 0);
    }
}

#[test]
fn padded_records_share_a_burst_on_an_idle_link_of_known_rate() {
    if !namespace::isolate_test() {
        return;
    }
    let hosts = Hosts::create(IPV4_ADDRESSES, 1500, 1);
    let config = Config {
        link_gbps: Some(25.0),
        ..Config::default()
    };
    let server = hosts.bind(1, 7000, &config);
    let mut client = hosts
        .run(0, || tframe::Poller::bind((hosts.addresses[0], 0), &config))
        .unwrap()
        .remove(0);
    let address = server.get_info().address;
    let mut send_burst = || {
        hosts.run(0, || {
            while client.poll() {
                while client.poll_event().is_some() {}
            }
        });
        let start = client.get_counters().clone();
        for index in 0..16 {
            client
                .send(address, &[index; 800], SendOptions::default())
                .unwrap();
        }
        hosts.run(0, || client.flush());
        let end = client.get_counters().clone();
        let mut payloads = Vec::new();
        wait_until("the messages have arrived", || {
            hosts.run(0, || client.poll());
            payloads.extend(std::iter::from_fn(|| {
                Some(server.try_recv()?.data.to_vec())
            }));
            payloads.len() >= 16
        });
        payloads.sort();
        assert!(payloads == Vec::from_iter((0..16).map(|index| [index; 800])));
        end.bytes_sent - start.bytes_sent >= 16 * 800 && end.packets_sent - start.packets_sent <= 4
    };
    wait_until("16 messages leave in at most 4 packets", &mut send_burst);
}

#[test]
fn idle_runtime_gets_at_most_one_driver_task() {
    let (client, address) = connect_to_echo_server(&MemoryNetwork::new());
    let runtime = create_runtime();
    runtime.block_on(wait_until_borrowed(&client, address));
    // This covers the first three back-offs.
    let end = Instant::now() + Duration::from_millis(2500);
    while Instant::now() < end {
        drop(client.send(address, b"one-way").unwrap());
        thread::sleep(Duration::from_millis(5));
    }
    assert!(runtime.metrics().num_alive_tasks() <= 1);
    runtime.block_on(wait_until_borrowed(&client, address));
}
