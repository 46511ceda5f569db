//! What this endpoint states about itself in a handshake, and whom it refuses to talk to.

use std::collections::VecDeque;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use super::fence_checks::{FenceDial, MAX_FENCE_DIALS};
use super::incarnation::{Incarnation, Location, PROCESS_BITS, StartTime, is_default_name};
use super::secret::Secret;
use crate::Nanos;
use crate::config::Config;
use crate::timeouts::{AGE_DRIFT_DIVISOR, CLOCK_RATE_DIVISOR};
use crate::wire::claim::{CLAIM_ID_BIT, ClaimToken};
use crate::wire::frame::MAX_INTEGER;
use crate::wire::hello::{Credentials, Hello, SubflowNumber, write_address};

/// Peers that are remembered to have reported a successor of this endpoint.
const MAX_FENCES: usize = 1 << 16;
/// Addresses to which the application is remembered to have sent.
const MAX_DESTINATIONS: usize = 1 << 16;
/// One handshake advances the epoch by at most this much, so that a peer cannot exhaust the epochs.
const MAX_EPOCH_STEP: u64 = 1 << 32;

/// The two hellos of a handshake.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HelloPair {
    pub local: Hello,
    pub remote: Hello,
    pub is_initiator: bool,
}

impl HelloPair {
    /// Returns the initiator's hello and the responder's.
    fn order_by_role(&self) -> (&Hello, &Hello) {
        match self.is_initiator {
            true => (&self.local, &self.remote),
            false => (&self.remote, &self.local),
        }
    }

    /// Returns the subflow that the connection is for. Both sides get the same result.
    pub fn select_subflow(&self) -> SubflowNumber {
        let (initiator, responder) = self.order_by_role();
        match initiator.request {
            Some(request) if request.incarnation == responder.incarnation => request.number,
            _ if self.is_direct() => {
                let is_initiator_lower = initiator.incarnation < responder.incarnation;
                SubflowNumber::new_primary(
                    [is_initiator_lower, !is_initiator_lower]
                        .map(|side| self.bypasses_advertised_address(side)),
                )
            }
            _ => {
                let hash =
                    Secret(initiator.incarnation.into()).derive(&[&self.encode_dialled_address()]);
                SubflowNumber::new_indirect(hash.0 as u64)
            }
        }
    }

    /// Returns whether one side has an advertised address and is seen at another. Such a connection
    /// can outlive that address, so it has a subflow of its own and never carries messages for it.
    fn bypasses_advertised_address(&self, is_initiator: bool) -> bool {
        let (initiator, responder) = self.order_by_role();
        match is_initiator {
            true => {
                initiator.address != initiator.bound_address
                    && initiator.address.ip() != responder.recipient_address.ip()
            }
            false => self.uses_bound_address(false),
        }
    }

    /// Returns whether one side has an advertised address and the other sees its bound one, as two
    /// endpoints behind the same NAT do.
    pub fn uses_bound_address(&self, is_initiator: bool) -> bool {
        let (initiator, responder) = self.order_by_role();
        if is_initiator {
            let source_ip = responder.recipient_address.ip();
            source_ip != initiator.address.ip() && source_ip == initiator.bound_address.ip()
        } else {
            !self.was_dialled(responder.address) && self.was_dialled(responder.bound_address)
        }
    }

    /// Returns the one of a side's stated addresses that applies to the other side.
    fn get_stated_address(&self, is_initiator: bool) -> SocketAddr {
        let hello = if is_initiator == self.is_initiator {
            &self.local
        } else {
            &self.remote
        };
        if self.uses_bound_address(is_initiator) {
            hello.bound_address
        } else {
            hello.address
        }
    }

    fn was_dialled(&self, address: SocketAddr) -> bool {
        let dialled = self.order_by_role().0.recipient_address;
        // An IPv6 scope is not on the wire.
        (dialled.ip(), dialled.port()) == (address.ip(), address.port())
    }

    /// Returns whether the initiator dialled an address that the responder states.
    pub fn is_direct(&self) -> bool {
        self.was_dialled(self.get_stated_address(false))
    }

