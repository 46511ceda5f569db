//! RPCs through a balanced channel. The tests answer each request themselves, which fixes the order of events.

use std::future::{Ready, ready};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use http::{Request, Response};
use http_body::Frame;
use http_body_util::Full;
use tframe_tonic::{Channel, StreamError, Transport, is_undelivered};
use tokio::net::TcpSocket;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tonic::body::Body;
use tonic::{Code, Status};
use tower::{Service, ServiceExt, service_fn};

use crate::rpcs::{Exchange, create_body, create_request, echo_body, get_status, read_body};
use crate::{Pair, TEST_TIMEOUT, create_data, limit_duration, wait_until};

const READ_PATH: &str = "/kv.Store/Get";
const WRITE_PATH: &str = "/kv.Store/Put";

/// Two replicas behind a channel for which `READ_PATH` is idempotent.
struct Fixture {
    pair: Pair,
    servers: Vec<Transport>,
    channel: Channel,
    exchanges: mpsc::UnboundedReceiver<(usize, Exchange)>,
}

impl Fixture {
    async fn new() -> Self {
        let (pair, (sender, exchanges)) = (Pair::new(), mpsc::unbounded_channel());
        let servers = join_all([0, 1].map(|index| {
            let sender = sender.clone();
            let service = service_fn(move |request| {
                let (response_sender, response) = oneshot::channel();
                _ = sender.send((index, (request, response_sender)));
                response
            });
            start_server(&pair, index, service)
        }))
        .await;
        let channel = (pair.create_balanced_channel(&[0, 1].map(get_address)))
            .with_idempotent_methods([READ_PATH.parse().unwrap()]);
        Self {
            pair,
            servers,
            channel,
            exchanges,
        }
    }

    fn spawn_rpc(&self, path: &str, body: Body) -> JoinHandle<Result<Response<Body>, Status>> {
        let request = Request::post(path).body(body).unwrap();
        tokio::spawn(limit_duration(self.channel.clone().oneshot(request)))
    }

    /// Returns the index of the next request's server, and the exchange.
    async fn wait_for_request(&mut self) -> (usize, Exchange) {
        limit_duration(self.exchanges.recv()).await.unwrap()
    }
}

fn get_address(index: usize) -> SocketAddr {
    ([192, 0, 2, 10 + index as u8], 7000).into()
}

async fn start_server<S>(pair: &Pair, index: usize, service: S) -> Transport
where
    S: Service<Request<Body>, Response = Response<Body>, Future: Send> + Clone + Send + 'static,
    S::Error: std::error::Error + Send + Sync,
{
    let server = pair.bind_transport(get_address(index)).await;
    tokio::spawn(server.serve(service));
    assert!(server.get_endpoint().wait_until_ready().await);
    server
}

fn create_response(text: &'static str) -> Response<Body> {
    Response::new(Body::new(Full::new(text.into())))
}

async fn read_response(rpc: JoinHandle<Result<Response<Body>, Status>>) -> bytes::Bytes {
    read_body(rpc.await.unwrap().unwrap().into_body())
        .await
        .unwrap()
}

/// Checks an RPC of one call for `length` 400, and one with a stream in each direction for 200,000.
async fn check_echo(channel: &Channel, length: usize) {
    let data = create_data(length as u64, length);
    let rpc = tokio::spawn(limit_duration(
        channel.clone().oneshot(create_request(data.clone())),
    ));
    assert!(read_response(rpc).await == data);
}

/// Counts its refusals.
#[derive(Clone, Default)]
struct ServiceWithoutBackend(Arc<AtomicUsize>);

impl Service<Request<Body>> for ServiceWithoutBackend {
    type Response = Response<Body>;
    type Error = StreamError;
    type Future = Ready<Result<Response<Body>, StreamError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), StreamError>> {
        self.0.fetch_add(1, Ordering::Relaxed);
        Poll::Ready(Err(StreamError::BackendUnreachable))
    }

    fn call(&mut self, _: Request<Body>) -> Self::Future {
        ready(Ok(create_response("the service was not ready")))
    }
}

