//! Bounds the requests that have arrived and that no handler has read. Neither the endpoint's limits nor a
//! stream's window count those.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tframe::PeerId;

use crate::flow::RESERVED_BYTES;

const MAX_BYTES_PER_PEER: usize = 128 << 20;
const MAX_TOTAL_BYTES: usize = 512 << 20;
/// Waiting RPCs keep their calls. Half of the default `short_messages_per_peer` stays free for the frames of the
/// streams whose end they may be waiting for.
const MAX_WAITING_COUNT_PER_PEER: usize = 16_384;
const MAX_TOTAL_WAITING_COUNT: usize = 4 * MAX_WAITING_COUNT_PER_PEER;
/// More than the streams and calls of one peer.
const MAX_TOTAL_SHORT_COUNT: usize = 2 * crate::MAX_STREAMS_PER_PEER;

/// A quantity with a limit for each peer, and one for all.
struct Quota {
    max_per_peer: usize,
    max_total: usize,
    total: usize,
    peer_amounts: FxHashMap<PeerId, usize>,
}

#[derive(Clone)]
struct SharedQuota(Arc<Mutex<Quota>>);

impl SharedQuota {
    fn new(max_per_peer: usize, max_total: usize) -> Self {
        Self(Arc::new(Mutex::new(Quota {
            max_per_peer,
            max_total,
            total: 0,
            peer_amounts: FxHashMap::default(),
        })))
    }

    fn add_entry(&self, peer: PeerId, amount: usize) -> Option<BacklogEntry> {
        let mut quota = self.0.lock();
        let peer_amount = quota.peer_amounts.get(&peer).copied().unwrap_or_default();
        if peer_amount >= quota.max_per_peer || quota.total >= quota.max_total {
            return None;
        }
        quota.peer_amounts.insert(peer, peer_amount + amount);
        quota.total += amount;
        let quota = self.clone();
        Some(BacklogEntry(Charge::Amount(quota, peer, amount)))
    }
}

#[derive(Clone)]
pub struct Backlog {
    long_bytes: SharedQuota,
    waiting_rpcs: SharedQuota,
    /// Each unread short request has a reference, so that the common RPC takes no lock.
    short_requests: Arc<()>,
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            long_bytes: SharedQuota::new(MAX_BYTES_PER_PEER, MAX_TOTAL_BYTES),
            waiting_rpcs: SharedQuota::new(MAX_WAITING_COUNT_PER_PEER, MAX_TOTAL_WAITING_COUNT),
            short_requests: Arc::default(),
        }
    }
}

/// Each method returns `None` if its limit has been reached.
impl Backlog {
    /// Counts the request in an opening call. Long requests do not keep short ones out.
    pub fn add_request(&self, peer: PeerId, length: usize) -> Option<BacklogEntry> {
        if length > RESERVED_BYTES as usize {
            return self.add_bytes(peer, length);
        }
        self.add_short_request()
    }

    fn add_short_request(&self) -> Option<BacklogEntry> {
        (Arc::strong_count(&self.short_requests) <= MAX_TOTAL_SHORT_COUNT).then(|| {
            let _reference = self.short_requests.clone();
            BacklogEntry(Charge::ShortRequest { _reference })
        })
    }

    /// Counts unread bytes, unless they fit the reserve that every stream has.
    pub fn add_bytes(&self, peer: PeerId, length: usize) -> Option<BacklogEntry> {
        match length > RESERVED_BYTES as usize {
            true => self.long_bytes.add_entry(peer, length),
            false => Some(BacklogEntry::default()),
        }
    }

    /// Counts an RPC whose service is not ready.
    pub fn add_waiting_rpc(&self, peer: PeerId) -> Option<BacklogEntry> {
        self.waiting_rpcs.add_entry(peer, 1)
    }
}

#[derive(Default)]
enum Charge {
    #[default]
    None,
    ShortRequest {
        _reference: Arc<()>,
    },
    Amount(SharedQuota, PeerId, usize),
}

/// Counts against a limit until it is dropped.
#[derive(Default)]
pub struct BacklogEntry(Charge);

impl BacklogEntry {
    pub fn has_amount(&self) -> bool {
        matches!(self.0, Charge::Amount(..))
    }

    pub fn reduce_amount(&mut self, max_amount: usize) {
        if let Charge::Amount(quota, peer, amount) = &mut self.0
            && *amount > max_amount
        {
            let excess = std::mem::replace(amount, max_amount) - max_amount;
            let mut quota = quota.0.lock();
            quota.total -= excess;
            match quota.peer_amounts[peer] - excess {
                0 => quota.peer_amounts.remove(peer),
                peer_amount => quota.peer_amounts.insert(*peer, peer_amount),
            };
        }
    }
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        self.reduce_amount(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_short_requests_have_a_total_limit() {
        let backlog = Backlog::default();
        let mut entries = Vec::from_iter((0..300_000).map_while(|_| backlog.add_short_request()));
        assert_eq!(entries.len(), 262_144);
        entries.pop();
        assert!(backlog.add_short_request().is_some());
    }
}
