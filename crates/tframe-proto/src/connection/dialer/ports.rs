//! The source port of each dial.
//!
//! Only a dial port can carry a flow, and reusing it reuses the firewall entry. But a firewall may
//! keep the entry of an unanswered SYN, refresh it at each retry, and drop the later answers. So an
//! outage is waited out on ephemeral ports, and a dial port that got no answer is left unused.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use rustc_hash::FxHashMap;

use crate::Nanos;
use crate::timeouts::{
    FRESH_PORT_INTERVAL_NS, HALF_OPEN_ENTRY_NS, MAX_FIRST_CONNECT_TIMEOUT_NS, MAX_PROBE_INTERVAL_NS,
};

/// Dial ports to try once the peer is known to be reachable, before settling for a stream.
const MAX_UNANSWERED_PORTS: u8 = 3;

/// Bounds the firewall entries that the dials to a paused peer take.
const STALL_PORT_COUNT: usize = 4;

/// What the subflows to one address know of its firewall entries.
#[derive(Default)]
pub struct PortMarks {
    /// The dial ports that may have a half-open entry, and until when, oldest first.
    unanswered_ports: Vec<(u16, Nanos)>,
    /// When the newest of `unanswered_ports` last changed.
    marked_at: Nanos,
    /// The ports of the dials in progress, and when each has an answer or a mark at the latest.
    pending_ports: Vec<(u16, Nanos)>,
}

pub type SharedPortMarks = Arc<Mutex<PortMarks>>;

fn lock_marks(marks: &SharedPortMarks) -> MutexGuard<'_, PortMarks> {
    marks.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The marks of each address that a subflow dials.
#[derive(Default)]
pub struct PortMarkTable {
    marks: FxHashMap<SocketAddr, Weak<Mutex<PortMarks>>>,
    /// Unused entries are removed above this length.
    max_length: usize,
}

impl PortMarkTable {
    pub fn get_marks(&mut self, address: SocketAddr) -> SharedPortMarks {
        if self.marks.len() > self.max_length {
            self.marks.retain(|_, marks| marks.strong_count() > 0);
            self.max_length = 2 * self.marks.len();
        }
        let entry = self.marks.entry(address).or_default();
        let marks = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&marks);
        marks
    }
}

pub struct PortSelector {
    index: usize,
    selected_port: Option<u16>,
    /// The index before the first stalled handshake of a series.
    stall_start: Option<usize>,
    marks: SharedPortMarks,
    /// Dials in a row from dial ports that got no answer.
    unanswered_count: u8,
    /// How often each port is tried once the peer is reachable. Random loss rarely takes every SYN.
    attempts_per_port: u8,
    /// Whether the last dial from an ephemeral port was answered.
    is_reachable: bool,
}

