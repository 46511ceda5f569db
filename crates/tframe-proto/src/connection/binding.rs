//! The result of a handshake.

use super::handshake::FinishedHandshake;
use super::registry::Admission;
use crate::wire::hello::Bind;

/// A completed handshake, on its way to the engine that owns its subflow.
pub struct Binding {
    pub handshake: FinishedHandshake,
    pub admission: Box<Admission>,
    /// What a responder has received.
    pub bind: Option<Bind>,
    /// The `binding_guard` of the engine that has handed it off.
    pub guard: Option<std::sync::Arc<()>>,
}
