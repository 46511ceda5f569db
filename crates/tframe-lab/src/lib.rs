//! Emulator, simulator, workloads, fleet mode and baselines for tframe.
pub mod bench;
mod credentials;
mod device_filter;
pub mod emulator;
pub mod fleet;
pub mod namespace;
mod nic_rules;
mod private_daemon;
pub mod rate;
pub mod report;
pub mod sim;
pub mod transport;
pub mod vhost;
pub mod workload;
