//! Why a stream could not be opened, or ended early.

use tframe::{Delivery, Failure, FailureReason};

/// Why a stream or an RPC could not be opened, or ended early.
///
/// It is also the [`source`](std::error::Error::source) of each [`tonic::Status`] that the transport
/// creates in this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum StreamError {
    /// The other end was dropped before the stream had finished.
    #[error("the stream was cancelled")]
    Cancelled,
    /// The RPC's deadline passed.
    #[error("the deadline passed")]
    DeadlineExceeded,
    /// The peer has no service for this kind of request.
    #[error("the peer is not serving")]
    NotServing,
    /// The peer passes its RPCs to a backend, which it cannot reach. A service refuses an RPC by returning this
    /// from `poll_ready`.
    #[error("the peer cannot connect to its backend")]
    BackendUnreachable,
    /// The peer's backend has refused the RPC without processing it, as HTTP/2's `REFUSED_STREAM` and `GOAWAY` do.
    /// A service refuses an RPC after `call` by returning this from its future.
    #[error("the peer's backend has refused the RPC")]
    BackendRefused,
    /// The peer is shutting down.
    #[error("the peer is draining")]
    Draining,
    /// The peer already has [`MAX_STREAMS_PER_PEER`](crate::MAX_STREAMS_PER_PEER) streams from this endpoint.
    #[error(
        "the peer has reached its limit of {} streams from this endpoint",
        crate::MAX_STREAMS_PER_PEER
    )]
    TooManyStreams,
    /// The peer's handlers have too many unread requests, so it refused this one.
    #[error("the peer has reached its limit of unread requests")]
    Overloaded,
    /// The peer's handlers have too many unread requests, so it discarded the rest of this stream.
    #[error(
        "the peer has reached its limit of unread requests, and discarded the rest of this one"
    )]
    Shed,
    /// A message did not follow the wire format, or exceeded the flow-control window.
    #[error("a message violated the stream protocol; both endpoints must use tframe-tonic")]
    Malformed,
    /// A message exceeded the receiver's limit, or a frame exceeded an endpoint's `max_message_bytes`.
    #[error("a message exceeded the receiver's limit, or an endpoint's max_message_bytes")]
    TooLarge,
    /// The peer does not know the stream: it has restarted, or has timed out waiting for this endpoint.
    #[error("the peer has restarted or discarded the stream")]
    Discarded,
    /// The peer has gone, has restarted or is silent, or this endpoint has closed.
    #[error("the connection to the peer was lost: {0}")]
    PeerLost(FailureReason),
    /// The opening call failed.
    #[error("the call failed: {} (delivery: {})", .0.reason, .0.delivery.as_str())]
    CallFailed(Failure),
}

impl StreamError {
    /// Returns whether the peer's handler has certainly not run, so that a retry is safe.
    pub fn is_undelivered(&self) -> bool {
        match self {
            Self::NotServing
            | Self::BackendUnreachable
            | Self::BackendRefused
            | Self::Draining
            | Self::TooManyStreams
            | Self::Overloaded => true,
            Self::CallFailed(failure) => failure.delivery == Delivery::No,
            _ => false,
        }
    }
}
