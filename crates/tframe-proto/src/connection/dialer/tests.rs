use super::*;
use crate::FailureReason;
use crate::SECOND;

const PORTS: [u16; 8] = [1, 2, 3, 4, 5, 6, 7, 8];
const REFUSED: DialFailure = DialFailure::Lost(PathLoss::Refused);
const UNREACHABLE: Option<MessageFailure> = Some(MessageFailure::All(FailureReason::Unreachable));

struct Fixture {
    now: Nanos,
    dialer: Dialer,
    random: fastrand::Rng,
}

impl Fixture {
    fn new() -> Self {
        let mut random = fastrand::Rng::with_seed(1);
        Self {
            now: SECOND,
            dialer: Dialer::new(0, &mut random),
            random,
        }
    }

    fn plan_dial(&mut self) -> DialPlan {
        self.dialer.plan_dial(self.now, false, &PORTS, |_| true)
    }

    fn fail_dial(&mut self, failure: DialFailure) -> Option<MessageFailure> {
        self.dialer
            .handle_failure(self.now, failure, false, &mut self.random)
    }

    fn plan_after(&mut self, failure: DialFailure) -> DialPlan {
        self.fail_dial(failure);
        self.plan_dial()
    }

    fn open_path(&mut self, kind: PathKind, is_initiator: bool) -> PathSummary {
        let path = PathSummary {
            kind,
            is_initiator,
            rtt_ns: 50_000,
            opened_at: self.now,
            received_at: self.now,
            has_bad_records: false,
            is_retransmitting: false,
            has_restarted_transfers: false,
            delivered_bytes: 0,
        };
        self.dialer
            .handle_path_opened(self.now, path, &mut self.random);
        path
    }

    /// Opens a flow that receives for `active_ns` and then stalls.
    fn stall_flow(&mut self, is_initiator: bool, active_ns: Nanos) {
        let mut path = self.open_path(PathKind::Framed, is_initiator);
        path.received_at += active_ns;
        self.now = path.received_at + crate::timeouts::STALL_NS;
        self.dialer
            .handle_path_lost(self.now, path, PathLoss::Stalled, &mut self.random);
    }
}

#[test]
fn blocked_framing_falls_back_on_the_same_port_after_two_handshakes() {
    let mut fixture = Fixture::new();
    let port = fixture.plan_dial().local_port;
    let plans = [(); 2].map(|()| fixture.plan_after(DialFailure::FramingBlocked));
    assert_eq!(
        plans.map(|plan| (plan.local_port, plan.segment_limit.is_some())),
        [(port, true), (port, false)]
    );
    fixture.open_path(PathKind::Tcp, true);
    let probe = fixture
        .dialer
        .plan_dial(fixture.now, true, &PORTS, |other| Some(other) != port);
    assert!(
        probe.segment_limit.is_some() && probe.local_port.is_some() && probe.local_port != port
    );
}

#[test]
fn a_stall_and_one_blocked_handshake_cause_the_fallback() {
    let mut fixture = Fixture::new();
    fixture.stall_flow(true, SECOND);
    assert_eq!(
        fixture
            .plan_after(DialFailure::FramingBlocked)
            .segment_limit,
        None
    );
}

#[test]
fn a_replacement_flow_that_is_damaged_at_once_causes_a_fallback_that_lapses() {
    let mut fixture = Fixture::new();
    fixture.stall_flow(true, SECOND);
    let path = PathSummary {
        has_bad_records: true,
        ..fixture.open_path(PathKind::Framed, true)
    };
    fixture.now += STALL_NS;
    fixture.dialer.handle_path_lost(
        fixture.now,
        path,
        PathLoss::ResetByPeer,
        &mut fixture.random,
    );
    assert_eq!(fixture.plan_dial().segment_limit, None);
    fixture.now += crate::timeouts::FALLBACK_LIFETIME_NS;
    assert!(fixture.plan_dial().segment_limit.is_some());
}

#[test]
fn segment_sizes_decrease_before_the_fallback() {
    let mut fixture = Fixture::new();
    let limits = [(); 3].map(|()| {
        fixture
            .plan_after(DialFailure::SegmentTooLarge)
            .segment_limit
    });
    assert_eq!(limits, [Some(1188), Some(524), None]);
}

