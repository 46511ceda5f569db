//! Capacity and delay estimates, grant windows and pacing.

mod ambient;
mod link;
mod parameters;
mod state;
mod tuning;
mod window;

pub use link::{GrantSummary, Link};
pub use state::LinkState;
pub use tuning::{CongestionControl, Tuning};
pub use window::GrantWindow;
