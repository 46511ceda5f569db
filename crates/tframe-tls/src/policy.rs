//! When TLS is required, and which principal may have which name and address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::principal::{INSTANCE_SEPARATOR, Principal};

/// How an endpoint with credentials treats a peer that has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// It refuses the peer.
    #[default]
    Required,
    /// It uses plaintext, for the duration of a rollout. Between two such endpoints, a party on the
    /// path can hide the credentials of both.
    Permissive,
}

/// What authenticated peers may do. By default, every principal under the trust roots may connect,
/// use its own names, and answer at any address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// If present, only these principals may connect.
    pub allowed_principals: Option<BTreeSet<Principal>>,
    /// The only principal that may use the names with each prefix. The longest prefix counts.
    pub name_owners: BTreeMap<String, Principal>,
    /// The only principals that may answer at the addresses in each subnet. The longest prefix counts.
    pub expected_principals: BTreeMap<IpNet, BTreeSet<Principal>>,
}

/// A principal has asked for what its [`Policy`] does not give it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum PolicyError {
    /// See [`Policy::allowed_principals`].
    #[error("{0} is not in allowed_principals")]
    NotAllowed(Principal),
    /// The name is not derived from the principal.
    #[error(
        "{0} may use the names \"{0}\" and \"{0}#INSTANCE\", and name_owners does not give it {1:?}"
    )]
    ForeignName(Principal, String),
    /// [`Policy::name_owners`] gives the name to the last principal.
    #[error("{0} may not use the name {1:?}, which name_owners gives to {2}")]
    OwnedName(Principal, String, Principal),
    /// See [`Policy::expected_principals`].
    #[error("{0} may not answer at {1}, because it is not in expected_principals of {2}")]
    UnexpectedPrincipal(Principal, IpAddr, IpNet),
}

impl Policy {
    /// Checks a peer's hello. `explicit_name` is `None` for a default name, which has only one
    /// incarnation and so can supersede nobody.
    ///
    /// Replicas that share a certificate need the names `PRINCIPAL#INSTANCE`, or they would supersede
    /// each other.
    pub fn check_peer(
        &self,
        principal: &Principal,
        explicit_name: Option<&str>,
    ) -> Result<(), PolicyError> {
        if (self.allowed_principals.as_ref()).is_some_and(|allowed| !allowed.contains(principal)) {
            return Err(PolicyError::NotAllowed(principal.clone()));
        }
        explicit_name.map_or(Ok(()), |name| self.check_name(principal, name))
    }

    /// Checks that `principal` owns an explicit `name`. Each name has at most one owner.
    pub fn check_name(&self, principal: &Principal, name: &str) -> Result<(), PolicyError> {
        // Among the prefixes of one name, the longer sorts later.
        let entry = (self.name_owners.iter()).rfind(|(prefix, _)| name.starts_with(*prefix));
        match entry {
            Some((_, owner)) if owner == principal => Ok(()),
            Some((_, owner)) => Err(PolicyError::OwnedName(
                principal.clone(),
                name.into(),
                owner.clone(),
            )),
            None if name.split(INSTANCE_SEPARATOR).next() == Some(principal.as_str()) => Ok(()),
            None => Err(PolicyError::ForeignName(principal.clone(), name.into())),
        }
    }

    /// Checks that a path of `principal` may carry the messages for `address`. If several keys spell its
    /// longest subnet, each of them must list the principal.
    pub fn check_address(&self, principal: &Principal, address: IpAddr) -> Result<(), PolicyError> {
        let address = address.to_canonical();
        let entry = (self.expected_principals.iter())
            .map(|(&subnet, expected)| (unmap_subnet(subnet), !expected.contains(principal)))
            .filter(|(subnet, _)| subnet.contains(&address))
            .max_by_key(|&(subnet, is_refused)| (subnet.prefix_len(), is_refused));
        match entry {
            Some((subnet, true)) => Err(PolicyError::UnexpectedPrincipal(
                principal.clone(),
                address,
                subnet,
            )),
            _ => Ok(()),
        }
    }
}

/// Returns the IPv4 subnet that a subnet of IPv4-mapped addresses stands for, and any other unchanged.
fn unmap_subnet(subnet: IpNet) -> IpNet {
    let address = subnet.addr().to_canonical();
    match subnet.prefix_len().checked_sub(96) {
        Some(prefix_length) if address.is_ipv4() => IpNet::new_assert(address, prefix_length),
        _ => subnet,
    }
}
