//! The attempts of an RPC at the replicas of a `ReplicaSet`. See `journal/replica-set.md`.

use std::sync::Arc;

use tframe::{AttemptError, Delivery, Failure, FailureReason, ReplicaSet};
use tokio::time::Instant;
use tonic::Code;

use super::client::{Answer, compute_call_timeout, decode_answer, wait_for_head};
use crate::StreamError;
use crate::open::{OpeningCall, OpeningMessage};
use crate::transport::Shared;
use crate::wire::OpenKind;

/// The outcome of an attempt that counts against its replica. The last one is the RPC's.
enum FailedAttempt {
    Error(StreamError),
    /// A server that fails at once would otherwise attract the load, as the fastest.
    Unavailable(Box<Answer>),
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

/// Returns the first answer of a replica.
pub async fn open_balanced_rpc(
    shared: &Arc<Shared>,
    replicas: &ReplicaSet,
    message: OpeningMessage,
    deadline: Option<Instant>,
) -> Result<Answer, StreamError> {
    let run_round = async |message: &OpeningMessage| {
        let replicas = replicas.with_timeout(compute_call_timeout(shared, deadline));
        run_attempts(shared, &replicas, message, deadline).await
    };
    match run_round(&message).await? {
        Answer::Accepted(stream) if message.kind == OpenKind::CompleteRpc => {
            match Box::pin(wait_for_head(stream, deadline)).await {
                // The replica has accepted the RPC while it was waiting for its backend, and then refused it.
                Err(error) if error.is_undelivered() => {
                    Box::pin(run_round(&message.copy_with_new_key(&shared.openings))).await
                }
                result => result.map(Answer::Response),
            }
        }
        answer => Ok(answer),
    }
}

/// An attempt ends with the reply to its opening call, so a long poll does not make its replica look slow. Only
/// an idempotent RPC with a complete request is hedged after that, and its attempt lasts until the head.
async fn run_attempts(
    shared: &Arc<Shared>,
    replicas: &ReplicaSet,
    message: &OpeningMessage,
    deadline: Option<Instant>,
) -> Result<Answer, StreamError> {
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
                true => Err(FailedAttempt::Unavailable(answer.into())),
                false => Ok(answer),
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
    let Answer::Response(Ok(response)) = answer else {
        return false;
    };
    match response.headers().get(tonic::Status::GRPC_STATUS) {
        Some(value) => Code::from_bytes(value.as_bytes()) == Code::Unavailable,
        None => matches!(response.status().as_u16(), 429 | 502..=504),
    }
}
