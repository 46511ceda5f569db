//! Finding out whether a new peer is a fenced peer's successor, by who answers at that peer's address.
//!
//! Only another endpoint's answer admits the new peer. After silence or a refusal, the address may lead to
//! that peer, or be about to.

use std::net::SocketAddr;

use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use crate::Nanos;
use crate::timeouts::REDIAL_NS;

/// Bounds the dials for one candidate. The addresses of the latest fences are dialled.
pub const MAX_FENCE_DIALS: usize = 1024;
/// The oldest check beyond this number is forgotten, and repeated when its candidate next connects.
const MAX_CHECKS: usize = 1024;
/// The interval between the dial series for an address, and the longest wait of a fail-fast message.
const CHECK_INTERVAL_NS: Nanos = REDIAL_NS / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FenceStatus {
    Unfenced,
    /// The answers are expected shortly.
    Pending,
    /// An address has had no answer for `CHECK_INTERVAL_NS`.
    Unanswered,
    Fenced,
}

#[derive(Clone, Copy, Debug, Default)]
struct DialledAddress {
    next_dial_at: Nanos,
    /// The serial number of the latest answer.
    answer_serial: u64,
}

#[derive(Clone, Copy, Debug)]
struct FenceCheck {
    started_at: Nanos,
    /// Answers with a higher serial number count.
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
    /// Returns whether `incarnation` answers at one of `addresses`. Calls `start_dial` for each address
    /// whose dial is due.
    pub fn evaluate_candidate(
        &mut self,
        now: Nanos,
        incarnation: u64,
        addresses: &[SocketAddr],
        mut start_dial: impl FnMut(SocketAddr),
    ) -> FenceStatus {
        if addresses.is_empty() {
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
        let mut is_waiting = false;
        for &address in addresses {
            let state = self
                .addresses
                .entry(address)
                .or_insert_with(Default::default);
            if state.answer_serial <= check.last_serial {
                is_waiting = true;
                if now >= state.next_dial_at {
                    state.next_dial_at = now + CHECK_INTERVAL_NS;
                    start_dial(address);
                }
            }
        }
        match is_waiting {
            false => FenceStatus::Unfenced,
            true if now < check.started_at + CHECK_INTERVAL_NS => FenceStatus::Pending,
            true => FenceStatus::Unanswered,
        }
    }

    /// Records that `incarnation` has answered a dial of `address`.
    pub fn record_answer(&mut self, address: SocketAddr, incarnation: u64) {
        let Some(state) = self.addresses.get_mut(&address) else {
            return;
        };
        self.last_serial += 1;
        state.answer_serial = self.last_serial;
        state.next_dial_at = 0;
        if let Some(check) = self.checks.get_mut(&incarnation) {
            check.has_candidate_answered = true;
        }
    }
}
