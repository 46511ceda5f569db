//! Cancellations that pass their request, a later send, or the segments of another message.

use super::cancellation::start_calls;
use super::deadlines::{create_connected_pair, list_failures};
use super::{Packets, Pair, get_address};
use crate::wire::packet::Segment;
use crate::wire::tag;
use crate::{Config, Engine, Event, FailureReason, MILLISECOND, SECOND};

const WINDOW_FIELD: std::ops::Range<usize> = 34..36;

#[test]
fn request_is_not_delivered_after_its_cancellation() {
    for is_held in [false, true] {
        let mut pair = create_connected_pair([4096; 2]);
        // After a second of silence, the request waits for a lease.
        pair.run(if is_held { SECOND } else { 0 });
        pair.engines[1].set_delivery_paused(!is_held);
        start_calls(&mut pair, 0..1, 10);
        let mut packets = Packets::default();
        pair.engines[0].transmit(pair.now, &mut packets);
        pair.engines[0].cancel(pair.now, get_address(1).into(), 0);
        for packet in packets.0 {
            pair.engines[1].handle_packet(pair.now, &packet, true);
        }
        pair.run(10 * MILLISECOND);
        pair.engines[1].set_delivery_paused(false);
        pair.run(10 * MILLISECOND);
        // A request that is cancelled in the queue causes no event at all.
        let events = &pair.events[1][..];
        assert!(
            matches!(
                (events, is_held),
                ([.., Event::Cancelled(_)], true) | ([], false)
            ),
            "{events:?}"
        );
    }
}

/// LRO can give segments the tag of a cancelled message, whose slot acknowledges and discards them. This
/// does so to the first `packet_count` packets of a message, while others of `other_length` keep arriving.
fn check_absorbed_packets_are_repeated(packet_count: usize, other_length: usize) {
    let mut pair = create_connected_pair([4 << 20; 2]);
    let get_header = |packet: &[u8]| Segment::parse(packet, true).unwrap().header;
    // By slot, the packets of which every copy is lost until the cancellation has arrived.
    let mut lost_packets: [Vec<Vec<u8>>; 3] = Default::default();
    let mut drop_packets = |packet: Vec<u8>| {
        let header = get_header(&packet);
        let slot = tag::get_slot(header.window);
        let lost = &mut lost_packets[slot];
        if lost
            .iter()
            .all(|lost| get_header(lost).sequence != header.sequence)
        {
            if lost.len() == [0, 1, packet_count][slot] {
                return vec![packet];
            }
            lost.push(packet);
        }
        Vec::new()
    };
    start_calls(&mut pair, 1..2, 100_000);
    pair.send_to(1, 2, 4 << 20);
    pair.run_with(10 * MILLISECOND, &mut drop_packets);
    pair.engines[0].cancel(pair.now, get_address(1).into(), 1);
    pair.run_with(MILLISECOND, &mut drop_packets);
    let [_, cancelled, absorbed] = lost_packets;
    for mut packet in absorbed {
        packet[WINDOW_FIELD].copy_from_slice(&cancelled[0][WINDOW_FIELD]);
        pair.engines[1].handle_packet(pair.now, &packet, true);
    }
    for step in 0..20 {
        pair.send_to(1, 100 + step, other_length);
        pair.run(50 * MILLISECOND);
    }
    let tags = pair.list_confirmed_tags();
    assert!(tags.contains(&2) && tags.len() == 21, "{tags:?}");
    assert_eq!(pair.engines[1].get_counters().flows_stalled, 1);
}

#[test]
fn absorbed_segment_is_repeated_beside_granted_messages() {
    check_absorbed_packets_are_repeated(1, 100_000);
}

#[test]
fn absorbed_grant_window_is_repeated_beside_unscheduled_messages() {
    check_absorbed_packets_are_repeated(usize::MAX, 1450);
}

/// A pair whose side 0 has three engines. Engine 0 accepts the calls.
struct EngineGroup {
    pair: Pair,
    engines: Vec<Engine>,
}

impl EngineGroup {
    fn new() -> Self {
        let pair = Pair::new();
        let config = Config {
            engine_count: 3,
            ..(*pair.engines[0].config).clone()
        };
        Self {
            pair,
            engines: Engine::create_group(config, 0),
        }
    }

