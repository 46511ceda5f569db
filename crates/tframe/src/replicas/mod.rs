//! Calls to interchangeable servers. See `journal/replica-set.md`.

mod attempts;
mod discovery;
mod load;

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tower::retry::budget::TpsBudget;
use tower_service::Service;

pub use self::attempts::AttemptError;
use self::load::LoadTable;
use crate::{Endpoint, Failure, Reply};

/// Retries and hedges are each limited to a share of the calls within this time, plus a minimum rate.
const BUDGET_WINDOW: Duration = Duration::from_secs(10);
const RETRY_RATIO: f32 = 0.2;
const MIN_RETRIES_PER_SECOND: u32 = 100;
const HEDGE_RATIO: f32 = 0.04;
const MIN_HEDGES_PER_SECOND: u32 = 1;

#[derive(Debug)]
struct Shared {
    table: Mutex<LoadTable>,
    retry_budget: TpsBudget,
    hedge_budget: TpsBudget,
}

/// Balances calls over replicas by their load, and avoids those that are down, draining or slow.
///
/// A call is repeated at another replica only if it was certainly not delivered, unless it is
/// [idempotent](Self::with_idempotent_calls). It passes a replica that is known to be down, starting or draining.
/// Only when all have failed does it wait for those, for at most 2 s. Clones share the replicas. The futures
/// work on any executor.
///
/// ```
/// use tframe::{Config, Endpoint, ReplicaSet, block_on};
///
/// let config = Config { tcp_only: true, ..Config::default() };
/// let server = Endpoint::bind("127.0.0.1:0", &config)?;
/// let stopped_address = Endpoint::bind("127.0.0.1:0", &config)?.get_info().address;
/// let client = Endpoint::bind("127.0.0.1:0", &config)?;
/// let replicas = ReplicaSet::new(&client, [stopped_address, server.get_info().address]);
///
/// std::thread::spawn(move || server.reply(&server.recv_blocking().unwrap(), b"pong"));
/// assert_eq!(block_on(replicas.call("ping".into()))?.data, "pong");
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, Debug)]
pub struct ReplicaSet {
    endpoint: Endpoint,
    shared: Arc<Shared>,
    is_idempotent: bool,
}

impl ReplicaSet {
    /// Returns the set of `addresses`, and connects to them. Its calls have the timeout of `endpoint`.
    pub fn new(endpoint: &Endpoint, addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        let shared = Shared {
            table: Mutex::default(),
            retry_budget: TpsBudget::new(BUDGET_WINDOW, MIN_RETRIES_PER_SECOND, RETRY_RATIO),
            hedge_budget: TpsBudget::new(BUDGET_WINDOW, MIN_HEDGES_PER_SECOND, HEDGE_RATIO),
        };
        let replicas = Self {
            endpoint: endpoint.clone(),
            shared: shared.into(),
            is_idempotent: false,
        };
        replicas.set_addresses(addresses);
        replicas
    }

    /// Replaces the replicas, and connects to the new ones. Open calls to removed ones continue.
    pub fn set_addresses(&self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let addresses = Vec::from_iter(addresses);
        let new_addresses = self.shared.table.lock().set_addresses(addresses);
        for address in new_addresses {
            self.endpoint.connect(address);
        }
    }

    /// Returns the current replicas, in ascending order.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.shared.table.lock().list_addresses()
    }

    /// Returns a clone whose calls fail after `timeout`, which covers all their attempts.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            endpoint: self.endpoint.with_timeout(timeout),
            ..self.clone()
        }
    }

    /// Returns a clone whose calls fail at once if every replica is known to be down, starting or draining.
    pub fn with_fail_fast(&self) -> Self {
        Self {
            endpoint: self.endpoint.with_fail_fast(),
            ..self.clone()
        }
    }

    /// Returns a clone for requests that several replicas may execute. Its calls are repeated after any
    /// failure of a replica, and a call that takes unusually long is also sent to another.
    pub fn with_idempotent_calls(&self) -> Self {
        Self {
            is_idempotent: true,
            ..self.clone()
        }
    }

    /// Returns whether this clone is from [`with_idempotent_calls`](Self::with_idempotent_calls).
    pub fn is_idempotent(&self) -> bool {
        self.is_idempotent
    }

    /// Returns the endpoint that makes the calls.
    pub fn get_endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Calls a replica. [`Reply::get_peer`] addresses the one that has answered.
    ///
    /// The delivery of a failure covers all attempts. An empty set fails as `Unreachable`.
    pub async fn call(&self, request: Bytes) -> Result<Reply, Failure> {
        let request = &request;
        self.run_attempts(|endpoint, address| async move {
            endpoint.call(address, request)?.with_replier().await
        })
        .await
    }
}

/// It is always ready. A call fails as `Backpressure` if the queues to all replicas are full.
impl Service<Bytes> for ReplicaSet {
    type Response = Bytes;
    type Error = Failure;
    type Future = BoxFuture<'static, Result<Bytes, Failure>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Bytes) -> Self::Future {
        let replicas = self.clone();
        async move { Ok(Self::call(&replicas, request).await?.data) }.boxed()
    }
}
