//! Capacity and delay estimates, grant windows and pacing.
//!
//! Three limits keep long messages from queueing ahead of short ones. The sender's pacer guards its
//! uplink, the receiver's budget guards its downlink, and each peer's window guards everything
//! between. All are measured in bursts, which follow the link's measured capacity.
//! `journal/congestion-control.md` and `journal/capacity-measurement.md` have the measurements behind
//! the constants.

mod budget;
mod capacity;
mod coexistence;
mod host_delay;
mod link;
mod meter;
mod pacer;
mod priority;
mod state;
mod tuning;
mod window;

pub use budget::{GrantBudget, LinkShare};
pub use capacity::RemoteHosts;
pub use host_delay::HoldingTimeReporter;
pub use link::{GrantSummary, Link, LinkMemory};
pub use pacer::Pacer;
pub use priority::{BACKLOG_DIVISOR, compute_priority};
pub use state::{LinkState, PacketArrival};
pub use tuning::{CongestionControl, Tuning};
pub use window::{Demand, GrantWindow, PathProfile};
