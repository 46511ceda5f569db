//! The contract of [`Transport`], checked on loopback for each baseline.

use std::net::{Ipv4Addr, TcpListener};
use std::time::Instant;

use super::*;

const BASELINES: [TransportKind; 3] = [
    TransportKind::Quic,
    TransportKind::Tcp,
    TransportKind::TcpTuned,
];

fn build_config(kind: TransportKind) -> TransportConfig {
    // A loopback address of its own keeps concurrent tests from taking the port after it is released.
    let ip = Ipv4Addr::new(
        127,
        fastrand::u8(1..),
        fastrand::u8(..),
        fastrand::u8(1..255),
    );
    let address = TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
    TransportConfig {
        timeout: Duration::from_secs(30),
        ..TransportConfig::new(kind, address)
    }
}

/// Polls all transports, echoing requests, until `is_done` accepts the other events so far.
fn run_until(
    transports: &mut [Box<dyn Transport>],
    is_done: impl Fn(&[Event]) -> bool,
) -> Vec<Event> {
    let deadline = Instant::now() + Duration::from_secs(40);
    let mut results = Vec::new();
    while !is_done(&results) {
        assert!(
            Instant::now() < deadline,
            "timeout after {} events",
            results.len()
        );
        for transport in &mut *transports {
            let mut events = Vec::new();
            transport.poll(&mut events).unwrap();
            for event in events {
                match event {
                    Event::Message {
                        kind: MessageKind::Request(id),
                        data,
                        ..
                    } => {
                        transport.reply(id, Payload::Shared(&data), 0).unwrap();
                    }
                    other => results.push(other),
                }
            }
            transport.flush().unwrap();
            transport.wait(Duration::from_micros(20)).unwrap();
        }
    }
    results
}

fn build_payload(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(length as u64).fill(&mut bytes);
    bytes.into()
}

#[test]
fn calls_of_every_size_are_echoed_by_a_multicore_host() {
    let lengths = [0, 1, 1024, 1025, 8193, 65_530, 4 << 20, 700].into_iter();
    let payloads: Vec<_> = lengths.chain(2..600).map(build_payload).collect();
    for kind in BASELINES {
        let server = TransportConfig {
            core_count: 3,
            host_index: 9,
            ..build_config(kind)
        };
        let mut transports = open_transports(&build_config(kind)).unwrap();
        transports.extend(open_transports(&server).unwrap());
        for (tag, payload) in payloads.iter().enumerate() {
            transports[0]
                .call(server.address, payload.into(), tag as u64)
                .unwrap();
        }
        let mut replies = vec![None; payloads.len()];
        for event in run_until(&mut transports, |events| events.len() >= payloads.len()) {
            let Event::Message {
                kind: MessageKind::Reply { tag },
                data,
                source: 9,
            } = event
            else {
                panic!("{kind:?}: expected a reply, got {event:?}");
            };
            replies[tag as usize] = Some(data);
        }
        assert!(
            replies.iter().flatten().eq(&payloads),
            "{kind:?}: replies differ from requests"
        );
    }
}

#[test]
fn accepted_connection_serves_sends_to_the_advertised_address() {
    for kind in BASELINES {
        // Nothing listens at the advertised address, so only the accepted connection can deliver.
        let advertised = build_config(kind).address;
        let client = TransportConfig {
            advertised_address: Some(advertised),
            ..build_config(kind)
        };
        let server = build_config(kind);
        let mut transports = open_transports(&client).unwrap();
        transports.extend(open_transports(&server).unwrap());
        transports[0]
            .call(server.address, b"open".into(), 0)
            .unwrap();
        run_until(&mut transports, |events| !events.is_empty());
        transports[1].send(advertised, b"back".into(), 0).unwrap();
        let events = run_until(&mut transports, |events| !events.is_empty());
        assert!(
            matches!(&events[..], [Event::Message { kind: MessageKind::OneWay, data, .. }] if data == "back"),
            "{kind:?}: {events:?}"
        );
    }
}

#[test]
fn call_fails_when_the_peer_restarts_and_a_later_call_succeeds() {
    for kind in BASELINES {
        let server = build_config(kind);
        let mut transports = open_transports(&build_config(kind)).unwrap();
        transports.extend(open_transports(&server).unwrap());
        transports[0]
            .call(server.address, b"first".into(), 1)
            .unwrap();
        run_until(&mut transports, |events| !events.is_empty());

        transports.pop();
        transports.extend(open_transports(&server).unwrap());
        transports[0]
            .call(server.address, (&build_payload(200)).into(), 2)
            .unwrap();
        let events = run_until(&mut transports, |events| !events.is_empty());
        assert!(
            matches!(events[..], [Event::Failed { tag: 2, .. }]),
            "{kind:?}: {events:?}"
        );

        while transports[0]
            .call(server.address, b"third".into(), 3)
            .is_err()
        {
            transports[0].wait(Duration::from_millis(5)).unwrap();
        }
        let events = run_until(&mut transports, |events| !events.is_empty());
        assert!(
            matches!(
                events[..],
                [Event::Message {
                    kind: MessageKind::Reply { tag: 3 },
                    ..
                }]
            ),
            "{kind:?}: {events:?}"
        );
    }
}

#[test]
fn peer_that_does_not_read_causes_timeout_and_backpressure() {
    for kind in BASELINES {
        let server = build_config(kind);
        let _paused = open_transports(&server).unwrap();
        let client = TransportConfig {
            timeout: Duration::from_millis(50),
            ..build_config(kind)
        };
        let mut transports = open_transports(&client).unwrap();
        transports[0]
            .call(server.address, b"unanswered".into(), 7)
            .unwrap();
        let payload = Bytes::from(vec![0; 4 << 20]);
        let refusal = (0..40).find_map(|_| {
            transports[0]
                .send(server.address, (&payload).into(), 0)
                .err()
        });
        assert_eq!(refusal, Some(SendError::Backpressure), "{kind:?}");
        let events = run_until(&mut transports, |events| !events.is_empty());
        assert!(
            matches!(events[..], [Event::Failed { tag: 7, .. }]),
            "{kind:?}: {events:?}"
        );
    }
}
