use std::convert::Infallible;
use std::future::pending;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt};
use http::{HeaderMap, HeaderValue, Request, Response};
use http_body::Frame;
use http_body_util::{BodyExt, Full, StreamBody};
use tframe_tonic::{Channel, is_undelivered};
use tokio::sync::{mpsc, oneshot};
use tonic::body::Body;
use tonic::{Code, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;
use tower::{ServiceExt, service_fn};

use crate::{Pair, create_data, limit_duration, wait_until};

type FrameSender = mpsc::UnboundedSender<Result<Frame<Bytes>, Status>>;
/// A request, and the way to its response.
pub type Exchange = (Request<Body>, oneshot::Sender<Response<Body>>);

pub async fn echo_body(request: Request<Body>) -> Result<Response<Body>, Infallible> {
    let (head, body) = request.into_parts();
    let mut response = Response::new(body);
    *response.headers_mut() = head.headers;
    Ok(response)
}

pub async fn check_unary_echo(pair: &Pair, data: Bytes) {
    let response = create_channel(pair).oneshot(create_request(data.clone()));
    let body = limit_duration(response).await.unwrap().into_body();
    assert!(read_body(body).await.unwrap() == data);
}

pub fn create_channel(pair: &Pair) -> Channel {
    pair.client.create_channel(pair.address)
}

pub fn create_request(data: Bytes) -> Request<Body> {
    Request::new(Body::new(Full::new(data)))
}

pub fn create_body() -> (FrameSender, Body) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let frames = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
    (sender, Body::new(StreamBody::new(frames)))
}

pub async fn read_body(body: Body) -> Result<Bytes, Status> {
    Ok(limit_duration(body.collect()).await?.to_bytes())
}

/// Lets the test answer each RPC.
pub fn collect_exchanges(pair: &Pair) -> mpsc::UnboundedReceiver<Exchange> {
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(pair.server.serve(service_fn(move |request| {
        let (response_sender, response) = oneshot::channel();
        _ = sender.send((request, response_sender));
        response
    })));
    receiver
}

pub fn get_status(metadata: &HeaderMap) -> Status {
    Status::from_header_map(metadata).expect("the metadata has a status")
}

#[tokio::test]
async fn unary_rpc_is_one_call() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve(service_fn(echo_body)));
    let lengths = [0, 400, 100_000, 4_000_000];
    for length in lengths {
        let prefix = [&[0][..], &(length as u32).to_be_bytes()].concat();
        check_unary_echo(
            &pair,
            [prefix.into(), create_data(0, length)].concat().into(),
        )
        .await;
    }
    check_sent_counts(&pair, lengths.len());
}

fn check_sent_counts(pair: &Pair, expected_count: usize) {
    for transport in [&pair.client, &pair.server] {
        let counters = &transport.get_endpoint().get_status().engines;
        let sent_count: u64 = counters
            .iter()
            .map(|engine| engine.counters["messages_accepted"])
            .sum();
        assert_eq!(sent_count, expected_count as u64);
    }
}

