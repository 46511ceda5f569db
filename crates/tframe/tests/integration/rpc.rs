//! Deadlines, cancellation, peer events and the tower adapters.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use tframe::{
    Bytes, Config, Delivery, Endpoint, Failure, FailureReason, Limits, MemoryNetwork, PeerEvent,
    Received, SendError, block_on,
};
use tower::{Service, ServiceExt};

use crate::support::*;

#[test]
fn deadline_reaches_the_server() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let timeout = Duration::from_secs(2);
    let call = client.with_timeout(timeout).call(address, b"").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    let remaining_time = request.get_remaining_time().unwrap();
    assert!(!remaining_time.is_zero() && remaining_time < timeout + Duration::from_millis(100));
    assert!(!server.is_cancelled(&request));
    block_on(server.wait_for_cancellation(&request));
    assert!(server.is_cancelled(&request));
    assert_eq!(
        call.wait(),
        Err(Failure {
            reason: FailureReason::Timeout,
            delivery: Delivery::Yes
        })
    );
}

#[test]
fn deadline_ends_a_request_whose_caller_is_cut_off() {
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &Config::default());
    let _call = client
        .with_timeout(Duration::from_secs(1))
        .call(address, b"")
        .unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    network.set_connected(address.ip(), false);
    block_on(server.wait_for_cancellation(&request));
    assert!(server.is_cancelled(&request));
}

#[test]
fn dropping_a_call_cancels_it_and_frees_its_budget() {
    let limits = Limits {
        short_messages_per_peer: 1,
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
    let call = client.call(address, b"dropped").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    drop(call);
    block_on(server.wait_for_cancellation(&request));
    assert!(!request.get_remaining_time().unwrap().is_zero());

    let call = block_on(client.call_when_ready(address, b"cancelled")).unwrap();
    call.cancel();
    assert_eq!(call.wait().unwrap_err().reason, FailureReason::Cancelled);
}

#[test]
fn restart_fails_calls_and_is_reported() {
    let network = MemoryNetwork::new();
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&network, &Config::default());
    let mut changes = client.subscribe_to_peers();
    let call = client.call(address, b"").unwrap();
    let _request = server.recv_timeout(TIMEOUT).unwrap();
    network.set_connected(address.ip(), false);
    drop(server);
    network.set_connected(address.ip(), true);
    let successor = bind_in_memory(&network, &address.to_string(), &Config::default());
    assert_eq!(
        call.wait().unwrap_err().reason,
        FailureReason::PeerRestarted
    );
    wait_until("the restart is reported", || {
        changes.try_recv().is_ok_and(|change| {
            change.event == PeerEvent::Restarted
                && change.identity.incarnation == successor.get_info().incarnation
        })
    });
    assert!(successor.try_recv().is_none());
}

#[tokio::test]
async fn tower_client_waits_for_capacity_and_server_replies() {
    let limits = Limits {
        short_messages_per_peer: 4,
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
    let service = tower::service_fn(|request: Received| async move {
        Ok::<_, Infallible>(request.data.repeat(2))
    });
    let serving = tokio::spawn({
        let server = server.clone();
        async move { server.serve(service, 16).await }
    });
    let mut client = client.create_client(address);
    let mut calls = Vec::new();
    for index in 0..200u8 {
        calls.push(tokio::spawn(
            client.ready().await.unwrap().call(vec![index].into()),
        ));
    }
    for (index, call) in calls.into_iter().enumerate() {
        assert_eq!(call.await.unwrap().unwrap(), [index as u8; 2][..]);
    }
    server.shut_down(TIMEOUT).await;
    assert_eq!(serving.await.unwrap(), Ok(()));
}

#[tokio::test]
async fn serve_drops_cancelled_handlers_and_reports_oversized_responses() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let (started, mut handlers) = tokio::sync::mpsc::unbounded_channel();
    let service = tower::service_fn(move |request: Received| {
        let (guard, dropped) = tokio::sync::oneshot::channel::<()>();
        started.send(dropped).unwrap();
        async move {
            let _guard = guard;
            if request.data == "never" {
                std::future::pending::<()>().await;
            }
            Ok::<Bytes, Infallible>(create_payload(0, (4 << 20) + 1))
        }
    });
    let make_calls = async {
        for request in [b"never", b"large"] {
            let call = client.call(address, request).unwrap();
            let dropped = handlers.recv().await.unwrap();
            drop(call);
            assert!(
                tokio::time::timeout(TIMEOUT / 2, dropped)
                    .await
                    .unwrap()
                    .is_err()
            );
        }
        server.shut_down(Duration::from_secs(1)).await;
    };
    let (result, ()) = tokio::join!(server.serve(service, 1), make_calls);
    assert!(matches!(result, Err(SendError::TooLarge { .. })));
}