#[tokio::test]
async fn undelivered_rpc_is_repeated_at_another_replica() {
    let (pair, refusing_service) = (Pair::new(), ServiceWithoutBackend::default());
    tokio::join!(
        start_server(&pair, 0, service_fn(echo_body)),
        start_server(&pair, 1, refusing_service.clone())
    );
    // The pair's server has no service, and nothing is bound at the third address.
    let addresses = [get_address(0), get_address(1), get_address(2), pair.address];
    for length in [400, 200_000] {
        let refusal_count = refusing_service.0.load(Ordering::Relaxed);
        while refusing_service.0.load(Ordering::Relaxed) == refusal_count {
            check_echo(&pair.create_balanced_channel(&addresses), length).await;
        }
        let request = create_request(create_data(0, length));
        let rpc = pair.client.create_channel(get_address(1)).oneshot(request);
        let status = rpc.await.unwrap_err();
        assert_eq!(
            (status.code(), is_undelivered(&status)),
            (Code::Unavailable, true)
        );
    }
    pair.wait_until_streams_are_freed().await;
}

/// The order of events that failed an RPC in a rolling restart: the client's last dial of one replica was
/// refused, that replica has restarted since, and the other drains.
#[tokio::test]
async fn rpc_reaches_a_restarted_replica_that_is_known_to_be_down_while_the_other_drains() {
    let pair = Pair::new();
    let echo_service = service_fn(echo_body);
    let (restarting_server, draining_server) = tokio::join!(
        start_server(&pair, 0, echo_service),
        start_server(&pair, 1, echo_service)
    );
    let channel = pair.create_balanced_channel(&[0, 1].map(get_address));
    for index in 0..2 {
        check_echo(&pair.client.create_channel(get_address(index)), 400).await;
    }
    restarting_server.shut_down(TEST_TIMEOUT).await;
    drop(restarting_server);
    draining_server.drain_handlers().await;
    let rpc = channel
        .with_fail_fast()
        .oneshot(Request::new(Body::empty()));
    assert!(is_undelivered(&rpc.await.unwrap_err()));

    // The successor refuses dials for its first 300 ms, so no background dial can precede the RPCs.
    let successor = pair.bind_transport(get_address(0)).await;
    tokio::spawn(successor.serve(echo_service));
    // Each new channel starts at a random replica.
    let check_new_channel = async |length| {
        check_echo(
            &pair.create_balanced_channel(&[0, 1].map(get_address)),
            length,
        )
        .await
    };
    join_all([400, 200_000].repeat(10).into_iter().map(check_new_channel)).await;
}

#[tokio::test]
async fn only_an_idempotent_rpc_is_repeated_after_the_status_unavailable() {
    let mut fixture = Fixture::new().await;
    for (path, attempt_count) in [(WRITE_PATH, 1), (READ_PATH, 2)] {
        let rpc = fixture.spawn_rpc(path, Body::empty());
        for _ in 0..attempt_count {
            let (_, (request, response)) = fixture.wait_for_request().await;
            assert_eq!(request.uri().path(), path);
            response
                .send(Status::unavailable("from the handler").into_http())
                .unwrap();
        }
        let status = get_status(rpc.await.unwrap().unwrap().headers());
        assert_eq!(status.message(), "from the handler");
        assert!(fixture.exchanges.is_empty());
    }
}

#[tokio::test]
async fn replica_that_returns_unavailable_is_avoided() {
    let mut fixture = Fixture::new().await;
    let rpc = fixture.spawn_rpc(WRITE_PATH, Body::empty());
    let (failed_index, (_, response)) = fixture.wait_for_request().await;
    let start_time = Instant::now();
    response.send(Status::unavailable("").into_http()).unwrap();
    rpc.await.unwrap().unwrap();
    for _ in 0..3 {
        let rpc = fixture.spawn_rpc(WRITE_PATH, Body::empty());
        let (index, (_, response)) = fixture.wait_for_request().await;
        assert!(index != failed_index || start_time.elapsed() >= Duration::from_millis(500));
        response.send(create_response("stored")).unwrap();
        assert_eq!(read_response(rpc).await, "stored");
    }
}

