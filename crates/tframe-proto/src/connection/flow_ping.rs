//! The flow pings that an endpoint has sent and answered. An unanswered one has a firewall entry, and one
//! fault can silence most flows of a fleet, so their number is limited.

use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use crate::Nanos;
use crate::event::SubflowId;
use crate::path::FlowKey;
use crate::timeouts::{FLOW_CHECK_INTERVAL_NS, FLOW_PING_LIFETIME_NS, REPLACEMENT_MEMORY_NS};

/// With 800 hosts, this many entries for each fit beside the flows in a table of 64,000.
const MAX_PINGS: usize = 20;
/// A subflow's first ping needs fewer than this many, so that the others have room for further ports.
const MAX_PINGS_AT_START: usize = 12;
/// Bounds the memory that a flood of pings takes.
const MAX_REMEMBERED_ANSWERS: usize = 4096;

#[derive(Clone, Copy, Debug)]
pub struct FlowPing {
    pub subflow: SubflowId,
    pub key: FlowKey,
    pub port_index: u8,
    pub sequence: u32,
    /// When the 4-tuple is reset.
    pub expires_at: Nanos,
}

#[derive(Default)]
pub struct FlowPingTable {
    pings: Vec<FlowPing>,
    /// The 4-tuples and sequence numbers of received pings, oldest first, and when each is forgotten.
    answered_pings: LinkedHashMap<(FlowKey, u32), Nanos, FxBuildHasher>,
    next_check_at: Option<Nanos>,
    /// Until this time, new flows are known to work, and checks start without a wait.
    unpaced_until: Nanos,
}

impl FlowPingTable {
    pub fn has_key(&self, key: FlowKey) -> bool {
        self.pings.iter().any(|ping| ping.key == key)
    }

    pub fn find_ping(&mut self, predicate: impl Fn(&FlowPing) -> bool) -> Option<&mut FlowPing> {
        self.pings.iter_mut().find(|ping| predicate(ping))
    }

    /// Returns whether the check of a flow may send its first ping. A middlebox that blocks framing silences
    /// every flow of a fleet while they all keep their entries, so checks are spread until one has helped.
    pub fn admit_check(&mut self, now: Nanos, random: &mut fastrand::Rng) -> bool {
        let check_at = (self.next_check_at)
            .filter(|&time| now < time + 4 * FLOW_CHECK_INTERVAL_NS)
            .unwrap_or_else(|| now + random.u64(..FLOW_CHECK_INTERVAL_NS));
        let is_due = now >= check_at;
        self.next_check_at = Some(if is_due {
            now + FLOW_CHECK_INTERVAL_NS
        } else {
            check_at
        });
        is_due || now < self.unpaced_until
    }

    /// Records that a flow has replaced one on a failed path, whichever side dialled.
    pub fn record_replacement(&mut self, now: Nanos) {
        self.unpaced_until = now + REPLACEMENT_MEMORY_NS;
    }

    /// Returns whether `subflow` may ping from another port.
    pub fn has_ping_room(&self, subflow: SubflowId) -> bool {
        let has_started = self.pings.iter().any(|ping| ping.subflow == subflow);
        self.pings.len()
            < if has_started {
                MAX_PINGS
            } else {
                MAX_PINGS_AT_START
            }
    }

    pub fn insert_ping(&mut self, ping: FlowPing) {
        self.pings.push(ping);
    }

    pub fn take_ping(&mut self, predicate: impl Fn(&FlowPing) -> bool) -> Option<FlowPing> {
        let index = self.pings.iter().position(predicate)?;
        Some(self.pings.swap_remove(index))
    }

    /// Returns whether to answer a ping. Its copies share one firewall entry, which the first answer deletes.
    pub fn begin_answer(&mut self, now: Nanos, key: FlowKey, sequence: u32) -> bool {
        let answered = &mut self.answered_pings;
        while answered.len() >= MAX_REMEMBERED_ANSWERS
            || answered.front().is_some_and(|(_, &until)| now >= until)
        {
            answered.pop_front();
        }
        !answered.contains_key(&(key, sequence))
            && (answered.insert((key, sequence), now + FLOW_PING_LIFETIME_NS)).is_none()
    }
}
