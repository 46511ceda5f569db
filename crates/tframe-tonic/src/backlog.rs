//! Bounds the requests that have arrived completely and that no handler has read. Neither the endpoint's
//! limits nor a stream's window count those.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tframe::PeerId;

use crate::flow::RESERVED_BYTES;

const MAX_BYTES_PER_PEER: usize = 128 << 20;
const MAX_TOTAL_BYTES: usize = 512 << 20;

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    peer_bytes: FxHashMap<PeerId, usize>,
}

#[derive(Clone, Default)]
pub struct Backlog(Arc<Mutex<Usage>>);

/// Counts an unread request until it is dropped.
#[derive(Default)]
pub struct BacklogEntry(Option<(Backlog, PeerId, usize)>);

impl Backlog {
    /// Returns `None` if a limit has been reached. Short requests pass, and the limit of streams bounds them.
    pub fn add_request(&self, peer: PeerId, length: usize) -> Option<BacklogEntry> {
        if length <= RESERVED_BYTES as usize {
            return Some(BacklogEntry::default());
        }
        let mut usage = self.0.lock();
        let peer_bytes = usage.peer_bytes.get(&peer).copied().unwrap_or_default();
        if peer_bytes >= MAX_BYTES_PER_PEER || usage.total_bytes >= MAX_TOTAL_BYTES {
            return None;
        }
        usage.peer_bytes.insert(peer, peer_bytes + length);
        usage.total_bytes += length;
        Some(BacklogEntry(Some((self.clone(), peer, length))))
    }
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        if let Some((backlog, peer, length)) = &self.0 {
            let mut usage = backlog.0.lock();
            usage.total_bytes -= length;
            match usage.peer_bytes[peer] - length {
                0 => usage.peer_bytes.remove(peer),
                peer_bytes => usage.peer_bytes.insert(*peer, peer_bytes),
            };
        }
    }
}
