//! Seeded fault schedules on a few hosts, checked against every promise.
//!
//! A seed determines the network, the endpoints' settings, their messages and the
//! faults. After the faults end, probes check that the system recovers.

mod checker;
mod kind;
mod network;
mod operations;
mod plan;
mod processes;
mod program;
mod sealing;
mod traffic;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use tframe_proto::Authenticator;

use super::endpoint::{Endpoint, EndpointSetup, create_link};
use super::host::Host;
use super::runner::{Cluster, StopRule};
use super::{CostTable, SECOND};
use crate::workload::derive_seed;
pub use checker::{Promise, Violation};
pub use kind::FaultKind;
use plan::Plan;
use program::{FaultProgram, Record};
use sealing::{AuditedAuthenticator, NonceAudit};
pub use traffic::TrafficKind;

/// What is done with each seed.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct FaultOptions {
    /// Give every schedule these faults [default: drawn from the seed]
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        value_name = "FAULTS",
        hide_possible_values = true
    )]
    pub only: Vec<FaultKind>,
    /// Leave these faults out; the rest of each schedule stays the same
    #[arg(long, value_enum, value_delimiter = ',', value_name = "FAULTS")]
    pub without: Vec<FaultKind>,
    /// Add no mix of operations and overload, which one seed in three has by default
    #[arg(long)]
    pub no_operation_mix: bool,
    /// Give each schedule one of these traffic patterns, with its own faults [default: bursts near the faults]
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        value_name = "PATTERNS",
        conflicts_with_all = ["only", "no_operation_mix"]
    )]
    pub traffic: Vec<TrafficKind>,
    /// Engines of every endpoint [default: drawn from the seed]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=4))]
    pub engines: Option<u8>,
    /// Require mutual TLS, update keys often, and check that no nonce is reused
    #[arg(long)]
    pub tls: bool,
    /// With --tls, add the fault `forgery` to every schedule
    #[arg(long, requires = "tls", conflicts_with = "traffic")]
    pub forge: bool,
    /// Print the schedule and what each application saw
    #[arg(long)]
    pub verbose: bool,
    /// With --verbose, also print each packet that a host sends or receives
    #[arg(long, requires = "verbose")]
    pub packets: bool,
}

/// The result of one seed.
#[derive(Debug, Default)]
pub struct SeedResult {
    /// The faults in the schedule.
    pub kinds: Vec<FaultKind>,
    /// Broken promises.
    pub violations: Vec<Violation>,
    /// Messages that an engine accepted.
    pub accepted_count: u64,
    /// Messages that an application received.
    pub delivered_count: u64,
    /// Accepted messages that failed.
    pub failed_count: u64,
    /// Episodes of faults.
    pub fault_count: u64,
    /// Distinct records and segments that were sealed.
    pub sealed_count: u64,
    /// With `verbose`, the schedule and the history, line by line.
    pub log: Vec<String>,
}

/// Runs and checks the schedule of `seed`. A panic in the engine is a violation.
pub fn run_seed(seed: u64, options: &FaultOptions) -> SeedResult {
    let plan = Plan::generate(seed, options);
    let audit = Arc::<NonceAudit>::default();
    let authenticator =
        (options.tls).then(|| Arc::new(AuditedAuthenticator::new(seed, audit.clone())) as _);
    let mut result = catch_unwind(AssertUnwindSafe(|| {
        let (history, log) = run_plan(&plan, options, authenticator);
        SeedResult {
            log,
            ..checker::check_history(&plan, &history)
        }
    }))
    .unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied());
        SeedResult {
            violations: vec![Violation {
                promise: Promise::NoPanic,
                detail: text.unwrap_or_default().to_owned(),
            }],
            ..SeedResult::default()
        }
    });
    audit.report_findings(&mut result);
    if options.verbose {
        result.log.splice(0..0, plan.describe_setup());
    }
    result.fault_count = plan.episodes.len() as u64;
    result.kinds = plan.kinds;
    result
}

/// Returns what the applications saw, in causal order, and the log.
fn run_plan(
    plan: &Plan,
    options: &FaultOptions,
    authenticator: Option<Arc<dyn Authenticator>>,
) -> (Vec<Record>, Vec<String>) {
    let hosts = plan.endpoints.iter().enumerate().map(|(index, endpoint)| {
        let link = create_link(&plan.network);
        let mut setup = EndpointSetup::new(&plan.network, index, 0, String::new(), link);
        if let Some(nat) = endpoint.filter.container {
            setup.config.address.set_ip(nat.private.into());
        }
        setup.config.advertised_address = endpoint.advertised_address.map(Into::into);
        setup.config.fencing_token = endpoint.fencing_token;
        setup.config.engine_count = endpoint.engine_count;
        setup.config.limits = endpoint.limits.clone();
        setup.config.max_burst_bytes = endpoint.max_burst_bytes;
        setup.config.authenticator = authenticator.clone();
        setup.costs = CostTable::new(endpoint.device);
        setup.clock_offset_ns = endpoint.clock_offset_ns;
        if let Some(count) = endpoint.subflow_count {
            setup.config.min_parallel_subflows = count.into();
        }
        setup.ipsec_intervals = endpoint.ipsec_intervals.clone();
        setup.can_steer = endpoint.can_steer;
        setup.serializes_passes = true;
        let seed = derive_seed(plan.seed, 1000 + index as u64);
        let program = FaultProgram::new(plan, index, !seed);
        let process = Endpoint::new(setup, program, endpoint.controls.clone(), seed);
        let mut host = Host::new(index, vec![process]);
        host.filter = endpoint.filter.clone();
        host.packet_log = options.packets.then(Vec::new);
        host
    });
    let mut cluster = Cluster::new(&plan.network, hosts.collect(), false, plan.seed);
    for (time, change) in &plan.changes {
        cluster.schedule_change(*time, change);
    }
    let rule = StopRule {
        earliest: plan.last_probe_time,
        latest: plan.last_probe_time + 2 * workload::LONG_TIMEOUT_NS + SECOND,
    };
    let (hosts, stats, end) = cluster.run(rule, 1, &|_| {});

    let (mut history, mut lines, mut totals) = (Vec::new(), Vec::new(), Vec::new());
    for (index, mut host) in hosts.into_iter().enumerate() {
        lines.extend(host.packet_log.take().into_iter().flatten());
        let endpoint = &mut host.endpoints[0];
        endpoint
            .program
            .record_end(end, endpoint.totals.max_idle_passes, &endpoint.cores);
        history.append(&mut endpoint.program.records);
        if options.verbose {
            let counters = endpoint.get_counters();
            let counters = counters.iter().filter(|counter| counter.2 > 0);
            let counters: Vec<_> = counters
                .map(|(name, _, value)| format!("{name}={value}"))
                .collect();
            totals.push(format!("host {index}: {}", counters.join(" ")));
        }
    }
    history.sort_by_key(|record| record.pass_start);
    if !options.verbose {
        return (history, Vec::new());
    }
    lines.extend(plan.describe_faults());
    lines.extend(
        history
            .iter()
            .map(|record| (record.time, record.describe(plan))),
    );
    lines.sort_by_key(|line| line.0);
    let lines =
        (lines.into_iter()).map(|(time, text)| format!("{:>12.4} ms  {text}", time as f64 / 1e6));
    totals.push(format!("network: {:?}", stats.drops));
    (history, lines.chain(totals).collect())
}

#[cfg(test)]
mod tests;
