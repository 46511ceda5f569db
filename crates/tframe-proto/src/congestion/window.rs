//! How many bytes one peer may have granted and not yet delivered.
//!
//! The window is the measured delivery rate times a target round trip, plus a slack. Whatever
//! limits the peer (its own link, the core or this link) then holds about that slack in a queue.

use std::collections::VecDeque;

use super::ambient::AmbientDelay;
use super::state::LinkState;
use super::tuning::CongestionControl;
use crate::path::{Flow, Path};
use crate::{MILLISECOND, Nanos};

/// Weight of a new sample of the delivery rate.
const SAMPLE_GAIN: f64 = 0.5;
/// A window grows by at most this factor in a round trip.
const MAX_GROWTH: f64 = 2.0;
/// A peer that had nothing to send for this many round trips restarts from this share of the link.
const IDLE_ROUND_TRIPS: u64 = 64;
const INITIAL_SHARE: f64 = 0.25;
/// Below this share of the link, the slack falls with the square root of the rate.
const FULL_SLACK_SHARE: f64 = 0.3;
/// At the lowest rates it is proportional to the rate, which bounds the queue of any number of peers.
const MAX_SLACK_PER_RATE: f64 = 3.0;
/// The slack grows with the fourth root of this length over the remaining bytes, up to this factor.
const REFERENCE_MESSAGE_BYTES: f64 = 1e6;
const MAX_SIZE_WEIGHT: f64 = 2.0;
/// The waiting peers divide this factor, down to a minimum each. The link's budget is then spread
/// over more of them, so that one busy sender does not leave the link idle.
const TOTAL_SIZE_WEIGHT: f64 = 10.0;
const MIN_SHARED_SIZE_WEIGHT: f64 = 0.9;
/// On a long path the target delay is this fraction of the round trip, so that a window grows by a
/// fixed factor per round trip, and by at least a segment.
const LONG_PATH_DELAY_DIVISOR: u64 = 16;
const MIN_GROWTH_BYTES: f64 = 3000.0;
/// The slack on a long path is half its bandwidth-delay product, up to this.
const LONG_PATH_SLACK_BYTES: f64 = 65_536.0;
/// Bounds the variation that a long path's target covers. A larger window causes more variation,
/// which would raise the target again. The waiting peers divide it, so an incast gets almost none.
/// See `journal/fleet-tuning.md`.
const MAX_JITTER_ROUND_TRIPS: u64 = 3;
const STREAM_SLACK_BYTES: usize = 1 << 20;

/// One peer's delay counts as ambient only at this multiple of the threshold for all peers.
const PEER_THRESHOLD_FACTOR: u64 = 8;
const SAMPLE_INTERVAL_ROUND_TRIPS: u64 = 32;

/// Grants stop counting against the link's budget after this many silent target round trips.
const STALE_ROUND_TRIPS: u64 = 4;

/// A window below one segment becomes a pause of at most this many round trips between grants.
const MAX_PAUSE_ROUND_TRIPS: f64 = 16.0;

/// A longer grant latency comes from a descheduled process or a slow path, not from peers that
/// share an uplink. It does not shrink the slack, and no pause is longer.
const MAX_CONGESTION_LATENCY_NS: Nanos = MILLISECOND / 2;

/// Returns whether a round trip is longer than a datacenter's switches and queues explain.
fn is_long_round_trip(round_trip: Nanos, link_state: &LinkState) -> bool {
    round_trip > MAX_CONGESTION_LATENCY_NS.max(4 * link_state.parameters.ambient_threshold_ns)
}

/// Returns whether this engine adds delay of its own. The limits that guard a congested uplink would
/// then starve long messages. See `journal/bench-method.md`.
fn is_engine_late(link_state: &LinkState) -> bool {
    link_state.lateness_ns > link_state.parameters.burst_ns / 4
}

/// A grant whose last byte has not arrived.
struct PendingGrant {
    /// The value of `arrived_bytes` at which it is complete.
    end: u64,
    granted_at: Nanos,
    /// Bytes outstanding just after the grant, all of which arrive before it is complete.
    outstanding_bytes: usize,
}

/// What a peer can be granted now.
pub struct Allowance {
    pub room_bytes: usize,
    /// Smaller grants are not worth their packet.
    pub min_grant_bytes: usize,
}

#[derive(Default)]
pub struct GrantWindow {
    pub outstanding_bytes: usize,
    arrived_bytes: u64,
    unapplied_bytes: usize,
    arrived_at: Nanos,
    pending: VecDeque<PendingGrant>,
    /// The delivery rate times the target round trip.
    transit_bytes: f64,
    /// When bytes last arrived, or were granted with none outstanding.
    active_at: Nanos,
    target_rtt_ns: Nanos,
    /// From the last complete grant to its last byte.
    latency_ns: Nanos,
    base_rtt_ns: Nanos,
    /// Delay that affects only this peer, and exceeds anything that grants cause.
    ambient_delay: AmbientDelay<4>,
    /// Whether the next arrival is the first of a grant with nothing before it.
    is_sampling: bool,
    sampled_at: Nanos,
    /// No grant is issued before this time.
    pub resume_at: Nanos,
}