    /// Returns a group whose engine 2 owns the peer, and whose engine 0 has posted a call to it.
    fn with_posted_call() -> Self {
        let mut group = Self::new();
        group.engines[0]
            .connect(group.pair.now, get_address(1))
            .unwrap();
        group.run_engines();
        group
            .engines
            .iter_mut()
            .for_each(|engine| engine.move_all_peers(2));
        group.run_engines();
        assert_eq!(group.engines[2].list_peers().len(), 1);
        group.run_as_side(0, |pair| start_calls(pair, 0..1, 10));
        group
    }

    fn run_as_side(&mut self, index: usize, run: impl FnOnce(&mut Pair)) {
        std::mem::swap(&mut self.pair.engines[0], &mut self.engines[index]);
        run(&mut self.pair);
        std::mem::swap(&mut self.pair.engines[0], &mut self.engines[index]);
    }

    fn run_engines(&mut self) {
        for step in 0..30 {
            self.run_as_side(step % 3, |pair| pair.run(MILLISECOND));
        }
    }

    fn exchange_handoffs(&mut self, indices: &[usize]) {
        for &index in indices {
            self.engines[index].handle_handoffs(self.pair.now);
            self.engines[index].flush_handoffs();
        }
    }

    fn move_peer(&mut self, owner: usize, new_owner: usize) {
        self.engines[owner].move_all_peers(new_owner);
        assert!(self.engines[owner].data.subflows.iter().next().is_none());
    }

    fn cancel_call(&mut self) {
        self.engines[0].cancel_submission(self.pair.now, get_address(1).into(), 0);
    }

    fn check_call_is_cancelled(mut self) {
        self.run_engines();
        let is_cancelled = |event: &Event| {
            matches!(
                event,
                Event::Failed {
                    reason: FailureReason::Cancelled,
                    ..
                }
            )
        };
        assert!(
            self.pair.events[0].iter().any(is_cancelled),
            "the call is open"
        );
    }
}

#[test]
fn cancellation_follows_its_call_if_the_caller_is_preempted_between_two_queues() {
    let mut group = EngineGroup::with_posted_call();
    group.pair.now += 1;
    group.move_peer(2, 1);
    group.cancel_call();
    group.engines[0].group.flush_queue(1);
    group.exchange_handoffs(&[1, 2, 1]);
    group.check_call_is_cancelled();
}

#[test]
fn cancellation_follows_a_call_of_the_same_batch() {
    let mut group = EngineGroup::with_posted_call();
    group.move_peer(2, 1);
    group.cancel_call();
    group.check_call_is_cancelled();
}

#[test]
fn cancellation_follows_its_call_across_two_moves() {
    let mut group = EngineGroup::with_posted_call();
    group.pair.now += 1;
    group.move_peer(2, 1);
    group.exchange_handoffs(&[0, 1]);
    // Engine 2 forwards the call, and is preempted before it flushes.
    group.engines[2].handle_handoffs(group.pair.now);
    group.move_peer(1, 0);
    group.exchange_handoffs(&[0]);
    group.cancel_call();
    group.exchange_handoffs(&[0, 1, 0, 2, 0]);
    group.check_call_is_cancelled();
}

#[test]
fn cancellation_follows_a_call_that_has_returned_to_its_engine() {
    let mut group = EngineGroup::with_posted_call();
    group.pair.now += 1;
    group.move_peer(2, 0);
    group.exchange_handoffs(&[0, 2]);
    group.move_peer(0, 2);
    group.cancel_call();
    group.engines[0].flush_handoffs();
    group.exchange_handoffs(&[2, 2]);
    group.check_call_is_cancelled();
}

#[test]
fn copies_of_a_cancellation_do_not_multiply_with_each_move() {
    let mut group = EngineGroup::with_posted_call();
    let now = group.pair.now;
    group.engines[0].cancel(now, get_address(1).into(), 0);
    let mut random = fastrand::Rng::with_seed(1);
    for step in 0..1000 {
        let engine = &mut group.engines[step % 3];
        let previous_count = engine.get_counters().handoffs_received;
        engine.handle_timers(now);
        let handoff_count = engine.get_counters().handoffs_received - previous_count;
        // The peer, the call or its outcome, and one copy per engine.
        assert!(
            handoff_count <= 5,
            "{handoff_count} hand-offs at step {step}"
        );
        engine.move_all_peers(random.usize(..3));
    }
}

