//! The schedule that a seed stands for.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use fastrand::Rng;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use tframe_fabric::{Change, LOAD_BALANCER_ADDRESS, Network, SERVICE_PORT};
use tframe_proto::{Limits, Nanos};

use super::FaultOptions;
use super::kind::{FaultKind, draw_kinds, draw_operation_mix};
use super::network::{self, Effect};
use super::traffic::{self, TrafficKind};
use super::workload::{self, Operation, PlannedMessage};
use super::{operations, processes};
use crate::sim::endpoint::Control;
use crate::sim::host_filter::{ContainerNat, HandshakeLoss, HostFilter};
use crate::sim::{Device, MILLISECOND, SECOND};
use crate::workload::derive_seed;

/// Faults start here, shortly before the first incarnations are ready.
pub(super) const FAULT_START: Nanos = 300 * MILLISECOND;
const CONTAINER_ADDRESS: Ipv4Addr = Ipv4Addr::new(172, 17, 0, 2);
const MAX_UPTIME_NS: Nanos = 1000 * 86_400 * SECOND;
/// More than a connection exchanges up to its first message.
const HANDSHAKE_PACKETS: u32 = 20;

/// One occurrence of a fault.
#[derive(Debug)]
pub(super) struct Episode {
    pub interval: Range<Nanos>,
    pub kind: FaultKind,
    /// The endpoint that a process fault hits.
    pub endpoint: usize,
    /// Seed of the episode's details.
    pub seed: u64,
    /// What it does to the network.
    pub effect: Option<Effect>,
}

#[derive(Debug)]
pub(super) struct EndpointPlan {
    pub engine_count: usize,
    pub device: Device,
    pub can_steer: bool,
    pub max_burst_bytes: usize,
    pub limits: Limits,
    pub defers_receipts: bool,
    pub is_fail_fast: bool,
    pub advertised_address: Option<SocketAddrV4>,
    pub fencing_token: Option<u64>,
    pub clock_offset_ns: Nanos,
    pub subflow_count: Option<u8>,
    pub filter: HostFilter,
    pub ipsec_intervals: Vec<Range<Nanos>>,
    /// Whether a process runs here once the faults have ended.
    pub runs_at_end: bool,
    pub controls: Vec<(Nanos, Control)>,
    /// Sorted by time.
    pub operations: Vec<(Nanos, Operation)>,
}

pub(super) struct Plan {
    pub seed: u64,
    pub kinds: Vec<FaultKind>,
    pub traffic: Option<TrafficKind>,
    pub network: Network,
    /// One per host. The last is the spare, which starts late and under the name of the first.
    pub endpoints: Vec<EndpointPlan>,
    /// The configured name of each incarnation. `None` is the default name.
    pub names: FxHashMap<u64, Option<String>>,
    pub episodes: Vec<Episode>,
    pub changes: Vec<(Nanos, Change)>,
    /// Indexed by identifier.
    pub messages: Vec<PlannedMessage>,
    /// Every fault has ended by this time.
    pub heal_time: Nanos,
    /// When the last fault has ended and every process is ready.
    pub recovery_time: Nanos,
    pub last_probe_time: Nanos,
}

/// Draws from `low..high` so that every order of magnitude is equally likely.
pub(super) fn draw_log_uniform(rng: &mut Rng, low: u64, high: u64) -> u64 {
    (low as f64 * (high as f64 / low as f64).powf(rng.f64())) as u64
}

pub(super) fn draw_choice<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}

