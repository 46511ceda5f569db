//! The traffic patterns, and the faults and the network of each.

use clap::ValueEnum;
use fastrand::Rng;
use tframe_fabric::{BlockAction, BlockRule, Direction, Match, NetworkConfig};
use tframe_proto::Nanos;

use super::CONNECTED_TIME;
use crate::sim::faults::kind::FaultKind;
use crate::sim::faults::network::Effect;
use crate::sim::faults::plan::{Episode, draw_choice, draw_log_uniform, insert_time};
use crate::sim::{MILLISECOND, SECOND};

/// A pattern of traffic. It meets only faults under which its messages must succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum TrafficKind {
    /// One client sends seconds apart, with short timeouts or fail-fast
    SparseSends,
    /// Messages and slow calls have timeouts that outlast outages of up to 700 s
    LongTimeouts,
    /// Applications dequeue a few events at intervals of up to 900 ms
    PeriodicReaders,
    /// A client cancels up to 70,000 calls while another stays open
    ManyCancellations,
    /// Servers send by name to a silent client behind NAT without a forwarded port
    NatClient,
    /// The same behind a firewall that drops or resets SYNs to the client, which may wait for its next keepalive
    FirewalledClient,
    /// The same without that allowance
    FirewalledClientStrict,
    /// The firewall admits no entry, and responders send by name
    FullTable,
    /// The same, and responders send by address
    FullTableByAddress,
    /// All pairs exchange messages, some fail-fast, with a flow_budget of 1 or 2 and no fault
    FlowChurn,
}

impl TrafficKind {
    pub(in crate::sim::faults) fn has_undialable_client(self) -> bool {
        matches!(
            self,
            Self::NatClient | Self::FirewalledClient | Self::FirewalledClientStrict
        )
    }

    pub(in crate::sim::faults) fn draw_faults(self, rng: &mut Rng) -> Vec<FaultKind> {
        use FaultKind::*;
        let further_kinds: &[FaultKind] = match self {
            Self::SparseSends => &[Blocking, Restart, Shutdown, Failover, PathMtu, Normalizer],
            Self::LongTimeouts => &[
                Partition,
                StaleHalfOpen,
                ExtraSubflows,
                PeerMoves,
                SlowReader,
                DeferredReceipts,
                Loss,
            ],
            Self::PeriodicReaders => &[ExtraSubflows, PeerMoves],
            Self::ManyCancellations => &[ExtraSubflows, PeerMoves, Loss],
            Self::NatClient | Self::FirewalledClient | Self::FirewalledClientStrict => {
                &[Restart, Shutdown, ExtraSubflows]
            }
            Self::FullTable | Self::FullTableByAddress => return vec![FullFirewall],
            Self::FlowChurn => return Vec::new(),
        };
        let mut kinds = vec![
            Partition,
            Pause,
            Blocking,
            FirewallFlush,
            NatRebinding,
            ForcedTcp,
            DefaultNames,
            Reconnect,
        ];
        kinds.extend(further_kinds);
        rng.shuffle(&mut kinds);
        kinds.truncate(draw_choice(rng, [0, 1, 1, 1, 2, 2, 3, 4]));
        kinds.sort();
        kinds.dedup();
        kinds
    }

    /// Delays the faults until the pairs have connected, and lengthens one. Returns the added time.
    pub(in crate::sim::faults) fn adjust_episodes(
        self,
        episodes: &mut [Episode],
        rng: &mut Rng,
    ) -> Nanos {
        for episode in &mut *episodes {
            episode.interval.start += CONNECTED_TIME;
            episode.interval.end += CONNECTED_TIME;
            // A new process would not know its servers.
            if self.has_undialable_client()
                && matches!(episode.kind, FaultKind::Restart | FaultKind::Shutdown)
            {
                episode.endpoint = episode.endpoint.max(1);
            }
        }
        let extension_ns = match self {
            Self::LongTimeouts | Self::NatClient if rng.u8(..32) == 0 => 700 * SECOND,
            _ => draw_log_uniform(rng, 500 * MILLISECOND, 45 * SECOND),
        };
        let lasting = (episodes.iter())
            .filter(|episode| !matches!(episode.effect, Some(Effect::Instant(_))))
            .map(|episode| episode.interval.start);
        let Some(start) = rng.choice(Vec::from_iter(lasting)) else {
            return CONNECTED_TIME;
        };
        insert_time(episodes, start, extension_ns);
        CONNECTED_TIME + extension_ns
    }

    pub(in crate::sim::faults) fn configure_network(
        self,
        config: &mut NetworkConfig,
        rng: &mut Rng,
    ) {
        if self.has_undialable_client() {
            config.inside_hosts = Some(1);
            config.firewall.scope = tframe_fabric::Scope::Boundary;
        }
        if matches!(self, Self::FirewalledClient | Self::FirewalledClientStrict) {
            config.nat.enabled = false;
            config.firewall.rules.push(BlockRule {
                matches: Match::Syn,
                direction: Direction::Inbound,
                action: draw_choice(rng, [BlockAction::Drop, BlockAction::Reset]),
            });
        }
    }
}
