//! Handshakes beside established flows.

use super::*;
use crate::MILLISECOND;
use crate::PathKind;
use crate::wire::offer::Offer;
use crate::wire::packet::{self, IpHeader, Segment};
use crate::wire::record;

#[test]
fn peer_that_states_a_separate_link_gets_no_flow_from_a_host_device() {
    for side in 0..2 {
        let mut pair = Pair::new();
        let config = Config {
            has_separate_link: false,
            ..Config::clone(&pair.engines[side].config)
        };
        pair.engines[side] = Engine::create_group(config, 0).remove(0);
        pair.send_to(1, 0, 100);
        pair.run_with(10 * MILLISECOND, |_| panic!("a framed packet was sent"));
        assert_eq!(pair.list_confirmed_tags(), [0]);
    }
}

#[test]
fn offer_of_another_connection_does_not_end_a_flow() {
    let (mut pair, mut header) = (Pair::new(), None);
    pair.send_to(1, 0, 100);
    pair.run_with(10 * MILLISECOND, |packet| {
        header.get_or_insert(Segment::parse(&packet, true).unwrap().header);
        vec![packet]
    });
    let (now, engine) = (pair.now, &mut pair.engines[1]);
    let stream = engine.accept_stream(now, get_address(5), TcpParameters::new_unrestricted(7000));
    let mut payload = crate::wire::OFFER_PREFIX[..3].to_vec();
    Offer {
        lowest_version: 0,
        highest_version: 9,
        has_separate_link: false,
        has_ecn: false,
        has_credentials: false,
        window_scale: 0,
        segment_size: 1000,
        nonce: 1,
        echoed_nonce: 0,
    }
    .encode(&mut payload);
    record::append_checksum(&mut payload, 0, record::AckPolicy::Immediate, 0, 0);
    engine.handle_stream_data(now, stream.unwrap(), &payload);
    let ip = IpHeader {
        source: get_address(0).ip(),
        destination: get_address(1).ip(),
        traffic_class: 0,
        identification: 0,
    };
    let packet = [
        packet::write_headers(&mut [0; _], &ip, &header.unwrap(), None, &[], payload.len()),
        &payload,
    ]
    .concat();
    engine.handle_packet(now, &packet, true);
    assert_eq!(engine.list_peers()[0].path, Some(PathKind::Framed));
}

#[test]
fn responder_that_runs_every_400_ms_is_framed_after_one_dial() {
    let (mut pair, mut queue) = (Pair::new(), Vec::new());
    pair.send_to(1, 0, 100);
    for time_ms in 0..2000 {
        for side in 0..=usize::from(time_ms % 400 >= 398) {
            let (engine, mut packets) = (&mut pair.engines[side], Packets::default());
            engine.handle_timers(pair.now);
            engine.transmit(pair.now, &mut packets);
            match side {
                0 => queue.push(packets),
                _ => deliver_packets(&mut pair, 1, packets),
            }
        }
        // The responder's kernel accepts connections meanwhile.
        pair.run_streams(0, Vec::new());
        if time_ms % 400 == 397 {
            queue
                .drain(..)
                .for_each(|packets| deliver_packets(&mut pair, 0, packets));
        }
        pair.now += MILLISECOND;
    }
    pair.run(100 * MILLISECOND);
    assert_eq!(pair.list_confirmed_tags(), [0]);
    let counters = pair.engines[0].get_counters();
    assert_eq!((counters.syns_sent, counters.fallbacks), (1, 0));
}

fn deliver_packets(pair: &mut Pair, sender: usize, packets: Packets) {
    pair.run_streams(sender, packets.1);
    for packet in packets.0 {
        pair.engines[1 - sender].handle_packet(pair.now, &packet, true);
    }
}

#[test]
fn only_a_default_name_on_an_ephemeral_port_is_ready_at_once() {
    let default_name = crate::format_default_name(get_address(0), 1);
    let cases = [
        (&*default_name, true),
        (&*default_name, false),
        ("client", true),
    ];
    let is_ready = cases.map(|(name, has_ephemeral_port)| {
        let config = Config {
            has_ephemeral_port,
            ..Config::new(name.into(), get_address(0), 1, 1)
        };
        Engine::create_group(config, 0)[0].get_ready_time() == 0
    });
    assert_eq!(is_ready, [true, false, false]);
}