impl Plan {
    pub fn generate(seed: u64, options: &FaultOptions) -> Self {
        let mut rng = Rng::with_seed(derive_seed(seed, 0));
        let mut all_kinds = draw_kinds(&mut rng, seed.is_multiple_of(2));
        if derive_seed(seed, 2).is_multiple_of(8) {
            all_kinds.push(FaultKind::ExtraSubflows);
        }
        if derive_seed(seed, 3).is_multiple_of(3) && !options.no_operation_mix {
            all_kinds.extend(draw_operation_mix(&mut rng));
            all_kinds = all_kinds.into_iter().sorted().dedup().collect();
        }
        if !options.only.is_empty() {
            all_kinds = options.only.iter().copied().sorted().dedup().collect();
        }
        if options.forge && !all_kinds.contains(&FaultKind::Forgery) {
            all_kinds.push(FaultKind::Forgery);
        }
        let traffic = Rng::with_seed(derive_seed(seed, 4)).choice(options.traffic.iter().copied());
        if let Some(traffic) = traffic {
            all_kinds = traffic.draw_faults(&mut rng);
        }
        let mut kinds = all_kinds.clone();
        kinds.retain(|kind| !options.without.contains(kind));
        let regular_count = rng.usize(2..=4);
        // A successor takes two leases to be accepted, and further faults need time after that.
        let scale = if all_kinds.contains(&FaultKind::Failover) {
            2
        } else {
            1
        };
        let mut heal_time = FAULT_START + rng.u64(300..3000) * MILLISECOND * scale;
        let mut episodes: Vec<_> = (all_kinds.iter())
            .flat_map(|&kind| draw_episodes(&mut rng, kind, regular_count, heal_time))
            .collect();
        episodes.sort_by_key(|episode| episode.interval.start);
        heal_time += match traffic {
            Some(traffic) => traffic.adjust_episodes(&mut episodes, &mut rng),
            None => extend_outage(&mut episodes),
        };
        let boundaries: Vec<_> = (episodes.iter())
            .flat_map(|episode| [episode.interval.start, episode.interval.end])
            .collect();
        episodes.retain(|episode| kinds.contains(&episode.kind));

        let network = network::draw_network(&mut rng, &kinds, traffic, regular_count);
        let mut plan = Self {
            seed,
            endpoints: (0..=regular_count)
                .map(|_| draw_endpoint(&mut rng.fork(), &kinds, options))
                .collect(),
            changes: network::list_changes(network.get_config(), &episodes),
            kinds,
            traffic,
            network,
            episodes,
            messages: Vec::new(),
            heal_time,
            names: FxHashMap::default(),
            recovery_time: 0,
            last_probe_time: 0,
        };
        processes::add_process_faults(&mut plan, rng.fork());
        plan.configure_endpoints(&mut Rng::with_seed(derive_seed(seed, 1)));
        if let Some(kind) = traffic {
            traffic::add_traffic(&mut plan, kind, &mut rng, boundaries);
        } else {
            workload::add_bursts(&mut plan, &mut rng, boundaries);
            workload::add_probes(&mut plan, &mut rng);
        }
        operations::add_operations(&mut plan, &mut rng);
        for endpoint in &mut plan.endpoints {
            endpoint.operations.sort_by_key(|operation| operation.0);
        }
        plan
    }

    /// Returns the number of endpoints that have a name of their own.
    pub fn get_regular_count(&self) -> usize {
        self.endpoints.len() - 1
    }

    pub fn uses_spare(&self) -> bool {
        self.kinds.iter().any(|kind| kind.uses_spare())
    }

    /// Returns whether the load balancer could choose `host` at some time in `interval`.
    pub fn is_backend(&self, host: usize, interval: Range<Nanos>) -> bool {
        let mut is_backend = self
            .network
            .get_config()
            .load_balancer
            .backends
            .contains(&host);
        for (time, change) in &self.changes {
            if let Change::Backends(hosts) = change
                && *time <= interval.end
            {
                is_backend = hosts.contains(&host) || is_backend && *time > interval.start;
            }
        }
        is_backend
    }

