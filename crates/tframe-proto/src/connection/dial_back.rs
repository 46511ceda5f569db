//! Whether the responder of a path can dial its initiator.
//!
//! An initiator that cannot be dialled must notice the loss of an idle path by itself, and only that path
//! shows that its name is in use. Its addresses reveal NAT, but not a firewall.

use crate::Nanos;
use crate::timeouts::{FORGET_NS, MIN_DIAL_BACK_INTERVAL_NS, NAT_KEEPALIVE_NS};

/// Belongs to one path. The responder runs the check, and the initiator records its result.
#[derive(Default)]
pub struct DialBackCheck {
    /// Whether the initiator has an explicit name.
    pub is_named: bool,
    /// Whether a claim probe has been tried. It is not repeated, because a lost one may block a dial port.
    pub has_probed: bool,
    is_dialable: Option<bool>,
    next_step_at: Nanos,
    interval_ns: Nanos,
}

impl DialBackCheck {
    pub fn new(is_named: bool, is_dialable: Option<bool>) -> Self {
        Self {
            is_named,
            is_dialable,
            ..Self::default()
        }
    }

    /// Returns whether the initiator can be dialled, or `None` before the first result.
    pub fn get_result(&self) -> Option<bool> {
        self.is_dialable
    }

    pub fn is_due(&self, now: Nanos) -> bool {
        self.is_dialable != Some(true) && now >= self.next_step_at
    }

    /// Records the initiator's request. It is repeated at the keepalive interval, because a lost probe
    /// gives no result.
    pub fn record_request(&mut self, now: Nanos) {
        self.next_step_at = now + NAT_KEEPALIVE_NS;
    }

    /// Records a step that always ends with a result.
    pub fn await_result(&mut self) {
        self.next_step_at = Nanos::MAX;
    }

    /// A failed check is repeated at doubling intervals, because loss or a full table may explain it.
    pub fn record_result(&mut self, now: Nanos, is_dialable: bool) {
        self.is_dialable = Some(is_dialable);
        self.interval_ns = (2 * self.interval_ns).clamp(MIN_DIAL_BACK_INTERVAL_NS, FORGET_NS);
        self.next_step_at = now + self.interval_ns;
    }
}