#[tokio::test]
async fn burst_of_unary_rpcs_beyond_the_cooperative_budget_takes_one_call_each() {
    const RPC_COUNT: usize = 300;
    let pair = Pair::new();
    let (_reporter, service) = tonic_health::server::health_reporter();
    tokio::spawn(pair.server.serve(service));
    let mut client = HealthClient::new(create_channel(&pair));
    client.check(HealthCheckRequest::default()).await.unwrap();
    // Unlike `join_all` of this many, one poll of this future polls every RPC.
    let mut rpcs = Vec::from_iter((1..RPC_COUNT).map(|_| {
        let mut client = client.clone();
        async move { client.check(HealthCheckRequest::default()).await.unwrap() }.boxed()
    }));
    limit_duration(std::future::poll_fn(|context| {
        rpcs.retain_mut(|rpc| rpc.poll_unpin(context).is_pending());
        if rpcs.is_empty() {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }))
    .await;
    check_sent_counts(&pair, RPC_COUNT);
}

#[tokio::test]
async fn panic_in_the_destructor_of_a_response_fails_no_other_rpc() {
    #[derive(Clone)]
    struct PanicOnDrop;
    impl Drop for PanicOnDrop {
        fn drop(&mut self) {
            panic!("expected by the test");
        }
    }
    let pair = Pair::new();
    tokio::spawn(
        pair.server
            .serve(service_fn(async |request: Request<Body>| {
                let has_panic = request.uri().path() == "/panic";
                let mut response = echo_body(request).await?;
                if has_panic {
                    response.extensions_mut().insert(PanicOnDrop);
                }
                Ok::<_, Infallible>(response)
            })),
    );
    let rpc = create_channel(&pair).oneshot(Request::post("/panic").body(Body::empty()).unwrap());
    assert!(!is_undelivered(&limit_duration(rpc).await.unwrap_err()));
    check_unary_echo(&pair, "next".into()).await;
}

#[tokio::test]
async fn bodies_around_each_limit_arrive_whole() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve(service_fn(echo_body)));
    for limit in [4 << 10, 64 << 10, 4 << 20] {
        for length in [limit - 20, limit - 14, limit - 13, limit, limit + 1] {
            check_unary_echo(&pair, create_data(0, length)).await;
        }
    }
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn rpcs_without_a_response_free_their_calls() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    let rpc_count = 2 * pair
        .client
        .get_endpoint()
        .get_limits()
        .short_messages_per_peer;
    let make_rpc = |index: usize| {
        let response = create_channel(&pair).oneshot(create_request(index.to_string().into()));
        tokio::spawn(async move { read_body(response.await?.into_body()).await })
    };
    let rpcs: Vec<_> = (0..rpc_count).map(make_rpc).collect();
    wait_until(|| pair.server.get_stream_count() == rpc_count).await;
    while let Ok((request, response)) = exchanges.try_recv() {
        response.send(Response::new(request.into_body())).unwrap();
    }
    for (index, result) in join_all(rpcs).await.into_iter().enumerate() {
        assert_eq!(result.unwrap().unwrap(), index.to_string());
    }
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn dropping_the_future_cancels_the_handler_in_every_phase() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    for (has_request_stream, stream_count) in [(false, 0), (false, 1), (true, 1)] {
        let (_frames, body) = create_body();
        let request = Request::new(if has_request_stream {
            body
        } else {
            Body::empty()
        });
        let rpc = tokio::spawn(create_channel(&pair).oneshot(request));
        let (request, mut response) = exchanges.recv().await.unwrap();
        wait_until(|| pair.client.get_stream_count() >= stream_count).await;
        rpc.abort();
        limit_duration(response.closed()).await;
        let result = read_body(request.into_body()).await;
        assert_eq!(
            result.err().map(|status| status.code()),
            has_request_stream.then_some(Code::Aborted)
        );
        pair.wait_until_streams_are_freed().await;
    }
}

#[tokio::test]
async fn dropping_the_future_after_the_reply_has_arrived_cancels_the_response() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    let mut rpc = create_channel(&pair).oneshot(Request::new(Body::empty()));
    assert!((&mut rpc).now_or_never().is_none());
    let (frames, body) = create_body();
    exchanges
        .recv()
        .await
        .unwrap()
        .1
        .send(Response::new(body))
        .unwrap();
    wait_until(|| pair.server.get_stream_count() == 1).await;
    drop(rpc);
    limit_duration(frames.closed()).await;
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn frames_that_precede_the_reading_of_the_reply_are_kept() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    let mut rpc = create_channel(&pair).oneshot(Request::new(Body::empty()));
    assert!((&mut rpc).now_or_never().is_none());
    let (frames, body) = create_body();
    exchanges
        .recv()
        .await
        .unwrap()
        .1
        .send(Response::new(body))
        .unwrap();
    wait_until(|| pair.server.get_stream_count() == 1).await;
    frames.send(Ok(Frame::data("early".into()))).unwrap();
    drop(frames);
    wait_until(|| pair.client.get_stream_count() == 1).await;
    assert_eq!(
        read_body(rpc.await.unwrap().into_body()).await.unwrap(),
        "early"
    );
}

#[tokio::test]
async fn dropping_the_response_does_not_truncate_the_request() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    let (request_frames, body) = create_body();
    let rpc = tokio::spawn(create_channel(&pair).oneshot(Request::new(body)));
    let (request, response) = exchanges.recv().await.unwrap();
    let (response_frames, body) = create_body();
    response_frames
        .send(Ok(Frame::data(create_data(0, 1 << 20))))
        .unwrap();
    response.send(Response::new(body)).unwrap();
    drop(rpc.await.unwrap().unwrap());
    let data = create_data(1, 1 << 20);
    request_frames.send(Ok(Frame::data(data.clone()))).unwrap();
    drop(request_frames);
    assert!(read_body(request.into_body()).await.unwrap() == data);
    limit_duration(response_frames.closed()).await;
}

#[tokio::test]
async fn error_of_the_request_body_fails_the_rpc_with_its_status() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    let (frames, body) = create_body();
    let rpc = tokio::spawn(create_channel(&pair).oneshot(Request::new(body)));
    let (request, _response) = exchanges.recv().await.unwrap();
    frames.send(Err(Status::out_of_range("too long"))).unwrap();
    assert_eq!(rpc.await.unwrap().unwrap_err().message(), "too long");
    assert_eq!(
        read_body(request.into_body()).await.unwrap_err().code(),
        Code::Aborted
    );
}

