//! Which incarnation holds a name at this endpoint.

use std::cmp::Ordering;
use std::collections::VecDeque;

use super::incarnation::{Incarnation, StartTime, order_within_process};
use crate::session::{ClockSample, SharedLease};
use crate::timeouts::{AGE_DRIFT_DIVISOR, CHALLENGE_RESULT_NS};
use crate::{MICROSECOND, Nanos};

/// Superseded incarnations that are recognized even if their clock has stopped in the meantime.
const MAX_SUPERSEDED_IDS: usize = 16;

/// How the incumbent can be asked whether it still runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reachability {
    /// It has no subflow.
    Forgotten,
    Disconnected,
    Connected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// The candidate is the incumbent, or the name's first.
    Incumbent,
    /// The candidate has replaced the incumbent, whose lease is revoked.
    Successor,
    /// The same, but the incumbent's start is too imprecise to show that it is the earlier one, or
    /// only the incumbent is authenticated. It is not superseded, and is judged as a candidate if it returns.
    Replacement,
    /// The caller asks the incumbent for an echo, and the candidate retries.
    Challenge,
    /// The incumbent still has time to answer.
    Wait,
    /// The incumbent has answered.
    NameInUse,
    /// The candidate is not younger than an incarnation that was accepted.
    Superseded,
}

#[derive(Clone, Debug, Default)]
#[cfg_attr(test, derive(Hash))]
pub struct Succession {
    incumbent: Option<Incarnation>,
    lease: SharedLease,
    superseded_ids: VecDeque<u64>,
    challenged_at: Option<Nanos>,
    /// The latest candidate, and the most precise measurement of its start.
    candidate_start: Option<(u64, StartTime)>,
}

impl Succession {
    pub fn get_incumbent(&self) -> Option<&Incarnation> {
        self.incumbent.as_ref()
    }

    /// Returns the incumbent's lease.
    pub fn get_lease(&self) -> &SharedLease {
        &self.lease
    }

    pub fn evaluate_candidate(
        &mut self,
        now: Nanos,
        mut candidate: Incarnation,
        reachability: Reachability,
    ) -> Decision {
        let incumbent = self.incumbent.get_or_insert_with(|| {
            self.lease = SharedLease::new(candidate.lease_ns);
            candidate
        });
        if incumbent.id == candidate.id && incumbent.principal != candidate.principal {
            return Decision::NameInUse;
        }
        if (incumbent.id, incumbent.secret) == (candidate.id, candidate.secret) {
            incumbent.start.refine(candidate.start, AGE_DRIFT_DIVISOR);
            incumbent.location = candidate.location;
            return Decision::Incumbent;
        }
        // This is no successor, so one of the two is an impostor. Silence does not show which.
        if incumbent.id == candidate.id && reachability != Reachability::Forgotten {
            return Decision::NameInUse;
        }
        // After a slow handshake the candidate may have stopped, and the incumbent be its successor.
        if candidate.start.answered_at >= candidate.start.asked_at + candidate.lease_ns {
            return Decision::Wait;
        }
        if let Some(ClockSample {
            earliest,
            latest,
            peer_time,
        }) = self.lease.get_sample()
        {
            let start = StartTime {
                asked_at: earliest,
                answered_at: latest + MICROSECOND,
                estimated_at: earliest.midpoint(latest),
                age_ns: peer_time.saturating_sub(incumbent.start_on_own_clock),
            };
            incumbent.start.refine(start, AGE_DRIFT_DIVISOR);
        }
        if let Some((_, start)) = self.candidate_start.filter(|&(id, _)| id == candidate.id) {
            candidate.start.refine(start, AGE_DRIFT_DIVISOR);
        }
        self.candidate_start = Some((candidate.id, candidate.start));
        let incumbent = *incumbent;
        // A dial to the incumbent's address would reach the candidate.
        let is_absent = reachability == Reachability::Forgotten
            || (reachability == Reachability::Disconnected
                && incumbent.location == candidate.location);
        let order = self.order_candidate(&candidate, &incumbent);
        // A plaintext candidate gets the name of an authenticated incumbent only if that is silent.
        let is_unproved = incumbent.principal.is_some() && candidate.principal.is_none();
        if order == Some(Ordering::Greater)
            && candidate.fencing_token > incumbent.fencing_token
            && !is_unproved
        {
            self.lease.suspend_renewals(now);
        } else if order != Some(Ordering::Less)
            && !is_absent
            && let Some(decision) = self.challenge_incumbent(now)
        {
            return decision;
        }
        // Refusing a likely successor of a silent incumbent would lock the name for good.
        let decision = match order.or_else(|| candidate.start.compare(&incumbent.start, u64::MAX)) {
            Some(Ordering::Equal | Ordering::Greater) => Decision::Successor,
            None if candidate.start.is_less_precise(&incumbent.start) => return Decision::Wait,
            None if incumbent.start.is_less_precise(&candidate.start) => Decision::Replacement,
            None if candidate.start.is_probably_later(&incumbent.start) => Decision::Successor,
            // What a plaintext peer has stated must not stop an authenticated one.
            _ if candidate.principal.is_some() && incumbent.principal.is_none() => {
                return Decision::NameInUse;
            }
            None | Some(Ordering::Less) => {
                self.add_superseded_id(candidate.id);
                return Decision::Superseded;
            }
        };
        if !self.lease.revoke(now) {
            return Decision::Wait;
        }
        let decision = if is_unproved {
            Decision::Replacement
        } else {
            decision
        };
        if decision == Decision::Successor && incumbent.id != candidate.id {
            self.add_superseded_id(incumbent.id);
        }
        self.incumbent = Some(candidate);
        self.lease = SharedLease::new(candidate.lease_ns);
        self.challenged_at = None;
        decision
    }