#[test]
fn calls_that_fill_the_send_budget_leave_room_for_replies() {
    let config = Config {
        limits: Limits {
            short_messages_per_peer: 1,
            ..Limits::default()
        },
        ..Config::default()
    };
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &config);
    let call = client.call(address, b"ping").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    let _reverse_call = server.call(request.get_peer(), b"").unwrap();
    assert_eq!(
        server.call(request.get_peer(), b"").unwrap_err(),
        SendError::Backpressure
    );
    server.reply(&request, b"pong").unwrap();
    assert_eq!(call.wait().unwrap(), "pong");
}

#[test]
fn reply_to_a_dropped_call_is_not_confirmed() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let expected = Failure {
        reason: FailureReason::Cancelled,
        delivery: Delivery::No,
    };
    for length in [5, 50_000] {
        let call = client.call(address, b"request").unwrap();
        let request = server.recv_timeout(TIMEOUT).unwrap();
        drop(call);
        block_on(server.wait_for_cancellation(&request));
        let receipt = server.reply(&request, &create_payload(0, length)).unwrap();
        assert_eq!(receipt.wait(), Err(expected), "length = {length}");
    }
}

#[test]
fn open_calls_to_an_address_fail_no_accepted_reply_to_the_same_peer() {
    let mut config = Config::default();
    (config.max_engines, config.limits.short_messages_per_peer) = (Some(1), 2);
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &config);
    let _reverse_calls = [(); 2].map(|()| server.call(client.get_info().address, b"").unwrap());
    (0..2).for_each(|_| assert!(client.recv_timeout(TIMEOUT).is_some()));
    // The client's budget allows two calls without an outcome, and counts none whose reply has arrived.
    let calls = [(); 4].map(|()| {
        let call = tframe::block_on(client.call_when_ready(address, b"ping")).unwrap();
        let request = server.recv_timeout(TIMEOUT).unwrap();
        (call, server.reply(&request, b"pong").unwrap())
    });
    for (call, receipt) in calls {
        assert_eq!(call.wait().unwrap(), "pong");
        receipt.wait().unwrap();
    }
}

#[test]
fn tower_client_waits_for_the_capacity_of_long_requests() {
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
    let (mut service, request) = (client.create_client(address), create_payload(0, 10_000));
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let mut calls = Vec::new();
    while calls.len() < 10 && tower::Service::poll_ready(&mut service, &mut context).is_ready() {
        calls.push(tower::Service::call(&mut service, request.clone()));
    }
    assert_eq!(calls.len(), 3, "two requests fit, and one waits");
    spawn_echo_server(&server);
    // The service becomes ready although nothing polls the waiting call.
    tframe::block_on(tower::ServiceExt::ready(&mut service)).unwrap();
    for call in calls {
        assert!(tframe::block_on(call).unwrap() == request);
    }
}

#[test]
fn cancellation_outlasts_many_later_ones() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &Config::default());
    let client = client.with_timeout(100 * TIMEOUT);
    let cancel_calls = |count| {
        let calls = Vec::from_iter(
            (0..count).map(|_| block_on(client.call_when_ready(address, b"")).unwrap()),
        );
        let requests = Vec::from_iter((0..count).map(|_| server.recv_timeout(TIMEOUT).unwrap()));
        drop(calls);
        for request in &requests {
            wait_until("the call is cancelled", || server.is_cancelled(request));
        }
        requests
    };
    let first = cancel_calls(1).remove(0);
    let cancellation = server.wait_for_cancellation(&cancel_calls(1)[0]);
    // The second round evicts again.
    for _ in 0..2 {
        (0..66).for_each(|_| drop(cancel_calls(1000)));
        assert!(server.is_cancelled(&first), "the cancellation is forgotten");
    }
    assert_eq!(cancellation.now_or_never(), Some(()));
}

const MAX_MESSAGE_BYTES: usize = 8192;

