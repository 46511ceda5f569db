use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering};

use tframe::attached::{ControlListener, HostedDevice, Request, read_request};
use tframe::{Delivery, Event, FailureReason, Poller, SendOptions};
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
    let (Request::Attach(settings), sockets) = read_request(&socket).unwrap() else {
        panic!("expected an attach request");
    };
    let packets = Arc::new(PacketQueue::new(0, worker.signal.clone()));
    let device = ClientDevice::open(shared.clone(), Vec::new(), packets.clone()).unwrap();
    let device = HostedDevice {
        device: Box::new(TestDevice(Some((device, must_panic)))),
        info: shared.info.clone(),
    };
    let ports = Ports::adopt(sockets, false).unwrap();
    let endpoint = HostedEndpoint::start(socket, settings, &Config::default(), ports, Some(device));
    worker.add_client(Box::new(Client {
        endpoint: endpoint.unwrap(),
        packets,
        caller: Arc::default(),
        _device_entry: None,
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
