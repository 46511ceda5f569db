//! Measures how evenly 1,000 peers load four engine threads, on packet sockets over veth:
//! `cargo bench -p tframe --bench engine_balance`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tframe::{
    Config, EndpointStatus, EngineStatus, Event, LEASE_NS, Monitor, Poller, SendOptions, read_clock,
};
use tframe_io::{Device, DeviceChoice};
use tframe_lab::namespace::{self, Namespace};
use tframe_proto::{Engine, Output, Packet, StreamId};

const ENGINE_COUNT: usize = 4;
const PEER_COUNT: usize = 1000;
const OUTSTANDING_CALLS: usize = 32;
const PHASE_NS: u64 = 2_000_000_000;
const SERVER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 7000);
const GATEWAY: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2));
const PEER_SUBNET: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
/// Peer `i` dials from this port plus `i`.
const FIRST_DIAL_PORT: usize = 30_000;
const PAYLOAD: [u8; 700] = [7; 700];

struct DeviceOutput(Box<dyn Device>);

impl Output for DeviceOutput {
    fn has_capacity(&mut self) -> bool {
        self.0.has_capacity()
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        self.0.send_packet(packet);
    }

    fn write_stream(&mut self, _: StreamId, _: &[u8]) -> usize {
        0
    }
}

/// Whole engines that share one device.
struct Peers {
    output: DeviceOutput,
    engines: Vec<Engine>,
}

impl Peers {
    fn new(device: Box<dyn Device>, address_count: usize) -> Self {
        let create_engine = |index: usize| {
            let ip =
                Ipv4Addr::from_bits(PEER_SUBNET.to_bits() + 1 + (index % address_count) as u32);
            let address = SocketAddr::from((ip, 20_000 + index as u16));
            let config = tframe_proto::Config {
                dial_ports: vec![(FIRST_DIAL_PORT + index) as u16],
                ..tframe_proto::Config::new(index.to_string(), address, 1, index as u64)
            };
            Engine::create_group(config, read_clock() - 2 * LEASE_NS).remove(0)
        };
        Self {
            output: DeviceOutput(device),
            engines: (0..PEER_COUNT).map(create_engine).collect(),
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
            self.output.0.receive(|packet, is_verified| {
                let index =
                    usize::from(u16::from_be_bytes([packet[22], packet[23]])) - FIRST_DIAL_PORT;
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
            active.extend(
                timer_order
                    .by_ref()
                    .take(100)
                    .filter(|&index| self.engines[index].get_next_deadline() <= now),
            );
            for index in active.drain(..) {
                let engine = &mut self.engines[index];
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
                engine.transmit(now, &mut self.output);
                while engine.poll_action().is_some() {}
            }
            self.output.0.flush();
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
    run_scenario("one address per peer", PEER_COUNT)?;
    run_scenario("all peers on one address", 1)
}
