//! The delivery promises, through `Endpoint`.

use std::collections::HashSet;
use std::thread;
use std::time::Duration;

use futures_util::FutureExt;
use tframe::{
    Config, Delivery, Destination, Failure, FailureReason, Limits, MemoryNetwork, SendError,
    block_on,
};

use crate::support::*;

#[test]
fn receipt_waits_for_the_dequeue() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let mut receipt = client.send(address, b"queued").unwrap();
    thread::sleep(Duration::from_millis(100));
    assert_eq!((&mut receipt).now_or_never(), None);
    assert_eq!(server.recv_timeout(TIMEOUT).unwrap().data, "queued");
    receipt.wait().unwrap();
}

#[test]
fn deferred_receipt_waits_for_the_confirmation() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let mut receipt = client.send(address, b"deferred").unwrap();
    let message = block_on(server.recv_deferred()).unwrap();
    thread::sleep(LONGER_THAN_LEASE);
    assert_eq!((&mut receipt).now_or_never(), None);
    server.confirm(&message);
    receipt.wait().unwrap();
    assert!(server.try_recv().is_none());
}

#[test]
fn queued_message_of_a_previous_incarnation_is_not_delivered() {
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &Config::default());
    let client_address = client.get_info().address;
    let _receipt = client.send(address, b"previous").unwrap();
    thread::sleep(Duration::from_millis(50));
    network.set_connected(client_address.ip(), false);
    drop(client);
    network.set_connected(client_address.ip(), true);

    let successor = bind_in_memory(&network, &client_address.to_string(), &Config::default());
    thread::sleep(LONGER_THAN_LEASE);
    assert!(server.try_recv().is_none());
    successor.send(address, b"current").unwrap();
    assert_eq!(server.recv_timeout(TIMEOUT).unwrap().data, "current");
    assert!(server.recv_timeout(Duration::from_millis(100)).is_none());
}

#[test]
fn rare_try_recv_does_not_starve() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let receipt = client.send(address, b"old").unwrap();
    let mut attempts = (0..20).filter_map(|_| {
        thread::sleep(LONGER_THAN_LEASE);
        server.try_recv()
    });
    assert_eq!(attempts.next().unwrap().data, "old");
    receipt.wait().unwrap();
}

#[test]
fn reply_outlives_the_lease_of_its_server() {
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &Config::default());
    let call_and_reply = |timeout| {
        let call = client
            .with_timeout(timeout)
            .call(address, b"request")
            .unwrap();
        let receipt = server.reply(&server.recv_timeout(TIMEOUT).unwrap(), b"reply");
        receipt.unwrap().wait().unwrap();
        thread::sleep(LONGER_THAN_LEASE);
        call
    };
    assert_eq!(call_and_reply(TIMEOUT).wait().unwrap(), "reply");

    let call = call_and_reply(Duration::from_secs(2));
    network.set_connected(address.ip(), false);
    thread::sleep(LONGER_THAN_LEASE);
    assert_eq!(call.wait().unwrap(), "reply");
}

#[test]
fn stopped_reader_exerts_backpressure_and_still_gets_replies() {
    let limits = Limits {
        short_messages_per_peer: 100,
        receive_short_messages: 50,
        ..Limits::default()
    };
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(
        &network,
        &Config {
            limits,
            ..Config::default()
        },
    );
    let receipts: Vec<_> = (0..100u8)
        .map(|index| client.send(address, &[index]).unwrap())
        .collect();
    assert_eq!(
        client.send(address, b"").unwrap_err(),
        SendError::Backpressure
    );

    let other = bind_in_memory(&network, "192.0.2.3:7000", &Config::default());
    spawn_echo_server(&other);
    check_echoes(&server, other.get_info().address, MIXED_LENGTHS);
    check_echoes(&client, other.get_info().address, MIXED_LENGTHS);

    let sender = thread::spawn(move || {
        block_on(client.send_when_ready(address, &[100]))
            .unwrap()
            .wait()
            .map(|_| client)
    });
    let received: HashSet<u8> = (0..=100)
        .map(|_| server.recv_timeout(TIMEOUT).unwrap().data[0])
        .collect();
    assert_eq!(received.len(), 101);
    let _client = sender.join().unwrap().unwrap();
    assert!(receipts.into_iter().all(|receipt| receipt.wait().is_ok()));
}

#[test]
fn full_long_budget_refuses_no_short_message() {
    let limits = Limits {
        long_bytes_per_peer: 4 << 20,
        ..Limits::default()
    };
    let Pair {
        client,
        address,
        server: _server,
    } = connect_in_memory(
        &MemoryNetwork::new(),
        &Config {
            limits,
            ..Config::default()
        },
    );
    let payload = create_payload(0, (4 << 20) + 1);
    let expected = SendError::TooLarge {
        length: payload.len(),
        limit: 4 << 20,
    };
    assert_eq!(client.send(address, &payload).unwrap_err(), expected);
    client.send(address, &payload[1..]).unwrap();
    assert_eq!(
        client.send(address, &payload[..1025]).unwrap_err(),
        SendError::Backpressure
    );
    client.send(address, &payload[..1024]).unwrap();
    client.shut_down_blocking(Duration::ZERO);
}

#[test]
fn peers_are_reached_by_name_and_unknown_names_fail() {
    let Pair { client, server, .. } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let receipt = server
        .send(Destination::Name(&client.get_info().name), b"named")
        .unwrap();
    assert_eq!(
        client.recv_timeout(TIMEOUT).unwrap().from.name,
        server.get_info().name
    );
    receipt.wait().unwrap();
    let expected = Failure {
        reason: FailureReason::Unreachable,
        delivery: Delivery::No,
    };
    assert_eq!(
        server
            .send(Destination::Name("unknown"), b"")
            .unwrap()
            .wait(),
        Err(expected)
    );
}

