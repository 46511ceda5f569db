//! An endpoint that a peer reports as superseded stops, on every interface.

use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use tframe::{
    BindError, Bytes, Config, Delivery, Endpoint, Event, Failure, FailureReason, Handler,
    MessageView, PeerEvent, Poller, Received, SendError, SendOptions, block_on,
};
use tower::ServiceExt;

use crate::metrics::exchange;
use crate::support::*;

const ADDRESS: &str = "127.0.0.1:0";

fn create_config(name: &str, fencing_token: u64, engines: usize) -> Config {
    Config {
        name: Some(name.into()),
        fencing_token: Some(fencing_token),
        engines,
        metrics_address: Some(ADDRESS.parse().unwrap()),
        ..create_tcp_config()
    }
}

fn bind_endpoint(config: &Config) -> Endpoint {
    Endpoint::bind(ADDRESS, config)
        .unwrap()
        .with_timeout(TIMEOUT)
}

/// Returns a peer that has accepted a successor of `name`, with fencing token 2.
fn start_informed_peer(name: &str) -> Pair {
    let [successor, peer] = [create_config(name, 2, 1), create_tcp_config()];
    Pair::new(bind_endpoint(&successor), bind_endpoint(&peer)).connect()
}

/// Returns a listener that never answers a handshake, and its address.
fn bind_silent_peer() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind(ADDRESS).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn build_failure(delivery: Delivery) -> Failure {
    let reason = FailureReason::Superseded;
    Failure { reason, delivery }
}

/// The endpoint must have an IP address of its own, or another test could get its port.
fn check_refusal(address: SocketAddr) {
    let error = TcpStream::connect(address).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);
}

#[test]
fn superseded_endpoint_fails_every_send_and_dequeues_nothing() {
    for engine_count in [1, 3] {
        let name = &format!("superseded-endpoint-{engine_count}");
        let informed = start_informed_peer(name);
        let config = create_config(name, 1, engine_count);
        let predecessor = Endpoint::bind("127.77.0.1:0", &config)
            .unwrap()
            .with_timeout(TIMEOUT);
        let other = Pair::new(predecessor.clone(), bind_endpoint(&create_tcp_config())).connect();
        let (_listener, silent_address) = bind_silent_peer();
        let unsent = predecessor.send(silent_address, b"unsent").unwrap();
        let unanswered = predecessor.call(other.address, b"unanswered").unwrap();
        let _unanswered_request = other.server.recv_timeout(TIMEOUT).unwrap();
        let caller = Pair::new(other.server.clone(), predecessor.clone());
        let _call = caller.client.call(caller.address, b"dequeued").unwrap();
        let request = predecessor.recv_timeout(TIMEOUT).unwrap();
        let queued = caller.client.send(caller.address, b"queued").unwrap();
        wait_until("the message is queued", || {
            let peers = predecessor.get_status().peers;
            peers.iter().any(|peer| peer.messages_received == 2)
        });
        let mut changes = predecessor.subscribe_to_peers();

        let refused = predecessor.send(informed.address, b"stale").unwrap();
        assert_eq!(
            refused.wait().unwrap_err().reason,
            FailureReason::Superseded
        );
        assert!(predecessor.is_superseded());
        assert!(predecessor.try_recv().is_none() && predecessor.recv_blocking().is_none());
        assert_eq!(unsent.wait(), Err(build_failure(Delivery::No)));
        let failure = unanswered.wait().unwrap_err();
        assert!(
            [Delivery::Yes, Delivery::Unknown]
                .map(build_failure)
                .contains(&failure)
        );
        assert!(queued.wait().is_err());
        let errors = [
            predecessor.send(other.address, b"").err(),
            predecessor.call(other.address, b"").err(),
            predecessor.reply(&request, b"").err(),
            block_on(predecessor.send_when_ready(other.address, b"")).err(),
        ];
        assert_eq!(errors, [Some(SendError::Superseded); 4]);
        let client = predecessor.create_client(other.address);
        let result = block_on(client.oneshot(Bytes::new()));
        assert_eq!(result, Err(build_failure(Delivery::No)));
        let service = tower::service_fn(async |_: Received| Ok::<_, Infallible>(Bytes::new()));
        let result = block_on(predecessor.serve(service, 1));
        assert_eq!(result, Err(SendError::Superseded));
        let events = std::iter::from_fn(|| changes.try_recv().ok()).map(|change| change.event);
        assert_eq!(
            events
                .filter(|&event| event == PeerEvent::Superseded)
                .count(),
            1
        );
        check_refusal(predecessor.get_info().address);
        assert!(!predecessor.get_status().is_up());
        assert!(informed.server.try_recv().is_none());
    }
}

