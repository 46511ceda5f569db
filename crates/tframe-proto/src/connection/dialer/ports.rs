//! The source port of each dial.
//!
//! Only a dial port can carry a flow, and reusing it reuses the firewall entry. But a firewall may
//! keep the entry of an unanswered SYN, refresh it at each retry, and drop the later answers. So an
//! outage is waited out on ephemeral ports, and a dial port that got no answer is left unused.
//! A closed port is waited out in the same way, because a firewall may drop SYNs on recent 4-tuples.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustc_hash::FxHashMap;

use crate::timeouts::{
    FIREWALL_IDLE_NS, HALF_OPEN_ENTRY_NS, MAX_FIRST_CONNECT_TIMEOUT_NS, START_DELAY_NS,
};
use crate::{Config, Nanos};

/// With no more unmarked ports than this, a series of dials stays on one port.
const RESERVED_PORT_COUNT: usize = 4;

/// With this many marks within a firewall's timeout, all dials ration the remaining ports.
const MAX_RECENT_MARKS: usize = Config::DIAL_PORT_COUNT / 8 * 7 - RESERVED_PORT_COUNT;

/// Once this many ports are marked or pending, only a peer that has just answered gets a dial from another.
const MAX_SPECULATIVE_PORTS: usize = 4;

/// Dial ports to try once the peer is known to be reachable, before settling for a stream.
const MAX_UNANSWERED_PORTS: u8 = 3;

/// Dial ports to try at a closed port. The first may still be translated to a stopped backend.
const INITIAL_REFUSAL_LIMIT: u32 = 2;

/// After this many refused dial ports in a series, an answer to an ephemeral port excuses no refusal.
const MAX_INCONCLUSIVE_REFUSALS: u32 = 16;

/// Bounds the firewall entries that the dials to a paused peer take.
const STALL_PORT_COUNT: usize = 4;

/// What the subflows to one address know of its firewall entries.
#[derive(Default)]
pub struct PortMarks {
    /// The dial ports that may have a half-open entry, and until when, oldest first.
    unanswered_ports: Vec<(u16, Nanos)>,
    /// When a port without a recent mark was last marked.
    marked_at: Nanos,
    /// The ports of the dials in progress, and when each has an answer or a mark at the latest.
    pending_ports: Vec<(u16, Nanos)>,
    /// The ports that dials have used, least recent first.
    used_ports: Vec<u16>,
    /// Until this time, a firewall is known to drop SYNs on recently used 4-tuples.
    reuse_blocked_until: Nanos,
    /// How often claim probes have left a silent port, and until when that is remembered.
    claim_rotation: (usize, Nanos),
}

impl PortMarks {
    fn get_expiry(&self) -> Nanos {
        let until = self.unanswered_ports.last().map_or(0, |&(_, until)| until);
        until.max(self.claim_rotation.1)
    }
}

pub type SharedPortMarks = Arc<Mutex<PortMarks>>;

fn lock_marks(marks: &SharedPortMarks) -> MutexGuard<'_, PortMarks> {
    marks.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns whether a mark that ends at `until` is older than the shortest timeout of a firewall.
fn is_aged(now: Nanos, until: Nanos) -> bool {
    now + HALF_OPEN_ENTRY_NS >= until + FIREWALL_IDLE_NS
}

/// Returns how often to change port so that each of `port_count` stays unused for that timeout.
fn compute_rotation_interval(port_count: usize) -> Nanos {
    FIREWALL_IDLE_NS / (port_count.max(2) - 1) as Nanos
}

/// The marks of each address that a subflow dials. They outlast the subflow, as firewall entries do.
#[derive(Default)]
pub struct PortMarkTable {
    marks: FxHashMap<SocketAddr, SharedPortMarks>,
    /// Unused entries are removed above this length.
    max_length: usize,
}

impl PortMarkTable {
    pub fn get_marks(&mut self, now: Nanos, address: SocketAddr) -> SharedPortMarks {
        if self.marks.len() > self.max_length {
            self.marks.retain(|_, marks| {
                Arc::strong_count(marks) > 1 || now < lock_marks(marks).get_expiry()
            });
            self.max_length = 2 * self.marks.len();
        }
        self.marks.entry(address).or_default().clone()
    }

    /// Returns whether so many dials to `address` were unanswered that its remaining ports must be spared.
    pub fn is_rationing(&self, now: Nanos, address: SocketAddr) -> bool {
        self.marks.get(&address).is_some_and(|marks| {
            let ports = &lock_marks(marks).unanswered_ports;
            ports
                .iter()
                .filter(|&&(_, until)| !is_aged(now, until))
                .count()
                >= MAX_SPECULATIVE_PORTS
        })
    }

