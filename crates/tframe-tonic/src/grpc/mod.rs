//! gRPC's HTTP messages on opening calls and streams.

mod balance;
mod body;
mod channel;
mod client;
mod encoding;
mod head;
mod method;
mod server;
mod service;

use std::sync::Arc;
use std::time::Duration;

use http::{HeaderMap, HeaderName};
use tframe::{Delivery, FailureReason};
use tonic::{Code, Status};

pub use self::channel::{Channel, ResponseFuture, Target};
pub use self::encoding::EncodingQueue;
pub use self::method::{MethodPattern, MethodPatternError};
use crate::StreamError;

impl From<StreamError> for Status {
    fn from(error: StreamError) -> Self {
        let code = match error {
            StreamError::Cancelled => Code::Cancelled,
            StreamError::DeadlineExceeded => Code::DeadlineExceeded,
            StreamError::TooManyStreams
            | StreamError::Overloaded
            | StreamError::Shed
            | StreamError::TooLarge => Code::ResourceExhausted,
            StreamError::Malformed => Code::Internal,
            StreamError::CallFailed(failure) => match (failure.reason, failure.delivery) {
                (FailureReason::TooLarge, _) | (FailureReason::Backpressure, Delivery::No) => {
                    Code::ResourceExhausted
                }
                _ => Code::Unavailable,
            },
            StreamError::NotServing
            | StreamError::BackendUnreachable
            | StreamError::Draining
            | StreamError::Discarded
            | StreamError::PeerLost(_) => Code::Unavailable,
        };
        create_status(code, error)
    }
}

fn create_status(code: Code, error: StreamError) -> Status {
    let mut status = Status::new(code, error.to_string());
    status.set_source(Arc::new(error));
    status
}

/// Returns whether the RPC that failed with `status` has certainly not reached a handler, so that a retry
/// is safe. It is false for every status that a server has sent.
pub fn is_undelivered(status: &Status) -> bool {
    let error = std::error::Error::source(status).and_then(|source| source.downcast_ref());
    error.is_some_and(StreamError::is_undelivered)
}

/// Returns the value of `grpc-timeout`: at most eight digits, and a unit.
fn parse_timeout(headers: &HeaderMap) -> Result<Option<Duration>, Status> {
    static NAME: HeaderName = HeaderName::from_static("grpc-timeout");
    let Some(value) = headers.get(&NAME) else {
        return Ok(None);
    };
    let parse_value = || {
        let (unit, digits) = value.as_bytes().split_last()?;
        let unit = match unit {
            b'n' => Duration::from_nanos(1),
            b'u' => Duration::from_micros(1),
            b'm' => Duration::from_millis(1),
            b'S' => Duration::from_secs(1),
            b'M' => Duration::from_secs(60),
            b'H' => Duration::from_secs(3600),
            _ => return None,
        };
        let is_valid = digits.len() <= 8 && digits.iter().all(u8::is_ascii_digit);
        let count: u32 = str::from_utf8(digits).ok()?.parse().ok()?;
        is_valid.then(|| unit * count)
    };
    match parse_value() {
        Some(timeout) => Ok(Some(timeout)),
        None => Err(Status::invalid_argument(format!(
            "grpc-timeout = {value:?} is not 1 to 8 digits and one of the units H, M, S, m, u and n"
        ))),
    }
}

/// Completes at `deadline`, and never without one.
async fn wait_for_deadline(deadline: Option<tokio::time::Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
