//! Keeps the leases of undequeued messages current for an executor that polls late.
//!
//! A future that renewed a lease only when it is polled would never complete if each poll came more
//! than a lease after its wake-up.

use tframe_io::queue::Urgency;
use tframe_proto::Nanos;

use super::{Channel, State};

impl Channel {
    /// Requeues the expired messages if a receiver waits. Returns when the
    /// next one expires.
    pub(in crate::endpoint) fn renew_leases(&self, now: Nanos) -> Nanos {
        // The engine would take the requeues of an application that has stopped reading for service.
        let has_receiver = self.notifications.receivers.count_listeners() > 0;
        let mut state = self.lock_updated();
        let State {
            inbox, commands, ..
        } = &mut *state;
        let mut expiry_time = Nanos::MAX;
        if has_receiver {
            let length = inbox.get_length();
            expiry_time = inbox.requeue_expired(now, commands);
            self.record_removals(length - inbox.get_length());
        }
        self.flush_and_unlock(state, Urgency::Immediate);
        expiry_time
    }
}