    /// Applies the faults that are settings of an endpoint or of its host.
    fn configure_endpoints(&mut self, rng: &mut Rng) {
        let regular_count = self.get_regular_count();
        let peer_count = self
            .endpoints
            .iter()
            .filter(|endpoint| endpoint.runs_at_end)
            .count()
            - 1;
        for (host, endpoint) in self.endpoints.iter_mut().enumerate() {
            let rng = &mut rng.fork();
            let mut draw_fault = |kind| rng.u8(..4) > 0 && self.kinds.contains(&kind);
            let [is_contained, has_false_address, has_small_tables] = [
                FaultKind::Containers,
                FaultKind::FalseAddress,
                FaultKind::SmallTables,
            ]
            .map(&mut draw_fault);
            let get_public_address = |host| {
                self.network
                    .get_peer_address(regular_count, host, SERVICE_PORT)
            };
            endpoint.advertised_address = self.network.get_forwarded_address(host, SERVICE_PORT);
            let is_advertised = rng.u8(..4) == 0;
            if is_contained {
                endpoint.filter.container = Some(ContainerNat {
                    private: CONTAINER_ADDRESS,
                    public: self.network.get_host_address(host),
                });
                endpoint.advertised_address = is_advertised.then(|| get_public_address(host));
            }
            let other = rng.usize(..regular_count);
            if has_false_address {
                endpoint.advertised_address = Some(get_public_address(other));
            }
            let fencing_token = draw_choice(rng, [None, Some(1), Some(2), Some(3)]);
            endpoint.fencing_token =
                fencing_token.filter(|_| self.kinds.contains(&FaultKind::FencingTokens));
            if has_small_tables {
                endpoint.limits.max_peers = peer_count.max(2) + draw_choice(rng, [0, 0, 1]);
                endpoint.limits.flow_budget = draw_choice(rng, [1, 2, 2, 100]);
            }
            endpoint.clock_offset_ns = draw_log_uniform(rng, MILLISECOND, MAX_UPTIME_NS);
            endpoint.subflow_count = self
                .kinds
                .contains(&FaultKind::ExtraSubflows)
                .then(|| rng.u8(1..=4));
            if rng.u8(..3) == 0 && host > 0 && self.kinds.contains(&FaultKind::LoadBalancer) {
                endpoint.advertised_address =
                    Some(SocketAddrV4::new(LOAD_BALANCER_ADDRESS, SERVICE_PORT));
            }
        }
        for episode in self
            .episodes
            .iter()
            .filter(|episode| episode.kind == FaultKind::HandshakeLoss)
        {
            let rng = &mut Rng::with_seed(episode.seed);
            let start = self.episodes[rng.usize(..self.episodes.len())]
                .interval
                .start;
            let loss = HandshakeLoss::new(
                if start == episode.interval.start {
                    0
                } else {
                    start
                },
                rng.u32(..HANDSHAKE_PACKETS),
            );
            self.endpoints[episode.endpoint].filter.handshake_loss = Some(loss);
        }
    }

    pub fn has_fault(&self, kind: FaultKind) -> bool {
        self.kinds.contains(&kind)
    }

    pub fn describe_setup(&self) -> Vec<String> {
        let config = self.network.get_config();
        let mut lines = vec![
            format!(
                "seed {}: {:?}, traffic pattern {:?}; faults end at {} ms",
                self.seed,
                self.kinds,
                self.traffic,
                self.heal_time / MILLISECOND
            ),
            format!(
                "network: {} Gb/s, MTU {}, {} switch with {} bytes, {:?}, firewall scope {:?}, {} hosts inside",
                config.link_gbps,
                config.mtu,
                config.switch.kind,
                config.switch.buffer_bytes,
                config.nic.receive_offload,
                config.firewall.scope,
                self.network.get_inside_host_count()
            ),
        ];
        lines.extend(self.endpoints.iter().enumerate().map(|(index, endpoint)| {
            format!(
                "host {index}: advertises {:?}, fencing token {:?}, {:?}, {} engines, {:?}, steering {}, bursts of {}, deferred receipts {}, {:?}",
                endpoint.advertised_address,
                endpoint.fencing_token,
                endpoint.filter,
                endpoint.engine_count,
                endpoint.device,
                endpoint.can_steer,
                endpoint.max_burst_bytes,
                endpoint.defers_receipts,
                endpoint.limits
            )
        }));
        lines
    }

    pub fn describe_faults(&self) -> impl Iterator<Item = (Nanos, String)> {
        self.episodes.iter().filter_map(|episode| {
            let (effect, end_ms) = (episode.effect.as_ref()?, episode.interval.end as f64 / 1e6);
            Some((
                episode.interval.start,
                format!("network until {end_ms:.4} ms: {effect:?}"),
            ))
        })
    }
}

