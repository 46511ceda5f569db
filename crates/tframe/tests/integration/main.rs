//! Tests of the library through its public interface.

mod backlogs;
mod config;
mod direct;
#[cfg(feature = "dpdk")]
mod dpdk;
mod handles;
mod isolation;
mod metrics;
mod network;
mod poller;
mod replica_outages;
mod replicas;
mod rpc;
mod shutdown;
mod supersession;
mod support;
mod tls;
