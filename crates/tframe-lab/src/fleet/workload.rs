//! The options that determine a run's phases and each endpoint's calls.

use anyhow::ensure;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tframe::{Nanos, SHORT_MESSAGE_BYTES};

use super::recorder::MILLISECOND;
use crate::transport::TransportKind;
use crate::workload::{
    Arrival, CallMix, LABEL_BYTES, MAX_MESSAGE_BYTES, Parameters, Peers, Workload, WorkloadName,
};

const MAX_REQUEST_BYTES: i64 = MAX_MESSAGE_BYTES as i64;
const INCAST_REPLY_BYTES: u32 = 600;
/// Time between a phase's last timeout and its end, and between phases, for clock differences.
const MARGIN_NS: Nanos = 1000 * MILLISECOND;
/// Further time before a framed phase, per endpoint of a machine. The kernel closes and opens
/// packet devices one at a time.
const BIND_NS: Nanos = 100 * MILLISECOND;

/// Options that must be the same on every machine. They are stored in each record file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Workload (the same on every machine)")]
pub struct WorkloadOptions {
    /// Endpoints per machine, each on its own thread
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub endpoints: u16,
    /// Seconds of traffic in each phase
    #[arg(long, value_name = "S", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub duration_s: u32,
    /// Initial seconds whose latency is not reported [default: a quarter of the duration, at most 10]
    #[arg(long, value_name = "S")]
    pub warm_up_s: Option<u32>,
    /// Generate this workload of `tframe sim` at --load, instead of calls at --rate
    #[arg(long = "workload", value_name = "NAME", conflicts_with_all = ["rate", "long_share", "max_long_bytes"])]
    pub name: Option<WorkloadName>,
    /// With --workload, each machine's offered load as a fraction of --workload-gbps [default: 0.8]
    #[arg(long, value_name = "L", requires = "name")]
    pub load: Option<f64>,
    /// With --workload, the link rate that --load refers to; transports are not told [default: --link-gbps]
    #[arg(long, value_name = "G", requires = "name")]
    pub workload_gbps: Option<f64>,
    /// All-to-all calls per second from each endpoint (Poisson); 0 leaves only the incast
    #[arg(long, value_name = "N", default_value_t = 1000.0)]
    pub rate: f64,
    /// Endpoints that each endpoint calls [default: all on other machines]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub fan_out: Option<u32>,
    /// Share of all-to-all requests that are long; the others and all replies have 200 to 1,000 bytes
    #[arg(long, value_name = "SHARE", default_value_t = 0.01)]
    pub long_share: f64,
    /// Long requests are log-uniform from 1,025 bytes to this length
    #[arg(long, value_name = "BYTES", default_value_t = 4 << 20, value_parser = clap::value_parser!(u32).range(1025..=MAX_REQUEST_BYTES))]
    pub max_long_bytes: u32,
    /// Endpoints on other machines that call the first endpoint simultaneously
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub incast_senders: u32,
    /// Length of an incast request
    #[arg(long, value_name = "BYTES", default_value_t = 65_536, value_parser = clap::value_parser!(u32).range(LABEL_BYTES as i64..=MAX_REQUEST_BYTES))]
    pub incast_bytes: u32,
    /// Time between incast rounds
    #[arg(long, value_name = "MS", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub incast_interval_ms: u32,
    /// Time until a call fails
    #[arg(long, value_name = "MS", default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..=600_000))]
    pub timeout_ms: u32,
    /// Seed of the schedule, which is the same for both transports
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Skip the tcp-tuned phase
    #[arg(long)]
    pub no_baseline: bool,
    /// Run tcp-tuned before tframe in the first round
    #[arg(long, conflicts_with = "no_baseline")]
    #[serde(default)]
    pub baseline_first: bool,
    /// Times that each transport runs; each round reverses the order of the previous one
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=100))]
    #[serde(default = "get_default_round_count")]
    pub rounds: u16,
    /// Further time before each framed phase but the first, in which a bind outlasts a raised lease.
    #[arg(skip)]
    #[serde(default)]
    pub lease_gap_ms: u32,
}

impl WorkloadOptions {
    /// Lengthens the gaps by what the leases of `config` add to a bind.
    pub(super) fn set_lease_gap(&mut self, config: &tframe::Config) {
        let added_ms =
            config.lease_ms.max(config.predecessor_lease_ms) - tframe::Config::default().lease_ms;
        let has_gap = self.baseline_first || self.rounds > 1;
        self.lease_gap_ms = if has_gap { added_ms as u32 } else { 0 };
    }

