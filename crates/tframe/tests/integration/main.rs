//! Tests of the library through its public interface.

mod config;
mod handles;
mod metrics;
mod network;
mod poller;
mod rpc;
mod shutdown;
mod support;