    /// Returns whether a current challenge still needs an echo from the incumbent.
    pub fn awaits_echo(&self, now: Nanos) -> bool {
        (self.get_challenge_end(now)).is_some_and(|end| self.lease.get_end() < Some(end))
    }

    /// Returns the end of a lease from the start of the challenge, unless its result has lapsed.
    fn get_challenge_end(&self, now: Nanos) -> Option<Nanos> {
        Some(self.challenged_at? + self.lease.get_duration())
            .filter(|end| now < end + CHALLENGE_RESULT_NS)
    }

    /// Returns whether `evaluate_candidate` tells incarnation `id` that it is superseded, whatever its credentials.
    pub fn is_superseded(&self, id: u64, is_authenticated: bool) -> bool {
        self.incumbent.as_ref().is_some_and(|incumbent| {
            self.order_by_id(id, incumbent) == Some(Ordering::Less)
                && (!is_authenticated || incumbent.principal.is_some())
        })
    }

    /// Returns `None` unless `id` belongs to the process of `incumbent` or to a superseded one.
    fn order_by_id(&self, id: u64, incumbent: &Incarnation) -> Option<Ordering> {
        let has_same_process = |other: &u64| order_within_process(id, *other).is_some();
        order_within_process(id, incumbent.id).or_else(|| {
            (self.superseded_ids.iter().any(has_same_process)).then_some(Ordering::Less)
        })
    }

    /// Returns `None` if drift could account for the difference in age.
    ///
    /// Returns `Equal` if the candidate has the incumbent's identifier and not its secret.
    fn order_candidate(
        &self,
        candidate: &Incarnation,
        incumbent: &Incarnation,
    ) -> Option<Ordering> {
        if let Some(order) = self.order_by_id(candidate.id, incumbent) {
            Some(order)
        } else if candidate.fencing_token != incumbent.fencing_token {
            Some(candidate.fencing_token.cmp(&incumbent.fencing_token))
        } else if candidate.follows_on_same_host(incumbent) {
            Some(Ordering::Greater)
        } else {
            (candidate.start).compare(&incumbent.start, AGE_DRIFT_DIVISOR)
        }
    }

