//! An engine stops running once it is closed, so no other engine may still depend on it.

use super::{Pair, get_address};
use crate::event::SubflowId;
use crate::{
    Config, Delivery, Engine, Event, FailureReason, MILLISECOND, SECOND, SendError, SendOptions,
};

#[test]
fn send_in_a_hand_off_queue_has_an_outcome() {
    let mut config = Config::new("side0".to_owned(), get_address(0), 1, 1);
    config.engine_count = 2;
    let mut engines = Engine::create_group(config, 0);
    let deadline = 10 * MILLISECOND;
    engines[1].connect(0, get_address(1)).unwrap();
    engines[1].shut_down(0, deadline);
    engines[1].handle_timers(0);
    engines[0]
        .send(
            0,
            get_address(1).into(),
            b"data".into(),
            SendOptions::default(),
        )
        .unwrap();
    engines[0].shut_down(0, deadline);

    let mut events = Vec::new();
    for now in (0..2 * deadline).step_by(100_000) {
        engines.retain_mut(|engine| {
            engine.handle_timers(now);
            engine.poll_events(now, &mut events, usize::MAX);
            !engine.is_closed()
        });
    }
    assert!(
        matches!(
            events[..],
            [Event::Failed {
                reason: FailureReason::Closed,
                delivery: Delivery::No,
                ..
            }]
        ),
        "{events:?}"
    );
    assert!(engines.is_empty());
}

#[test]
fn reply_is_refused_once_the_endpoint_is_closed() {
    let (mut pair, options) = (Pair::new(), SendOptions::default());
    pair.engines[0]
        .call(pair.now, get_address(1).into(), b"request".into(), options)
        .unwrap();
    pair.run(SECOND);
    let Some(Event::Message(request)) = pair.events[1].pop() else {
        panic!("the last event must be the request");
    };
    pair.engines[1].shut_down(pair.now, pair.now + 50 * MILLISECOND);
    pair.run(200 * MILLISECOND);
    assert!(pair.engines[1].is_closed());
    let result = pair.engines[1].reply(pair.now, request.id, b"reply".into(), options);
    assert_eq!(result, Err(SendError::Closed));
}

#[test]
fn drain_waits_for_the_deferred_receipt_of_a_reply() {
    let (mut pair, options) = (Pair::new(), SendOptions::default());
    pair.engines[0].defer_reply_receipts();
    (pair.engines[0].call(pair.now, get_address(1).into(), b"request".into(), options)).unwrap();
    pair.run(SECOND);
    pair.engines[0].shut_down(pair.now, pair.now + 3 * SECOND);
    pair.run(100 * MILLISECOND);
    let find_message = |events: &[Event]| {
        let get_id = |event: &Event| match event {
            Event::Message(message) => Some(message.id),
            _ => None,
        };
        events.iter().find_map(get_id).unwrap()
    };
    let request = find_message(&pair.events[1]);
    (pair.engines[1].reply(pair.now, request, b"reply".into(), options)).unwrap();
    pair.run(SECOND);
    assert!(!pair.engines[0].is_closed());
    pair.engines[0].confirm_reply(pair.now, find_message(&pair.events[0]));
    pair.run(100 * MILLISECOND);
    assert!(pair.engines[0].is_closed());
    assert!((pair.events[1].iter()).any(|event| matches!(event, Event::Confirmed { .. })));
}

#[test]
fn binding_in_a_hand_off_queue_keeps_the_drain_open() {
    let mut pair = Pair::new();
    let mut config = Config::clone(&pair.engines[1].config);
    config.engine_count = 2;
    let mut engines = Engine::create_group(config, 0);
    pair.engines[1] = engines.remove(0);
    pair.send_to(1, 0, 10);
    pair.run(SECOND);
    pair.engines[1].evict_path(pair.now);
    pair.run(100 * MILLISECOND);
    assert_eq!(pair.engines[1].get_counters().paths_evicted, 1);

    // The subflow's owner finishes its drain, and the other engine accepts the next connection.
    let mut owner = std::mem::replace(&mut pair.engines[1], engines.remove(0));
    let deadline = pair.now + 20 * SECOND;
    owner.shut_down(pair.now, deadline);
    owner.handle_timers(pair.now);
    pair.send_to(1, 1, 10);
    pair.run(10 * MILLISECOND);
    assert_eq!(pair.engines[0].get_counters().paths_opened, 2);
    pair.engines[1].shut_down(pair.now, deadline);
    pair.run(10 * MILLISECOND);
    assert!(!pair.engines[1].is_closed());
    // The owner takes the binding, and has not checked its own drain again.
    owner.handle_handoffs(pair.now);
    pair.run(10 * MILLISECOND);
    assert!(!pair.engines[1].is_closed());
    owner.handle_timers(pair.now);
    pair.run(10 * MILLISECOND);
    assert!(!pair.engines[1].is_closed());
}

#[test]
fn hello_does_not_reopen_an_endpoint_whose_other_engine_has_closed() {
    let mut pair = Pair::new();
    let mut config = Config::clone(&pair.engines[1].config);
    config.engine_count = 2;
    let mut engines = Engine::create_group(config, 0);
    let (now, client) = (pair.now, &mut pair.engines[0]);
    client.shut_down(now, now + SECOND);
    for engine in &mut engines {
        engine.shut_down(now, now + SECOND);
        engine.handle_timers(now);
    }
    assert!(engines.pop().unwrap().is_closed());
    let dialer = SubflowId {
        index: 0,
        generation: 0,
    };
    let hello = client.build_hello(dialer, get_address(1));
    assert!((engines[0].admit_initiator(now, &hello, get_address(0))).is_err());
    assert!(engines[0].is_closed());
}

#[test]
fn hello_at_a_drained_engine_keeps_the_other_engines_open() {
    for has_hello in [false, true] {
        let mut pair = Pair::new();
        let mut config = Config::clone(&pair.engines[1].config);
        config.engine_count = 2;
        let mut engines = Engine::create_group(config, 0);
        let (now, client) = (pair.now, &mut pair.engines[0]);
        for engine in engines.iter_mut().chain([&mut *client]) {
            engine.shut_down(now, now + SECOND);
        }
        engines[0].handle_timers(now);
        if has_hello {
            let dialer = SubflowId {
                index: 0,
                generation: 0,
            };
            let hello = client.build_hello(dialer, get_address(1));
            engines[0]
                .admit_initiator(now, &hello, get_address(0))
                .unwrap();
        }
        engines[1].handle_timers(now);
        assert_eq!(engines[1].is_closed(), !has_hello);
    }
}
