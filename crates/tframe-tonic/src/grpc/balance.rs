//! The attempts of an RPC at the replicas of a `ReplicaSet`. See `journal/replica-set.md`.

use std::net::SocketAddr;
use std::sync::Arc;

use tframe::{AttemptError, Delivery, Failure, FailureReason, ReplicaSet};
use tokio::time::Instant;
use tonic::Code;

use super::body::BodySource;
use super::client::{
    Answer, compute_call_timeout, continue_on_stream, decode_answer, wait_for_head,
};
use crate::StreamError;
use crate::open::{OpeningCall, OpeningMessage};
use crate::transport::Shared;
use crate::wire::OpenKind;

/// The outcome of an attempt that counts against its replica. The last one is the RPC's.
enum FailedAttempt {
    Error(StreamError),
    /// A server that fails at once would otherwise attract the load, as the fastest.
    Unavailable(Box<(Answer, SocketAddr)>),
}

impl From<Failure> for FailedAttempt {
    fn from(failure: Failure) -> Self {
        Self::Error(StreamError::CallFailed(failure))
    }
}

impl From<StreamError> for FailedAttempt {
    fn from(error: StreamError) -> Self {
        Self::Error(error)
    }
}

impl AttemptError for FailedAttempt {
    fn get_failure(&self) -> Failure {
        let (reason, delivery) = match *self {
            Self::Error(StreamError::CallFailed(failure)) => return failure,
            Self::Error(StreamError::Draining) => (FailureReason::Unreachable, Delivery::No),
            Self::Error(StreamError::Overloaded | StreamError::TooManyStreams) => {
                (FailureReason::Backpressure, Delivery::No)
            }
            Self::Error(error) if error.is_undelivered() => (FailureReason::Rejected, Delivery::No),
            Self::Error(StreamError::DeadlineExceeded) => (FailureReason::Cancelled, Delivery::Yes),
            Self::Error(_) | Self::Unavailable(_) => (FailureReason::ReplyFailed, Delivery::Yes),
        };
        Failure { reason, delivery }
    }
}

/// Returns the response of a replica at its head. `source` is the rest of a request that `message` does not hold.
pub async fn open_balanced_rpc(
    shared: &Arc<Shared>,
    replicas: &ReplicaSet,
    mut message: OpeningMessage,
    source: Option<Box<BodySource>>,
    deadline: Option<Instant>,
) -> Result<Answer, StreamError> {
    let mut may_repeat = true;
    loop {
        let replicas = replicas.with_timeout(compute_call_timeout(shared, deadline));
        let (stream, address) = match run_attempts(shared, &replicas, &message, deadline).await? {
            (Answer::Accepted(stream), address) => (stream, address),
            (answer, _) => return Ok(answer),
        };
        let record_outcome = |answer: &Answer| {
            if is_unavailable(answer) {
                replicas.record_failure(address);
            }
        };
        if source.is_some() {
            drop(message);
            let response = Box::pin(continue_on_stream(stream, source, deadline)).await;
            return Ok(Answer::Response(response)).inspect(record_outcome);
        }
        // The request is kept, because a replica can still refuse it while it waits for its backend.
        let result = Box::pin(wait_for_head(stream, deadline)).await;
        let is_refused = result.as_ref().is_err_and(StreamError::is_undelivered);
        let answer = Answer::Response(result.unwrap_or_else(|error| Err(error.into())));
        record_outcome(&answer);
        if !(is_refused && std::mem::take(&mut may_repeat)) {
            return Ok(answer);
        }
        message = message.copy_with_new_key(&shared.openings);
    }
}

/// An attempt ends with the reply to its opening call, so a long poll does not make its replica look slow. Only
/// an idempotent RPC with a complete request is hedged after that, and its attempt lasts until the head.
async fn run_attempts(
    shared: &Arc<Shared>,
    replicas: &ReplicaSet,
    message: &OpeningMessage,
    deadline: Option<Instant>,
) -> Result<(Answer, SocketAddr), StreamError> {
    let waits_for_head = replicas.is_idempotent() && message.kind == OpenKind::CompleteRpc;
    let mut is_first = true;
    let result = replicas.run_attempts(|endpoint, address| {
        let message = match std::mem::take(&mut is_first) {
            true => message.clone(),
            false => message.copy_with_new_key(&shared.openings),
        };
        async move {
            let call = OpeningCall::begin(shared, &endpoint, address.into(), &message).await?;
            let answer = match decode_answer(call.await?, message.kind, deadline)? {
                Answer::Accepted(stream) if waits_for_head => {
                    // `endpoint` is fail-fast if there is another replica.
                    let link = stream.sender.get_link().clone();
                    let wait = async {
                        tokio::select! {
                            biased;
                            result = wait_for_head(stream, deadline) => result,
                            error = link.wait_for_silence(&endpoint) => Err(error),
                        }
                    };
                    Answer::Response(Box::pin(wait).await?)
                }
                answer => answer,
            };
            match is_unavailable(&answer) {
                true => Err(FailedAttempt::Unavailable((answer, address).into())),
                false => Ok((answer, address)),
            }
        }
    });
    match result.await {
        Ok(answer) => Ok(answer),
        Err(FailedAttempt::Unavailable(answer)) => Ok(*answer),
        Err(FailedAttempt::Error(error)) => Err(error),
    }
}

/// Returns whether the response is only the status `UNAVAILABLE`, or an HTTP status that gRPC maps to it.
fn is_unavailable(answer: &Answer) -> bool {
    let response = match answer {
        Answer::Response(Ok(response)) => response,
        Answer::Response(Err(status)) => return status.code() == Code::Unavailable,
        Answer::Accepted(_) => return false,
    };
    match response.headers().get(tonic::Status::GRPC_STATUS) {
        Some(value) => Code::from_bytes(value.as_bytes()) == Code::Unavailable,
        None => matches!(response.status().as_u16(), 429 | 502..=504),
    }
}
