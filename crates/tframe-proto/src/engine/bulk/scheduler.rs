//! Which subflow sends long data next, and when transmission resumes.

use crate::Nanos;
use crate::engine::data::subflow::SubflowTable;

/// Choosing a burst compares at most this many peers. With more, a served peer goes to the back.
const MAX_COMPARED_SENDERS: usize = 48;

#[derive(Default)]
pub(crate) struct Scheduler {
    /// Peers that may have long data to send.
    senders: Vec<u32>,
    pub(crate) short_resume_at: Nanos,
    pub(crate) long_resume_at: Nanos,
    /// When the timers of subflows that still wait for the link are next armed.
    pub(crate) arm_at: Option<Nanos>,
    /// When the pacer lets the data go that the last `transmit` held back.
    pub(crate) due_at: Option<Nanos>,
}

impl Scheduler {
    pub fn remove_sender(&mut self, index: u32) {
        self.senders.retain(|&sender| sender != index);
    }

    pub fn add_sender(&mut self, index: u32) {
        self.senders.push(index);
    }

    #[inline]
    pub fn has_senders(&self) -> bool {
        !self.senders.is_empty()
    }

    /// Returns the position of the best sender and the remaining bytes of its message. A sender that has
    /// waited for `fair_share_ns` goes first.
    pub fn select_sender(
        &mut self,
        now: Nanos,
        fair_share_ns: Nanos,
        subflows: &mut SubflowTable,
    ) -> Option<(usize, usize)> {
        let mut best = None;
        let mut position = 0;
        self.senders.retain(|&index| {
            if position == MAX_COMPARED_SENDERS {
                return true;
            }
            let Some(peer) = subflows.get_mut(index) else {
                return false;
            };
            let long_data = peer.session.find_long_data();
            peer.is_sending = long_data.is_some();
            if let Some((priority, remaining_bytes)) = long_data {
                // A receiver learns that this sender is busy only from bytes that arrive late.
                let is_overdue = now >= peer.served_at + fair_share_ns;
                let candidate = if is_overdue {
                    (false, peer.served_at, 0, position)
                } else {
                    (true, priority, remaining_bytes, position)
                };
                best = Some(best.map_or(candidate, |best: (bool, u64, usize, usize)| {
                    best.min(candidate)
                }));
                position += 1;
            }
            peer.is_sending
        });
        best.map(|(_, _, remaining_bytes, position)| (position, remaining_bytes))
    }

    /// Returns the subflow index of the sender at `position`, which is served now.
    pub fn take_turn(&mut self, position: usize) -> u32 {
        let index = self.senders[position];
        if self.senders.len() > MAX_COMPARED_SENDERS {
            self.senders[position..].rotate_left(1);
        }
        index
    }
}
