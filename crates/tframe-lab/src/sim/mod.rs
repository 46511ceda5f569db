//! The virtual-time driver: production engines on real packet bytes over the network models.
//!
//! A run is a function of its options. `docs/simulator.md` describes the model.

#[cfg(test)]
mod balance_tests;
#[cfg(test)]
mod capacity_tests;
mod core;
mod cost;
mod endpoint;
pub mod faults;
mod floor;
mod host;
mod host_filter;
mod impact;
mod kernel;
mod platform;
mod queueing;
mod runner;
pub mod scenarios;
mod simulation;
#[cfg(test)]
mod stall_tests;
mod steering;
mod summary;
mod tcp;
#[cfg(test)]
mod tests;
mod traffic;

pub use cost::{CostTable, Device};
pub use impact::{FaultImpact, ImpactInterval};
pub use queueing::Wait;
pub use simulation::{SimOptions, Simulation};
pub use summary::SimReport;

use tframe_proto::Nanos;

const MILLISECOND: Nanos = 1_000_000;
const SECOND: Nanos = 1_000_000_000;

/// Time 0 of a run on the virtual clock. Endpoints start, wait out their lease and connect before it.
const START_NS: Nanos = 500 * MILLISECOND;
