//! Calls to interchangeable servers. See `journal/replica-set.md`.

mod discovery;
mod load;

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, Either, FutureExt, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tframe_proto::{Delivery, FailureReason, Nanos};
use tower::retry::budget::{Budget, TpsBudget};
use tower_service::Service;

use self::load::{Attempt, LoadTable};
use crate::{Endpoint, Failure, Reply, read_clock};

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
/// [idempotent](Self::with_idempotent_calls). It tries each replica at most once, and does not wait for one
/// that is starting. Clones share the replicas. The futures work on any executor.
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
            endpoint: endpoint.with_fail_fast(),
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

    /// Returns a clone for requests that several replicas may execute. Its calls are repeated after any
    /// failure of a replica, and a call that takes unusually long is also sent to another.
    pub fn with_idempotent_calls(&self) -> Self {
        Self {
            is_idempotent: true,
            ..self.clone()
        }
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

    /// Like [`call`](Self::call), for a layer that makes each attempt itself.
    ///
    /// `start_attempt` gets a replica's address, and a fail-fast handle with the remaining timeout, by which its
    /// future must complete. The futures of the other attempts are dropped when one succeeds.
    pub async fn run_attempts<T, F>(
        &self,
        mut start_attempt: impl FnMut(Endpoint, SocketAddr) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let Shared {
            table,
            retry_budget,
            hedge_budget,
        } = &*self.shared;
        let deadline = read_clock() + self.endpoint.get_timeout_ns();
        let mut failure = Failure {
            reason: FailureReason::Unreachable,
            delivery: Delivery::No,
        };
        let (mut attempts, mut tried_addresses) = (FuturesUnordered::new(), Vec::new());
        retry_budget.deposit();
        hedge_budget.deposit();
        // The budget of the next attempt, which the first does not need.
        let mut budget: Option<&TpsBudget> = None;
        let mut may_start = true;
        loop {
            let (now, mut hedge_at) = (read_clock(), Nanos::MAX);
            if may_start
                && let Some(attempt) = Attempt::begin(table, now, &tried_addresses, || {
                    budget.is_none_or(|budget| now < deadline && budget.withdraw())
                })
            {
                tried_addresses.push(attempt.address);
                if self.is_idempotent {
                    hedge_at = now + attempt.hedge_delay_ns;
                }
                let timeout = Duration::from_nanos(deadline.saturating_sub(now));
                let future = start_attempt(self.endpoint.with_timeout(timeout), attempt.address);
                attempts.push(future.inspect(|result| attempt.finish(result.is_ok())));
            }
            let hedge_timer = pin!(async {
                match hedge_at {
                    Nanos::MAX => std::future::pending().await,
                    _ => self.endpoint.sleep_until(hedge_at).await,
                }
            });
            match select(attempts.next(), hedge_timer).await {
                Either::Left((None, _)) => return Err(failure),
                Either::Left((Some(Ok(value)), _)) => return Ok(value),
                Either::Left((Some(Err(latest)), _)) => {
                    (may_start, budget) = (self.may_repeat(latest), Some(retry_budget));
                    failure = combine_failures(failure, latest);
                }
                Either::Right(_) => (may_start, budget) = (true, Some(hedge_budget)),
            }
        }
    }

    fn may_repeat(&self, failure: Failure) -> bool {
        use FailureReason::{Cancelled, Closed, Superseded, TooLarge};
        (self.is_idempotent || failure.delivery == Delivery::No)
            && !matches!(failure.reason, Cancelled | Closed | Superseded | TooLarge)
    }
}

/// Returns the failure that came closest to a delivery, or else the later one.
fn combine_failures(earlier: Failure, later: Failure) -> Failure {
    std::cmp::max_by_key(earlier, later, |failure| match failure.delivery {
        Delivery::No => 0,
        Delivery::Unknown => 1,
        Delivery::Yes => 2,
    })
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
