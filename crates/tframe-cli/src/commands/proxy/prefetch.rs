//! Joins the head of a local HTTP/2 message with the start of its body.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body as _, Frame};
use tonic::Status;
use tonic::body::Body;

/// HTTP/2 does not say whether a message follows a head at once. Only a stream that opens without one
/// waits this long.
const FIRST_FRAME_TIMEOUT: Duration = Duration::from_millis(1);

type FrameResult = Option<Result<Frame<Bytes>, Status>>;

struct PrefetchedBody {
    first_result: Option<FrameResult>,
    rest: Body,
}

impl http_body::Body for PrefetchedBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<FrameResult> {
        match self.first_result.take() {
            Some(result) => Poll::Ready(result),
            None => Pin::new(&mut self.rest).poll_frame(context),
        }
    }
}

/// Waits briefly for the first frame of `body`. Programs often write a unary RPC's head and message
/// separately, and the RPC would then take a stream and a second round trip instead of one call.
pub async fn prefetch_body(body: &mut Body) {
    let first_frame = poll_fn(|context| Pin::new(&mut *body).poll_frame(context));
    if let Ok(result) = tokio::time::timeout(FIRST_FRAME_TIMEOUT, first_frame).await {
        *body = Body::new(PrefetchedBody {
            first_result: Some(result),
            rest: std::mem::take(body),
        });
    }
}