#[test]
fn cancellation_reaches_an_unsent_call_whose_peer_connects_first() {
    let mut group = EngineGroup::new();
    group.run_as_side(0, |pair| start_calls(pair, 0..1, 10));
    for step in 0..6 {
        group.run_as_side(step % 3, |pair| pair.run_disconnected(MILLISECOND));
    }
    let find_holder = |group: &mut EngineGroup| group.engines[0].group.find_address(get_address(1));
    let first_holder = find_holder(&mut group);
    let now = group.pair.now;
    group.pair.engines[1].connect(now, get_address(0)).unwrap();
    // Engine 1 accepts the connection, and gets the address while engine 0 still has the call.
    let has_moved = (0..20_000).any(|step| {
        group.run_as_side((step / 10 + 1) % 3, |pair| pair.run(MILLISECOND / 10));
        find_holder(&mut group) != first_holder
    });
    assert!(has_moved);
    group.cancel_call();
    group.check_call_is_cancelled();
}

#[test]
fn late_cancellation_spares_a_later_call_with_its_tag() {
    let mut group = EngineGroup::with_posted_call();
    group.run_engines();
    // The first cancellation ends the call. The second waits in the queue of a former owner.
    group.cancel_call();
    group.exchange_handoffs(&[0, 2]);
    group.engines[0].cancel(group.pair.now, get_address(1).into(), 0);
    group.exchange_handoffs(&[0]);
    group.move_peer(2, 1);
    group.exchange_handoffs(&[1]);
    let outcome = group.engines[0].poll_event(group.pair.now);
    assert!(matches!(outcome, Some(Event::Failed { .. })), "{outcome:?}");

    group.run_as_side(0, |pair| start_calls(pair, 0..1, 10));
    group.exchange_handoffs(&[0, 1]);
    group.run_engines();
    assert_eq!(list_failures(&group.pair.events[0]), []);
}

/// Each slot has one call at a time, with the slot's index as its tag. No call gets a reply, so it
/// must end if and only if it is cancelled. If the engines `have_input_backlog`, each call follows
/// enough others that its owner defers it.
fn check_random_interleaving(seed: u64, have_input_backlog: bool) {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum SlotState {
        Free,
        Open,
        Cancelled,
    }
    let end_calls = |slots: &mut [SlotState], events: &mut Vec<Event>| {
        for event in events.drain(..) {
            if let Event::Failed { tag, reason, .. } = event {
                let state = std::mem::replace(&mut slots[tag as usize], SlotState::Free);
                let expected = (SlotState::Cancelled, FailureReason::Cancelled);
                assert_eq!((state, reason), expected, "seed {seed}, tag {tag}");
            }
        }
    };
    let (mut group, mut slots) = (EngineGroup::new(), [SlotState::Free; 4]);
    let mut random = fastrand::Rng::with_seed(seed);
    for engine in &mut group.engines {
        engine.set_input_backlog(group.pair.now, have_input_backlog);
    }
    for _ in 0..300 {
        let (now, index, slot) = (group.pair.now, random.usize(..3), random.usize(..4));
        let tag = slot as u64;
        match random.u8(..20) {
            0..4 if slots[slot] == SlotState::Free => {
                if have_input_backlog {
                    group.run_as_side(0, |pair| start_calls(pair, 100..112, 10));
                }
                group.run_as_side(0, |pair| start_calls(pair, tag..tag + 1, 10));
                slots[slot] = SlotState::Open;
            }
            0..6 if slots[slot] != SlotState::Free => {
                group.engines[0].cancel(now, get_address(1).into(), tag);
                slots[slot] = SlotState::Cancelled;
            }
            6..9 => group.engines[index].move_all_peers(random.usize(..3)),
            9..12 if have_input_backlog => group.engines[index].handle_timers(now),
            9..12 => group.engines[index].handle_handoffs(now),
            12..15 => group.engines[index].group.flush_queue(random.usize(..3)),
            15 => _ = group.pair.engines[1].connect(now, get_address(0)),
            _ => group.run_as_side(index, |pair| pair.run(MILLISECOND / 10)),
        }
        end_calls(&mut slots, &mut group.pair.events[0]);
    }
    group.run_engines();
    end_calls(&mut slots, &mut group.pair.events[0]);
    assert!(
        !slots.contains(&SlotState::Cancelled),
        "seed {seed}: a cancelled call is open: {slots:?}"
    );
}

