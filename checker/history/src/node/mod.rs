//! One process, which is both a client and a server.

mod alternator;
mod endpoint;
mod grpc;
mod poller;
mod replicas;
mod streams;
mod workload;

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde::Deserialize;
use tframe::{BindError, Config, Endpoint, EndpointStatus, Poller};

use crate::record::{HOST_COUNT, Recorder, Step};
use workload::Workload;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(25);
const COUNTERS: [&str; 8] = [
    "flows_replaced",
    "flow_moves_started",
    "peers_moved",
    "fallbacks",
    "dropped_bad_record",
    "long_checksum_failures",
    "messages_resent",
    "extra_subflows_opened",
];

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Interface {
    Endpoint,
    Poller,
    Handler,
    Grpc,
}

/// `Scenario` in `checker/tframe_checker/history/scenario.py` describes the fields of the workload.
#[derive(Deserialize)]
pub struct Options {
    directory: PathBuf,
    index: u64,
    host: u8,
    address: SocketAddr,
    interface: Interface,
    /// The path of the library's configuration file.
    config: PathBuf,
    seed: u64,
    messages_per_second: u64,
    streams_per_second: u32,
    replica_calls_per_second: u32,
    long_per_100k: u32,
    timeout_ms: u64,
    slow_reply_ms: u64,
    late_read_ms: u32,
    cancellation_period: u32,
    burst_count: u32,
    anonymous_host: Option<u8>,
    has_client_faults: bool,
    has_variety: bool,
    alternates_threads: bool,
    has_slow_readers: bool,
    has_balancer: bool,
}

/// What the fault injector sets for each host, in a shared file mapping.
#[repr(C)]
struct Control {
    is_sending: AtomicU8,
    /// The last byte of the address of the host's current process.
    suffix: AtomicU8,
    rate_multiplier: AtomicU8,
    /// The time that each message takes the application, in units of 20 µs.
    service_time: AtomicU8,
    /// Each change calls `reconnect_all`.
    reconnect_count: AtomicU8,
    forces_tcp: AtomicU8,
    /// Each change starts a burst, whose destination and lengths depend on the value.
    burst: AtomicU8,
}

struct Node {
    options: Options,
    recorder: Recorder,
    controls: &'static [Control; HOST_COUNT as usize],
    workload: Workload,
    is_terminated: Arc<AtomicBool>,
}

impl Node {
    fn get_control(&self) -> &Control {
        &self.controls[usize::from(self.options.host)]
    }
}

/// Returns the value of `byte` if it differs from `previous`.
fn take_change(byte: &AtomicU8, previous: &mut u8) -> Option<u8> {
    let current = byte.load(Relaxed);
    (std::mem::replace(previous, current) != current).then_some(current)
}

fn map_controls(options: &Options) -> anyhow::Result<&'static [Control; HOST_COUNT as usize]> {
    let file = File::options()
        .read(true)
        .write(true)
        .open(options.directory.join("control"))?;
    let mapping = Box::leak(Box::new(memmap2::MmapRaw::map_raw(&file)?));
    anyhow::ensure!(
        mapping.len() == size_of::<Control>() * usize::from(HOST_COUNT),
        "the control file has another layout"
    );
    // SAFETY: The mapping has this size and is never unmapped, and `Control` has only atomic bytes.
    Ok(unsafe { &*mapping.as_ptr().cast() })
}

/// Records each incarnation, and keeps the engines' counters in `N.counters`.
fn start_observer(
    node: &'static Node,
    get_incarnation: impl Fn() -> u64 + Send + 'static,
    get_status: impl Fn() -> EndpointStatus + Send + 'static,
) {
    let mut incarnation = get_incarnation();
    node.recorder.append_record(0, Step::Start { incarnation });
    thread::spawn(move || {
        loop {
            thread::sleep(Duration::from_millis(5));
            if std::mem::replace(&mut incarnation, get_incarnation()) != incarnation {
                node.recorder.append_record(0, Step::Start { incarnation });
            }
        }
    });
    let path = node
        .options
        .directory
        .join(format!("{}.counters", node.options.index));
    thread::spawn(move || {
        loop {
            let status = get_status();
            let mut counters =
                BTreeMap::from(COUNTERS.map(|name| (name, status.sum_counter(name))));
            counters.insert("shard_openings", status.shard_openings);
            std::fs::write(&path, serde_json::json!(counters).to_string())
                .expect("the directory is writable");
            thread::sleep(Duration::from_millis(500));
        }
    });
}

/// A daemon can be absent for longer than one bind waits for it.
fn retry_bind<T>(config: &Config, bind: impl Fn() -> Result<T, BindError>) -> Result<T, BindError> {
    let retry_count = if config.daemon.is_some() { 10 } else { 0 };
    (0..retry_count).fold(bind(), |result, _| result.or_else(|_| bind()))
}

pub fn run_node(options: Options) -> anyhow::Result<()> {
    tracing_subscriber::fmt()
        .with_max_level(tracing_subscriber::filter::LevelFilter::WARN)
        .with_writer(std::io::stderr)
        .init();
    let node: &Node = Box::leak(Box::new(Node {
        recorder: Recorder::create(&options.directory.join(format!("{}.history", options.index)))?,
        controls: map_controls(&options)?,
        workload: Workload::new(options.index),
        is_terminated: Arc::default(),
        options,
    }));
    signal_hook::flag::register(signal_hook::consts::SIGTERM, node.is_terminated.clone())?;
    let options = &node.options;
    // A slow reader blocks its thread.
    let thread_count = if options.has_slow_readers { 4 } else { 2 };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(thread_count).enable_all();
    if options.interface == Interface::Grpc {
        return runtime.build()?.block_on(grpc::run_rpcs(node));
    }
    let config = Config::load(&options.config)?;
    let mut random = fastrand::Rng::with_seed(options.seed << 16 | options.index);
    if options.interface == Interface::Endpoint {
        let endpoint = retry_bind(&config, || Endpoint::bind(options.address, &config))?;
        let (first, second) = (endpoint.clone(), endpoint.clone());
        start_observer(
            node,
            move || first.get_info().incarnation,
            move || second.get_status(),
        );
        let runtime = runtime.build()?;
        if options.streams_per_second > 0 {
            runtime.block_on(streams::run_streams(node, endpoint, random));
        } else {
            runtime.block_on(endpoint::run_endpoint(node, endpoint, random));
        }
    } else {
        let pollers = retry_bind(&config, || Poller::bind(options.address, &config))?;
        let (first, second) = (pollers[0].get_monitor(), pollers[0].get_monitor());
        start_observer(
            node,
            move || first.get_info().incarnation,
            move || second.get_status(),
        );
        thread::scope(|scope| {
            for poller in pollers {
                let random = random.fork();
                scope.spawn(move || poller::run_poller(node, poller, random));
            }
        });
    }
    Ok(())
}