#[test]
fn pauses_and_outages_cause_no_fallback() {
    let mut fixture = Fixture::new();
    for _ in 0..20 {
        fixture.stall_flow(true, 50 * MILLISECOND);
        assert!(fixture.plan_dial().segment_limit.is_some());
    }
    for _ in 0..20 {
        fixture.stall_flow(true, SECOND);
        fixture.fail_dial(DialFailure::Unanswered);
        assert!(
            fixture
                .plan_after(DialFailure::FramingBlocked)
                .segment_limit
                .is_some()
        );
    }
    for failure in [DialFailure::Unanswered, PathLoss::Stalled.into()].repeat(10) {
        fixture.stall_flow(true, 0);
        assert!(fixture.plan_after(failure).segment_limit.is_some());
    }
    assert!(fixture.dialer.fallback.allows_tags(fixture.now));
}

#[test]
fn flows_that_fail_at_once_lose_tags_and_then_framing() {
    let mut fixture = Fixture::new();
    let states = [(); 4].map(|()| {
        fixture.stall_flow(true, 0);
        (
            fixture.dialer.fallback.allows_tags(fixture.now),
            fixture.plan_dial().segment_limit.is_some(),
        )
    });
    assert_eq!(
        states,
        [(true, true), (true, true), (false, true), (false, false)]
    );
}

#[test]
fn fail_fast_messages_wait_for_no_dial_between_a_shutdown_and_the_next_path() {
    let mut fixture = Fixture::new();
    fixture.dialer.record_unavailable(fixture.now);
    fixture.dialer.state = DialState::Active(0);
    fixture
        .dialer
        .request_path(fixture.now + 400 * MILLISECOND, 0);
    assert_eq!(
        fixture.dialer.take_due_failure(),
        Some(MessageFailure::FailFast)
    );
    fixture.stall_flow(true, 0);
    fixture.dialer.request_path(fixture.now, 0);
    assert_eq!(fixture.dialer.take_due_failure(), None);
}

#[test]
fn a_responder_waits_for_the_initiator() {
    let mut fixture = Fixture::new();
    fixture.stall_flow(false, SECOND);
    assert_eq!(
        fixture.dialer.get_deadline(),
        fixture.now + RESPONDER_DELAY_NS
    );
}

#[test]
fn a_closed_port_never_makes_a_new_message_wait() {
    let mut fixture = Fixture::new();
    let mut dial_count = 0;
    for _ in 0..10_000 {
        fixture.now += MILLISECOND / 10;
        fixture.dialer.request_path(fixture.now, 0);
        assert!(fixture.dialer.get_deadline() <= fixture.now);
        let failure = fixture
            .dialer
            .take_due_failure()
            .filter(|&failure| failure != MessageFailure::FailFast)
            .or_else(|| {
                dial_count += 1;
                fixture.fail_dial(REFUSED)
            });
        assert_eq!(failure, UNREACHABLE);
    }
    assert!(dial_count < 200, "{dial_count} dials in one second");
}

#[test]
fn a_starting_peer_fails_only_fail_fast_messages_and_is_dialled_again() {
    let mut fixture = Fixture::new();
    let expected = Some(MessageFailure::FailFast);
    assert_eq!(
        fixture.fail_dial(PathLoss::Rejected(Rejection::Retry).into()),
        expected
    );
    fixture.dialer.request_path(fixture.now, 0);
    assert_eq!(fixture.dialer.take_due_failure(), expected);
    assert!(fixture.dialer.is_required(fixture.dialer.get_deadline()));
    assert_eq!(fixture.fail_dial(DialFailure::FramingBlocked), None);
}

#[test]
fn wait_for_the_flow_budget_is_bounded_once_per_path() {
    let mut fixture = Fixture::new();
    for start in [SECOND, 2 * SECOND] {
        let results = [0, FLOW_BUDGET_WAIT_NS - 1, FLOW_BUDGET_WAIT_NS]
            .map(|delay_ns| fixture.dialer.may_exceed_budget(start + delay_ns));
        assert_eq!(results, [false, false, true]);
        fixture.open_path(PathKind::Framed, true);
    }
}

#[test]
fn stalled_handshakes_cycle_through_four_ports() {
    let mut fixture = Fixture::new();
    let ports = [(); 20].map(|()| fixture.plan_after(PathLoss::Stalled.into()).local_port);
    assert_eq!(std::collections::BTreeSet::from_iter(ports).len(), 4);
}