    /// Checks the options against each other and against the size of the fleet.
    pub fn validate(&self, machine_count: usize) -> anyhow::Result<()> {
        let remote_endpoint_count = (machine_count - 1) * usize::from(self.endpoints);
        ensure!(
            remote_endpoint_count > 0,
            "the host list has one machine; list at least two"
        );
        ensure!(
            (0.0..=1e6).contains(&self.rate),
            "--rate is {}; it must be from 0 to 1000000",
            self.rate
        );
        ensure!(
            (0.0..=1.0).contains(&self.long_share),
            "--long-share is {}; it must be from 0 to 1",
            self.long_share
        );
        ensure!(
            self.rate > 0.0 || self.incast_senders > 0,
            "--rate and --incast-senders are both 0; raise one of them"
        );
        ensure!(
            self.incast_senders as usize <= remote_endpoint_count,
            "--incast-senders is {}, but the other machines have {remote_endpoint_count} endpoints; lower it or raise --endpoints",
            self.incast_senders
        );
        ensure!(
            self.get_warm_up_ms() < u64::from(self.duration_s) * 1000,
            "--warm-up-s must be less than --duration-s = {}",
            self.duration_s
        );
        Ok(())
    }

    /// Returns the run's phases in time order. There is at least one.
    pub(super) fn list_phases(&self) -> Vec<PhasePlan> {
        let length_ns = (Nanos::from(self.duration_s) * 1000 + Nanos::from(self.timeout_ms))
            * MILLISECOND
            + MARGIN_NS;
        let mut phases: Vec<PhasePlan> = Vec::new();
        for round in 0..self.rounds.max(1) {
            let mut order = [TransportKind::Framed, TransportKind::TcpTuned];
            order.rotate_left(usize::from(self.baseline_first != (round % 2 == 1)));
            for transport in order {
                let gap_ns = match transport {
                    TransportKind::Framed => {
                        MARGIN_NS
                            + Nanos::from(self.endpoints) * BIND_NS
                            + Nanos::from(self.lease_gap_ms) * MILLISECOND
                    }
                    _ if self.no_baseline => continue,
                    _ => MARGIN_NS,
                };
                let start = phases
                    .last()
                    .map_or(0, |previous| previous.end.saturating_add(gap_ns));
                phases.push(PhasePlan {
                    transport,
                    start,
                    end: start.saturating_add(length_ns),
                });
            }
        }
        phases
    }

    /// Returns the time from the start of a run to its end.
    pub(super) fn get_run_length(&self) -> Nanos {
        self.list_phases().last().map_or(0, |phase| phase.end)
    }

    /// Returns the all-to-all traffic of a fleet of `endpoint_count`.
    pub(super) fn create_traffic(&self, endpoint_count: u32) -> anyhow::Result<Workload> {
        let parameters = Parameters {
            host_count: endpoint_count,
            hosts_per_link: self.endpoints.into(),
            link_gbps: self.workload_gbps.unwrap_or(f64::INFINITY),
            load: self.load.unwrap_or(0.8),
            duration_ns: Nanos::from(self.duration_s) * 1000 * MILLISECOND,
            seed: self.seed,
        };
        let peers = Peers {
            group_size: self.endpoints.into(),
            max_count: self.fan_out.unwrap_or(u32::MAX),
        };
        let Some(name) = self.name else {
            let mix = CallMix {
                rate: self.rate,
                long_share: self.long_share,
                max_long_bytes: self.max_long_bytes,
            };
            return Ok(Workload::generate_calls(mix, parameters, peers));
        };
        ensure!(
            name != WorkloadName::Incast,
            "--workload incast is not available in a fleet; use --rate 0 --incast-senders N"
        );
        ensure!(
            (0.001..=1600.0).contains(&parameters.link_gbps),
            "--workload needs a link rate; set --link-gbps or --workload-gbps to a value from 0.001 to 1600"
        );
        ensure!(
            parameters.load > 0.0 && parameters.load <= 10.0,
            "--load is {}; it must be above 0 and at most 10",
            parameters.load
        );
        Workload::generate_among(name, parameters, peers)
    }

    /// Returns the calls of `endpoint` in time order: its part of `traffic`, and of the incast.
    /// A one-way message gets the shortest reply, so that one clock can time it.
    pub(super) fn list_calls(
        &self,
        traffic: &Workload,
        endpoint: u32,
    ) -> impl Iterator<Item = Arrival> {
        let Parameters {
            host_count,
            hosts_per_link: per_machine,
            duration_ns,
            ..
        } = *traffic.get_parameters();
        let (machine, local_index) = (endpoint / per_machine, endpoint % per_machine);
        // Senders are spread over machines before a machine gets a second one.
        let is_incast_sender = machine > 0
            && local_index * (host_count / per_machine - 1) + machine <= self.incast_senders;
        let incast = (0..if is_incast_sender { duration_ns } else { 0 })
            .step_by(self.incast_interval_ms as usize * MILLISECOND as usize)
            .map(|time_ns| Arrival {
                time_ns,
                destination: 0,
                request_bytes: self.incast_bytes,
                reply_bytes: INCAST_REPLY_BYTES,
                index: 0,
            });
        (traffic.create_schedule(endpoint))
            .merge_by(incast, |first, second| first.time_ns < second.time_ns)
            .map(|call| Arrival {
                reply_bytes: call.reply_bytes.max(LABEL_BYTES as u32),
                ..call
            })
    }

