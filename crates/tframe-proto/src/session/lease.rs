//! The lease, and the offset between the two clocks that the same exchange bounds.
//!
//! A token is this endpoint's clock. An echo of it proves that the peer ran after that time, and a
//! successor of the peer is silent for one lease after the peer stopped. So no successor is ready
//! before the echoed time plus the lease.
//!
//! A peer with a default name adds the time for which it has held the token, so a message that follows
//! a silence renews the lease without a round trip. A peer with an explicit name does not: its address
//! may have moved to a successor on another host while it held the token.

use super::shared_lease::{ClockSample, SharedLease};
use crate::collections::StoredRecord;
use crate::timeouts::{
    CLOCK_RATE_DIVISOR, LEASE_NS, MAX_FIRST_TOKEN_DELAY_NS, REPLY_GRACE_NS, TOKEN_INTERVAL_NS,
};
use crate::wire::frame::{Frame, MAX_CONTROL_BYTES};
use crate::{MICROSECOND, Nanos};

/// Keeps arithmetic on a peer's clock within 63 bits.
const MAX_CLOCK_US: u64 = (1 << 62) / MICROSECOND;
/// The upper offset follows only greater changes, each of which costs a scan of the session's replies.
const MAX_OFFSET_ERROR_NS: i64 = REPLY_GRACE_NS as i64 / 4;

#[inline(always)]
fn convert_to_nanos(clock_us: u64) -> i64 {
    (clock_us.min(MAX_CLOCK_US) * MICROSECOND) as i64
}

/// Returns `time`, which is not negative, plus `offset_ns`, and at least 0.
#[inline(always)]
fn add_offset(time: i64, offset_ns: i64) -> Nanos {
    // A branch takes a quarter of the instructions of a saturating addition and a maximum.
    match time.wrapping_add(offset_ns) {
        sum @ 0.. => sum as Nanos,
        _ => {
            std::hint::cold_path();
            time.saturating_add(offset_ns).max(0) as Nanos
        }
    }
}

/// Returns the least that any clock advances while another advances by `duration`.
#[inline(always)]
fn subtract_drift(duration: i64) -> i64 {
    duration - duration / CLOCK_RATE_DIVISOR as i64
}

/// A token of the peer on the current path.
#[derive(Clone, Copy)]
struct PeerToken {
    value: u64,
    held_since: Nanos,
    /// Whether `held_since` was read after the token arrived. A driver reads the clock before the
    /// packets, and a pause between the two must not count as holding time.
    is_time_valid: bool,
}

impl PeerToken {
    /// Returns a lower bound on the peer's clock at `now`, in microseconds.
    fn compute_echo(&self, now: Nanos) -> u64 {
        let held_ns = now.saturating_sub(self.held_since) * u64::from(self.is_time_valid);
        self.value + (held_ns - held_ns / CLOCK_RATE_DIVISOR) / MICROSECOND
    }
}

/// The fields that a short message touches come first.
#[derive(Default)]
#[repr(C)]
pub struct Lease {
    valid_until: Nanos,
    next_token_at: Nanos,
    /// This endpoint's clock less the peer's. It moves only when a token or an echo excludes it, so
    /// a delayed frame does not make the messages beside it look recent.
    clock_offset_ns: Option<i64>,
    /// An offset that is not too low, for times that must not come early. `clock_offset_ns` starts at the
    /// lower bound of its first echo, which can be a whole round trip too low.
    upper_offset_ns: Option<i64>,
    /// Before this offset plus `subtract_drift(time)`, the peer's clock has certainly not reached `time`.
    proven_offset_ns: Option<i64>,
    /// By how much drift during a silence may have left `clock_offset_ns` too low.
    uncertainty_ns: Nanos,
    is_echo_due: bool,
    /// A time before the path's first token was created, until that token arrives.
    handshake_at: Option<Nanos>,
    shared: Option<SharedLease>,
    /// The peer's clock in the newest reading that has bounded `upper_offset_ns`.
    sampled_clock_us: u64,
    /// The peer's clock in the newest token or echo, and the time of its pass, until a later time is known. A driver
    /// reads the clock before the packets, so after a pause the time of the pass precedes the arrival.
    untimed_reading: Option<(u64, Nanos)>,
    /// The peer's clock in its last two echoes, the earlier first.
    echo_clocks_us: [u64; 2],
    /// The newest token whose holding time has started.
    timed_token: Option<PeerToken>,
    peer_token: Option<PeerToken>,
    adds_holding_time: bool,
    /// The uncertainty of the last sample that `shared` was given.
    sample_error_ns: Option<Nanos>,
    /// When the unanswered urgent token was queued.
    requested_at: Option<Nanos>,
}