    /// Returns the address at which this side has dialled the other.
    pub fn get_dialled_address(&self) -> Option<SocketAddr> {
        self.is_initiator.then_some(self.local.recipient_address)
    }

    pub fn get_remote_location(&self) -> Location {
        Location {
            addresses: [self.remote.address, self.remote.bound_address],
            stated_address: self.get_stated_address(!self.is_initiator),
            observed_ip: self.local.recipient_address.ip(),
        }
    }

    /// Returns whether closing the connection would let another endpoint take the initiator's
    /// name, because the responder has no other way to challenge it.
    pub fn protects_name(&self) -> bool {
        let check = self.create_dial_back_check();
        check.is_named && check.get_result() == Some(false)
    }

    /// Returns the connection's check, with the result that the hellos imply.
    pub fn create_dial_back_check(&self) -> super::DialBackCheck {
        let (initiator, responder) = self.order_by_role();
        let is_checked =
            responder.features & Hello::FEATURE_DIAL_BACK != 0 && !self.select_subflow().is_extra();
        super::DialBackCheck::new(
            !is_default_name(&initiator.name, initiator.incarnation),
            match self.get_stated_address(true).ip() == responder.recipient_address.ip() {
                true => (!is_checked).then_some(true),
                false => Some(false),
            },
        )
    }

    /// Returns the token for the initiator's address claim, if the connection can carry one.
    ///
    /// A peer can copy both keys from one connection to another. The dialled address, which the
    /// responder knows as its own, keeps the token of a connection to that peer from matching.
    pub fn derive_claim_token(&self) -> Option<ClaimToken> {
        (self.is_direct() && self.select_subflow().is_primary()).then(|| {
            let (initiator, responder) = self.order_by_role();
            let key = Secret(u128::from(initiator.key) << 64 | u128::from(responder.key));
            let hash = key.derive(&[b"claim", &self.encode_dialled_address()]).0;
            ClaimToken {
                id: hash as u32 | CLAIM_ID_BIT,
                proof: (hash >> 32) as u32,
            }
        })
    }

    fn encode_dialled_address(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_address(&mut bytes, self.order_by_role().0.recipient_address);
        bytes
    }

    /// Returns the mask for the secret that one side states. It is valid for this handshake alone.
    fn derive_mask(&self, recipient_secret: Secret, is_from_initiator: bool) -> u128 {
        let (initiator, responder) = self.order_by_role();

        let mask = recipient_secret.derive(&[
            &[is_from_initiator.into()],
            &initiator.key.to_be_bytes(),
            &responder.key.to_be_bytes(),
            &self.select_subflow().to_be_bytes(),
            &self.encode_dialled_address(),
        ]);
        mask.0
    }
}

/// Matches a peer that has reported a successor of this endpoint, and that peer's successors.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
enum Fence {
    Name(String),
    /// A peer with a default name has no successor of that name, only a later one that states the
    /// same two addresses or answers at the same one, which is then both elements. Behind an address
    /// translation that may be a clone or another backend, which no handshake can distinguish.
    Addresses([SocketAddr; 2]),
    /// An address that the peer advertises, whether or not it has answered there.
    Advertised(SocketAddr),
    /// A translated address of the peer. Its successor may state other addresses, so only a dial reveals it.
    Translated(SocketAddr),
}

/// When a fenced peer is known to have run.
#[derive(Clone, Copy, Debug, Default, Hash, BorshSerialize, BorshDeserialize)]
pub struct FenceTimes {
    /// The start of the connection that carried its report.
    pub opened_at: Nanos,
    /// The latest such time.
    pub running_at: Nanos,
}

impl FenceTimes {
    /// Returns whether `start` may be that of the peer's successor. A restart follows `running_at`, whatever
    /// the drift. A replacement may also start while the peer runs.
    fn covers_start(self, start: StartTime, drift_divisor: u64) -> bool {
        start.may_follow(self.running_at, drift_divisor)
            || start.may_follow(self.opened_at, u64::MAX)
    }
}

/// A peer that has reported a successor of this process. It outlives the engine that learned of it.
#[derive(Clone, Debug, Hash, BorshSerialize, BorshDeserialize)]
pub struct FencedPeer {
    name: String,
    /// For a default name, what matches the peer's successors.
    address_fence: Option<Fence>,
    times: FenceTimes,
}

