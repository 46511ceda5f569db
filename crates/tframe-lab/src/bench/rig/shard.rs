//! Some of the peers: an engine for each, and one application for all.

use std::iter::Peekable;
use std::sync::mpsc::Receiver;

use tframe_fabric::SERVICE_PORT;
use tframe_io::get_time;
use tframe_proto::{
    BufferPool, Config, Destination, Engine, Event, Handler, LEASE_NS, Link, MessageView, PeerId,
    SendOptions,
};

use super::channel::{Consumer, Descriptor};
use super::kernel::KernelEvent;
use super::nic::PS_PER_NS;
use super::port::ShardPort;
use super::{BATCH_PACKETS, Shared};
use crate::bench::control::Progress;
use crate::bench::load::{SEND_BATCH, TimedResponder, VERIFY_BYTES};
use crate::bench::tracing::{MessageLog, Passage};
use crate::emulator::EmulatorResult;
use crate::rate::PeerStreams;
use crate::report::Distribution;
use crate::transport::framed::{ResponderAdapter, SourceCache};
use crate::workload::{Application, Arrival, Role};

/// About the limit of the DPDK device.
const MAX_BURST_BYTES: usize = 16_000;
/// Time between two reads of the kernel's events, and between two reports of the progress.
const CONTROL_INTERVAL_NS: u64 = 50_000;
/// The memory that is mapped in advance for all peers together, in blocks that the allocator retains.
const HEAP_BYTES_PER_GBPS: f64 = 64e6;
const HEAP_BLOCK_BYTES: usize = 8 << 20;

struct Peer {
    /// Its host index in the workload.
    host: u32,
    engine: Engine,
    streams: PeerStreams,
    partner: Partner,
    is_active: bool,
    /// Its last packet, and when its engine got it.
    last_packet: (Descriptor, u64),
}

/// What a peer knows about host 0.
#[derive(Default)]
struct Partner {
    /// Known once it has connected.
    id: Option<PeerId>,
    sources: SourceCache,
}

impl Peer {
    fn new(shared: &Shared, host: u32, buffer_pool: &BufferPool) -> Self {
        let (network, index) = (&shared.network, shared.get_network_index(host));
        let address = (network.get_host_address(index), SERVICE_PORT).into();
        let config = Config {
            advertised_address: network
                .get_forwarded_address(index, SERVICE_PORT)
                .map(Into::into),
            dial_ports: vec![SERVICE_PORT + 1],
            mtu: network.get_config().mtu,
            max_burst_bytes: MAX_BURST_BYTES,
            link: Link::new(Some((network.get_config().link_gbps * 1e9) as u64)),
            buffer_pool: buffer_pool.clone(),
            authenticator: shared.authenticator.clone(),
            has_cheap_packets: true,
            ..Config::new(
                host.to_string(),
                address,
                fastrand::u64(..),
                fastrand::u64(..),
            )
        };
        Self {
            host,
            // The address has had no previous incarnation, so the start-up silence is put in the past.
            engine: Engine::create_group(config, get_time() - 2 * LEASE_NS).remove(0),
            streams: PeerStreams::default(),
            partner: Partner::default(),
            is_active: false,
            last_packet: Default::default(),
        }
    }
}

/// Passes one peer's events to the application, and notes the identifier of host 0.
struct PeerHandler<'a> {
    responder: TimedResponder<'a>,
    options: SendOptions,
    partner: &'a mut Partner,
}

impl PeerHandler<'_> {
    #[inline(always)]
    fn get_adapter(&mut self) -> ResponderAdapter<'_> {
        ResponderAdapter {
            responder: &mut self.responder,
            reply_options: self.options,
            sources: &mut self.partner.sources,
        }
    }
}

impl Handler for PeerHandler<'_> {
    #[inline]
    fn handle_message(&mut self, message: MessageView<'_>) {
        self.get_adapter().handle_message(message);
    }

    #[inline]
    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Peer { peer, .. } => self.partner.id = Some(peer),
            event => self.get_adapter().handle_event(event),
        }
    }
}

/// The application of a shard's peers.
pub(super) struct PeerLoad {
    pub application: Application,
    /// The peers' messages in time order, with their sources.
    arrivals: Peekable<std::vec::IntoIter<(u32, Arrival)>>,
    options: SendOptions,
    pub message_log: MessageLog,
    /// How many of its submissions and deliveries `trace_messages` has seen.
    traced_counts: (usize, usize),
}

impl PeerLoad {
    pub fn new(application: Application, arrivals: Vec<(u32, Arrival)>, timeout_ns: u64) -> Self {
        Self {
            application,
            arrivals: arrivals.into_iter().peekable(),
            options: SendOptions { tag: 0, timeout_ns },
            message_log: MessageLog::reserve_memory(),
            traced_counts: (0, 0),
        }
    }

