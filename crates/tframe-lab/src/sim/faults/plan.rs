//! The schedule that a seed stands for.

use std::ops::Range;

use clap::ValueEnum;
use fastrand::Rng;
use tframe_fabric::{Change, Network};
use tframe_proto::{Limits, Nanos};

use super::FaultOptions;
use super::network::{self, Effect};
use super::workload::{self, Operation, PlannedMessage};
use crate::sim::endpoint::Control;
use crate::sim::{Device, MILLISECOND, SECOND};
use crate::workload::derive_seed;

/// Faults start here, shortly before the first incarnations are ready.
pub(super) const FAULT_START: Nanos = 300 * MILLISECOND;

/// A kind of fault, or a setting that stresses the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    /// Exit or power loss, and a restart on the same address
    Restart,
    /// A draining shutdown, and a restart
    Shutdown,
    /// A process stops and resumes
    Pause,
    /// A process stops, its name starts at another address, and the process resumes
    Migration,
    /// A one-way or two-way partition
    Partition,
    /// Loss before or after the firewall
    Loss,
    /// Duplicates, up to seconds late
    Duplication,
    /// Packets delayed by microseconds or by up to seconds
    Reordering,
    /// Inverted payload or header bits under a valid TCP checksum
    Corruption,
    /// The firewall drops or resets framed or tagged segments, once or repeatedly
    Blocking,
    /// Stripped options, a clamped MSS, a rewritten window or resegmentation
    Normalizer,
    /// A path MTU below the negotiated segment size
    PathMtu,
    /// The firewall holds segments that follow a hole
    InOrder,
    /// The firewall forgets its entries
    FirewallFlush,
    /// Every NIC merges segments with different tags
    Lro,
    /// The NAT forgets its mappings
    NatRebinding,
    /// Sends through a load balancer whose backends change
    LoadBalancer,
    /// Senders cancel messages
    Cancellation,
    /// Timeouts from 1 µs to 500 ms
    ShortTimeouts,
    /// An operator forces kernel TCP
    ForcedTcp,
    /// Applications defer receipts and requeue messages
    DeferredReceipts,
    /// An application stops reading
    SlowReader,
    /// Tiny queues, flow budget and switch buffer
    SmallLimits,
    /// In one schedule of eight, enough traffic to make peers move between engines
    HeavyLoad,
}

impl FaultKind {
    /// Returns whether the fault concerns only the way that packets take, so that it may delay a
    /// message but never fail one.
    pub(super) fn is_survivable(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            Duplication
                | Blocking
                | Normalizer
                | PathMtu
                | InOrder
                | FirewallFlush
                | Lro
                | NatRebinding
                | ForcedTcp
        )
    }
}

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
    pub controls: Vec<(Nanos, Control)>,
    /// Sorted by time.
    pub operations: Vec<(Nanos, Operation)>,
}

pub(super) struct Plan {
    pub seed: u64,
    pub kinds: Vec<FaultKind>,
    pub network: Network,
    /// One per host. The last runs only in a migration, under the name of the first.
    pub endpoints: Vec<EndpointPlan>,
    pub episodes: Vec<Episode>,
    pub changes: Vec<(Nanos, Change)>,
    /// Indexed by identifier.
    pub messages: Vec<PlannedMessage>,
    /// Every fault has ended by this time.
    pub heal_time: Nanos,
    pub last_probe_time: Nanos,
}

/// Draws from `low..high` so that every order of magnitude is equally likely.
pub(super) fn draw_log_uniform(rng: &mut Rng, low: u64, high: u64) -> u64 {
    (low as f64 * (high as f64 / low as f64).powf(rng.f64())) as u64
}

pub(super) fn draw_choice<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}

/// Most seeds have few kinds, because many faults at once hide each other.
fn draw_kinds(rng: &mut Rng) -> Vec<FaultKind> {
    let mut kinds = FaultKind::value_variants().to_vec();
    rng.shuffle(&mut kinds);
    kinds.truncate(draw_choice(
        rng,
        [0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 4, 6, 8, 12, 99],
    ));
    if !kinds.is_empty() && rng.u8(..5) == 0 {
        kinds.push(FaultKind::Restart);
    }
    kinds.sort();
    kinds.dedup();
    kinds
}

impl Plan {
    pub fn generate(seed: u64, options: &FaultOptions) -> Self {
        let mut rng = Rng::with_seed(derive_seed(seed, 0));
        let all_kinds = draw_kinds(&mut rng);
        let mut kinds = all_kinds.clone();
        kinds.retain(|kind| !options.without.contains(kind));
        let regular_count = rng.usize(2..=4);
        let heal_time = FAULT_START + rng.u64(300..3000) * MILLISECOND;
        let mut episodes: Vec<_> = (all_kinds.iter())
            .flat_map(|&kind| draw_episodes(&mut rng, kind, regular_count, heal_time))
            .collect();
        episodes.sort_by_key(|episode| episode.interval.start);
        let boundaries: Vec<_> = (episodes.iter())
            .flat_map(|episode| [episode.interval.start, episode.interval.end])
            .collect();
        episodes.retain(|episode| kinds.contains(&episode.kind));

        let network = network::draw_network(&mut rng, &kinds, regular_count);
        let mut plan = Self {
            seed,
            endpoints: (0..=regular_count)
                .map(|_| draw_endpoint(&mut rng.fork(), &kinds, options))
                .collect(),
            changes: network::list_changes(network.get_config(), &episodes),
            kinds,
            network,
            episodes,
            messages: Vec::new(),
            heal_time,
            last_probe_time: 0,
        };
        plan.add_process_faults(&mut rng.fork());
        workload::add_messages(&mut plan, &mut rng, boundaries);
        for endpoint in &mut plan.endpoints {
            endpoint.operations.sort_by_key(|operation| operation.0);
        }
        plan
    }

