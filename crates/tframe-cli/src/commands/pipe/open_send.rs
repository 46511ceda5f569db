//! An accepted send, which moves on to its host name's next address if one is unreachable.

use std::time::{Duration, Instant};

use tframe::{Bytes, Poller, SendOptions};

use super::get_destination;
use super::input::{Id, Target};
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

    pub fn cancel(&mut self, poller: &mut Poller, tag: u64) {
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
        poller.send(addresses[0], &payload.data, options).is_ok()
    }
}