/// Returns one engine with the default send limits, scaled to `MAX_MESSAGE_BYTES`.
fn create_scaled_config() -> Config {
    let limits = Limits::default();
    let divisor = limits.max_message_bytes / MAX_MESSAGE_BYTES;
    Config {
        max_engines: Some(1),
        limits: Limits {
            max_message_bytes: MAX_MESSAGE_BYTES,
            long_bytes_per_peer: limits.long_bytes_per_peer / divisor,
            long_bytes: limits.long_bytes / divisor,
            ..limits
        },
        ..Config::default()
    }
}

/// Runs a closed loop of smaller calls that fills the peer's limit, until the future of `start_large_call`
/// has submitted its request.
fn check_large_call_beside_smaller_ones(
    pair: Pair,
    start_large_call: impl AsyncFnOnce(&Endpoint, SocketAddr, Bytes),
) {
    let Pair {
        client,
        server,
        address,
    } = pair;
    let [small_payload, large_payload] =
        [2048, MAX_MESSAGE_BYTES].map(|length| create_payload(0, length));
    let start_small_call = || {
        let call = client
            .call_when_ready(address, &small_payload)
            .now_or_never()?;
        Some((call.unwrap(), server.recv_timeout(TIMEOUT).unwrap()))
    };
    let mut open_calls = Vec::from_iter(std::iter::from_fn(start_small_call));
    let mut large_call = pin!(start_large_call(&client, address, large_payload));
    assert_eq!(large_call.as_mut().now_or_never(), None);
    let mut remaining_rounds = 0..3 * open_calls.len() + 16;
    // The wake-up of `large_call` can follow the last outcome.
    wait_until("the larger call is submitted", || {
        if !open_calls.is_empty() {
            (remaining_rounds.next()).expect("the larger call still waits");
            let (call, request) = open_calls.remove(0);
            server.reply(&request, b"").unwrap();
            call.wait().unwrap();
        }
        open_calls.extend(start_small_call());
        large_call.as_mut().now_or_never().is_some()
    });
}

/// Returns limits under which a message of `MAX_MESSAGE_BYTES` fits only into an empty queue.
fn create_config_for_one_message() -> Config {
    let mut config = create_scaled_config();
    config.limits.long_bytes_per_peer = MAX_MESSAGE_BYTES;
    config
}

#[test]
fn smaller_calls_do_not_starve_a_larger_one_that_waits_for_capacity() {
    let mut small_total = create_config_for_one_message();
    small_total.limits.long_bytes = MAX_MESSAGE_BYTES;
    for config in [
        create_scaled_config(),
        create_config_for_one_message(),
        small_total,
    ] {
        let pair = connect_in_memory(&MemoryNetwork::new(), &config);
        check_large_call_beside_smaller_ones(pair, async |client, address, payload| {
            drop(client.call_when_ready(address, &payload).await.unwrap());
        });
    }
}

#[test]
fn smaller_calls_do_not_starve_a_larger_one_while_another_peer_holds_capacity() {
    let (network, mut config) = (MemoryNetwork::new(), create_scaled_config());
    config.limits.long_bytes_per_peer = 2 * MAX_MESSAGE_BYTES;
    config.limits.long_bytes = 2 * MAX_MESSAGE_BYTES;
    let pair = connect_in_memory(&network, &config);
    let other_server = bind_in_memory(&network, "192.0.2.3:7000", &config);
    let payload = create_payload(0, MAX_MESSAGE_BYTES);
    let _unanswered_call = (pair.client.with_timeout(Duration::from_secs(3600)))
        .call(other_server.get_info().address, &payload)
        .unwrap();
    check_large_call_beside_smaller_ones(pair, async |client, address, payload| {
        drop(client.call_when_ready(address, &payload).await.unwrap());
    });
}

#[test]
fn smaller_calls_do_not_starve_a_larger_one_of_the_tower_client() {
    check_large_call_beside_smaller_ones(
        connect_in_memory(&MemoryNetwork::new(), &create_scaled_config()),
        async |client, address, payload| {
            let mut service = client.create_client(address);
            let _call = service.ready().await.unwrap().call(payload);
            service.ready().await.unwrap();
        },
    );
}