    /// Gives the incumbent one lease to prove that it runs. Returns `None` if it has not.
    fn challenge_incumbent(&mut self, now: Nanos) -> Option<Decision> {
        let Some(challenge_end) = self.get_challenge_end(now) else {
            // Tokens have this resolution.
            self.challenged_at = Some(now - now % MICROSECOND);
            return Some(Decision::Challenge);
        };
        if self.lease.get_end() >= Some(challenge_end) {
            // The next attempt challenges again, in case the incumbent has stopped by then.
            self.challenged_at = None;
            return Some(Decision::NameInUse);
        }
        (now < challenge_end).then_some(Decision::Wait)
    }

    fn add_superseded_id(&mut self, id: u64) {
        if !self.superseded_ids.contains(&id) {
            self.superseded_ids.truncate(MAX_SUPERSEDED_IDS - 1);
            self.superseded_ids.push_front(id);
        }
    }

    /// Gives a clone its own copy of the lease.
    #[cfg(test)]
    pub fn detach_lease(&mut self) {
        let end = std::mem::take(&mut self.lease).get_end();
        assert!(self.lease.extend(end.unwrap()));
    }
}

#[cfg(test)]
mod tests {
    use crate::LEASE_NS;
    use std::net::SocketAddr;

    use super::Reachability::{Connected, Disconnected, Forgotten};
    use super::*;
    use crate::connection::incarnation::Location;
    use crate::connection::secret::Secret;
    use crate::{MILLISECOND, SECOND};

    const NOW: Nanos = 100 * SECOND;

    fn create_incarnation(id: u64, host: u8, started_at: Nanos) -> Incarnation {
        let stated_address = SocketAddr::from(([192, 0, 2, host], 7000));
        Incarnation {
            id,
            fencing_token: 0,
            lease_ns: LEASE_NS,
            start: StartTime {
                asked_at: NOW - MILLISECOND,
                answered_at: NOW,
                estimated_at: NOW - MILLISECOND / 2,
                age_ns: NOW - started_at,
            },
            start_on_own_clock: 0,
            boot_id: 0,
            location: Location {
                addresses: [stated_address; 2],
                stated_address,
                observed_ip: stated_address.ip(),
            },
            secret: Secret(id.into()),
            principal: None,
        }
    }

    /// The incumbent is incarnation 1 on host 1, and started at 50 s.
    fn create_succession() -> Succession {
        let mut succession = Succession::default();
        let first = create_incarnation(1, 1, 50 * SECOND);
        assert_eq!(
            succession.evaluate_candidate(NOW, first, Forgotten),
            Decision::Incumbent
        );
        succession
    }

    fn list_decisions(succession: &mut Succession, candidate: Incarnation) -> [Decision; 3] {
        [0, LEASE_NS - 1, LEASE_NS]
            .map(|delay| succession.evaluate_candidate(NOW + delay, candidate, Connected))
    }

    const UNANSWERED_CHALLENGE: [Decision; 3] =
        [Decision::Challenge, Decision::Wait, Decision::Successor];

    #[test]
    fn older_incarnation_is_superseded_although_it_was_never_seen() {
        for (host, reachability) in [(2, Connected), (2, Forgotten), (1, Disconnected)] {
            let older = create_incarnation(2, host, 40 * SECOND);
            let decision = create_succession().evaluate_candidate(NOW, older, reachability);
            assert_eq!(decision, Decision::Superseded);
        }
    }

    #[test]
    fn younger_incarnation_replaces_a_silent_incumbent_and_revokes_its_lease() {
        let mut succession = create_succession();
        let lease = succession.get_lease().clone();
        let younger = create_incarnation(2, 2, 60 * SECOND);
        assert_eq!(
            list_decisions(&mut succession, younger),
            UNANSWERED_CHALLENGE
        );
        assert!(!lease.extend(2 * NOW));
    }

