use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};

use tframe::attached::{ControlListener, HostedDevice, Request, read_request};
use tframe::{Delivery, Endpoint, Event, FailureReason, Poller, SendOptions};
use tframe_io::{
    Device, DeviceCounters, DeviceInfo, DeviceKind, PacketBatch, PacketHead, PortSet, Ports,
};

use super::*;
use crate::client_device::ClientDevice;

/// With a client's device, it transmits in every pass, and panics meanwhile if the flag is set.
struct TestDevice(Option<(ClientDevice, Arc<AtomicBool>)>);

impl Device for TestDevice {
    fn receive_batches(&mut self, _: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        if let Some((device, must_panic)) = &mut self.0 {
            device.has_capacity();
            assert!(!must_panic.load(Ordering::Relaxed), "injected panic");
            device.flush();
        }
        0
    }

    fn has_capacity(&mut self) -> bool {
        true
    }

    fn send_in_place(&mut self, _: PacketHead<'_>, _: &mut dyn FnMut(&mut [u8])) {}

    fn flush(&mut self) {}

    fn prepare_sleep(&mut self) -> bool {
        true
    }

    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        Vec::new()
    }

    fn steer_flow(&mut self, _: SocketAddr, _: u16, _: Option<usize>) {}

    fn get_counters(&mut self) -> DeviceCounters {
        DeviceCounters::default()
    }
}

fn attach_poller(
    worker: &mut Worker,
    shared: &Arc<SharedDevice>,
    must_panic: Arc<AtomicBool>,
) -> Poller {
    let packets = Arc::new(PacketQueue::new(0, worker.signal.clone()));
    let device = ClientDevice::open(shared.clone(), Vec::new(), packets.clone()).unwrap();
    let device = HostedDevice {
        device: Box::new(TestDevice(Some((device, must_panic)))),
        info: shared.info.clone(),
    };
    attach_client(worker, &Config::default(), packets, Some(device))
}

fn attach_client(
    worker: &mut Worker,
    daemon_config: &Config,
    packets: Arc<PacketQueue>,
    device: Option<HostedDevice>,
) -> Poller {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("socket");
    let listener = ControlListener::bind(&path).unwrap();
    let config = Config {
        daemon: Some(path),
        ..Config::default()
    };
    let application = std::thread::spawn(move || Poller::bind("127.0.0.1:0", &config));
    rustix::event::poll(&mut [PollFd::new(&listener, PollFlags::IN)], None).unwrap();
    let socket = listener.accept_client().unwrap();
    let mut sockets = Vec::new();
    let Request::Attach(settings) = read_request(&socket, &mut sockets).unwrap() else {
        panic!("expected an attach request");
    };
    let ports = Ports::adopt(sockets, false).unwrap();
    let endpoint = HostedEndpoint::start(socket, settings, daemon_config, ports, device);
    worker.add_client(Box::new(Client {
        endpoint: endpoint.unwrap(),
        packets,
        caller: Arc::default(),
        _device_entry: None,
        slow_until: 0,
    }));
    application.join().unwrap().unwrap().remove(0)
}

#[test]
fn panic_during_a_transmission_fails_only_that_clients_sends() {
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let info = DeviceInfo {
        kind: DeviceKind::Packet,
        interface: "lo".into(),
        mtu: 1500,
        max_burst_bytes: 0,
        link_bits_per_second: None,
        description: String::new(),
    };
    let shared = SharedDevice::new(
        address,
        vec![Box::new(TestDevice(None))],
        info,
        PortSet::from_iter([]),
    );
    let shared = Arc::new(shared.unwrap());
    let mut worker = Worker::new(0, mpsc::channel().1, &Config::default()).unwrap();
    let must_panic = Arc::new(AtomicBool::new(false));
    let mut victim = attach_poller(&mut worker, &shared, must_panic.clone());
    let other = attach_poller(&mut worker, &shared, Arc::default());
    victim
        .send(other.get_info().address, b"data", SendOptions::default())
        .unwrap();
    victim.flush();
    worker.run_round();

    must_panic.store(true, Ordering::Relaxed);
    let mut pollers = [victim, other];
    for poller in &mut pollers {
        poller.reconnect_all();
        poller.flush();
    }
    worker.socket_poll_at = 0;
    worker.run_round();

    let [victim, other] = &mut pollers;
    let clients = worker.list_clients(StatusFilter::default());
    let addresses = Vec::from_iter(clients.iter().map(|client| client.endpoint.address));
    assert_eq!(addresses, [other.get_info().address]);
    let event = loop {
        victim.wait(None);
        if let Some(event) = victim.poll_event() {
            break event;
        }
    };
    assert!(
        matches!(
            event,
            Event::Failed {
                reason: FailureReason::Closed,
                delivery: Delivery::Unknown,
                ..
            }
        ),
        "{event:?}"
    );
}

