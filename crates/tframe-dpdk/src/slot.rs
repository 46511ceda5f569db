//! An engine's device across the closes and opens of its port. Without queues, it drops packets.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use tframe_io::{Device, DeviceCounters, PacketBatch, PacketHead};
use tframe_proto::Packet;

use crate::device::DpdkDevice;
use crate::supervisor::SupervisorThread;

/// Where the supervisor leaves an engine's next queues.
pub struct Slot {
    next_device: Mutex<Option<DpdkDevice>>,
    /// Written under the lock.
    has_changed: AtomicBool,
    change_event: OwnedFd,
    /// Has `change_event` and the current device's descriptors. They are edge-triggered, because
    /// some drivers must read their interrupt descriptor themselves and others never do.
    epoll: OwnedFd,
}

impl Slot {
    pub fn new() -> io::Result<Arc<Self>> {
        let slot = Self {
            next_device: Mutex::default(),
            has_changed: AtomicBool::new(false),
            change_event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
        };
        slot.watch_descriptor(slot.change_event.as_fd())?;
        Ok(slot.into())
    }

    fn watch_descriptor(&self, descriptor: BorrowedFd<'_>) -> rustix::io::Result<()> {
        epoll::add(
            &self.epoll,
            descriptor,
            EventData::new_u64(0),
            EventFlags::IN | EventFlags::ET,
        )
    }

    /// Makes the engine drop its queues at its next pass, and take `device`.
    pub fn replace_device(&self, device: Option<DpdkDevice>) {
        self.exchange_device(device, true);
        // This fails only if the counter is at its maximum.
        _ = rustix::io::write(&self.change_event, &1_u64.to_ne_bytes());
    }

    fn exchange_device(&self, device: Option<DpdkDevice>, has_changed: bool) -> Option<DpdkDevice> {
        let mut next_device = self
            .next_device
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        self.has_changed.store(has_changed, Ordering::SeqCst);
        std::mem::replace(&mut next_device, device)
    }
}

pub struct SlotDevice {
    device: Option<DpdkDevice>,
    slot: Arc<Slot>,
    /// Whether the slot's `epoll` has every descriptor of `device`.
    can_sleep: bool,
    /// Those of the previous devices.
    counters: DeviceCounters,
    _supervisor: Arc<SupervisorThread>,
}

impl SlotDevice {
    pub fn new(slot: Arc<Slot>, supervisor: Arc<SupervisorThread>) -> Self {
        let mut device = Self {
            device: None,
            slot,
            can_sleep: true,
            counters: DeviceCounters::default(),
            _supervisor: supervisor,
        };
        device.take_next_device();
        device
    }

    #[cold]
    fn take_next_device(&mut self) {
        self.counters = self.get_counters();
        self.device = self.slot.exchange_device(None, false);
        let mut descriptors = self.device.iter().flat_map(Device::list_descriptors);
        self.can_sleep =
            descriptors.all(|descriptor| self.slot.watch_descriptor(descriptor).is_ok());
    }

    /// Every call checks for a change, because an engine that was not polled may transmit first.
    #[inline(always)]
    fn get_device(&mut self) -> Option<&mut DpdkDevice> {
        if self.slot.has_changed.load(Ordering::Relaxed) {
            self.take_next_device();
        }
        self.device.as_mut()
    }
}

impl Device for SlotDevice {
    fn receive_batches(&mut self, handler: &mut dyn FnMut(PacketBatch<'_, '_>)) -> usize {
        self.get_device()
            .map_or(0, |device| device.receive_batches(handler))
    }

    fn has_capacity(&mut self) -> bool {
        self.get_device().is_none_or(Device::has_capacity)
    }

    fn send_in_place(&mut self, head: PacketHead<'_>, write_payload: &mut dyn FnMut(&mut [u8])) {
        match &mut self.device {
            Some(device) => device.send_in_place(head, write_payload),
            None => self.counters.send_drops += 1,
        }
    }

    fn send_packet(&mut self, packet: Packet<'_>) {
        match &mut self.device {
            Some(device) => device.send_packet(packet),
            None => self.counters.send_drops += 1,
        }
    }

    fn flush(&mut self) {
        self.get_device().map(Device::flush);
    }

    fn prepare_sleep(&mut self) -> bool {
        // This clears the earlier events. After EINTR they only end the sleep early.
        _ = epoll::wait(
            &self.slot.epoll,
            &mut [MaybeUninit::uninit(); 4],
            Some(&Timespec::default()),
        );
        self.get_device().is_none_or(Device::prepare_sleep) && self.can_sleep
    }

    fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        vec![self.slot.epoll.as_fd()]
    }

    fn refresh_routes(&mut self) {
        if let Some(device) = self.get_device() {
            device.refresh_routes();
        }
    }

    fn confirm_neighbours(&mut self, is_acknowledged: tframe_io::AcknowledgmentCheck<'_>) {
        if let Some(device) = self.get_device() {
            device.confirm_neighbours(is_acknowledged);
        }
    }

    fn steer_flow(&mut self, remote: SocketAddr, local_port: u16, engine: Option<usize>) {
        if let Some(device) = self.get_device() {
            device.steer_flow(remote, local_port, engine);
        }
    }

    fn request_rule(&mut self, remote: SocketAddr, local_port: u16, engine: usize) {
        if let Some(device) = self.get_device() {
            device.request_rule(remote, local_port, engine);
        }
    }

    fn get_counters(&mut self) -> DeviceCounters {
        let current = self
            .device
            .as_mut()
            .map(Device::get_counters)
            .unwrap_or_default();
        DeviceCounters {
            sent_packets: self.counters.sent_packets + current.sent_packets,
            received_packets: self.counters.received_packets + current.received_packets,
            send_drops: self.counters.send_drops + current.send_drops,
            receive_drops: self.counters.receive_drops + current.receive_drops,
        }
    }
}

impl Drop for SlotDevice {
    fn drop(&mut self) {
        self.slot.exchange_device(None, false);
    }
}
