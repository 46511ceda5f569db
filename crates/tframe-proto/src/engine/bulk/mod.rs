//! Sharing the link among long messages, in both directions.

mod admission;
mod grants;
mod scheduler;

use crate::congestion::LinkState;
use crate::{Config, Nanos};

/// An engine's view of its link, and the long messages that compete for it.
pub(super) struct BulkScheduler {
    pub link_state: LinkState,
    pub grants: grants::GrantScheduler,
    pub scheduler: scheduler::Scheduler,
    pub admission: admission::LongAdmission,
}

impl BulkScheduler {
    pub fn new(config: &Config) -> Self {
        Self {
            link_state: LinkState::new(&config.link, &config.tuning)
                .with_cheap_packets(config.has_cheap_packets)
                .with_engine_count(config.engine_count),
            grants: grants::GrantScheduler::default(),
            scheduler: scheduler::Scheduler::default(),
            admission: admission::LongAdmission::default(),
        }
    }

    /// Returns when long data, a grant or a review of announcements is next due.
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        if !self.grants.updates.is_empty() {
            return 0;
        }
        let send_at = if self.scheduler.has_senders() {
            self.scheduler.long_resume_at
        } else {
            Nanos::MAX
        };
        send_at
            .min(self.grants.deadline)
            .min(self.admission.get_deadline())
    }
}
