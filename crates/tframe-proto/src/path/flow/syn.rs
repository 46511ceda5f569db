//! The SYN exchange of a flow.

use super::{Flow, FlowSetup};
use crate::Nanos;
use crate::driver::{Class, Output};
use crate::path::{Envelope, FlowKey, PacketWriter};
use crate::wire::packet::{self, ACK, SYN, Segment};
use crate::wire::{MIN_SEGMENT_BYTES, SYN_WINDOW, WINDOW_SCALE};

/// The MSS to assume when a middlebox has removed the option (RFC 9293, section 3.7.1).
const DEFAULT_MSS: usize = 536;

impl Flow {
    /// Returns a flow that has not exchanged SYNs.
    pub fn new_unconnected(
        key: FlowKey,
        segment_size: usize,
        arrival_engine: usize,
        random: &mut fastrand::Rng,
        uses_ecn: bool,
    ) -> Self {
        let setup = FlowSetup {
            key,
            local_sequence: random.u32(..),
            remote_sequence: 0,
            send_segment_size: segment_size,
            receive_segment_size: segment_size,
            window_scale: WINDOW_SCALE,
            sack_permitted: true,
            uses_ecn,
            receives_tags: false,
            timestamps: None,
            rtt_ns: 0,
            probe_allowance_ns: 0,
            arrival_engine,
        };
        Self::new(0, &setup)
    }

    /// Adopts the sequence number and options of the peer's SYN or SYN-ACK.
    pub fn apply_syn(&mut self, segment: &Segment<'_>) {
        self.remote_sequence = segment.header.sequence.wrapping_add(1);
        self.window_scale = segment
            .get_window_scale()
            .map(|scale| scale.min(WINDOW_SCALE));
        self.sack_permitted = segment.is_sack_permitted();
        let segment_size = self
            .get_segment_size()
            .min(segment.get_mss().unwrap_or(DEFAULT_MSS));
        self.sender = super::Sender::new(segment_size.max(MIN_SEGMENT_BYTES), 0, 0);
    }

    /// Sets the timeouts, before the first record is sent.
    pub fn set_initial_rtt(&mut self, sample: Nanos, probe_allowance_ns: Nanos) {
        self.sender = super::Sender::new(self.get_segment_size(), sample, probe_allowance_ns);
    }

    /// Returns whether `segment` repeats the SYN or SYN-ACK that opened this flow.
    pub fn is_own_syn(&self, segment: &Segment<'_>) -> bool {
        segment.header.sequence.wrapping_add(1) == self.remote_sequence
    }

    /// Returns whether `segment` answers this flow's SYN.
    pub fn is_syn_acknowledged(&self, segment: &Segment<'_>) -> bool {
        segment.has_flag(ACK) && segment.header.acknowledgment == self.local_sequence
    }

    /// Sends a SYN with `extra_flags`: ACK to answer one, and PSH for the second mark.
    pub fn send_syn(&mut self, extra_flags: u8, writer: &mut PacketWriter<'_, impl Output>) {
        let mut envelope = self.build_envelope(0, Class::Short, SYN_WINDOW);
        envelope.sequence = self.local_sequence.wrapping_sub(1);
        envelope.flags = SYN | extra_flags;
        envelope.is_ecn_capable = false;
        let window_scale = self.window_scale.map(|_| WINDOW_SCALE);
        envelope.send_empty(
            &packet::encode_syn_options(
                self.receive_segment_size,
                window_scale,
                self.sack_permitted,
            ),
            writer,
        );
    }

    /// Returns the RST that answers a SYN-ACK.
    pub fn build_syn_reset(&self) -> Envelope {
        Envelope::new_reset(self.key, self.local_sequence, None)
    }
}