const TIMEOUT: Duration = Duration::from_secs(20);

/// Returns a worker that runs only in `run_during`, its client, which may have two open sends to a peer,
/// and an embedded peer.
fn attach_with_small_budget() -> (Worker, Endpoint, Endpoint) {
    let mut config = Config {
        tcp_only: true,
        ..Config::default()
    };
    let peer = Endpoint::bind("127.0.0.1:0", &config).unwrap();
    config.limits.short_messages_per_peer = 2;
    let mut worker = Worker::new(0, mpsc::channel().1, &config).unwrap();
    let packets = Arc::new(PacketQueue::new(0, worker.signal.clone()));
    let client = Endpoint::start(vec![attach_client(&mut worker, &config, packets, None)]).unwrap();
    (
        worker,
        client.with_timeout(TIMEOUT),
        peer.with_timeout(TIMEOUT),
    )
}

fn run_during<T: Send>(worker: &mut Worker, function: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| {
        let thread = scope.spawn(function);
        while !thread.is_finished() {
            worker.socket_poll_at = 0;
            worker.run_round();
            std::thread::sleep(Duration::from_micros(200));
        }
        thread.join().unwrap()
    })
}

#[test]
fn sends_that_expired_during_a_pause_refuse_no_waiting_send() {
    let (mut worker, client, peer) = attach_with_small_budget();
    let (address, expiring) = (
        peer.get_info().address,
        client.with_timeout(Duration::from_millis(10)),
    );
    let expire_send = |address| {
        expiring
            .send(address, b"expired")
            .unwrap()
            .wait()
            .unwrap_err()
    };
    for _ in 0..2 {
        assert_eq!(expire_send(address).reason, FailureReason::Timeout);
    }
    let receipt = tframe::block_on(client.send_when_ready(address, b"waiting")).unwrap();
    // This outcome shows that the client has handled the previous send during the pause.
    expire_send(client.get_info().address);
    run_during(&mut worker, || {
        assert_eq!(peer.recv_timeout(TIMEOUT).unwrap().data, "waiting");
        receipt.wait().unwrap();
    });
}

#[test]
fn reply_that_the_client_refuses_during_a_pause_fails_its_call() {
    let (mut worker, client, peer) = attach_with_small_budget();
    // The first four replies expire in the daemon's queue, where they keep their capacity.
    let short_timeout = Duration::from_secs(2);
    let calls = run_during(&mut worker, || {
        [
            short_timeout,
            short_timeout,
            short_timeout,
            short_timeout,
            TIMEOUT,
        ]
        .map(|timeout| {
            let call = peer
                .with_timeout(timeout)
                .call(client.get_info().address, b"")
                .unwrap();
            (call, client.recv_timeout(TIMEOUT).unwrap())
        })
    });
    let failures = (calls.each_ref())
        .map(|(_, request)| client.reply(request, b"").unwrap().wait().unwrap_err());
    assert_eq!(failures[4].reason, FailureReason::Backpressure);
    let [.., (call, _request)] = calls;
    run_during(&mut worker, || {
        assert_eq!(call.wait().unwrap_err().reason, FailureReason::ReplyFailed)
    });
}

