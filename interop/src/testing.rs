//! The server of gRPC's interoperability test description.

use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, Either, TryFutureExt};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use tonic::body::Body;
use tonic::metadata::MetadataMap;
use tonic::server::NamedService;
use tonic::{Code, Request, Response, Status, Streaming};

use crate::proto::test_service_server::TestService;
use crate::proto::*;

pub const INITIAL_KEY: &str = "x-grpc-test-echo-initial";
pub const TRAILING_KEY: &str = "x-grpc-test-echo-trailing-bin";
/// Not in the description: the server returns this request metadata as the details of an echoed status.
pub const DETAILS_KEY: &str = "x-echo-details-bin";
/// Not in the description: the response of `EmptyCall` has the client's address under this key.
pub const ADDRESS_KEY: &str = "x-remote-address";

type Reply<T> = Result<Response<T>, Status>;
type Responses = BoxStream<'static, Result<StreamingOutputCallResponse, Status>>;

pub fn create_payload(length: usize) -> Option<Payload> {
    static ZEROS: [u8; 4096] = [0; 4096];
    let body = ZEROS
        .get(..length)
        .map_or_else(|| vec![0; length].into(), Bytes::from_static);
    Some(Payload { body })
}

pub fn get_length(payload: &Option<Payload>) -> usize {
    payload.as_ref().map_or(0, |payload| payload.body.len())
}

fn echo_status(status: Option<EchoStatus>, metadata: &MetadataMap) -> Result<(), Status> {
    let Some(status) = status.filter(|status| status.code != 0) else {
        return Ok(());
    };
    let details = metadata
        .get_bin(DETAILS_KEY)
        .and_then(|value| value.to_bytes().ok());
    Err(Status::with_details(
        Code::from_i32(status.code),
        status.message,
        details.unwrap_or_default(),
    ))
}

/// tonic shows whether an RPC is compressed, and not whether a message is.
fn check_compression(expected: Option<BoolValue>, metadata: &MetadataMap) -> Result<(), Status> {
    match expected.is_some_and(|flag| flag.value) && !metadata.contains_key("grpc-encoding") {
        true => Err(Status::invalid_argument(
            "expect_compressed is set, and the request is not compressed",
        )),
        false => Ok(()),
    }
}

fn create_responses(
    request: StreamingOutputCallRequest,
    metadata: &MetadataMap,
) -> Result<Responses, Status> {
    echo_status(request.response_status, metadata)?;
    let responses = stream::iter(request.response_parameters).then(async |parameters| {
        if parameters.interval_us > 0 {
            tokio::time::sleep(Duration::from_micros(parameters.interval_us as u64)).await;
        }
        let payload = create_payload(parameters.size as usize);
        Ok(StreamingOutputCallResponse { payload })
    });
    Ok(responses.boxed())
}

pub struct Service;

#[tonic::async_trait]
impl TestService for Service {
    type StreamingOutputCallStream = Responses;
    type FullDuplexCallStream = Responses;

    async fn empty_call(&self, request: Request<Empty>) -> Reply<Empty> {
        let mut response = Response::new(Empty {});
        if let Some(address) = request.remote_addr() {
            let value = address.to_string().parse().expect("an address is ASCII");
            response.metadata_mut().insert(ADDRESS_KEY, value);
        }
        Ok(response)
    }

    async fn unary_call(&self, request: Request<SimpleRequest>) -> Reply<SimpleResponse> {
        let (metadata, _, request) = request.into_parts();
        check_compression(request.expect_compressed, &metadata)?;
        echo_status(request.response_status, &metadata)?;
        let payload = create_payload(request.response_size as usize);
        let mut response = Response::new(SimpleResponse { payload });
        if !request.response_compressed.is_some_and(|flag| flag.value) {
            response.disable_compression();
        }
        Ok(response)
    }

    async fn streaming_output_call(
        &self,
        request: Request<StreamingOutputCallRequest>,
    ) -> Reply<Responses> {
        let (metadata, _, request) = request.into_parts();
        create_responses(request, &metadata).map(Response::new)
    }

    async fn streaming_input_call(
        &self,
        request: Request<Streaming<StreamingInputCallRequest>>,
    ) -> Reply<StreamingInputCallResponse> {
        let (metadata, _, mut requests) = request.into_parts();
        let mut response = StreamingInputCallResponse::default();
        while let Some(request) = requests.message().await? {
            check_compression(request.expect_compressed, &metadata)?;
            response.aggregated_payload_size += get_length(&request.payload) as i32;
        }
        Ok(Response::new(response))
    }

    async fn full_duplex_call(
        &self,
        request: Request<Streaming<StreamingOutputCallRequest>>,
    ) -> Reply<Responses> {
        let (metadata, _, requests) = request.into_parts();
        let responses = requests.map(move |request| create_responses(request?, &metadata));
        Ok(Response::new(responses.try_flatten().boxed()))
    }

    async fn unimplemented_call(&self, _: Request<Empty>) -> Reply<Empty> {
        Err(Status::unimplemented("UnimplementedCall"))
    }
}

/// Echoes the two metadata keys. It is a layer, because a tonic handler cannot set the trailers of a success.
#[derive(Clone)]
pub struct TrailerEcho<S>(pub S);

impl<S: NamedService> NamedService for TrailerEcho<S> {
    const NAME: &'static str = S::NAME;
}

impl<S> tower::Service<http::Request<Body>> for TrailerEcho<S>
where
    S: tower::Service<http::Request<Body>, Response = http::Response<Body>, Future: Send + 'static>,
{
    type Response = S::Response;
    type Error = S::Error;
    type Future = Either<S::Future, BoxFuture<'static, Result<S::Response, S::Error>>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let get_value = |key| request.headers().get(key).cloned();
        let Some((initial, trailing)) =
            get_value(INITIAL_KEY).and_then(|value| Some(value).zip(get_value(TRAILING_KEY)))
        else {
            return Either::Left(self.0.call(request));
        };
        Either::Right(Box::pin(self.0.call(request).map_ok(
            move |mut response| {
                response.headers_mut().insert(INITIAL_KEY, initial);
                response.map(|body| {
                    Body::new(body.map_frame(move |mut frame| {
                        if let Some(trailers) = frame.trailers_mut() {
                            trailers.insert(TRAILING_KEY, trailing.clone());
                        }
                        frame
                    }))
                })
            },
        )))
    }
}
