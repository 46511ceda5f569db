//! The source port of each dial.
//!
//! Only a dial port can carry a flow, and reusing it reuses the firewall entry. But a firewall may
//! keep the entry of an unanswered SYN, refresh it at each retry, and drop the later answers, and the
//! port may select a failed path. So an unanswered port is left unused, and the endpoint opens another
//! when an address has few left. A longer outage or a closed port is waited out on ephemeral ports,
//! which cost no change of the device's filter.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustc_hash::FxHashMap;

use crate::Nanos;
use crate::timeouts::HALF_OPEN_ENTRY_NS;

/// Once this many ports are unanswered, only a peer that has just answered gets a dial from another.
const MAX_SPECULATIVE_PORTS: usize = 16;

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
    /// The ports that dials have used, and until when a firewall may remember that, oldest first.
    used_ports: Vec<(u16, Nanos)>,
    /// How often claim probes have left a silent port, and until when that is remembered.
    claim_rotation: (usize, Nanos),
}

impl PortMarks {
    fn get_expiry(&self) -> Nanos {
        let last_entries = [&self.unanswered_ports, &self.used_ports].map(|ports| ports.last());
        (last_entries.into_iter().flatten())
            .fold(self.claim_rotation.1, |time, entry| time.max(entry.1))
    }
}

pub type SharedPortMarks = Arc<Mutex<PortMarks>>;

fn lock_marks(marks: &SharedPortMarks) -> MutexGuard<'_, PortMarks> {
    marks.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes `port` the newest of `entries`.
fn record_port(entries: &mut Vec<(u16, Nanos)>, now: Nanos, port: u16) {
    entries.retain(|&(other, _)| other != port);
    entries.push((port, now + HALF_OPEN_ENTRY_NS));
}

fn find_position(entries: &[(u16, Nanos)], port: u16) -> Option<usize> {
    entries.iter().position(|&(other, _)| other == port)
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

/// How many dial ports in a row may get no answer.
#[derive(Clone, Copy)]
pub struct PortLimits {
    /// Before the silence counts as an outage.
    pub speculative_count: u8,
    /// Once the peer is known to be reachable, before settling for a stream.
    pub search_count: u8,
}

/// The source port of one dial. See `DialPlan` for the fields.
pub struct PortSelection {
    pub port: Option<u16>,
    pub keeps_ephemeral_port: bool,
    pub needs_further_port: bool,
}

pub struct PortSelector {
    index: usize,
    selected_port: Option<u16>,
    /// The index before the first stalled handshake of a series.
    stall_start: Option<usize>,
    marks: SharedPortMarks,
    /// Dials in a row from dial ports that got no answer, or that found no dial port.
    unanswered_count: u8,
    /// Refused dials from dial ports in this series.
    refused_count: u32,
    /// At this many, ephemeral ports are used. An answer doubles it, because a round-robin load balancer
    /// may select its only live backend for every ephemeral port.
    refusal_limit: u32,
    /// Whether the last dial from an ephemeral port was answered.
    is_reachable: bool,
    /// Whether a dial from an ephemeral port got no answer in this series.
    has_found_outage: bool,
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
            is_reachable: false,
            has_found_outage: false,
            was_probe_misrouted: false,
        }
    }

    pub fn set_marks(&mut self, marks: SharedPortMarks) {
        self.marks = marks;
    }

    pub fn is_reachable(&self) -> bool {
        self.is_reachable
    }

    pub fn has_found_outage(&self) -> bool {
        self.has_found_outage
    }

    pub fn select_port(
        &mut self,
        now: Nanos,
        is_probe: bool,
        limits: PortLimits,
        dial_ports: &[u16],
        is_free: impl Fn(u16) -> bool,
    ) -> PortSelection {
        let marks = &mut *lock_marks(&self.marks);
        let (unanswered_ports, used_ports) = (&mut marks.unanswered_ports, &mut marks.used_ports);
        unanswered_ports.retain(|&(_, until)| now < until);
        used_ports.retain(|&(_, until)| now < until);
        let limit = if self.is_reachable {
            limits.search_count
        } else if self.refused_count < self.refusal_limit
            && unanswered_ports.len() < MAX_SPECULATIVE_PORTS
        {
            limits.speculative_count
        } else {
            0
        };
        let free_indices = (self.index..self.index + dial_ports.len())
            .filter(|index| is_free(dial_ports[index % dial_ports.len()]));
        // For each free port, its index and its positions among the unanswered and the used ones.
        let candidates = Vec::from_iter(free_indices.map(|index| {
            let port = dial_ports[index % dial_ports.len()];
            let positions =
                [&*unanswered_ports, used_ports].map(|ports| find_position(ports, port));
            (index, positions)
        }));
        // A redial must not move, because the next port may be the one that the stream has just left.
        let must_move = std::mem::take(&mut self.was_probe_misrouted) && is_probe;
        let current =
            (candidates.first()).filter(|(_, [unanswered, _])| unanswered.is_none() && !must_move);
        // Otherwise it is the port that a firewall is least likely to remember.
        let selected = current
            .or(candidates.iter().min_by_key(|&&(_, positions)| positions))
            .filter(|(_, [unanswered, _])| unanswered.is_none() || self.is_reachable)
            .filter(|_| self.unanswered_count < limit)
            .map(|&(index, _)| index);
        let has_spare_port = candidates.iter().any(|&(index, [unanswered, used])| {
            Some(index) != selected && unanswered.is_none() && (current.is_some() || used.is_none())
        });
        self.index = selected.unwrap_or(self.index);
        self.selected_port = selected.map(|index| dial_ports[index % dial_ports.len()]);
        if let Some(port) = self.selected_port {
            record_port(used_ports, now, port);
        }
        PortSelection {
            port: self.selected_port,
            keeps_ephemeral_port: self.is_reachable
                && (selected.is_some() || self.unanswered_count >= limit),
            needs_further_port: !has_spare_port,
        }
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
    pub fn handle_retry(&mut self) {
        if self.selected_port.is_some() {
            self.unanswered_count = 0;
        }
    }

    pub fn handle_unanswered(&mut self, now: Nanos) {
        let Some(port) = self.selected_port else {
            (self.is_reachable, self.has_found_outage) = (false, true);
            return;
        };
        record_port(&mut lock_marks(&self.marks).unanswered_ports, now, port);
        self.unanswered_count += 1;
    }

    /// Handles an answer to an ephemeral port. If a dial port was selected, the kernel could not use it.
    pub fn handle_ephemeral_answer(&mut self) {
        self.index += usize::from(self.selected_port.is_some());
        self.unanswered_count = match std::mem::replace(&mut self.is_reachable, true) {
            true => self.unanswered_count.saturating_add(1),
            false => 0,
        };
        self.refusal_limit = self.refusal_limit.max(2 * self.refused_count);
    }

    /// Ends a series of dials.
    pub fn finish_series(&mut self) {
        self.stall_start = None;
        (self.refused_count, self.refusal_limit) = (0, INITIAL_REFUSAL_LIMIT);
        self.has_found_outage = false;
        (self.unanswered_count, self.is_reachable) = (0, false);
    }
}