impl PortSelector {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            selected_port: None,
            stall_start: None,
            marks: SharedPortMarks::default(),
            unanswered_count: 0,
            attempts_per_port: 1,
            is_reachable: false,
        }
    }

    pub fn set_marks(&mut self, marks: SharedPortMarks) {
        self.marks = marks;
    }

    pub fn set_attempts_per_port(&mut self, count: u8) {
        self.attempts_per_port = count;
    }

    pub fn is_reachable(&self) -> bool {
        self.is_reachable
    }

    /// Returns a dial port, or `None` for an ephemeral one.
    pub fn select_port(
        &mut self,
        now: Nanos,
        is_probe: bool,
        dial_ports: &[u16],
        is_free: impl Fn(u16) -> bool,
    ) -> Option<u16> {
        let mut marks = lock_marks(&self.marks);
        marks
            .pending_ports
            .retain(|&(port, until)| now < until && !is_free(port));
        marks.unanswered_ports.retain(|&(_, until)| now < until);
        let unanswered_ports = marks.unanswered_ports.iter().map(|&(port, _)| port);
        let has_spare_ports =
            2 * (unanswered_ports.len() + marks.pending_ports.len()) < dial_ports.len();
        // Another outage may have begun since the peer was reachable.
        let limit = match (self.is_reachable, has_spare_ports) {
            // One subflow at a time and on one port, so that such an outage costs only that.
            (true, false) if self.unanswered_count == 0 && !marks.pending_ports.is_empty() => 0,
            (true, false) if is_probe => 1,
            (true, _) => MAX_UNANSWERED_PORTS * self.attempts_per_port,
            (false, true) => 1,
            (false, false) => 0,
        };
        let is_repeated = self.unanswered_count > 0
            && !(has_spare_ports && self.unanswered_count.is_multiple_of(self.attempts_per_port));
        let repeated = self
            .selected_port
            .filter(|&port| is_repeated && is_free(port));
        let next = (self.index..self.index + dial_ports.len())
            .map(|index| (index, dial_ports[index % dial_ports.len()]))
            .find(|&(_, port)| {
                is_free(port) && unanswered_ports.clone().all(|other| other != port)
            });
        self.index = next.map_or(self.index, |(index, _)| index);
        // Probes repeat without end, so they leave the older half of the entries to expire.
        let skipped_count = usize::from(is_probe) * unanswered_ports.len() / 2;
        let oldest = unanswered_ports
            .clone()
            .skip(skipped_count)
            .find(|&port| is_free(port));
        // A recent outage may have left entries on unmarked ports too, through probes or another address.
        let is_searching = next.is_some()
            && marks.unanswered_ports.first().is_some_and(|&(_, until)| {
                now + HALF_OPEN_ENTRY_NS < until + 2 * FRESH_PORT_INTERVAL_NS
            });
        let interval_ns = if is_searching {
            MAX_PROBE_INTERVAL_NS
        } else {
            FRESH_PORT_INTERVAL_NS
        };
        // Lasting loss would otherwise use up the ports faster than their entries expire.
        let is_rationed = is_probe
            && 2 * unanswered_ports.len() >= dial_ports.len()
            && now < marks.marked_at + interval_ns;
        let newest = unanswered_ports
            .clone()
            .next_back()
            .filter(|&port| is_rationed && is_free(port));
        self.selected_port = repeated
            .or(newest)
            .or(next.map(|(_, port)| port))
            .or(oldest)
            .filter(|_| self.unanswered_count < limit);
        marks.pending_ports.extend(
            self.selected_port
                .zip(Some(now + MAX_FIRST_CONNECT_TIMEOUT_NS)),
        );
        self.selected_port
    }

    /// Makes the next dial use another port.
    pub fn rotate_port(&mut self) {
        self.index += 1;
    }

    /// Handles a connection on which the peer's process was silent. A SYN proxy may hold a stale entry for it.
    pub fn handle_stall(&mut self) {
        let start = *self.stall_start.get_or_insert(self.index);
        self.index = if self.index + 1 < start + STALL_PORT_COUNT {
            self.index + 1
        } else {
            start
        };
    }

    pub fn handle_unanswered(&mut self, now: Nanos) {
        let Some(port) = self.selected_port else {
            self.is_reachable = false;
            return;
        };
        let mut marks = lock_marks(&self.marks);
        if marks
            .unanswered_ports
            .last()
            .is_none_or(|&(other, _)| other != port)
        {
            marks.marked_at = now;
        }
        marks.unanswered_ports.retain(|&(other, _)| other != port);
        marks
            .unanswered_ports
            .push((port, now + HALF_OPEN_ENTRY_NS));
        self.unanswered_count += 1;
    }

    /// Handles an answer to an ephemeral port. If a dial port was selected, the kernel could not use it.
    pub fn handle_ephemeral_answer(&mut self) {
        self.index += usize::from(self.selected_port.is_some());
        (self.unanswered_count, self.is_reachable) = (0, true);
    }

    /// Ends a series of dials.
    pub fn finish_series(&mut self) {
        lock_marks(&self.marks)
            .pending_ports
            .retain(|&(port, _)| Some(port) != self.selected_port);
        self.stall_start = None;
        (self.unanswered_count, self.is_reachable) = (0, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subflows_that_dial_during_an_outage_leave_half_of_the_ports_unused() {
        let (mut table, dial_ports) = (PortMarkTable::default(), Vec::from_iter(1..=8));
        let mut selectors = Vec::from_iter((0..8).map(PortSelector::new));
        let mut used_ports = std::collections::BTreeSet::new();
        for now in (0..5).map(|round| round * crate::SECOND) {
            let mut open_ports = Vec::new();
            for selector in &mut selectors {
                selector.set_marks(table.get_marks(([192, 0, 2, 1], 7000).into()));
                let port = selector
                    .select_port(now, false, &dial_ports, |port| !open_ports.contains(&port));
                open_ports.extend(port);
            }
            selectors
                .iter_mut()
                .for_each(|selector| selector.handle_unanswered(now));
            used_ports.extend(open_ports);
        }
        assert_eq!(used_ports.len(), 4);
    }
}
