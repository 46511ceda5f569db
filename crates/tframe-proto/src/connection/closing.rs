//! The orderly close of a path.

use crate::event::SubflowId;
use crate::path::{Envelope, PacketWriter, Path};
use crate::timeouts::CLOSING_TIMEOUT_NS;
use crate::wire::frame::Frame;
use crate::{Nanos, Output};

/// A path that waits for the peer to answer its last frame with RST, or its FIN with FIN.
pub struct ClosingPath {
    path: Path,
    deadline: Nanos,
    is_shutdown: bool,
    is_fin_due: bool,
    has_sent_fin: bool,
    /// The subflow that this side has evicted and when, unless a record has crossed the `Goodbye`.
    pub eviction: Option<(SubflowId, Nanos)>,
}

impl ClosingPath {
    /// Closes `path` after `last_frame`, or with FIN if there is none.
    pub fn new(now: Nanos, mut path: Path, last_frame: Option<Frame<'static>>) -> Self {
        let is_shutdown = last_frame.is_none();
        let is_fin_due = is_shutdown && path.get_flow().is_some();
        if !is_fin_due {
            path.push_handshake_frame(last_frame.unwrap_or(Frame::Goodbye), 0);
        }
        Self {
            deadline: now + CLOSING_TIMEOUT_NS.max(4 * path.get_rtt()),
            path,
            is_shutdown,
            is_fin_due,
            has_sent_fin: false,
            eviction: None,
        }
    }

    pub fn is_shutdown(&self) -> bool {
        self.is_shutdown
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_path_mut(&mut self) -> &mut Path {
        &mut self.path
    }

    pub fn into_path(self) -> Path {
        self.path
    }

    pub fn get_deadline(&self) -> Nanos {
        self.deadline
    }

    /// Sends the FIN once everything before it is acknowledged.
    pub fn send_due_fin(&mut self, writer: &mut PacketWriter<'_, impl Output>) {
        if self.is_fin_due
            && self.path.is_flushed()
            && let Some(flow) = self.path.get_flow_mut()
        {
            (self.is_fin_due, self.has_sent_fin) = (false, true);
            flow.build_fin().send_empty(&[], writer);
        }
    }

    /// Returns the packet that acknowledges the peer's FIN.
    pub fn build_fin_answer(&mut self) -> Option<Envelope> {
        Some(
            self.path
                .get_flow_mut()?
                .build_fin_answer(self.has_sent_fin),
        )
    }
}
