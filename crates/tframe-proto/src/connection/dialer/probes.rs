//! When a stream may be replaced by a flow.

use crate::path::Path;
use crate::session::{Session, TransferMark};

#[derive(Default)]
pub struct ProbeGate {
    /// The transfers that were in progress when the next probe became due.
    awaited_transfers: Option<TransferMark>,
    /// Probes on this stream that have reached another backend of a load balancer.
    other_backend_count: u8,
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

    pub(super) fn record_other_backend(&mut self) {
        self.other_backend_count = self.other_backend_count.saturating_add(1);
    }

    /// Returns whether each of `port_count` dial ports but the stream's has reached another backend.
    pub fn has_tried_other_ports(&self, port_count: usize) -> bool {
        usize::from(self.other_backend_count) + 1 >= port_count.max(2)
    }
}
