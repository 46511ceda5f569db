//! The network of a fault schedule, and what the faults do to it.

use fastrand::Rng;
use tframe_fabric::{
    BlockAction, BlockRule, Change, Direction, FaultConfig, FirewallConfig, Match, Network,
    NetworkConfig, NormalizerConfig, PartitionRule, ReceiveOffload, Scope, SwitchKind,
};
use tframe_proto::Nanos;

use super::kind::FaultKind;
use super::plan::{Episode, draw_choice, draw_log_uniform};
use super::traffic::TrafficKind;

/// What an episode does to the network.
#[derive(Clone, Debug)]
pub(super) enum Effect {
    Partition(PartitionRule),
    Loss {
        before_firewall: f64,
        after_firewall: f64,
    },
    Duplication {
        probability: f64,
        delay_us: u64,
    },
    Reordering {
        probability: f64,
        delay_us: u64,
    },
    Corruption {
        payload: f64,
        header: f64,
    },
    Forgery(f64),
    Blocking(BlockRule),
    Normalizer(NormalizerConfig),
    PathMtu(usize),
    FullTable,
    InOrder {
        segments: usize,
    },
    /// Happens at the start of the episode and is not undone.
    Instant(Box<Change>),
}

impl Effect {
    /// Returns `None` for a fault that is not the network's.
    pub fn draw(rng: &mut Rng, kind: FaultKind, regular_count: usize) -> Option<Self> {
        let direction = draw_choice(
            rng,
            [Direction::Both, Direction::Inbound, Direction::Outbound],
        );
        let probability = draw_log_uniform(rng, 1, 400) as f64 / 1000.0;
        let (first, second) = draw_choice(
            rng,
            [
                (probability, 0.0),
                (0.0, probability),
                (probability, probability),
            ],
        );
        let delay_us = draw_log_uniform(rng, 1, 2_000_000);
        let host = rng.usize(..regular_count);
        Some(match kind {
            FaultKind::Partition | FaultKind::LongOutage => Self::Partition(PartitionRule {
                hosts: vec![host],
                peers: Vec::from_iter(rng.bool().then_some((host + 1) % regular_count)),
                direction,
                ..PartitionRule::default()
            }),
            FaultKind::Loss => Self::Loss {
                before_firewall: first,
                after_firewall: second,
            },
            FaultKind::Duplication => Self::Duplication {
                probability: probability * 2.5,
                delay_us,
            },
            FaultKind::Reordering => Self::Reordering {
                probability,
                delay_us,
            },
            FaultKind::Corruption => Self::Corruption {
                payload: first / 4.0,
                header: second / 4.0,
            },
            FaultKind::Forgery => Self::Forgery(probability * 2.5),
            FaultKind::Blocking => Self::Blocking(BlockRule {
                matches: draw_choice(rng, [Match::Framed, Match::Framed, Match::Tagged]),
                direction,
                action: draw_choice(
                    rng,
                    [BlockAction::Drop, BlockAction::Drop, BlockAction::Reset],
                ),
            }),
            FaultKind::DialBlocking => Self::Blocking(BlockRule {
                matches: Match::Syn,
                direction,
                action: draw_choice(rng, [BlockAction::Drop, BlockAction::Reset]),
            }),
            // The firewall sees SYNs and no answers: all are lost after it, or one host's before it.
            FaultKind::StaleHalfOpen if rng.bool() => Self::Loss {
                before_firewall: 0.0,
                after_firewall: 1.0,
            },
            FaultKind::StaleHalfOpen => Self::Partition(PartitionRule {
                hosts: vec![host],
                direction: Direction::Outbound,
                ..PartitionRule::default()
            }),
            FaultKind::Normalizer => Self::Normalizer(NormalizerConfig {
                strip_options: rng.u8(..3) == 0,
                mss_clamp: draw_choice(rng, [None, None, Some(1380), Some(536)]),
                strip_window_scale: rng.u8(..3) == 0,
                rewrite_window: draw_choice(rng, [None, None, Some(16_384), Some(32_768)]),
                resegment_bytes: draw_choice(rng, [None, None, None, Some(500)]),
            }),
            FaultKind::PathMtu => Self::PathMtu(draw_choice(rng, [1400, 1280, 576])),
            FaultKind::InOrder => Self::InOrder {
                segments: draw_choice(rng, [3, 64]),
            },
            FaultKind::FullFirewall => Self::FullTable,
            FaultKind::FirewallFlush => Self::Instant(Change::FlushFirewall.into()),
            FaultKind::NatRebinding => Self::Instant(Change::RebindNat.into()),
            FaultKind::LoadBalancer => Self::Instant(Change::Backends(vec![host.max(1)]).into()),
            _ => return None,
        })
    }

