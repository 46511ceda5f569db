//! A plain `Endpoint` as the peer, with messages written from `docs/grpc.md`.

use bytes::{BufMut, Bytes};
use http::Request;
use tframe::{Config, Endpoint};
use tframe_tonic::{Stream, StreamError};
use tokio::sync::mpsc;
use tonic::Code;
use tonic::body::Body;
use tower::{ServiceExt, service_fn};

use crate::rpcs::{check_unary_echo, echo_body};
use crate::{Pair, create_data, limit_duration};

fn bind_raw_peer(pair: &Pair) -> Endpoint {
    (pair
        .network
        .bind_endpoint("192.0.2.3:0", &Config::default()))
    .unwrap()
}

fn encode_message(kind: u8, key: u64, rest: &[u8]) -> Bytes {
    let mut message = vec![kind];
    message.put_u64(key);
    message.put_slice(rest);
    message.into()
}

#[tokio::test]
async fn rpc_follows_the_documented_format() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve(service_fn(echo_body)));
    let metadata = b"\x02\x01\x00\x01k\x00\x02ab\x00";
    let request = encode_message(
        1,
        2,
        &[&b"\x00\x04/a/b"[..], metadata, b"\x00body"].concat(),
    );
    let reply = bind_raw_peer(&pair)
        .call(pair.address, &request)
        .unwrap()
        .await
        .unwrap();
    assert_eq!(
        reply,
        [&b"\x11\x00\xc8"[..], metadata, b"\x00body"].concat()
    );
}

#[tokio::test]
async fn malformed_call_gets_a_refusal_or_a_status() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve(service_fn(echo_body)));
    let peer = bind_raw_peer(&pair);
    let make_call =
        async |request: Bytes| peer.call(pair.address, &request).unwrap().await.unwrap();
    for request in [
        Bytes::new(),
        "ping".into(),
        encode_message(9, 2, b""),
        encode_message(1, 3, b""),
    ] {
        assert_eq!(make_call(request).await, &b"\x14\x05"[..]);
    }
    let many_fields = [&b"\x00\x01/"[..], &[2; 40_000], b"\0\0"].concat();
    for (payload, expected_text) in [
        (&b"\x00\x09/a"[..], "method%20path"),
        (b"\x00\x01*\0\0", "method%20path"),
        (b"\x00\x01/\xff\0\0", "metadata%20field"),
        (b"\x00\x01/\x01\x00\x01k\x00\x01\n\0\0", "metadata%20field"),
        (b"\x00\x01/\x00", "metadata%20field"),
        (b"\x00\x01/\x06\x00\x02xS\0\0", "grpc-timeout"),
        (&many_fields, "exceeds%20the%20limit"),
    ] {
        let reply = make_call(encode_message(1, 2, payload)).await;
        assert_eq!(reply[0], 0x11);
        assert!(
            String::from_utf8_lossy(&reply).contains(expected_text),
            "{reply:?}"
        );
    }
    check_unary_echo(&pair, "next".into()).await;
}

#[tokio::test]
async fn malformed_reply_fails_its_rpc() {
    let pair = Pair::new();
    let peer = bind_raw_peer(&pair);
    let channel = pair.client.create_channel(peer.get_info().address);
    for reply in [
        &b""[..],
        b"pong",
        b"\x11\x00",
        b"\x11\x00\x07\0\0",
        b"\x12\x00\xc8\xff",
        b"\x14\xff",
    ] {
        let rpc = tokio::spawn(channel.clone().oneshot(Request::new(Body::empty())));
        let request = loop {
            if let Some(message) = peer.recv().await.filter(|message| message.is_request()) {
                break message;
            }
        };
        peer.reply(&request, reply).unwrap();
        assert_eq!(
            rpc.await.unwrap().unwrap_err().code(),
            Code::Internal,
            "{reply:?}"
        );
    }
}

