//! Pacing the short messages that have waited through an outage.
//!
//! Sent at once, they would queue ahead of every other peer's messages in the switches and on the cores.
//! They are late already, so new messages pass them, and they leave at a fraction of the rate at which
//! they were submitted. However many flows recover together, each link and core then carries at most
//! that fraction more than it did before. A burst or a closed loop was submitted in no time, and leaves
//! at once. `journal/draining-a-backlog.md` has the alternatives.

use super::backlog::QueueTimes;
use super::outgoing::{Body, Outgoing, Submission};
use crate::Nanos;
use crate::collections::{Queue, RecordId, RecordStore};
use crate::timeouts::{MAX_CATCH_UP_NS, MIN_CATCH_UP_NS, STANDING_QUEUE_NS};

/// The backlog takes this many times as long to leave as it took to form.
const STRETCH_FACTOR: u64 = 4;
/// But all of an endpoint's flows together may always use one part in this many of its link.
const LINK_SHARE_DIVISOR: f64 = 8.0;
/// A record leaves when one part in this many of its time is left, whatever the rate.
const RESERVE_DIVISOR: u64 = 4;

pub type RecordQueue = Queue<(RecordId, QueueTimes)>;

/// Exists from the start of an outage until its backlog has left.
pub struct CatchUp {
    /// The records that wait for their turn, which is to join the outbox's unsent ones.
    pub records: RecordQueue,
    flow_rate: f64,
    /// When the outage ended, or `None` while it lasts.
    started_at: Option<Nanos>,
    /// When the next record is due.
    next_at: Nanos,
    /// The size of the whole backlog, and when its first and its last message were accepted.
    total_bytes: usize,
    first_accepted_at: Nanos,
    last_accepted_at: Nanos,
    /// Half of its shortest timeout, up to `MAX_CATCH_UP_NS`.
    max_duration_ns: Nanos,
}

impl CatchUp {
    /// `flow_rate` is the link's capacity in bytes per nanosecond, divided by its number of paths.
    pub fn new(flow_rate: f64) -> Self {
        Self {
            records: RecordQueue::default(),
            flow_rate,
            started_at: None,
            next_at: Nanos::MAX,
            total_bytes: 0,
            first_accepted_at: Nanos::MAX,
            last_accepted_at: 0,
            max_duration_ns: MAX_CATCH_UP_NS,
        }
    }

    pub fn has_started(&self) -> bool {
        self.started_at.is_some()
    }

    /// Returns whether a message that was accepted at `time` belongs to the backlog.
    pub fn covers_message(&self, time: Nanos) -> bool {
        Some(time) <= self.started_at
    }

    /// Adds a message that reaches the session after the outage's end.
    pub fn add_late_message(&mut self, now: Nanos, submission: &Submission, length: usize) {
        self.add_message(submission, length);
        if self.records.is_empty() {
            self.next_at = self.next_at.max(now);
        }
    }

    fn add_message(&mut self, submission: &Submission, length: usize) {
        let accepted_at = submission.accepted_at;
        self.total_bytes += length;
        self.first_accepted_at = self.first_accepted_at.min(accepted_at);
        self.last_accepted_at = self.last_accepted_at.max(accepted_at);
        self.max_duration_ns =
            (self.max_duration_ns).min(submission.deadline.saturating_sub(accepted_at) / 2);
    }

    /// Returns how long the whole backlog takes to leave, or 0 if that is too short to pace.
    fn compute_duration(&self) -> Nanos {
        let formed_ns = self.last_accepted_at.saturating_sub(self.first_accepted_at);
        let duration_ns = (self.total_bytes as f64 * LINK_SHARE_DIVISOR / self.flow_rate) as Nanos;
        let duration_ns = duration_ns
            .min(STRETCH_FACTOR * formed_ns)
            .min(self.max_duration_ns);
        if duration_ns < MIN_CATCH_UP_NS {
            0
        } else {
            duration_ns
        }
    }

    /// Ends the outage, and takes the `unsent` records. Its backlog is the unacknowledged among `messages`.
    pub fn start<'a>(
        &mut self,
        now: Nanos,
        messages: impl Iterator<Item = &'a Outgoing>,
        unsent: &mut RecordQueue,
        records: &RecordStore,
    ) {
        for message in messages {
            if let Body::Inline { record, frame, .. } = &message.body
                && records[*record].acknowledged_at == Nanos::MAX
            {
                self.add_message(&message.submission, frame.len());
            }
        }
        (self.started_at, self.next_at) = (Some(now), now);
        if self.compute_duration() > 0 {
            std::mem::swap(&mut self.records, unsent);
        }
    }

    /// Returns when `release_records` next has a record.
    pub fn get_deadline(&self) -> Nanos {
        self.records.front().map_or(Nanos::MAX, |(_, times)| {
            (self.next_at).min(times.refuse_at - times.get_max_wait() / RESERVE_DIVISOR)
        })
    }

    /// Appends the due records to `unsent`, where they count as new.
    pub fn release_records(&mut self, now: Nanos, unsent: &mut RecordQueue, records: &RecordStore) {
        while now >= self.get_deadline()
            && let Some((id, times)) = self.records.pop_front()
        {
            if now >= self.next_at {
                self.next_at += records[id].bytes.len() as u64 * self.compute_duration()
                    / self.total_bytes.max(1) as u64;
            }
            let queued_at = now;
            unsent.push_back((id, QueueTimes { queued_at, ..times }));
        }
    }

    /// Further messages of the outage may follow its end, as the peer reports them missing or another subflow
    /// passes them on.
    pub fn is_finished(&self, now: Nanos) -> bool {
        self.records.is_empty() && now >= self.next_at.saturating_add(STANDING_QUEUE_NS)
    }

    /// Puts the remaining records in front of `unsent`.
    pub fn return_records(mut self, unsent: &mut RecordQueue) {
        if !self.records.is_empty() {
            unsent
                .iter()
                .for_each(|&entry| self.records.push_back(entry));
            *unsent = self.records;
        }
    }
}
