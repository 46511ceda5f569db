//! One engine's input and output: a packet device and kernel TCP streams.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use smallvec::SmallVec;
use tframe_io::{Device, DeviceCounters, LentPacket, PacketBatch};
use tframe_proto::{Action, Engine, Handler, Nanos, Output, Packet, StreamId};

use super::signal::Signal;
use super::streams::Streams;
use crate::clock::CachedClock;
use crate::memory::MemoryDevice;

/// What carries framed packets.
pub(crate) enum PacketDevice {
    /// The endpoint is TCP-only.
    Absent,
    Real(Box<dyn Device>),
    Memory(MemoryDevice),
}

pub(crate) struct Backend {
    device: PacketDevice,
    /// Duplicates of the device's descriptors, so that sleeping does not allocate.
    descriptors: Vec<OwnedFd>,
    /// `None` on a memory network.
    pub(super) streams: Option<Streams>,
    has_written: bool,
    /// How many more packets the current `transmit` call may send.
    packet_budget: usize,
}

impl Backend {
    pub(crate) fn new(device: PacketDevice, streams: Option<Streams>) -> io::Result<Self> {
        let descriptors = match &device {
            PacketDevice::Real(device) => device.list_descriptors(),
            _ => Vec::new(),
        };
        let descriptors = descriptors
            .iter()
            .map(|descriptor| descriptor.try_clone_to_owned())
            .collect::<io::Result<_>>()?;
        Ok(Self {
            device,
            descriptors,
            streams,
            has_written: false,
            packet_budget: 0,
        })
    }

    /// Gives a bounded batch of input to `engine` and returns the number of packets and streams.
    pub(super) fn receive(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        handler: &mut Option<impl Handler>,
    ) -> usize {
        let mut clock = CachedClock::default();
        let mut handle_batch = |batch: PacketBatch<'_, '_>| {
            let batch = batch.map(|packet| (packet.bytes, packet.is_checksum_verified));
            engine.handle_packets(now, batch, handler.as_mut(), || clock.read_upper_bound())
        };
        let packet_count = match &mut self.device {
            PacketDevice::Absent => 0,
            PacketDevice::Real(device) => device.receive_batches(&mut handle_batch),
            PacketDevice::Memory(device) => device.receive(|bytes, is_checksum_verified| {
                handle_batch(&mut std::iter::once(LentPacket {
                    bytes,
                    is_checksum_verified,
                    arrived_at: None,
                }))
            }),
        };
        if let PacketDevice::Memory(device) = &mut self.device {
            return packet_count + usize::from(device.serve_streams(now, engine));
        }
        let ready_count = self
            .streams
            .as_mut()
            .map_or(0, |streams| streams.find_ready(now));
        for _ in 0..ready_count {
            self.run_actions(now, engine);
            if let Some(streams) = &mut self.streams {
                streams.serve_ready(now, engine);
            }
        }
        packet_count + ready_count
    }

    /// Writes what is due, up to about `packet_limit` packets, and returns whether there was anything.
    pub(super) fn transmit(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        packet_limit: usize,
    ) -> bool {
        self.packet_budget = packet_limit;
        engine.transmit(now, self);
        if let PacketDevice::Real(device) = &mut self.device {
            device.flush();
        }
        std::mem::take(&mut self.has_written)
    }

    /// Carries out the engine's actions and returns whether there were any.
    pub(super) fn run_actions(&mut self, now: Nanos, engine: &mut Engine) -> bool {
        let mut has_run = false;
        while let Some(action) = engine.poll_action() {
            has_run = true;
            if let PacketDevice::Memory(device) = &mut self.device {
                device.run_action(now, engine, action);
                continue;
            }
            match (&action, &mut self.streams) {
                (
                    &Action::Connect {
                        stream,
                        remote,
                        local_port,
                    },
                    Some(streams),
                ) => {
                    streams.connect(now, engine, stream, remote, local_port);
                }
                (
                    &(Action::Close { stream, .. } | Action::Transfer { stream, .. }),
                    Some(streams),
                ) => {
                    streams.release(stream, action);
                }
                (Action::Connect { .. } | Action::Close { .. } | Action::Transfer { .. }, None) => {
                }
                (
                    &Action::Steer {
                        remote,
                        local_port,
                        engine,
                    },
                    _,
                ) => {
                    if let PacketDevice::Real(device) = &mut self.device {
                        device.steer_flow(remote, local_port, engine);
                    }
                }
            }
        }
        has_run
    }

    pub(super) fn get_next_deadline(&self) -> Nanos {
        self.streams
            .as_ref()
            .map_or(Nanos::MAX, Streams::get_next_deadline)
    }

    /// Sleeps until input arrives, `signal` is raised or `timeout_ns` has passed.
    pub(super) fn sleep(&mut self, signal: &Signal, timeout_ns: Nanos) {
        if let PacketDevice::Real(device) = &mut self.device
            && !device.prepare_sleep()
        {
            return;
        }
        if !signal.begin_sleep() {
            return;
        }
        let mut watched = SmallVec::<[PollFd<'_>; 16]>::new();
        watched.push(PollFd::new(signal, PollFlags::IN));
        watched.extend(
            self.streams
                .iter()
                .map(|streams| PollFd::new(streams, PollFlags::IN)),
        );
        watched.extend(
            self.descriptors
                .iter()
                .map(|descriptor| PollFd::new(descriptor, PollFlags::IN)),
        );
        let timeout = Timespec::try_from(Duration::from_nanos(timeout_ns)).ok();
        // After EINTR the caller polls and sleeps again.
        _ = rustix::event::poll(&mut watched, timeout.as_ref());
        let is_ready = |index: usize| {
            watched
                .get(index)
                .is_some_and(|entry| !entry.revents().is_empty())
        };
        let (is_signalled, has_stream_input) = (is_ready(0), is_ready(1));
        drop(watched);
        signal.end_sleep(is_signalled);
        if has_stream_input && let Some(streams) = &mut self.streams {
            streams.mark_readable();
        }
    }

    pub(super) fn get_device_counters(&mut self) -> DeviceCounters {
        match &mut self.device {
            PacketDevice::Real(device) => device.get_counters(),
            _ => DeviceCounters::default(),
        }
    }
}

impl Output for Backend {
    #[inline]
    fn has_capacity(&mut self) -> bool {
        match &mut self.device {
            _ if self.packet_budget == 0 => false,
            PacketDevice::Real(device) => device.has_capacity(),
            _ => true,
        }
    }

    #[inline]
    fn send_packet(&mut self, packet: Packet<'_>) {
        self.has_written = true;
        self.packet_budget = self.packet_budget.saturating_sub(1);
        match &mut self.device {
            PacketDevice::Absent => {}
            PacketDevice::Real(device) => device.send_packet(packet),
            PacketDevice::Memory(device) => device.send_packet(&packet),
        }
    }

    fn write_stream(&mut self, stream: StreamId, bytes: &[u8]) -> usize {
        self.has_written = true;
        if let PacketDevice::Memory(device) = &self.device {
            return device.write_stream(stream, bytes);
        }
        self.streams
            .as_mut()
            .map_or(0, |streams| streams.write(stream, bytes))
    }
}