/// The sweep reaches each step of the extra subflow's handshake.
#[test]
fn forced_tcp_during_an_extra_handshake_leaves_no_subflow_without_a_path() {
    for (opening_side, destination) in [0, 1].into_iter().flat_map(|side| {
        [Some(Destination::Address(get_address(1))), None].map(|peer| (side, peer))
    }) {
        for step_count in 0..12 {
            let mut pair = Pair::new();
            pair.send_to(1, 0, 10);
            pair.run(crate::SECOND);
            let engine = &mut pair.engines[opening_side];
            std::sync::Arc::make_mut(&mut engine.config).min_parallel_subflows = 2;
            let peer = Destination::Name(["side1", "side0"][opening_side]);
            engine
                .send(pair.now, peer, b"open"[..].into(), Default::default())
                .unwrap();
            let id = engine.data.subflows.iter().next().unwrap().id;
            engine.open_configured_extra(pair.now, id);
            assert_eq!(engine.list_peers().len(), 2);
            pair.run(step_count * 5 * MICROSECOND);
            pair.engines[0].set_forced_tcp(pair.now, destination, true);
            pair.run(2 * crate::timeouts::EXTRA_LINGER_NS);
            let peers = pair.engines[0].list_peers();
            assert!(
                !peers.is_empty() && peers.iter().all(|peer| peer.path == Some(PathKind::Tcp)),
                "opening_side = {opening_side}, step_count = {step_count}: {peers:?}"
            );
            pair.run(crate::timeouts::FORGET_NS);
            let mut subflows = pair.engines[0].data.subflows.iter();
            assert!(subflows.all(|subflow| subflow.session.get_path().is_some()));
        }
    }
}

#[test]
fn forced_tcp_applies_to_a_peer_whose_address_is_unproven() {
    for connects_first in [true, false] {
        let (mut pair, client_address) = (Pair::new(), Some(get_address(0).into()));
        let get_client_path = |pair: &Pair| pair.engines[0].list_peers()[0].path;
        if connects_first {
            pair.send_to(1, 0, 10);
            pair.run(crate::SECOND);
        }
        pair.engines[1].set_forced_tcp(pair.now, client_address, true);
        pair.run(crate::SECOND);
        pair.send_to(1, 1, 10);
        pair.run(crate::SECOND);
        assert_eq!(get_client_path(&pair), Some(PathKind::Tcp));
        pair.engines[1].set_forced_tcp(pair.now, client_address, false);
        pair.run(120 * crate::SECOND);
        assert_eq!(get_client_path(&pair), Some(PathKind::Framed));
    }
}

#[test]
fn name_that_is_forced_before_its_peer_connects_is_never_framed() {
    for (side, is_released) in [(0, false), (1, false), (0, true)] {
        let mut pair = Pair::new();
        let peer = Some(Destination::Name(["side1", "side0"][side]));
        pair.engines[side].set_forced_tcp(pair.now, peer, true);
        pair.engines[side].set_forced_tcp(pair.now, peer, !is_released);
        pair.send_to(1, 0, 10);
        pair.run(crate::SECOND);
        let path = pair.events[0].iter().find_map(|event| match event {
            crate::Event::Confirmed { path, .. } => Some(*path),
            _ => None,
        });
        let expected = if is_released {
            PathKind::Framed
        } else {
            PathKind::Tcp
        };
        assert_eq!(path, Some(expected), "side = {side}");
    }
}

/// Replaces side 0 with an endpoint called `name`, and connects it to side 1.
fn connect_new_client(pair: &mut Pair, name: &str, incarnation: u64) {
    let mut config = Config::new(name.to_owned(), get_address(0), incarnation, incarnation);
    config.dial_ports = Vec::from_iter((0..8).map(|index| 40_000 + 8 * incarnation as u16 + index));
    config.has_separate_link = true;
    pair.engines[0] = Engine::create_group(config, pair.now).remove(0);
    pair.connections.clear();
    pair.events[0].clear();
    pair.run(crate::SECOND);
    pair.send_to(1, 0, 10);
    pair.run(crate::SECOND);
    assert_eq!(pair.list_confirmed_tags(), [0], "name = {name}");
}

#[test]
fn forced_tcp_applies_to_the_name_of_an_evicted_peer() {
    let (name, address) = (Destination::Name("client"), get_address(0).into());
    for (forced_before, forced_after) in [
        (None, None),
        (Some(name), None),
        (Some(address), None),
        (None, Some(address)),
    ] {
        let mut pair = Pair::new();
        let mut config = Config::clone(&pair.engines[1].config);
        config.limits.max_peers = 1;
        pair.engines[1] = Engine::create_group(config, 0).remove(0);
        for (client, incarnation, forced) in
            [("client", 3, forced_before), ("other", 4, forced_after)]
        {
            connect_new_client(&mut pair, client, incarnation);
            if forced.is_some() {
                pair.engines[1].set_forced_tcp(pair.now, forced, true);
            }
        }
        let is_forced = forced_before.or(forced_after).is_none();
        pair.engines[1].set_forced_tcp(pair.now, Some(name), is_forced);
        assert_eq!(
            pair.engines[1].list_aliases(pair.now, name).1,
            [get_address(0)]
        );
        connect_new_client(&mut pair, "client", 5);
        let path = pair.engines[0].list_peers()[0].path.unwrap();
        assert_eq!(
            path == PathKind::Tcp,
            is_forced,
            "{forced_before:?}, {forced_after:?}"
        );
    }
}

