//! The CPU time that a simulated core is charged.

use serde::Serialize;

/// A packet with this much payload is charged as a segment of a long message.
const MIN_FULL_SEGMENT_BYTES: usize = 1400;

/// The packet device whose costs are charged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Device {
    /// DPDK, which receives long messages as single segments
    #[default]
    Dpdk,
    /// Shared-memory ring
    Ring,
    /// AF_PACKET
    Packet,
    /// AF_XDP in copy mode
    Xdp,
    /// No CPU cost, to see the network and the protocol alone
    Free,
}

/// CPU costs of the engine and its device. A burst or a coalesced packet counts as one packet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CostTable {
    /// The device that the costs were measured on.
    pub device: Device,
    /// One pass through the driver's loop.
    pub poll_ns: u64,
    /// Sending a packet.
    pub transmit_packet_ns: u64,
    /// Sending each further segment of a burst.
    pub transmit_segment_ns: u64,
    /// Receiving a packet.
    pub receive_packet_ns: u64,
    /// Receiving a full segment, on a device that does not coalesce them.
    pub receive_segment_ns: u64,
    /// Receiving a packet and passing it to another engine, which pays `handoff_work_ns`.
    pub forward_packet_ns: u64,
    /// Processing a packet or any other hand-off from another engine.
    #[serde(rename = "forwarded_packet_ns")]
    pub handoff_work_ns: u64,
    /// An expired timer.
    pub timer_ns: u64,
    /// Going to sleep and waking up.
    pub wake_ns: u64,
    /// Delay until a sleeping thread runs.
    pub wake_delay_ns: u64,
    /// Accepting a send or delivering a message.
    pub message_ns: u64,
    /// Sending or receiving 1,000 payload bytes.
    pub kilobyte_ns: u64,
    /// Reading or writing a fallback socket.
    pub stream_call_ns: u64,
    /// Delay until a core sees work that another core has handed to it. Neither is busy for it.
    pub handoff_ns: u64,
    /// Verifying or answering one of the three flights of a TLS handshake.
    pub tls_flight_ns: u64,
}

impl CostTable {
    /// Returns the costs of `device`. `docs/simulator.md` says how they were measured.
    pub fn new(device: Device) -> Self {
        let ring = Self {
            device,
            poll_ns: 120,
            transmit_packet_ns: 130,
            receive_packet_ns: 180,
            receive_segment_ns: 0,
            transmit_segment_ns: 0,
            forward_packet_ns: 100,
            handoff_work_ns: 190,
            timer_ns: 30,
            wake_ns: 8000,
            wake_delay_ns: 20_000,
            message_ns: 50,
            kilobyte_ns: 70,
            stream_call_ns: 7000,
            handoff_ns: 300,
            tls_flight_ns: 0,
        };
        let add_kernel = |transmit_packet_ns, receive_packet_ns| Self {
            transmit_packet_ns,
            receive_packet_ns,
            forward_packet_ns: ring.forward_packet_ns + receive_packet_ns - ring.receive_packet_ns,
            kilobyte_ns: 200,
            ..ring
        };
        match device {
            Device::Dpdk => Self {
                poll_ns: 250,
                transmit_packet_ns: 265,
                receive_packet_ns: 315,
                forward_packet_ns: 200,
                handoff_work_ns: 280,
                receive_segment_ns: 340,
                transmit_segment_ns: 290,
                ..ring
            },
            Device::Ring => ring,
            Device::Packet => add_kernel(4000, 350),
            Device::Xdp => add_kernel(3100, 350),
            Device::Free => ring.scale_costs(0.0),
        }
    }

    /// Adds the costs of AES-128-GCM with VAES, less those of the checksums that it replaces.
    pub(super) fn add_tls_costs(mut self) -> Self {
        if self.device != Device::Free {
            self.transmit_packet_ns += 130;
            self.receive_packet_ns += 130;
            self.kilobyte_ns += 85;
            self.tls_flight_ns += 250_000;
        }
        self
    }

    pub(super) fn scale_costs(mut self, factor: f64) -> Self {
        let Self {
            device: _,
            poll_ns,
            transmit_packet_ns,
            receive_packet_ns,
            receive_segment_ns,
            transmit_segment_ns,
            forward_packet_ns,
            handoff_work_ns,
            timer_ns,
            wake_ns,
            wake_delay_ns,
            message_ns,
            kilobyte_ns,
            stream_call_ns,
            handoff_ns,
            tls_flight_ns,
        } = &mut self;
        for cost in [
            poll_ns,
            transmit_packet_ns,
            receive_packet_ns,
            receive_segment_ns,
            transmit_segment_ns,
            forward_packet_ns,
            handoff_work_ns,
            timer_ns,
            wake_ns,
            wake_delay_ns,
            message_ns,
            kilobyte_ns,
            stream_call_ns,
            handoff_ns,
            tls_flight_ns,
        ] {
            *cost = (*cost as f64 * factor).round() as u64;
        }
        self
    }

    /// Returns whether the device merges the segments of a flow before the engine reads them.
    pub(super) fn has_coalescing(&self) -> bool {
        self.device != Device::Dpdk
    }

    /// Returns what a packet with `length` payload bytes costs even if it is forwarded.
    pub(super) fn compute_arrival_cost(&self, length: usize) -> u64 {
        let packet_ns = match length >= MIN_FULL_SEGMENT_BYTES && !self.has_coalescing() {
            true => self.receive_segment_ns,
            false => self.receive_packet_ns,
        };
        (packet_ns + self.forward_packet_ns).saturating_sub(self.receive_packet_ns)
            + self.get_byte_cost(length)
    }

    pub(super) fn get_byte_cost(&self, length: usize) -> u64 {
        length as u64 * self.kilobyte_ns / 1000
    }
}
