//! The transmit and receive queues of a virtio NIC. They are empty while no driver runs.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tframe_fabric::{Header, MAX_HEADER_LEN};

use super::ETHERNET_HEADER;
use super::ring::{Buffer, Ring, WRITE};

/// Size of `virtio_net_hdr_v1`, which precedes each frame.
const HEADER_BYTES: usize = 12;
const NEEDS_CHECKSUM: u8 = 1;
const DATA_VALID: u8 = 2;
const MAX_FRAME_BYTES: usize = 66_000;
/// Descriptors that are returned together, so that the write is not to a line that the driver is filling.
const COMPLETION_BATCH: u32 = 32;
/// How many buffers ahead of the current one a receive queue prefetches, and how much of each.
const PREFETCH_DISTANCE: u32 = 4;
const PREFETCH_BYTES: usize = 768;
/// How long the control thread waits for a queue's thread to give up a ring.
const STOP_TIMEOUT: Duration = Duration::from_millis(200);

/// Passes a ring from the control thread to the thread that polls it.
#[derive(Default)]
pub(super) struct RingSlot {
    has_changed: AtomicBool,
    ring: Mutex<Option<Ring>>,
}

impl RingSlot {
    pub fn set_ring(&self, ring: Option<Ring>) {
        let mut guard = self.ring.lock().expect("no holder panics");
        *guard = ring;
        self.has_changed.store(true, Ordering::Relaxed);
    }

    /// Waits until the queue has seen the last change or has been dropped.
    pub fn wait_for_queue(self: &Arc<Self>) {
        let deadline = Instant::now() + STOP_TIMEOUT;
        while self.has_changed.load(Ordering::Acquire)
            && Arc::strong_count(self) > 1
            && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    /// Returns the argument of `set_ring`, if that has been called since the last call.
    #[inline(always)]
    fn take_change(&self) -> Option<Option<Ring>> {
        self.has_changed.load(Ordering::Relaxed).then(|| {
            let mut guard = self.ring.lock().expect("no holder panics");
            self.has_changed.store(false, Ordering::Release);
            guard.take()
        })
    }
}

/// A frame or burst that the host has sent.
#[derive(Clone, Copy)]
pub struct SentFrame<'a> {
    /// The Ethernet frame. It is empty if the descriptors are invalid.
    pub bytes: &'a [u8],
    /// Payload bytes per segment, if the NIC must segment the frame.
    pub segment_size: Option<u16>,
    /// Whether the checksum field holds only the pseudo-header sum.
    pub needs_checksum: bool,
}

impl<'a> SentFrame<'a> {
    /// Returns the IPv4 packet, or nothing if the frame has another protocol.
    #[inline]
    pub fn get_ipv4_packet(&self) -> &'a [u8] {
        match self.bytes.split_first_chunk::<{ ETHERNET_HEADER.len() }>() {
            Some(([.., 0x08, 0x00], packet)) => packet,
            _ => &[],
        }
    }
}

struct HeldFrame {
    bytes: *const [u8],
    id: u16,
    end_position: u32,
    /// The content of a frame that has several descriptors.
    _gathered: Option<Box<[u8]>>,
}

/// What the host sends. A frame's bytes stay where they are until it is released.
pub struct TransmitQueue {
    slot: Arc<RingSlot>,
    ring: Option<Ring>,
    position: u32,
    used_position: u32,
    held: VecDeque<HeldFrame>,
    /// How many of `held` are from a ring that has been stopped.
    stale_count: usize,
    /// Keeps the memory of those frames mapped.
    stale_rings: Vec<Ring>,
}

// SAFETY: The pointers are into memory that the rings keep mapped, or into the queue's own boxes.
unsafe impl Send for TransmitQueue {}

impl TransmitQueue {
    pub(super) fn new(slot: Arc<RingSlot>) -> Self {
        Self {
            slot,
            ring: None,
            position: 0,
            used_position: 0,
            held: VecDeque::new(),
            stale_count: 0,
            stale_rings: Vec::new(),
        }
    }

    /// Starts to load the next descriptor, so that the cache misses of several queues overlap.
    #[inline]
    pub fn prefetch_descriptor(&self) {
        if let Some(ring) = &self.ring {
            ring.prefetch_descriptor(self.position);
        }
    }

    /// Takes at most `max_count` frames, starts to load their headers, and returns their number.
    #[inline]
    pub fn take_frames(&mut self, max_count: usize) -> usize {
        if let Some(ring) = self.slot.take_change() {
            let stopped_ring = std::mem::replace(&mut self.ring, ring);
            self.stale_rings
                .extend(stopped_ring.filter(|_| !self.held.is_empty()));
            (self.position, self.used_position, self.stale_count) = (0, 0, self.held.len());
        }
        let Some(ring) = &self.ring else { return 0 };
        for frame_count in 0..max_count {
            let Some(mut buffer) = ring.get_buffer(self.position) else {
                return frame_count;
            };
            self.position = self.position.wrapping_add(1);
            let gathered = buffer
                .has_next
                .then(|| gather_chain(ring, &mut self.position, &mut buffer));
            // SAFETY: The ring has checked the buffer, which belongs to the device until it is used.
            let bytes = gathered.as_deref().unwrap_or(unsafe { &*buffer.bytes });
            tframe_io::prefetch(&bytes[..bytes.len().min(129)]);
            self.held.push_back(HeldFrame {
                bytes,
                id: buffer.id,
                end_position: self.position,
                _gathered: gathered,
            });
        }
        max_count
    }

