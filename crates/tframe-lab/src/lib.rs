//! Emulator, simulator, workloads, fleet mode and baselines for tframe.
pub mod bench;
pub mod emulator;
pub mod fleet;
pub mod namespace;
pub mod rate;
pub mod report;
pub mod sim;
pub mod transport;
pub mod workload;