#[test]
fn waiting_call_that_is_dropped_or_not_polled_blocks_no_other() {
    let Pair {
        client,
        server,
        address,
    } = connect_in_memory(&MemoryNetwork::new(), &create_config_for_one_message());
    let [small_payload, large_payload] =
        [2048, MAX_MESSAGE_BYTES].map(|length| create_payload(0, length));
    let first_call = client.call(address, &small_payload).unwrap();
    let start_large_call = || {
        let mut call = Box::pin(client.call_when_ready(address, &large_payload));
        assert!(call.as_mut().now_or_never().is_none());
        call
    };
    let large_call = start_large_call();
    let refusal = client.call(address, &small_payload).unwrap_err();
    assert_eq!(refusal, SendError::Backpressure);
    let short_call = client.call(address, b"").unwrap();
    drop(large_call);
    let second_call = client.call(address, &small_payload).unwrap();

    let large_call = start_large_call();
    spawn_echo_server(&server);
    for call in [first_call, short_call, second_call] {
        call.wait().unwrap();
    }
    // This waits until the reservation of `large_call` has expired.
    check_echoes(&client, address, [2048; 4]);
    assert!(block_on(large_call).unwrap().wait().unwrap() == large_payload);
}

#[test]
fn larger_call_that_other_peers_keep_waiting_blocks_no_smaller_one() {
    let mut config = create_config_for_one_message();
    config.limits.long_bytes = MAX_MESSAGE_BYTES;
    let network = MemoryNetwork::new();
    let Pair {
        client, address, ..
    } = &connect_in_memory(&network, &config);
    let [small_payload, large_payload] =
        [2048, MAX_MESSAGE_BYTES].map(|length| create_payload(0, length));
    let other_server = bind_in_memory(&network, "192.0.2.3:7000", &config);
    let _unanswered_call = (client.call(other_server.get_info().address, &small_payload)).unwrap();
    let mut large_call = pin!(client.call_when_ready(*address, &large_payload));
    assert!(large_call.as_mut().now_or_never().is_none());
    assert!(client.call(*address, &small_payload).is_ok());
}

#[test]
fn larger_call_that_other_peers_keep_waiting_blocks_no_smaller_one_beside_an_open_call() {
    let mut config = create_config_for_one_message();
    config.limits.long_bytes_per_peer = 2 * MAX_MESSAGE_BYTES;
    config.limits.long_bytes = 2 * MAX_MESSAGE_BYTES;
    let network = MemoryNetwork::new();
    let Pair {
        client, address, ..
    } = &connect_in_memory(&network, &config);
    let [small_payload, large_payload] =
        [2048, MAX_MESSAGE_BYTES].map(|length| create_payload(0, length));
    let other_server = bind_in_memory(&network, "192.0.2.3:7000", &config);
    let _unanswered_call = (client.call(other_server.get_info().address, &large_payload)).unwrap();
    let _open_call = client.call(*address, &small_payload).unwrap();
    let mut large_call = pin!(client.call_when_ready(*address, &large_payload));
    assert!(large_call.as_mut().now_or_never().is_none());
    assert!(client.call(*address, &small_payload).is_ok());
}

/// Answers the calls of each caller in the order of `indices`, and then its call 0, which it awaits first.
fn check_reply_to_first_calls(caller_count: usize, indices: impl ExactSizeIterator<Item = usize>) {
    let (network, config) = (MemoryNetwork::new(), create_scaled_config());
    let server = bind_in_memory(&network, "192.0.2.100:7000", &config);
    let clients = Vec::from_iter(
        (1..=caller_count)
            .map(|host| bind_in_memory(&network, &format!("192.0.2.{host}:7000"), &config)),
    );
    let calls = Vec::from_iter(clients.iter().map(|client| {
        Vec::from_iter((0..=indices.len()).map(|_| {
            let call = block_on(client.call_when_ready(server.get_info().address, b"")).unwrap();
            (call, server.recv_timeout(TIMEOUT).unwrap())
        }))
    }));
    let payload = create_payload(0, MAX_MESSAGE_BYTES);
    for index in indices.chain([0]) {
        for calls in &calls {
            block_on(server.reply_when_ready(&calls[index].1, &payload)).unwrap();
        }
    }
    for (call, _) in calls.into_iter().flatten() {
        assert!(call.wait().unwrap() == payload);
    }
}

#[test]
fn first_calls_of_several_callers_are_answered_after_their_later_ones() {
    for caller_count in [2, 3, 20] {
        check_reply_to_first_calls(caller_count, 1..70);
    }
}

#[test]
fn first_call_is_answered_after_later_ones_in_descending_order() {
    check_reply_to_first_calls(1, (1..200).rev());
}