    /// Relates the messages that `peer` has logged since the last call to their packets.
    #[inline]
    fn trace_messages(&mut self, shared: &Shared, peer: &Peer, port: &mut ShardPort<'_>) {
        let log = &mut self.message_log;
        let counts = (log.submissions.len(), log.deliveries.len());
        let previous_counts = std::mem::replace(&mut self.traced_counts, counts);
        for &(stamp, _) in &log.submissions[previous_counts.0..] {
            port.trace_message(peer.host, stamp);
        }
        for index in previous_counts.1..counts.1 {
            let ((packet, received_ns), origin_ns) = (peer.last_packet, shared.get_origin());
            let due_ns = packet.time_ns.saturating_sub(origin_ns);
            let queued_ns = due_ns.saturating_sub(packet.transit_ns.into());
            let duration_ps = shared.uplink.get_duration_ps(packet.length as usize, 0, 1);
            log.record_passage(log.deliveries[index].0, || Passage {
                is_inbound: false,
                sent_ns: queued_ns.saturating_sub(packet.read_delay_ns.into()),
                queued_ns,
                wire_ns: shared.delay_ns + duration_ps / PS_PER_NS,
                due_ns,
                received_ns: received_ns.saturating_sub(origin_ns),
            });
        }
    }

    #[inline(always)]
    fn create_handler<'a>(
        &'a mut self,
        shared: &Shared,
        host: u32,
        partner: &'a mut Partner,
    ) -> PeerHandler<'a> {
        self.application.select_peer(host);
        PeerHandler {
            responder: TimedResponder::new(
                &mut self.application,
                &mut self.message_log,
                shared.get_origin(),
            ),
            options: self.options,
            partner,
        }
    }
}

pub(super) struct Shard<'a> {
    shared: &'a Shared,
    index: usize,
    peers: Vec<Peer>,
    /// Of each peer's engine.
    deadlines: Vec<u64>,
    /// No deadline is earlier.
    next_deadline: u64,
    /// The indexes of the peers that may have output.
    active: Vec<usize>,
    next_control_ns: u64,
    kernel_events: Receiver<(u32, KernelEvent)>,
    /// Indexed by uplink thread.
    consumers: Vec<Consumer>,
    port: ShardPort<'a>,
    pub load: PeerLoad,
    /// Time from when each measured packet or scheduled message was due until its engine had it.
    pub lateness: Distribution,
}

impl<'a> Shard<'a> {
    pub fn new(
        shared: &'a Shared,
        index: usize,
        kernel_events: Receiver<(u32, KernelEvent)>,
        consumers: Vec<Consumer>,
        port: ShardPort<'a>,
        load: PeerLoad,
    ) -> Self {
        Self {
            shared,
            index,
            peers: Vec::new(),
            deadlines: Vec::new(),
            next_deadline: 0,
            active: Vec::new(),
            next_control_ns: 0,
            kernel_events,
            consumers,
            port,
            load,
            lateness: Distribution::default(),
        }
    }

    /// Maps the calling thread's heap and creates the engines in it. A page fault would delay all
    /// of the shard's peers, and those of real hosts are independent.
    pub fn create_peers(&mut self) {
        let (shared, buffer_pool) = (self.shared, BufferPool::default());
        let heap_bytes = shared.network.get_config().link_gbps.min(100.0) * HEAP_BYTES_PER_GBPS;
        let block_count = heap_bytes as usize / shared.placement.peers.len() / HEAP_BLOCK_BYTES + 1;
        let mut blocks = std::hint::black_box(vec![vec![1_u8; HEAP_BLOCK_BYTES]; block_count]);
        (blocks.iter_mut())
            .for_each(|block| tframe_io::request_huge_pages(block.as_mut_ptr(), block.len()));
        drop(blocks);
        let hosts = &shared.placement.peers[self.index];
        self.peers.extend(
            hosts
                .iter()
                .map(|&host| Peer::new(shared, host, &buffer_pool)),
        );
        self.deadlines.resize(hosts.len(), 0);
    }

    /// Returns whether there was work.
    ///
    /// Real peers do not wait for each other. After a stall, the scheduled messages are the oldest and have
    /// the whole path before them, so they leave first. The replies are the newest, and leave last.
    pub fn run_pass(&mut self, start_ns: u64) -> bool {
        let now_ns = self.send_due_messages(start_ns);
        self.receive_packets(now_ns);
        if now_ns >= self.next_control_ns {
            self.next_control_ns = now_ns + CONTROL_INTERVAL_NS;
            self.handle_kernel_events(now_ns);
            self.report_progress();
        }
        if now_ns >= self.next_deadline {
            self.activate_due_peers(now_ns);
        }
        let is_busy = now_ns > start_ns || !self.active.is_empty();
        self.transmit_packets();
        self.load.application.verify_pending(VERIFY_BYTES) || is_busy
    }

    fn receive_packets(&mut self, now_ns: u64) {
        let shared = self.shared;
        let is_measured = shared.is_measured(now_ns);
        self.consumers.iter().for_each(Consumer::prefetch_position);
        for consumer in &mut self.consumers {
            consumer.refresh();
            for _ in 0..BATCH_PACKETS {
                if consumer.read_descriptor(now_ns).is_none() {
                    break;
                }
                let (descriptor, bytes) = consumer.pop_packet();
                let peer = activate_peer(
                    &mut self.peers,
                    &mut self.active,
                    shared.get_slot(descriptor.target.into()),
                );
                let mut handler = self
                    .load
                    .create_handler(shared, peer.host, &mut peer.partner);
                self.port
                    .receive_burst(now_ns, descriptor, bytes, |packet| {
                        let packets = std::iter::once((packet, true, descriptor.time_ns));
                        peer.engine
                            .handle_packets(now_ns, packets, Some(&mut handler), || now_ns);
                    });
                peer.last_packet = (descriptor, now_ns);
                self.load.trace_messages(shared, peer, &mut self.port);
                if is_measured {
                    self.lateness.record(now_ns - descriptor.time_ns);
                }
            }
        }
    }

