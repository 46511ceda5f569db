//! The attempts of one call: its retries, its hedges, and its wait for a replica that has restarted.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, FutureExt, TryFutureExt, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use smallvec::SmallVec;
use tframe_proto::{Delivery, FailureReason, Nanos};
use tower::retry::budget::{Budget, TpsBudget};

use super::load::Attempt;
use super::{ReplicaSet, Shared};
use crate::{Endpoint, Failure, Receipt, read_clock};

/// How long a call waits for a replica after all have failed. A restart takes about 300 ms and a dial.
const PROBE_TIMEOUT_NS: Nanos = 2_000_000_000;

/// A refusal puts no load on a server, so a call's first attempts need no budget to follow one. Otherwise a short
/// outage of the caller would use up the retries of the next 10 s. The limit bounds the work of a call to a large set.
const MAX_UNBUDGETED_ATTEMPT_COUNT: usize = 16;

const REFUSAL: Failure = Failure {
    reason: FailureReason::Unreachable,
    delivery: Delivery::No,
};

const OVERLOAD: Failure = Failure {
    reason: FailureReason::Backpressure,
    delivery: Delivery::No,
};

/// The error of an attempt in [`ReplicaSet::run_attempts`].
pub trait AttemptError: From<Failure> {
    /// Returns the reason and the delivery, which decide whether the call is repeated.
    fn get_failure(&self) -> Failure;
}

impl AttemptError for Failure {
    fn get_failure(&self) -> Failure {
        *self
    }
}

/// Its drop cancels the probe, for which the drop of the endpoint would otherwise wait.
struct Probe(Receipt);

impl Drop for Probe {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

async fn wait_for_probe(mut probe: Probe) -> Result<(), Failure> {
    (&mut probe.0).await.map(drop)
}

/// The replicas that one call has used.
#[derive(Default)]
struct History {
    /// The next attempt excludes these.
    tried_addresses: SmallVec<[SocketAddr; 2]>,
    /// Those that have failed with `REFUSAL`, and whether each has answered a probe since.
    refusals: Vec<(SocketAddr, bool)>,
}

impl History {
    fn add_refusal(&mut self, address: SocketAddr) {
        if self.refusals.iter().all(|entry| entry.0 != address) {
            self.refusals.push((address, false));
        }
    }

