//! What the TCP and QUIC baselines share: limits, routes and sleeping.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec};
use slotmap::DefaultKey;
use tframe_proto::SHORT_MESSAGE_BYTES;

use super::SendError;

/// Largest message, as in tframe's default limits.
pub(super) const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// Keeps a connection in a firewall with 30 s idle expiry.
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Time after a connection has failed during which its peer is not dialled again.
const REDIAL_DELAY: Duration = Duration::from_millis(20);

/// Refuses a message of `length` bytes if it is too long, or if `queued_bytes` are at the limit
/// that tframe's defaults allow for one peer.
pub(super) fn check_admission(length: usize, queued_bytes: usize) -> Result<(), SendError> {
    let queue_limit = if length <= SHORT_MESSAGE_BYTES {
        136 << 20
    } else {
        128 << 20
    };
    if length > MAX_MESSAGE_BYTES {
        Err(SendError::TooLarge {
            length,
            limit: MAX_MESSAGE_BYTES,
        })
    } else if queued_bytes + length > queue_limit {
        Err(SendError::Backpressure)
    } else {
        Ok(())
    }
}

enum Route<K> {
    Open(K),
    FailedAt(Instant),
}

/// The newest connection to each peer.
pub(super) struct RouteTable<K = DefaultKey>(FxHashMap<SocketAddr, Route<K>>);

impl<K: Copy + PartialEq> RouteTable<K> {
    pub(super) fn new() -> Self {
        Self(FxHashMap::default())
    }

    /// Returns the connection to `peer`, or `None` if the caller must dial.
    pub(super) fn find(&self, now: Instant, peer: SocketAddr) -> Result<Option<K>, SendError> {
        match self.0.get(&peer) {
            Some(Route::Open(key)) => Ok(Some(*key)),
            Some(Route::FailedAt(time)) if now < *time + REDIAL_DELAY => {
                Err(SendError::Unreachable)
            }
            _ => Ok(None),
        }
    }

    pub(super) fn insert(&mut self, peer: SocketAddr, key: K) {
        self.0.insert(peer, Route::Open(key));
    }

    /// Forgets a connection that has closed, unless a newer one has replaced it.
    pub(super) fn remove(&mut self, now: Instant, peer: SocketAddr, key: K) {
        if matches!(self.0.get(&peer), Some(Route::Open(open)) if *open == key) {
            self.0.insert(peer, Route::FailedAt(now));
        }
    }

    pub(super) fn list_connections(&self) -> impl Iterator<Item = K> {
        self.0.values().filter_map(|route| match route {
            Route::Open(key) => Some(*key),
            Route::FailedAt(_) => None,
        })
    }
}

/// Sleeps until a descriptor is readable, until `deadline`, or for `timeout`.
pub(super) fn wait_until_readable(
    descriptors: &[BorrowedFd<'_>],
    deadline: Option<Instant>,
    timeout: Duration,
) -> anyhow::Result<()> {
    let timeout = deadline.map_or(timeout, |deadline| {
        timeout.min(deadline.saturating_duration_since(Instant::now()))
    });
    let mut descriptors: Vec<_> = descriptors
        .iter()
        .map(|fd| PollFd::new(fd, PollFlags::IN))
        .collect();
    match rustix::event::poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref()) {
        Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
