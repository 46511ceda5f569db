//! Handshake, identity, address binding, dial policy and fallback.

mod binding;
mod dialer;
mod incarnation;
mod local;
mod registry;
mod secret;
mod succession;

pub use binding::Binding;
pub use dialer::{DialFailure, DialResult, DialState, DialStep, Dialer, add_jitter};
pub use incarnation::format_default_name;
pub use registry::{
    Acceptance, Admission, AdmissionError, Completion, Notice, Notices, Registry, Verdict,
};
pub use secret::SecretGenerator;