#[tokio::test]
async fn deadline_ends_the_rpc_at_both_ends_in_every_phase() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    for (timeout, has_response) in [("600m", false), ("600000u", true)] {
        let mut request = Request::new(Body::empty());
        request
            .headers_mut()
            .insert("grpc-timeout", HeaderValue::from_static(timeout));
        let response = create_channel(&pair).oneshot(request);
        let rpc = tokio::spawn(async { read_body(response.await?.into_body()).await });
        let (_, mut response) = exchanges.recv().await.unwrap();
        if has_response {
            let (frames, body) = create_body();
            _ = response.send(Response::new(body));
            limit_duration(frames.closed()).await;
        } else {
            limit_duration(response.closed()).await;
        }
        assert_eq!(
            rpc.await.unwrap().unwrap_err().code(),
            Code::DeadlineExceeded
        );
    }
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn silent_server_is_unavailable_without_a_deadline_and_exceeds_one() {
    let pair = Pair::new();
    pair.network.set_connected(pair.address.ip(), false);
    pair.client.set_peer_timeout(Duration::from_millis(50));
    for (timeout, code) in [
        (None, Code::Unavailable),
        (Some("50m"), Code::DeadlineExceeded),
        (Some("0n"), Code::DeadlineExceeded),
        (Some("123456789S"), Code::InvalidArgument),
        (Some("+5S"), Code::InvalidArgument),
    ] {
        let mut request = Request::new(Body::empty());
        request.headers_mut().extend(timeout.map(|text| {
            (
                "grpc-timeout".parse::<http::HeaderName>().unwrap(),
                HeaderValue::from_static(text),
            )
        }));
        let status = create_channel(&pair).oneshot(request).await.unwrap_err();
        assert_eq!(status.code(), code, "{status}");
    }
}

#[tokio::test]
async fn longest_deadline_is_accepted() {
    let pair = Pair::new();
    tokio::spawn(pair.server.serve(service_fn(echo_body)));
    let data = create_data(0, 1 << 20);
    let mut request = create_request(data.clone());
    request
        .headers_mut()
        .insert("grpc-timeout", HeaderValue::from_static("99999999H"));
    let response = create_channel(&pair).oneshot(request).await.unwrap();
    assert!(read_body(response.into_body()).await.unwrap() == data);
}

#[tokio::test]
async fn panic_fails_only_its_rpc() {
    let pair = Pair::new();
    tokio::spawn(
        pair.server
            .serve(service_fn(async |request: Request<Body>| {
                match request.uri().path() {
                    "/handler" => panic!("expected by the test"),
                    "/body" => {
                        let frames = futures_util::stream::iter(0..2).then(async |index| {
                            tokio::task::yield_now().await;
                            assert!(index == 0, "expected by the test");
                            Ok::<_, Status>(Frame::data(Bytes::from("first")))
                        });
                        Ok(Response::new(Body::new(StreamBody::new(frames))))
                    }
                    _ => echo_body(request).await,
                }
            })),
    );
    let make_rpc =
        |path| create_channel(&pair).oneshot(Request::post(path).body(Body::empty()).unwrap());
    assert_eq!(
        get_status(make_rpc("/handler").await.unwrap().headers()).code(),
        Code::Internal
    );
    let body = make_rpc("/body").await.unwrap().collect().await.unwrap();
    assert_eq!(get_status(body.trailers().unwrap()).code(), Code::Internal);
    assert_eq!(body.to_bytes(), "first");
    check_unary_echo(&pair, "next".into()).await;
}

#[tokio::test]
async fn metadata_above_the_limit_fails_its_rpc() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    let create_metadata = |length| {
        let value = HeaderValue::try_from("x".repeat(length)).unwrap();
        HeaderMap::from_iter([("key".parse().unwrap(), value)])
    };
    let make_rpc = |length| {
        let mut request = Request::new(Body::empty());
        *request.headers_mut() = create_metadata(length);
        tokio::spawn(create_channel(&pair).oneshot(request))
    };
    let status = make_rpc(70_000).await.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::ResourceExhausted);

    let rpc = make_rpc(60_000);
    let (request, response_sender) = exchanges.recv().await.unwrap();
    assert!(*request.headers() == create_metadata(60_000));
    let mut response = Response::new(Body::empty());
    *response.headers_mut() = create_metadata(70_000);
    response_sender.send(response).unwrap();
    let status = get_status(rpc.await.unwrap().unwrap().headers());
    assert_eq!(status.code(), Code::ResourceExhausted);

    let rpc = make_rpc(0);
    let (frames, body) = create_body();
    frames
        .send(Err(Status::not_found("x".repeat(70_000))))
        .unwrap();
    exchanges
        .recv()
        .await
        .unwrap()
        .1
        .send(Response::new(body))
        .unwrap();
    let body = rpc.await.unwrap().unwrap().collect().await.unwrap();
    assert_eq!(
        get_status(body.trailers().unwrap()).code(),
        Code::ResourceExhausted
    );
}

