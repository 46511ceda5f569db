use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt};
use tframe::{Config, FailureReason};
use tframe_tonic::{MAX_STREAMS_PER_PEER, Stream, StreamError, Transport};
use tokio::sync::mpsc;

use crate::{Pair, create_data, limit_duration, wait_until};

async fn echo_messages(_header: Bytes, mut stream: Stream) {
    while let Ok(message) = stream.receiver.recv().await {
        let Some(message) = message else {
            _ = stream.sender.finish().await;
            return;
        };
        _ = stream.sender.send(message).await;
    }
}

async fn check_echo(stream: &mut Stream, message: Bytes) {
    let exchange =
        async { tokio::join!(stream.sender.send(message.clone()), stream.receiver.recv()) };
    assert!(limit_duration(exchange).await == (Ok(()), Ok(Some(message))));
}

/// Returns the accepted streams.
fn collect_streams(server: &Transport) -> mpsc::UnboundedReceiver<Stream> {
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(server.serve_streams(move |_, stream| {
        _ = sender.send(stream);
        async {}
    }));
    receiver
}

async fn open_streams(pair: &Pair, count: usize) -> Vec<Stream> {
    let open_stream = async |_| pair.client.open_stream(pair.address, b"").await.unwrap();
    let streams = futures_util::stream::iter(0..count).map(open_stream);
    limit_duration(streams.buffer_unordered(500).collect()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parallel_streams_keep_the_order_and_boundaries_of_messages() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve_streams(echo_messages));
    let exchanges = open_streams(&pair, 8)
        .await
        .into_iter()
        .zip(0..)
        .map(|(stream, seed)| {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut messages = vec![Bytes::new(), create_data(seed, 5 << 20)];
            messages.extend((0..300).map(|index| {
                let max_length = 1 << random.u8(..19);
                create_data(seed << 32 | index, random.usize(..max_length))
            }));
            let Stream {
                mut sender,
                mut receiver,
            } = stream;
            let sent_messages = messages.clone();
            let sending = tokio::spawn(async move {
                for message in sent_messages {
                    sender.send(message).await?;
                }
                sender.finish().await
            });
            async move {
                for message in messages {
                    assert!(receiver.recv().await == Ok(Some(message)));
                }
                assert_eq!(receiver.recv().await, Ok(None));
                assert_eq!(sending.await.unwrap(), Ok(()));
            }
        });
    limit_duration(join_all(exchanges)).await;
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn handler_gets_the_header_and_the_peer_and_may_send_first() {
    let pair = Pair::new();
    let refusal = pair
        .client
        .open_stream(pair.address, b"")
        .await
        .unwrap_err();
    assert_eq!(refusal, StreamError::NotServing);
    tokio::spawn(
        pair.server
            .serve_streams(async |header, mut stream: Stream| {
                let name = stream.get_peer_identity().name.clone();
                stream.sender.send(header).await.unwrap();
                stream.sender.send(name).await.unwrap();
                stream.sender.finish().await.unwrap();
            }),
    );
    // An endpoint is its own peer too.
    for opener in [&pair.client, &pair.server] {
        let mut stream = opener.open_stream(pair.address, b"table-7").await.unwrap();
        assert_eq!(
            stream.sender.wait_until_closed().await,
            StreamError::Cancelled
        );
        let name = &opener.get_endpoint().get_info().name;
        assert_eq!(stream.receiver.recv().await.unwrap().unwrap(), "table-7");
        assert_eq!(stream.receiver.recv().await.unwrap().unwrap(), name);
        assert_eq!(stream.receiver.recv().await, Ok(None));
    }
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn dropped_sender_is_an_error_and_not_an_end() {
    let pair = Pair::new();
    let mut accepted = collect_streams(&pair.server);
    let mut opened = pair.client.open_stream(pair.address, b"").await.unwrap();
    let mut accepted = accepted.recv().await.unwrap();
    drop(opened.sender);
    assert_eq!(accepted.receiver.recv().await, Err(StreamError::Cancelled));
    assert_eq!(accepted.receiver.recv().await, Err(StreamError::Cancelled));
    accepted.sender.send("other direction").await.unwrap();
    assert_eq!(
        opened.receiver.recv().await.unwrap().unwrap(),
        "other direction"
    );
}

#[tokio::test]
async fn cancelled_send_is_completed_by_the_next() {
    let pair = Pair::new();
    let mut accepted = collect_streams(&pair.server);
    let mut sender = (pair.client.open_stream(pair.address, b"").await.unwrap()).sender;
    let mut receiver = accepted.recv().await.unwrap().receiver;
    let message = create_data(1, 3 << 20);
    assert_eq!(sender.send(message.clone()).now_or_never(), None);
    tokio::spawn(async move { sender.send("next").await.and(sender.finish().await) });
    assert!(receiver.recv().await == Ok(Some(message)));
    assert_eq!(receiver.recv().await.unwrap().unwrap(), "next");
}

#[tokio::test]
async fn unread_streams_hold_bounded_memory_and_block_no_other_stream() {
    const STREAM_COUNT: usize = 600;
    let pair = Pair::new();
    let sent_bytes = Arc::new(AtomicUsize::new(0));
    let counter = sent_bytes.clone();
    tokio::spawn(pair.server.serve_streams(move |header, mut stream| {
        let counter = counter.clone();
        async move {
            if header == "echo" {
                return echo_messages(header, stream).await;
            }
            let message = create_data(0, 2 << 10);
            while stream.sender.send(message.clone()).await.is_ok() {
                counter.fetch_add(message.len(), Ordering::Relaxed);
            }
        }
    }));
    let unread_streams = open_streams(&pair, STREAM_COUNT).await;
    wait_until(|| sent_bytes.load(Ordering::Relaxed) > 60 << 20).await;
    let mut stream = pair
        .client
        .open_stream(pair.address, b"echo")
        .await
        .unwrap();
    for seed in 0..4 {
        check_echo(&mut stream, create_data(seed, 1 << 20)).await;
    }
    assert!(sent_bytes.load(Ordering::Relaxed) <= (64 << 20) + STREAM_COUNT * (4 << 10));
    drop((stream, unread_streams));
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_up_to_the_limit_hold_no_call_and_one_more_is_refused() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve_streams(echo_messages));
    tokio::spawn(pair.server.serve(tower::service_fn(crate::rpcs::echo_body)));
    let mut streams = open_streams(&pair, MAX_STREAMS_PER_PEER).await;
    assert_eq!(pair.server.get_stream_count(), MAX_STREAMS_PER_PEER);
    let refusal = pair
        .client
        .open_stream(pair.address, b"")
        .await
        .unwrap_err();
    assert_eq!(refusal, StreamError::TooManyStreams);
    assert!(refusal.is_undelivered());
    crate::rpcs::check_unary_echo(&pair, create_data(0, 400)).await;
    for stream in streams.iter_mut().step_by(10_000) {
        check_echo(stream, create_data(1, 100)).await;
    }
    drop(streams);
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn long_message_fails_only_its_stream() {
    let pair = Pair::new();
    tokio::spawn(
        pair.server
            .serve_streams(async |header, mut stream: Stream| {
                stream.receiver.set_max_message_bytes(1 << 20);
                echo_messages(header, stream).await
            }),
    );
    let mut streams = open_streams(&pair, 2).await;
    _ = streams[0].sender.send(create_data(0, (1 << 20) + 1)).await;
    assert_eq!(streams[0].receiver.recv().await, Err(StreamError::TooLarge));
    check_echo(&mut streams[1], create_data(0, 1 << 20)).await;
}

#[tokio::test]
async fn frame_above_the_peers_max_message_bytes_fails_only_its_stream() {
    let mut config = Config::default();
    config.limits.max_message_bytes = 8 << 10;
    let pair = Pair::with_server_config(&config);
    tokio::spawn(pair.server.serve_streams(echo_messages));
    let mut streams = open_streams(&pair, 2).await;
    _ = streams[0].sender.send(create_data(0, 100_000)).await;
    assert_eq!(streams[0].receiver.recv().await, Err(StreamError::TooLarge));
    check_echo(&mut streams[1], create_data(0, 8000)).await;
}

#[tokio::test]
async fn streams_that_one_side_discards_during_a_partition_end_at_the_other() {
    let pair = Pair::new();
    let mut accepted = collect_streams(&pair.server);
    pair.server.set_peer_timeout(Duration::from_secs(2));
    let streams = open_streams(&pair, 1000).await;
    pair.network.set_connected(pair.address.ip(), false);
    let mut receiver = accepted.recv().await.unwrap().receiver;
    let error = limit_duration(receiver.recv()).await.unwrap_err();
    assert!(matches!(error, StreamError::PeerLost(_)), "{error}");
    assert_eq!(pair.server.get_stream_count(), 0);
    pair.network.set_connected(pair.address.ip(), true);
    for mut stream in streams {
        let error = limit_duration(stream.receiver.recv()).await.unwrap_err();
        assert!(
            matches!(error, StreamError::Discarded | StreamError::PeerLost(_)),
            "{error}"
        );
    }
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn stream_survives_a_partition_within_the_peer_timeout() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve_streams(echo_messages));
    let mut stream = pair.client.open_stream(pair.address, b"").await.unwrap();
    pair.network.set_connected(pair.address.ip(), false);
    let heal_partition = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        pair.network.set_connected(pair.address.ip(), true);
    };
    tokio::join!(
        check_echo(&mut stream, create_data(0, 1 << 20)),
        heal_partition
    );
}

