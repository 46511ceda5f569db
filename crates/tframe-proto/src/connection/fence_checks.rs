//! Finding out whether a new peer is a fenced peer's successor, by who answers at that peer's address.

use std::net::SocketAddr;

use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use crate::Nanos;
use crate::timeouts::{CONNECT_TIMEOUT_NS, REDIAL_NS};

/// Bounds the dials for one candidate. The addresses of the latest fences are dialled.
pub const MAX_FENCE_DIALS: usize = 1024;
/// The oldest check beyond this number is forgotten, and repeated when its candidate next connects.
const MAX_CHECKS: usize = 1024;
/// The interval between the dial series for an address. It is also the longest wait of a fail-fast
/// message, and for an answer that is not required.
const CHECK_INTERVAL_NS: Nanos = REDIAL_NS / 2;
/// The wait for a required answer once the dials of an address resume. Its candidates redial every
/// 10 to 20 ms meanwhile, so it is shorter than `CHECK_INTERVAL_NS`.
const RESUMPTION_TIMEOUT_NS: Nanos = 2 * CONNECT_TIMEOUT_NS;

/// An address at which a candidate answers only if it is the successor of a fenced peer.
#[derive(Clone, Copy, Debug)]
pub struct FenceDial {
    pub address: SocketAddr,
    /// Whether only another endpoint's answer admits the candidate. After silence or a refusal, the
    /// address may lead to the candidate, or be about to.
    pub requires_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FenceStatus {
    Unfenced,
    /// The answers are expected shortly.
    Pending,
    /// A required answer is overdue, or the dial was refused. A later answer still admits the candidate.
    Unanswered,
    Fenced,
}

#[derive(Clone, Copy, Debug, Default)]
struct DialledAddress {
    next_dial_at: Nanos,
    /// The latest serial number when the last dial series began.
    dial_serial: u64,
    /// The serial number of the latest answer.
    answer_serial: u64,
    refusal_serial: u64,
    /// When the last dial series ends, or 0 after an answer.
    series_end: Nanos,
    /// Until this time no required answer is overdue.
    answer_deadline: Nanos,
}

impl DialledAddress {
    /// Discards the silence and the refusals of dial series that have ended, because the outage may be over.
    fn expire_failures(&mut self, now: Nanos) {
        if now >= self.series_end {
            self.refusal_serial = 0;
            self.answer_deadline = now + RESUMPTION_TIMEOUT_NS;
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct FenceCheck {
    started_at: Nanos,
    /// Answers and refusals with a higher serial number count.
    last_serial: u64,
    has_candidate_answered: bool,
}

#[derive(Clone, Debug, Default)]
pub struct FenceChecks {
    addresses: LinkedHashMap<SocketAddr, DialledAddress, FxBuildHasher>,
    /// By the candidate's incarnation.
    checks: LinkedHashMap<u64, FenceCheck, FxBuildHasher>,
    last_serial: u64,
}

impl FenceChecks {
    /// Returns whether `incarnation` answers at the address of one of `dials`. Calls `start_dial` for each address
    /// whose dial is due.
    pub fn evaluate_candidate(
        &mut self,
        now: Nanos,
        incarnation: u64,
        dials: &[FenceDial],
        mut start_dial: impl FnMut(SocketAddr),
    ) -> FenceStatus {
        if dials.is_empty() {
            return FenceStatus::Unfenced;
        }
        while self.checks.len() > MAX_CHECKS {
            self.checks.pop_front();
        }
        while self.addresses.len() > 2 * MAX_FENCE_DIALS {
            self.addresses.pop_front();
        }
        let check = (self.checks.entry(incarnation)).or_insert(FenceCheck {
            started_at: now,
            last_serial: self.last_serial,
            has_candidate_answered: false,
        });
        if check.has_candidate_answered {
            return FenceStatus::Fenced;
        }
        let (mut is_waiting, mut is_unanswered) = (false, false);
        let is_overdue = now >= check.started_at + CHECK_INTERVAL_NS;
        for &FenceDial {
            address,
            requires_answer,
        } in dials
        {
            let state = self
                .addresses
                .entry(address)
                .or_insert_with(Default::default);
            if state.answer_serial > check.last_serial {
                continue;
            }
            if requires_answer {
                state.expire_failures(now);
            }
            let is_overdue = is_overdue && !(requires_answer && now < state.answer_deadline);
            let is_vacant = is_overdue || state.refusal_serial > check.last_serial;
            if requires_answer || !is_vacant {
                is_waiting = true;
                is_unanswered |= is_vacant;
                // A new candidate does not wait for the backoff of refused dials.
                if now >= state.next_dial_at
                    || (state.refusal_serial > state.dial_serial && !is_vacant)
                {
                    state.dial_serial = self.last_serial;
                    state.next_dial_at = now + CHECK_INTERVAL_NS;
                    state.series_end = now + REDIAL_NS;
                    start_dial(address);
                }
            }
        }
        match is_waiting {
            false => FenceStatus::Unfenced,
            true if !is_unanswered => FenceStatus::Pending,
            true => FenceStatus::Unanswered,
        }
    }

    pub fn record_refusal(&mut self, address: SocketAddr) {
        if let Some(state) = self.addresses.get_mut(&address) {
            self.last_serial += 1;
            state.refusal_serial = self.last_serial;
        }
    }

    /// Records that `incarnation` has answered a dial of `address`.
    pub fn record_answer(&mut self, address: SocketAddr, incarnation: u64) {
        let Some(state) = self.addresses.get_mut(&address) else {
            return;
        };
        self.last_serial += 1;
        state.answer_serial = self.last_serial;
        (state.next_dial_at, state.series_end) = (0, 0);
        if let Some(check) = self.checks.get_mut(&incarnation) {
            check.has_candidate_answered = true;
        }
    }
}
