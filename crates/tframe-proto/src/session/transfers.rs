//! The long messages that a change of path would restart from their first byte.

use super::outgoing::Body;
use super::state::Session;

/// Selects the transfers that were in progress at one time. Each field is an exclusive bound on
/// message numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransferMark {
    sent_end: u64,
    received_end: u64,
}

impl Session {
    /// Returns the numbers of the long messages that have started on this path, and of which the peer
    /// may lack bytes.
    fn iter_sent_transfers(&self) -> impl Iterator<Item = u64> {
        self.outbox.iter().filter_map(|(number, outgoing)| {
            let (Body::Long(message), Some(path)) = (&outgoing.body, &self.path) else {
                return None;
            };
            let is_started = message.get_remaining_bytes() < message.get_data().len();
            let has_arrived =
                (message.get_finish_time()).is_some_and(|time| path.is_acknowledged_until(time));
            (is_started && !has_arrived).then_some(number)
        })
    }

    pub fn mark_transfers(&self) -> TransferMark {
        let get_end = |last: Option<u64>| last.map_or(0, |number| number + 1);
        let reassembly = self.get_reassembly();
        TransferMark {
            sent_end: get_end(self.iter_sent_transfers().max()),
            received_end: get_end(reassembly.and_then(|reassembly| reassembly.find_last_granted())),
        }
    }

    /// Returns whether a long message that existed at `mark` is being transferred.
    pub fn has_transfers(&self, mark: TransferMark) -> bool {
        (self.iter_sent_transfers()).any(|number| number < mark.sent_end)
            || (self.get_reassembly())
                .is_some_and(|reassembly| reassembly.has_granted_messages(0..mark.received_end))
    }
}
