//! Emulator, simulator, workloads and baselines for tframe.
pub mod transport;