impl GrantWindow {
    pub fn add_arrival(&mut self, now: Nanos, bytes: usize) {
        self.outstanding_bytes -= bytes;
        self.unapplied_bytes += bytes;
        self.arrived_at = now;
    }

    /// Updates the estimates from the arrivals since the last call.
    pub fn apply_arrivals(&mut self, link_state: &mut LinkState) {
        let (now, bytes) = (self.arrived_at, std::mem::take(&mut self.unapplied_bytes));
        if bytes == 0 {
            return;
        }
        self.arrived_bytes += bytes as u64;
        if std::mem::take(&mut self.is_sampling) && !link_state.is_link_saturated {
            self.sample_ambient_delay(now, link_state);
        }
        self.active_at = now;
        link_state.link.unpublished_byte_delay += bytes as u64 * self.target_rtt_ns / 1024;
        while let Some(grant) = self
            .pending
            .pop_front_if(|grant| grant.end <= self.arrived_bytes)
        {
            self.latency_ns = now.saturating_sub(grant.granted_at).max(1);
            let mut sample = grant.outstanding_bytes as f64
                * (self.target_rtt_ns as f64 / self.latency_ns as f64).min(MAX_GROWTH);
            if self.latency_ns < self.target_rtt_ns
                && self.base_rtt_ns / LONG_PATH_DELAY_DIVISOR
                    > link_state.parameters.target_delay_ns
            {
                sample = sample.max(grant.outstanding_bytes as f64 + MIN_GROWTH_BYTES);
            }
            self.transit_bytes += (sample - self.transit_bytes) * SAMPLE_GAIN;
            if link_state.is_link_saturated {
                self.ambient_delay.decay();
                link_state.ambient_delay.decay();
            }
        }
    }

    fn sample_ambient_delay(&mut self, now: Nanos, link_state: &mut LinkState) {
        let latency = now.saturating_sub(self.active_at);
        let (sample, threshold) = (
            latency.saturating_sub(self.base_rtt_ns),
            link_state.parameters.ambient_threshold_ns,
        );
        self.ambient_delay
            .add_sample(sample, PEER_THRESHOLD_FACTOR * threshold);
        // A throttled peer yields a sample with every grant. All such peers together contribute
        // at the rate of one, so that a congested uplink does not count as ambient delay.
        let peer_count = if is_engine_late(link_state) {
            1
        } else {
            link_state.waiting_peer_count.max(1)
        };
        let interval = SAMPLE_INTERVAL_ROUND_TRIPS * peer_count as u64 * latency;
        if self.sampled_at == 0 || now >= self.sampled_at + interval {
            self.sampled_at = now;
            link_state.ambient_delay.add_sample(sample, threshold);
        }
    }

    pub fn add_grant(&mut self, now: Nanos, bytes: usize) {
        if self.outstanding_bytes == 0 {
            self.is_sampling = true;
            self.active_at = now;
        }
        self.outstanding_bytes += bytes;
        let outstanding_bytes = self.outstanding_bytes;
        self.pending.push_back(PendingGrant {
            end: self.arrived_bytes + outstanding_bytes as u64,
            granted_at: now,
            outstanding_bytes,
        });
    }

    /// Forgets granted bytes that will not arrive.
    pub fn withdraw_grant(&mut self, bytes: usize) {
        if bytes > 0 {
            self.outstanding_bytes -= bytes;
            self.pending.clear();
        }
    }

    pub fn get_target_rtt(&self) -> Nanos {
        self.target_rtt_ns
    }

    /// Returns when the outstanding bytes stop counting against the link's budget.
    pub fn get_stale_time(&self) -> Nanos {
        self.active_at + STALE_ROUND_TRIPS * self.target_rtt_ns
    }

