//! Handshakes beside established flows.

use super::*;
use crate::MILLISECOND;
use crate::PathKind;
use crate::wire::offer::Offer;
use crate::wire::packet::{self, IpHeader, Segment};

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
    engine.accept_stream(now, get_address(5), TcpParameters::new_unrestricted(7000));
    let nonce = *engine.group.lock_directory().nonces.keys().next().unwrap();
    let mut payload = crate::wire::OFFER_PREFIX[..3].to_vec();
    Offer {
        lowest_version: 0,
        highest_version: 9,
        has_separate_link: false,
        has_ecn: false,
        window_scale: 0,
        segment_size: 1000,
        nonce: 1,
        echoed_nonce: nonce,
    }
    .encode(&mut payload);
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
