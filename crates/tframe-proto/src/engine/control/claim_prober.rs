//! The timers and unsent packets of an engine's claim probes.

use std::collections::{BTreeMap, VecDeque};

use crate::connection::ClaimProbe;
use crate::path::{Envelope, PacketWriter};
use crate::wire::packet::Options;
use crate::{Nanos, Output};

#[derive(Default)]
pub(crate) struct ClaimProber {
    /// Each probe and its transmission count, by its deadline and sequence number.
    timers: BTreeMap<(Nanos, u32), (ClaimProbe, u64)>,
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

    /// Removes the probe with the earliest deadline, and returns it with its transmission count.
    pub fn pop_timer(&mut self) -> Option<(ClaimProbe, u64)> {
        Some(self.timers.pop_first()?.1)
    }

    pub fn arm_timer(&mut self, deadline: Nanos, probe: ClaimProbe, sent_count: u64) {
        self.timers
            .insert((deadline, probe.sequence), (probe, sent_count));
    }
}