    /// Returns how often the claim probes of `address` have left a silent port.
    pub fn get_claim_rotation(&self, address: SocketAddr) -> usize {
        (self.marks.get(&address)).map_or(0, |marks| lock_marks(marks).claim_rotation.0)
    }

    pub fn rotate_claim_port(&mut self, now: Nanos, address: SocketAddr) {
        let count = self.get_claim_rotation(address) + 1;
        lock_marks(&self.get_marks(now, address)).claim_rotation =
            (count, now + HALF_OPEN_ENTRY_NS);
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
    /// Refused dials from dial ports in this series.
    refused_count: u32,
    /// At this many, ephemeral ports are used. An answer doubles it, because a round-robin load balancer
    /// may select its only live backend for every ephemeral port.
    refusal_limit: u32,
    /// How often each port is tried once the peer is reachable. Random loss rarely takes every SYN.
    attempts_per_port: u8,
    /// Whether the last dial from an ephemeral port was answered.
    is_reachable: bool,
    /// Whether a dial from an ephemeral port got no answer in this series.
    has_found_outage: bool,
    /// Whether the last path ended as it does when its peer exits.
    may_be_restarting: bool,
    /// The port of the last dial that was asked to retry, and when a start delay that caused it ends.
    retry: Option<(u16, Nanos)>,
    /// Whether the last probe reached another endpoint.
    was_probe_misrouted: bool,
}

impl PortSelector {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            selected_port: None,
            stall_start: None,
            marks: SharedPortMarks::default(),
            unanswered_count: 0,
            refused_count: 0,
            refusal_limit: INITIAL_REFUSAL_LIMIT,
            attempts_per_port: 1,
            is_reachable: false,
            has_found_outage: false,
            may_be_restarting: false,
            retry: None,
            was_probe_misrouted: false,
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

    pub fn has_found_outage(&self) -> bool {
        self.has_found_outage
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
        let taken_count = unanswered_ports.len() + marks.pending_ports.len();
        let has_spare_ports =
            taken_count + RESERVED_PORT_COUNT.min(dial_ports.len() / 2) < dial_ports.len();
        // Another outage may have begun since the peer was reachable.
        let limit = match (self.is_reachable, has_spare_ports) {
            // One subflow at a time and on one port, so that such an outage costs only that.
            (true, false) if self.unanswered_count == 0 && !marks.pending_ports.is_empty() => 0,
            (true, false) if is_probe => 1,
            (true, _) => MAX_UNANSWERED_PORTS * self.attempts_per_port,
            (false, _) if self.refused_count >= self.refusal_limit => 0,
            (false, true) if taken_count < MAX_SPECULATIVE_PORTS => 1,
            (false, _) => 0,
        };
        let is_repeated = self.unanswered_count > 0
            && !(has_spare_ports && self.unanswered_count.is_multiple_of(self.attempts_per_port));
        let repeated = self
            .selected_port
            .filter(|&port| is_repeated && is_free(port));
        // A redial must not move, because the next port may be the one that the stream has just left.
        self.index += usize::from(std::mem::take(&mut self.was_probe_misrouted) && is_probe);
        let is_marked = |port| unanswered_ports.clone().any(|other| other == port);
        let mut free_ports = (self.index..self.index + dial_ports.len())
            .map(|index| (index, dial_ports[index % dial_ports.len()]))
            .filter(|&(_, port)| is_free(port));
        // A marked port is replaced by the one that a firewall is least likely to remember.
        let next = (free_ports.next())
            .filter(|&(_, port)| !is_marked(port))
            .or_else(|| {
                free_ports
                    .filter(|&(_, port)| !is_marked(port))
                    .min_by_key(|(_, port)| marks.used_ports.iter().position(|used| used == port))
            });
        self.index = next.map_or(self.index, |(index, _)| index);
        let aged_count =
            (marks.unanswered_ports).partition_point(|&(_, until)| is_aged(now, until));
        // Probes repeat without end, so they leave the older half of the entries to expire.
        let skipped_count =
            (usize::from(is_probe) * unanswered_ports.len() / 2).min(aged_count.saturating_sub(1));
        let oldest = unanswered_ports
            .clone()
            .skip(skipped_count)
            .find(|&port| is_free(port));
        // Lasting loss would otherwise use up the ports faster than their entries expire.
        let recent_count = unanswered_ports.len() - aged_count;
        let interval_ns = if recent_count >= MAX_RECENT_MARKS {
            compute_rotation_interval(RESERVED_PORT_COUNT)
        } else if is_probe && unanswered_ports.len() >= MAX_SPECULATIVE_PORTS {
            compute_rotation_interval(dial_ports.len() / 2)
        } else {
            0
        };
        let is_rationed = now < marks.marked_at + interval_ns;
        let newest = unanswered_ports
            .clone()
            .next_back()
            .filter(|&port| is_rationed && is_free(port));
        self.selected_port = repeated
            .or(newest)
            .or(next.map(|(_, port)| port))
            .or(oldest)
            .filter(|_| self.unanswered_count < limit);
        if let Some(port) = self.selected_port {
            (marks.pending_ports).push((port, now + MAX_FIRST_CONNECT_TIMEOUT_NS));
            marks.used_ports.retain(|&used| used != port);
            marks.used_ports.push(port);
        }
        self.selected_port
    }

