//! Handshake, identity, address binding, dial policy and fallback.

mod dialer;
mod incumbent;

pub use dialer::{DialFailure, DialResult, DialState, DialStep, Dialer, add_jitter};
pub use incumbent::{Binding, Incumbent, Verdict};