    /// Transmits each peer's consecutive messages together. Returns the time afterwards.
    fn send_due_messages(&mut self, mut now_ns: u64) -> u64 {
        for _ in 0..SEND_BATCH {
            let Some(time_ns) = now_ns.checked_sub(self.shared.get_origin()) else {
                break;
            };
            let PeerLoad {
                application,
                arrivals,
                options,
                message_log,
                ..
            } = &mut self.load;
            let Some((host, arrival)) = arrivals.next_if(|(_, arrival)| arrival.time_ns <= time_ns)
            else {
                break;
            };
            let is_last =
                (arrivals.peek()).is_none_or(|next| next.0 != host || next.1.time_ns > time_ns);
            let peer = activate_peer(
                &mut self.peers,
                &mut self.active,
                self.shared.get_slot(host),
            );
            message_log.record_submission(arrival.time_ns, arrival.request_bytes, || time_ns);
            application.select_peer(host);
            let message = application.create_message(&arrival);
            let destination = peer
                .partner
                .id
                .map_or(Destination::Name("0"), Destination::Peer);
            let payload = message.body.as_payload();
            let result = match message.role {
                Role::Request => peer.engine.call(now_ns, destination, payload, *options),
                _ => peer.engine.send(now_ns, destination, payload, *options),
            };
            if result.is_err() {
                application.record_refusal();
            }
            self.load.trace_messages(self.shared, peer, &mut self.port);
            if self.shared.is_measured(now_ns) {
                self.lateness.record(time_ns - arrival.time_ns);
            }
            if is_last {
                self.transmit_packets();
                now_ns = get_time();
            }
        }
        now_ns
    }

    fn handle_kernel_events(&mut self, now_ns: u64) {
        for (host, event) in self.kernel_events.try_iter() {
            let peer = activate_peer(
                &mut self.peers,
                &mut self.active,
                self.shared.get_slot(host),
            );
            match event {
                KernelEvent::Accepted(connection) => {
                    peer.streams
                        .add_connection(now_ns, &mut peer.engine, connection)
                }
                KernelEvent::Rule(change) => self.port.change_rule(change),
                KernelEvent::Sent(header, payload) => {
                    self.port.select_sender(host, now_ns);
                    self.port.send_burst(header, &payload, None);
                }
            }
        }
    }

    fn report_progress(&mut self) {
        // The reader may have been preempted with the lock, and the next report follows soon.
        if let Ok(mut progress) = self.shared.progress[self.index].try_lock() {
            let counts = self.load.application.get_recorder().counts;
            *progress = Progress::from_counts(&counts, self.load.arrivals.len() > 0);
        }
    }

    fn activate_due_peers(&mut self, now_ns: u64) {
        self.next_deadline = u64::MAX;
        for (slot, &deadline) in self.deadlines.iter().enumerate() {
            if deadline <= now_ns {
                activate_peer(&mut self.peers, &mut self.active, slot);
            } else {
                self.next_deadline = self.next_deadline.min(deadline);
            }
        }
    }

    fn transmit_packets(&mut self) {
        self.active.retain(|&slot| {
            let (peer, now_ns) = (&mut self.peers[slot], get_time());
            let engine = &mut peer.engine;
            peer.streams.read_streams(now_ns, engine);
            engine.handle_timers(now_ns);
            let mut handler = self
                .load
                .create_handler(self.shared, peer.host, &mut peer.partner);
            while engine.dispatch_event(now_ns, &mut handler) {}
            self.load.trace_messages(self.shared, peer, &mut self.port);
            let engine = &mut peer.engine;
            self.port.select_sender(peer.host, now_ns);
            peer.streams.transmit(now_ns, engine, &mut self.port);
            self.port.publish_packets();
            self.deadlines[slot] = engine.get_next_deadline();
            self.next_deadline = self.next_deadline.min(self.deadlines[slot]);
            peer.is_active = !peer.streams.is_empty();
            peer.is_active
        });
    }

    pub fn list_engines(&self) -> impl Iterator<Item = &Engine> {
        self.peers.iter().map(|peer| &peer.engine)
    }

    /// Returns the drops and the firewall's counters.
    pub fn get_network_result(&self) -> &EmulatorResult {
        &self.port.result
    }
}

#[inline(always)]
fn activate_peer<'a>(peers: &'a mut [Peer], active: &mut Vec<usize>, slot: usize) -> &'a mut Peer {
    let peer = &mut peers[slot];
    if !std::mem::replace(&mut peer.is_active, true) {
        active.push(slot);
    }
    peer
}
