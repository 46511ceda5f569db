//! The order of calls that reach their session after later ones, through a daemon's copy or another engine.
//!
//! A server whose budget is full of unread replies answers only a call that precedes them, because the
//! application may await its calls in order. It cannot tell such a call by its number.

use std::collections::BTreeMap;

use super::budget::CallOrder;
use super::inbox::Inbox;
use super::outgoing::Outgoing;
use crate::collections::NumberTable;
use crate::wire::frame::{MAX_INTEGER, RequestOrder};

/// The index is rebuilt once its stale entries outnumber the open messages by this many.
const MAX_EXCESS_ENTRIES: usize = 64;
/// An order waits for its request only while bytes of that are repaired or resent.
const MAX_RECEIVED_ORDERS: usize = 64;

/// The caller's side. Only an overtaken call pays for the index.
#[derive(Default)]
pub struct CallIndex {
    /// Also has calls that have an outcome by now.
    entries: BTreeMap<CallOrder, RequestOrder>,
    /// Messages from this number on are not indexed yet.
    indexed_end: u64,
}

impl CallIndex {
    /// Returns an order directly after that of the last open call that was made before `call`. A call whose
    /// reply has arrived needs nothing more from its server, so it may sort on either side.
    #[cold]
    pub fn compute_order(
        &mut self,
        call: CallOrder,
        messages: &mut NumberTable<Outgoing>,
    ) -> RequestOrder {
        if self.entries.len() > 2 * messages.len() + MAX_EXCESS_ENTRIES {
            *self = Self::default();
        }
        while let Some(number) = messages.find_first(self.indexed_end..u64::MAX)
            && let Some(Outgoing { submission, .. }) = messages.get_mut(number)
        {
            let order = submission
                .get_overtaken_order()
                .unwrap_or(RequestOrder::from_number(number));
            self.entries
                .extend(submission.get_call_order().map(|call| (call, order)));
            self.indexed_end = number + 1;
        }
        let previous = self.entries.range(..=call).next_back();
        let previous = previous.map_or(RequestOrder::default(), |(_, &order)| order);
        RequestOrder {
            position: previous.position,
            time: call.0.max(previous.time + 1).min(MAX_INTEGER),
        }
    }
}

/// The server's side: the orders of the requests that have not been accepted yet, with their numbers.
#[derive(Default)]
pub struct ReceivedOrders(Vec<(u64, RequestOrder)>);

impl ReceivedOrders {
    pub fn insert(&mut self, number: u64, order: RequestOrder) {
        self.0.truncate(MAX_RECEIVED_ORDERS - 1);
        self.0.push((number, order));
    }

    /// Returns the order of the request that `inbox` has just accepted.
    #[inline(always)]
    pub fn take_order(&mut self, number: u64, inbox: &Inbox) -> RequestOrder {
        if self.0.is_empty() {
            return RequestOrder::from_number(number);
        }
        std::hint::cold_path();
        let entry = self.0.iter().find(|entry| entry.0 == number).copied();
        self.0.retain(|entry| !inbox.is_duplicate(entry.0));
        entry.map_or(RequestOrder::from_number(number), |entry| entry.1)
    }
}