#[tokio::test]
async fn malformed_frame_fails_only_its_stream() {
    let pair = Pair::new();
    let (results, mut result_receiver) = mpsc::unbounded_channel();
    tokio::spawn(pair.server.serve_streams(move |_, stream: Stream| {
        let results = results.clone();
        async move {
            let mut stream = stream;
            _ = results.send(stream.receiver.recv().await);
        }
    }));
    let peer = bind_raw_peer(&pair);
    let open_stream = async |key| {
        peer.call(pair.address, &encode_message(3, key, b""))
            .unwrap()
            .await
            .unwrap()
    };
    assert_eq!(open_stream(0).await, &b"\x13"[..]);
    assert_eq!(open_stream(0).await, &b"\x14\x05"[..], "the key is in use");
    let beyond_window = [&0u64.to_be_bytes()[..], &create_data(0, 300 << 10)].concat();
    let frames: [(u8, &[u8]); 5] = [
        (0x22, b"\0"),
        (0x22, &beyond_window),
        (0x24, &[0xff; 16]),
        (0x27, b"\x63"),
        (0x7f, b""),
    ];
    for ((kind, rest), key) in frames.into_iter().zip((2..).step_by(2)) {
        open_stream(key).await;
        peer.send(pair.address, &encode_message(kind, key + 1, rest))
            .unwrap();
        let result = limit_duration(result_receiver.recv()).await;
        assert_eq!(result, Some(Err(StreamError::Malformed)), "kind {kind}");
    }
    // Another peer cannot address the stream.
    let reset = encode_message(0x27, 1, b"\0");
    pair.client
        .get_endpoint()
        .send(pair.address, &reset)
        .unwrap()
        .await
        .unwrap();
    peer.send(pair.address, b"short").unwrap().await.unwrap();
    peer.send(
        pair.address,
        &encode_message(0x22, 1, b"\0\0\0\0\0\0\0\0intact"),
    )
    .unwrap();
    assert_eq!(
        result_receiver.recv().await,
        Some(Ok(Some("intact".into())))
    );
}

#[tokio::test]
async fn random_messages_leave_the_server_working() {
    let pair = Pair::new();
    let serving = tokio::spawn(pair.server.serve(service_fn(echo_body)));
    let peer = bind_raw_peer(&pair);
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..5000 {
        let mut rest: Vec<u8> = (0..random.usize(..24))
            .map(|_| [0, 0, 0, 0, 0, 1, 64, random.u8(..)][random.usize(..8)])
            .collect();
        let key = random.u64(..16);
        if random.u8(..4) == 0 {
            rest.splice(..0, *b"\x00\x01/");
            let request = encode_message(random.u8(1..=3), key, &rest);
            peer.call(pair.address, &request).unwrap().await.unwrap();
        } else {
            let frame = encode_message(random.u8(0x21..=0x29), key, &rest);
            peer.send(pair.address, &frame).unwrap();
        }
    }
    check_unary_echo(&pair, create_data(0, 1 << 20)).await;
    assert!(!serving.is_finished());
}

#[tokio::test]
async fn frame_of_another_peer_does_not_fail_an_opening() {
    let pair = Pair::new();
    let server = (pair.network).bind_endpoint("192.0.2.4:0", &Config::default());
    let (server, client) = (server.unwrap(), pair.client.clone());
    let (address, client_address) = (
        server.get_info().address,
        client.get_endpoint().get_info().address,
    );
    let opening = tokio::spawn(async move { client.open_stream(address, b"").await });
    let request = limit_duration(server.recv()).await.unwrap();
    // Keys are consecutive, so any other server of this client could compute this one.
    let key = u64::from_be_bytes(request.data[1..9].try_into().unwrap());
    let other_peer = bind_raw_peer(&pair);
    for (peer, rest) in [
        (&other_peer, b"\0\0\0\0\0\0\0\0forged"),
        (&server, b"\0\0\0\0\0\0\0\0intact"),
    ] {
        let receipt = peer.send(client_address, &encode_message(0x22, key, rest));
        receipt.unwrap().await.unwrap();
    }
    server.reply(&request, b"\x13").unwrap();
    let mut stream = limit_duration(opening).await.unwrap().unwrap();
    assert_eq!(stream.receiver.recv().await, Ok(Some("intact".into())));
}
