//! Joins the head of a local HTTP/2 message with the start of its body.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body::{Body as _, Frame};
use tonic::Status;
use tonic::body::Body;

/// HTTP/2 does not say whether more follows at once. Only the start of a stream waits this long.
const PREFETCH_TIMEOUT: Duration = Duration::from_millis(1);
/// A unary body has one message, and then its trailers or its end.
const MAX_PREFETCH_COUNT: usize = 2;

type FrameResult = Option<Result<Frame<Bytes>, Status>>;

struct PrefetchedBody {
    results: VecDeque<FrameResult>,
    rest: Body,
}

impl http_body::Body for PrefetchedBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<FrameResult> {
        match self.results.pop_front() {
            Some(result) => Poll::Ready(result),
            None => Pin::new(&mut self.rest).poll_frame(context),
        }
    }
}

/// Waits briefly for the first frames of `body`. Programs often write the parts of a unary RPC separately,
/// and the RPC would then take a stream and a second round trip instead of one call.
pub async fn prefetch_body(body: &mut Body) {
    let mut results = VecDeque::new();
    let read_frames = async {
        while results.len() < MAX_PREFETCH_COUNT
            && matches!(results.back(), None | Some(Some(Ok(_))))
        {
            results.push_back(poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await);
        }
    };
    _ = tokio::time::timeout(PREFETCH_TIMEOUT, read_frames).await;
    let rest = std::mem::take(body);
    *body = Body::new(PrefetchedBody { results, rest });
}
