//! One polling thread of the rig.

use anyhow::Result;
use crossbeam_utils::sync::WaitGroup;
use tframe_io::get_time;

use super::Shared;
use super::nic::{Downlink, Uplink};
use super::shard::Shard;
use crate::bench::control::HostResult;
use crate::bench::slices::{Slice, SliceLog};
use crate::bench::tracing::MessageLog;
use crate::emulator::EmulatorResult;
use crate::report::{Distribution, MessageCounts};
use crate::transport::TransportStats;

/// Pause instructions after a pass without work, about 0.5 µs. Host 0 may be on the other hardware thread of this
/// core, and each poll takes a cache line that it writes. See `journal/rig.md`.
const IDLE_PAUSES: usize = 24;

/// A thread has one of these roles, unless CPUs are scarce.
#[derive(Default)]
pub(super) struct Worker<'a> {
    pub uplink: Option<Uplink>,
    pub downlink: Option<Downlink>,
    pub shard: Option<Shard<'a>>,
}

pub(super) struct WorkerResult {
    pub network: EmulatorResult,
    /// Waits for the uplink and for the downlink.
    pub link_waits: [Distribution; 2],
    pub slices: Vec<Slice>,
    pub message_log: MessageLog,
    /// Present for a shard: the records of its peers, and its lateness.
    pub peers: Option<(HostResult, Distribution)>,
}

impl Worker<'_> {
    /// Drops `start_up` once it is ready for packets.
    pub fn run(mut self, shared: &Shared, cpu: usize, start_up: WaitGroup) -> Result<WorkerResult> {
        tframe_io::pin_thread(cpu)?;
        self.shard.iter_mut().for_each(Shard::create_peers);
        if let Some(downlink) = &mut self.downlink {
            downlink.message_log = MessageLog::reserve_memory();
        }
        drop(start_up);
        let (mut network, mut slices) = (EmulatorResult::default(), SliceLog::new(shared.window));
        let (mut now_ns, mut busy_ns) = (get_time(), 0);
        while !shared.is_stopping() {
            let mut is_busy = false;
            if let Some(downlink) = &mut self.downlink {
                is_busy |= downlink.forward_packets(shared, now_ns, &mut network);
            }
            if let Some(shard) = &mut self.shard {
                is_busy |= shard.run_pass(now_ns);
            }
            if let Some(uplink) = &mut self.uplink {
                is_busy |= uplink.forward_packets(shared, &mut network);
            }
            if !is_busy {
                (0..IDLE_PAUSES).for_each(|_| std::hint::spin_loop());
            }
            let start_ns = std::mem::replace(&mut now_ns, get_time());
            if is_busy && shared.is_measured(start_ns) {
                busy_ns += now_ns - start_ns;
            }
            if (now_ns.checked_sub(shared.get_origin()))
                .is_some_and(|time_ns| slices.record_pass(time_ns))
            {
                self.close_slice(&mut slices, &network);
            }
        }
        self.close_slice(&mut slices, &network);
        network.busiest_thread_load =
            busy_ns as f64 / (shared.window.end_ns - shared.window.start_ns) as f64;
        if let Some(shard) = &self.shard {
            network.merge(shard.get_network_result());
        }
        let mut message_log = MessageLog::default();
        (self
            .shard
            .iter_mut()
            .map(|shard| &mut shard.load.message_log))
        .chain(
            self.downlink
                .iter_mut()
                .map(|downlink| &mut downlink.message_log),
        )
        .for_each(|log| message_log.merge(std::mem::take(log)));
        Ok(WorkerResult {
            message_log,
            network,
            link_waits: [
                self.uplink.map(|uplink| uplink.waits),
                self.downlink.map(|downlink| downlink.waits),
            ]
            .map(Option::unwrap_or_default),
            slices: slices.into_slices(),
            peers: self.shard.map(finish_shard),
        })
    }

    #[cold]
    fn close_slice(&mut self, slices: &mut SliceLog, network: &EmulatorResult) {
        let messages = (self.shard.as_mut()).map_or(MessageCounts::default(), |shard| {
            shard.load.application.get_recorder().counts
        });
        let results = [network]
            .into_iter()
            .chain(self.shard.iter().map(Shard::get_network_result));
        let drop_count = results
            .map(|result| result.stats.get_dropped_packets() + result.overload_drops)
            .sum();
        let engines = self.shard.iter().flat_map(Shard::list_engines);
        slices.close_slice(
            &messages,
            engines.map(|engine| engine.get_counters()),
            [("network_drops", drop_count)],
        );
    }
}

fn finish_shard(shard: Shard<'_>) -> (HostResult, Distribution) {
    let get_stats = |engine: &tframe_proto::Engine| TransportStats {
        bytes_sent: engine.get_counters().bytes_sent,
        bytes_retransmitted: engine.get_counters().bytes_retransmitted,
        ..TransportStats::default()
    };
    let stats = shard.list_engines().map(get_stats).collect();
    let result = HostResult {
        recorder: shard.load.application.into_recorder(),
        stats,
        core_message_counts: vec![0],
        send_lateness: Distribution::default(),
        slices: Vec::new(),
        phase_times: Vec::new(),
        message_log: MessageLog::default(),
    };
    (result, shard.lateness)
}