/// What the application's later engines need to refuse the same peers as this one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum FenceRecord {
    /// A peer that has reported a successor of this process.
    Peer(FencedPeer),
    /// An address that the application has chosen, directly or by a peer's name.
    Destination {
        /// The chosen address, or the one that the chosen peer advertises.
        address: SocketAddr,
        /// Whether the choice has led to a default-named peer that advertises `address`.
        is_advertised: bool,
    },
}

#[derive(Debug)]
#[cfg_attr(test, derive(Clone, Hash))]
pub struct LocalIdentity {
    name: String,
    incarnation: u64,
    fencing_token: u64,
    address: SocketAddr,
    bound_address: SocketAddr,
    started_at: Nanos,
    /// The secret for each peer derives from this one, and so survives forgetting the peer.
    root_secret: Secret,
    /// The highest path epoch seen or assigned.
    epoch: u64,
    fences: LinkedHashMap<Fence, FenceTimes, FxBuildHasher>,
    /// Those that `take_new_fence` has not returned.
    new_fences: VecDeque<FencedPeer>,
    /// The addresses that the application has chosen, oldest first, each with the
    /// `is_advertised` of [`FenceRecord::Destination`].
    destinations: LinkedHashMap<SocketAddr, bool, FxBuildHasher>,
    /// Those that `take_new_fence` has not returned.
    new_destinations: VecDeque<(SocketAddr, bool)>,
}

impl LocalIdentity {
    pub fn new(now: Nanos, config: &Config, root_secret: Secret) -> Self {
        Self {
            name: config.name.clone(),
            incarnation: config.incarnation,
            fencing_token: config.fencing_token.unwrap_or(0),
            address: config.advertised_address.unwrap_or(config.address),
            bound_address: config.address,
            started_at: config.process_start_time.unwrap_or(now),
            root_secret,
            epoch: 0,
            fences: LinkedHashMap::default(),
            new_fences: VecDeque::new(),
            destinations: LinkedHashMap::default(),
            new_destinations: VecDeque::new(),
        }
    }

    /// Returns a hello with neither `request` nor `credentials`.
    pub fn build_hello(&self, recipient_address: SocketAddr, key: u64) -> Hello {
        Hello {
            features: Hello::FEATURE_DIAL_BACK,
            key,
            incarnation: self.incarnation,
            fencing_token: self.fencing_token,
            epoch: self.epoch,
            address: self.address,
            bound_address: self.bound_address,
            recipient_address,
            name: self.name.clone(),
            request: None,
            credentials: None,
        }
    }

    pub fn is_sender_of(&self, hello: &Hello) -> bool {
        (hello.incarnation, &hello.name) == (self.incarnation, &self.name)
    }

    fn derive_secret(&self, peer: &Hello) -> Secret {
        let parts = [&peer.incarnation.to_be_bytes(), peer.name.as_bytes()];
        self.root_secret.derive(&parts)
    }

    /// With `peer_secret`, only the incarnation that stated it can read this side's secret.
    pub fn build_credentials(
        &self,
        now: Nanos,
        hellos: &HelloPair,
        session: u64,
        peer_secret: Option<Secret>,
    ) -> Credentials {
        let mask = peer_secret.map_or(0, |secret| hellos.derive_mask(secret, hellos.is_initiator));
        Credentials {
            session,
            age_ns: now.saturating_sub(self.started_at),
            started_at: self.started_at,
            secret: self.derive_secret(&hellos.remote).0 ^ mask,
            is_masked: peer_secret.is_some(),
        }
    }

    /// Returns the secret in the peer's credentials.
    pub fn unmask_secret(&self, hellos: &HelloPair, credentials: &Credentials) -> Secret {
        let mask = match credentials.is_masked {
            true => hellos.derive_mask(self.derive_secret(&hellos.remote), !hellos.is_initiator),
            false => 0,
        };
        Secret(credentials.secret ^ mask)
    }

