//! Generated clients and servers in one process, on a `MemoryNetwork`.

use futures_util::{StreamExt, stream};
use tframe::{Config, MemoryNetwork};
use tframe_interop::proto::test_service_client::TestServiceClient;
use tframe_interop::proto::{EchoStatus, Empty, SimpleRequest};
use tframe_interop::testing::{ADDRESS_KEY, DETAILS_KEY, create_payload};
use tframe_interop::{MAX_MESSAGE_BYTES, cases, create_routes, flight};
use tframe_tonic::{Channel, Transport};
use tonic::metadata::MetadataValue;
use tonic::{Code, Request};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

fn start_server() -> Channel {
    let network = MemoryNetwork::new();
    let bind =
        |address| Transport::new(network.bind_endpoint(address, &Config::default()).unwrap());
    let server = bind("192.0.2.2:0");
    tokio::spawn(server.serve(create_routes()));
    bind("192.0.2.1:0").create_channel(server.get_endpoint().get_info().address)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interoperability_cases_pass() {
    let channel = start_server();
    for name in cases::CASE_NAMES {
        println!("{name}");
        cases::run_case(name, channel.clone()).await.unwrap();
    }
}

#[tokio::test]
async fn status_has_its_details_and_request_its_remote_address() {
    let channel = start_server();
    let address = channel.get_transport().get_endpoint().get_info().address;
    let mut client = TestServiceClient::new(channel);
    let response_status = Some(EchoStatus {
        code: Code::NotFound as i32,
        message: "no such table".into(),
    });
    let mut request = Request::new(SimpleRequest {
        response_status,
        ..Default::default()
    });
    request
        .metadata_mut()
        .insert_bin(DETAILS_KEY, MetadataValue::from_bytes(b"\x00\xff"));
    let status = client.unary_call(request).await.unwrap_err();
    assert_eq!(
        (status.code(), status.details()),
        (Code::NotFound, &b"\x00\xff"[..])
    );
    let response = client.empty_call(Empty {}).await.unwrap();
    assert_eq!(
        response.metadata().get(ADDRESS_KEY).unwrap(),
        &address.to_string()
    );
}

#[tokio::test]
async fn messages_over_4_mib_pass_and_those_over_tonics_limits_fail_their_rpc() {
    let client = TestServiceClient::new(start_server());
    let make_call = async |limit, request_bytes, response_bytes: usize| {
        let payload = create_payload(request_bytes);
        let request = SimpleRequest {
            payload,
            response_size: response_bytes as i32,
            ..Default::default()
        };
        let response = client
            .clone()
            .max_decoding_message_size(limit)
            .unary_call(request)
            .await?;
        assert!(response.get_ref().payload == create_payload(response_bytes));
        Ok::<_, tonic::Status>(())
    };
    assert_eq!(
        make_call(1 << 20, 0, 20 << 20).await.unwrap_err().code(),
        Code::OutOfRange
    );
    assert_eq!(
        make_call(1 << 20, MAX_MESSAGE_BYTES, 0)
            .await
            .unwrap_err()
            .code(),
        Code::OutOfRange
    );
    make_call(MAX_MESSAGE_BYTES, 20 << 20, 20 << 20)
        .await
        .unwrap();
}

#[tokio::test]
async fn health_and_reflection_answer() {
    let channel = start_server();
    let mut health = HealthClient::new(channel.clone());
    let response = health.check(HealthCheckRequest::default()).await.unwrap();
    assert_eq!(response.get_ref().status(), ServingStatus::Serving);
    let mut changes = health
        .watch(HealthCheckRequest::default())
        .await
        .unwrap()
        .into_inner();
    assert_eq!(
        changes.message().await.unwrap().unwrap().status(),
        ServingStatus::Serving
    );

    let message_request = Some(MessageRequest::ListServices(String::new()));
    let requests = stream::iter([ServerReflectionRequest {
        message_request,
        ..Default::default()
    }]);
    let mut reflection = ServerReflectionClient::new(channel);
    let responses = reflection
        .server_reflection_info(requests.chain(stream::pending()))
        .await;
    let response = responses
        .unwrap()
        .into_inner()
        .message()
        .await
        .unwrap()
        .unwrap();
    let Some(MessageResponse::ListServicesResponse(list)) = response.message_response else {
        panic!("unexpected {response:?}");
    };
    assert!(
        list.service
            .iter()
            .any(|service| service.name == "grpc.testing.TestService")
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn arrow_flight_moves_batches_in_each_direction() {
    let channel = start_server();
    for (batch_count, row_count) in [(30, flight::MAX_ROW_COUNT), (2000, 10)] {
        tokio::try_join!(
            flight::get_batches(channel.clone(), batch_count, row_count),
            flight::put_batches(channel.clone(), batch_count, row_count),
            flight::exchange_batches(channel.clone(), batch_count, row_count),
        )
        .unwrap();
    }
}
