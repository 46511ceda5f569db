//! gRPC with [tonic], and ordered streams, over [tframe].
//!
//! Generated clients and servers run unchanged. Only the line that connects or serves differs:
//!
//! ```
//! use tframe::Config;
//! use tframe_tonic::{Channel, Transport};
//! use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};
//!
//! # #[tokio::main]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! // Framing needs CAP_NET_RAW and CAP_NET_ADMIN. Kernel TCP alone needs no privileges.
//! let config = Config { tcp_only: true, ..Config::default() };
//! let (_reporter, service) = tonic_health::server::health_reporter();
//! let server = Transport::bind("127.0.0.1:0", &config)?;
//! tokio::spawn(server.serve(service));
//!
//! let address = server.get_endpoint().get_info().address;
//! let mut client = HealthClient::new(Channel::connect(address, &config)?);
//! let response = client.check(HealthCheckRequest::default()).await?;
//! assert_eq!(response.get_ref().status().as_str_name(), "SERVING");
//! # Ok(())
//! # }
//! ```
//!
//! A unary RPC is one call. Streaming RPCs use a [`Stream`], which [`Transport::open_stream`] and
//! [`Transport::serve_streams`] also offer without gRPC.
#![forbid(unsafe_code)]

mod backlog;
mod dispatch;
mod error;
mod flow;
mod grpc;
mod link;
mod open;
mod stream;
mod transport;
mod wire;

pub use error::StreamError;
pub use grpc::{
    Channel, MethodPattern, MethodPatternError, ResponseFuture, UploadHandle, is_undelivered,
};
pub use stream::{Stream, StreamReceiver, StreamSender};
pub use tframe;
pub use transport::Transport;

/// The most streams that an endpoint accepts from one peer at a time.
pub const MAX_STREAMS_PER_PEER: usize = 131_072;
