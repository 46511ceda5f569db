//! One server process: a replica of a shard, or of the coordinator.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use tframe::{BindError, Config};
use tframe_tonic::Transport;

use crate::service::{QueryService, connect_replicas};
use crate::table::{SHARD_COUNT, create_sales};

const REPLICA_COUNT: usize = 2;
/// The servers with a lower index are shards, and the others are coordinators.
pub const FIRST_COORDINATOR_INDEX: usize = SHARD_COUNT * REPLICA_COUNT;
pub const SERVER_COUNT: usize = FIRST_COORDINATOR_INDEX + REPLICA_COUNT;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

fn get_address(first_port: u16, server_index: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, first_port + server_index as u16).into()
}

/// Returns the addresses of the replicas that start at `first_index`.
pub fn list_replicas(first_port: u16, first_index: usize) -> Vec<SocketAddr> {
    Vec::from_iter((0..REPLICA_COUNT).map(|offset| get_address(first_port, first_index + offset)))
}

/// Uses kernel TCP if the process lacks the capabilities for framing.
pub fn bind_transport(address: SocketAddr) -> Result<Transport, BindError> {
    let tcp_config = Config {
        tcp_only: true,
        ..Config::default()
    };
    match Transport::bind(address, &Config::default()) {
        Err(BindError::MissingCapability) => Transport::bind(address, &tcp_config),
        result => result,
    }
}

/// Prints a line when it is ready, and drains at the end of its standard input.
pub async fn run_server(first_port: u16, server_index: usize) -> anyhow::Result<()> {
    let transport = bind_transport(get_address(first_port, server_index))?;
    let connect_shard =
        |index| connect_replicas(&transport, list_replicas(first_port, index * REPLICA_COUNT));
    let service = match server_index < FIRST_COORDINATOR_INDEX {
        true => QueryService::Shard(create_sales(Some(server_index / REPLICA_COUNT))),
        false => QueryService::Coordinator((0..SHARD_COUNT).map(connect_shard).collect()),
    };
    tokio::spawn(transport.serve(FlightServiceServer::new(service)));
    transport.get_endpoint().wait_until_ready().await;
    println!("ready");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await?;
    transport.shut_down(DRAIN_TIMEOUT).await;
    Ok(())
}
