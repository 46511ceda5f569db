//! The attempts of an RPC at the replicas of a `ReplicaSet`. See `journal/replica-set.md`.

use std::sync::Arc;

use tframe::{AttemptError, Delivery, Failure, FailureReason, ReplicaSet};
use tokio::time::Instant;
use tonic::Code;

use super::client::{Answer, decode_answer, wait_for_head};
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
            Self::Error(error) if error.is_undelivered() => (FailureReason::Rejected, Delivery::No),
            Self::Error(StreamError::DeadlineExceeded) => (FailureReason::Cancelled, Delivery::Yes),
            Self::Error(_) | Self::Unavailable(_) => (FailureReason::ReplyFailed, Delivery::Yes),
        };
        Failure { reason, delivery }
    }
}

/// Returns the first answer of a replica.
///
/// An attempt ends with the reply to its opening call, so a long poll does not make its replica look slow. Only
/// an idempotent RPC with a complete request can be repeated after that, and its attempt lasts until the head.
pub async fn open_balanced_rpc(
    shared: &Arc<Shared>,
    replicas: &ReplicaSet,
    message: OpeningMessage,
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
                    Answer::Response(Box::pin(wait_for_head(stream, deadline)).await?)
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

/// Returns whether the response is only the status `UNAVAILABLE`.
fn is_unavailable(answer: &Answer) -> bool {
    matches!(answer, Answer::Response(Ok(response))
        if (response.headers().get(tonic::Status::GRPC_STATUS))
            .is_some_and(|value| Code::from_bytes(value.as_bytes()) == Code::Unavailable))
}
