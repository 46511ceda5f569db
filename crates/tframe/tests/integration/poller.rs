//! The poll API.

use std::thread;
use std::time::{Duration, Instant};

use tframe::{
    Config, Endpoint, Event, Handler, MemoryNetwork, Message, MessageView, Poller, SendOptions,
};

use crate::support::*;

fn take_message(poller: &mut Poller) -> Option<Message> {
    std::iter::from_fn(|| poller.poll_event()).find_map(|event| match event {
        Event::Message(message) => Some(message),
        _ => None,
    })
}

/// Returns a sender and a poller that has received one message from it.
fn connect_to_poller(network: &MemoryNetwork) -> (Endpoint, Poller) {
    let sender = bind_in_memory(network, "192.0.2.1:7000", &Config::default());
    let mut poller = network
        .bind("192.0.2.2:7000", &Config::default())
        .unwrap()
        .remove(0);
    let receipt = sender.send(poller.get_info().address, b"first").unwrap();
    while take_message(&mut poller).is_none() {
        assert!(poller.wait(Some(TIMEOUT)));
    }
    poller.flush();
    receipt.wait().unwrap();
    (sender, poller)
}

#[test]
fn application_that_polls_rarely_receives_messages() {
    let (sender, mut poller) = connect_to_poller(&MemoryNetwork::new());
    let _receipt = sender.send(poller.get_info().address, b"rare").unwrap();
    let mut attempts = (0..20).filter_map(|_| {
        thread::sleep(LONGER_THAN_LEASE);
        poller.poll();
        take_message(&mut poller)
    });
    assert_eq!(attempts.next().unwrap().data, "rare");
}

/// Returns whether one poll after a pause runs all the hand-offs that two earlier polls have left.
fn run_handoffs_after_pause() -> bool {
    const SEND_COUNT: u64 = 10_000;
    let (network, mut config) = (MemoryNetwork::new(), Config::default());
    config.engines = 2;
    let mut pollers = network.bind("192.0.2.1:7000", &config).unwrap();
    let [owner, sender] = &mut pollers[..] else {
        panic!("poller count = {}", pollers.len());
    };
    let destination: std::net::SocketAddr = "192.0.2.2:7000".parse().unwrap();
    owner.connect(destination).unwrap();
    owner.poll();
    assert_eq!(sender.get_owner(destination), Some(owner.get_index()));
    for tag in 0..SEND_COUNT {
        let options = SendOptions {
            tag,
            ..SendOptions::default()
        };
        sender.send(destination, b"handed off", options).unwrap();
    }
    sender.flush();
    sender.poll();
    owner.poll();
    owner.poll();
    thread::sleep(Duration::from_millis(30));
    owner.poll();
    owner.get_counters().handoffs_received >= SEND_COUNT
}

#[test]
fn periodic_poller_runs_its_backlog_of_handoffs() {
    // A pass is limited by time, so an attempt fails if its thread loses the core.
    let successes = (0..50).filter(|_| run_handoffs_after_pause());
    assert_eq!(successes.take(8).count(), 8);
}

#[test]
fn pause_between_poll_and_dequeue_ends_the_lease() {
    let network = MemoryNetwork::new();
    let (sender, mut poller) = connect_to_poller(&network);
    let received_bytes = poller.get_counters().bytes_received;
    sender.send(poller.get_info().address, &[0; 1000]).unwrap();
    while poller.get_counters().bytes_received < received_bytes + 1000 {
        assert!(poller.wait(Some(TIMEOUT)));
    }
    network.set_connected(sender.get_info().address.ip(), false);
    thread::sleep(LONGER_THAN_LEASE);
    assert!(take_message(&mut poller).is_none());
    sender.shut_down_blocking(Duration::ZERO);
}

#[test]
fn timeout_counts_from_the_send_after_a_pause() {
    let (peer, mut poller) = connect_to_poller(&MemoryNetwork::new());
    let address = peer.get_info().address;
    poller
        .send(address, b"before", SendOptions::default())
        .unwrap();
    thread::sleep(LONGER_THAN_LEASE);
    let timeout = Duration::from_millis(400);
    let start_time = Instant::now();
    poller
        .send(
            address,
            b"after",
            SendOptions {
                tag: 1,
                timeout_ns: timeout.as_nanos() as u64,
            },
        )
        .unwrap();
    while !std::iter::from_fn(|| poller.poll_event())
        .any(|event| matches!(event, Event::Failed { tag: 1, .. }))
    {
        assert!(poller.wait(Some(TIMEOUT)));
    }
    assert!(start_time.elapsed() > timeout - Duration::from_millis(20));
}

#[test]
fn waker_ends_a_wait_and_an_idle_wait_times_out() {
    let mut poller = Poller::bind("127.0.0.1:0", &create_tcp_config())
        .unwrap()
        .remove(0);
    wait_until("a wait times out", || {
        !poller.wait(Some(Duration::from_millis(1)))
    });
    let waker = poller.get_waker();
    for delay_us in (0..500).step_by(5) {
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_micros(delay_us));
                waker.wake_by_ref();
            });
            assert!(poller.wait(Some(TIMEOUT)));
        });
    }
}