#[test]
fn dial_that_reaches_a_forced_peer_continues_on_kernel_tcp() {
    let mut pair = Pair::new();
    pair.send_to(1, 0, 10);
    pair.run(crate::SECOND);
    pair.engines[1].set_forced_tcp(pair.now, Some(Destination::Name("side0")), true);
    pair.run(crate::SECOND);
    pair.engines[0].reconnect_all(pair.now);
    pair.send_to(1, 1, 10);
    pair.run(crate::SECOND);
    let (address, options) = (get_address(0).into(), SendOptions::default());
    (pair.engines[1].send(pair.now, address, b"by address"[..].into(), options)).unwrap();
    // Without an answer to its claim probe, the subflow of the address dials.
    pair.run_with(crate::SECOND, |packet| {
        let is_probe =
            Segment::parse(&packet, true).is_ok_and(|segment| segment.has_flag(packet::SYN));
        Vec::from_iter((!is_probe).then_some(packet))
    });
    assert_eq!(pair.list_payloads(0), [b"by address"]);
}

fn create_pair_with_extra_subflow() -> Pair {
    let mut pair = Pair::new();
    std::sync::Arc::make_mut(&mut pair.engines[0].config).min_parallel_subflows = 2;
    pair.send_to(1, 0, 10);
    pair.run(crate::MILLISECOND);
    open_extra_subflow(&mut pair);
    assert_eq!(pair.engines[0].list_peers().len(), 2);
    pair
}

fn open_extra_subflow(pair: &mut Pair) {
    pair.send_to(1, 0, 10);
    let id = pair.engines[0].data.subflows.iter().next().unwrap().id;
    pair.engines[0].open_configured_extra(pair.now, id);
    pair.run(100 * crate::MILLISECOND);
}

#[test]
fn extra_subflow_is_not_counted_as_a_peer() {
    for engine in &create_pair_with_extra_subflow().engines {
        let status = engine.get_status();
        assert_eq!((status.peer_count, status.framed_sessions), (1, 1));
    }
}

#[test]
fn reconnects_leave_no_extra_subflows_behind() {
    let mut pair = create_pair_with_extra_subflow();
    for _ in 0..200 {
        pair.engines[0].reconnect_all(pair.now);
        pair.run(crate::SECOND);
        open_extra_subflow(&mut pair);
    }
    let count_subflows = |pair: &Pair| {
        pair.engines
            .each_ref()
            .map(|engine| engine.list_peers().len())
    };
    // The primary subflow, the open extra one, and one for each round of 1.1 s within `EXTRA_LINGER_NS`.
    assert!(count_subflows(&pair).iter().all(|&count| count <= 11));
    pair.run(2 * crate::timeouts::FORGET_NS);
    assert_eq!(count_subflows(&pair), [1, 1]);
}

#[test]
fn peer_events_are_bounded_while_none_is_dequeued() {
    let mut pair = create_pair_with_extra_subflow();
    let engine = &mut pair.engines[0];
    for (count, expected_count) in [(300_000, 1 << 18), (10, 10)] {
        let subflow = engine.data.subflows.iter().next().unwrap();
        for _ in 0..count {
            subflow.report_event(crate::PeerEvent::Closing, &mut engine.delivery.events);
        }
        assert_eq!(
            std::iter::from_fn(|| engine.poll_event(pair.now)).count(),
            expected_count
        );
    }
}

#[test]
fn peer_that_was_forced_by_name_is_released_by_address() {
    check_release(Destination::Name("side0"), get_address(0).into());
}

#[test]
fn peer_that_was_forced_by_address_is_released_by_name() {
    check_release(get_address(0).into(), Destination::Name("side0"));
}

fn check_release(forced: Destination<'_>, released: Destination<'_>) {
    for is_dialled_by_server in [true, false] {
        let mut pair = Pair::new();
        pair.send_to(1, 0, 10);
        pair.run(crate::SECOND);
        pair.engines[1].set_forced_tcp(pair.now, Some(forced), true);
        if !is_dialled_by_server {
            pair.engines[0].reconnect_all(pair.now);
        }
        pair.send_to(1, 1, 10);
        pair.run(crate::SECOND);
        assert_eq!(pair.engines[0].list_peers()[0].path, Some(PathKind::Tcp));
        pair.engines[1].set_forced_tcp(pair.now, Some(released), false);
        pair.run(120 * crate::SECOND);
        assert_eq!(pair.engines[0].list_peers()[0].path, Some(PathKind::Framed));
    }
}

/// See `journal/bugs/reconnects-starve-first-fallback.md`.
#[test]
fn reconnects_of_every_blocked_handshake_cause_a_fallback() {
    for interval_ms in [250, 100] {
        let mut pair = Pair::new();
        for tag in 0..50 {
            pair.send_to(1, tag, 10);
            pair.run_with(interval_ms * MILLISECOND, |_| Vec::new());
            pair.engines[0].reconnect_all(pair.now);
        }
        assert!(
            !pair.list_payloads(1).is_empty(),
            "no delivery with a reconnect every {interval_ms} ms"
        );
    }
}