impl Lease {
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, is_echo_due) + 1;

    /// Starts on a new path, whose handshake proved that the peer ran at `valid_until` less a lease.
    pub fn restart(&mut self, valid_until: Nanos) {
        *self = Self {
            valid_until: self.valid_until.max(valid_until),
            proven_offset_ns: self.proven_offset_ns,
            handshake_at: Some(valid_until.saturating_sub(self.get_duration())),
            shared: self.shared.take(),
            clock_offset_ns: self.clock_offset_ns,
            upper_offset_ns: self.upper_offset_ns,
            sampled_clock_us: self.sampled_clock_us,
            adds_holding_time: self.adds_holding_time,
            ..Self::default()
        };
    }

    fn get_duration(&self) -> Nanos {
        (self.shared.as_ref()).map_or(LEASE_NS, SharedLease::get_duration)
    }

    /// Forgets the offset, because the next path may lead to another clock.
    pub fn forget_peer_clock(&mut self) {
        self.proven_offset_ns = None;
        self.clock_offset_ns = None;
        (
            self.upper_offset_ns,
            self.untimed_reading,
            self.sampled_clock_us,
        ) = (None, None, 0);
    }

    /// `has_default_name` refers to this endpoint.
    pub fn configure(&mut self, shared: SharedLease, has_default_name: bool) {
        self.adds_holding_time = has_default_name;
        self.shared = Some(shared);
    }

    #[inline(always)]
    pub fn get_end(&self) -> Nanos {
        self.valid_until
    }

    /// Converts a time on the peer's clock to this endpoint's, if the offset is known.
    #[inline(always)]
    pub fn convert_peer_time(&self, peer_clock_us: u64) -> Option<Nanos> {
        Some(add_offset(
            convert_to_nanos(peer_clock_us),
            self.clock_offset_ns?,
        ))
    }

    /// Like `convert_peer_time`, but the peer's clock has reached `peer_clock_us` at the result. That is late by
    /// the least delay of a reading of that clock.
    #[inline(always)]
    pub fn compute_latest_time(&self, peer_clock_us: u64) -> Option<Nanos> {
        let get_first_offset = || {
            std::hint::cold_path();
            (self.untimed_reading).map(|(clock_us, time)| time as i64 - convert_to_nanos(clock_us))
        };
        let offset_ns = match (
            self.upper_offset_ns.or_else(get_first_offset),
            self.clock_offset_ns,
        ) {
            (Some(upper_ns), Some(estimate_ns)) => upper_ns.max(estimate_ns),
            (upper_ns, estimate_ns) => {
                std::hint::cold_path();
                upper_ns.or(estimate_ns)?
            }
        };
        Some(add_offset(convert_to_nanos(peer_clock_us), offset_ns))
    }

    /// Returns how much later than a result of `convert_peer_time` the true time may be, until further echoes.
    #[inline(always)]
    pub fn get_uncertainty(&self) -> Nanos {
        self.uncertainty_ns
    }

    /// Returns a time before which the peer's clock has certainly not reached `peer_clock_us`.
    #[inline(always)]
    pub fn bound_peer_time(&self, peer_clock_us: u64) -> Nanos {
        self.proven_offset_ns.map_or(0, |offset| {
            add_offset(subtract_drift(convert_to_nanos(peer_clock_us)), offset)
        })
    }

    /// Records that the peer read `peer_clock_us` at `earliest` or later.
    fn prove_offset(&mut self, peer_clock_us: u64, earliest: i64) {
        let offset = earliest - subtract_drift(convert_to_nanos(peer_clock_us + 1));
        self.proven_offset_ns = self.proven_offset_ns.max(Some(offset));
    }

    fn compute_earliest(&self, now: Nanos) -> u64 {
        self.timed_token.map_or(0, |token| token.compute_echo(now))
    }

    /// Takes `now` as a bound on the arrival of the tokens and echoes of earlier passes. Returns whether
    /// `compute_latest_time` has changed.
    #[inline(always)]
    pub fn time_arrivals(&mut self, now: Nanos) -> bool {
        let reading = self.untimed_reading.take_if(|reading| now > reading.1);
        reading.is_some_and(|(peer_clock_us, _)| {
            self.start_holding_time(now);
            self.lower_upper_offset(now, peer_clock_us)
        })
    }

    fn add_untimed_reading(&mut self, now: Nanos, peer_clock_us: u64) {
        let newest_us = self.untimed_reading.map_or(0, |reading| reading.0);
        self.untimed_reading = Some((newest_us.max(peer_clock_us), now));
    }

    /// Starts a new token's holding time, if `now` is a later clock reading than that of its arrival.
    fn start_holding_time(&mut self, now: Nanos) {
        if let Some(token) = &mut self.peer_token
            && !token.is_time_valid
            && now > token.held_since
        {
            token.held_since = now;
            token.is_time_valid = true;
            self.timed_token = Some(*token);
        }
    }

    /// Returns whether `time_arrivals` has work.
    #[inline]
    pub fn has_untimed_reading(&self) -> bool {
        self.untimed_reading.is_some()
    }

    /// Drops a token whose holding time has not started, before the session moves to an engine whose
    /// clock reading may precede the token's arrival.
    pub fn discard_new_token(&mut self) {
        self.peer_token.take_if(|token| !token.is_time_valid);
        self.untimed_reading = None;
    }

    /// Returns whether the peer's lease on this endpoint may end soon.
    pub fn is_renewal_due(&self, now: Nanos) -> bool {
        now >= self.next_token_at + TOKEN_INTERVAL_NS
    }

    pub fn create_token(&mut self, now: Nanos, urgent: bool) -> Frame<'static> {
        self.next_token_at = now + TOKEN_INTERVAL_NS;
        Frame::Token {
            value: now / MICROSECOND,
            urgent,
        }
    }

    /// Adds a token and an echo to a record that is being sent anyway.
    #[inline(always)]
    pub fn append_frames(&mut self, now: Nanos, record: &mut StoredRecord, capacity: usize) {
        if now >= self.next_token_at || self.is_echo_due {
            self.append_due_frames(now, record, capacity);
        }
    }

    #[cold]
    #[inline(never)]
    fn append_due_frames(&mut self, now: Nanos, record: &mut StoredRecord, capacity: usize) {
        if record.has_room(MAX_CONTROL_BYTES, capacity) {
            if now >= self.next_token_at {
                self.create_token(now, false).encode(&mut record.bytes);
            }
            self.is_echo_due = false;
            if let Some(token) = &self.peer_token {
                Frame::Echo {
                    value: match self.adds_holding_time {
                        true => token.compute_echo(now),
                        false => token.value,
                    },
                    clock: now / MICROSECOND,
                    earliest: self.compute_earliest(now),
                }
                .encode(&mut record.bytes);
            }
        }
    }

    /// Returns an urgent token, unless a request for an echo is outstanding.
    pub fn request_echo(&mut self, now: Nanos) -> Option<Frame<'static>> {
        self.requested_at.is_none().then(|| {
            self.requested_at = Some(now);
            self.create_token(now, true)
        })
    }

    #[inline]
    pub fn get_request_time(&self) -> Option<Nanos> {
        self.requested_at
    }

    pub fn take_request_time(&mut self) -> Option<Nanos> {
        self.requested_at.take()
    }

    /// Records that the peer's clock showed `peer_clock_us` between `earliest` and `latest`. The
    /// lower bound prevails, because `latest` may have been read before a pause.
    fn bound_offset(&mut self, peer_clock_us: u64, earliest: i64, latest: Nanos) {
        let peer_clock = convert_to_nanos(peer_clock_us);
        let offset = self.clock_offset_ns.unwrap_or(i64::MIN);
        self.clock_offset_ns = Some(
            offset
                .min(latest as i64 - peer_clock)
                .max(earliest - peer_clock),
        );
    }

    /// An echo's lower bound allows for drift since the peer got its previous token, which was about two
    /// echoes ago. The real drift can add as much again.
    fn update_uncertainty(&mut self, now: Nanos, peer_clock_us: u64) {
        let held_ns =
            convert_to_nanos(peer_clock_us.saturating_sub(self.echo_clocks_us[0])) as Nanos;
        let delay_ns = self
            .convert_peer_time(peer_clock_us)
            .map_or(0, |time| now.saturating_sub(time));
        self.uncertainty_ns = delay_ns.min(2 * (held_ns / CLOCK_RATE_DIVISOR));
    }

    /// Returns the echo to send at once, if the token is urgent.
    pub fn handle_token(&mut self, now: Nanos, value: u64, urgent: bool) -> Option<Frame<'static>> {
        self.start_holding_time(now);
        self.add_untimed_reading(now, value);
        if let Some(earliest) = self.handshake_at.take() {
            self.prove_offset(value, earliest as i64);
        }
        // The first token was sent after the handshake began. A late one may have waited anywhere.
        if self.clock_offset_ns.is_some()
            || now + self.get_duration() < self.valid_until + MAX_FIRST_TOKEN_DELAY_NS
        {
            self.clock_offset_ns.get_or_insert(i64::MAX);
            self.bound_offset(value, 0, now);
            self.update_uncertainty(now, value);
        }
        if self
            .peer_token
            .as_ref()
            .is_none_or(|token| value > token.value)
        {
            self.peer_token = Some(PeerToken {
                value: value.min(MAX_CLOCK_US),
                held_since: now,
                is_time_valid: false,
            });
            self.is_echo_due = !urgent;
        }
        urgent.then_some(Frame::Echo {
            value,
            clock: now / MICROSECOND,
            earliest: self.compute_earliest(now),
        })
    }

    /// Records that the peer's clock had shown `peer_clock_us` by `received_by`, which was read after the arrival.
    /// Returns whether `compute_latest_time` has changed.
    #[cold]
    fn lower_upper_offset(&mut self, received_by: Nanos, peer_clock_us: u64) -> bool {
        let offset_ns = received_by as i64 - convert_to_nanos(peer_clock_us);
        let has_changed = (self.upper_offset_ns)
            .is_none_or(|upper_ns| upper_ns.saturating_sub(offset_ns) > MAX_OFFSET_ERROR_NS);
        if has_changed {
            self.upper_offset_ns = Some(offset_ns);
            self.sampled_clock_us = self.sampled_clock_us.max(peer_clock_us);
        }
        has_changed
    }

    /// Allows for the drift before an echo, and returns whether `compute_latest_time` has changed.
    fn raise_upper_offset(&mut self, now: Nanos, peer_clock_us: u64) -> bool {
        // The peer's clock measures the interval, because an echo's wait at this host is no time for drift.
        let elapsed_us = peer_clock_us.saturating_sub(self.sampled_clock_us);
        self.sampled_clock_us += elapsed_us;
        let drift_ns = 2 * (convert_to_nanos(elapsed_us) as Nanos / CLOCK_RATE_DIVISOR);
        let (Some(upper_ns), Some(estimate_ns)) = (self.upper_offset_ns, self.clock_offset_ns)
        else {
            return false;
        };
        let offset_ns = (estimate_ns.saturating_add(drift_ns.min(self.uncertainty_ns) as i64))
            .min(now as i64 - convert_to_nanos(peer_clock_us));
        let has_changed = offset_ns.saturating_sub(upper_ns) > MAX_OFFSET_ERROR_NS;
        if has_changed {
            self.upper_offset_ns = Some(offset_ns);
        }
        has_changed
    }

    /// Applies the clock readings of an echo, and returns whether `compute_latest_time` has changed.
    pub fn update_offsets(&mut self, now: Nanos, earliest_us: u64, peer_clock_us: u64) -> bool {
        self.add_untimed_reading(now, peer_clock_us);
        let earliest = convert_to_nanos(earliest_us);
        if (1..=now as i64).contains(&earliest) {
            self.bound_offset(peer_clock_us, earliest, now);
            self.prove_offset(peer_clock_us, earliest);
            self.update_uncertainty(now, peer_clock_us);
            self.echo_clocks_us = [self.echo_clocks_us[1], peer_clock_us];
            let error_ns = now - earliest as Nanos;
            if let Some(shared) = &self.shared
                && self
                    .sample_error_ns
                    .is_none_or(|best_ns| error_ns < best_ns / 2)
            {
                self.sample_error_ns = Some(error_ns);
                shared.record_sample(ClockSample {
                    earliest: earliest as Nanos,
                    latest: now,
                    peer_time: convert_to_nanos(peer_clock_us) as Nanos,
                });
            }
            return self.raise_upper_offset(now, peer_clock_us);
        }
        false
    }

    pub fn handle_echo(&mut self, now: Nanos, value: u64) {
        let time = convert_to_nanos(value);
        // An echo from the future shows that one of the two clocks stopped or jumped.
        let end = time as Nanos + self.get_duration();
        if time as Nanos <= now
            && end > self.valid_until
            && self.shared.as_ref().is_none_or(|shared| shared.extend(end))
        {
            self.valid_until = end;
        }
        // If every stale echo allowed another request, the requests would multiply with each round trip.
        self.requested_at
            .take_if(|requested_at| value >= *requested_at / MICROSECOND);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, SECOND};

    /// Returns whether the echo, or the clock reading that follows it at `time_ms`, has changed the latest time.
    fn receive_echo(lease: &mut Lease, time_ms: u64, earliest_ms: u64, peer_clock_ms: u64) -> bool {
        let now = time_ms * MILLISECOND;
        lease.update_offsets(now - 1, earliest_ms * 1000 - 1, peer_clock_ms * 1000)
            | lease.time_arrivals(now)
    }

    #[test]
    fn an_echo_renews_the_lease_from_the_echoed_time() {
        let mut lease = Lease::default();
        lease.handle_echo(SECOND + 40 * MILLISECOND, 1_000_000);
        assert_eq!(lease.get_end(), SECOND + LEASE_NS);
        lease.handle_echo(2 * SECOND, 2_000_001);
        assert_eq!(
            lease.get_end(),
            SECOND + LEASE_NS,
            "the echo is ahead of the clock"
        );
    }

    #[test]
    fn only_the_answer_to_a_request_allows_the_next_one() {
        let mut lease = Lease::default();
        lease.request_echo(2 * SECOND);
        for (value, expected) in [(1_000_000, false), (2_000_000, true)] {
            lease.handle_echo(3 * SECOND, value);
            assert_eq!(lease.request_echo(3 * SECOND).is_some(), expected);
        }
    }

    #[test]
    fn an_echo_renews_nothing_after_another_engine_has_revoked_the_lease() {
        let (mut lease, shared) = (Lease::default(), SharedLease::default());
        lease.configure(shared.clone(), false);
        lease.handle_echo(SECOND, 1_000_000);
        assert!(!shared.revoke(SECOND) && shared.revoke(2 * SECOND));
        lease.handle_echo(2 * SECOND, 2_000_000);
        assert_eq!(lease.get_end(), SECOND + LEASE_NS);
    }

    #[test]
    fn holding_time_starts_at_the_next_clock_reading_and_omits_the_drift() {
        let mut lease = Lease::default();
        lease.handle_token(SECOND, 500, false);
        let compute_echo =
            |lease: &Lease, now| lease.peer_token.as_ref().unwrap().compute_echo(now);
        assert_eq!(compute_echo(&lease, 3 * SECOND), 500);
        lease.start_holding_time(3 * SECOND);
        assert_eq!(compute_echo(&lease, 4 * SECOND), 500 + 980_000);
    }

    #[test]
    fn a_delayed_token_does_not_move_the_offset() {
        let mut lease = Lease::default();
        assert_eq!(lease.convert_peer_time(0), None);
        lease.restart(10 * SECOND + LEASE_NS);
        lease.handle_token(10 * SECOND, 1_000_000, false);
        lease.restart(14 * SECOND + LEASE_NS);
        lease.handle_token(14 * SECOND, 2_000_000, false);
        assert_eq!(lease.convert_peer_time(3_000_000), Some(12 * SECOND));
    }

    #[test]
    fn a_first_token_that_may_have_waited_does_not_set_the_offset() {
        let mut lease = Lease::default();
        lease.restart(10 * SECOND + LEASE_NS);
        let now = 10 * SECOND + 200 * MILLISECOND;
        lease.handle_token(now, 1_000_000, false);
        assert_eq!(lease.convert_peer_time(1_000_000), None);
        lease.update_offsets(now + MILLISECOND, now / MICROSECOND, 1_200_000);
        assert_eq!(lease.convert_peer_time(1_000_000), Some(10 * SECOND));
    }

    #[test]
    fn latest_time_is_never_early_and_follows_the_fastest_echo() {
        let mut lease = Lease::default();
        // The peer's clock is 9 s behind. The token takes 200 ms to reach it, and the echo 100 ms to return.
        assert!(receive_echo(&mut lease, 10_300, 10_000, 1_200));
        assert_eq!(lease.convert_peer_time(3_200_001), Some(12 * SECOND));
        let latest_time = lease.compute_latest_time(3_000_000);
        assert_eq!(latest_time, Some(12 * SECOND + 100 * MILLISECOND));
        assert!(receive_echo(&mut lease, 10_500, 10_300, 1_500));
        assert_eq!(lease.compute_latest_time(3_000_000), Some(12 * SECOND));
    }

    #[test]
    fn pause_between_the_clock_reading_and_an_echo_does_not_advance_the_latest_time() {
        let mut lease = Lease::default();
        receive_echo(&mut lease, 10_000, 10_000, 1_000);
        // The pass began at 10.1 s, and after a pause of 40 ms read an echo that was sent at 10.14 s.
        lease.update_offsets(10_100 * MILLISECOND, 10_050_000, 1_140_000);
        lease.time_arrivals(10_140 * MILLISECOND);
        assert_eq!(lease.compute_latest_time(3_000_000), Some(12 * SECOND));
    }

    #[test]
    fn echo_that_waited_through_a_pause_does_not_postpone_the_latest_time() {
        let mut lease = Lease::default();
        receive_echo(&mut lease, 10_000, 10_000, 1_000);
        receive_echo(&mut lease, 12_000, 10_030, 1_030);
        assert_eq!(lease.compute_latest_time(3_000_000), Some(12 * SECOND));
    }

    #[test]
    fn an_echo_corrects_the_offset_after_the_peers_clock_has_stopped() {
        let mut lease = Lease::default();
        lease.restart(10 * SECOND + LEASE_NS);
        lease.handle_token(10 * SECOND, 1_000_000, false);
        lease.update_offsets(30 * SECOND + MILLISECOND, 30_000_000, 2_000_000);
        assert_eq!(lease.convert_peer_time(3_000_000), Some(31 * SECOND));
    }

    #[test]
    fn a_clock_reading_from_before_a_token_arrived_proves_nothing() {
        let mut lease = Lease::default();
        let echoes = [SECOND, 2 * SECOND].map(|now| lease.handle_token(now, 500, true));
        assert!(matches!(
            echoes,
            [
                Some(Frame::Echo { earliest: 0, .. }),
                Some(Frame::Echo { earliest: 500, .. })
            ]
        ));
    }
}
