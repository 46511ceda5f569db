//! The result of a handshake.

use super::registry::Admission;
use crate::Nanos;
use crate::path::Path;
use crate::wire::hello::Bind;

/// A completed handshake, on its way to the engine that owns its subflow.
pub struct Binding {
    pub path: Path,
    pub admission: Box<Admission>,
    /// When the connection was dialled or accepted.
    pub started_at: Nanos,
    /// When this side's hello was queued.
    pub hello_sent_at: Nanos,
    /// What a responder has received.
    pub bind: Option<Bind>,
    /// The `binding_guard` of the engine that has handed it off.
    pub guard: Option<std::sync::Arc<()>>,
}
