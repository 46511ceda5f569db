//! The client cases of gRPC's interoperability test description that need no cloud credentials.
//! A case panics or returns an error if it fails.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::codec::CompressionEncoding::Gzip;
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::{Code, Request, Status, Streaming};

use crate::AnyChannel;
use crate::proto::test_service_client::TestServiceClient;
use crate::proto::unimplemented_service_client::UnimplementedServiceClient;
use crate::proto::*;
use crate::testing::{INITIAL_KEY, TRAILING_KEY, create_payload, get_length};

pub const CASE_NAMES: [&str; 19] = [
    "empty_unary",
    "large_unary",
    "client_compressed_unary",
    "server_compressed_unary",
    "client_streaming",
    "client_compressed_streaming",
    "server_streaming",
    "server_compressed_streaming",
    "ping_pong",
    "empty_stream",
    "custom_metadata",
    "status_code_and_message",
    "special_status_message",
    "unimplemented_method",
    "unimplemented_service",
    "cancel_after_begin",
    "cancel_after_first_response",
    "timeout_on_sleeping_server",
    "rpc_soak",
];

const LARGE_REQUEST_BYTES: usize = 271_828;
const LARGE_RESPONSE_BYTES: usize = 314_159;
const REQUEST_LENGTHS: [usize; 4] = [27_182, 8, 1828, 45_904];
const RESPONSE_LENGTHS: [usize; 4] = [31_415, 9, 2653, 58_979];
const SPECIAL_MESSAGE: &str = "\t\ntest with whitespace\r\nand Unicode BMP ☺ and non-BMP 😈\t\n";

pub async fn run_case(name: &str, channel: impl AnyChannel) -> Result<()> {
    let mut client = TestServiceClient::new(channel.clone());
    match name {
        "empty_unary" => drop(client.empty_call(Empty {}).await?),
        "large_unary" => drop(make_large_call(&mut client, create_large_request()).await?),
        "client_compressed_unary" => check_compressed_request(client).await?,
        "server_compressed_unary" => check_compressed_response(client).await?,
        "client_streaming" => upload_payloads(&mut client, &REQUEST_LENGTHS, false).await?,
        "client_compressed_streaming" => {
            let probe = upload_payloads(&mut client, &[27_182], true).await;
            assert_eq!(probe.unwrap_err().code(), Code::InvalidArgument);
            upload_payloads(&mut client.send_compressed(Gzip), &[27_182, 45_904], true).await?;
        }
        "server_streaming" => drop(download_payloads(client, &RESPONSE_LENGTHS, false).await?),
        "server_compressed_streaming" => {
            let metadata =
                download_payloads(client.accept_compressed(Gzip), &[31_415, 92_653], true).await?;
            assert_eq!(
                metadata.get("grpc-encoding").context("no encoding")?,
                "gzip"
            );
        }
        "ping_pong" => play_ping_pong(client).await?,
        "empty_stream" => {
            let mut responses = client.full_duplex_call(stream::empty()).await?.into_inner();
            assert_eq!(responses.message().await?, None);
        }
        "custom_metadata" => check_metadata(client).await?,
        "status_code_and_message" => check_status(client, "test status message").await,
        "special_status_message" => check_status(client, SPECIAL_MESSAGE).await,
        "unimplemented_method" => {
            assert_eq!(
                client
                    .unimplemented_call(Empty {})
                    .await
                    .unwrap_err()
                    .code(),
                Code::Unimplemented
            );
        }
        "unimplemented_service" => {
            let result = UnimplementedServiceClient::new(channel)
                .unimplemented_call(Empty {})
                .await;
            assert_eq!(result.unwrap_err().code(), Code::Unimplemented);
        }
        "cancel_after_begin" => {
            let mut request = Request::new(stream::pending());
            let handle = request.cancellation_handle();
            let cancel_later = async {
                tokio::time::sleep(Duration::from_millis(10)).await;
                handle.cancel();
            };
            let (result, ()) = tokio::join!(client.streaming_input_call(request), cancel_later);
            assert_eq!(result.unwrap_err().code(), Code::Cancelled);
        }
        "cancel_after_first_response" => {
            let first_request = create_output_request(REQUEST_LENGTHS[0], &RESPONSE_LENGTHS[..1]);
            let mut request = Request::new(stream::iter([first_request]).chain(stream::pending()));
            let handle = request.cancellation_handle();
            let mut responses = client.full_duplex_call(request).await?.into_inner();
            expect_response(&mut responses, RESPONSE_LENGTHS[0]).await?;
            handle.cancel();
            assert_eq!(
                responses.message().await.unwrap_err().code(),
                Code::Cancelled
            );
        }
        "timeout_on_sleeping_server" => {
            let first_request = create_output_request(REQUEST_LENGTHS[0], &[]);
            let mut request = Request::new(stream::iter([first_request]).chain(stream::pending()));
            request.set_timeout(Duration::from_millis(1));
            let result = async {
                client
                    .full_duplex_call(request)
                    .await?
                    .into_inner()
                    .message()
                    .await
            };
            assert_eq!(result.await.unwrap_err().code(), Code::DeadlineExceeded);
        }
        "rpc_soak" => {
            for _ in 0..10 {
                make_large_call(&mut client, create_large_request()).await?;
            }
        }
        _ => bail!("there is no case {name:?}"),
    }
    Ok(())
}

