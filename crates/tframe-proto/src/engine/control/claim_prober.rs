//! The timers and unsent packets of an engine's claim probes.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use crate::connection::ClaimProbe;
use crate::event::SubflowId;
use crate::path::{Envelope, PacketWriter};
use crate::wire::packet::Options;
use crate::{Nanos, Output};

pub enum ClaimTimer {
    /// Sends or abandons a probe that has been sent this many times.
    Probe(ClaimProbe, u64),
    /// Renews or ends the proof that expires at this time.
    Proof(SubflowId, Nanos),
    /// Forgets the pings to this address once they have ended.
    Ping(SocketAddr),
    /// Resets the flow ping with this sequence number if it is unanswered.
    FlowPing(u32),
}

#[derive(Default)]
pub(in crate::engine) struct ClaimProber {
    /// By deadline and serial number.
    timers: BTreeMap<(Nanos, u64), ClaimTimer>,
    last_serial: u64,
    /// Whether `Action::ReceiveProbes` has been issued.
    pub is_receiving: bool,
    /// Probes and answers, each with its TCP options.
    packets: VecDeque<(Envelope, Options)>,
}

impl ClaimProber {
    #[inline]
    pub fn get_deadline(&self) -> Nanos {
        (self.timers.first_key_value()).map_or(Nanos::MAX, |(&(deadline, _), _)| deadline)
    }

    #[inline]
    pub fn has_packets(&self) -> bool {
        !self.packets.is_empty()
    }

    #[cold]
    pub fn send_packets(&mut self, writer: &mut PacketWriter<'_, impl Output>) {
        while writer.has_capacity()
            && let Some((envelope, options)) = self.packets.pop_front()
        {
            envelope.send_empty(&options, writer);
        }
    }

    pub fn count_packets(&self) -> usize {
        self.packets.len()
    }

    pub fn push_packet(&mut self, envelope: Envelope, options: Options) {
        self.packets.push_back((envelope, options));
    }

    pub fn get_first_timer(&self) -> Option<&ClaimTimer> {
        Some(self.timers.first_key_value()?.1)
    }

    pub fn pop_timer(&mut self) -> Option<ClaimTimer> {
        Some(self.timers.pop_first()?.1)
    }

    pub fn arm_timer(&mut self, deadline: Nanos, timer: ClaimTimer) {
        self.last_serial += 1;
        self.timers.insert((deadline, self.last_serial), timer);
    }
}
