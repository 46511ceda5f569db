//! A copy of the kernel's IPsec policies. Devices work below IPsec, so a connection that a policy
//! covers must stay in the kernel. In tunnel mode a packet socket also sees decrypted packets, so
//! seeing a connection on the device does not show that it is unprotected.

mod index;

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};

use ipnet::IpNet;

use self::index::PolicyIndex;
use crate::headers::PROTOCOL_TCP;
use crate::netlink::{self, MAX_NOTIFICATIONS};
use crate::sys;

// Message types, multicast groups, attributes and structure sizes of `linux/xfrm.h`.
const NEW_POLICY: u16 = 0x13;
const DELETE_POLICY: u16 = 0x14;
const GET_POLICY: u16 = 0x15;
const UPDATE_POLICY: u16 = 0x19;
const EXPIRE_POLICY: u16 = 0x1b;
const FLUSH_POLICY: u16 = 0x1d;
const GET_DEFAULT: u16 = 0x28;
const DEFAULT_BLOCK: u8 = 1;
const EXPIRE_GROUP: u32 = 2;
const POLICY_GROUP: u32 = 4;
const TEMPLATE_ATTRIBUTE: u16 = 5;
const POLICY_ATTRIBUTE: u16 = 7;
const TYPE_ATTRIBUTE: u16 = 16;
const MARK_ATTRIBUTE: u16 = 21;
const INTERFACE_ID_ATTRIBUTE: u16 = 31;
const POLICY_INFO_BYTES: usize = 168;
const POLICY_ID_BYTES: usize = 64;
const INBOUND: u8 = 0;
const OUTBOUND: u8 = 1;

const HEADER_BYTES: usize = 16;
const NOTIFICATION_BUFFER_BYTES: usize = 32 << 20;
/// It bounds a search in which no two policies have the same masks. With more, every connection counts as covered.
const MAX_POLICIES: usize = 16_384;
/// The daemon keeps this many for a client. An embedded endpoint keeps all, because reading them again
/// needs `CAP_NET_ADMIN`.
const MAX_STORED_POLICIES: usize = 16 * MAX_POLICIES;
const MAX_RECENT_CHANGES: usize = 64;

/// Field offsets of `xfrm_userpolicy_info`. Each port is followed by its mask.
mod offset {
    /// The address, the prefix length and the port.
    pub const DESTINATION: [usize; 3] = [0, 42, 32];
    pub const SOURCE: [usize; 3] = [16, 43, 36];
    pub const FAMILY: usize = 40;
    pub const PROTOCOL: usize = 44;
    pub const INTERFACE: usize = 48;
    pub const PRIORITY: usize = 152;
    pub const INDEX: usize = 156;
    pub const DIRECTION: usize = 160;
    pub const ACTION: usize = 161;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct AddressSelector {
    subnet: IpNet,
    port: u16,
    port_mask: u16,
}

impl AddressSelector {
    fn parse(info: &[u8], [address, prefix_length, port]: [usize; 3]) -> Option<Self> {
        let ip = match u16::from_ne_bytes(read_array(info, offset::FAMILY)?).into() {
            libc::AF_INET => IpAddr::from(read_array::<4>(info, address)?),
            _ => IpAddr::from(read_array::<16>(info, address)?),
        };
        Some(Self {
            subnet: IpNet::new(ip, info[prefix_length]).ok()?,
            port: u16::from_be_bytes(read_array(info, port)?),
            port_mask: u16::from_be_bytes(read_array(info, port + 2)?),
        })
    }
}

struct Policy {
    source: AddressSelector,
    destination: AddressSelector,
    direction: u8,
    /// 0 for a main policy and 1 for a sub-policy.
    policy_type: u8,
    /// The lowest value wins.
    priority: u32,
    is_bypass: bool,
}

impl Policy {
    /// Returns `None` for a policy that has no effect on framing.
    fn parse(body: &[u8]) -> Option<Self> {
        let (info, attributes) = body.split_at_checked(POLICY_INFO_BYTES)?;
        let has_attribute = |kind| find_attribute(attributes, kind).is_some();
        let is_bypass = info[offset::ACTION] == 0 && !has_attribute(TEMPLATE_ATTRIBUTE);
        // Marks and interfaces are unknown here, so a doubt is resolved in favour of IPsec.
        let is_conditional =
            has_attribute(MARK_ATTRIBUTE) || read_array(info, offset::INTERFACE)? != [0; 4];
        // A policy with an interface ID covers only what is routed to its XFRM interface.
        let is_relevant = [0, PROTOCOL_TCP].contains(&info[offset::PROTOCOL])
            && !has_attribute(INTERFACE_ID_ATTRIBUTE)
            && !(is_bypass && is_conditional);
        is_relevant.then_some(Self {
            source: AddressSelector::parse(info, offset::SOURCE)?,
            destination: AddressSelector::parse(info, offset::DESTINATION)?,
            direction: info[offset::DIRECTION],
            policy_type: read_policy_type(attributes),
            priority: u32::from_ne_bytes(read_array(info, offset::PRIORITY)?),
            is_bypass,
        })
    }
}

#[derive(Default)]
struct Table {
    policies: PolicyIndex,
    /// Set from a lost notification until the next dump ends. Every connection then counts as covered.
    is_incomplete: bool,
    /// Whether `MAX_STORED_POLICIES` applies.
    is_limited: bool,
    /// Whether a policy was left out for `MAX_STORED_POLICIES`. A removal then causes a dump.
    is_truncated: bool,
    /// Whether notifications are left for the next `read_changes`.
    is_behind: bool,
    is_dump_due: bool,
    /// By direction, whether a packet that matches no policy is blocked.
    blocks_by_default: [bool; 2],
    generation: u64,
    /// The generation and the remote subnet of the policies that changed last.
    recent_changes: VecDeque<(u64, IpNet)>,
}

impl Table {
    fn apply_message(&mut self, message_type: u16, body: &[u8]) -> Option<()> {
        let info = match message_type {
            NEW_POLICY | UPDATE_POLICY => body,
            DELETE_POLICY => find_attribute(body.get(POLICY_ID_BYTES..)?, POLICY_ATTRIBUTE)?,
            // The byte after the policy distinguishes a hard limit from a soft one.
            EXPIRE_POLICY if *body.get(POLICY_INFO_BYTES)? != 0 => body,
            FLUSH_POLICY => {
                self.policies.remove_type(read_policy_type(body));
                self.is_dump_due |= self.is_truncated;
                self.generation += 1;
                return Some(());
            }
            GET_DEFAULT => {
                let [inbound, _forwarded, outbound] = read_array(body, 0)?;
                self.blocks_by_default = [inbound, outbound].map(|value| value == DEFAULT_BLOCK);
                self.generation += 1;
                return Some(());
            }
            _ => {
                self.is_incomplete &= i32::from(message_type) != libc::NLMSG_DONE;
                return Some(());
            }
        };
        let index = read_array(info, offset::INDEX)?;
        self.generation += 1;
        self.policies.remove(index);
        self.record_change(info);
        if !matches!(message_type, NEW_POLICY | UPDATE_POLICY) {
            self.is_dump_due |= self.is_truncated;
        } else if !self.is_limited || self.policies.len() < MAX_STORED_POLICIES {
            self.policies.insert(index, Policy::parse(body)?);
        } else {
            self.is_truncated = true;
        }
        Some(())
    }