    #[test]
    fn incumbent_that_answers_keeps_its_name() {
        let (mut succession, candidate) =
            (create_succession(), create_incarnation(2, 2, 60 * SECOND));
        assert_eq!(
            succession.evaluate_candidate(NOW, candidate, Connected),
            Decision::Challenge
        );
        assert!(succession.get_lease().extend(NOW + LEASE_NS));
        let decision = succession.evaluate_candidate(NOW + LEASE_NS, candidate, Connected);
        assert_eq!(decision, Decision::NameInUse);
    }

    #[test]
    fn silent_incumbent_keeps_its_name_against_its_own_identifier() {
        let impostor = Incarnation {
            secret: Secret(99),
            ..create_incarnation(1, 1, 50 * SECOND)
        };
        for reachability in [Connected, Disconnected] {
            let mut succession = create_succession();
            for now in [NOW, NOW + LEASE_NS] {
                let decision = succession.evaluate_candidate(now, impostor, reachability);
                assert_eq!(decision, Decision::NameInUse);
            }
        }
    }

    #[test]
    fn restart_on_one_address_waits_only_for_the_lease() {
        let mut succession = create_succession();
        assert!(succession.get_lease().extend(NOW + 1));
        let successor = create_incarnation(2, 1, NOW - LEASE_NS);
        let decisions =
            [NOW, NOW + 1].map(|now| succession.evaluate_candidate(now, successor, Disconnected));
        assert_eq!(decisions, [Decision::Wait, Decision::Successor]);
    }

    #[test]
    fn restart_on_one_host_succeeds_although_the_local_clock_makes_it_seem_older() {
        const INCUMBENT_AGE_NS: Nanos = 50 * SECOND;
        for (boot_ids, host, start_on_own_clock, expected) in [
            ([7, 7], 1, INCUMBENT_AGE_NS, Decision::Successor),
            // Another host with the same address, and hosts whose boots are unknown.
            ([7, 8], 1, INCUMBENT_AGE_NS, Decision::Superseded),
            ([0, 0], 1, INCUMBENT_AGE_NS, Decision::Superseded),
            // A clone of the incumbent's host.
            ([7, 7], 2, INCUMBENT_AGE_NS, Decision::Superseded),
            // The incumbent still ran after the candidate's start.
            ([7, 7], 1, INCUMBENT_AGE_NS - 1, Decision::Superseded),
        ] {
            let incumbent = Incarnation {
                boot_id: boot_ids[0],
                ..create_incarnation(1, 1, NOW - INCUMBENT_AGE_NS)
            };
            let candidate = Incarnation {
                boot_id: boot_ids[1],
                start_on_own_clock,
                ..create_incarnation(2, host, 10 * SECOND)
            };
            let mut succession = Succession::default();
            succession.evaluate_candidate(NOW, incumbent, Forgotten);
            let decision = succession.evaluate_candidate(NOW, candidate, Disconnected);
            assert_eq!(decision, expected, "boot_ids {boot_ids:?}, host {host}");
        }
    }

    #[test]
    fn incumbent_with_an_imprecise_start_is_replaced_and_judged_again_on_its_return() {
        let incumbent = create_incarnation(1, 1, 50 * SECOND);
        let mut imprecise = incumbent;
        imprecise.start.asked_at -= 4 * SECOND;
        let mut succession = Succession::default();
        let decisions = [imprecise, create_incarnation(2, 2, 49 * SECOND), incumbent]
            .map(|candidate| succession.evaluate_candidate(NOW, candidate, Forgotten));
        use Decision::{Incumbent, Replacement, Successor};
        assert_eq!(decisions, [Incumbent, Replacement, Successor]);
    }

