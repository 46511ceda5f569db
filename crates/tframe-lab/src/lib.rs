//! Emulator, simulator, workloads and baselines for tframe.
