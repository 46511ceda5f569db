//! Fleet mode: a load test on many machines, and the check of its records.

mod gateway;
mod hosts;
mod merge;
mod metrics;
mod phase;
mod record;
mod recorder;
mod report;
mod workload;

use std::fmt;
use std::hash::BuildHasher;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tframe::Config;

use self::gateway::Gateway;
pub use self::hosts::{expand_hosts, read_host_file};
pub use self::merge::{MergeOptions, merge_records};
use self::metrics::MetricsSocket;
use self::phase::{Binding, Plan};
use self::recorder::RunClock;
pub use self::report::{Calls, Latency, Report, Sessions, Violation};
pub use self::workload::WorkloadOptions;

const MAX_ENDPOINTS: u32 = hosts::MAX_HOSTS as u32 * 256;
const MAX_START_DELAY_S: i64 = 86_400;

/// Where and when this machine takes part in a run.
pub struct RunOptions {
    /// Names or addresses of all machines, in the same order on each.
    pub hosts: Vec<String>,
    /// This machine's index in `hosts`. `None` selects the host that has a local address.
    pub index: Option<usize>,
    /// When traffic starts, in Unix seconds.
    pub start: u32,
    /// Directory for the record files.
    pub output: PathBuf,
    /// First of the TCP ports, or the UDP port of the emulator's tunnel.
    pub port: u16,
    /// Whether the endpoints are behind the emulated network.
    pub emulator: bool,
    /// Link rate in Gb/s, which overrides that of `config`.
    pub link_gbps: Option<f64>,
    /// Settings of the framed endpoints, for one engine.
    pub config: Config,
    /// The traffic.
    pub workload: WorkloadOptions,
}

/// Runs this machine's endpoints until the run ends, and writes their record files.
///
/// `create_stop_flag` returns a flag that ends the run early. It may start threads: it is called
/// after the namespaces exist, before which the process must have one thread.
pub fn run_machine(
    mut options: RunOptions,
    create_stop_flag: impl FnOnce() -> anyhow::Result<Arc<AtomicBool>>,
    report_progress: fn(fmt::Arguments<'_>),
) -> anyhow::Result<()> {
    let hosts = options.hosts;
    options.workload.validate(hosts.len())?;
    let machines = hosts::resolve_hosts(&hosts)?;
    let machine_index = options
        .index
        .map_or_else(|| hosts::find_local_index(&machines), Ok)?;
    ensure!(
        machine_index < machines.len(),
        "--index is {machine_index}; it must be below the host count, {}",
        machines.len()
    );
    let mut config = options.config;
    config.link_gbps = options
        .link_gbps
        .or(config.link_gbps)
        .or(options.emulator.then_some(1.0));
    // The baseline sleeps when idle, and many endpoints may share a core.
    config.spin_us = 0;
    config.validate()?;
    options.workload.set_lease_gap(&config);
    let credentials = Config {
        name: None,
        ..config.clone()
    }
    .check_credentials()?;
    if options.workload.name.is_some() {
        options.workload.workload_gbps = options.workload.workload_gbps.or(config.link_gbps);
    }
    let traffic = (options.workload)
        .create_traffic(machines.len() as u32 * u32::from(options.workload.endpoints))?;
    let clock = start_clock(options.start, &options.workload)?;
    std::fs::create_dir_all(&options.output)
        .with_context(|| format!("cannot create --output directory {:?}", options.output))?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    )
    .context("cannot raise the limit on open files")?;

    let metrics_socket = (config.metrics_address.take().map(MetricsSocket::bind)).transpose()?;
    // The gateway may create a user namespace, which requires a process with one thread.
    let endpoint_count = options.workload.endpoints;
    let gateway = (config.link_gbps.filter(|_| options.emulator))
        .map(|link_gbps| {
            Gateway::create(
                &machines,
                machine_index,
                options.port,
                2 * endpoint_count,
                link_gbps,
            )
        })
        .transpose()?;
    if let Some(gateway) = &gateway {
        config.allowed_subnets = gateway.translate_allowed_subnets(&config.allowed_subnets);
    }
    let run_id =
        serde_json::to_string(&(&machines, options.start, options.port, &options.workload))?;
    let get_binding = |machine: usize, port_index: u16| match &gateway {
        Some(gateway) => gateway.get_binding(machine, port_index),
        None => {
            let address = (machines[machine], options.port + port_index).into();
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
        workload: options.workload,
        traffic,
        machine_index,
        config,
        name_owner: credentials.map_or(String::new(), |tls| tls.principal + "#"),
        metrics_socket,
        output_directory: options.output,
        start_unix_ms: u64::from(options.start) * 1000,
        clock,
        run_id: format!("{:016x}", rustc_hash::FxBuildHasher.hash_one(run_id)),
        stop: create_stop_flag()?,
        report_progress,
    };
    (plan.report_progress)(format_args!(
        "machine {machine_index} of {}: traffic starts at {:+.1} s and the run ends at {:+.1} s from now",
        hosts.len(),
        -clock.read_time() as f64 / 1e9,
        (plan.workload.get_run_length() as i64 - clock.read_time()) as f64 / 1e9
    ));
    if plan.config.tls.is_some() && !plan.workload.no_baseline {
        (plan.report_progress)(format_args!(
            "[tls] applies only to the framed phases; tcp-tuned sends its generated payloads in clear text, unless --no-baseline is given"
        ));
    }
    run_threads(&plan, gateway)?;
    (plan.report_progress)(format_args!(
        "records are in {:?}; check all machines' with `tframe fleet merge`",
        plan.output_directory
    ));
    Ok(())
}

fn start_clock(start: u32, workload: &WorkloadOptions) -> anyhow::Result<RunClock> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let delay_ns = i64::from(start) * 1_000_000_000 - now.as_nanos() as i64;
    ensure!(
        (-(workload.get_run_length() as i64)..MAX_START_DELAY_S * 1_000_000_000)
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
            phase::run_endpoint(plan, local_index)
                .inspect_err(|_| plan.stop.store(true, Ordering::Relaxed))
        };
        let threads: Vec<_> = (0..plan.workload.endpoints)
            .map(|local_index| scope.spawn(move || run_endpoint(local_index)))
            .collect();
        if let Some(gateway) = gateway {
            let _stop_on_panic = StopOnPanic(&plan.stop);
            let is_done = || threads.iter().all(|thread| thread.is_finished());
            let stats = gateway
                .forward_until(is_done)
                .inspect_err(|_| plan.stop.store(true, Ordering::Relaxed))?;
            (plan.report_progress)(format_args!("emulator: {}", serde_json::to_string(&stats)?));
        }
        threads.into_iter().try_for_each(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}

struct StopOnPanic<'a>(&'a AtomicBool);

impl Drop for StopOnPanic<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.store(true, Ordering::Relaxed);
        }
    }
}
