//! Finding out whether unused paths keep a firewall's table full.
//!
//! An unanswered dial may mean only a dead or slow peer. So a path is closed only if it has carried
//! no message for a while, and new connections to its own peer get no answer while the path itself
//! does. In an outage, neither gets one.
//!
//! A full table also fails the dial-back check. So a path that is closed without a successful one is later
//! reopened to repeat it, and then stays open only if its peer cannot dial.

use std::collections::VecDeque;

use crate::Nanos;
use crate::timeouts::{REDIAL_NS, UNUSED_PATH_NS};

/// One SYN may be lost by chance.
const REQUIRED_UNANSWERED_COUNT: u8 = 2;

/// A path's owner, and the messages that it has sent and received.
pub type PathUsage<K> = (K, u64);

pub struct TableCheck<K> {
    /// The last one is tested first.
    candidates: Vec<PathUsage<K>>,
    next_test_at: Nanos,
    tested_at: Nanos,
    unanswered_count: u8,
    /// The paths to reopen, and by when each has repeated its dial-back check, earliest first.
    rechecks: VecDeque<(Nanos, PathUsage<K>)>,
}

impl<K> Default for TableCheck<K> {
    fn default() -> Self {
        Self {
            candidates: Vec::new(),
            next_test_at: Nanos::MAX,
            tested_at: 0,
            unanswered_count: 0,
            rechecks: VecDeque::new(),
        }
    }
}

impl<K: Copy> TableCheck<K> {
    /// Starts to observe `paths`, unless a check is in progress.
    pub fn handle_unanswered_dial(
        &mut self,
        now: Nanos,
        paths: impl Iterator<Item = PathUsage<K>>,
    ) {
        if self.candidates.is_empty() && self.next_test_at == Nanos::MAX {
            self.candidates.extend(paths);
            self.next_test_at = now + UNUSED_PATH_NS;
        }
    }

    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        (self.rechecks.front()).map_or(self.next_test_at, |&(time, _)| time.min(self.next_test_at))
    }

    /// Returns when to reopen a closed path. By then its entry has expired, and waiting dials have had it.
    pub fn schedule_recheck(&mut self, now: Nanos, usage: PathUsage<K>) -> Nanos {
        let last_end = self.rechecks.back().map_or(0, |&(time, _)| time);
        let start = last_end.max(now + UNUSED_PATH_NS);
        self.rechecks.push_back((start + REDIAL_NS, usage));
        start
    }

    pub fn pop_finished_recheck(&mut self, now: Nanos) -> Option<PathUsage<K>> {
        Some(self.rechecks.pop_front_if(|(time, _)| now >= *time)?.1)
    }

    /// Returns the path whose peer to dial as a test, if one is due.
    pub fn begin_test(
        &mut self,
        now: Nanos,
        is_unused: impl Fn(PathUsage<K>) -> bool,
    ) -> Option<K> {
        if now < self.next_test_at {
            return None;
        }
        (self.tested_at, self.next_test_at) = (now, Nanos::MAX);
        while self.candidates.pop_if(|usage| !is_unused(*usage)).is_some() {
            self.unanswered_count = 0;
        }
        Some(self.candidates.last()?.0)
    }

    /// Returns the path under test, and when its test began.
    pub fn get_test(&self) -> Option<(K, Nanos)> {
        Some((self.candidates.last()?.0, self.tested_at))
    }

    /// Ends the test of a path that is silent too, and continues with the next.
    pub fn skip_path(&mut self, now: Nanos) {
        self.candidates.pop();
        (self.next_test_at, self.unanswered_count) = (now, 0);
    }

    /// Returns the path to close if it is still unused.
    pub fn finish_test(&mut self, now: Nanos, is_answered: bool) -> Option<PathUsage<K>> {
        if is_answered {
            *self = Self::default();
            return None;
        }
        self.next_test_at = now;
        self.unanswered_count = (self.unanswered_count + 1) % REQUIRED_UNANSWERED_COUNT;
        self.candidates.pop_if(|_| self.unanswered_count == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the paths that are closed after `answers`. Path 2 is in use.
    fn list_closed_paths(answers: &[bool]) -> Vec<u8> {
        let mut check = TableCheck::default();
        check.handle_unanswered_dial(0, (0..4).map(|key| (key, 7)));
        assert_eq!(check.get_deadline(), UNUSED_PATH_NS);
        let run_test = |&is_answered: &bool| {
            check.begin_test(UNUSED_PATH_NS, |(key, _)| key != 2)?;
            Some(check.finish_test(UNUSED_PATH_NS, is_answered)?.0)
        };
        answers.iter().filter_map(run_test).collect()
    }

    #[test]
    fn no_path_is_closed_while_its_peer_answers_new_connections() {
        assert_eq!(list_closed_paths(&[true, false, false]), [0_u8; 0]);
        assert_eq!(list_closed_paths(&[false, true, false, false]), [0_u8; 0]);
    }

    #[test]
    fn unused_paths_are_closed_until_a_test_is_answered() {
        assert_eq!(
            list_closed_paths(&[false, false, false, false, true, false, false]),
            [3, 1]
        );
    }
}