type Client<C> = TestServiceClient<C>;

fn create_large_request() -> SimpleRequest {
    SimpleRequest {
        response_size: LARGE_RESPONSE_BYTES as i32,
        payload: create_payload(LARGE_REQUEST_BYTES),
        ..Default::default()
    }
}

pub fn create_output_request(
    request_length: usize,
    response_lengths: &[usize],
) -> StreamingOutputCallRequest {
    let create_parameters = |&length| ResponseParameters {
        size: length as i32,
        ..Default::default()
    };
    StreamingOutputCallRequest {
        response_parameters: response_lengths.iter().map(create_parameters).collect(),
        payload: create_payload(request_length),
        response_status: None,
    }
}

async fn make_large_call(
    client: &mut Client<impl AnyChannel>,
    request: impl tonic::IntoRequest<SimpleRequest>,
) -> Result<MetadataMap, Status> {
    let (metadata, response, _) = client.unary_call(request).await?.into_parts();
    assert!(response.payload == create_payload(LARGE_RESPONSE_BYTES));
    Ok(metadata)
}

async fn expect_response(
    responses: &mut Streaming<StreamingOutputCallResponse>,
    length: usize,
) -> Result<()> {
    let response = responses.message().await?.context("the stream has ended")?;
    assert!(
        response.payload == create_payload(length),
        "got {} bytes",
        get_length(&response.payload)
    );
    Ok(())
}

async fn check_compressed_request(mut client: Client<impl AnyChannel>) -> Result<()> {
    let create_request = |value| SimpleRequest {
        expect_compressed: Some(BoolValue { value }),
        ..create_large_request()
    };
    let probe = make_large_call(&mut client, create_request(true)).await;
    assert_eq!(probe.unwrap_err().code(), Code::InvalidArgument);
    make_large_call(
        &mut client.clone().send_compressed(Gzip),
        create_request(true),
    )
    .await?;
    make_large_call(&mut client, create_request(false)).await?;
    Ok(())
}

async fn check_compressed_response(client: Client<impl AnyChannel>) -> Result<()> {
    let mut client = client.accept_compressed(Gzip);
    for value in [true, false] {
        let request = SimpleRequest {
            response_compressed: Some(BoolValue { value }),
            ..create_large_request()
        };
        let metadata = make_large_call(&mut client, request).await?;
        assert!(
            !value
                || metadata
                    .get("grpc-encoding")
                    .is_some_and(|name| name == "gzip")
        );
    }
    Ok(())
}

