//! The outstanding calls of a baseline transport.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{Delivery, Event, FailureReason};

struct Call {
    tag: u64,
    connection: u64,
    deadline: Instant,
}

/// Calls without an outcome. All have the same timeout, so they expire in the order of their numbers.
pub(super) struct CallTable {
    timeout: Duration,
    first_number: u32,
    calls: VecDeque<Option<Call>>,
}

impl CallTable {
    pub(super) fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            first_number: 0,
            calls: VecDeque::new(),
        }
    }

    /// Records a call and returns its number.
    pub(super) fn insert(&mut self, now: Instant, connection: u64, tag: u64) -> u32 {
        let number = self.first_number.wrapping_add(self.calls.len() as u32);
        self.calls.push_back(Some(Call {
            tag,
            connection,
            deadline: now + self.timeout,
        }));
        number
    }

    /// Ends a call and returns its tag, unless it has ended or belongs to another connection.
    pub(super) fn complete(&mut self, connection: u64, number: u32) -> Option<u64> {
        let index = number.wrapping_sub(self.first_number) as usize;
        let call = self.calls.get_mut(index)?;
        Some(call.take_if(|call| call.connection == connection)?.tag)
    }

    /// Fails the calls whose deadline has passed.
    pub(super) fn expire(&mut self, now: Instant, events: &mut Vec<Event>) {
        let has_ended = |call: &mut Option<Call>| call.as_ref().is_none_or(|c| c.deadline <= now);
        while let Some(call) = self.calls.pop_front_if(has_ended) {
            self.first_number = self.first_number.wrapping_add(1);
            events.extend(call.map(|call| build_failure(&call, FailureReason::Timeout)));
        }
    }

    /// Fails the calls on a connection that has closed.
    pub(super) fn fail_connection(&mut self, connection: u64, events: &mut Vec<Event>) {
        let failed = self
            .calls
            .iter_mut()
            .filter_map(|call| call.take_if(|call| call.connection == connection));
        events.extend(failed.map(|call| build_failure(&call, FailureReason::Unreachable)));
    }

    /// Returns a time at or before the next expiry.
    pub(super) fn get_next_deadline(&self) -> Option<Instant> {
        self.calls.iter().flatten().next().map(|call| call.deadline)
    }
}

fn build_failure(call: &Call, reason: FailureReason) -> Event {
    Event::Failed {
        tag: call.tag,
        reason,
        delivery: Delivery::Unknown,
    }
}
