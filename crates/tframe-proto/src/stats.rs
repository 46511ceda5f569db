//! Counters and snapshots for operators.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::{FailureReason, Nanos, PathKind, PeerId, PeerIdentity};

macro_rules! define_counters {
    ($(#[doc = $help:literal] $name:ident,)*) => {
        /// Monotonic counters of one engine. Names that start with `dropped_` count discarded
        /// input by reason, and those with `failed_` count failed sends by reason.
        #[derive(Clone, Debug, Default)]
        pub struct Counters {
            $(#[doc = $help] pub $name: u64,)*
        }

        impl Counters {
            /// Iterates over each counter's name, description and value.
            pub fn iter(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
                [$((stringify!($name), $help.trim_ascii(), self.$name),)*].into_iter()
            }
        }

        impl std::ops::AddAssign<&Counters> for Counters {
            fn add_assign(&mut self, other: &Counters) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

define_counters! {
    /// Sends, calls and replies accepted.
    messages_accepted,
    /// Sends refused with a backpressure error.
    messages_refused,
    /// Sends that an engine refused because they would have waited too long for their peer.
    refused_queue_delay,
    /// Of those, the ones that started an overload because the demand had exceeded the peer's capacity.
    overloads_by_growth,
    /// Of those, the ones that started an overload because messages were about to expire in a queue.
    overloads_by_expiry,
    /// Sends that an engine refused at short_messages_per_peer or short_messages.
    refused_short_limit,
    /// Sends that an engine refused at long_bytes_per_peer or long_bytes.
    refused_long_limit,
    /// Sent messages confirmed by a receipt.
    messages_confirmed,
    /// Messages handed to the application.
    messages_delivered,
    /// Messages sent again at new positions because the receiver lacked them.
    messages_resent,
    /// Sends that failed at their timeout.
    failed_timeout,
    /// Sends that failed for lack of a path.
    failed_unreachable,
    /// Sends that failed because the peer restarted.
    failed_peer_restarted,
    /// Sends that failed because the receiver or the link could not take them in time.
    failed_backpressure,
    /// Sends that failed because the message or its reply exceeded a size limit.
    failed_too_large,
    /// Sends that failed because one side did not accept the other's credentials.
    failed_unauthenticated,
    /// Sends that failed for another reason.
    failed_other,
    /// Packets given to the device; a burst counts once.
    packets_sent,
    /// Segments on the wire, after segmentation.
    segments_sent,
    /// Packets from the device; a coalesced packet counts once.
    packets_received,
    /// Records received on the fast path: in order, in plain IPv4 segments.
    records_fast_path,
    /// Records received in any other way, kernel TCP included.
    records_general_path,
    /// TCP payload bytes sent on flows, with retransmissions.
    bytes_sent,
    /// TCP payload bytes received on flows.
    bytes_received,
    /// TCP payload bytes retransmitted.
    bytes_retransmitted,
    /// Retransmission timeouts.
    retransmission_timeouts,
    /// Packets forwarded to the engine that owns their flow.
    packets_forwarded,
    /// Packets, sends and outcomes that other engines passed to this one.
    handoffs_received,
    /// Expired timers of peers.
    timers_expired,
    /// Peers moved to another engine.
    peers_moved,
    /// Connections dialled.
    syns_sent,
    /// Flights of TLS handshakes that were verified or answered. Each takes about 0.2 ms.
    tls_flights,
    /// Paths bound to a session.
    paths_opened,
    /// Flows reset for lack of progress.
    flows_stalled,
    /// Pings for the sessions of flows that got no acknowledgment.
    flow_pings_sent,
    /// Those stalled flows that were reset within milliseconds, because their peer answered such pings.
    flows_replaced,
    /// Attempts to move a flow to another port, because its network path kept losing packets.
    flow_moves_started,
    /// Idle paths closed for the flow budget, or because a firewall's table seems full.
    paths_evicted,
    /// Further subflows opened to a peer, for more cores or to pass a firewall's queue.
    extra_subflows_opened,
    /// Dials that got no answer at all, as when a firewall's table is full or the peer is down.
    dials_unanswered,
    /// Sessions that moved to kernel TCP.
    fallbacks,
    /// Sessions that returned to framing.
    recoveries,
    /// Long messages that failed their checksum.
    long_checksum_failures,
    /// Packets that were truncated or not valid TCP.
    dropped_malformed,
    /// Packets for another address or port.
    dropped_foreign,
    /// Packets with a wrong TCP or IP checksum.
    dropped_tcp_checksum,
    /// Packets of no known flow.
    dropped_stray,
    /// Packets outside their flow's window.
    dropped_out_of_window,
    /// Segments that had already arrived.
    dropped_duplicate_segment,
    /// Records that failed their checksum or held an invalid frame.
    dropped_bad_record,
    /// Tagged segments that matched no grant.
    dropped_bad_tag,
    /// Messages that had already arrived.
    dropped_duplicate_message,
    /// Messages, announcements and forwarded packets dropped at a full queue; the sender repeats them.
    dropped_queue_full,
    /// Messages refused because they could not be delivered before their deadline.
    dropped_overload,
    /// Received messages and outgoing replies that exceeded max_message_bytes.
    dropped_too_large,
    /// Handshakes refused: outside the allowed subnets, past a limit, or a name conflict.
    dropped_handshake,
    /// Handshakes with a peer that shares no protocol version.
    dropped_version_mismatch,
    /// Handshakes in which one side did not accept the other's credentials.
    dropped_unauthenticated,
}

impl Counters {
    pub(crate) fn count_failure(&mut self, reason: FailureReason) {
        *match reason {
            FailureReason::Timeout => &mut self.failed_timeout,
            FailureReason::Unreachable => &mut self.failed_unreachable,
            FailureReason::PeerRestarted => &mut self.failed_peer_restarted,
            FailureReason::Backpressure => &mut self.failed_backpressure,
            FailureReason::TooLarge => &mut self.failed_too_large,
            FailureReason::Unauthenticated => &mut self.failed_unauthenticated,
            _ => &mut self.failed_other,
        } += 1;
    }
}

/// Distribution of the time from send to receipt.
#[derive(Clone, Debug, Default)]
pub struct LatencyHistogram {
    /// `buckets[i]` counts latencies below `1024 << i` ns that are in no earlier bucket. The last
    /// bucket has no upper bound.
    pub buckets: [u64; 24],
    /// Sum of all latencies.
    pub sum_ns: Nanos,
}

/// Where the time of a slow short message went, as seen by its sender.
#[derive(Clone, Debug)]
pub struct SlowMessage {
    /// The receiver.
    pub peer: Arc<PeerIdentity>,
    /// Message length in bytes.
    pub length: usize,
    /// When the receipt arrived.
    pub confirmed_at: Nanos,
    /// From acceptance to first transmission.
    pub send_queue_ns: Nanos,
    /// From first to last transmission.
    pub retransmission_ns: Nanos,
    /// From last transmission to the TCP acknowledgment.
    pub network_ns: Nanos,
    /// From the TCP acknowledgment to the receipt.
    pub reader_ns: Nanos,
    /// From last transmission to the receipt, if no TCP acknowledgment divides that time, as on kernel TCP.
    /// `network_ns` and `reader_ns` are then 0.
    pub network_and_reader_ns: Option<Nanos>,
}

/// Snapshot of one peer.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// The peer.
    pub peer: PeerId,
    /// `None` until the first handshake completes.
    pub identity: Option<Arc<PeerIdentity>>,
    /// Remote address of the path, or else the address being dialled.
    pub address: Option<SocketAddr>,
    /// `None` while no path is open.
    pub path: Option<PathKind>,
    /// Whether long messages travel as tagged segments instead of chunk frames.
    pub tagged: bool,
    /// Why the session does not use tagged segments of full size, if it does not.
    pub degradation: Option<&'static str>,
    /// Payload bytes per outgoing segment.
    pub segment_size: usize,
    /// Smoothed round-trip time.
    pub rtt_ns: Nanos,
    /// Messages without an outcome.
    pub unresolved_messages: usize,
    /// Messages accepted for this peer.
    pub messages_sent: u64,
    /// Messages received from this peer.
    pub messages_received: u64,
    /// Bytes retransmitted on the current flow.
    pub bytes_retransmitted: u64,
}

/// Snapshot of one engine.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Monotonic counters.
    pub counters: Counters,
    /// Send-to-receipt latency of short one-way messages and requests.
    pub short_latency: LatencyHistogram,
    /// Send-to-receipt latency of long messages.
    pub long_latency: LatencyHistogram,
    /// Send-to-receipt latency of short replies, whose receipt may wait for other traffic.
    pub reply_latency: LatencyHistogram,
    /// Peers owned by this engine.
    pub peer_count: usize,
    /// Peers on a framed flow.
    pub framed_sessions: usize,
    /// Peers on kernel TCP.
    pub fallback_sessions: usize,
    /// Peers on a path without TLS.
    pub plaintext_sessions: usize,
    /// The peer's address and the cause of the last handshake that counts in `dropped_unauthenticated`.
    pub last_authentication_failure: Option<String>,
    /// Short messages and calls without an outcome.
    pub queued_short_messages: usize,
    /// Bytes of long messages without an outcome.
    pub queued_long_bytes: usize,
    /// The most recent short messages that took more than 1 ms, oldest first.
    pub slow_messages: Vec<SlowMessage>,
}

impl LatencyHistogram {
    #[inline]
    pub(crate) fn add_sample(&mut self, latency: Nanos) {
        let bucket = (u64::BITS - (latency >> 10).leading_zeros()) as usize;
        self.buckets[bucket.min(self.buckets.len() - 1)] += 1;
        self.sum_ns += latency;
    }
}

/// Short messages that take longer than this are recorded.
pub(crate) const SLOW_MESSAGE_NS: Nanos = crate::MILLISECOND;
const MAX_SLOW_MESSAGES: usize = 64;

#[derive(Default)]
pub(crate) struct LatencyRecorder {
    pub short: LatencyHistogram,
    pub long: LatencyHistogram,
    pub reply: LatencyHistogram,
    pub slow_messages: std::collections::VecDeque<SlowMessage>,
}

impl LatencyRecorder {
    /// Once the list is full, a batch adds one message. That bounds the cost under overload, when
    /// every message is slow.
    #[inline]
    pub fn accepts_slow_message(&self, now: Nanos) -> bool {
        self.slow_messages
            .get(MAX_SLOW_MESSAGES - 1)
            .is_none_or(|last| last.confirmed_at != now)
    }

    pub fn add_slow_message(&mut self, message: SlowMessage) {
        if self.slow_messages.len() == MAX_SLOW_MESSAGES {
            self.slow_messages.pop_front();
        }
        self.slow_messages.push_back(message);
    }
}
