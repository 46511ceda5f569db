//! Requests that wait for their service or their reader: the limits, and the time that remains for them.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::{Request, Response};
use http_body_util::BodyExt;
use tframe_tonic::is_undelivered;
use tokio::sync::mpsc;
use tonic::Code;
use tonic::body::Body;
use tower::{Service, ServiceExt};

use crate::rpcs::{collect_exchanges, create_channel, create_request};
use crate::{Pair, limit_duration, wait_until};

/// It is ready when its future is, and sends the test each request.
struct GatedService(
    Option<BoxFuture<'static, ()>>,
    mpsc::UnboundedSender<Request<Body>>,
);

impl Service<Request<Body>> for GatedService {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = Ready<Result<Response<Body>, Infallible>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        self.0.take_if(|gate| gate.poll_unpin(context).is_ready());
        self.0
            .as_ref()
            .map_or(Poll::Ready(Ok(())), |_| Poll::Pending)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        _ = self.1.send(request);
        ready(Ok(Response::default()))
    }
}

fn serve_gated(
    pair: &Pair,
    create_gate: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
) -> mpsc::UnboundedReceiver<Request<Body>> {
    let (sender, requests) = mpsc::unbounded_channel();
    let create_service = move |_: &_| GatedService(Some(create_gate()), sender.clone());
    tokio::spawn(pair.server.serve_with_factory(create_service));
    requests
}

fn create_timed_request(timeout: &str) -> Request<Body> {
    let builder = Request::builder().header("grpc-timeout", timeout);
    builder.body(Body::empty()).unwrap()
}

#[tokio::test]
async fn handler_gets_the_time_that_remains_after_the_network_and_its_service() {
    const DELAY: Duration = Duration::from_secs(2);
    const TIMEOUT: Duration = Duration::from_secs(90);
    let pair = Pair::new();
    let mut requests = serve_gated(&pair, || tokio::time::sleep(DELAY).boxed());
    assert!(pair.server.get_endpoint().wait_until_ready().await);
    pair.network.set_connected(pair.address.ip(), false);
    let start_time = Instant::now();
    let rpc = create_channel(&pair).call(create_timed_request("90S"));
    tokio::time::sleep(DELAY).await;
    pair.network.set_connected(pair.address.ip(), true);
    limit_duration(rpc).await.unwrap();
    let request = requests.recv().await.unwrap();
    let text = request.headers()["grpc-timeout"].to_str().unwrap();
    let remaining_time = Duration::from_micros(text.strip_suffix('u').unwrap().parse().unwrap());
    // The server's estimate of the deadline is late by the one-way delay.
    assert!(remaining_time < TIMEOUT - DELAY * 3 / 2, "{text}");
    assert!(
        remaining_time >= TIMEOUT - start_time.elapsed() - DELAY,
        "{text}"
    );
}

#[tokio::test]
async fn service_that_becomes_ready_after_the_deadline_is_not_called() {
    let pair = Pair::new();
    // The thread blocks, so the service is ready before any timer has fired.
    let block_thread = || async { std::thread::sleep(Duration::from_millis(1200)) }.boxed();
    let mut requests = serve_gated(&pair, block_thread);
    assert!(pair.server.get_endpoint().wait_until_ready().await);
    _ = create_channel(&pair)
        .oneshot(create_timed_request("1S"))
        .await;
    assert!(requests.try_recv().is_err());
}

#[tokio::test]
async fn short_requests_that_wait_for_their_service_are_bounded() {
    const MAX_WAITING_COUNT: usize = 16_384;
    let (pair, arrival_count) = (Pair::new(), Arc::new(AtomicUsize::new(0)));
    let counter = arrival_count.clone();
    serve_gated(&pair, move || {
        counter.fetch_add(1, Ordering::Relaxed);
        std::future::pending().boxed()
    });
    let make_rpc = || create_channel(&pair).call(Request::new(Body::empty()));
    let _rpcs = Vec::from_iter((0..MAX_WAITING_COUNT).map(|_| tokio::spawn(make_rpc())));
    wait_until(|| arrival_count.load(Ordering::Relaxed) == MAX_WAITING_COUNT).await;
    let status = limit_duration(make_rpc()).await.unwrap_err();
    assert_eq!(
        (status.code(), is_undelivered(&status)),
        (Code::ResourceExhausted, true)
    );
}

/// Opens RPCs with more than 128 MiB in all. Each handler takes the frames of its message and does not read the end.
/// Returns the first failure.
async fn find_failure(first_byte_count: usize, keeps_last_frame: bool) -> Option<Code> {
    const LENGTH: usize = 200_000;
    let pair = Pair::new();
    let mut exchanges = collect_exchanges(&pair);
    // With the length of the whole message in its prefix, the request is one call. With another, it is a stream.
    let prefix = (first_byte_count as u32).to_be_bytes();
    let data = Bytes::from([&[0][..], &prefix, &[7; LENGTH - 5]].concat());
    let (mut rpcs, mut handlers) = (FuturesUnordered::new(), Vec::new());
    for _ in 0..700 {
        rpcs.push(tokio::spawn(
            create_channel(&pair).oneshot(create_request(data.clone())),
        ));
        let read_message = async {
            let (mut request, response) = exchanges.recv().await.unwrap();
            let (mut length, mut last_frame) = (0, None);
            while length < LENGTH
                && let Some(Ok(frame)) = request.body_mut().frame().await
            {
                length += frame.data_ref().unwrap().len();
                last_frame = keeps_last_frame.then_some(frame);
            }
            handlers.push((request, response, last_frame));
        };
        tokio::select! {
            Some(result) = rpcs.next() => return Some(result.unwrap().unwrap_err().code()),
            () = limit_duration(read_message) => {}
        }
    }
    None
}

#[tokio::test]
async fn data_counts_as_unread_for_as_long_as_its_reader_holds_it() {
    for first_byte_count in [199_995, 0] {
        assert_eq!(find_failure(first_byte_count, false).await, None);
        assert_eq!(
            find_failure(first_byte_count, true).await,
            Some(Code::ResourceExhausted)
        );
    }
}