#[tokio::test]
async fn replica_that_returns_unavailable_after_accepting_an_rpc_is_avoided() {
    for has_request_stream in [false, true] {
        let mut fixture = Fixture::new().await;
        let (_frames, body) = create_body();
        let rpc = fixture.spawn_rpc(
            WRITE_PATH,
            if has_request_stream {
                body
            } else {
                Body::empty()
            },
        );
        let (failed_index, (_request, response)) = fixture.wait_for_request().await;
        wait_until(|| fixture.pair.client.get_stream_count() == 1).await;
        let start_time = Instant::now();
        response.send(Status::unavailable("").into_http()).unwrap();
        rpc.await.unwrap().unwrap();
        // The open RPCs raise the cost of the other replica.
        let mut exchanges = Vec::new();
        for _ in 0..50 {
            fixture.spawn_rpc(WRITE_PATH, Body::empty());
            let (index, exchange) = fixture.wait_for_request().await;
            assert!(index != failed_index || start_time.elapsed() >= Duration::from_millis(500));
            exchanges.push(exchange);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

#[tokio::test]
async fn slow_idempotent_rpc_is_hedged_and_the_other_handler_dropped() {
    let mut fixture = Fixture::new().await;
    let rpc = fixture.spawn_rpc(READ_PATH, Body::new(Full::new("key".into())));
    let (slow_index, (_, mut slow_response)) = fixture.wait_for_request().await;
    let (index, (request, response)) = fixture.wait_for_request().await;
    assert_ne!(index, slow_index);
    assert_eq!(read_body(request.into_body()).await.unwrap(), "key");
    // Both attempts have moved to streams.
    wait_until(|| fixture.pair.client.get_stream_count() == 2).await;
    response.send(create_response("hedge")).unwrap();
    assert_eq!(read_response(rpc).await, "hedge");
    limit_duration(slow_response.closed()).await;
    fixture.pair.wait_until_streams_are_freed().await;
}

#[tokio::test]
async fn loss_of_a_replica_after_the_move_to_a_stream_fails_only_an_rpc_that_is_not_idempotent() {
    for path in [WRITE_PATH, READ_PATH] {
        let mut fixture = Fixture::new().await;
        let rpc = fixture.spawn_rpc(path, Body::empty());
        let (lost_index, _exchange) = fixture.wait_for_request().await;
        wait_until(|| {
            fixture.servers[lost_index].get_stream_count() == 1
                && fixture.pair.client.get_stream_count() >= 1
        })
        .await;
        fixture.servers[lost_index].shut_down(Duration::ZERO).await;
        if path == READ_PATH {
            let (_, (_, response)) = fixture.wait_for_request().await;
            response.send(create_response("repeated")).unwrap();
            assert_eq!(read_response(rpc).await, "repeated");
        } else {
            let status = rpc.await.unwrap().unwrap_err();
            assert_eq!(
                (status.code(), is_undelivered(&status)),
                (Code::Unavailable, false)
            );
            assert!(fixture.exchanges.is_empty());
        }
    }
}

#[tokio::test]
async fn idempotent_rpc_is_repeated_after_an_http_status_that_means_unavailable() {
    let mut fixture = Fixture::new().await;
    let rpc = fixture.spawn_rpc(READ_PATH, Body::empty());
    let (_, (_, response)) = fixture.wait_for_request().await;
    _ = response.send(Response::builder().status(503).body(Body::empty()).unwrap());
    wait_until(|| rpc.is_finished() || !fixture.exchanges.is_empty()).await;
    let (_, (_, response)) = fixture.exchanges.try_recv().expect("the RPC is repeated");
    response.send(create_response("repeated")).unwrap();
    assert_eq!(read_response(rpc).await, "repeated");
}

/// Returns an idempotent RPC, and its two attempts after they have moved to streams.
async fn start_accepted_attempts(
    fixture: &mut Fixture,
) -> (
    JoinHandle<Result<Response<Body>, Status>>,
    [(usize, Exchange); 2],
) {
    let rpc = fixture.spawn_rpc(READ_PATH, Body::empty());
    let attempts = [
        fixture.wait_for_request().await,
        fixture.wait_for_request().await,
    ];
    wait_until(|| fixture.pair.client.get_stream_count() == 2).await;
    (rpc, attempts)
}

#[tokio::test]
async fn accepted_attempt_of_an_idempotent_rpc_fails_when_its_replica_is_silent() {
    let mut fixture = Fixture::new().await;
    let (rpc, [(silent_index, _exchange), (_, (_, response))]) =
        start_accepted_attempts(&mut fixture).await;
    (fixture.pair.network).set_connected(get_address(silent_index).ip(), false);
    response.send(Status::unavailable("").into_http()).unwrap();
    // Without a failure of the first attempt, the RPC lasts until `silence_timeout_s`, which is 30 s.
    let result = tokio::time::timeout(Duration::from_secs(25), rpc).await;
    let code = match result.expect("the attempt fails").unwrap() {
        Ok(response) => get_status(response.headers()).code(),
        Err(status) => status.code(),
    };
    assert_eq!(code, Code::Unavailable);
}

#[tokio::test]
async fn accepted_attempt_of_an_idempotent_rpc_outlasts_the_drain_of_its_replica() {
    let mut fixture = Fixture::new().await;
    let (rpc, [(_, (_, response)), _hedge]) = start_accepted_attempts(&mut fixture).await;
    let drains = join_all(fixture.servers.iter().map(Transport::drain_handlers));
    // This covers several probes.
    assert!(
        tokio::time::timeout(Duration::from_millis(2500), drains)
            .await
            .is_err()
    );
    response.send(create_response("drained")).unwrap();
    assert_eq!(read_response(rpc).await, "drained");
}

#[tokio::test]
async fn rpc_that_is_refused_after_its_move_to_a_stream_is_repeated() {
    let (pair, (sender, mut verdicts)) = (Pair::new(), mpsc::unbounded_channel());
    tokio::spawn(pair.server.serve(service_fn(move |_| {
        let (verdict_sender, verdict) = oneshot::channel::<Result<Response<Body>, StreamError>>();
        _ = sender.send(verdict_sender);
        async { verdict.await.unwrap() }
    })));
    let channel = pair.create_balanced_channel(&[pair.address]);
    let rpc = tokio::spawn(channel.oneshot(Request::new(Body::empty())));
    let verdict = limit_duration(verdicts.recv()).await.unwrap();
    wait_until(|| pair.client.get_stream_count() == 1).await;
    verdict.send(Err(StreamError::BackendRefused)).unwrap();
    wait_until(|| rpc.is_finished() || !verdicts.is_empty()).await;
    let verdict = verdicts.try_recv().expect("the RPC is repeated");
    verdict.send(Ok(create_response("repeated"))).unwrap();
    assert_eq!(read_response(rpc).await, "repeated");
}

#[tokio::test]
async fn response_stream_stays_with_its_replica_and_is_never_repeated() {
    let mut fixture = Fixture::new().await;
    let rpc = fixture.spawn_rpc(READ_PATH, Body::empty());
    // The second is the hedge, after which no attempt remains to start.
    let _slow_exchange = fixture.wait_for_request().await;
    let (index, (_, response)) = fixture.wait_for_request().await;
    let (frames, body) = create_body();
    frames.send(Ok(Frame::data("first".into()))).unwrap();
    response.send(Response::new(body)).unwrap();
    let body = rpc.await.unwrap().unwrap().into_body();

    let server = fixture.servers.remove(index);
    server.shut_down(Duration::ZERO).await;
    drop(server);
    limit_duration(frames.closed()).await;
    start_server(&fixture.pair, index, service_fn(echo_body)).await;
    assert_eq!(read_body(body).await.unwrap_err().code(), Code::Unavailable);
    assert!(fixture.exchanges.is_empty());
}

#[tokio::test]
async fn channel_reaches_a_server_at_any_address_of_its_name() {
    let config = tframe::Config {
        tcp_only: true,
        ..Default::default()
    };
    let server = Transport::bind("127.0.0.1:0", &config).unwrap();
    tokio::spawn(server.serve(service_fn(echo_body)));
    let address = server.get_endpoint().get_info().address;
    // These sockets do not listen, so their ports refuse connections. A host may lack IPv6.
    let sockets = Vec::from_iter(["[::1]:0", "127.0.0.1:0"].into_iter().filter_map(|text| {
        let address: SocketAddr = text.parse().unwrap();
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        };
        socket.ok().filter(|socket| socket.bind(address).is_ok())
    }));
    let closed_addresses = sockets.iter().map(|socket| socket.local_addr().unwrap());
    let addresses = Vec::from_iter(closed_addresses.chain([address]));
    let channel = Channel::connect(&addresses[..], &config).unwrap();
    for length in [200_000, 400] {
        check_echo(&channel, length).await;
    }
    assert!(
        channel
            .get_transport()
            .get_endpoint()
            .get_info()
            .address
            .is_ipv4()
    );
}

#[tokio::test]
#[should_panic(expected = "replicas has another endpoint")]
async fn replicas_of_another_endpoint_are_refused() {
    let pair = Pair::new();
    let replicas = tframe::ReplicaSet::new(pair.server.get_endpoint(), []);
    pair.client.create_balanced_channel(replicas);
}
