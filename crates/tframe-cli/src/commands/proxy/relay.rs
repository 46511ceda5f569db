//! What happens to an RPC in both directions of the proxy.

use std::error::Error;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_TYPE, TE};
use http::{HeaderMap, Method, Request, Response, StatusCode};
use http_body::Frame;
use tframe_tonic::{StreamError, UploadHandle};
use tokio::sync::Semaphore;
use tonic::body::Body;
use tonic::{Code, Status};

use super::messages::MessageBuffer;
use super::metrics::OpenRpc;
use super::prefetch::{read_frame, restore_frames};

/// What a local HTTP/2 peer may send on one stream that the other end has not read.
pub const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// HTTP/2's maximum, so that unread streams do not block the others of their connection.
pub const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
pub const MAX_FRAME_BYTES: u32 = 256 << 10;

/// The bytes of incomplete response messages that the process holds back.
static MESSAGE_BUDGET: Semaphore = Semaphore::const_new(256 << 20);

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

/// Fields about the connection, which HTTP/2 forbids, and one that a router may prefer to the authority.
const CONNECTION_NAMES: [&str; 6] = [
    "connection",
    "host",
    "keep-alive",
    "proxy-connection",
    "transfer-encoding",
    "upgrade",
];

fn strip_reserved_fields(metadata: &mut HeaderMap) {
    let reserved_names = metadata.iter().filter_map(|(name, value)| {
        let text = name.as_str();
        let is_reserved = text.starts_with(OWN_PREFIX)
            || IDENTITY_NAMES.contains(&text)
            || CONNECTION_NAMES.contains(&text)
            || (name == TE && value != "trailers");
        is_reserved.then(|| name.clone())
    });
    for name in Vec::from_iter(reserved_names) {
        metadata.remove(name);
    }
}

/// A backend may serve other protocols on its port, which the proxy must not expose. It may use any of several values.
fn is_grpc(request: &Request<Body>) -> bool {
    let is_grpc_type = |value: &http::HeaderValue| {
        let suffix = value.as_bytes().strip_prefix(b"application/grpc");
        matches!(suffix, Some([] | [b'+' | b';', ..]))
    };
    let headers = request.headers();
    request.method() == Method::POST
        && headers.contains_key(CONTENT_TYPE)
        && headers.get_all(CONTENT_TYPE).iter().all(is_grpc_type)
}

/// HTTP/2 resets a stream whose response ends before its request, and curl then reports that instead of the response.
async fn discard_body(mut body: Body) {
    let read_frames = async { while let Some(Ok(_)) = read_frame(&mut body).await {} };
    _ = tokio::time::timeout(DISCARD_TIMEOUT, read_frames).await;
}

/// Returns whether `response` is only a head with a status. If more follows, that status is not final, and is removed.
async fn check_trailers_only(response: &mut Response<Body>) -> bool {
    if !response.headers().contains_key(Status::GRPC_STATUS) {
        return false;
    }
    while let Some(result) = read_frame(response.body_mut()).await {
        if !matches!(&result, Ok(frame) if frame.data_ref().is_some_and(Bytes::is_empty)) {
            restore_frames(response.body_mut(), [Some(result)].into());
            for name in [
                Status::GRPC_STATUS,
                Status::GRPC_MESSAGE,
                Status::GRPC_STATUS_DETAILS,
            ] {
                response.headers_mut().remove(name);
            }
            return false;
        }
    }
    true
}

/// Checks `request`, passes it to `forward`, and counts the RPC. Every failure becomes a gRPC status, except
/// `StreamError::BackendRefused`, which tells the client that it may repeat the RPC.
pub async fn relay_rpc<F>(
    mut request: Request<Body>,
    mut rpc: OpenRpc,
    forward: impl FnOnce(Request<Body>) -> F,
) -> Result<Response<Body>, StreamError>
where
    F: Future<Output = Result<Response<Body>, Status>>,
{
    let mut response = if is_grpc(&request) {
        strip_reserved_fields(request.headers_mut());
        match forward(request.map(|body| Body::new(RequestBody(body)))).await {
            Ok(response) => response,
            Err(status) => match status.source().and_then(|source| source.downcast_ref()) {
                Some(&error @ StreamError::BackendRefused) => {
                    rpc.set_code(status.code());
                    return Err(error);
                }
                _ => status.into_http(),
            },
        }
    } else {
        discard_body(request.into_body()).await;
        let status = Status::invalid_argument(
            "the proxy passes only POST with content-type application/grpc",
        );
        let mut response = status.into_http();
        *response.status_mut() = StatusCode::UNSUPPORTED_MEDIA_TYPE;
        response
    };
    let mut cancellation = CancelOnDrop(response.extensions_mut().remove());
    if check_trailers_only(&mut response).await {
        cancellation.0 = None;
        rpc.record_status(response.headers());
        // HTTP/2 must end the stream with a head that has the status.
        return Ok(response.map(|_| Body::empty()));
    }
    Ok(response.map(|body| {
        Body::new(ResponseBody {
            body: Some(body),
            messages: MessageBuffer::new(&MESSAGE_BUDGET),
            trailers: None,
            rpc,
            cancellation,
        })
    }))
}

