//! Finds the IPsec policies that match a packet, with one hash look-up per combination of masks.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;

use ipnet::IpNet;

use super::{AddressSelector, Policy};

/// The kernel's index of a policy.
type PolicyId = [u8; 4];
/// The prefix length and the port mask of a selector.
type Mask = (u8, u16);

#[derive(Default)]
pub(super) struct PolicyIndex {
    policies: BTreeMap<PolicyId, Policy>,
    /// The number of policies with each pair of source and destination masks.
    mask_counts: BTreeMap<[Mask; 2], usize>,
    /// By the masked source and destination.
    ids: HashMap<[Option<AddressSelector>; 2], BTreeSet<PolicyId>>,
}

/// Returns `None` if the prefix is longer than `address`.
fn apply_mask(address: SocketAddr, (prefix_length, port_mask): Mask) -> Option<AddressSelector> {
    Some(AddressSelector {
        subnet: IpNet::new(address.ip(), prefix_length).ok()?.trunc(),
        port: address.port() & port_mask,
        port_mask,
    })
}

fn compute_keys(policy: &Policy) -> ([Mask; 2], [Option<AddressSelector>; 2]) {
    let get_mask = |selector: AddressSelector| (selector.subnet.prefix_len(), selector.port_mask);
    let normalize = |selector: AddressSelector| {
        apply_mask(
            (selector.subnet.addr(), selector.port).into(),
            get_mask(selector),
        )
    };
    let selectors = [policy.source, policy.destination];
    (selectors.map(get_mask), selectors.map(normalize))
}

impl PolicyIndex {
    pub(super) fn len(&self) -> usize {
        self.policies.len()
    }

    /// Returns whether a policy protects or blocks its packets.
    pub(super) fn has_restriction(&self) -> bool {
        self.policies.values().any(|policy| !policy.is_bypass)
    }

    /// No other policy may have `id`.
    pub(super) fn insert(&mut self, id: PolicyId, policy: Policy) {
        let (masks, selectors) = compute_keys(&policy);
        *self.mask_counts.entry(masks).or_default() += 1;
        self.ids.entry(selectors).or_default().insert(id);
        self.policies.insert(id, policy);
    }

    pub(super) fn remove(&mut self, id: PolicyId) -> Option<()> {
        let (masks, selectors) = compute_keys(&self.policies.remove(&id)?);
        let (count, ids) = (
            self.mask_counts.get_mut(&masks)?,
            self.ids.get_mut(&selectors)?,
        );
        *count -= 1;
        ids.remove(&id);
        if *count == 0 {
            self.mask_counts.remove(&masks);
        }
        if ids.is_empty() {
            self.ids.remove(&selectors);
        }
        Some(())
    }

    pub(super) fn remove_type(&mut self, policy_type: u8) {
        for (id, policy) in std::mem::take(self).policies {
            if policy.policy_type != policy_type {
                self.insert(id, policy);
            }
        }
    }

    pub(super) fn list_matches(
        &self,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> impl Iterator<Item = &Policy> {
        (self.mask_counts.keys())
            .filter_map(move |masks| {
                self.ids.get(&[
                    apply_mask(source, masks[0]),
                    apply_mask(destination, masks[1]),
                ])
            })
            .flatten()
            .map(|id| &self.policies[id])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_address(number: u32) -> SocketAddr {
        (
            [10, 0, number as u8 % 3, number as u8 % 5],
            number as u16 % 7,
        )
            .into()
    }

    fn build_selector(number: u32) -> AddressSelector {
        let (address, variant) = (build_address(number), number as usize / 105);
        AddressSelector {
            subnet: IpNet::new(address.ip(), [0, 24, 32][variant % 3]).unwrap(),
            port: address.port(),
            port_mask: [0, u16::MAX][variant % 2],
        }
    }

    #[test]
    fn few_look_ups_find_the_policies_that_a_scan_finds() {
        let mut index = PolicyIndex::default();
        for number in 0..8000_u32 {
            let policy = Policy {
                source: build_selector(number),
                destination: build_selector(number / 11),
                direction: 0,
                policy_type: u8::from(number % 13 == 0),
                priority: number,
                is_bypass: false,
            };
            index.insert(number.to_be_bytes(), policy);
        }
        index.remove_type(1);
        for number in (0..8000_u32).step_by(4) {
            index.remove(number.to_be_bytes());
        }
        assert_eq!(index.mask_counts.len(), 36);
        let contains = |selector: AddressSelector, address: SocketAddr| {
            selector.subnet.contains(&address.ip())
                && (address.port() ^ selector.port) & selector.port_mask == 0
        };
        for [source, destination] in (0..105).map(|number| [number, number / 2].map(build_address))
        {
            let expected = index.policies.values().filter(|policy| {
                contains(policy.source, source) && contains(policy.destination, destination)
            });
            let matches = index.list_matches(source, destination);
            let actual = BTreeSet::from_iter(matches.map(|policy| policy.priority));
            assert!(!actual.is_empty());
            assert_eq!(actual, expected.map(|policy| policy.priority).collect());
        }
        for number in 0..8000_u32 {
            index.remove(number.to_be_bytes());
        }
        assert!(index.mask_counts.is_empty() && index.ids.is_empty());
    }
}