#[tokio::test]
async fn stream_never_continues_with_a_successor() {
    let config = Config {
        name: Some("shard".into()),
        ..Config::default()
    };
    let pair = Pair::with_server_config(&config);
    let serving = tokio::spawn(pair.server.serve_streams(echo_messages));
    let Stream {
        mut sender,
        mut receiver,
    } = pair.client.open_stream(pair.address, b"").await.unwrap();
    let Pair {
        network,
        client,
        server,
        address,
    } = pair;
    network.set_connected(address.ip(), false);
    server.shut_down(Duration::ZERO).await;
    _ = serving.await;
    drop(server);
    let mut successor = None;
    wait_until(|| {
        successor = network.bind_endpoint(address, &config).ok();
        successor.is_some()
    })
    .await;
    let successor = Transport::new(successor.unwrap());
    tokio::spawn(successor.serve_streams(echo_messages));
    network.set_connected(address.ip(), true);
    _ = sender.send("for the predecessor").await;
    let is_expected = |error| {
        matches!(
            error,
            StreamError::PeerLost(FailureReason::PeerRestarted | FailureReason::Unreachable)
                | StreamError::Discarded
        )
    };
    assert!(
        limit_duration(sender.finish())
            .await
            .is_err_and(is_expected)
    );
    assert!(
        limit_duration(receiver.recv())
            .await
            .is_err_and(is_expected)
    );
    let mut new_stream = client.open_stream(address, b"").await.unwrap();
    check_echo(&mut new_stream, create_data(0, 10)).await;
}

#[tokio::test]
#[should_panic(expected = "already has a Transport")]
async fn second_transport_on_an_endpoint_panics() {
    let pair = Pair::new();
    Transport::new(pair.client.get_endpoint().clone());
}