#[test]
fn a_distant_peer_gets_one_framed_attempt_and_a_round_trip_for_its_resets() {
    for failure in [DialFailure::FramingBlocked, DialFailure::SlowVerification] {
        let mut fixture = Fixture::new();
        fixture.dialer.set_handshake_rtt(40 * MILLISECOND);
        assert_eq!(fixture.plan_after(failure).segment_limit, None);
        assert_eq!(
            fixture.dialer.get_deadline(),
            fixture.now + 40 * MILLISECOND
        );
    }
}

#[test]
fn repeated_reconnects_cause_no_fallback() {
    let mut fixture = Fixture::new();
    for _ in 0..10 {
        let path = fixture.open_path(PathKind::Framed, true);
        fixture.now += SECOND / 2;
        (fixture.dialer).handle_path_lost(
            fixture.now,
            path,
            PathLoss::Revoked,
            &mut fixture.random,
        );
        assert!(
            fixture
                .plan_after(DialFailure::FramingBlocked)
                .segment_limit
                .is_some()
        );
    }
}

/// Fails one flow after `active_ns` and each of `delivered_bytes` during one long message. Returns whether
/// that causes a fallback.
fn falls_back_after(loss: PathLoss, active_ns: Nanos, delivered_bytes: &[u64]) -> bool {
    let mut fixture = Fixture::new();
    for (index, &delivered_bytes) in delivered_bytes.iter().enumerate() {
        let path = PathSummary {
            received_at: fixture.now + active_ns,
            has_restarted_transfers: index > 0,
            delivered_bytes,
            ..fixture.open_path(PathKind::Framed, true)
        };
        fixture.now = path.received_at + STALL_NS;
        (fixture.dialer).handle_path_lost(fixture.now, path, loss, &mut fixture.random);
    }
    fixture.plan_dial().segment_limit.is_none()
}

#[test]
fn two_restarts_of_a_long_message_are_a_block_only_if_the_second_flow_delivers_as_much() {
    let (loss, bytes) = (PathLoss::Stalled, [400_000, 1_000_000]);
    assert!(falls_back_after(loss, 100 * MILLISECOND, &bytes));
    for active_ns in [100 * MILLISECOND, SECOND] {
        for (loss, bytes, is_fallback_expected) in [
            (PathLoss::Stalled, &[1_000_000, 950_000][..], true),
            (PathLoss::Stalled, &[1_000_000, 800_000], false),
            (PathLoss::Forgotten, &[1_000_000; 2], false),
            (PathLoss::Forgotten, &[1_000_000; 3], true),
        ] {
            assert_eq!(
                falls_back_after(loss, active_ns, bytes),
                is_fallback_expected,
                "loss = {loss:?}, active_ns = {active_ns}, bytes = {bytes:?}"
            );
        }
    }
}

/// See `journal/bugs/slow-link-packet-limit-delays-fallback.md`.
#[test]
#[should_panic(expected = "the fallback needs a third flow")]
fn packet_limit_on_a_slow_link_causes_a_fallback_at_the_second_stall() {
    let has_fallen_back = falls_back_after(PathLoss::Stalled, SECOND, &[400_000, 1_000_000]);
    assert!(has_fallen_back, "the fallback needs a third flow");
}

#[test]
fn three_rebindings_during_a_long_message_cause_no_fallback() {
    for bytes in [
        [3_000_000, 1_000_000, 500_000],
        [500_000, 1_000_000, 3_000_000],
    ] {
        assert!(!falls_back_after(PathLoss::Stalled, SECOND, &bytes[..2]));
        assert!(!falls_back_after(PathLoss::Stalled, SECOND, &bytes));
    }
}

#[test]
fn late_blocks_on_a_slow_link_cause_a_fallback() {
    let byte_limit = [1_000_000, 950_000];
    let packet_limit = [400_000, 1_000_000, 1_050_000];
    let irregular_limit = [400_000, 900_000, 600_000, 1_500_000, 700_000];
    for bytes in [&byte_limit[..], &packet_limit, &irregular_limit] {
        assert!(falls_back_after(PathLoss::Stalled, SECOND, bytes));
    }
}