/// The HTTP/2 server drops an unfinished response only if its client has cancelled or gone. The request's body shows
/// that only after its buffered data, which the backend must not get.
struct CancelOnDrop(Option<UploadHandle>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.as_ref().inspect(|upload| upload.cancel_rpc());
    }
}

/// Strips the reserved fields of trailers, which some servers merge into a request's metadata.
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
                frame.trailers_mut().map(strip_reserved_fields);
                frame
            })
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }
}

/// Ends with a status in place of an error, which HTTP/2 would turn into a reset without a text.
struct ResponseBody {
    /// `None` after its end.
    body: Option<Body>,
    messages: MessageBuffer,
    trailers: Option<HeaderMap>,
    rpc: OpenRpc,
    cancellation: CancelOnDrop,
}

impl ResponseBody {
    fn finish(&mut self, trailers: Option<HeaderMap>) {
        let status = (trailers.as_ref()).and_then(|trailers| trailers.get(Status::GRPC_STATUS));
        self.messages
            .finish(status.is_some_and(|value| Code::from_bytes(value.as_bytes()) != Code::Ok));
        trailers
            .as_ref()
            .inspect(|trailers| self.rpc.record_status(trailers));
        (self.body, self.trailers, self.cancellation.0) = (None, trailers, None);
    }
}

impl http_body::Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        loop {
            if let Some(data) = self.messages.pop_data() {
                return Poll::Ready(Some(Ok(Frame::data(data))));
            }
            let Some(body) = &mut self.body else {
                return Poll::Ready(self.trailers.take().map(Frame::trailers).map(Ok));
            };
            match ready!(Pin::new(body).poll_frame(context))
                .map(|result| result.map(Frame::into_data))
            {
                Some(Ok(Ok(data))) => self.messages.push_data(data),
                Some(Ok(Err(frame))) => self.finish(frame.into_trailers().ok()),
                Some(Err(status)) => {
                    let mut trailers = HeaderMap::new();
                    status.add_header(&mut trailers)?;
                    self.finish(Some(trailers));
                }
                None => self.finish(None),
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        self.messages.is_empty()
            && self.trailers.is_none()
            && self.body.as_ref().is_none_or(Body::is_end_stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the names that reach `forward`. Only a tframe peer can send these fields, which `h2` refuses.
    async fn list_forwarded_names(fields: &[(&str, &str)]) -> Vec<String> {
        let mut builder = Request::post("/test.Service/Method");
        for &(name, value) in fields {
            builder = builder.header(name, value);
        }
        let (request, mut names) = (builder.body(Body::empty()).unwrap(), Vec::new());
        let record_names = |request: Request<Body>| {
            names.extend(request.headers().keys().map(ToString::to_string));
            async { Ok(Response::default()) }
        };
        let rpc = OpenRpc::new(Default::default());
        relay_rpc(request, rpc, record_names).await.unwrap();
        names
    }

    #[tokio::test]
    async fn peer_cannot_change_what_the_backend_routes_by() {
        let content_type = ("content-type", "application/grpc");
        let fields = [
            content_type,
            ("connection", "content-type, tframe-peer-address"),
            ("host", "admin"),
            ("te", "gzip"),
            ("upgrade", "websocket"),
        ];
        assert_eq!(list_forwarded_names(&fields).await, ["content-type"]);
        let fields = [content_type, ("content-type", "application/json")];
        assert!(list_forwarded_names(&fields).await.is_empty());
    }
}
