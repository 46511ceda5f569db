//! The send limits, applied on the application's thread so that a refusal is immediate.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tframe_proto::{Destination, Limits, PeerId, SHORT_MESSAGE_BYTES, SendError, is_within_share};

/// An owned [`Destination`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Target {
    Address(SocketAddr),
    Peer(PeerId),
    Name(Arc<str>),
}

impl From<Destination<'_>> for Target {
    fn from(destination: Destination<'_>) -> Self {
        match destination {
            Destination::Address(address) => Self::Address(address),
            Destination::Peer(peer) => Self::Peer(peer),
            Destination::Name(name) => Self::Name(name.into()),
        }
    }
}

impl Target {
    pub(crate) fn as_destination(&self) -> Destination<'_> {
        match self {
            Self::Address(address) => Destination::Address(*address),
            Self::Peer(peer) => Destination::Peer(*peer),
            Self::Name(name) => Destination::Name(name),
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Usage {
    short_messages: usize,
    long_bytes: usize,
}

impl Usage {
    fn of_message(length: usize) -> Self {
        let is_short = length <= SHORT_MESSAGE_BYTES;
        Self {
            short_messages: usize::from(is_short),
            long_bytes: if is_short { 0 } else { length },
        }
    }

    fn add(self, other: Self) -> Self {
        Self {
            short_messages: self.short_messages + other.short_messages,
            long_bytes: self.long_bytes + other.long_bytes,
        }
    }

    fn subtract(self, other: Self) -> Self {
        Self {
            short_messages: self.short_messages - other.short_messages,
            long_bytes: self.long_bytes - other.long_bytes,
        }
    }
}

/// Counts the messages without an outcome, per target and in total.
pub(super) struct Budget {
    limits: Limits,
    /// Absent while the total would be within the share of a single target.
    targets: Option<FxHashMap<Target, Usage>>,
    total: Usage,
}

impl Budget {
    pub(super) fn new(limits: &Limits) -> Self {
        Self {
            limits: limits.clone(),
            targets: None,
            total: Usage::default(),
        }
    }

    /// Returns the refusal that a message of `length` bytes to `target` would get. As in the engine, a
    /// reply has twice the limits. `list_charges` returns the target and length of each charge.
    #[inline]
    pub(super) fn check<'a, Charges: Iterator<Item = (&'a Target, usize)>>(
        &mut self,
        target: &Target,
        length: usize,
        is_reply: bool,
        list_charges: impl FnOnce() -> Charges,
    ) -> Result<(), SendError> {
        let limit = self.limits.max_message_bytes;
        if length > limit {
            return Err(SendError::TooLarge { length, limit });
        }
        if self.has_capacity(self.total, length, is_reply) {
            return Ok(());
        }
        let targets = self.targets.get_or_insert_with(|| {
            let mut targets = FxHashMap::default();
            list_charges().for_each(|(target, length)| add_charge(&mut targets, target, length));
            targets
        });
        let usage = targets.get(target).copied().unwrap_or_default();
        self.has_capacity(usage, length, is_reply)
            .then_some(())
            .ok_or(SendError::Backpressure)
    }

    #[inline]
    fn has_capacity(&self, usage: Usage, length: usize, is_reply: bool) -> bool {
        let (total, limits) = (self.total, &self.limits);
        let scale = |limit: usize| limit.saturating_mul(1 + usize::from(is_reply));
        if length <= SHORT_MESSAGE_BYTES {
            is_within_share(
                1,
                usage.short_messages,
                scale(limits.short_messages_per_peer),
                total.short_messages,
                scale(limits.short_messages),
            )
        } else {
            is_within_share(
                length,
                usage.long_bytes,
                scale(limits.long_bytes_per_peer),
                total.long_bytes,
                scale(limits.long_bytes),
            )
        }
    }

    #[inline]
    pub(super) fn charge(&mut self, target: &Target, length: usize) {
        self.total = self.total.add(Usage::of_message(length));
        if let Some(targets) = &mut self.targets {
            add_charge(targets, target, length);
        }
    }

    #[inline]
    pub(super) fn release(&mut self, target: &Target, length: usize) {
        let cost = Usage::of_message(length);
        self.total = self.total.subtract(cost);
        if self.total == Usage::default() {
            self.targets = None;
        } else if let Some(targets) = &mut self.targets
            && let Entry::Occupied(mut entry) = targets.entry(target.clone())
        {
            *entry.get_mut() = entry.get().subtract(cost);
            if *entry.get() == Usage::default() {
                entry.remove();
            }
        }
    }
}

fn add_charge(targets: &mut FxHashMap<Target, Usage>, target: &Target, length: usize) {
    let usage = targets.entry(target.clone()).or_default();
    *usage = usage.add(Usage::of_message(length));
}
