//! The sends that have left a subflow and wait for their turn to enter another.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::engine::group::Target;
use crate::session::Submission;
use crate::{MICROSECOND, Nanos};

const BATCH_INTERVAL_NS: Nanos = 20 * MICROSECOND;

/// Like the sends in a hand-off queue, these meet their cancellations on arrival.
#[derive(Default)]
pub(in crate::engine) struct RerouteQueue {
    pub sends: VecDeque<(Target, Submission, Bytes)>,
    pub served_at: Nanos,
}

impl RerouteQueue {
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        match self.sends.is_empty() {
            true => Nanos::MAX,
            false => self.served_at + BATCH_INTERVAL_NS,
        }
    }
}
