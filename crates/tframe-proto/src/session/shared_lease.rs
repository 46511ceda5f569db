//! The part of an incarnation's lease that its sessions on all engines share.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use crate::Nanos;
use crate::timeouts::LEASE_NS;

const REVOKED: Nanos = Nanos::MAX;

/// The latest time until which any session may deliver an incarnation's messages.
///
/// A session extends its own lease only after `extend` has succeeded, and `revoke` succeeds only
/// after that time. So once it has, no engine delivers another message of the incarnation, whether
/// or not that engine has been told.
#[derive(Clone, Debug, Default)]
pub struct SharedLease(Arc<State>);

#[derive(Debug, Default)]
struct State {
    /// By how much the lease exceeds `LEASE_NS`.
    extra_ns: Nanos,
    end: AtomicU64,
    /// No extension to an earlier time succeeds.
    min_extension: AtomicU64,
    best_sample: Mutex<Option<ClockSample>>,
}

/// A reading of the incarnation's clock, between two times on the local one.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    pub earliest: Nanos,
    pub latest: Nanos,
    pub peer_time: Nanos,
}

impl SharedLease {
    pub fn new(duration_ns: Nanos) -> Self {
        Self(Arc::new(State {
            extra_ns: duration_ns - LEASE_NS,
            ..State::default()
        }))
    }

    /// Returns how long after an echoed time the lease ends.
    #[inline]
    pub fn get_duration(&self) -> Nanos {
        LEASE_NS + self.0.extra_ns
    }

    /// Returns whether the lease now lasts until `end` at least.
    #[must_use]
    pub fn extend(&self, end: Nanos) -> bool {
        end >= self.0.min_extension.load(SeqCst)
            && self.0.end.fetch_max(end.min(REVOKED - 1), SeqCst) != REVOKED
    }

    /// Refuses renewals for two leases, so that the lease expires although its holder answers.
    pub fn suspend_renewals(&self, now: Nanos) {
        self.0
            .min_extension
            .store(now + 3 * self.get_duration(), SeqCst);
    }

    /// Keeps `sample` if it is the most precise one. It never waits for another engine.
    #[cold]
    pub fn record_sample(&self, sample: ClockSample) {
        if let Ok(mut best) = self.0.best_sample.try_lock() {
            *best = best
                .iter()
                .copied()
                .chain([sample])
                .min_by_key(|sample| sample.latest - sample.earliest);
        }
    }

    pub fn get_sample(&self) -> Option<ClockSample> {
        *self.0.best_sample.lock().ok()?
    }

    /// Returns `None` after a revocation.
    pub fn get_end(&self) -> Option<Nanos> {
        Some(self.0.end.load(SeqCst)).filter(|&end| end != REVOKED)
    }

    /// Ends the lease for good if it has expired by `now`, and returns whether it had.
    #[must_use]
    pub fn revoke(&self, now: Nanos) -> bool {
        let update = |end| (end <= now).then_some(REVOKED);
        self.0.end.fetch_update(SeqCst, SeqCst, update).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl SharedLease {
        pub fn is_same(&self, other: &Self) -> bool {
            Arc::ptr_eq(&self.0, &other.0)
        }
    }

    impl std::hash::Hash for SharedLease {
        fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
            self.get_end().hash(state);
        }
    }

    #[test]
    fn revocation_waits_for_the_latest_extension_and_is_final() {
        let lease = SharedLease::default();
        let other_session = lease.clone();
        assert!(other_session.extend(20) && lease.extend(10));
        assert!(!lease.revoke(19));
        assert!(lease.revoke(20));
        assert!(!other_session.extend(30));
        assert_eq!(lease.get_end(), None);
    }
}
