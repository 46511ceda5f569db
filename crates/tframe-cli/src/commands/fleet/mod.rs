//! `tframe fleet`: a load test on many machines, and the check of its records.

mod gateway;
mod hosts;
mod merge;
mod phase;
mod record;
mod recorder;
mod report;
mod workload;

use std::hash::BuildHasher;
use std::io::Write;
use std::path::PathBuf;
use std::task::Waker;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::gateway::Gateway;
use self::phase::{Binding, Plan};
use self::recorder::RunClock;
use self::workload::Workload;
use crate::endpoint::{ConfigOptions, StopFlag};

const MAX_ENDPOINTS: u32 = hosts::MAX_HOSTS as u32 * 256;
const MAX_START_DELAY_S: i64 = 86_400;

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

/// Run this machine's endpoints: framed, then tcp-tuned. Give every machine the same command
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
    workload: Workload,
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
    /// Acceptance test: also fail if a call failed or a session left framing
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
        Some(path) => hosts::read_host_file(path)?,
        None => hosts::expand_hosts(args.hosts.as_deref().unwrap_or_default())?,
    };
    args.workload.validate(hosts.len())?;
    let machines = hosts::resolve_hosts(&hosts)?;
    let machine_index = args
        .index
        .map_or_else(|| hosts::find_local_index(&machines), Ok)?;
    ensure!(
        machine_index < machines.len(),
        "--index is {machine_index}; it must be below the host count, {}",
        machines.len()
    );
    let mut config = args.config.load_config()?;
    config.link_gbps = args
        .link_gbps
        .or(config.link_gbps)
        .or(args.emulator.then_some(1.0));
    // The baseline sleeps when idle, and many endpoints may share a core.
    config.spin_us = 0;
    config.validate()?;
    let clock = start_clock(args.start, &args.workload)?;
    std::fs::create_dir_all(&args.output)
        .with_context(|| format!("cannot create --output directory {:?}", args.output))?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    )
    .context("cannot raise the limit on open files")?;

    // The gateway may create a user namespace, which requires a process with one thread.
    let endpoint_count = args.workload.endpoints;
    let gateway = (config.link_gbps.filter(|_| args.emulator))
        .map(|link_gbps| {
            Gateway::create(
                &machines,
                machine_index,
                args.port,
                2 * endpoint_count,
                link_gbps,
            )
        })
        .transpose()?;
    let run_id = serde_json::to_string(&(&machines, args.start, args.port, &args.workload))?;
    let get_binding = |machine: usize, port_index: u16| match &gateway {
        Some(gateway) => gateway.get_binding(machine, port_index),
        None => {
            let address = (machines[machine], args.port + port_index).into();
            Binding {
                local: address,
                public: address,
            }
        }
    };
    let bindings = (0..machines.len())
        .flat_map(|machine| (0..endpoint_count).map(move |index| (machine, index)))
        .map(|(machine, index)| {
            [index, endpoint_count + index].map(|port_index| get_binding(machine, port_index))
        });
    let plan = Plan {
        bindings: bindings.collect(),
        workload: args.workload,
        machine_index,
        config,
        output_directory: args.output,
        start_unix_ms: u64::from(args.start) * 1000,
        clock,
        run_id: format!("{:016x}", rustc_hash::FxBuildHasher.hash_one(run_id)),
        stop: StopFlag::install(Waker::noop().clone())?,
    };
    eprintln!(
        "machine {machine_index} of {}: traffic starts at {:+.1} s and the run ends at {:+.1} s from now",
        hosts.len(),
        -clock.read_time() as f64 / 1e9,
        (phase::get_run_length(&plan.workload) as i64 - clock.read_time()) as f64 / 1e9
    );
    run_threads(&plan, gateway)?;
    eprintln!(
        "records are in {:?}; check all machines' with `tframe fleet merge`",
        plan.output_directory
    );
    Ok(())
}

fn start_clock(start: u32, workload: &Workload) -> anyhow::Result<RunClock> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let delay_ns = i64::from(start) * 1_000_000_000 - now.as_nanos() as i64;
    ensure!(
        (-(phase::get_run_length(workload) as i64)..MAX_START_DELAY_S * 1_000_000_000)
            .contains(&delay_ns),
        "--start is {start} and the time is {}, so the run is over or more than a day away; use a time such as $(date -d '+30 sec' +%s)",
        now.as_secs()
    );
    Ok(RunClock::new(delay_ns))
}

/// Runs each endpoint on a thread, and the gateway on this one. The first error stops them all.
fn run_threads(plan: &Plan, gateway: Option<Gateway>) -> anyhow::Result<()> {
    std::thread::scope(|scope| {
        let run_endpoint = move |local_index| {
            let _stop_on_panic = StopOnPanic(&plan.stop);
            phase::run_endpoint(plan, local_index).inspect_err(|_| plan.stop.set())
        };
        let threads: Vec<_> = (0..plan.workload.endpoints)
            .map(|local_index| scope.spawn(move || run_endpoint(local_index)))
            .collect();
        if let Some(gateway) = gateway {
            let _stop_on_panic = StopOnPanic(&plan.stop);
            let is_done = || threads.iter().all(|thread| thread.is_finished());
            let stats = gateway
                .forward_until(is_done)
                .inspect_err(|_| plan.stop.set())?;
            eprintln!("emulator: {}", serde_json::to_string(&stats)?);
        }
        threads.into_iter().try_for_each(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}

struct StopOnPanic<'a>(&'a StopFlag);

impl Drop for StopOnPanic<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.set();
        }
    }
}

fn print_report(args: &MergeArgs) -> anyhow::Result<()> {
    let report = merge::merge_records(args)?;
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
    Ok(())
}