#[test]
fn cancellation_ends_exactly_its_calls_in_any_order_of_hand_offs() {
    (0..1000).for_each(|seed| check_random_interleaving(seed, false));
}

#[test]
fn cancellation_ends_exactly_its_calls_while_their_owner_defers_them() {
    (0..200).for_each(|seed| check_random_interleaving(seed, true));
}

#[test]
fn owner_with_an_input_backlog_defers_sends_for_a_limited_time() {
    let mut group = EngineGroup::with_posted_call();
    group.run_as_side(0, |pair| start_calls(pair, 1..1000, 10));
    group.engines[0].flush_handoffs();
    let (now, owner) = (group.pair.now, &mut group.engines[2]);
    let mut count_sends = |time, has_input_backlog| {
        let initial_count = owner.get_counters().handoffs_received;
        owner.set_input_backlog(time, has_input_backlog);
        owner.handle_timers(time);
        let count = owner.get_counters().handoffs_received - initial_count;
        (count, owner.has_handoffs())
    };
    assert_eq!(count_sends(now, true), (8, true));
    assert_eq!(count_sends(now, false), (64, true));
    for expected in [(256, true), (256, true), (256, true), (160, false)] {
        assert_eq!(count_sends(now + 100 * MILLISECOND, true), expected);
    }
}

/// The owner's ring has one call, and its locked queue has the others.
fn create_handoff_backlog(call_count: u64) -> EngineGroup {
    let mut group = EngineGroup::with_posted_call();
    group.engines[0].flush_handoffs();
    group.exchange_handoffs(&[2]);
    for tags in [1..2, 2..1 + call_count] {
        group.run_as_side(0, |pair| start_calls(pair, tags, 10));
        group.engines[0].flush_handoffs();
    }
    group
}

#[test]
fn backlog_of_outcomes_runs_in_bounded_batches() {
    let mut group = create_handoff_backlog(1000);
    group.exchange_handoffs(&[2]);
    let now = group.pair.now;
    (0..=1000).for_each(|tag| group.engines[0].cancel(now, get_address(1).into(), tag));
    group.engines[0].flush_handoffs();
    // The owner gets the cancellations, and then the caller gets their outcomes.
    for index in [2, 0] {
        let (engine, mut counts) = (&mut group.engines[index], Vec::new());
        while engine.has_handoffs() {
            let initial_count = engine.get_counters().handoffs_received;
            engine.handle_timers(now);
            counts.push(engine.get_counters().handoffs_received - initial_count);
        }
        assert_eq!(counts.iter().max(), Some(&256), "{counts:?}");
        assert_eq!(counts.iter().sum::<u64>(), 1001);
    }
}

#[test]
fn handoffs_behind_a_deferred_backlog_run_before_a_stream_is_read() {
    let mut group = create_handoff_backlog(1000);
    let (now, initial_count) = (
        group.pair.now,
        group.engines[2].get_counters().handoffs_received,
    );
    group.engines[2].handle_timers(now);
    assert!(group.engines[2].has_deferred_handoffs());
    for tags in [1001..1002, 1002..2001] {
        group.run_as_side(0, |pair| start_calls(pair, tags, 10));
        group.engines[0].flush_handoffs();
    }
    let owner = &mut group.engines[2];
    owner.handle_handoffs(now);
    assert_eq!(owner.get_counters().handoffs_received, initial_count + 2000);
}

#[test]
fn engine_forgets_cancellations_whose_calls_have_ended() {
    // The group's first call stays open throughout.
    let mut group = EngineGroup::with_posted_call();
    for tag in 1..2000 {
        group.run_as_side(0, |pair| start_calls(pair, tag..tag + 1, 10));
        group.engines[0].cancel(group.pair.now, get_address(1).into(), tag);
        group.exchange_handoffs(&[0, 2, 0]);
        while group.engines[0].poll_event(group.pair.now).is_some() {}
        let entry_count = group.engines[0].cancellations.count_entries();
        assert!(entry_count <= 64, "{entry_count} entries at tag {tag}");
    }
}