async fn upload_payloads(
    client: &mut Client<impl AnyChannel>,
    lengths: &[usize],
    is_compressed: bool,
) -> Result<(), Status> {
    let create_request = |&length| StreamingInputCallRequest {
        payload: create_payload(length),
        expect_compressed: Some(BoolValue {
            value: is_compressed,
        }),
    };
    let requests: Vec<_> = lengths.iter().map(create_request).collect();
    let response = client
        .streaming_input_call(stream::iter(requests))
        .await?
        .into_inner();
    assert_eq!(
        response.aggregated_payload_size as usize,
        lengths.iter().sum::<usize>()
    );
    Ok(())
}

async fn download_payloads(
    mut client: Client<impl AnyChannel>,
    lengths: &[usize],
    is_compressed: bool,
) -> Result<MetadataMap> {
    let mut request = create_output_request(0, lengths);
    request.response_parameters[0].compressed = Some(BoolValue {
        value: is_compressed,
    });
    let response = client.streaming_output_call(request).await?;
    let (metadata, mut responses, _) = response.into_parts();
    for &length in lengths {
        expect_response(&mut responses, length).await?;
    }
    assert_eq!(responses.message().await?, None);
    Ok(metadata)
}

async fn play_ping_pong(mut client: Client<impl AnyChannel>) -> Result<()> {
    let (requests, receiver) = mpsc::unbounded_channel();
    let send_request = |index: usize| {
        requests.send(create_output_request(
            REQUEST_LENGTHS[index],
            &[RESPONSE_LENGTHS[index]],
        ))
    };
    // Some servers send their headers only with the first response.
    send_request(0)?;
    let mut responses = client
        .full_duplex_call(UnboundedReceiverStream::new(receiver))
        .await?
        .into_inner();
    for (index, length) in RESPONSE_LENGTHS.into_iter().enumerate() {
        if index > 0 {
            send_request(index)?;
        }
        expect_response(&mut responses, length).await?;
    }
    drop(requests);
    assert_eq!(responses.message().await?, None);
    Ok(())
}

async fn check_metadata(mut client: Client<impl AnyChannel>) -> Result<()> {
    let (initial, trailing) = (
        "test_initial_metadata_value",
        MetadataValue::from_bytes(b"\xab\xab\xab"),
    );
    let mut metadata = MetadataMap::new();
    metadata.insert(INITIAL_KEY, initial.parse()?);
    metadata.insert_bin(TRAILING_KEY, trailing.clone());

    // tonic merges the trailers of a unary response into its metadata.
    let request = Request::from_parts(metadata.clone(), Default::default(), create_large_request());
    let merged = make_large_call(&mut client, request).await?;
    assert_eq!(
        merged.get(INITIAL_KEY).context("no initial metadata")?,
        initial
    );
    assert_eq!(merged.get_bin(TRAILING_KEY), Some(&trailing));

    let requests = stream::iter([create_output_request(
        LARGE_REQUEST_BYTES,
        &[LARGE_RESPONSE_BYTES],
    )]);
    let request = Request::from_parts(metadata, Default::default(), requests);
    let (headers, mut responses, _) = client.full_duplex_call(request).await?.into_parts();
    assert_eq!(
        headers.get(INITIAL_KEY).context("no initial metadata")?,
        initial
    );
    expect_response(&mut responses, LARGE_RESPONSE_BYTES).await?;
    let trailers = responses.trailers().await?.context("no trailers")?;
    assert_eq!(trailers.get_bin(TRAILING_KEY), Some(&trailing));
    Ok(())
}

async fn check_status(mut client: Client<impl AnyChannel>, message: &str) {
    let response_status = Some(EchoStatus {
        code: Code::Unknown as i32,
        message: message.into(),
    });
    let request = SimpleRequest {
        response_status: response_status.clone(),
        ..Default::default()
    };
    let unary_status = client.unary_call(request).await.unwrap_err();
    let requests = stream::iter([StreamingOutputCallRequest {
        response_status,
        ..Default::default()
    }]);
    let responses = async {
        client
            .full_duplex_call(requests)
            .await?
            .into_inner()
            .try_collect::<Vec<_>>()
            .await
    };
    for status in [unary_status, responses.await.unwrap_err()] {
        assert_eq!((status.code(), status.message()), (Code::Unknown, message));
    }
}