    /// Returns the taken frame that `later_count` others follow.
    ///
    /// # Panics
    /// If that frame has been released.
    #[inline(always)]
    pub fn get_frame(&self, later_count: usize) -> SentFrame<'_> {
        // SAFETY: A held frame has not been returned to the driver.
        let bytes = unsafe { &*self.held[self.held.len() - 1 - later_count].bytes };
        let (header, bytes) = bytes
            .split_first_chunk()
            .unwrap_or((&[0; HEADER_BYTES], &[]));
        SentFrame {
            bytes,
            segment_size: (header[1] != 0).then(|| u16::from_le_bytes([header[4], header[5]])),
            needs_checksum: header[0] & NEEDS_CHECKSUM != 0,
        }
    }

    /// Gives up the oldest taken frame.
    #[inline]
    pub fn release_frame(&mut self) {
        let Some(frame) = self.held.pop_front() else {
            return;
        };
        if self.stale_count > 0 {
            self.stale_count -= 1;
            if self.stale_count == 0 {
                self.stale_rings.clear();
            }
        } else if frame.end_position.wrapping_sub(self.used_position) >= COMPLETION_BATCH
            && let Some(ring) = &self.ring
        {
            ring.mark_used(self.used_position, frame.id, 0, 0);
            self.used_position = frame.end_position;
        }
    }
}

/// Copies the chain that starts with `buffer`, and leaves its last buffer there.
#[cold]
fn gather_chain(ring: &Ring, position: &mut u32, buffer: &mut Buffer) -> Box<[u8]> {
    let mut bytes = Vec::with_capacity(2048);
    loop {
        if bytes.len() + buffer.bytes.len() <= MAX_FRAME_BYTES {
            // SAFETY: The ring has checked the buffer, which belongs to the device until it is used.
            bytes.extend_from_slice(unsafe { &*buffer.bytes });
        }
        let Some(next) = ring.get_buffer(*position).filter(|_| buffer.has_next) else {
            return bytes.into();
        };
        (*buffer, *position) = (next, position.wrapping_add(1));
    }
}

/// What the host receives.
pub struct ReceiveQueue {
    slot: Arc<RingSlot>,
    ring: Option<Ring>,
    used_position: u32,
    /// The identifier and length of each buffer that has been written since the last `publish_frames`.
    written: Vec<(u16, u32)>,
    needs_notification: bool,
}

impl ReceiveQueue {
    pub(super) fn new(slot: Arc<RingSlot>) -> Self {
        Self {
            slot,
            ring: None,
            used_position: 0,
            written: Vec::new(),
            needs_notification: false,
        }
    }

    /// Lends the next buffer to `write_frame`, and marks its checksums as verified. Returns `false`
    /// if the host has provided no buffer of `length` bytes.
    #[inline(always)]
    pub fn write_frame(&mut self, length: usize, write_frame: impl FnOnce(&mut [u8])) -> bool {
        let Some(ring) = &self.ring else { return false };
        let position = self.used_position.wrapping_add(self.written.len() as u32);
        let Some(buffer) = ring.get_buffer(position) else {
            return false;
        };
        // SAFETY: The ring has checked the buffer, which belongs to the device until it is used.
        let Some(bytes) = unsafe { &mut *buffer.bytes }.get_mut(..HEADER_BYTES + length) else {
            return false;
        };
        ring.prefetch_descriptor(position.wrapping_add(4 * PREFETCH_DISTANCE));
        if let Some(later) = ring.get_buffer(position.wrapping_add(PREFETCH_DISTANCE)) {
            // SAFETY: As above.
            let later = unsafe { &*later.bytes };
            // Full segments come in runs.
            tframe_io::prefetch_for_write(
                &later[..later.len().min(bytes.len().max(PREFETCH_BYTES))],
            );
        }
        let (header, frame) = bytes.split_at_mut(HEADER_BYTES);
        header.fill(0);
        header[0] = DATA_VALID;
        // The number of buffers.
        header[10] = 1;
        write_frame(frame);
        self.written.push((buffer.id, bytes.len() as u32));
        true
    }

    /// Like [`write_frame`](Self::write_frame), for one IPv4 packet.
    #[inline(always)]
    pub fn write_packet(&mut self, header: &Header, payload: &[u8]) -> bool {
        let payload_offset = ETHERNET_HEADER.len() + header.get_len();
        self.write_frame(payload_offset + payload.len(), |frame| {
            let (link_header, packet) = frame.split_at_mut(ETHERNET_HEADER.len());
            link_header.copy_from_slice(&ETHERNET_HEADER);
            if let Some(buffer) = packet.first_chunk_mut() {
                header.write(payload.len(), buffer);
            } else {
                let mut buffer = [0; MAX_HEADER_LEN];
                let header_len = header.write(payload.len(), &mut buffer);
                packet[..header_len].copy_from_slice(&buffer[..header_len]);
            }
            frame[payload_offset..].copy_from_slice(payload);
        })
    }

    /// Makes the written frames visible. Call it regularly, also when there are none.
    #[inline]
    pub fn publish_frames(&mut self) {
        if let Some(ring) = &self.ring {
            for (id, length) in self.written.drain(..) {
                ring.mark_used(self.used_position, id, length, WRITE);
                self.used_position = self.used_position.wrapping_add(1);
                self.needs_notification = true;
            }
        }
        if let Some(ring) = self.slot.take_change() {
            (self.ring, self.used_position) = (ring, 0);
        }
    }

    /// Wakes the host if it sleeps and frames have been published since the last call. This waits
    /// for the stores of those frames, so it is cheapest some time after them.
    #[inline]
    pub fn notify_host(&mut self) {
        if std::mem::take(&mut self.needs_notification)
            && let Some(ring) = &self.ring
        {
            // The driver sees the frames, or this sees that it has enabled interrupts.
            fence(Ordering::SeqCst);
            ring.notify_driver();
        }
    }
}