    fn record_change(&mut self, info: &[u8]) -> Option<()> {
        let offsets = match *info.get(offset::DIRECTION)? {
            OUTBOUND => offset::DESTINATION,
            _ => offset::SOURCE,
        };
        if self.recent_changes.len() == MAX_RECENT_CHANGES {
            self.recent_changes.pop_front();
        }
        let subnet = AddressSelector::parse(info, offsets)?.subnet;
        self.recent_changes.push_back((self.generation, subnet));
        Some(())
    }

    fn is_uncertain(&self) -> bool {
        self.is_incomplete
            || self.is_truncated
            || self.is_behind
            || self.policies.len() > MAX_POLICIES
    }

    fn covers_packet(&self, direction: u8, source: SocketAddr, destination: SocketAddr) -> bool {
        let matches = [0, 1].map(|policy_type| {
            (self.policies.list_matches(source, destination))
                .filter(|policy| (policy.direction, policy.policy_type) == (direction, policy_type))
                .min_by_key(|policy| (policy.priority, policy.is_bypass))
        });
        match matches {
            [None, None] => self.blocks_by_default[usize::from(direction)],
            _ => matches.iter().flatten().any(|policy| !policy.is_bypass),
        }
    }
}

const UNSETTLED: u64 = u64::MAX;

/// The IPsec policies of a network namespace. The descriptor is readable after a change.
pub struct IpsecPolicies {
    socket: netlink_sys::Socket,
    table: Mutex<Table>,
    /// The table's generation while nothing is being read or due, and otherwise `UNSETTLED`. It spares
    /// the engines the lock, whose holder may have been preempted.
    settled_generation: AtomicU64,
}

impl IpsecPolicies {
    /// Reads the policies, which takes `CAP_NET_ADMIN`; following their changes does not. Returns
    /// `None` if the kernel has no IPsec.
    pub(crate) fn open(is_in_daemon: bool) -> io::Result<Option<Self>> {
        let socket = match netlink_sys::Socket::new(libc::NETLINK_XFRM) {
            Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => return Ok(None),
            result => result?,
        };
        socket.bind_auto()?;
        socket.set_nonblocking(true)?;
        sys::set_receive_buffer(&socket, NOTIFICATION_BUFFER_BYTES)?;
        socket.add_membership(POLICY_GROUP)?;
        socket.add_membership(EXPIRE_GROUP)?;
        let policies = Self {
            socket,
            settled_generation: UNSETTLED.into(),
            table: Mutex::new(Table {
                is_limited: is_in_daemon,
                ..Table::default()
            }),
        };
        policies.request_dump(&mut policies.lock_table())?;
        policies.read_changes();
        Ok(Some(policies))
    }

    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn request_dump(&self, table: &mut Table) -> io::Result<()> {
        table.policies = PolicyIndex::default();
        (table.is_incomplete, table.is_truncated) = (true, false);
        table.generation += 1;
        // Before Linux 5.15 the answer is an error, and nothing is blocked by default.
        self.send_request(GET_DEFAULT, 0, &[0; 4])?;
        self.send_request(GET_POLICY, libc::NLM_F_DUMP, &[])
    }