#[tokio::test]
async fn only_local_statuses_are_undelivered() {
    let pair = Pair::new();
    let make_rpc = || create_channel(&pair).oneshot(Request::new(Body::empty()));
    let status = make_rpc().await.unwrap_err();
    assert_eq!(status.code(), Code::Unavailable);
    assert!(is_undelivered(&status));
    // A coordinator that returns the status of a nested RPC has run.
    let forward_status = move |_| std::future::ready(Err::<Response<Body>, _>(status.clone()));
    tokio::spawn(pair.server.serve(service_fn(forward_status)));
    let status = get_status(make_rpc().await.unwrap().headers());
    assert_eq!(status.code(), Code::Unavailable);
    assert!(!is_undelivered(&status));
}

#[tokio::test]
async fn drain_completes_accepted_rpcs_and_their_nested_rpcs() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    tokio::spawn(pair.client.serve(service_fn(echo_body)));
    let (frames, body) = create_body();
    let rpc = tokio::spawn(create_channel(&pair).oneshot(Request::new(body)));
    let (request, response) = exchanges.recv().await.unwrap();

    let mut drain = Box::pin(pair.server.shut_down(crate::TEST_TIMEOUT));
    assert_eq!((&mut drain).now_or_never(), None);
    let refused_rpc = (create_channel(&pair).with_fail_fast()).oneshot(Request::new(Body::empty()));
    assert!(is_undelivered(&refused_rpc.await.unwrap_err()));

    let data = create_data(0, 6 << 20);
    frames.send(Ok(Frame::data(data.clone()))).unwrap();
    drop(frames);
    let shard = pair
        .server
        .create_channel(pair.client.get_endpoint().get_info().address);
    response
        .send(shard.oneshot(request).await.unwrap())
        .unwrap();
    let body = rpc.await.unwrap().unwrap().into_body();
    let (result, ()) = limit_duration(async { tokio::join!(read_body(body), drain) }).await;
    assert!(result.unwrap() == data);
}

#[tokio::test]
async fn drain_timeout_fails_open_streams_at_both_ends() {
    let pair = Pair::new();
    let serving = tokio::spawn(
        pair.server
            .serve(service_fn(|_| pending::<Result<Response<Body>, Status>>())),
    );
    let rpc = tokio::spawn(create_channel(&pair).oneshot(Request::new(Body::empty())));
    wait_until(|| pair.client.get_stream_count() == 1).await;
    pair.server.shut_down(Duration::from_millis(10)).await;
    _ = limit_duration(serving).await.unwrap();
    let status = limit_duration(rpc).await.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::Unavailable, "{status}");
    assert!(!is_undelivered(&status));
    pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn unread_requests_are_bounded_until_they_are_read_or_dropped() {
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    let data = Bytes::from([&[0, 0, 0x10, 0, 0][..], &[7; 1 << 20]].concat());
    let make_rpc = |request| tokio::spawn(create_channel(&pair).oneshot(request));
    let mut unread_exchanges = Vec::new();
    for _ in 0..128 {
        make_rpc(create_request(data.clone()));
        unread_exchanges.push(exchanges.recv().await.unwrap());
    }
    let status = limit_duration(make_rpc(create_request(data.clone())))
        .await
        .unwrap()
        .unwrap_err();
    assert_eq!(status.code(), Code::ResourceExhausted);
    assert!(is_undelivered(&status));

    // A short request still reaches its handler, and fails if it ends as a long unread one.
    let (frames, body) = create_body();
    let rpc = make_rpc(Request::new(body));
    let (request, _response) = exchanges.recv().await.unwrap();
    frames.send(Ok(Frame::data(data.slice(..100_000)))).unwrap();
    drop(frames);
    let status = limit_duration(rpc).await.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::ResourceExhausted);
    assert!(!is_undelivered(&status));
    assert!(read_body(request.into_body()).await.is_err());

    let (request, _response) = unread_exchanges.pop().unwrap();
    assert!(read_body(request.into_body()).await.unwrap() == data);
    for _ in 0..2 {
        make_rpc(create_request(data.clone()));
        drop(limit_duration(exchanges.recv()).await.unwrap());
    }
}