    fn apply(&self, faults: &mut FaultConfig, firewall: &mut FirewallConfig) {
        match self.clone() {
            Self::Partition(rule) => faults.partitions.push(rule),
            Self::Loss {
                before_firewall,
                after_firewall,
            } => (faults.loss, faults.downlink_loss) = (before_firewall, after_firewall),
            Self::Duplication {
                probability,
                delay_us,
            } => (faults.duplication, faults.duplicate_delay_us) = (probability, delay_us),
            Self::Reordering {
                probability,
                delay_us,
            } => (faults.reordering, faults.reorder_delay_us) = (probability, delay_us),
            Self::Corruption { payload, header } => {
                (faults.corruption, faults.header_corruption) = (payload, header)
            }
            Self::Forgery(probability) => faults.forgery = probability,
            Self::Blocking(rule) => firewall.rules.push(rule),
            Self::Normalizer(normalizer) => firewall.normalizer = normalizer,
            Self::PathMtu(mtu) => firewall.path_mtu = Some(mtu),
            Self::InOrder { segments } => firewall.in_order_queue_segments = segments,
            Self::FullTable => firewall.max_entries = 1,
            Self::Instant(_) => {}
        }
    }
}

/// Host 0 is the load balancer's only client, and the other regular hosts are its backends.
pub(super) fn draw_network(
    rng: &mut Rng,
    kinds: &[FaultKind],
    traffic: Option<TrafficKind>,
    regular_count: usize,
) -> Network {
    let mut config = NetworkConfig {
        link_gbps: draw_choice(rng, [1.0, 10.0, 25.0, 100.0]),
        link_delay_ns: draw_choice(rng, [250, 250, 250, 20_000, 500_000]),
        mtu: draw_choice(rng, [1500, 1500, 1500, 9000]),
        rack_size: regular_count + 1,
        inside_hosts: Some(rng.usize(1..regular_count)),
        ..NetworkConfig::default()
    };
    config.switch.kind = draw_choice(rng, [SwitchKind::Fifo, SwitchKind::Priority]);
    config.firewall.scope = draw_choice(rng, [Scope::Boundary, Scope::All]);
    config.firewall.keep_half_open = kinds.contains(&FaultKind::StaleHalfOpen);
    config.nat.preserve_ports = rng.bool();
    config.nic.receive_offload = draw_choice(rng, [ReceiveOffload::Gro, ReceiveOffload::Off]);
    config.load_balancer.backends = (1..regular_count).collect();
    if kinds.contains(&FaultKind::Lro) {
        config.nic.receive_offload = ReceiveOffload::Lro;
    }
    if kinds.contains(&FaultKind::Overload) {
        config.link_gbps = 0.1;
    }
    if kinds.contains(&FaultKind::SmallLimits) {
        config.switch.buffer_bytes = 100_000;
    }
    if let Some(traffic) = traffic {
        traffic.configure_network(&mut config, rng);
    }
    Network::new(config, regular_count + 1).expect("the drawn values are in range")
}

/// Returns the network's settings at the start and the end of each episode.
pub(super) fn list_changes(config: &NetworkConfig, episodes: &[Episode]) -> Vec<(Nanos, Change)> {
    let mut changes = Vec::new();
    for episode in episodes {
        match &episode.effect {
            None => {}
            Some(Effect::Instant(change)) => {
                changes.push((episode.interval.start, *change.clone()))
            }
            Some(_) => {
                for time in [episode.interval.start, episode.interval.end] {
                    let (mut faults, mut firewall) =
                        (config.faults.clone(), config.firewall.clone());
                    let active = episodes
                        .iter()
                        .filter(|other| other.interval.contains(&time));
                    for effect in active.flat_map(|other| &other.effect) {
                        effect.apply(&mut faults, &mut firewall);
                    }
                    changes.extend([
                        (time, Change::Faults(faults)),
                        (time, Change::Firewall(firewall)),
                    ]);
                }
            }
        }
    }
    changes
}
