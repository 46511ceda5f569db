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

use super::messages::MessageScanner;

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

pub async fn read_frame(body: &mut Body) -> FrameResult {
    poll_fn(|context| Pin::new(&mut *body).poll_frame(context)).await
}

/// Makes `body` return `results` first.
pub fn restore_frames(body: &mut Body, results: VecDeque<FrameResult>) {
    let rest = std::mem::take(body);
    *body = Body::new(PrefetchedBody { results, rest });
}

fn has_ended(results: &VecDeque<FrameResult>) -> bool {
    matches!(results.back(), Some(None | Some(Err(_))))
}

/// Waits briefly for `count` further results.
async fn read_prompt_frames(body: &mut Body, results: &mut VecDeque<FrameResult>, count: usize) {
    let max_count = results.len() + count;
    let read_frames = async {
        while results.len() < max_count && !has_ended(results) {
            results.push_back(read_frame(body).await);
        }
    };
    _ = tokio::time::timeout(PREFETCH_TIMEOUT, read_frames).await;
}

/// Reads the rest of the first message, if that has begun and fits `max_bytes`.
async fn complete_first_message(
    body: &mut Body,
    results: &mut VecDeque<FrameResult>,
    max_bytes: usize,
) {
    let (mut scanner, mut length) = (MessageScanner::default(), 0);
    for index in 0.. {
        if index == results.len() {
            let missing_bytes = scanner.get_missing_bytes();
            if missing_bytes == 0 || length + missing_bytes > max_bytes {
                break;
            }
            results.push_back(read_frame(body).await);
        }
        match results[index]
            .as_ref()
            .and_then(|result| result.as_ref().ok()?.data_ref())
        {
            Some(data) if scanner.scan_data(data).is_none() => length += data.len(),
            _ => break,
        }
    }
}

/// Waits briefly for the first frames of `body`. Programs often write the parts of a unary RPC separately,
/// and the RPC would then take a stream and a second round trip instead of one call.
///
/// With `max_message_bytes`, it waits for a first message up to that length however long that takes, because only an
/// RPC whose request is complete can be repeated.
pub async fn prefetch_body(body: &mut Body, max_message_bytes: Option<usize>) {
    let mut results = VecDeque::new();
    read_prompt_frames(body, &mut results, MAX_PREFETCH_COUNT).await;
    if let Some(max_bytes) = max_message_bytes {
        complete_first_message(body, &mut results, max_bytes).await;
        if results.len() >= MAX_PREFETCH_COUNT {
            read_prompt_frames(body, &mut results, 1).await;
        }
    }
    restore_frames(body, results);
}
