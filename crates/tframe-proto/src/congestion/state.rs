//! What one engine knows about its link.

use super::ambient::AmbientDelay;
use super::link::{Link, LinkMember};
use super::parameters::Parameters;
use super::tuning::{CongestionControl, Tuning};
use crate::Nanos;

/// Short traffic counts as competing for this many burst times after the last short message.
const COMPETITION_BURSTS: u64 = 5000;

pub struct LinkState {
    pub parameters: Parameters,
    pub congestion_control: CongestionControl,
    pub link: LinkMember,
    /// When a short message was last sent or received.
    pub short_message_at: Option<Nanos>,
    /// How late the driver runs the engine after a deadline, on average.
    pub lateness_ns: Nanos,
    /// Delay that affects most peers.
    pub ambient_delay: AmbientDelay<16>,
    /// Whether this transport's traffic fills the incoming link.
    pub is_link_saturated: bool,
    /// Peers of all engines on the link that have bytes to grant.
    pub waiting_peer_count: usize,
}

impl LinkState {
    pub fn new(link: &Link, tuning: &Tuning) -> Self {
        Self {
            parameters: Parameters::new(link, tuning),
            congestion_control: tuning.congestion_control,
            link: LinkMember::new(link),
            short_message_at: None,
            lateness_ns: 0,
            ambient_delay: AmbientDelay::default(),
            is_link_saturated: false,
            waiting_peer_count: 0,
        }
    }

    /// Returns the payload bytes of one burst of long data.
    pub fn get_burst_bytes(&self, now: Nanos) -> usize {
        let is_competing = self
            .short_message_at
            .is_some_and(|time| now < time + COMPETITION_BURSTS * self.parameters.burst_ns);
        if is_competing {
            self.parameters.burst_bytes
        } else {
            self.parameters.bulk_burst_bytes
        }
    }
}
