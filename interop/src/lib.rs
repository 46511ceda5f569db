//! Services and clients that do not depend on their transport.

pub mod cases;
pub mod flight;
pub mod load;
pub mod testing;

use arrow_flight::flight_service_server::FlightServiceServer;
use tonic::body::Body;
use tonic::client::GrpcService;
use tonic::codec::CompressionEncoding;
use tonic::codegen::StdError;
use tonic::service::Routes;

use crate::proto::test_service_server::TestServiceServer;

/// The generated code.
pub mod proto {
    tonic::include_proto!("grpc.testing");

    pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/testing.descriptors"));
}

/// Replaces tonic's default limit of 4 MiB.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The channel of tonic or of tframe-tonic, or the services themselves.
pub trait AnyChannel:
    GrpcService<Body, ResponseBody = Body, Error: Into<StdError> + Send, Future: Send>
    + Clone
    + Send
    + Sync
    + 'static
{
}

impl AnyChannel for tonic::transport::Channel {}
impl AnyChannel for tframe_tonic::Channel {}
impl AnyChannel for Routes {}

/// Returns the test service, Arrow Flight, health and reflection.
pub fn create_routes() -> Routes {
    let test_service = TestServiceServer::new(testing::Service)
        .accept_compressed(CompressionEncoding::Gzip)
        .send_compressed(CompressionEncoding::Gzip)
        .max_decoding_message_size(MAX_MESSAGE_BYTES);
    let reflection = tonic_reflection::server::Builder::configure()
        .register_encoded_file_descriptor_set(proto::DESCRIPTORS)
        .build_v1()
        .expect("the descriptors are valid");
    Routes::new(testing::TrailerEcho(test_service))
        .add_service(
            FlightServiceServer::new(flight::Service).max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
        .add_service(tonic_health::server::health_reporter().1)
        .add_service(reflection)
        .prepare()
}