    /// Returns an epoch above `peer_epoch` and above every earlier result.
    pub fn advance_epoch(&mut self, peer_epoch: u64) -> u64 {
        let seen = peer_epoch.clamp(self.epoch, self.epoch + MAX_EPOCH_STEP);
        self.epoch = (seen + 1).min(MAX_INTEGER);
        self.epoch
    }

    /// Adds a [`FenceRecord::Destination`].
    pub fn record_destination(&mut self, address: SocketAddr, is_advertised: bool) {
        if !is_default_name(&self.name, self.incarnation)
            && self.insert_destination(address, is_advertised)
        {
            if self.new_destinations.len() == MAX_DESTINATIONS {
                self.new_destinations.pop_front();
            }
            self.new_destinations.push_back((address, is_advertised));
        }
    }

    /// Records whether a destination's dial has reached a default-named peer that advertises it.
    pub fn record_answer(&mut self, hellos: &HelloPair) {
        if let Some(address) = hellos.get_remote_location().get_advertised_address()
            && hellos.was_dialled(address)
            && is_default_name(&hellos.remote.name, hellos.remote.incarnation)
            && self.destinations.contains_key(&address)
        {
            self.record_destination(address, true);
        }
    }

    /// Returns whether `address` is new, or `is_advertised` for the first time.
    fn insert_destination(&mut self, address: SocketAddr, is_advertised: bool) -> bool {
        let previous = self.destinations.get(&address).copied();
        let is_advertised = is_advertised || previous == Some(true);
        self.destinations.insert(address, is_advertised);
        if self.destinations.len() > MAX_DESTINATIONS {
            self.destinations.pop_front();
        }
        previous != Some(is_advertised)
    }

    /// Records that the peer, which has answered at `dialled_addresses`, knows a successor of this
    /// endpoint. Returns whether that is new.
    pub fn add_fence(
        &mut self,
        times: FenceTimes,
        name: &str,
        incarnation: u64,
        location: Location,
        dialled_addresses: impl IntoIterator<Item = SocketAddr>,
    ) -> bool {
        if is_default_name(&self.name, self.incarnation) {
            return false;
        }
        let process_name = get_process_name(name, incarnation);
        let fenced_at = self.fences.get(&Fence::Name(process_name.clone())).copied();
        let times = fenced_at.unwrap_or(times);
        let address_fences = match is_default_name(name, incarnation) {
            true => Vec::from_iter(
                list_address_fences(location, dialled_addresses)
                    .into_iter()
                    .map(Some),
            ),
            false => vec![None],
        };
        for address_fence in address_fences {
            if fenced_at.is_some()
                && address_fence
                    .as_ref()
                    .is_none_or(|fence| self.fences.contains_key(fence))
            {
                continue;
            }
            let peer = FencedPeer {
                name: process_name.clone(),
                address_fence,
                times,
            };
            self.insert_fence(peer.clone());
            if self.new_fences.len() == MAX_FENCES {
                self.new_fences.pop_front();
            }
            self.new_fences.push_back(peer);
        }
        fenced_at.is_none()
    }

    pub fn take_new_fence(&mut self) -> Option<FenceRecord> {
        (self.new_destinations.pop_front())
            .map(|(address, is_advertised)| FenceRecord::Destination {
                address,
                is_advertised,
            })
            .or_else(|| self.new_fences.pop_front().map(FenceRecord::Peer))
    }

    pub fn restore_fence(&mut self, record: FenceRecord) {
        match record {
            FenceRecord::Peer(peer) => self.insert_fence(peer),
            FenceRecord::Destination {
                address,
                is_advertised,
            } => _ = self.insert_destination(address, is_advertised),
        }
    }

    fn insert_fence(&mut self, peer: FencedPeer) {
        if let Some(fence) = peer.address_fence {
            self.fences.entry(fence).or_insert(peer.times);
        }
        self.fences.insert(Fence::Name(peer.name), peer.times);
        while self.fences.len() > MAX_FENCES {
            self.fences.pop_front();
        }
    }

    pub fn is_name_fenced(&self, hello: &Hello) -> bool {
        !self.fences.is_empty()
            && self.fences.contains_key(&Fence::Name(get_process_name(
                &hello.name,
                hello.incarnation,
            )))
    }

