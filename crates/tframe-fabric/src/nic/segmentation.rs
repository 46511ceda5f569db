//! Segmentation offload.

use crate::{Packet, Payload, Protocol, flags};

/// Splits a burst as Linux does: seq and the IP identification advance, CWR stays on the first
/// segment, PSH and FIN stay on the last, and every other field is copied.
///
/// A payload of at most `segment_size` bytes, or a `segment_size` of 0, gives one segment.
#[inline(always)]
pub fn segment_packet<P: Payload>(
    burst: Packet<P>,
    segment_size: usize,
    mut emit: impl FnMut(Packet<P>),
) {
    let total_len = burst.get_payload_len();
    if segment_size == 0 || total_len <= segment_size {
        return emit(burst);
    }
    for (index, start) in (0..total_len).step_by(segment_size).enumerate() {
        let end = total_len.min(start + segment_size);
        let mut header = burst.header;
        header.ip_id = header.ip_id.wrapping_add(index as u16);
        if header.protocol == Protocol::Tcp {
            header.seq = header.seq.wrapping_add(start as u32);
        }
        if start > 0 {
            header.flags &= !flags::CWR;
        }
        if end < total_len {
            header.flags &= !(flags::PSH | flags::FIN);
        }
        let mut segment = Packet::new(header, burst.payload.slice(start..end));
        segment.source_host = burst.source_host;
        emit(segment);
    }
}
