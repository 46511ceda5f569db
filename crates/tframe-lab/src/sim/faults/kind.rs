//! The kinds of fault, and how a seed selects among them.

use clap::ValueEnum;
use fastrand::Rng;

use super::plan::draw_choice;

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
    /// Sends through a load balancer whose backends change, and may advertise its address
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
    /// Endpoints bind one private address, each behind its own NAT
    Containers,
    /// Endpoints have default names, on machines with one machine ID
    DefaultNames,
    /// A second process starts under the name of a running one
    NameCollision,
    /// A process stops or exits, and its name starts at another address and may stay there
    Failover,
    /// The two hosts that share a name have fencing tokens, in either order
    FencingTokens,
    /// A process exits, and one with another name takes its address
    Replacement,
    /// An endpoint advertises the address of another
    FalseAddress,
    /// A max_peers with no room to spare, and a flow_budget as low as 1
    SmallTables,
    /// A partition of 40 or 700 s, in which middleboxes and peers forget their state
    LongOutage,
    /// The firewall blocks new connections
    DialBlocking,
    /// A host is cut off behind a firewall that keeps half-open entries
    StaleHalfOpen,
    /// One of the first packets of one connection is lost
    HandshakeLoss,
    /// Pairs use several subflows whatever their load
    ExtraSubflows,
    /// An operator replaces every connection of an endpoint
    Reconnect,
    /// An IPsec policy ends an endpoint's flows, and keeps it on kernel TCP
    PolicyChange,
    /// Endpoints have several engines, between which their peers move whatever the load
    PeerMoves,
    /// Links have 100 Mb/s, and one is offered more, with mixed timeouts
    Overload,
    /// The firewall keeps its entries and admits no new one
    FullFirewall,
    /// A party on the path forges TCP fields, resets and acknowledgments, and answers to pings and probes
    Forgery,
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
                | Containers
                | DefaultNames
                | FalseAddress
                | HandshakeLoss
                | ExtraSubflows
                | Reconnect
                | PolicyChange
                | PeerMoves
        )
    }

    /// Returns whether the fault starts a process on the spare host.
    pub(super) fn uses_spare(self) -> bool {
        matches!(self, Self::Migration | Self::NameCollision | Self::Failover)
    }
}

/// Returns the kinds that concern established sessions, and those that concern identity,
/// addresses and reconnection. Extra subflows and the later kinds are drawn independently of both.
fn split_kinds() -> (&'static [FaultKind], &'static [FaultKind]) {
    FaultKind::value_variants()[..FaultKind::ExtraSubflows as usize]
        .split_at(FaultKind::Containers as usize)
}

/// Most seeds have few kinds, because many faults at once hide each other.
pub(super) fn draw_kinds(rng: &mut Rng, has_identity_faults: bool) -> Vec<FaultKind> {
    use FaultKind::*;
    let mut kinds = split_kinds().0.to_vec();
    rng.shuffle(&mut kinds);
    kinds.truncate(match has_identity_faults {
        true => draw_choice(rng, [0, 0, 0, 0, 1, 1, 1, 2, 2, 3, 4, 8]),
        false => draw_choice(rng, [0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 4, 6, 8, 12, 99]),
    });
    if !kinds.is_empty() && rng.u8(..5) == 0 {
        kinds.push(Restart);
    }
    if has_identity_faults {
        let mut added = split_kinds().1.to_vec();
        rng.shuffle(&mut added);
        kinds.extend(&added[..draw_choice(rng, [1, 1, 1, 1, 2, 2, 3, 6])]);
        // The first of each pair does most harm together with the second.
        for (kind, companion) in [
            (DefaultNames, Containers),
            (NameCollision, Containers),
            (NameCollision, SmallTables),
            (FencingTokens, Failover),
            (Failover, SmallTables),
            (Failover, Restart),
            (SmallTables, Replacement),
            (LongOutage, DialBlocking),
            (HandshakeLoss, Blocking),
        ] {
            if rng.bool() && kinds.contains(&kind) {
                kinds.push(companion);
            }
        }
    }
    kinds.sort();
    kinds.dedup();
    kinds
}

/// Returns about half of the operations, and of the conditions under which they have most to do.
pub(super) fn draw_operation_mix(rng: &mut Rng) -> Vec<FaultKind> {
    use FaultKind::*;
    let percentages = [
        (Reconnect, 70),
        (PeerMoves, 70),
        (PolicyChange, 40),
        (ForcedTcp, 30),
        (Shutdown, 30),
        (ExtraSubflows, 30),
        (ShortTimeouts, 25),
        (Overload, 25),
        (FirewallFlush, 25),
        (Loss, 20),
    ];
    let draw_kind = |(kind, percentage)| (rng.u8(..100) < percentage).then_some(kind);
    percentages.into_iter().filter_map(draw_kind).collect()
}
