//! Measures how evenly 1,000 peers load four engine threads, on packet sockets over veth:
//! `cargo bench -p tframe --bench engine_balance`.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::process::Resource;
use tframe::{
    Config, EndpointStatus, EngineStatus, Event, LEASE_NS, Monitor, Poller, SendOptions, read_clock,
};
use tframe_io::{Device, DeviceChoice, Ports};
use tframe_lab::namespace::{self, Namespace};
use tframe_lab::rate::PeerStreams;
use tframe_proto::Engine;

const ENGINE_COUNT: usize = 4;
const PEER_COUNT: usize = 1000;
const OUTSTANDING_CALLS: usize = 32;
const PHASE_NS: u64 = 2_000_000_000;
const SERVER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 7000);
const GATEWAY: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2));
const PEER_SUBNET: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
const PAYLOAD: [u8; 700] = [7; 700];

/// Whole engines that share one device.
struct Peers {
    device: Box<dyn Device>,
    streams: Vec<PeerStreams>,
    /// The peer that has each dial address.
    indices: HashMap<SocketAddr, usize>,
    engines: Vec<Engine>,
}

impl Peers {
    fn new(device: Box<dyn Device>, address_count: usize) -> Self {
        let (mut streams, mut indices) = (Vec::new(), HashMap::new());
        let create_engine = |index: usize| {
            let ip =
                Ipv4Addr::from_bits(PEER_SUBNET.to_bits() + 1 + (index % address_count) as u32);
            let address = SocketAddr::from((ip, 20_000 + index as u16));
            let ports = Ports::reserve(address, 1).expect("the namespace is new");
            let dial_ports = ports.get_dial_ports();
            indices.insert((ip, dial_ports[0]).into(), index);
            streams.push(PeerStreams::with_ports(ports));
            let config = tframe_proto::Config {
                dial_ports,
                ..tframe_proto::Config::new(index.to_string(), address, 1, index as u64)
            };
            Engine::create_group(config, read_clock() - 2 * LEASE_NS).remove(0)
        };
        Self {
            device,
            engines: (0..PEER_COUNT).map(create_engine).collect(),
            streams,
            indices,
        }
    }

    /// Makes the peers in `callers` call the server in turn for one phase.
    fn run_phase(&mut self, callers: &[usize]) -> Result<()> {
        let end_time = read_clock() + PHASE_NS;
        let mut callers = callers.iter().copied().cycle();
        let mut timer_order = (0..PEER_COUNT).cycle();
        let (mut outstanding_count, mut active) = (0, Vec::new());
        loop {
            let now = read_clock();
            if now >= end_time && outstanding_count == 0 {
                return Ok(());
            }
            self.device.receive(|packet, is_verified| {
                let ip = [packet[16], packet[17], packet[18], packet[19]];
                let Some(&index) = self
                    .indices
                    .get(&(ip, u16::from_be_bytes([packet[22], packet[23]])).into())
                else {
                    return;
                };
                self.engines[index].handle_packet(now, packet, is_verified);
                active.push(index);
            });
            let call_count = if now < end_time {
                OUTSTANDING_CALLS - outstanding_count
            } else {
                0
            };
            for index in callers.by_ref().take(call_count) {
                self.engines[index].call(
                    now,
                    SERVER.into(),
                    (&PAYLOAD).into(),
                    SendOptions::default(),
                )?;
                active.push(index);
            }
            outstanding_count += call_count;
            active.extend(timer_order.by_ref().take(100).filter(|&index| {
                self.engines[index].get_next_deadline() <= now || !self.streams[index].is_empty()
            }));
            for index in active.drain(..) {
                let engine = &mut self.engines[index];
                self.streams[index].read_streams(now, engine);
                engine.handle_timers(now);
                while let Some(event) = engine.poll_event(now) {
                    match event {
                        Event::Message(reply) => {
                            ensure!(reply.data == PAYLOAD[..], "peer {index} got a wrong reply");
                            outstanding_count -= 1;
                        }
                        Event::Failed { reason, .. } => {
                            bail!("a call of peer {index} failed: {reason:?}")
                        }
                        _ => {}
                    }
                }
                self.streams[index].transmit(now, engine, &mut *self.device);
            }
            self.device.flush();
        }
    }

