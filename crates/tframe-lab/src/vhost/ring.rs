//! The device's side of a packed virtqueue (virtio 1.1, section 2.7).
//!
//! A position counts descriptors from the start, so the bit above the index gives the wrap counter.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};

use super::memory::Memory;

const NEXT: u16 = 1;
pub(super) const WRITE: u16 = 2;
const AVAILABLE: u16 = 1 << 7;
const USED: u16 = 1 << 15;
const EVENTS_DISABLED: u16 = 1;

#[repr(C)]
struct Descriptor {
    address: AtomicU64,
    length: AtomicU32,
    id: AtomicU16,
    flags: AtomicU16,
}

#[repr(C)]
struct EventSuppression {
    _position: AtomicU16,
    flags: AtomicU16,
}

/// What an available descriptor refers to. It is empty if its address is invalid.
#[derive(Clone, Copy)]
pub(super) struct Buffer {
    pub bytes: *mut [u8],
    pub id: u16,
    pub has_next: bool,
}

pub(super) struct Ring {
    memory: Arc<Memory>,
    descriptors: *const Descriptor,
    size: u32,
    driver_events: *const EventSuppression,
    interrupt: Option<OwnedFd>,
}

// SAFETY: The pointers are into `memory`, and refer to atomic fields.
unsafe impl Send for Ring {}

fn find_array<T>(memory: &Memory, address: u64, count: u32) -> Result<*const T> {
    (memory.translate_address(address, size_of::<T>() * count as usize))
        .map(|pointer| pointer.cast_const().cast::<T>())
        .filter(|pointer| pointer.is_aligned())
        .with_context(|| {
            format!("the ring address {address:#x} is misaligned or outside the shared memory")
        })
}

impl Ring {
    /// Takes over an unused ring, given its descriptors and the driver's and the device's event areas.
    pub fn open(
        memory: Arc<Memory>,
        size: u32,
        addresses: [u64; 3],
        interrupt: Option<OwnedFd>,
    ) -> Result<Self> {
        ensure!(
            size.is_power_of_two(),
            "the ring size {size} is not a power of two"
        );
        let device_events = find_array::<EventSuppression>(&memory, addresses[2], 1)?;
        // SAFETY: `find_array` has checked the pointer.
        let device_events = unsafe { &*device_events };
        // The back end polls.
        device_events
            .flags
            .store(EVENTS_DISABLED, Ordering::Relaxed);
        Ok(Self {
            descriptors: find_array(&memory, addresses[0], size)?,
            driver_events: find_array(&memory, addresses[1], 1)?,
            memory,
            size,
            interrupt,
        })
    }

    #[inline(always)]
    fn get_descriptor(&self, position: u32) -> &Descriptor {
        // SAFETY: `open` has checked `size` descriptors.
        unsafe { &*self.descriptors.add((position & (self.size - 1)) as usize) }
    }

    #[inline(always)]
    pub fn prefetch_descriptor(&self, position: u32) {
        tframe_io::prefetch(std::slice::from_ref(self.get_descriptor(position)));
    }

    /// Returns the buffer at `position` if the driver has made it available.
    #[inline(always)]
    pub fn get_buffer(&self, position: u32) -> Option<Buffer> {
        let descriptor = self.get_descriptor(position);
        let flags = descriptor.flags.load(Ordering::Acquire);
        let expected = if position & self.size == 0 {
            AVAILABLE
        } else {
            USED
        };
        if flags & (AVAILABLE | USED) != expected {
            return None;
        }
        let length = descriptor.length.load(Ordering::Relaxed) as usize;
        let start = self
            .memory
            .translate_address(descriptor.address.load(Ordering::Relaxed), length);
        Some(Buffer {
            bytes: start.map_or(&mut [], |start| {
                std::ptr::slice_from_raw_parts_mut(start, length)
            }),
            id: descriptor.id.load(Ordering::Relaxed),
            has_next: flags & NEXT != 0,
        })
    }

    /// Returns buffer `id` to the driver, and with it all earlier ones from `position` on.
    #[inline(always)]
    pub fn mark_used(&self, position: u32, id: u16, length: u32, flags: u16) {
        let descriptor = self.get_descriptor(position);
        descriptor.id.store(id, Ordering::Relaxed);
        descriptor.length.store(length, Ordering::Relaxed);
        let wrap_flags = if position & self.size == 0 {
            AVAILABLE | USED
        } else {
            0
        };
        descriptor
            .flags
            .store(flags | wrap_flags, Ordering::Release);
    }

    /// Interrupts the driver unless it is polling. A fence must separate this from `mark_used`.
    #[inline]
    pub fn notify_driver(&self) {
        // SAFETY: `open` has checked the pointer.
        let flags = unsafe { &*self.driver_events }
            .flags
            .load(Ordering::Relaxed);
        if flags != EVENTS_DISABLED
            && let Some(interrupt) = &self.interrupt
        {
            // This fails only if the counter is at its maximum, which also wakes the driver.
            let _ = rustix::io::write(interrupt, &1_u64.to_ne_bytes());
        }
    }
}
