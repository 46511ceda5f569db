//! Sharing the link's grant budget among peers, shortest message first.
//!
//! The budget is what arrived during the last round trip, plus a constant slack, plus twice what
//! the link could have carried and did not. A saturated link then queues about the slack.

use super::Engine;

use crate::congestion::GrantSummary;
use crate::session::Session;
use crate::{CongestionControl, MILLISECOND, Nanos};

/// How often peers that wait for reassembly memory are tried again.
const MEMORY_RETRY_NS: Nanos = MILLISECOND;
/// The link also counts as saturated if it was on average over this many burst times. A receiver
/// that sleeps sees gaps of a round trip between batches, and must not take them for an empty queue.
const SATURATION_BURSTS: u64 = 128;

/// A sum whose terms decay, so that it settles at the input rate times the time constant.
#[derive(Default)]
struct DecayingSum {
    value: f64,
    updated_at: Nanos,
    time_constant: Nanos,
}

impl DecayingSum {
    /// Adds what arrived since the last update, and returns the sum.
    fn add_amount(&mut self, now: Nanos, amount: f64, time_constant: Nanos) -> f64 {
        let previous = std::mem::replace(&mut self.time_constant, time_constant);
        // A longer time constant must not look like a lower rate.
        self.value *= time_constant as f64 / previous.max(1) as f64;
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.value =
            (self.value + amount) * time_constant as f64 / (time_constant + elapsed) as f64;
        self.value
    }
}

pub(super) struct GrantScheduler {
    /// Subflows whose announcements or arrivals may allow new grants.
    pub updates: Vec<u32>,
    /// Peers with bytes to grant, sorted by priority.
    waiting: Vec<(u64, u32)>,
    /// Peers with granted bytes outstanding.
    granted: Vec<u32>,
    arrival_totals: [u64; 2],
    wire_bytes: DecayingSum,
    /// Like `wire_bytes`, over `SATURATION_BURSTS`.
    sustained_bytes: DecayingSum,
    byte_delay: DecayingSum,
    /// The target round trip of the peer that was granted last.
    time_constant_ns: Nanos,

    pub deadline: Nanos,
}

impl Default for GrantScheduler {
    fn default() -> Self {
        Self {
            updates: Vec::new(),
            waiting: Vec::new(),
            granted: Vec::new(),
            arrival_totals: [0; 2],
            wire_bytes: DecayingSum::default(),
            sustained_bytes: DecayingSum::default(),
            byte_delay: DecayingSum::default(),
            time_constant_ns: 1,

            deadline: Nanos::MAX,
        }
    }
}

impl GrantScheduler {
    /// Schedules the subflow at `index` for an update if its `session` needs one.
    pub fn check_update(&mut self, index: u32, session: &mut Session) {
        if session
            .get_reassembly_mut()
            .is_some_and(|reassembly| reassembly.take_grant_update())
            && self.updates.last() != Some(&index)
        {
            self.updates.push(index);
        }
    }

    pub fn remove_peer(&mut self, index: u32) {
        self.set_priority(index, None);
        self.granted.retain(|&granted| granted != index);
    }

    fn set_priority(&mut self, index: u32, priority: Option<u64>) {
        if let Some(position) = self.waiting.iter().position(|entry| entry.1 == index) {
            self.waiting.remove(position);
        }
        if let Some(priority) = priority {
            self.waiting.insert(
                self.waiting
                    .partition_point(|&entry| entry < (priority, index)),
                (priority, index),
            );
        }
    }
}

impl Engine {
    #[inline]
    pub(super) fn issue_grants(&mut self, now: Nanos) {
        if !self.grants.updates.is_empty() || now >= self.grants.deadline {
            self.run_grant_scheduler(now);
        }
    }

    fn update_grant_lists(&mut self, index: u32) {
        if let Some(reassembly) = self
            .subflows
            .get_mut(index)
            .and_then(|peer| peer.session.get_reassembly_mut())
        {
            reassembly
                .get_window_mut()
                .apply_arrivals(&mut self.link_state);
        }
        let reassembly = self
            .subflows
            .get_mut(index)
            .and_then(|peer| peer.session.get_reassembly());
        self.grants.set_priority(
            index,
            reassembly.and_then(|reassembly| reassembly.get_priority()),
        );
        if let Some(window) = reassembly
            .map(|reassembly| reassembly.get_window())
            .filter(|window| window.outstanding_bytes > 0)
        {
            self.grants.time_constant_ns = window.get_target_rtt();
            if !self.grants.granted.contains(&index) {
                self.grants.granted.push(index);
            }
        }
    }