    /// Runs one phase to warm up and one to measure, and prints the second.
    fn measure(
        &mut self,
        name: &str,
        callers: &[usize],
        monitor: &Monitor,
    ) -> Result<EndpointStatus> {
        let initial = monitor.get_status();
        self.run_phase(callers)?;
        let before = monitor.get_status();
        self.run_phase(callers)?;
        let after = monitor.get_status();
        let compute_imbalance = |get_value: fn(&EngineStatus) -> u64| {
            let values = after
                .engines
                .iter()
                .zip(&before.engines)
                .map(|(after, before)| get_value(after) - get_value(before));
            values.clone().max().unwrap_or(0) as f64 * ENGINE_COUNT as f64
                / values.sum::<u64>() as f64
        };
        let count_since =
            |start: &EndpointStatus, name| after.sum_counter(name) - start.sum_counter(name);
        println!(
            "{name}: {} calls/s, busiest engine ÷ mean: {:.2} by messages, {:.2} by busy time; {} peers moved, {} packets forwarded",
            count_since(&before, "messages_delivered") * 1_000_000_000 / PHASE_NS,
            compute_imbalance(|engine| engine.counters["messages_delivered"]),
            compute_imbalance(|engine| engine.busy_ns),
            count_since(&initial, "peers_moved"),
            count_since(&initial, "packets_forwarded"),
        );
        Ok(after)
    }
}

fn serve_echoes(mut poller: Poller, is_stopped: &AtomicBool) {
    while !is_stopped.load(Ordering::Relaxed) {
        poller.wait(Some(Duration::from_millis(10)));
        while let Some(event) = poller.poll_event() {
            if let Event::Message(request) = event {
                poller
                    .reply(request.id, &request.data, SendOptions::default())
                    .expect("the queue has room");
            }
        }
    }
}

fn run_scenario(name: &str, address_count: usize) -> Result<()> {
    let (server_host, peer_host) = (Namespace::create()?, Namespace::create()?);
    server_host.enter()?;
    namespace::create_veth("eth0", "eth0", &peer_host, 1)?;
    for (host, address) in [(&peer_host, GATEWAY), (&server_host, SERVER.ip())] {
        host.enter()?;
        namespace::set_link_up("eth0", 1500)?;
        namespace::add_address("eth0", address, 24)?;
    }
    namespace::add_route("eth0", PEER_SUBNET.into(), 16, Some(GATEWAY))?;
    let pollers = Poller::bind(
        SERVER,
        &Config {
            engines: ENGINE_COUNT,
            ..Config::default()
        },
    )?;
    let monitor = pollers[0].get_monitor();
    peer_host.enter()?;
    namespace::add_local_route(PEER_SUBNET.into(), 16)?;
    let subnet = tframe::IpNet::new(PEER_SUBNET.into(), 16)?;
    let (mut devices, _) =
        tframe_io::open_subnet_devices(GATEWAY, subnet, &DeviceChoice::Packet, 1)?;
    let mut peers = Peers::new(devices.remove(0), address_count);

    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for poller in pollers {
            scope.spawn(|| serve_echoes(poller, &is_stopped));
        }
        let result = peers
            .measure(name, &Vec::from_iter(0..PEER_COUNT), &monitor)
            .and_then(|status| {
                let on_first_engine = status.peers.iter().filter(|peer| peer.engine == 0);
                let callers: Vec<usize> = on_first_engine
                    .filter_map(|peer| peer.name.as_ref()?.parse().ok())
                    .collect();
                peers
                    .measure("  then only the peers of engine 0 call", &callers, &monitor)
                    .map(drop)
            });
        is_stopped.store(true, Ordering::Relaxed);
        result
    })
}

fn main() -> Result<()> {
    namespace::acquire_privileges()?;
    let mut limit = rustix::process::getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(Resource::Nofile, limit)?;
    run_scenario("one address per peer", PEER_COUNT)?;
    run_scenario("all peers on one address", 1)
}
