//! What happens to an RPC in both directions of the proxy.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Method, Request, Response, StatusCode};
use http_body::{Body as _, Frame};
use tonic::body::Body;
use tonic::{Code, Status};

use super::metrics::{OpenRpc, RpcCounters};

/// What a local HTTP/2 peer may send on one stream that the other end has not read.
pub const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// HTTP/2's maximum, so that unread streams do not block the others of their connection.
pub const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
pub const MAX_FRAME_BYTES: u32 = 256 << 10;
/// Above tframe-tonic's limit, whose status is clearer than HTTP/2's reset.
pub const MAX_HEADER_LIST_BYTES: u32 = 128 << 10;

/// How long the refusal of a request that is not gRPC waits for the end of that request.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// Metadata with this prefix comes only from the proxy.
const OWN_PREFIX: &str = "tframe-";
/// The names under which other proxies state a client's identity, and which a backend may therefore trust.
const IDENTITY_NAMES: [&str; 4] = [
    "forwarded",
    "x-forwarded-for",
    "x-forwarded-client-cert",
    "x-real-ip",
];

fn strip_identity(metadata: &mut HeaderMap) {
    let is_identity = |name: &&http::HeaderName| {
        name.as_str().starts_with(OWN_PREFIX) || IDENTITY_NAMES.contains(&name.as_str())
    };
    for name in Vec::from_iter(metadata.keys().filter(is_identity).cloned()) {
        metadata.remove(name);
    }
}

/// A backend may serve other protocols on its port, which the proxy must not expose.
fn is_grpc(request: &Request<Body>) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    let suffix = content_type.and_then(|value| value.as_bytes().strip_prefix(b"application/grpc"));
    request.method() == Method::POST && matches!(suffix, Some([] | [b'+' | b';', ..]))
}

/// HTTP/2 resets a stream whose response ends before its request, and curl then reports that instead of the response.
async fn discard_body(mut body: Body) {
    let read_frames = async {
        while let Some(Ok(_)) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {}
    };
    _ = tokio::time::timeout(DISCARD_TIMEOUT, read_frames).await;
}

/// Checks `request`, passes it to `forward`, and counts the RPC. Every failure becomes a gRPC status.
pub async fn relay_rpc<F>(
    mut request: Request<Body>,
    counters: Arc<RpcCounters>,
    forward: impl FnOnce(Request<Body>) -> F,
) -> Response<Body>
where
    F: Future<Output = Result<Response<Body>, Status>>,
{
    let mut rpc = OpenRpc::new(counters);
    let response = if is_grpc(&request) {
        strip_identity(request.headers_mut());
        let result = forward(request.map(|body| Body::new(RequestBody(body)))).await;
        result.unwrap_or_else(Status::into_http)
    } else {
        discard_body(request.into_body()).await;
        let status = Status::invalid_argument(
            "the proxy passes only POST with content-type application/grpc",
        );
        let mut response = status.into_http();
        *response.status_mut() = StatusCode::UNSUPPORTED_MEDIA_TYPE;
        response
    };
    rpc.record_status(response.headers());
    if response.headers().contains_key(Status::GRPC_STATUS) {
        // HTTP/2 must end the stream with a head that has the status.
        return response.map(|_| Body::empty());
    }
    response.map(|body| Body::new(ResponseBody { body, rpc }))
}

/// Strips the identity metadata of trailers, which some servers merge into a request's metadata.
struct RequestBody(Body);

impl http_body::Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Pin::new(&mut self.0)
            .poll_frame(context)
            .map_ok(|mut frame| {
                frame.trailers_mut().map(strip_identity);
                frame
            })
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }
}

/// Ends with a status in place of an error, which HTTP/2 would turn into a reset without a text.
struct ResponseBody {
    body: Body,
    rpc: OpenRpc,
}

impl http_body::Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = match ready!(Pin::new(&mut self.body).poll_frame(context)) {
            None => return Poll::Ready(None),
            Some(Ok(frame)) => frame,
            Some(Err(status)) => {
                self.body = Body::empty();
                let mut trailers = HeaderMap::new();
                convert_connection_error(status).add_header(&mut trailers)?;
                Frame::trailers(trailers)
            }
        };
        frame
            .trailers_ref()
            .inspect(|trailers| self.rpc.record_status(trailers));
        Poll::Ready(Some(Ok(frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

/// tonic gives the loss of an HTTP/2 connection the code `UNKNOWN`, and gRPC specifies `UNAVAILABLE`.
pub fn convert_connection_error(status: Status) -> Status {
    match status.code() {
        Code::Unknown => Status::unavailable(format!(
            "the backend's connection failed: {}",
            status.message()
        )),
        _ => status,
    }
}
