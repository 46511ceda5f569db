//! Counters.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

/// Why a packet was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DropReason {
    /// The driver could not parse it.
    Malformed,
    /// The driver's receive queue for the host was full.
    RxQueueFull,
    /// It exceeds the MTU.
    Oversized,
    /// The NIC's transmit queue was full.
    TxQueueFull,
    /// The destination address is not reachable from the sender.
    NoRoute,
    /// The switch's dynamic threshold refused it.
    SwitchBufferFull,
    /// Random loss.
    Loss,
    /// A network partition.
    Partitioned,
    /// No NAT mapping or forwarded port matches, or no port is free.
    NatNoMapping,
    /// The load balancer has no backend or no entry for it.
    LoadBalancerNoMapping,
    /// It has an invalid combination of TCP flags.
    FirewallInvalidFlags,
    /// It has no entry and is not a SYN.
    FirewallNoEntry,
    /// Its flags are invalid in the connection's state.
    FirewallInvalidState,
    /// Its seq, ack or SACK is outside the window.
    FirewallOutOfWindow,
    /// It needs an entry and the table is full.
    FirewallTableFull,
    /// It is a SYN above the firewall's `max_syns_per_second`.
    FirewallSynLimit,
    /// It follows a hole and the in-order queue is full.
    FirewallQueueFull,
    /// It exceeds the firewall's `path_mtu`.
    FirewallPathMtu,
    /// It matches a blocking rule.
    FirewallRule,
}

impl DropReason {
    /// Returns whether the firewall made the drop.
    pub fn is_firewall(self) -> bool {
        self >= Self::FirewallInvalidFlags
    }
}

/// The drops of one reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DropCount {
    /// Packets dropped.
    pub packets: u64,
    /// Their transport payload.
    pub payload_bytes: u64,
}

/// The counters of a partition, or of several merged. Packets are counted after segmentation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Stats {
    /// Packets that the NICs accepted.
    pub sent_packets: u64,
    /// Their size with Ethernet overhead.
    pub sent_wire_bytes: u64,
    /// Packets delivered to hosts.
    pub delivered_packets: u64,
    /// Their size with Ethernet overhead.
    pub delivered_wire_bytes: u64,
    /// Packets that a switch marked with CE.
    pub ecn_marks: u64,
    /// The longest queue that a packet found at a switch port.
    pub peak_queue_bytes: u64,
    /// Entries in the firewall's table.
    pub firewall_entries: u64,
    /// The most entries that the firewall's table has held.
    pub firewall_peak_entries: u64,
    /// Drops. A reason without drops is absent.
    pub drops: BTreeMap<DropReason, DropCount>,
    /// The source and destination hosts of the payloads that have reached a link in `faults.spine_links`.
    #[serde(skip)]
    pub spine_link_pairs: BTreeSet<(u16, u16)>,
}

impl Stats {
    /// Adds another partition's counters.
    pub fn merge(&mut self, other: &Self) {
        self.sent_packets += other.sent_packets;
        self.sent_wire_bytes += other.sent_wire_bytes;
        self.delivered_packets += other.delivered_packets;
        self.delivered_wire_bytes += other.delivered_wire_bytes;
        self.ecn_marks += other.ecn_marks;
        self.peak_queue_bytes = self.peak_queue_bytes.max(other.peak_queue_bytes);
        self.firewall_entries += other.firewall_entries;
        self.firewall_peak_entries += other.firewall_peak_entries;
        self.spine_link_pairs.extend(&other.spine_link_pairs);
        for (&reason, count) in &other.drops {
            let total = self.drops.entry(reason).or_default();
            total.packets += count.packets;
            total.payload_bytes += count.payload_bytes;
        }
    }

    /// Counts one dropped packet.
    #[cold]
    pub fn count_drop(&mut self, reason: DropReason, payload_bytes: usize) {
        let count = self.drops.entry(reason).or_default();
        count.packets += 1;
        count.payload_bytes += payload_bytes as u64;
    }

    /// Returns the drops of one reason.
    pub fn get_drops(&self, reason: DropReason) -> DropCount {
        self.drops.get(&reason).copied().unwrap_or_default()
    }

    /// Returns the packets dropped for any reason.
    pub fn get_dropped_packets(&self) -> u64 {
        self.drops.values().map(|count| count.packets).sum()
    }

    /// Returns the payload bytes dropped for any reason.
    pub fn get_dropped_payload_bytes(&self) -> u64 {
        self.drops.values().map(|count| count.payload_bytes).sum()
    }

    /// Returns the packets that the firewall dropped.
    pub fn get_firewall_dropped_packets(&self) -> u64 {
        let drops = self.drops.iter().filter(|(reason, _)| reason.is_firewall());
        drops.map(|(_, count)| count.packets).sum()
    }
}