#[test]
fn threads_share_handles_over_several_engines() {
    let config = Config {
        engines: 3,
        ..Config::default()
    };
    let network = MemoryNetwork::new();
    let client = bind_in_memory(&network, "192.0.2.1:0", &config);
    let servers = [(); 4].map(|()| bind_in_memory(&network, "192.0.2.2:0", &config));
    thread::scope(|scope| {
        for server in &servers {
            let echo_servers = [spawn_echo_server(server), spawn_echo_server(server)];
            let client = &client;
            scope.spawn(move || {
                check_echoes(
                    client,
                    server.get_info().address,
                    (0..5000).map(|index| index % 2000),
                );
                server.shut_down_blocking(TIMEOUT);
                assert_eq!(
                    echo_servers
                        .map(|thread| thread.join().unwrap())
                        .iter()
                        .sum::<usize>(),
                    5000
                );
            });
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dropped_recv_futures_lose_no_message() {
    const MESSAGE_COUNT: u32 = 5000;
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let readers = [(); 4].map(|()| {
        let server = server.clone();
        tokio::spawn(async move {
            let mut indices = Vec::new();
            loop {
                tokio::select! {
                    message = server.recv() => match message {
                        Some(message) => indices.push(u32::from_le_bytes(message.data[..].try_into().unwrap())),
                        None => return indices,
                    },
                    () = tokio::task::yield_now() => {}
                }
            }
        })
    });
    let receipts: Vec<_> = (0..MESSAGE_COUNT)
        .map(|index| client.send(address, &index.to_le_bytes()).unwrap())
        .collect();
    for receipt in receipts {
        receipt.await.unwrap();
    }
    server.shut_down(TIMEOUT).await;
    let mut indices = futures_util::future::try_join_all(readers)
        .await
        .unwrap()
        .concat();
    indices.sort_unstable();
    assert!(indices.into_iter().eq(0..MESSAGE_COUNT));
}

#[test]
fn backlog_larger_than_the_hand_off_queue_is_delivered() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let receipts: Vec<_> = (0..8000u16)
        .map(|index| client.send(address, &index.to_le_bytes()).unwrap())
        .collect();
    thread::sleep(LONGER_THAN_LEASE);
    let received: HashSet<_> = (0..8000)
        .map(|_| server.recv_timeout(TIMEOUT).unwrap().data)
        .collect();
    assert_eq!(received.len(), 8000);
    assert!(receipts.into_iter().all(|receipt| receipt.wait().is_ok()));
}

#[test]
fn dead_peers_leave_capacity_for_a_live_one() {
    let limits = Limits {
        short_messages: 64,
        ..Limits::default()
    };
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(
        &MemoryNetwork::new(),
        &Config {
            limits,
            ..Config::default()
        },
    );
    for port in 1..=4 {
        let dead_address = std::net::SocketAddr::new(address.ip(), port);
        while client.send(dead_address, b"").is_ok() {}
    }
    let receipt = client.send(address, b"live").unwrap();
    assert_eq!(server.recv_timeout(TIMEOUT).unwrap().data, "live");
    receipt.wait().unwrap();
    client.shut_down_blocking(Duration::ZERO);
}

#[test]
fn outcomes_reach_a_waiter_while_other_futures_are_never_polled() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    for _ in 0..20 {
        let mut receipts: Vec<_> = (0..200)
            .map(|_| client.send(address, b"").unwrap())
            .collect();
        let awaited = receipts.remove(150);
        let waiter = thread::spawn(move || awaited.wait());
        thread::sleep(Duration::from_millis(5));
        // The last future to return `Pending` has a waker that does nothing.
        assert_eq!(receipts.last_mut().unwrap().now_or_never(), None);
        assert!((0..200).all(|_| server.recv_timeout(TIMEOUT).is_some()));
        waiter.join().unwrap().unwrap();
    }
}

#[test]
fn readiness_follows_the_start_up_silence_unless_the_endpoint_closes() {
    let network = MemoryNetwork::new();
    let start_time = tframe::read_clock();
    let endpoint = bind_in_memory(&network, "192.0.2.1:7000", &Config::default());
    assert!(tframe::block_on(endpoint.wait_until_ready()));
    assert!(tframe::read_clock() - start_time >= tframe::LEASE_NS);

    let endpoint = bind_in_memory(&network, "192.0.2.2:7000", &Config::default());
    endpoint.shut_down_blocking(Duration::ZERO);
    assert!(!tframe::block_on(endpoint.wait_until_ready()));
}

/// On a machine with spare CPUs, these threads make the engines open shards.
#[test]
fn contending_threads_each_get_their_own_replies() {
    const THREAD_COUNT: usize = 4;
    const CALL_COUNT: usize = 20_000;
    let config = Config {
        engines: 2,
        busy_poll: true,
        ..Config::default()
    };
    let pair = connect_in_memory(&MemoryNetwork::new(), &config);
    let servers = [(); THREAD_COUNT].map(|()| spawn_echo_server(&pair.server));
    thread::scope(|scope| {
        for thread_index in 0..THREAD_COUNT {
            // No two threads use one length, so their payloads differ.
            let lengths =
                (0..CALL_COUNT).map(move |index| index % 270 * THREAD_COUNT + thread_index);
            scope.spawn(|| check_echoes(&pair.client, pair.address, lengths));
        }
    });
    pair.server.shut_down_blocking(TIMEOUT);
    let request_count: usize = servers.map(|server| server.join().unwrap()).iter().sum();
    assert_eq!(request_count, THREAD_COUNT * CALL_COUNT);
}
