//! Accepted sends. Each moves on to its host name's next address if one is unreachable.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tframe::{Bytes, Poller, SendError, SendOptions};

use super::get_destination;
use super::input::{Id, Target, hash_id, is_same_id};
use super::resolver::Resolver;

/// What a further attempt needs.
struct Payload {
    data: Bytes,
    deadline: Instant,
    is_fail_fast: bool,
}

pub struct OpenSend {
    pub id: Id,
    pub to: Target,
    /// Kept only for a host name with several addresses.
    payload: Option<Box<Payload>>,
}

impl OpenSend {
    pub fn new(id: Id, to: Target, data: Bytes, timeout: Duration, is_fail_fast: bool) -> Self {
        let has_alternatives =
            matches!(&to, Target::Resolved { addresses, .. } if addresses.len() > 1);
        let payload = has_alternatives.then(|| {
            Box::new(Payload {
                data,
                deadline: Instant::now() + timeout,
                is_fail_fast,
            })
        });
        Self { id, to, payload }
    }

    fn cancel(&mut self, poller: &mut Poller, tag: u64) {
        self.payload = None;
        poller.cancel(get_destination(&self.to), tag);
    }

    /// Handles a failure as unreachable and undelivered. Returns whether `poller` has accepted the
    /// send for another address.
    pub fn try_next_address(
        &mut self,
        poller: &mut Poller,
        resolver: &mut Resolver,
        tag: u64,
    ) -> bool {
        let (Target::Resolved { host, addresses }, Some(payload)) = (&mut self.to, &self.payload)
        else {
            return false;
        };
        loop {
            resolver.record_failure(host, addresses.remove(0));
            let timeout = payload.deadline.saturating_duration_since(Instant::now());
            if addresses.is_empty() || timeout.is_zero() {
                return false;
            }
            let options = SendOptions {
                tag,
                timeout_ns: timeout.as_nanos() as u64,
            };
            poller.set_fail_fast(payload.is_fail_fast);
            match poller.send(addresses[0], &payload.data, options) {
                Err(SendError::Unreachable) => {}
                result => return result.is_ok(),
            }
        }
    }
}

/// The sends without an outcome, by tag.
#[derive(Default)]
pub struct OpenSends {
    sends: FxHashMap<u64, OpenSend>,
    /// The hash of each one's identifier, with its tag.
    id_index: BTreeSet<(u64, u64)>,
}

impl OpenSends {
    pub fn is_empty(&self) -> bool {
        self.sends.is_empty()
    }

    pub fn insert(&mut self, tag: u64, send: OpenSend) {
        self.id_index.insert((hash_id(&send.id), tag));
        self.sends.insert(tag, send);
    }

    pub fn remove(&mut self, tag: u64) -> Option<OpenSend> {
        let send = self.sends.remove(&tag)?;
        self.id_index.remove(&(hash_id(&send.id), tag));
        Some(send)
    }

    pub fn cancel_sends(&mut self, poller: &mut Poller, id: &Id) {
        let hash = hash_id(id);
        for (_, tag) in self.id_index.range((hash, 0)..=(hash, u64::MAX)) {
            if let Some(send) = self
                .sends
                .get_mut(tag)
                .filter(|send| is_same_id(&send.id, id))
            {
                send.cancel(poller, *tag);
            }
        }
    }
}
