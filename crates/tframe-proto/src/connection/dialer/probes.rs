//! When a stream may be replaced by a flow.

use crate::path::Path;
use crate::session::{Session, TransferMark};

#[derive(Default)]
pub struct ProbeGate {
    /// The transfers that were in progress when the next probe became due.
    awaited_transfers: Option<TransferMark>,
}

impl ProbeGate {
    /// Returns whether a due probe may start. A flow would restart the stream's long messages, so the
    /// probe waits for them. It does not wait for later ones, which may never end.
    pub fn poll_transfers(&mut self, session: &mut Session) -> bool {
        let mark = (self.awaited_transfers).unwrap_or_else(|| session.mark_transfers());
        self.awaited_transfers = session.has_transfers(mark).then_some(mark);
        if self.awaited_transfers.is_some()
            && let Some(stream) = session.get_path_mut().and_then(Path::get_stream_mut)
        {
            stream.request_pong();
        }
        self.awaited_transfers.is_none()
    }
}
