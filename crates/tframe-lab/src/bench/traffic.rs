//! The traffic of a run, in a form that the coordinator can send to its hosts.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tframe_fabric::SERVICE_PORT;

use super::BenchOptions;
use crate::report::Window;
use crate::transport::TransportKind;
use crate::workload::{
    Parameters, Trace, TraceRow, Workload, WorkloadName, derive_seed, get_load_bytes,
};

/// Length of each message of the competing kernel TCP traffic.
const BULK_MESSAGE_BYTES: u32 = 1 << 20;
/// Above the ports of the traffic under test.
const BULK_PORT: u16 = SERVICE_PORT + 8;
const BASE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Source {
    Generated(WorkloadName),
    /// Rows as (time, source, destination, request length, reply length). A trace file may be a
    /// pipe, so only the coordinator reads it.
    Replayed(Vec<(u64, u32, u32, u32, u32)>),
}

/// One workload on one transport.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Traffic {
    pub transport: TransportKind,
    pub port: u16,
    pub window: Window,
    pub timeout: Duration,
    /// Whether the load loop polls without sleeping.
    pub busy_poll: bool,
    /// Load loops of each host.
    pub core_count: usize,
    /// Endpoints among which they are divided, on consecutive ports from `port`.
    pub endpoint_count: usize,
    pub host_count: u32,
    link_gbps: f64,
    load: f64,
    seed: u64,
    source: Source,
}

impl Traffic {
    /// Returns the traffic under test, followed by the competing bulk traffic if there is any.
    pub fn create_all(options: &BenchOptions, link_gbps: f64) -> Result<Vec<Self>> {
        let mut run = options.run.clone();
        run.load *= 1.0 - options.tcp_share.unwrap_or(0.0);
        // Long messages arrive less often on slower links, so their load takes longer to average.
        let default_duration_ms = (10_000.0 / link_gbps).clamp(2000.0, 10_000.0);
        let (workload, window) = run.create_workload(link_gbps, 1, default_duration_ms)?;
        let source = if run.trace.is_some() || run.workload == WorkloadName::Incast {
            let list_rows = |host| {
                (workload.create_schedule(host)).map(move |arrival| {
                    let (request, reply) = (arrival.request_bytes, arrival.reply_bytes);
                    (arrival.time_ns, host, arrival.destination, request, reply)
                })
            };
            let mut rows: Vec<_> = (0..run.hosts).flat_map(list_rows).collect();
            if options.peers.is_some() {
                if run.workload == WorkloadName::Incast {
                    // Host 0 takes the role of the last host, which receives.
                    rows.iter_mut()
                        .for_each(|row| (row.1, row.2) = (row.1 + 1, 0));
                }
                rows.retain(|row| row.1 == 0 || row.2 == 0);
                ensure!(
                    !rows.is_empty(),
                    "--peers replays the rows from and to host 0, and the trace has none"
                );
            }
            Source::Replayed(rows)
        } else {
            Source::Generated(run.workload)
        };
        let main = Self {
            transport: options.transport,
            port: SERVICE_PORT,
            window,
            timeout: BASE_TIMEOUT + 3 * source.get_backlog(run.hosts, link_gbps),
            busy_poll: false,
            core_count: 1,
            endpoint_count: 1,
            host_count: run.hosts,
            link_gbps,
            load: run.load,
            seed: run.seed,
            source,
        };
        let bulk = (options.tcp_share).map(|share| main.create_bulk(share * options.run.load));
        Ok([main].into_iter().chain(bulk).collect())
    }

    /// Returns Poisson arrivals of one-way messages to uniform destinations, on kernel TCP.
    fn create_bulk(&self, load: f64) -> Self {
        let mean_gap_ns = 8.0 * get_load_bytes(BULK_MESSAGE_BYTES) as f64 / (load * self.link_gbps);
        let mut rng = fastrand::Rng::with_seed(derive_seed(self.seed, u64::MAX - 1));
        let mut rows = Vec::new();
        // Given their count, Poisson arrivals are uniform. A fixed count makes the load exact.
        let count = (self.window.end_ns as f64 / mean_gap_ns).round() as u64;
        for host in 0..self.host_count {
            for _ in 0..count {
                let destination = (host + rng.u32(1..self.host_count)) % self.host_count;
                let time_ns = rng.u64(..self.window.end_ns);
                rows.push((time_ns, host, destination, BULK_MESSAGE_BYTES, 0));
            }
        }
        Self {
            transport: TransportKind::Tcp,
            port: BULK_PORT,
            load,
            source: Source::Replayed(rows),
            ..*self
        }
    }

    /// Returns the calls of `lanmark` at `load`, on the same transport and hosts.
    pub fn create_light_load(&self, load: f64, window: Window) -> Self {
        Self {
            window,
            load,
            timeout: BASE_TIMEOUT,
            source: Source::Generated(WorkloadName::LanmarkShort),
            ..*self
        }
    }

    pub fn is_replayed(&self) -> bool {
        matches!(self.source, Source::Replayed(_))
    }

    pub fn create_workload(&self) -> Result<Workload> {
        let parameters = Parameters {
            host_count: self.host_count,
            hosts_per_link: 1,
            link_gbps: self.link_gbps,
            load: self.load,
            duration_ns: self.window.end_ns,
            seed: self.seed,
        };
        match &self.source {
            Source::Generated(name) => Workload::generate(*name, parameters),
            Source::Replayed(rows) => {
                let mut rows: Vec<_> = (rows.iter())
                    .map(
                        |&(time_ns, source, destination, request_bytes, reply_bytes)| TraceRow {
                            time_ns,
                            source,
                            destination,
                            request_bytes,
                            reply_bytes,
                        },
                    )
                    .collect();
                rows.sort_by_key(|row| row.time_ns);
                let trace = Trace::from_rows(self.host_count, rows);
                Ok(Workload::replay(trace, parameters))
            }
        }
    }
}

impl Source {
    /// Returns the time that the busiest link needs for a trace, beyond the trace's duration.
    fn get_backlog(&self, host_count: u32, link_gbps: f64) -> Duration {
        let Self::Replayed(rows) = self else {
            return Duration::ZERO;
        };
        let mut link_bytes = vec![0; host_count as usize];
        let mut end_ns = 0;
        for &(time_ns, source, destination, request_bytes, reply_bytes) in rows {
            let bytes = get_load_bytes(request_bytes.max(reply_bytes));
            link_bytes[source as usize] += bytes;
            link_bytes[destination as usize] += bytes;
            end_ns = end_ns.max(time_ns);
        }
        let busy_ns = link_bytes.into_iter().max().unwrap_or(0) as f64 * 8.0 / link_gbps;
        Duration::from_nanos((busy_ns as u64).saturating_sub(end_ns))
    }
}