/// See `journal/bugs/two-rebindings-cause-fallback.md`.
#[test]
#[should_panic(expected = "the rebindings count as a block")]
fn periodic_rebindings_during_a_long_message_cause_no_fallback() {
    let bytes = [3_000_000, 1_000_000, 1_000_000];
    let has_fallen_back = falls_back_after(PathLoss::Stalled, SECOND, &bytes);
    assert!(!has_fallen_back, "the rebindings count as a block");
}

#[test]
fn early_failures_between_evicted_flows_cause_no_fallback() {
    let mut fixture = Fixture::new();
    for loss in [PathLoss::ResetByPeer, PathLoss::Goodbye].repeat(10) {
        let path = fixture.open_path(PathKind::Framed, true);
        fixture.now += MILLISECOND;
        (fixture.dialer).handle_path_lost(fixture.now, path, loss, &mut fixture.random);
        assert!(fixture.plan_dial().segment_limit.is_some());
        assert!(fixture.dialer.fallback.allows_tags(fixture.now));
    }
}

#[test]
fn replacement_of_a_stalled_flow_does_not_wait_for_the_flow_budget() {
    let mut fixture = Fixture::new();
    fixture.stall_flow(false, SECOND);
    assert!(fixture.dialer.may_exceed_budget(fixture.now));
}

#[test]
fn early_failures_between_reconnects_cause_no_fallback() {
    for reconnect in [PathLoss::Revoked, PathLoss::Rejected(Rejection::Retry)] {
        let mut fixture = Fixture::new();
        for _ in 0..10 {
            fixture.stall_flow(true, 0);
            assert!(fixture.plan_dial().segment_limit.is_some());
            let mut path = fixture.open_path(PathKind::Framed, true);
            fixture.now += SECOND / 5;
            path.received_at = fixture.now;
            (fixture.dialer).handle_path_lost(fixture.now, path, reconnect, &mut fixture.random);
        }
    }
}

#[test]
fn reconnects_of_blocked_flows_cause_a_fallback() {
    let mut fixture = Fixture::new();
    for _ in 0..4 {
        let path = PathSummary {
            is_retransmitting: true,
            ..fixture.open_path(PathKind::Framed, true)
        };
        fixture.now += 300 * MILLISECOND;
        (fixture.dialer).handle_path_lost(
            fixture.now,
            path,
            PathLoss::Revoked,
            &mut fixture.random,
        );
    }
    assert_eq!(fixture.plan_dial().segment_limit, None);
}

#[test]
fn reconnects_of_blocked_handshakes_cause_a_fallback() {
    let mut fixture = Fixture::new();
    let has_fallen_back = (0..10).any(|_| {
        fixture.stall_flow(true, 0);
        let plan = fixture.plan_after(PathLoss::Revoked.into());
        plan.segment_limit.is_none()
    });
    assert!(
        has_fallen_back,
        "each revoked handshake has cancelled a failure"
    );
}

#[test]
fn redial_after_a_reset_waits_for_the_queued_packets_of_the_flow() {
    let (mut fixture, loss) = (Fixture::new(), PathLoss::Forgotten);
    let path = PathSummary {
        rtt_ns: 70 * MILLISECOND,
        ..fixture.open_path(PathKind::Framed, true)
    };
    fixture.now += SECOND;
    (fixture.dialer).handle_path_lost(fixture.now, path, loss, &mut fixture.random);
    let delay_ns = fixture.dialer.get_deadline() - fixture.now;
    assert!(
        (path.rtt_ns..CANARY_DIAL_NS).contains(&delay_ns),
        "delay_ns = {delay_ns}"
    );
}

#[test]
fn mss_is_limited_after_the_peer_has_reset_two_streams_on_which_it_was_sending() {
    for (lifetime_ms, is_limit_expected) in [(100, false), (700, true), (5000, false)] {
        let mut fixture = Fixture::new();
        for _ in 0..2 {
            let (mut path, loss) = (
                fixture.open_path(PathKind::Tcp, true),
                PathLoss::ResetByPeer,
            );
            fixture.now += lifetime_ms * MILLISECOND;
            path.received_at = fixture.now;
            (fixture.dialer).handle_path_lost(fixture.now, path, loss, &mut fixture.random);
        }
        let has_limit = fixture.plan_dial().mss_limit.is_some();
        assert_eq!(has_limit, is_limit_expected, "lifetime_ms = {lifetime_ms}");
    }
}

