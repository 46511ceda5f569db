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
        if !has_receiver {
            return Nanos::MAX;
        }
        let mut state = self.lock_updated();
        let State {
            inbox, commands, ..
        } = &mut *state;
        let length = inbox.get_length();
        let expiry_time = inbox.requeue_expired(now, commands);
        // A flush by this thread fails a loan to a blocking thread, even if the commands are that thread's.
        if inbox.get_length() < length {
            self.record_removals(length - inbox.get_length());
            self.flush_and_unlock(state, Urgency::Immediate);
        }
        expiry_time
    }
}