    pub fn is_address_fenced(&self, address: SocketAddr) -> bool {
        self.fences.contains_key(&Fence::Addresses([address; 2]))
    }

    /// A clone that was already running beside the reporting peer is not its successor.
    pub fn is_successor_fenced(&self, hellos: &HelloPair, peer: &Incarnation) -> bool {
        let location = peer.location;
        let may_follow = |fence, drift_divisor| {
            (self.fences.get(&fence))
                .is_some_and(|times| times.covers_start(peer.start, drift_divisor))
        };
        is_default_name(&hellos.remote.name, peer.id)
            && (iter_address_keys(location, hellos.get_dialled_address()).any(|addresses| {
                // Every clone states these, so the lease's margin would match each one after a while.
                let is_private =
                    addresses == location.addresses && location.get_dial_address().is_none();
                let drift_divisor = if is_private {
                    AGE_DRIFT_DIVISOR
                } else {
                    CLOCK_RATE_DIVISOR
                };
                may_follow(Fence::Addresses(addresses), drift_divisor)
            }) || (location.get_advertised_address())
                .is_some_and(|address| may_follow(Fence::Advertised(address), CLOCK_RATE_DIVISOR)))
    }

    /// Returns the addresses at which `peer` answers only if it is the successor of a fenced peer.
    pub fn list_fence_dials(&self, name: &str, peer: &Incarnation) -> Vec<FenceDial> {
        if !is_default_name(name, peer.id) {
            return Vec::new();
        }
        let dials = self.fences.iter().rev().filter_map(|(fence, times)| {
            let address = match *fence {
                Fence::Translated(address) => address,
                // Any peer can advertise any host, so a dial there needs the application's choice.
                Fence::Advertised(address)
                    if self.destinations.get(&address) == Some(&true)
                        && !self.fences.contains_key(&Fence::Translated(address)) =>
                {
                    address
                }
                _ => return None,
            };
            (times.covers_start(peer.start, CLOCK_RATE_DIVISOR)).then(|| FenceDial {
                address,
                // A stranger's silent address must not lock out the peers at other IP addresses.
                // The lease's allowance for drift would soon lock out earlier peers too.
                requires_answer: (self.destinations.contains_key(&address)
                    || address.ip() == peer.location.observed_ip)
                    && times.covers_start(peer.start, AGE_DRIFT_DIVISOR),
            })
        });
        dials.take(MAX_FENCE_DIALS).collect()
    }
}

/// Returns the fences for the successors of a peer with a default name.
fn list_address_fences(
    location: Location,
    dialled_addresses: impl IntoIterator<Item = SocketAddr>,
) -> Vec<Fence> {
    let mut fences = Vec::from_iter(location.get_advertised_address().map(Fence::Advertised));
    for addresses @ [_, address] in iter_address_keys(location, dialled_addresses) {
        fences.push(Fence::Addresses(addresses));
        if address != location.addresses[1] {
            fences.push(Fence::Translated(address));
        }
    }
    fences
}

/// Returns `name`, or for a default name what remains of it when its process reattaches to a daemon.
fn get_process_name(name: &str, incarnation: u64) -> String {
    match name
        .rsplit_once('@')
        .filter(|_| is_default_name(name, incarnation))
    {
        Some((address, _)) => format!("{address}@{:x}", incarnation % (1 << PROCESS_BITS)),
        None => name.to_owned(),
    }
}

/// Iterates over the values of [`Fence::Addresses`] that match a peer.
fn iter_address_keys(
    location: Location,
    dialled_addresses: impl IntoIterator<Item = SocketAddr>,
) -> impl Iterator<Item = [SocketAddr; 2]> {
    let dialled_addresses = Vec::from_iter(dialled_addresses);
    // Behind NAT, a port other than the one that has answered may belong to another endpoint.
    let stated_address = (location.get_dial_address()).filter(|stated| {
        dialled_addresses
            .iter()
            .all(|dialled| dialled.ip() != stated.ip())
    });
    (dialled_addresses.into_iter())
        .filter(move |&address| Some(address) != stated_address)
        .chain(stated_address)
        .map(|address| [address; 2])
        .filter(move |&addresses| addresses != location.addresses)
        .chain([location.addresses])
}
