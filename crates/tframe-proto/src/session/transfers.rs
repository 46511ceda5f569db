//! The long messages that a change of path would restart from their first byte.

use super::outgoing::Body;
use super::state::Session;

/// Selects the transfers that were in progress at one time.
#[derive(Clone, Copy, Debug, Default)]
pub struct TransferMark {
    sent: TransferBounds,
    received: TransferBounds,
}

/// The transfers in one direction.
#[derive(Clone, Copy, Debug, Default)]
struct TransferBounds {
    /// An exclusive bound on their message numbers.
    end: u64,
    max_length: usize,
}

impl FromIterator<(u64, usize)> for TransferBounds {
    fn from_iter<T: IntoIterator<Item = (u64, usize)>>(transfers: T) -> Self {
        (transfers.into_iter()).fold(Self::default(), |bounds, (number, length)| Self {
            end: bounds.end.max(number + 1),
            max_length: bounds.max_length.max(length),
        })
    }
}

impl TransferMark {
    /// Returns whether the longest transfer of `previous` is in progress again, after a path that has
    /// delivered too few `bytes` to finish it. A message that has waited for a proof of its address has a new number.
    pub fn repeats_transfer(self, previous: Self, bytes: u64) -> bool {
        [
            (self.sent, previous.sent),
            (self.received, previous.received),
        ]
        .iter()
        .any(|(new, old)| new.max_length == old.max_length && bytes < old.max_length as u64)
    }
}

impl Session {
    /// Returns the numbers and lengths of the long messages that have started on this path, and of which the peer
    /// may lack bytes.
    fn iter_sent_transfers(&self) -> impl Iterator<Item = (u64, usize)> {
        self.outbox.iter().filter_map(|(number, outgoing)| {
            let (Body::Long(message), Some(path)) = (&outgoing.body, &self.path) else {
                return None;
            };
            let is_started = message.get_remaining_bytes() < message.get_data().len();
            let has_arrived =
                (message.get_finish_time()).is_some_and(|time| path.is_acknowledged_until(time));
            (is_started && !has_arrived).then_some((number, message.get_data().len()))
        })
    }

    pub fn mark_transfers(&self) -> TransferMark {
        TransferMark {
            sent: self.iter_sent_transfers().collect(),
            received: (self.get_reassembly().into_iter())
                .flat_map(|reassembly| reassembly.iter_granted())
                .collect(),
        }
    }

    /// Returns whether a long message that existed at `mark` is being transferred.
    pub fn has_transfers(&self, mark: TransferMark) -> bool {
        (self.iter_sent_transfers()).any(|(number, _)| number < mark.sent.end)
            || (self.get_reassembly())
                .is_some_and(|reassembly| reassembly.has_granted_messages(0..mark.received.end))
    }
}
