//! Repeating the state that lost control frames would have conveyed.
//!
//! Control frames are lost with their path, and dropped at a full control queue. Each is recovered in
//! one of these ways:
//!
//! | Frames | Recovery |
//! | --- | --- |
//! | `Resolved`, `ResolvedRange`, `Cancel`, `Refuse` | A resync, which starts after either kind of loss |
//! | `Announce`, `Grant`, `Query`, `Missing`, `Receipt` | The message's sender announces or queries again |
//! | `Token`, `Echo`, `Deferred`, `HoldingTime`, `Await` | The next frame of the same type |
//! | `Finish`, `Draining`, `Closing`, `Drained` | They are never dropped, and a new path restarts their exchange |

use super::state::Session;
use crate::path::Path;

/// A resync adds frames only to a control queue shorter than this, so it never overflows the queue.
const MAX_RESYNC_FRAMES: usize = 1024;

impl Session {
    pub(super) fn begin_resync(&mut self) {
        if let Some(frame) = self.outbox.build_resolved_frame() {
            self.push_control(frame);
        }
        self.outbox.begin_sweep();
        self.inbox.begin_refusal_sweep();
    }

    /// Returns whether `continue_resync` has work.
    #[inline(always)]
    pub(super) fn is_resync_due(&self) -> bool {
        self.path.as_ref().is_some_and(|path| {
            (path.has_dropped_control() || self.outbox.is_sweeping() || self.inbox.is_sweeping())
                && path.get_control_count() < MAX_RESYNC_FRAMES
        })
    }

    #[cold]
    pub(super) fn continue_resync(&mut self) {
        if self.path.as_mut().is_some_and(Path::take_dropped_control) {
            self.begin_resync();
        }
        while let Some(path) = &mut self.path
            && path.get_control_count() < MAX_RESYNC_FRAMES
            && let Some(frame) = self
                .outbox
                .take_resolved_range()
                .or_else(|| self.inbox.take_repeated_refusal())
        {
            path.push_control(frame);
        }
    }
}