    fn send_request(&self, message_type: u16, flags: libc::c_int, body: &[u8]) -> io::Result<()> {
        let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
        let fields = [
            &length[..],
            &message_type.to_ne_bytes(),
            &((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes(),
            &[0; 8],
            body,
        ];
        self.socket.send(&fields.concat(), 0).map(drop)
    }

    /// Applies a bounded batch of the kernel's notifications. Returns a number that increases with each change.
    pub fn read_changes(&self) -> u64 {
        // In this order, a notification is either still in the socket or has unsettled the generation.
        if !netlink::is_readable(&self.socket)
            && let generation = self.settled_generation.load(SeqCst)
            && generation != UNSETTLED
        {
            return generation;
        }
        let mut table = self.lock_table();
        self.settled_generation.store(UNSETTLED, SeqCst);
        let generation = self.apply_notifications(&mut table);
        if !table.is_behind && !table.is_dump_due {
            self.settled_generation.store(generation, SeqCst);
        }
        generation
    }

    fn apply_notifications(&self, table: &mut Table) -> u64 {
        table.is_behind = false;
        if !table.is_dump_due && !netlink::is_readable(&self.socket) {
            return table.generation;
        }
        for _ in 0..MAX_NOTIFICATIONS {
            match self.socket.recv_from_full() {
                Ok((datagram, _)) => {
                    for (message_type, body) in split_messages(&datagram) {
                        table.apply_message(message_type, body);
                    }
                }
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => {
                    table.is_dump_due = true
                }
                // After a failure the table stays incomplete.
                Err(_) if std::mem::take(&mut table.is_dump_due) => _ = self.request_dump(table),
                Err(_) => return table.generation,
            }
        }
        table.is_behind = true;
        table.generation += 1;
        table.generation
    }

    /// Returns the subnets of the peers that the changes after `generation` affect, or `None` for all peers.
    pub fn list_changed_subnets(&self, generation: u64) -> Option<Vec<IpNet>> {
        let table = self.lock_table();
        let changes = (table.recent_changes.iter()).filter(|change| change.0 > generation);
        let subnets = Vec::from_iter(changes.map(|change| change.1));
        (subnets.len() as u64 == table.generation - generation && !table.is_uncertain())
            .then_some(subnets)
    }

    /// Returns whether a policy may protect or block any connection.
    pub fn has_any_policy(&self) -> bool {
        let table = self.lock_table();
        table.is_uncertain()
            || table.blocks_by_default.contains(&true)
            || table.policies.has_restriction()
    }

    /// Returns whether a policy protects or blocks either direction of a TCP connection.
    pub fn covers_connection(&self, local: SocketAddr, remote: SocketAddr) -> bool {
        let table = self.lock_table();
        table.is_uncertain()
            || table.covers_packet(OUTBOUND, local, remote)
            || table.covers_packet(INBOUND, remote, local)
    }
}

impl AsFd for IpsecPolicies {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

/// Iterates over the type and the body of each message.
fn split_messages(mut datagram: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let length = u32::from_ne_bytes(read_array(datagram, 0)?) as usize;
        let message_type = u16::from_ne_bytes(read_array(datagram, 4)?);
        let body = datagram.get(HEADER_BYTES..length)?;
        datagram = datagram
            .get(length.next_multiple_of(4)..)
            .unwrap_or_default();
        Some((message_type, body))
    })
}

fn find_attribute(mut attributes: &[u8], expected_kind: u16) -> Option<&[u8]> {
    loop {
        let length = usize::from(u16::from_ne_bytes(read_array(attributes, 0)?));
        let value = attributes.get(4..length)?;
        if u16::from_ne_bytes(read_array(attributes, 2)?) == expected_kind {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

fn read_policy_type(attributes: &[u8]) -> u8 {
    let value = find_attribute(attributes, TYPE_ATTRIBUTE);
    value.and_then(<[u8]>::first).copied().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flush_of_too_many_policies_needs_no_dump() {
        let (mut table, mut info) = (Table::default(), [0; POLICY_INFO_BYTES]);
        for index in 0..=MAX_STORED_POLICIES as u32 {
            assert_eq!(table.is_uncertain(), index > MAX_POLICIES as u32);
            info[offset::INDEX..][..4].copy_from_slice(&index.to_ne_bytes());
            table.apply_message(NEW_POLICY, &info);
        }
        assert!(table.is_uncertain());
        table.apply_message(FLUSH_POLICY, &[]);
        assert!(!table.is_uncertain() && !table.is_dump_due);
    }
}
