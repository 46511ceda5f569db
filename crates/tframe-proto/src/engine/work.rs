//! How much work an engine and each of its subflows do.

use super::scaling::LoadMonitor;
use crate::{MILLISECOND, Nanos};

/// Work is counted in units of about one byte's cost.
pub(crate) const PACKET_WORK: u64 = 2048;

const FORWARDING_WORK: u64 = 768;
pub(crate) const CHECK_INTERVAL_NS: Nanos = MILLISECOND;

/// Less work in a check interval comes in batches only from a NIC that delays its interrupts.
const MIN_BUSY_WORK: u64 = 320 * PACKET_WORK;
/// This much work in one poll counts as a packet, because a busy engine's packets are coalesced.
const BURST_WORK: u64 = 8 * PACKET_WORK;

/// A peak of fewer check intervals is not worth a firewall entry.
const MIN_DOMINATED_INTERVALS: u8 = 12;
/// An interval counts this many times if the peer has over twice the mean engine's work.
const GROSS_DOMINANCE_WEIGHT: u8 = 4;
/// A peak has ended after this many intervals without a dominant peer.
const MAX_QUIET_INTERVALS: u8 = 200;

/// Consecutive polls with at least this many packets indicate a backlog of input.
const BACKLOG_PACKETS: u64 = 16;

/// An engine is busy if consecutive polls have this many packets for half of a check interval, as
/// they do from about two thirds of its capacity.
const BUSY_PACKETS: u64 = 2;

/// The time between consecutive polls that both had at least `MIN_PACKETS`.
#[derive(Default)]
pub(crate) struct BatchTime<const MIN_PACKETS: u64> {
    pub(crate) polled_at: Option<Nanos>,
    pub(crate) total_ns: Nanos,
}

impl<const MIN_PACKETS: u64> BatchTime<MIN_PACKETS> {
    pub(crate) fn record_poll(&mut self, now: Nanos, batch_length: u64) {
        let previous_time = self.polled_at.take();
        if batch_length >= MIN_PACKETS {
            self.total_ns += now.saturating_sub(previous_time.unwrap_or(now));
            self.polled_at = Some(now);
        }
    }

    /// Starts the next check interval, and returns whether the time was over half of the last.
    pub(crate) fn finish_interval(&mut self) -> bool {
        std::mem::take(&mut self.total_ns) > CHECK_INTERVAL_NS / 2
    }
}

#[derive(Default)]
pub(crate) struct Balancer {
    pub(crate) busy_ns: Nanos,
    pub(crate) load_monitor: LoadMonitor,
    pub(crate) total_work: u64,
    /// Work by peer index during the current measurement.
    pub(crate) peer_work: Vec<u64>,
    /// Each engine's total at the start of the measurement.
    pub(crate) initial_totals: Vec<u64>,
    pub(crate) started_at: Nanos,
    pub(crate) check_at: Nanos,
    /// Packets received up to the last poll.
    pub(crate) packet_count: u64,
    /// `total_work` at the last poll and at the last check.
    polled_work: u64,
    checked_work: u64,
    /// Checks that found the engine busy with a dominant peer, and the checks since the last of them.
    dominated_count: u8,
    quiet_count: u8,
    pub(crate) backlog_time: BatchTime<BACKLOG_PACKETS>,
    pub(crate) busy_time: BatchTime<BUSY_PACKETS>,
}

impl Balancer {
    #[inline]
    pub fn add_peer_work(&mut self, index: u32, bytes: usize) {
        let work = PACKET_WORK + bytes as u64;
        self.total_work += work;
        if self.peer_work.len() <= index as usize {
            std::hint::cold_path();
            self.peer_work.resize(index as usize + 1, 0);
        }
        self.peer_work[index as usize] += work;
    }

    #[inline(always)]
    pub fn prefetch_peer_work(&self, index: u32) {
        crate::collections::prefetch_element(&self.peer_work, index as usize);
    }

    pub(crate) fn record_poll(&mut self, now: Nanos, packet_count: u64) {
        let batch_length = packet_count - std::mem::replace(&mut self.packet_count, packet_count);
        self.backlog_time.record_poll(now, batch_length);
        let work = self.total_work - std::mem::replace(&mut self.polled_work, self.total_work);
        self.busy_time
            .record_poll(now, batch_length.max(work / BURST_WORK));
    }

    /// Starts the next check interval, and returns a peer that needs another subflow. A saturated
    /// engine needs it at once, because its backlog grows meanwhile.
    pub(crate) fn find_peer_to_split(&mut self, mean_work: u64, is_saturated: bool) -> Option<u32> {
        self.quiet_count = self.quiet_count.saturating_add(1);
        let (index, work) = self
            .finish_busy_interval()
            .then(|| self.find_dominant_peer())??;
        if std::mem::take(&mut self.quiet_count) > MAX_QUIET_INTERVALS {
            self.dominated_count = 0;
        }
        let weight = if work > 2 * mean_work {
            GROSS_DOMINANCE_WEIGHT
        } else {
            1
        };
        self.dominated_count = self.dominated_count.saturating_add(weight);
        (is_saturated || self.dominated_count >= MIN_DOMINATED_INTERVALS).then_some(index)
    }

    fn finish_busy_interval(&mut self) -> bool {
        let work = self.total_work - std::mem::replace(&mut self.checked_work, self.total_work);
        self.busy_time.finish_interval() && work >= MIN_BUSY_WORK
    }

    /// Returns the peer that causes most of this engine's work, which no move can then relieve,
    /// and its work.
    fn find_dominant_peer(&self) -> Option<(u32, u64)> {
        let (index, &work) = (0..).zip(&self.peer_work).max_by_key(|&(_, work)| work)?;
        (2 * work > self.peer_work.iter().sum()).then_some((index, work))
    }

    pub fn add_forwarding_work(&mut self, bytes: usize) {
        self.total_work += FORWARDING_WORK + bytes as u64 / 2;
    }
}
