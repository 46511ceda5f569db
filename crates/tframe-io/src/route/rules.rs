//! A summary of the kernel's routing rules: what, other than addresses, can change a packet's route.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::io;
use std::net::IpAddr;

use netlink_packet_route::rule::{RuleAttribute, RuleMessage};
use netlink_packet_route::{IpProtocol, RouteNetlinkMessage};
use rustc_hash::FxBuildHasher;

use crate::netlink::{self, Netlink};

/// An engine makes one query for each class, and the kernel scans the rules for each query. The owner
/// of a network namespace controls both numbers.
const MAX_CLASSES: usize = 64;
const MAX_SCANNED_RULES: usize = 32_768;
const MAX_TESTS: usize = u128::BITS as usize;
/// The bits of the traffic class that a rule on `tos` compares on IPv4, and those of the DSCP.
const TRAFFIC_CLASS_MASKS: [u8; 2] = [0x1c, 0xfc];

/// What the host's firewall can set in a connection's packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Labels {
    pub(super) mark: u32,
    pub(super) traffic_class: u8,
}

impl Labels {
    const BITS: u32 = u32::BITS + u8::BITS;

    fn to_bits(self) -> u64 {
        u64::from(self.mark) << u8::BITS | u64::from(self.traffic_class)
    }

    fn from_bits(bits: u64) -> Self {
        Self {
            mark: (bits >> u8::BITS) as u32,
            traffic_class: bits as u8,
        }
    }
}

/// A value, and the mask under which a rule compares it.
type Test = [Labels; 2];

/// The rules of one address family.
#[derive(Default)]
pub(super) struct Rules {
    /// One member of each class of labels that all rules treat alike. Empty if there are too many to
    /// query, or if the rules are unknown.
    pub(super) classes: Vec<Labels>,
    /// Changes with the meaning of `classes`.
    pub(super) digest: u64,
    pub(super) has_users: bool,
    /// Whether a rule precedes the local table, and so can deny incoming packets.
    pub(super) has_input_rules: bool,
    has_ports: bool,
    protocols: Vec<IpProtocol>,
}

impl Rules {
    /// Reads the rules for the family of `address`. This can wait for the kernel's RTNL lock.
    /// Each of `route_tos_values` counts as a rule on that value.
    pub(super) fn dump(
        netlink: &Netlink,
        address: IpAddr,
        route_tos_values: &BTreeSet<u8>,
    ) -> io::Result<Self> {
        let mut request = RuleMessage::default();
        request.header.family = netlink::get_family(address);
        let (mut rules, mut tests) = (Self::default(), BTreeSet::new());
        for &tos in route_tos_values {
            tests.extend(build_tos_tests(Test::default(), tos));
        }
        let (mut rule_count, mut has_flow_labels) = (0, false);
        netlink.visit_dump(RouteNetlinkMessage::GetRule(request), |message| {
            let RouteNetlinkMessage::NewRule(rule) = message else {
                return;
            };
            rules.has_input_rules |= rule_count == 0 && !is_local_lookup(&rule);
            rule_count += 1;
            // The kernel omits a mark of 0.
            let [mut value, mut mask] = Test::default();
            for attribute in rule.attributes {
                match attribute {
                    RuleAttribute::FwMark(mark) => value.mark = mark,
                    RuleAttribute::FwMask(bits) => mask.mark = bits,
                    RuleAttribute::Dscp(dscp) => {
                        (value.traffic_class, mask.traffic_class) = (dscp << 2, 0xfc)
                    }
                    RuleAttribute::DscpMask(bits) => mask.traffic_class = bits << 2,
                    RuleAttribute::FlowLabelMask(_) => has_flow_labels = true,
                    RuleAttribute::UidRange(_) => rules.has_users = true,
                    RuleAttribute::IpProtocol(protocol) if !rules.protocols.contains(&protocol) => {
                        rules.protocols.push(protocol)
                    }
                    RuleAttribute::SourcePortRange(_) | RuleAttribute::DestinationPortRange(_) => {
                        rules.has_ports = true
                    }
                    _ => {}
                }
            }
            if tests.len() > MAX_TESTS {
                return;
            }
            match rule.header.tos {
                0 => tests.extend([[value, mask]]),
                tos => tests.extend(build_tos_tests([value, mask], tos)),
            }
        })?;
        // The kernel chooses each connection's flow label at random.
        rules.classes = list_classes(&tests)
            .filter(|classes| {
                (classes.len() - 1) * rule_count <= MAX_SCANNED_RULES && !has_flow_labels
            })
            .unwrap_or_default();
        rules.digest = FxBuildHasher.hash_one(&tests);
        Ok(rules)
    }

    /// Returns whether a rule tests labels or users, or applies to incoming packets.
    pub(super) fn has_conditions(&self) -> bool {
        self.classes.len() != 1 || self.has_users || self.has_input_rules
    }