#[derive(Default)]
struct EventRecorder(Vec<Event>);

impl Handler for EventRecorder {
    fn handle_message(&mut self, message: MessageView<'_>) {
        panic!("a superseded endpoint has delivered {:?}", message.kind);
    }

    fn handle_event(&mut self, event: Event) {
        self.0.push(event);
    }
}

#[test]
fn superseded_pollers_fail_every_send_and_dequeue_nothing() {
    for (engine_count, uses_handler) in [(1, false), (1, true), (3, false), (3, true)] {
        let name = &format!("superseded-pollers-{engine_count}-{uses_handler}");
        let informed = start_informed_peer(name);
        let mut pollers =
            Poller::bind("127.77.0.2:0", &create_config(name, 1, engine_count)).unwrap();
        let info = pollers[0].get_info().clone();
        let other = bind_endpoint(&create_tcp_config());
        let (_listener, silent_address) = bind_silent_peer();
        let create_options = |tag| SendOptions {
            tag,
            timeout_ns: TIMEOUT.as_nanos() as u64,
        };
        let poll_all = |pollers: &mut [Poller]| {
            (pollers.iter_mut()).for_each(|poller| _ = poller.wait(Some(Duration::ZERO)))
        };
        let queued = other.send(info.address, b"queued").unwrap();
        wait_until("the message is queued", || {
            poll_all(&mut pollers);
            let mut peers = pollers.iter().flat_map(Poller::list_peers);
            peers.any(|peer| peer.messages_received == 1)
        });
        (pollers[0].send(silent_address, b"unsent", create_options(1))).unwrap();
        (pollers[0].send(informed.address, b"stale", create_options(2))).unwrap();
        wait_until("a poller is superseded", || {
            poll_all(&mut pollers);
            pollers.iter().any(Poller::is_superseded)
        });

        for poller in &mut pollers {
            let result = poller.send(other.get_info().address, b"", create_options(3));
            assert_eq!(result, Err(SendError::Superseded));
        }
        let mut recorder = EventRecorder::default();
        wait_until("every poller has closed", || {
            for poller in &mut pollers {
                if uses_handler {
                    poller.poll_with(&mut recorder);
                } else {
                    recorder
                        .0
                        .extend(std::iter::from_fn(|| poller.poll_event()));
                    poller.poll();
                }
            }
            pollers.iter().all(Poller::is_closed)
        });
        let (mut failed_tags, mut report_count) = (Vec::new(), 0);
        for event in recorder.0 {
            match event {
                Event::Peer { event, .. } => {
                    report_count += u32::from(event == PeerEvent::Superseded)
                }
                Event::Failed {
                    tag,
                    reason: FailureReason::Superseded,
                    delivery,
                } if tag == 2 || delivery == Delivery::No => failed_tags.push(tag),
                event => panic!("unexpected {event:?}"),
            }
        }
        failed_tags.sort_unstable();
        assert_eq!((failed_tags, report_count), (vec![1, 2], 1));
        check_refusal(info.address);
        let response = exchange(
            info.metrics_address.unwrap(),
            "GET /health HTTP/1.1\r\n\r\n",
        );
        assert!(
            response.starts_with("HTTP/1.1 503") && response.contains("superseded"),
            "{response}"
        );
        assert!(queued.wait().is_err());
    }
}

#[test]
fn superseded_process_binds_its_name_again_only_with_a_higher_token() {
    const NAME: &str = "superseded-process";
    let informed = start_informed_peer(NAME);
    let predecessor = bind_endpoint(&create_config(NAME, 1, 1));
    _ = predecessor.send(informed.address, b"stale").unwrap();
    assert!(predecessor.recv_blocking().is_none());
    for fencing_token in [0, 1] {
        let error = Endpoint::bind(ADDRESS, &create_config(NAME, fencing_token, 1)).unwrap_err();
        assert!(
            matches!(
                error,
                BindError::Superseded {
                    fencing_token: 1,
                    ..
                }
            ),
            "{error}"
        );
    }
    Pair::new(bind_endpoint(&create_config(NAME, 3, 1)), informed.server).connect();
}
