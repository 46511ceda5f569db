//! `tframe fleet`: a load test on many machines, and the check of its records.

use std::io::Write;
use std::path::PathBuf;
use std::task::Waker;

use anyhow::ensure;
use tframe_lab::fleet::{self, MergeOptions, RunOptions, WorkloadOptions};

use crate::endpoint::{ConfigOptions, StopFlag, collect_warnings};
use crate::log;

/// Run a load test on many machines, then check its records
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Run(Box<RunArgs>),
    Merge(MergeArgs),
}

/// Run this machine's endpoints with tframe and with tcp-tuned. Give every machine the same command
///
/// After a crash, the same command rejoins the run.
#[derive(clap::Args)]
struct RunArgs {
    /// Names, addresses and patterns, separated by commas: 'web[01-16],192.0.2.7'
    #[arg(long, value_name = "LIST", required_unless_present = "hosts_file")]
    hosts: Option<String>,
    /// File with one name, address or pattern per line
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    hosts_file: Option<PathBuf>,
    /// This machine's index in the list, from 0 [default: the host that has a local address]
    #[arg(long, value_name = "N")]
    index: Option<usize>,
    /// When traffic starts, in Unix seconds, such as the output of `date -d '+30 sec' +%s`
    #[arg(long, value_name = "TIME")]
    start: u32,
    /// Directory for the record files
    #[arg(long, value_name = "DIRECTORY", default_value = "fleet-records")]
    output: PathBuf,
    /// First of the TCP ports, two per endpoint; the emulator uses this UDP port instead
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..=65_000))]
    port: u16,
    /// Put the endpoints behind an emulated NIC, switch, firewall and NAT (on all machines or none)
    #[arg(long)]
    emulator: bool,
    /// Link rate in Gb/s [default: the interface's, or 1 with --emulator]
    #[arg(long, value_name = "G")]
    link_gbps: Option<f64>,
    #[command(flatten)]
    config: ConfigOptions,
    #[command(flatten)]
    workload: WorkloadOptions,
}

/// Merge the record files of a run, check every promise, and compare the transports
#[derive(clap::Args)]
struct MergeArgs {
    /// Record files, or directories that are searched recursively
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Largest difference between two machines' clocks
    #[arg(long, value_name = "MS", default_value_t = 100)]
    clock_tolerance_ms: u32,
    /// Skip the checks that need the records of lost machines
    #[arg(long)]
    allow_missing: bool,
    /// Acceptance test: also fail if a call of either transport failed, a session left framing or a phase is incomplete
    #[arg(long)]
    expect_no_faults: bool,
}

/// Runs `fleet run` or `fleet merge`.
pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Run(args) => run_machine(*args),
        Action::Merge(args) => print_report(&args),
    }
}

fn run_machine(args: RunArgs) -> anyhow::Result<()> {
    let hosts = match &args.hosts_file {
        Some(path) => fleet::read_host_file(path)?,
        None => fleet::expand_hosts(args.hosts.as_deref().unwrap_or_default())?,
    };
    let options = RunOptions {
        hosts,
        index: args.index,
        start: args.start,
        output: args.output,
        port: args.port,
        emulator: args.emulator,
        link_gbps: args.link_gbps,
        config: args.config.read_config()?,
        workload: args.workload,
    };
    collect_warnings(&options.config);
    // A process with several threads cannot enter a user namespace, so these start after that.
    let start_threads = || {
        log::start_writer()?;
        Ok(StopFlag::install(Waker::noop().clone())?.into_inner())
    };
    fleet::run_machine(options, start_threads, log::write_line)
}

fn print_report(args: &MergeArgs) -> anyhow::Result<()> {
    let report = fleet::merge_records(&MergeOptions {
        paths: args.paths.clone(),
        clock_tolerance_ms: args.clock_tolerance_ms,
        allow_missing: args.allow_missing,
    })?;
    let text = if args.json {
        serde_json::to_string(&report)? + "\n"
    } else {
        report.to_string()
    };
    std::io::stdout().write_all(text.as_bytes())?;
    if let Some(endpoint) = report.missing_endpoints.first() {
        ensure!(
            args.allow_missing,
            "{} endpoints have no record file, such as endpoint {endpoint}; collect every machine's records, or pass --allow-missing",
            report.missing_endpoints.len()
        );
    }
    ensure!(
        report.violations.is_empty(),
        "the records break {} promises",
        report.violations.len()
    );
    if let Some(endpoint) = report.incomplete_endpoints.first() {
        ensure!(
            !args.expect_no_faults,
            "the records of {} endpoints do not cover a framed phase, such as endpoint {endpoint}; start every machine before --start, pause none, and copy the records after the run has ended",
            report.incomplete_endpoints.len()
        );
    }
    ensure!(
        report.calls.replied > 0,
        "no call got a reply; check the path with `tframe doctor PEER`"
    );
    ensure!(
        !args.expect_no_faults
            || report.calls.replied == report.calls.sent && report.sessions.used_tcp == 0,
        "{} calls got no reply and {} session ends used TCP; check the path with `tframe doctor PEER`, or lower --rate",
        report.calls.sent.saturating_sub(report.calls.replied),
        report.sessions.used_tcp
    );
    ensure!(
        !args.expect_no_faults || report.unanswered_baseline_calls == 0,
        "{} tcp-tuned calls got no reply; open each endpoint's second port, lower --rate, or run with --no-baseline",
        report.unanswered_baseline_calls
    );
    if let Some(endpoint) = report.incomplete_baseline_endpoints.first() {
        ensure!(
            !args.expect_no_faults,
            "the records of {} endpoints do not cover a tcp-tuned phase, such as endpoint {endpoint}; copy the records after the run has ended",
            report.incomplete_baseline_endpoints.len()
        );
    }
    Ok(())
}
