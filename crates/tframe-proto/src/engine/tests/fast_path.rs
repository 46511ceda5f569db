//! `handle_packets`, which has the fast path, against `handle_packet`, which has not.

use super::*;
use crate::{Counters, MILLISECOND, MessageKind};

/// Everything that two engines have sent and reported, and the sum of their counters.
#[derive(Default)]
struct History {
    packets: Vec<Vec<u8>>,
    events: Vec<String>,
    counters: Counters,
}

fn submit_message(
    engine: &mut Engine,
    now: Nanos,
    destination: SocketAddr,
    random: &mut fastrand::Rng,
) {
    let options = SendOptions {
        tag: now,
        timeout_ns: random.u64(1..50) * MILLISECOND,
    };
    let max_length = if random.u8(..30) == 0 { 60_000 } else { 1000 };
    let payload = create_payload(now, random.usize(..max_length));
    let submit = if random.bool() {
        Engine::call
    } else {
        Engine::send
    };
    submit(engine, now, destination.into(), payload[..].into(), options).unwrap();
}

/// Drops, duplicates, delays or damages each packet with the probability `fault_rate`.
fn take_arrivals(
    in_flight: &mut Vec<Vec<u8>>,
    fault_rate: f64,
    random: &mut fastrand::Rng,
) -> Vec<Vec<u8>> {
    let mut arrivals = Vec::new();
    for mut packet in std::mem::take(in_flight) {
        match (random.f64() < fault_rate).then(|| random.u8(..6)) {
            None => arrivals.push(packet),
            Some(0) => {}
            Some(1) => arrivals.extend([packet.clone(), packet]),
            Some(2) => in_flight.push(packet),
            Some(_) => {
                let offset = random.usize(..packet.len().min(64));
                packet[offset] ^= 1 << random.u8(..8);
                arrivals.push(packet);
            }
        }
    }
    arrivals
}

fn record_history(seed: u64, fault_rate: f64, uses_fast_path: bool) -> History {
    let (mut pair, mut history) = (Pair::new(), History::default());
    for engine in &mut pair.engines {
        std::sync::Arc::make_mut(&mut engine.config).max_burst_bytes = 0;
    }
    pair.send_to(1, 0, 1);
    pair.run(20 * MILLISECOND);
    let mut random = fastrand::Rng::with_seed(seed);
    let mut in_flight = [Vec::new(), Vec::new()];
    for step in 0..3000 {
        pair.now += random.u64(1..60) * MICROSECOND;
        let (side, now) = (random.usize(..2), pair.now);
        let engine = &mut pair.engines[side];
        let arrivals = take_arrivals(&mut in_flight[side], fault_rate, &mut random);
        if uses_fast_path {
            let packets = arrivals.iter().map(|packet| (&packet[..], true, now));
            engine.handle_packets(now, packets, None::<std::convert::Infallible>, || now);
        } else {
            arrivals
                .iter()
                .for_each(|packet| engine.handle_packet(now, packet, true));
        }
        engine.handle_timers(now);
        while let Some(event) = engine.poll_event(now) {
            let Event::Message(message) = event else {
                history.events.push(format!("{now} {event:?}"));
                continue;
            };
            let hash = tframe_xxh3::hash_bytes(&message.data);
            history
                .events
                .push(format!("{now} {:?} {:?} {hash}", message.id, message.kind));
            if let MessageKind::Request { .. } = message.kind {
                engine
                    .reply(
                        now,
                        message.id,
                        (&message.data).into(),
                        SendOptions::default(),
                    )
                    .unwrap();
            }
        }
        if side == 0 && step < 2000 {
            submit_message(engine, now, get_address(1), &mut random);
        }
        let mut output = Packets::default();
        engine.transmit(now, &mut output);
        history.packets.extend_from_slice(&output.0);
        in_flight[1 - side].extend(output.0);
        pair.run_streams(side, output.1);
    }
    pair.engines
        .iter()
        .for_each(|engine| history.counters += engine.get_counters());
    history
}

#[test]
fn fast_and_general_path_give_the_same_packets_events_and_counters() {
    let list_counters = |history: &History| {
        Vec::from_iter(
            history
                .counters
                .iter()
                // The fast path postpones a timer at once, and the general path only at its transmission.
                .filter(|counter| {
                    !counter.0.starts_with("records_") && counter.0 != "timers_expired"
                }),
        )
    };
    for (seed, fault_rate) in (0..48).zip([0.0, 0.002, 0.02, 0.2].into_iter().cycle()) {
        let [fast, general] =
            [true, false].map(|is_fast| record_history(seed, fault_rate, is_fast));
        assert!(fast.events == general.events, "seed {seed}");
        assert!(fast.packets == general.packets, "seed {seed}");
        assert_eq!(list_counters(&fast), list_counters(&general), "seed {seed}");
        assert_eq!(general.counters.records_fast_path, 0);
        assert!(fast.events.len() > 500, "seed {seed}");
        if fault_rate == 0.0 {
            assert!(
                fast.counters.records_fast_path > 100 * fast.counters.records_general_path.max(1)
            );
        }
    }
}

#[test]
fn long_messages_and_losses_end_the_steady_state_and_short_messages_keep_it() {
    let is_steady = |pair: &Pair| {
        let mut subflows = pair.engines[0].data.subflows.iter();
        subflows.next().unwrap().session.is_steady()
    };
    let mut pair = Pair::new();
    pair.send_to(1, 0, 1);
    pair.run(20 * MILLISECOND);
    // A timer ends the state too, until the next transmission.
    pair.send_to(1, 0, 1);
    pair.run(MILLISECOND);
    assert!(is_steady(&pair));

    pair.send_to(1, 1, 1000);
    assert_eq!(pair.engines[0].get_owner(get_address(1).into()), Some(0));
    assert!(is_steady(&pair), "after a short message");

    pair.send_to(1, 2, 100_000);
    assert!(!is_steady(&pair), "after a long message");
    pair.run(MILLISECOND);
    assert!(is_steady(&pair), "after its receipt");

    pair.send_to(1, 3, 1000);
    pair.run_with(10 * MILLISECOND, drop_packets_of(0));
    assert!(!is_steady(&pair), "during a loss");
    pair.run(30 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [0, 0, 1, 2, 3]);
}