    fn compute_target_rtt(&self, flow: &Flow, link_state: &LinkState) -> Nanos {
        let (parameters, rtt) = (&link_state.parameters, flow.get_rtt());
        let ambient_delay = (self.ambient_delay.delay_ns).max(link_state.ambient_delay.delay_ns);
        let max_jitter = MAX_JITTER_ROUND_TRIPS * rtt.get_minimum()
            / link_state.waiting_peer_count.max(1) as u64;
        let mut jitter = 4 * rtt.get_variation();
        if !parameters.is_paced() {
            // Without a link rate, this link's queue is indistinguishable from ambient delay.
            return 2 * rtt.get_minimum()
                + parameters.target_delay_ns
                + ambient_delay.max(jitter).min(max_jitter);
        }
        // Scheduling delay varies from one round trip to the next, and a standing queue does not.
        if !is_long_round_trip(rtt.get_smoothed(), link_state) || link_state.is_link_saturated {
            jitter = 0;
        } else if is_long_round_trip(rtt.get_minimum(), link_state) {
            jitter = jitter.min(max_jitter);
        }
        let queue_delay =
            (parameters.target_delay_ns).max(rtt.get_minimum() / LONG_PATH_DELAY_DIVISOR);
        rtt.get_minimum() + queue_delay + ambient_delay.max(jitter)
    }

    /// Returns what may be granted to a message with `remaining_bytes`, or `None` during a pause.
    pub fn update_allowance(
        &mut self,
        now: Nanos,
        remaining_bytes: usize,
        path: &Path,
        link_state: &LinkState,
    ) -> Option<Allowance> {
        let parameters = &link_state.parameters;
        let burst_bytes = link_state.get_burst_bytes(now);
        let mut slack =
            (parameters.window_slack_bytes * burst_bytes / parameters.burst_bytes) as f64;
        self.base_rtt_ns = path
            .get_flow()
            .map_or(path.get_rtt(), |flow| flow.get_rtt().get_minimum());
        self.target_rtt_ns = match path.get_flow() {
            Some(flow) => {
                if is_long_round_trip(self.base_rtt_ns, link_state) {
                    let path_bytes = parameters.bytes_per_ns * self.base_rtt_ns as f64;
                    slack = slack.max((path_bytes / 2.0).min(LONG_PATH_SLACK_BYTES));
                }
                self.compute_target_rtt(flow, link_state)
            }
            None => {
                slack = STREAM_SLACK_BYTES as f64;
                2 * self.base_rtt_ns + MILLISECOND
            }
        };
        let link_bytes = parameters.bytes_per_ns * self.target_rtt_ns as f64;
        let paced_flow = path.get_flow().filter(|_| parameters.is_paced());
        let is_idle = self.outstanding_bytes == 0
            && now > self.active_at.max(self.resume_at) + IDLE_ROUND_TRIPS * self.target_rtt_ns;
        if is_idle && paced_flow.is_some() {
            self.transit_bytes = INITIAL_SHARE * link_bytes;
        }
        let window = match (link_state.congestion_control, paced_flow) {
            (CongestionControl::GrantsOnly, Some(_)) => link_bytes + slack,
            (CongestionControl::Homa, _) => 200_000.0,
            (_, Some(flow)) if self.latency_ns < MAX_CONGESTION_LATENCY_NS => {
                // A low rate means that many peers share the bottleneck, so each queues less there.
                // A shorter message queues more, which gives it a larger share.
                // Ambient delay lowers the rate without such a bottleneck, so it is left out.
                let ambient_bytes =
                    parameters.bytes_per_ns * link_state.ambient_delay.delay_ns as f64;
                let rate = self.transit_bytes / (FULL_SLACK_SHARE * (link_bytes - ambient_bytes));
                let max_factor = if is_engine_late(link_state) {
                    1.0
                } else {
                    MAX_SLACK_PER_RATE * rate
                };
                slack *= rate.sqrt().min(max_factor).min(1.0);
                let max_weight = (TOTAL_SIZE_WEIGHT / link_state.waiting_peer_count as f64)
                    .clamp(MIN_SHARED_SIZE_WEIGHT, MAX_SIZE_WEIGHT);
                slack *= (REFERENCE_MESSAGE_BYTES / remaining_bytes as f64)
                    .sqrt()
                    .sqrt()
                    .min(max_weight);
                let window = self.transit_bytes + slack;
                let pause = (flow.receive_segment_size as f64 / window - 1.0)
                    .clamp(0.0, MAX_PAUSE_ROUND_TRIPS);
                self.resume_at = self.active_at
                    + ((pause * self.latency_ns as f64) as Nanos).min(MAX_CONGESTION_LATENCY_NS);
                window
            }
            // The streams on a link share one window. Larger ones fill the switch's buffer, and
            // short messages then wait for kernel TCP's loss recovery.
            (_, None) if parameters.is_paced() => {
                self.resume_at = 0;
                (link_bytes + slack) / link_state.waiting_peer_count.max(1) as f64
            }
            _ => {
                self.resume_at = 0;
                self.transit_bytes + slack
            }
        };
        (now >= self.resume_at).then(|| Allowance {
            room_bytes: (window as usize).saturating_sub(self.outstanding_bytes),
            min_grant_bytes: burst_bytes.min((slack * 2.0 / 3.0) as usize),
        })
    }
}