    /// Returns whether a rule can give a raw socket's packet another route than a connection's.
    pub(super) fn has_transport_conditions(&self) -> bool {
        self.has_ports || !self.protocols.is_empty()
    }

    /// A query cannot state the protocol of a raw socket. Returns one that every rule treats like it.
    pub(super) fn find_raw_equivalent(&self, address: IpAddr) -> Option<IpProtocol> {
        let icmp = match address {
            IpAddr::V4(_) => libc::IPPROTO_ICMP,
            IpAddr::V6(_) => libc::IPPROTO_ICMPV6,
        };
        let is_unused = |protocol: &i32| !self.protocols.contains(&(*protocol as u8).into());
        [libc::IPPROTO_TCP, libc::IPPROTO_UDP, icmp]
            .into_iter()
            .find(is_unused)
            .filter(|_| is_unused(&libc::IPPROTO_RAW))
            .map(|protocol| (protocol as u8).into())
    }
}

/// Returns the `tos` values of the routes for the family of `address`.
pub(super) fn dump_route_tos_values(
    netlink: &Netlink,
    address: IpAddr,
) -> io::Result<BTreeSet<u8>> {
    let mut values = BTreeSet::new();
    if address.is_ipv4() {
        netlink.visit_tos_routes(|message| {
            if let RouteNetlinkMessage::NewRoute(route) = message {
                values.insert(route.header.tos);
            }
        })?;
    }
    Ok(values)
}

/// Adds a comparison with `tos` to a test, under each mask that the kernel may use.
fn build_tos_tests([mut value, mask]: Test, tos: u8) -> [Test; 2] {
    value.traffic_class = tos;
    TRAFFIC_CLASS_MASKS.map(|traffic_class| {
        [
            value,
            Labels {
                traffic_class,
                ..mask
            },
        ]
    })
}

/// Returns whether `rule` sends every packet to the local table, as the kernel's first rule does.
fn is_local_lookup(rule: &RuleMessage) -> bool {
    let is_unconditional = rule.attributes.iter().all(|attribute| {
        matches!(
            attribute,
            RuleAttribute::Table(_)
                | RuleAttribute::Priority(_)
                | RuleAttribute::Protocol(_)
                | RuleAttribute::SuppressPrefixLen(u32::MAX)
        )
    });
    let header = &rule.header;
    is_unconditional
        && (header.table, header.tos) == (libc::RT_TABLE_LOCAL, 0)
        && header.flags.is_empty()
}

/// Returns labels for each possible combination of results of `tests`, among them the default labels.
/// Returns `None` above `MAX_TESTS` tests or `MAX_CLASSES` combinations.
fn list_classes(tests: &BTreeSet<Test>) -> Option<Vec<Labels>> {
    if tests.len() > MAX_TESTS {
        return None;
    }
    // The lowest label bits, by the set of tests that have failed on the bits so far.
    let mut classes = BTreeMap::from([(0_u128, 0_u64)]);
    for bit in (0..Labels::BITS).map(|index| 1 << index) {
        let mut refined = BTreeMap::new();
        for choice in [0, bit] {
            let new_failures = (tests.iter().enumerate())
                .filter(|(_, [value, mask])| (value.to_bits() ^ choice) & mask.to_bits() & bit != 0)
                .fold(0, |set, (index, _)| set | 1 << index);
            for (failures, bits) in &classes {
                let lowest = refined.entry(failures | new_failures).or_insert(u64::MAX);
                *lowest = (bits | choice).min(*lowest);
            }
        }
        if refined.len() > MAX_CLASSES {
            return None;
        }
        classes = refined;
    }
    Some(classes.into_values().map(Labels::from_bits).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_marks(tests: impl IntoIterator<Item = [u32; 2]>) -> Option<BTreeSet<u32>> {
        let create_labels = |mark| Labels {
            mark,
            traffic_class: 0,
        };
        let tests = tests.into_iter().map(|test| test.map(create_labels));
        let classes = list_classes(&tests.collect())?;
        Some(classes.iter().map(|labels| labels.mark).collect())
    }

    #[test]
    fn every_combination_of_results_has_one_class() {
        assert_eq!(list_marks([[0, 0]]), Some([0].into()));
        assert_eq!(list_marks([[5, !0], [6, !0]]), Some([0, 5, 6].into()));
        assert_eq!(list_marks([[0, 4], [1, 1]]), Some([0, 1, 4, 5].into()));
        assert_eq!(list_marks([[0, !0], [1, !0]]), Some([0, 1, 2].into()));
    }

    #[test]
    fn too_many_classes_are_not_listed() {
        assert_eq!(
            list_marks((1..64).map(|mark| [mark, !0])).unwrap().len(),
            64
        );
        assert_eq!(list_marks((0..7).map(|bit| [1 << bit; 2])), None);
        assert_eq!(list_marks((1..200).map(|mark| [mark, !0])), None);
    }
}