#[test]
fn pause_in_a_handler_ends_the_lease_for_the_rest_of_the_packet() {
    struct PausingHandler {
        message_count: usize,
    }

    impl Handler for PausingHandler {
        fn handle_message(&mut self, message: MessageView<'_>) {
            self.message_count += 1;
            if message.data == b"pause" {
                thread::sleep(LONGER_THAN_LEASE);
            }
        }

        fn handle_event(&mut self, _: Event) {}
    }

    let network = MemoryNetwork::new();
    let [mut sender, mut receiver] = ["192.0.2.1:7000", "192.0.2.2:7000"]
        .map(|address| network.bind(address, &Config::default()).unwrap().remove(0));
    let address = receiver.get_info().address;
    let mut handler = PausingHandler { message_count: 0 };
    sender
        .send(address, b"first", SendOptions::default())
        .unwrap();
    wait_until("the first message arrives", || {
        sender.poll();
        receiver.poll_with(&mut handler);
        handler.message_count == 1
    });

    for payload in [b"pause", b"later"] {
        sender
            .send(address, payload, SendOptions::default())
            .unwrap();
    }
    sender.flush();
    assert!(receiver.wait_with(Some(TIMEOUT), &mut handler));
    assert_eq!(handler.message_count, 2);

    wait_until("the lease is renewed", || {
        sender.poll();
        receiver.poll_with(&mut handler);
        handler.message_count == 3
    });
}

#[test]
fn timeout_counts_from_its_own_send() {
    const SEND_TIMEOUT: Duration = Duration::from_millis(5);
    let network = MemoryNetwork::new();
    let (peer, mut poller) = connect_to_poller(&network);
    for _ in 0..10 {
        let address = peer.get_info().address;
        poller.connect(address).unwrap();
        thread::sleep(Duration::from_micros(700));
        let (start, timeout_ns) = (Instant::now(), SEND_TIMEOUT.as_nanos() as u64);
        poller
            .send(address, b"unread", SendOptions { tag: 0, timeout_ns })
            .unwrap();
        network.set_connected(address.ip(), false);
        while !matches!(poller.poll_event(), Some(Event::Failed { .. })) {
            poller.poll();
        }
        assert!(start.elapsed() >= SEND_TIMEOUT, "{:?}", start.elapsed());
    }
}

#[test]
fn panic_of_one_poller_fails_the_sends_of_the_others() {
    let network = MemoryNetwork::new();
    let config = Config {
        engines: 2,
        ..Config::default()
    };
    let mut pollers = network.bind("192.0.2.1:0", &config).unwrap();
    let (mut sibling, mut poller) = (pollers.pop().unwrap(), pollers.pop().unwrap());
    let addresses = ["192.0.2.2:7000", "192.0.2.3:7000"]
        .map(|address| address.parse::<std::net::SocketAddr>().unwrap());
    // The sibling owns the first peer, so the calls to it are handed off.
    sibling.connect(addresses[0]).unwrap();
    for tag in 0..4 {
        let options = SendOptions {
            tag,
            ..SendOptions::default()
        };
        let payload = create_payload(0, [10, 10_000][tag as usize / 2]);
        poller
            .call(addresses[tag as usize % 2], &payload, options)
            .unwrap();
    }
    let panicking_thread = thread::spawn(move || {
        let _sibling = sibling;
        panic!("injected panic");
    });
    assert!(panicking_thread.join().is_err());
    poller.poll();
    let get_tag = |event| match event {
        Event::Failed {
            tag,
            reason: tframe::FailureReason::Closed,
            ..
        } => tag,
        event => panic!("unexpected event {event:?}"),
    };
    let mut tags = Vec::from_iter(std::iter::from_fn(|| poller.poll_event()).map(get_tag));
    tags.sort_unstable();
    assert_eq!(tags, [0, 1, 2, 3]);
    assert!(poller.is_closed());
    assert_eq!(
        poller.send(addresses[1], b"", SendOptions::default()),
        Err(tframe::SendError::Closed)
    );
}

#[test]
fn late_poll_reports_the_timeouts_of_all_peers() {
    const PEER_COUNT: usize = 500;
    const SEND_TIMEOUT: Duration = Duration::from_millis(50);
    let network = MemoryNetwork::new();
    let mut pollers = network.bind("192.0.2.1:0", &Config::default()).unwrap();
    let mut poller = pollers.remove(0);
    let options = SendOptions {
        tag: 0,
        timeout_ns: SEND_TIMEOUT.as_nanos() as u64,
    };
    for port in (7000..).take(PEER_COUNT) {
        let address = std::net::SocketAddr::from(([192, 0, 2, 2], port));
        poller.call(address, b"", options).unwrap();
    }
    thread::sleep(2 * SEND_TIMEOUT);
    poller.poll();
    let failure_count = std::iter::from_fn(|| poller.poll_event())
        .filter(|event| matches!(event, Event::Failed { .. }))
        .count();
    assert_eq!(
        failure_count, PEER_COUNT,
        "timeouts are missing after a poll"
    );
}