#[test]
fn replies_that_await_a_lease_renewal_take_no_send_capacity() {
    let (mut worker, client, peer) = attach_with_small_budget();
    let (_calls, peer_id) = run_during(&mut worker, || {
        peer.send(client.get_info().address, b"").map(drop).unwrap();
        let peer_id = client.recv_timeout(TIMEOUT).unwrap().get_peer();
        // The last two calls have capacity once the first two replies have arrived.
        let calls = [(); 4].map(|()| {
            let call = tframe::block_on(client.call_when_ready(peer_id, b"")).unwrap();
            (
                call,
                peer.reply(&peer.recv_timeout(TIMEOUT).unwrap(), b"")
                    .unwrap(),
            )
        });
        std::thread::sleep(Duration::from_millis(100));
        let receipt = tframe::block_on(client.send_when_ready(peer_id, b"")).unwrap();
        peer.recv_timeout(TIMEOUT).unwrap();
        receipt.wait().unwrap();
        (calls, peer_id)
    });
    // The leases end, and the client gives the replies back to the paused daemon.
    std::thread::sleep(Duration::from_millis(700));
    let expiring = client.with_timeout(Duration::from_millis(10));
    let failure = expiring.send(peer_id, b"").unwrap().wait().unwrap_err();
    assert_eq!(failure.reason, FailureReason::Timeout);
}

#[test]
fn reply_expires_in_the_command_queue_with_its_call() {
    let config = Config::default();
    let mut worker = Worker::new(0, mpsc::channel().1, &config).unwrap();
    let packets = Arc::new(PacketQueue::new(0, worker.signal.clone()));
    let mut poller = attach_client(&mut worker, &config, packets, None);
    let mut wait_for_event = |poller: &mut Poller| loop {
        poller.poll();
        worker.run_round();
        match poller.poll_event() {
            None | Some(Event::Peer { .. }) => {}
            Some(event) => break event,
        }
    };
    let build_options = |tag, timeout_ns| SendOptions { tag, timeout_ns };
    let address = poller.get_info().address;
    poller
        .call(address, b"request", build_options(1, 2_000_000_000))
        .unwrap();
    let Event::Message(request) = wait_for_event(&mut poller) else {
        panic!("expected the request");
    };
    poller
        .reply(request.id, b"reply", build_options(2, 20_000_000_000))
        .unwrap();
    poller.flush();
    std::thread::sleep(Duration::from_millis(2100));
    let mut failures = [(); 2].map(|()| match wait_for_event(&mut poller) {
        Event::Failed { tag, reason, .. } => (tag, reason),
        event => panic!("expected a failure, got {event:?}"),
    });
    failures.sort_by_key(|failure| failure.0);
    assert_eq!(
        failures,
        [(1, FailureReason::Timeout), (2, FailureReason::Timeout)]
    );
}

/// A bind returns before its client reaches the worker, so a drain can get there first.
#[test]
fn client_that_is_added_during_a_drain_stays_open_for_the_others() {
    let (config, (sender, tasks)) = (Config::default(), mpsc::channel());
    let mut worker = Worker::new(0, tasks, &config).unwrap();
    // This clone stands for another client whose peers have not drained.
    let token = Arc::new(PathBuf::new());
    (sender.send(Task::Drain(Nanos::MAX - 1, token.clone()))).unwrap();
    worker.run_tasks();
    let packets = Arc::new(PacketQueue::new(0, worker.signal.clone()));
    let mut poller = attach_client(&mut worker, &config, packets, None);
    let mut detaches_within = |timeout: Duration| {
        let start = std::time::Instant::now();
        while !worker.clients.is_empty() && start.elapsed() < timeout {
            poller.poll();
            poller.flush();
            worker.run_round();
            std::thread::sleep(Duration::from_millis(1));
        }
        worker.clients.is_empty()
    };
    assert!(
        !detaches_within(Duration::from_millis(300)),
        "the client has detached before the peers of the others have drained"
    );
    drop(token);
    assert!(detaches_within(TIMEOUT), "the drain has not ended");
}