/// Inserts time at the start of a long outage, which also extends the episodes under way.
/// Returns the inserted time.
fn extend_outage(episodes: &mut [Episode]) -> Nanos {
    let Some(outage) = episodes
        .iter()
        .find(|episode| episode.kind == FaultKind::LongOutage)
    else {
        return 0;
    };
    let start = outage.interval.start;
    let extension_ns = draw_choice(&mut Rng::with_seed(outage.seed), [40, 700]) * SECOND;
    insert_time(episodes, start, extension_ns);
    extension_ns
}

/// Delays every start and end of an episode that follows `start`.
pub(super) fn insert_time(episodes: &mut [Episode], start: Nanos, extension_ns: Nanos) {
    for Episode { interval, .. } in episodes {
        for time in [&mut interval.start, &mut interval.end] {
            *time += if *time > start { extension_ns } else { 0 };
        }
    }
}

fn draw_episodes(
    rng: &mut Rng,
    kind: FaultKind,
    regular_count: usize,
    heal_time: Nanos,
) -> Vec<Episode> {
    let count = match kind {
        FaultKind::Lro | FaultKind::LongOutage | FaultKind::HandshakeLoss | FaultKind::Overload => {
            1
        }
        FaultKind::Containers
        | FaultKind::DefaultNames
        | FaultKind::FalseAddress
        | FaultKind::FencingTokens
        | FaultKind::ExtraSubflows
        | FaultKind::PeerMoves
        | FaultKind::SmallTables => 0,
        _ if kind.uses_spare() => 1,
        _ => draw_choice(rng, [1, 1, 1, 2, 3, 8]),
    };
    let draw_episode = |_| {
        let start = match rng.u8(..5) {
            0 => FAULT_START,
            _ => rng.u64(FAULT_START..heal_time),
        };
        let duration =
            match rng.bool() && !matches!(kind, FaultKind::Failover | FaultKind::NameCollision) {
                true => draw_log_uniform(rng, 10_000, SECOND),
                false => rng.u64(100 * MILLISECOND..4 * SECOND / count),
            };
        Episode {
            interval: start..heal_time.min(start + duration),
            kind,
            endpoint: match kind {
                _ if kind.uses_spare() => 0,
                _ => rng.usize(..regular_count),
            },
            seed: rng.u64(..),
            effect: Effect::draw(rng, kind, regular_count),
        }
    };
    (0..count).map(draw_episode).collect()
}

fn draw_endpoint(rng: &mut Rng, kinds: &[FaultKind], options: &FaultOptions) -> EndpointPlan {
    let min_engine_count = 1 + usize::from(kinds.contains(&FaultKind::PeerMoves));
    let engine_count = draw_choice(rng, [1, 1, 1, 2, 3, 4]).max(min_engine_count);
    let small_limits = Limits {
        short_messages_per_peer: draw_choice(rng, [8, 64]),
        short_messages: draw_choice(rng, [32, 256]),
        long_bytes_per_peer: 4 << 20,
        long_bytes: 8 << 20,
        receive_short_messages: draw_choice(rng, [4, 64]),
        receive_long_bytes: draw_choice(rng, [4 << 20, 8 << 20]),
        flow_budget: draw_choice(rng, [2, 4, 100]),
        ..Limits::default()
    };
    EndpointPlan {
        engine_count: options.engines.map_or(engine_count, usize::from),
        device: draw_choice(rng, [Device::Ring, Device::Packet]),
        can_steer: rng.bool(),
        max_burst_bytes: draw_choice(rng, [65_535, 65_535, 1500]),
        defers_receipts: rng.u8(..4) > 0 && kinds.contains(&FaultKind::DeferredReceipts),
        limits: if rng.u8(..4) > 0 && kinds.contains(&FaultKind::SmallLimits) {
            small_limits
        } else {
            Limits::default()
        },
        is_fail_fast: false,
        advertised_address: None,
        subflow_count: None,
        clock_offset_ns: 0,
        fencing_token: None,
        filter: HostFilter::default(),
        ipsec_intervals: Vec::new(),
        runs_at_end: false,
        controls: Vec::new(),
        operations: Vec::new(),
    }
}
