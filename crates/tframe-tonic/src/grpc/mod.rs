//! gRPC's HTTP messages on opening calls and streams.

mod addresses;
mod balance;
mod body;
mod channel;
mod client;
mod encoding;
mod head;
mod loan;
mod method;
mod server;
mod service;
mod timeout;

use std::sync::Arc;

use tframe::{Delivery, FailureReason};
use tonic::{Code, Status};

pub use self::channel::{Channel, ResponseFuture, Target};
pub use self::client::UploadHandle;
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
            | StreamError::BackendRefused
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
