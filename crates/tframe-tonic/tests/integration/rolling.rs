//! Rolling restarts of coordinators that pass each RPC on to a shard.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use http::Request;
use http_body_util::{BodyExt, Full};
use tframe_tonic::{Channel, Transport};
use tonic::body::Body;
use tower::{ServiceExt, service_fn};

use crate::rpcs::echo_body;
use crate::{Pair, TEST_TIMEOUT, create_data, limit_duration, wait_until};

const DEFAULT_ROLL_COUNT: usize = 6;

#[derive(Default)]
struct Progress {
    rpc_count: AtomicUsize,
    is_stopped: AtomicBool,
}

async fn start_coordinator(pair: &Pair, address: SocketAddr) -> Transport {
    let coordinator = pair.bind_transport(address).await;
    tokio::spawn(coordinator.serve(coordinator.create_channel(pair.address)));
    assert!(coordinator.get_endpoint().wait_until_ready().await);
    coordinator
}

/// Alternates between RPCs of one call and RPCs with a stream in each direction.
async fn repeat_rpcs(channel: Channel, progress: Arc<Progress>) {
    for length in [400, 200_000].into_iter().cycle() {
        if progress.is_stopped.load(Ordering::Relaxed) {
            return;
        }
        let seed = progress.rpc_count.fetch_add(1, Ordering::Relaxed);
        let data = create_data(seed as u64, length);
        let request = Request::new(Body::new(Full::new(data.clone())));
        let response = channel.clone().oneshot(request).await.unwrap();
        assert!(response.headers().is_empty(), "{:?}", response.headers());
        let body = response.collect().await.unwrap();
        assert_eq!(body.trailers(), None);
        assert!(body.to_bytes() == data);
    }
}

/// Set `ROLL_COUNT` for a longer run.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restarts_fail_no_rpc() {
    let roll_count =
        std::env::var("ROLL_COUNT").map_or(DEFAULT_ROLL_COUNT, |text| text.parse().unwrap());
    let pair = Pair::new();
    tokio::spawn(pair.server.serve(service_fn(echo_body)));
    let addresses = [3, 4].map(|host| SocketAddr::from(([192, 0, 2, host], 7000)));
    let mut coordinators = Vec::new();
    for address in addresses {
        coordinators.push(start_coordinator(&pair, address).await);
    }
    let progress = Arc::<Progress>::default();
    let channel = pair.create_balanced_channel(&addresses);
    let clients = [(); 4].map(|()| tokio::spawn(repeat_rpcs(channel.clone(), progress.clone())));
    for address in addresses.into_iter().cycle().take(roll_count) {
        let expected_count = progress.rpc_count.load(Ordering::Relaxed) + 50;
        wait_until(|| {
            assert!(
                !clients.iter().any(|client| client.is_finished()),
                "an RPC failed"
            );
            progress.rpc_count.load(Ordering::Relaxed) >= expected_count
        })
        .await;
        limit_duration(coordinators.remove(0).shut_down(2 * TEST_TIMEOUT)).await;
        coordinators.push(start_coordinator(&pair, address).await);
    }
    progress.is_stopped.store(true, Ordering::Relaxed);
    for client in clients {
        limit_duration(client).await.unwrap();
    }
}