    pub fn set_index(&mut self, index: usize) {
        self.index = index;
    }

    /// Makes the next dial use another port.
    pub fn rotate_port(&mut self) {
        self.index += 1;
    }

    /// Returns whether the address has answered an ephemeral port before this dial port, so that a refusal
    /// may come from another backend of a load balancer.
    pub fn is_refusal_inconclusive(&self) -> bool {
        self.is_reachable
            && self.selected_port.is_some()
            && self.refused_count < MAX_INCONCLUSIVE_REFUSALS
    }

    pub fn handle_refusal(&mut self) {
        self.index += usize::from(self.selected_port.is_some());
        self.refused_count += u32::from(self.selected_port.is_some());
        self.is_reachable &= self.refused_count < self.refusal_limit;
    }

    /// Handles a connection on which the peer's process was silent. A SYN proxy may hold a stale entry for it.
    pub fn handle_stall(&mut self) {
        if self.selected_port.is_some() {
            // The port was answered, and an outage may have begun since.
            (self.unanswered_count, self.is_reachable) = (0, false);
        }
        let start = *self.stall_start.get_or_insert(self.index);
        self.index = if self.index + 1 < start + STALL_PORT_COUNT {
            self.index + 1
        } else {
            start
        };
    }

    /// Makes the next probe use another port, from which a load balancer may select the peer.
    pub fn handle_misrouted_probe(&mut self) {
        self.was_probe_misrouted = true;
    }

    /// Handles a request to retry, which a starting peer sends.
    pub fn handle_retry(&mut self, now: Nanos) {
        if let Some(port) = self.selected_port {
            self.unanswered_count = 0;
            self.retry.get_or_insert((port, now + START_DELAY_NS)).0 = port;
        }
    }

    pub fn set_restart_expected(&mut self, may_be_restarting: bool) {
        self.may_be_restarting = may_be_restarting;
    }

    /// Returns the earliest time for the next dial of a search for a port. Behind a firewall that drops
    /// SYNs on recently used 4-tuples, each dial that a starting peer rejects uses up a port.
    pub fn take_search_time(&mut self, now: Nanos) -> Nanos {
        let may_be_starting = self.is_reachable && std::mem::take(&mut self.may_be_restarting);
        if may_be_starting && now < lock_marks(&self.marks).reuse_blocked_until {
            // A peer listens before its start delay begins.
            return now + START_DELAY_NS + START_DELAY_NS / 3;
        }
        self.retry.map_or(0, |(_, ready_at)| ready_at)
    }

    pub fn handle_unanswered(&mut self, now: Nanos) {
        let Some(port) = self.selected_port else {
            (self.is_reachable, self.has_found_outage) = (false, true);
            return;
        };
        let mut marks = lock_marks(&self.marks);
        if !(marks.unanswered_ports.iter())
            .any(|&(other, until)| other == port && !is_aged(now, until))
        {
            marks.marked_at = now;
        }
        marks.unanswered_ports.retain(|&(other, _)| other != port);
        marks
            .unanswered_ports
            .push((port, now + HALF_OPEN_ENTRY_NS));
        self.unanswered_count += 1;
        if self.unanswered_count > 1 && self.retry.is_some_and(|(other, _)| other == port) {
            marks.reuse_blocked_until = now + HALF_OPEN_ENTRY_NS;
        }
    }

    /// Handles an answer to an ephemeral port. If a dial port was selected, the kernel could not use it.
    pub fn handle_ephemeral_answer(&mut self) {
        self.index += usize::from(self.selected_port.is_some());
        (self.unanswered_count, self.is_reachable) = (0, true);
        self.refusal_limit = self.refusal_limit.max(2 * self.refused_count);
    }

    /// Ends a series of dials.
    pub fn finish_series(&mut self) {
        lock_marks(&self.marks)
            .pending_ports
            .retain(|&(port, _)| Some(port) != self.selected_port);
        (self.stall_start, self.retry) = (None, None);
        (self.refused_count, self.refusal_limit) = (0, INITIAL_REFUSAL_LIMIT);
        self.has_found_outage = false;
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
                selector.set_marks(table.get_marks(now, ([192, 0, 2, 1], 7000).into()));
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