    /// Returns the outstanding bytes that count against the budget. Those of a stopped or
    /// unreachable sender, and those that kernel TCP paces, do not.
    fn sum_outstanding_bytes(&mut self, now: Nanos) -> usize {
        let mut total = 0;
        self.grants.granted.retain(|&index| {
            let Some(peer) = self.subflows.get_mut(index).filter(|peer| {
                peer.session
                    .get_path()
                    .is_some_and(|path| path.get_flow().is_some())
            }) else {
                return false;
            };
            let Some(window) = peer
                .session
                .get_reassembly()
                .map(|reassembly| reassembly.get_window())
            else {
                return false;
            };
            // On a saturated link, late bytes may be in its queue.
            let is_late = now >= window.get_stale_time();
            let is_counted =
                window.outstanding_bytes > 0 && (!is_late || self.link_state.is_link_saturated);
            if is_counted {
                total += window.outstanding_bytes;
                self.grants.deadline = self.grants.deadline.min(if is_late {
                    now + window.get_target_rtt()
                } else {
                    window.get_stale_time()
                });
            }
            is_counted
        });
        total
    }

    fn compute_budget(&mut self, now: Nanos) -> usize {
        let grants = &mut self.grants;
        let totals = self.link_state.link.read_arrivals();
        let [wire_bytes, byte_delay] =
            [0, 1].map(|index| totals[index].wrapping_sub(grants.arrival_totals[index]) as f64);
        grants.arrival_totals = totals;
        let time_constant = grants.time_constant_ns;
        let in_transit = grants
            .byte_delay
            .add_amount(now, byte_delay * 1024.0, time_constant)
            / time_constant as f64;
        let parameters = &self.link_state.parameters;
        let link_bytes = parameters.bytes_per_ns * time_constant as f64;
        let unused_bytes =
            (link_bytes - grants.wire_bytes.add_amount(now, wire_bytes, time_constant)).max(0.0);
        let sustained_ns = SATURATION_BURSTS * parameters.burst_ns;
        let sustained_rate = grants
            .sustained_bytes
            .add_amount(now, wire_bytes, sustained_ns)
            / sustained_ns as f64;
        self.link_state.is_link_saturated = unused_bytes < link_bytes / 8.0
            || (parameters.is_paced() && sustained_rate > parameters.bytes_per_ns * 7.0 / 8.0);
        let slack = parameters.budget_slack_bytes * self.link_state.get_burst_bytes(now)
            / parameters.burst_bytes;
        match self.config.tuning.congestion_control {
            CongestionControl::GrantsOnly if parameters.is_paced() => link_bytes as usize + slack,
            CongestionControl::Homa => 400_000,
            _ => (in_transit + 2.0 * unused_bytes) as usize + slack,
        }
    }

    fn run_grant_scheduler(&mut self, now: Nanos) {
        while let Some(index) = self.grants.updates.pop() {
            self.update_grant_lists(index);
        }
        self.grants.deadline = Nanos::MAX;

        let others = self.link_state.link.read_other_grants(now);
        self.link_state.waiting_peer_count = others.waiting_peer_count + self.grants.waiting.len();
        let budget = self
            .compute_budget(now)
            .saturating_sub(others.outstanding_bytes as usize);
        let mut outstanding_bytes = self.sum_outstanding_bytes(now);
        let mut blocked_priority = u64::MAX;
        let mut position = 0;
        while let Some(&(priority, index)) = self.grants.waiting.get(position) {
            let room = if others.blocked_priority < priority {
                0
            } else {
                budget.saturating_sub(outstanding_bytes)
            };
            match self.subflows.get_mut(index).and_then(|peer| {
                peer.session.issue_grant(
                    now,
                    room,
                    peer.dialer.fallback.allows_tags(now),
                    &self.link_state,
                    &mut self.receive_budget,
                )
            }) {
                None => {
                    let reassembly = self
                        .subflows
                        .get_mut(index)
                        .and_then(|peer| peer.session.get_reassembly());
                    if let Some(resume_at) = reassembly
                        .map(|reassembly| reassembly.get_window().resume_at)
                        .filter(|&time| time > now)
                    {
                        self.grants.deadline = self.grants.deadline.min(resume_at);
                    }
                    position += 1;
                }
                Some(0) => {
                    blocked_priority = priority;
                    break;
                }
                Some(bytes) => {
                    outstanding_bytes += bytes;
                    self.subflows.mark_ready(index);
                    self.update_grant_lists(index);
                }
            }
        }
        self.link_state.link.publish_grants(
            now,
            &GrantSummary {
                outstanding_bytes: outstanding_bytes as u64,
                blocked_priority,
                waiting_peer_count: self.grants.waiting.len(),
            },
        );
        let retry_ns = match blocked_priority {
            u64::MAX if self.grants.waiting.is_empty() && outstanding_bytes == 0 => return,
            u64::MAX => MEMORY_RETRY_NS,
            _ => self.link_state.parameters.burst_ns,
        };
        self.grants.deadline = self.grants.deadline.min(now + retry_ns);
    }
}