    /// Returns the number of endpoints that have a name of their own.
    pub fn get_regular_count(&self) -> usize {
        self.endpoints.len() - 1
    }

    pub fn get_name(&self, endpoint: usize) -> String {
        (endpoint % self.get_regular_count()).to_string()
    }

    pub fn has_fault(&self, kind: FaultKind) -> bool {
        self.kinds.contains(&kind)
    }

    /// Turns episodes into controls and operations. One that finds its process down or paused is skipped.
    fn add_process_faults(&mut self, rng: &mut Rng) {
        let spare = self.get_regular_count();
        let mut incarnation_count = 0;
        // The low bits tell a reader of the log the order. The protocol must not depend on it.
        let mut create_start = |rng: &mut Rng| {
            incarnation_count += 1;
            Control::Start(rng.u64(..1 << 40) * 1000 + incarnation_count)
        };
        let mut free_times = vec![0; spare + 1];
        for endpoint in &mut self.endpoints[..spare] {
            endpoint
                .controls
                .push((rng.u64(..20 * MILLISECOND), create_start(rng)));
        }
        for episode in &self.episodes {
            let rng = &mut Rng::with_seed(episode.seed);
            let Range { start, end } = episode.interval;
            let EndpointPlan {
                controls,
                operations,
                ..
            } = &mut self.endpoints[episode.endpoint];
            let is_free = free_times[episode.endpoint] < start;
            match episode.kind {
                FaultKind::Restart if is_free => {
                    let exit = draw_choice(rng, [Control::Kill, Control::PowerOff]);
                    controls.extend([(start, exit), (end, create_start(rng))]);
                }
                FaultKind::Shutdown if is_free => {
                    let deadline = rng.u64(start..=end);
                    operations.push((start, Operation::ShutDown { deadline }));
                    controls.extend([(end, Control::Kill), (end, create_start(rng))]);
                }
                FaultKind::Pause if is_free => {
                    controls.extend([(start, Control::Pause), (end, Control::Resume)])
                }
                FaultKind::Migration if is_free => {
                    let heal_time = self.heal_time;
                    controls.extend([
                        (start, Control::Pause),
                        (end, Control::Resume),
                        (heal_time, Control::Kill),
                        (heal_time, create_start(rng)),
                    ]);
                    self.endpoints[spare].controls =
                        vec![(start, create_start(rng)), (heal_time, Control::Kill)];
                    free_times[episode.endpoint] = heal_time;
                    continue;
                }
                FaultKind::SlowReader => {
                    operations.extend([
                        (start, Operation::SetReading(false)),
                        (end, Operation::SetReading(true)),
                    ]);
                    continue;
                }
                FaultKind::ForcedTcp => {
                    let peer = Some(rng.usize(..spare)).filter(|&peer| peer != episode.endpoint);
                    operations.extend(
                        [(start, true), (end, false)]
                            .map(|(time, forced)| (time, Operation::ForceTcp { peer, forced })),
                    );
                    continue;
                }
                _ => continue,
            }
            free_times[episode.endpoint] = end;
        }
    }

    pub fn describe_setup(&self) -> Vec<String> {
        let config = self.network.get_config();
        let mut lines = vec![
            format!(
                "seed {}: {:?}; faults end at {} ms",
                self.seed,
                self.kinds,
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
                "host {index}: name {}, {} engines, {:?}, steering {}, bursts of {}, deferred receipts {}, {:?}",
                self.get_name(index),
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

fn draw_episodes(
    rng: &mut Rng,
    kind: FaultKind,
    regular_count: usize,
    heal_time: Nanos,
) -> Vec<Episode> {
    let count = match kind {
        FaultKind::Migration | FaultKind::Lro => 1,
        _ => draw_choice(rng, [1, 1, 1, 2, 3, 8]),
    };
    let draw_episode = |_| {
        let start = match rng.u8(..5) {
            0 => FAULT_START,
            _ => rng.u64(FAULT_START..heal_time),
        };
        let duration = match rng.bool() {
            true => draw_log_uniform(rng, 10_000, SECOND),
            false => rng.u64(100 * MILLISECOND..4 * SECOND / count),
        };
        Episode {
            interval: start..heal_time.min(start + duration),
            kind,
            endpoint: match kind {
                FaultKind::Migration => 0,
                _ => rng.usize(..regular_count),
            },
            seed: rng.u64(..),
            effect: Effect::draw(rng, kind, regular_count),
        }
    };
    (0..count).map(draw_episode).collect()
}

fn draw_endpoint(rng: &mut Rng, kinds: &[FaultKind], options: &FaultOptions) -> EndpointPlan {
    let engine_count = draw_choice(rng, [1, 1, 1, 2, 3, 4]);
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
        controls: Vec::new(),
        operations: Vec::new(),
    }
}
