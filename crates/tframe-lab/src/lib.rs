//! Emulator, simulator, workloads and baselines for tframe.
pub mod transport;

pub mod report;
pub mod workload;
