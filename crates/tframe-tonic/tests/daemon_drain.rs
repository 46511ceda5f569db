//! RPCs to a server that is attached to a daemon, over kernel TCP on loopback.

use std::time::Duration;

use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use tframe::{Config, Endpoint};
use tframe_daemon::Daemon;
use tframe_tonic::Transport;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tonic::Status;
use tonic::body::Body;
use tower::{ServiceExt, service_fn};

const ADDRESS: &str = "127.0.0.1:0";
/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns whether `condition` has held within `timeout`.
async fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() && Instant::now() < deadline {
        sleep(Duration::from_millis(2)).await;
    }
    condition()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "journal/bugs/daemon-drain-fails-slow-rpcs.md")]
async fn daemons_drain_waits_for_a_unary_rpc_that_has_moved_to_a_stream() {
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("socket");
    let embedded_config = Config {
        tcp_only: true,
        ..Config::default()
    };
    let mut daemon = Daemon::start(&socket_path, &embedded_config).unwrap();
    let attached_config = Config {
        daemon: Some(socket_path),
        ..Config::default()
    };
    let [client, server] = [embedded_config, attached_config]
        .map(|config| Transport::new(Endpoint::bind(ADDRESS, &config).unwrap()));
    let (sender, mut responders) = mpsc::unbounded_channel();
    tokio::spawn(server.serve(service_fn(move |_| {
        let (responder, response) = oneshot::channel::<Response<Body>>();
        _ = sender.send(responder);
        response
    })));
    let channel = client.create_channel(server.get_endpoint().get_info().address);
    let rpc = tokio::spawn(async move {
        let response = channel.oneshot(Request::new(Body::empty())).await?;
        Ok::<_, Status>(response.into_body().collect().await?.to_bytes())
    });
    let responder = responders.recv().await.unwrap();
    assert!(wait_until(TIMEOUT, || client.get_stream_count() == 1).await);

    daemon.prepare_drain(TIMEOUT);
    assert!(wait_until(TIMEOUT, || daemon.is_drain_prepared()).await);
    daemon.begin_drain(TIMEOUT);
    assert!(
        !wait_until(Duration::from_secs(5), || !daemon.has_clients()).await,
        "the drain has ended beside an open RPC; see journal/bugs/daemon-drain-fails-slow-rpcs.md"
    );
    let response = Response::new(Body::new(Full::new("response".into())));
    responder.send(response).unwrap();
    assert_eq!(rpc.await.unwrap().unwrap(), "response");
}