    #[test]
    fn fencing_token_overrides_the_age() {
        let mut succession = create_succession();
        let older = Incarnation {
            fencing_token: 5,
            ..create_incarnation(2, 2, 40 * SECOND)
        };
        let lease = succession.get_lease().clone();
        assert!(lease.extend(NOW + LEASE_NS));
        assert_eq!(
            succession.evaluate_candidate(NOW, older, Connected),
            Decision::Wait
        );
        assert!(
            !lease.extend(NOW + 1 + LEASE_NS),
            "an answer does not help the lower token"
        );
        assert_eq!(
            list_decisions(&mut succession, older),
            [Decision::Wait, Decision::Wait, Decision::Successor]
        );
        let younger = Incarnation {
            fencing_token: 4,
            ..create_incarnation(3, 2, 60 * SECOND)
        };
        assert_eq!(
            list_decisions(&mut succession, younger),
            [Decision::Superseded; 3]
        );
    }

    #[test]
    fn start_within_the_drift_is_judged_only_once_the_incumbent_is_silent() {
        for (offset_ms, expected) in [
            (10, Decision::Successor),
            (0, Decision::Superseded),
            (-10, Decision::Superseded),
        ] {
            let candidate = create_incarnation(2, 2, (50_000 + offset_ms) as u64 * MILLISECOND);
            assert_eq!(
                list_decisions(&mut create_succession(), candidate),
                [Decision::Challenge, Decision::Wait, expected]
            );
        }
    }

    #[test]
    fn slow_handshake_is_repeated_instead_of_guessing() {
        let mut candidate = create_incarnation(2, 2, 50 * SECOND + 10 * MILLISECOND);
        candidate.start.asked_at -= 100 * MILLISECOND;
        assert_eq!(
            create_succession().evaluate_candidate(NOW, candidate, Forgotten),
            Decision::Wait
        );
    }

    #[test]
    fn echo_orders_an_incumbent_whose_handshake_was_slow() {
        let mut first = create_incarnation(1, 1, 52 * SECOND);
        first.start.asked_at -= 4 * SECOND;
        let mut succession = Succession::default();
        assert_eq!(
            succession.evaluate_candidate(NOW, first, Forgotten),
            Decision::Incumbent
        );
        succession.get_lease().record_sample(ClockSample {
            earliest: NOW,
            latest: NOW,
            peer_time: NOW - 50 * SECOND,
        });
        assert_eq!(
            list_decisions(&mut succession, create_incarnation(2, 2, 51 * SECOND)),
            UNANSWERED_CHALLENGE
        );
    }

    #[test]
    fn handshake_longer_than_a_lease_replaces_no_incumbent() {
        let mut candidate = create_incarnation(2, 2, 60 * SECOND);
        candidate.start.asked_at -= LEASE_NS;
        assert_eq!(
            create_succession().evaluate_candidate(NOW, candidate, Forgotten),
            Decision::Wait
        );
    }

    #[test]
    fn predecessor_whose_clock_stopped_stays_superseded() {
        let mut succession = create_succession();
        list_decisions(&mut succession, create_incarnation(2, 2, 60 * SECOND));
        let resumed = create_incarnation(1, 1, 70 * SECOND);
        assert_eq!(
            list_decisions(&mut succession, resumed),
            [Decision::Superseded; 3]
        );
    }

    #[test]
    fn incarnations_of_one_process_follow_each_other_and_are_superseded_together() {
        let [first, second, third] = [0, 1, 2].map(|attach_count| {
            create_incarnation(crate::derive_incarnation(7, attach_count), 1, 50 * SECOND)
        });
        let other_process = create_incarnation(2, 2, 60 * SECOND);
        let mut succession = Succession::default();
        let decisions = [first, second, first, other_process, third]
            .map(|candidate| succession.evaluate_candidate(NOW, candidate, Forgotten));
        use Decision::{Incumbent, Successor, Superseded};
        assert_eq!(
            decisions,
            [Incumbent, Successor, Superseded, Successor, Superseded]
        );
    }
}
