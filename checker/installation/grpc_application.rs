//! A new project that depends on `tframe-tonic`: a generated client and server on framed endpoints.

use tframe_tonic::tframe::Config;
use tframe_tonic::{Channel, Transport};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (_reporter, service) = tonic_health::server::health_reporter();
    let server = Transport::bind("127.0.0.1:7000", &Config::default())?;
    tokio::spawn(server.serve(service));

    let mut client = HealthClient::new(Channel::connect("127.0.0.1:7000", &Config::default())?);
    let response = client.check(HealthCheckRequest::default()).await?;
    assert_eq!(response.get_ref().status().as_str_name(), "SERVING");
    let mut changes = client.watch(HealthCheckRequest::default()).await?.into_inner();
    assert_eq!(changes.message().await?, Some(response.into_inner()));
    println!("a unary RPC and a stream got their responses");
    Ok(())
}
