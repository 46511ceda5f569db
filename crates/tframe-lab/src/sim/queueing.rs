//! Where the packets of short messages wait.

use serde::Serialize;
use tframe_fabric::{Delivery, Stage};
use tframe_proto::Nanos;

use crate::report::Distribution;

/// One packet or message in this many is recorded.
pub(super) const SAMPLE_PERIOD: u64 = 8;

const NETWORK_STAGES: [Stage; 4] = [Stage::Nic, Stage::Uplink, Stage::Spine, Stage::Downlink];
const STAGE_NAMES: [&str; 6] = [
    "sender_cpu",
    "nic",
    "uplink",
    "spine",
    "downlink",
    "receiver_cpu",
];

/// Samples of the waits of packets that have a payload and no tag.
#[derive(Default)]
pub(super) struct Queueing {
    packet_count: u64,
    /// In the order of `STAGE_NAMES`.
    stages: [Distribution; 6],
}

impl Queueing {
    /// Records a packet that a core takes from its receive queue at `now`.
    pub fn record_arrival(&mut self, now: Nanos, delivery: &Delivery) {
        let packet = &delivery.packet;
        if packet.is_tagged() || packet.get_payload_len() == 0 {
            return;
        }
        self.packet_count += 1;
        if self.packet_count.is_multiple_of(SAMPLE_PERIOD) {
            let [_, network @ .., receiver_cpu] = &mut self.stages;
            for (samples, stage) in network.iter_mut().zip(NETWORK_STAGES) {
                samples.record(packet.get_wait_ns(stage));
            }
            receiver_cpu.record(now.saturating_sub(delivery.time_ns));
        }
    }

    /// Adds one endpoint's samples.
    pub fn merge(&mut self, other: &Self, send_wait: &Distribution) {
        self.stages[0].merge(send_wait);
        for (sum, samples) in self.stages.iter_mut().zip(&other.stages) {
            sum.merge(samples);
        }
    }

    pub fn summarize(&self) -> Vec<Wait> {
        (STAGE_NAMES.into_iter().zip(&self.stages))
            .map(|(stage, samples)| Wait {
                stage,
                p50_us: samples.get_scaled_quantile(0.5, 0),
                p99_us: samples.get_scaled_quantile(0.99, 0),
                p999_us: samples.get_scaled_quantile(0.999, 0),
            })
            .collect()
    }
}

/// The time that short messages and control packets wait at one stage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Wait {
    /// The queue.
    pub stage: &'static str,
    /// Median.
    pub p50_us: f64,
    /// 99th percentile.
    pub p99_us: f64,
    /// 99.9th percentile.
    pub p999_us: f64,
}
