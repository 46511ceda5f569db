//! Emulator, simulator, workloads and baselines for tframe.
pub mod bench;
pub mod emulator;
pub mod transport;

pub mod rate;
pub mod report;
pub mod sim;
pub mod workload;