    /// Returns the initial part of each phase whose latency is not reported.
    pub fn get_warm_up_ms(&self) -> u64 {
        let default_ms = (u64::from(self.duration_s) * 250).min(10_000);
        self.warm_up_s
            .map_or(default_ms, |seconds| u64::from(seconds) * 1000)
    }
}

/// The time in which one transport carries the schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PhasePlan {
    /// `Framed` or `TcpTuned`.
    pub transport: TransportKind,
    /// Counted from the start of the run.
    pub start: Nanos,
    /// After the timeout of the phase's last call.
    pub end: Nanos,
}

/// Returns whether the request or the reply of `call` is a long message.
pub fn is_long_call(call: &Arrival) -> bool {
    call.request_bytes.max(call.reply_bytes) as usize > SHORT_MESSAGE_BYTES
}

fn get_default_round_count() -> u16 {
    1
}

#[cfg(test)]
pub(super) mod tests {
    use clap::Parser;

    use super::*;
    use crate::workload::get_load_bytes;

    pub fn parse_workload(options: &str) -> WorkloadOptions {
        #[derive(Parser)]
        struct CommandLine {
            #[command(flatten)]
            workload: WorkloadOptions,
        }
        CommandLine::parse_from(["test"].into_iter().chain(options.split_whitespace())).workload
    }

    /// Returns the calls of each of 15 endpoints, three on a machine.
    fn list_calls(options: &str) -> Vec<Vec<Arrival>> {
        let options = parse_workload(&format!("--endpoints 3 {options}"));
        let traffic = options.create_traffic(15).unwrap();
        (0..15)
            .map(|endpoint| options.list_calls(&traffic, endpoint).collect())
            .collect()
    }

    #[test]
    fn gap_before_a_framed_phase_outlasts_the_silence_of_a_bind() {
        for (lease_ms, predecessor_lease_ms) in [(2000, 300), (300, 2000)] {
            let mut options = parse_workload("--baseline-first");
            options.set_lease_gap(&tframe::Config {
                lease_ms,
                predecessor_lease_ms,
                ..Default::default()
            });
            let phases = options.list_phases();
            assert!(phases[1].start - phases[0].end >= 2040 * MILLISECOND + MARGIN_NS / 2);
        }
    }

    #[test]
    fn limited_fan_out_loads_all_endpoints_equally_and_skips_own_machine() {
        let mut caller_counts = [0; 15];
        for (calls, endpoint) in list_calls("--fan-out 4").iter().zip(0..) {
            assert!(calls.len().abs_diff(20_000) < 600);
            assert!(
                calls
                    .iter()
                    .filter(|call| is_long_call(call))
                    .count()
                    .abs_diff(200)
                    < 60
            );
            for destination in calls.iter().map(|call| call.destination).unique() {
                assert_ne!(destination / 3, endpoint / 3);
                caller_counts[destination as usize] += 1;
            }
        }
        assert_eq!(caller_counts, [4; 15]);
    }

    #[test]
    fn incast_has_exactly_the_requested_senders() {
        let calls = list_calls("--rate 0 --incast-senders 6 --duration-s 2");
        let counts: Vec<_> = calls.iter().map(Vec::len).collect();
        assert_eq!(counts, [0, 0, 0, 2, 2, 0, 2, 2, 0, 2, 0, 0, 2, 0, 0]);
    }

    #[test]
    fn named_workload_loads_each_machine_to_the_given_share() {
        let calls = list_calls("--workload lanmark --load 0.8 --workload-gbps 0.5").concat();
        let lengths = calls
            .iter()
            .flat_map(|call| [call.request_bytes, call.reply_bytes]);
        assert!(lengths.clone().all(|length| length as usize >= LABEL_BYTES));
        let load = lengths.map(get_load_bytes).sum::<u64>() as f64 * 8.0 / (5.0 * 20.0 * 0.5e9);
        assert!((load - 0.8).abs() < 0.03, "{load}");
    }

    #[test]
    fn rounds_alternate_the_order_of_the_transports() {
        let phases = parse_workload("--rounds 3 --baseline-first").list_phases();
        let is_framed: Vec<_> = phases
            .iter()
            .map(|phase| phase.transport == TransportKind::Framed)
            .collect();
        assert_eq!(is_framed, [false, true, true, false, false, true]);
        assert!(
            phases
                .array_windows()
                .all(|[first, second]| first.end + MARGIN_NS <= second.start)
        );
    }
}