#[test]
fn mss_is_limited_only_after_a_replacement_stream_has_stalled_at_once() {
    let mut fixture = Fixture::new();
    for (index, (lifetime_ms, has_outage, is_limit_expected)) in [
        (5000, false, false),
        (5000, false, false),
        (700, true, false),
        (700, false, false),
        (700, false, true),
        (5000, false, false),
    ]
    .into_iter()
    .enumerate()
    {
        let (path, loss) = (fixture.open_path(PathKind::Tcp, true), PathLoss::Stalled);
        fixture.now += lifetime_ms * MILLISECOND;
        (fixture.dialer).handle_path_lost(fixture.now, path, loss, &mut fixture.random);
        if has_outage {
            fixture.fail_dial(DialFailure::Unanswered);
        }
        let has_limit = fixture.plan_dial().mss_limit.is_some();
        assert_eq!(has_limit, is_limit_expected, "index = {index}");
    }
}

#[test]
fn flows_that_are_replaced_within_milliseconds_show_a_block_only_at_the_third() {
    let (mut fixture, mut fallbacks) = (Fixture::new(), Vec::new());
    for index in 0..3 {
        let path = PathSummary {
            received_at: fixture.now + 2 * SECOND,
            has_restarted_transfers: index > 0,
            delivered_bytes: 1_000_000,
            ..fixture.open_path(PathKind::Framed, true)
        };
        fixture.now = path.received_at + 5 * MILLISECOND;
        fixture.dialer.repath.begin_dials(fixture.now);
        (fixture.dialer).handle_path_lost(
            fixture.now,
            path,
            PathLoss::Stalled,
            &mut fixture.random,
        );
        fallbacks.push(fixture.plan_dial().segment_limit.is_none());
    }
    assert_eq!(fallbacks, [false, false, true]);
}

#[test]
fn every_dial_of_an_outage_proposes_framing_from_a_new_port() {
    let mut fixture = Fixture::new();
    for added_port in 100..150 {
        for _ in 0..10 {
            let plan = fixture.plan_after(DialFailure::Unanswered);
            assert!(plan.local_port.is_none() && plan.segment_limit.is_some());
            let next_dial_time = fixture.dialer.get_deadline() + plan.connect_timeout_ns;
            assert!(next_dial_time < fixture.now + 700 * MILLISECOND);
        }
        fixture.dialer.ports.handle_new_port(Some(added_port));
        fixture.stall_flow(true, SECOND);
        assert_eq!(fixture.plan_dial().local_port, Some(added_port));
    }
}

#[test]
fn unanswered_and_misrouted_probes_use_new_ports() {
    let mut fixture = Fixture::new();
    fixture.open_path(PathKind::Tcp, true);
    for failure in [
        DialFailure::Unanswered,
        PathLoss::Rejected(Rejection::Retry).into(),
    ] {
        let dialer = &mut fixture.dialer;
        dialer.ports.handle_new_port(Some(100));
        dialer.handle_failure(fixture.now, failure, true, &mut fixture.random);
        let plan = dialer.plan_dial(fixture.now, true, &PORTS, |_| true);
        assert_eq!(plan.local_port, None, "failure = {failure:?}");
    }
}

#[test]
fn refused_dials_try_every_dial_port_and_new_ones() {
    let mut fixture = Fixture::new();
    let ports = [(); 12].map(|()| fixture.plan_after(REFUSED).local_port);
    assert_eq!(ports.iter().filter(|port| port.is_none()).count(), 3);
    assert!(PORTS.iter().all(|&port| ports.contains(&Some(port))));
}

#[test]
fn probe_uses_a_dial_port_after_the_device_has_refused_a_new_one() {
    let mut fixture = Fixture::new();
    fixture.plan_after(DialFailure::Unanswered);
    fixture.dialer.ports.handle_new_port(None);
    fixture.open_path(PathKind::Tcp, true);
    let plan = (fixture.dialer).plan_dial(fixture.now, true, &PORTS, |_| true);
    assert!(plan.local_port.is_some_and(|port| PORTS.contains(&port)));
}

#[test]
fn after_an_outage_the_former_initiator_sends_its_hello_first() {
    for is_initiator in [true, false] {
        let mut fixture = Fixture::new();
        fixture.stall_flow(is_initiator, SECOND);
        let deferrals = [(); 2].map(|()| fixture.plan_after(DialFailure::Unanswered).defers_hello);
        assert_eq!(deferrals, [false, !is_initiator]);
    }
}
