//! Finding out whether a new peer is a fenced peer's successor, by who answers at that peer's address.

use std::net::SocketAddr;

use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use crate::Nanos;
use crate::timeouts::REDIAL_NS;
use crate::wire::frame::Rejection;

/// Bounds the dials for one candidate. The addresses of the latest fences are dialled.
pub const MAX_FENCE_DIALS: usize = 1024;
/// The oldest check beyond this number is forgotten, and repeated when its candidate next connects.
const MAX_CHECKS: usize = 1024;
/// The wait for the answers. It covers one lost SYN, and leaves time to connect within a second.
const CHECK_TIMEOUT_NS: Nanos = REDIAL_NS / 2;

#[derive(Clone, Copy, Debug, Default)]
struct DialledAddress {
    next_dial_at: Nanos,
    /// The serial number of the latest answer or refusal.
    answer_serial: u64,
}

#[derive(Clone, Copy, Debug)]
enum FenceCheck {
    /// Answers with a serial number above `last_serial` count.
    Open {
        started_at: Nanos,
        last_serial: u64,
    },
    Finished(Result<(), Rejection>),
}

#[derive(Clone, Debug, Default)]
pub struct FenceChecks {
    addresses: LinkedHashMap<SocketAddr, DialledAddress, FxBuildHasher>,
    /// By the candidate's incarnation.
    checks: LinkedHashMap<u64, FenceCheck, FxBuildHasher>,
    last_serial: u64,
}

impl FenceChecks {
    /// Fails if `incarnation` answers at one of `addresses`, or while that is open. Calls `start_dial` for
    /// each address whose dial is due.
    pub fn evaluate_candidate(
        &mut self,
        now: Nanos,
        incarnation: u64,
        addresses: &[SocketAddr],
        mut start_dial: impl FnMut(SocketAddr),
    ) -> Result<(), Rejection> {
        if addresses.is_empty() {
            return Ok(());
        }
        while self.checks.len() > MAX_CHECKS {
            self.checks.pop_front();
        }
        while self.addresses.len() > 2 * MAX_FENCE_DIALS {
            self.addresses.pop_front();
        }
        let check = (self.checks.entry(incarnation)).or_insert(FenceCheck::Open {
            started_at: now,
            last_serial: self.last_serial,
        });
        let (started_at, last_serial) = match *check {
            FenceCheck::Open {
                started_at,
                last_serial,
            } => (started_at, last_serial),
            FenceCheck::Finished(result) => return result,
        };
        let mut is_waiting = false;
        for &address in addresses {
            let state = self
                .addresses
                .entry(address)
                .or_insert_with(Default::default);
            if state.answer_serial <= last_serial {
                is_waiting = true;
                if now >= state.next_dial_at {
                    state.next_dial_at = now + CHECK_TIMEOUT_NS;
                    start_dial(address);
                }
            }
        }
        if is_waiting && now < started_at + CHECK_TIMEOUT_NS {
            return Err(Rejection::Retry);
        }
        *check = FenceCheck::Finished(Ok(()));
        Ok(())
    }

    /// Records that `incarnation` has answered a dial of `address`, or with `None` that it was refused.
    pub fn record_answer(&mut self, address: SocketAddr, incarnation: Option<u64>) {
        let Some(state) = self.addresses.get_mut(&address) else {
            return;
        };
        self.last_serial += 1;
        state.answer_serial = self.last_serial;
        state.next_dial_at = 0;
        if let Some(check) = incarnation.and_then(|id| self.checks.get_mut(&id)) {
            *check = FenceCheck::Finished(Err(Rejection::Denied));
        }
    }
}