    /// Probes the replicas that were unreachable, and makes the first that answers eligible for one more
    /// attempt. Returns whether one has answered.
    ///
    /// A fail-fast attempt fails on the outcome of the last dial, although the replica may have restarted
    /// since. A second attempt that waits would instead stay with a replica that is cut off.
    async fn readmit_replica(&mut self, endpoint: &Endpoint, deadline: Nanos) -> bool {
        let timeout_ns = deadline.saturating_sub(read_clock()).min(PROBE_TIMEOUT_NS);
        let endpoint = endpoint.with_timeout(Duration::from_nanos(timeout_ns));
        let mut probes = FuturesUnordered::from_iter(
            (self.refusals.iter_mut())
                .filter(|(_, is_readmitted)| !is_readmitted)
                .filter_map(|entry| {
                    Some(wait_for_probe(Probe(endpoint.probe(entry.0).ok()?)).map_ok(|()| entry))
                }),
        );
        while let Some(outcome) = probes.next().await {
            if let Ok((address, is_readmitted)) = outcome {
                *is_readmitted = true;
                self.tried_addresses.retain(|other| other != address);
                return true;
            }
        }
        false
    }
}

impl ReplicaSet {
    /// Like [`call`](Self::call), for a layer that makes each attempt itself.
    ///
    /// `start_attempt` gets a replica's address, and a handle with the remaining timeout, which is fail-fast if
    /// the set has several replicas. The futures of the other attempts are dropped when one succeeds. The error is that of the attempt which came
    /// closest to a delivery.
    pub async fn run_attempts<T, E: AttemptError, F>(
        &self,
        mut start_attempt: impl FnMut(Endpoint, SocketAddr) -> F,
    ) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        let Shared {
            table,
            retry_budget,
            hedge_budget,
        } = &*self.shared;
        let deadline = read_clock().saturating_add(self.endpoint.get_timeout_ns());
        let (mut attempts, mut history) = (FuturesUnordered::new(), History::default());
        let mut error: Option<E> = None;
        retry_budget.deposit();
        if self.is_idempotent {
            hedge_budget.deposit();
        }
        // The budget of the next attempt, if it needs one.
        let mut budget: Option<&TpsBudget> = None;
        let mut may_start = true;
        loop {
            let (now, mut hedge_at) = (read_clock(), None);
            if may_start
                && let Some(attempt) = Attempt::begin(
                    table,
                    now,
                    &history.tried_addresses,
                    self.is_idempotent,
                    || {
                        may_start = (now < deadline || (error.is_none() && attempts.is_empty()))
                            && budget.is_none_or(Budget::withdraw);
                        may_start
                    },
                )
            {
                let address = attempt.address;
                history.tried_addresses.push(address);
                hedge_at = self.is_idempotent.then_some(now + attempt.hedge_delay_ns);
                let timeout = Duration::from_nanos(deadline.saturating_sub(now));
                let mut endpoint = self.endpoint.with_timeout(timeout);
                if attempt.has_alternative {
                    endpoint = endpoint.with_fail_fast();
                }
                attempts.push(start_attempt(endpoint, address).map(move |result| {
                    attempt.finish(result.is_ok());
                    (address, result)
                }));
            }
            let hedge_timer = pin!(async {
                match hedge_at {
                    Some(time) => self.endpoint.sleep_until(time).await,
                    None => std::future::pending().await,
                }
            });
            match select(attempts.next(), hedge_timer).await {
                Either::Left((Some((_, Ok(value))), _)) => return Ok(value),
                Either::Left((Some((address, Err(latest))), _)) => {
                    let failure = latest.get_failure();
                    if failure == REFUSAL {
                        history.add_refusal(address);
                    }
                    let needs_budget = failure != REFUSAL
                        || history.tried_addresses.len() >= MAX_UNBUDGETED_ATTEMPT_COUNT;
                    (may_start, budget) = (
                        self.may_repeat(failure),
                        needs_budget.then_some(retry_budget),
                    );
                    error = (error.into_iter().chain([latest])).max_by_key(rank_delivery);
                }
                Either::Right(_) => (may_start, budget) = (true, Some(hedge_budget)),
                Either::Left((None, _)) => {
                    // An overloaded caller must learn that at once, and not wait for a replica that is down.
                    if !may_start
                        || (error.as_ref()).is_some_and(|error| error.get_failure() == OVERLOAD)
                        || !history.readmit_replica(&self.endpoint, deadline).await
                    {
                        return Err(error.unwrap_or_else(|| REFUSAL.into()));
                    }
                }
            }
        }
    }

    /// Avoids the replica at `address` as after a failed attempt. It is for a layer whose attempts in
    /// [`run_attempts`](Self::run_attempts) succeed before their work has an outcome.
    pub fn record_failure(&self, address: SocketAddr) {
        self.shared.table.lock().add_failure(read_clock(), address);
    }

    fn may_repeat(&self, failure: Failure) -> bool {
        use FailureReason::{Cancelled, Closed, Superseded, TooLarge};
        (self.is_idempotent || failure.delivery == Delivery::No)
            && !matches!(failure.reason, Cancelled | Closed | Superseded | TooLarge)
    }
}

/// Orders errors by how close their attempts came to a delivery.
fn rank_delivery(error: &impl AttemptError) -> u8 {
    let failure = error.get_failure();
    match failure.delivery {
        Delivery::No if failure == REFUSAL => 0,
        Delivery::No => 1,
        Delivery::Unknown => 2,
        Delivery::Yes => 3,
    }
}
