//! The rig: one real host at full rate, against many peer engines on the same machine.
//!
//! Host 0 is a host process of [`Bench`](super::Bench) on the DPDK device. In this process, NIC
//! threads serve its queues and model its link, and shards run the peers with their middleboxes.

mod channel;
mod kernel;
mod nic;
mod plan;
mod port;
mod report;
mod rules;
mod shard;
mod worker;

use std::net::SocketAddrV4;
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use crossbeam_utils::CachePadded;
use crossbeam_utils::sync::WaitGroup;
use rustix::process::{Resource, getrlimit, setrlimit};
use tframe_fabric::{NAT_ADDRESS, Network, SERVICE_PORT, SharedLink};
use tframe_io::{Ports, TunQueue, get_time};

use self::channel::create_channel;
use self::kernel::KernelEvent;
use self::nic::{Downlink, Uplink};
use self::plan::{Placement, ThreadPlan};
use self::port::ShardPort;
pub use self::report::{RigReport, RigSlice};
pub(super) use self::rules::connect_rule_table;
use self::shard::{PeerLoad, Shard};
use self::worker::{Worker, WorkerResult};
use super::control::{HostConfig, HostProcesses, HostResult, Progress, RigHostConfig};
use super::cpus::{list_cpus_by_idle_time, run_on_cpus};
use super::traffic::Traffic;
use super::{BenchOptions, HostInterface, MIN_DRAIN_INTERVAL, Submitter};
use crate::credentials::{generate_files, load_authenticator};
use crate::emulator::{Attachment, kernel as interface};
use crate::namespace::Namespace;
use crate::report::Window;
use crate::transport::TransportKind;
use crate::vhost::{ReceiveQueue, TransmitQueue, VhostPort};
use crate::workload::{Workload, derive_seed};

/// Most packets taken from one queue in one pass.
const BATCH_PACKETS: usize = 32;
/// The load at which the idle latency is measured.
const IDLE_LOAD: f64 = 0.01;
/// That takes half of the run's duration, within these limits. Its first half is the warm-up, in which
/// the rarest peers must have their first messages.
const IDLE_DURATIONS_NS: (u64, u64) = (400_000_000, 3_000_000_000);
/// Time in which every thread learns the origin.
const LEAD_TIME_NS: u64 = 100_000_000;
/// Both schedules are in memory, with 72 bytes for each arrival of host 0.
const MAX_ARRIVALS: usize = 100_000_000;

/// Returns the index in the network model of a host of the workload. Host 0 is the last, so that
/// the first peers are behind the firewall and the NAT and it is not.
pub(super) fn get_network_index(host: u32, host_count: u32) -> usize {
    host.checked_sub(1).unwrap_or(host_count - 1) as usize
}

/// The state that the threads of one run share. Times are those of the machine's clock.
struct Shared {
    authenticator: Option<std::sync::Arc<dyn tframe_proto::Authenticator>>,
    network: Network,
    placement: Placement,
    window: Window,
    /// Time 0 of the network models.
    epoch_ns: u64,
    /// Time 0 of the schedules, or `u64::MAX` until that is known.
    origin_ns: AtomicU64,
    /// The one-way delay to another rack, without queueing and serialization at host 0.
    delay_ns: u64,
    uplink: CachePadded<SharedLink>,
    downlink: CachePadded<SharedLink>,
    /// The interface of all peers' kernel connections.
    kernel: TunQueue,
    /// Indexed by shard.
    progress: Vec<CachePadded<Mutex<Progress>>>,
    is_stopping: AtomicBool,
}

impl Shared {
    #[inline]
    fn get_origin(&self) -> u64 {
        self.origin_ns.load(Ordering::Relaxed)
    }

    #[inline]
    fn is_measured(&self, now_ns: u64) -> bool {
        (now_ns.checked_sub(self.get_origin()))
            .is_some_and(|time_ns| (self.window.start_ns..self.window.end_ns).contains(&time_ns))
    }

    #[inline]
    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    #[inline]
    fn get_network_index(&self, host: u32) -> usize {
        get_network_index(host, self.network.get_host_count() as u32)
    }

    /// Returns the host index of the peer with this own or forwarded address.
    #[inline]
    fn find_peer(&self, mut address: SocketAddrV4) -> Option<u32> {
        if *address.ip() == NAT_ADDRESS {
            address = self.network.resolve_forwarded_port(address.port())?;
        }
        let host = self.network.find_host(*address.ip())? + 1;
        (host < self.network.get_host_count()).then_some(host as u32)
    }

    #[inline]
    fn get_shard(&self, peer: u32) -> usize {
        self.placement.locations[peer as usize].0.into()
    }

    /// Returns the index of `peer` in its shard.
    #[inline]
    fn get_slot(&self, peer: u32) -> usize {
        self.placement.locations[peer as usize].1.into()
    }

    /// Returns the sum over the peers, or `None` if a thread has ended.
    fn get_progress(&self) -> Option<Progress> {
        let parts = self
            .progress
            .iter()
            .map(|part| part.lock().ok().map(|part| *part));
        parts
            .sum::<Option<Progress>>()
            .filter(|_| !self.is_stopping())
    }
}

/// What one run of some traffic recorded.
struct RunResult {
    host: HostResult,
    workers: Vec<WorkerResult>,
}

/// A validated run of `tframe bench --peers`.
pub struct Rig {
    options: BenchOptions,
    network: Network,
    traffic: Traffic,
    plan: ThreadPlan,
    submitter: Submitter,
}

impl Rig {
    /// Checks the options, reads their files, and divides the CPUs.
    pub fn new(mut options: BenchOptions) -> Result<Self> {
        ensure!(
            (options.transport, options.attach) == (TransportKind::Framed, Attachment::Vhost),
            "--peers needs --transport framed and --attach vhost"
        );
        let submitter = match (options.interface, options.submit) {
            (HostInterface::Poll, submit) => submit.unwrap_or(Submitter::Owner),
            (HostInterface::Tokio, Some(Submitter::Owner)) => bail!(
                "with --interface tokio no thread of the runtime owns a peer; remove --submit owner"
            ),
            (HostInterface::Tokio, _) => Submitter::Any,
        };
        tframe::DpdkConfig::check_support()?;
        options.run.hosts = options.peers.map_or(options.run.hosts, |peers| peers + 1);
        let mut config = options.run.create_network_config()?;
        if let Some(key) = config.find_partition_setting() {
            bail!("--peers does not model the network setting {key}; remove it, or use --hosts");
        }
        let plan = ThreadPlan::new(
            &options,
            config.link_gbps,
            tframe_io::list_allowed_cpus()?.len(),
        )?;
        config.nic.rss_queues = plan.engine_count;
        let network = Network::new(config, options.run.hosts as usize)?;
        ensure!(
            network.get_inside_host_count() < network.get_host_count(),
            "with --peers, inside_hosts counts peers; lower it to {}",
            network.get_host_count() - 1
        );
        let mut traffic = Traffic::create_all(&options, network.get_config().link_gbps)?.remove(0);
        (traffic.busy_poll, traffic.core_count) = (true, plan.engine_count);
        check_schedule_length(&traffic)?;
        Ok(Self {
            options,
            network,
            traffic,
            plan,
            submitter,
        })
    }

    /// Measures the idle latency and then runs the traffic, each with a new host process. The
    /// requirements are those of [`Bench::run`](super::Bench::run).
    pub fn run(&self) -> Result<RigReport> {
        // Each handshake holds a socket on both sides.
        let mut limit = getrlimit(Resource::Nofile);
        limit.current = limit.maximum;
        setrlimit(Resource::Nofile, limit)?;
        tframe_io::retain_free_memory();

        let mut cpus = list_cpus_by_idle_time()?;
        let polling_count = self.plan.host_cores + self.plan.thread_count;
        if polling_count < cpus.len()
            && let Some(index) = cpus.iter().position(|&cpu| cpu == 0)
        {
            // Interrupts and kernel threads prefer CPU 0.
            cpus[index..].rotate_left(1);
        }
        let (polling_cpus, spare_cpus) = cpus.split_at(polling_count);
        let sleeping_cpus = if spare_cpus.is_empty() {
            &cpus
        } else {
            spare_cpus
        };

        let end_ns =
            (self.traffic.window.end_ns / 2).clamp(IDLE_DURATIONS_NS.0, IDLE_DURATIONS_NS.1);
        let window = Window {
            start_ns: end_ns / 2,
            end_ns,
        };
        let idle_traffic = self.traffic.create_light_load(IDLE_LOAD, window);
        let stall = self.options.stall_ms.map(Duration::from_millis);
        run_on_cpus(sleeping_cpus, || {
            let idle = self.run_traffic(&idle_traffic, None, polling_cpus)?;
            let idle_latency = report::compute_short_latency(self, &idle_traffic, idle);
            let result = self.run_traffic(&self.traffic, stall, polling_cpus)?;
            report::create_report(self, result, idle_latency)
        })
    }

    fn run_traffic(
        &self,
        traffic: &Traffic,
        stall: Option<Duration>,
        cpus: &[usize],
    ) -> Result<RunResult> {
        let bar = super::create_progress_bar(traffic)?;
        bar.set_message("starting the host");
        let (host_cpus, worker_cpus) = cpus.split_at(self.plan.host_cores);
        let (network, host_index) = (&self.network, get_network_index(0, traffic.host_count));
        let host_namespace = Namespace::create()?;
        host_namespace.run(|| interface::create_exception_interface(network, host_index))??;
        let (kernel, listener) = Namespace::create()?.run(|| -> Result<_> {
            let kernel = interface::create_shared_interface(network, host_index)?;
            Ok((kernel, Ports::reserve_wildcard(SERVICE_PORT)?))
        })??;
        let workload = traffic.create_workload()?;
        let (tls, _tls_directory) = generate_files(self.options.run.tls)?;
        let shared = &Shared {
            authenticator: load_authenticator(tls.as_ref())?,
            network: network.clone(),
            placement: Placement::new(&workload, self.plan.shard_count),
            window: traffic.window,
            epoch_ns: get_time(),
            origin_ns: u64::MAX.into(),
            delay_ns: network.get_idle_time_ns(0, host_index, 0),
            uplink: SharedLink::create_uplink(network).into(),
            downlink: SharedLink::create_downlink(network).into(),
            kernel,
            progress: (0..self.plan.shard_count)
                .map(|_| CachePadded::default())
                .collect(),
            is_stopping: false.into(),
        };
        let (port, transmit_queues, receive_queues) = VhostPort::create(self.plan.engine_count)?;
        let rule_socket_path = port.get_directory().join("rules");
        let rule_socket = UnixDatagram::bind(&rule_socket_path)?;
        rule_socket.set_nonblocking(true)?;
        let mut workers = self.create_nic_workers(transmit_queues, receive_queues);
        let shard_senders = self.add_shards(shared, traffic, &workload, &mut workers);
        let config = HostConfig {
            host: 0,
            host_count: traffic.host_count,
            network: network.get_config().clone(),
            rings: Vec::new(),
            has_daemon: false,
            tls,
            dpdk: Some(port.get_aligned_dpdk_config()),
            traffic: vec![traffic.clone()],
            cpus: host_cpus.into(),
            rig: Some(RigHostConfig {
                interface: self.options.interface,
                submitter: self.submitter,
                stall,
                rule_socket_path,
            }),
        };
        thread::scope(|scope| {
            // The end of any thread, also by an error or a panic, ends the others.
            let guard_run =
                || scopeguard::guard((), |()| shared.is_stopping.store(true, Ordering::Relaxed));
            let guard = guard_run();
            let (mut threads, start_up) = (Vec::new(), WaitGroup::new());
            for (worker, &cpu) in workers.into_iter().zip(worker_cpus) {
                let start_up = start_up.clone();
                threads.push(
                    thread::Builder::new()
                        .name(format!("rig-{}", threads.len()))
                        .spawn_scoped(scope, move || {
                            let _guard = guard_run();
                            worker.run(shared, cpu, start_up)
                        })?,
                );
            }
            let kernel_thread = thread::Builder::new().spawn_scoped(scope, move || {
                let _guard = guard_run();
                kernel::forward_kernel_events(shared, &listener, &rule_socket, &shard_senders)
            })?;
            let mut hosts = HostProcesses::default();
            hosts.spawn(&host_namespace, &config)?;
            hosts.read_progress()?;
            start_up.wait();
            bar.set_message("opening flows");
            super::open_flows(&mut hosts)?;
            let origin_ns = get_time() + LEAD_TIME_NS;
            shared.origin_ns.store(origin_ns, Ordering::Relaxed);
            super::run_traffic(
                &mut hosts,
                traffic,
                origin_ns,
                MIN_DRAIN_INTERVAL,
                &bar,
                || shared.get_progress(),
            )?;
            let host = hosts.stop()?.remove(0).remove(0);
            drop(guard);
            drop(hosts);
            join_thread(kernel_thread)?;
            let workers = threads
                .into_iter()
                .map(join_thread)
                .collect::<Result<_>>()?;
            Ok(RunResult { host, workers })
        })
    }

    fn create_nic_workers<'a>(
        &self,
        transmit_queues: Vec<TransmitQueue>,
        receive_queues: Vec<ReceiveQueue>,
    ) -> Vec<Worker<'a>> {
        let mut workers: Vec<_> = (0..self.plan.thread_count)
            .map(|_| Worker::default())
            .collect();
        for (index, (sent, received)) in transmit_queues.into_iter().zip(receive_queues).enumerate()
        {
            let (uplink, downlink) =
                self.get_nic_group(&mut workers, index % self.plan.group_count);
            uplink.queues.push(sent);
            downlink.queues.push(received);
        }
        workers
    }

    fn get_nic_group<'a>(
        &self,
        workers: &'a mut [Worker<'_>],
        group: usize,
    ) -> (&'a mut Uplink, &'a mut Downlink) {
        let [first, last] = self.plan.get_nic_threads(group);
        let (uplink, downlink) = match &mut workers[first..=last] {
            [both] => (&mut both.uplink, &mut both.downlink),
            [first, .., last] => (&mut first.uplink, &mut last.downlink),
            [] => unreachable!("an inclusive range is not empty"),
        };
        (
            uplink.get_or_insert_default(),
            downlink.get_or_insert_default(),
        )
    }

    /// Connects a shard for each of the last `workers` to the NIC. Returns their queues of kernel events.
    fn add_shards<'a>(
        &self,
        shared: &'a Shared,
        traffic: &Traffic,
        workload: &Workload,
        workers: &mut [Worker<'a>],
    ) -> Vec<mpsc::Sender<(u32, KernelEvent)>> {
        let mut schedules = vec![Vec::new(); self.plan.shard_count];
        for (source, arrival) in workload.list_inbound_arrivals() {
            schedules[shared.get_shard(source)].push((source, arrival));
        }
        let add_shard = |(index, arrivals): (usize, _)| {
            let connect_group = |group| {
                let (uplink, downlink) = self.get_nic_group(workers, group);
                let ((to_shard, from_nic), (to_nic, from_shard)) =
                    (create_channel(), create_channel());
                uplink.producers.push(to_shard);
                downlink.consumers.push(from_shard);
                (from_nic, to_nic)
            };
            let (consumers, producers) = (0..self.plan.group_count).map(connect_group).unzip();
            let port = ShardPort::new(
                shared,
                producers,
                derive_seed(self.options.run.seed, index as u64),
            );
            let application =
                workload.create_peer_application(&shared.placement.peers[index], traffic.window);
            let load = PeerLoad::new(application, arrivals, traffic.timeout.as_nanos() as u64);
            let (sender, receiver) = mpsc::channel();
            workers[self.plan.get_first_shard_thread() + index].shard =
                Some(Shard::new(shared, index, receiver, consumers, port, load));
            sender
        };
        schedules.into_iter().enumerate().map(add_shard).collect()
    }
}

fn join_thread<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Refuses generated traffic whose first thousandth shows that it exceeds [`MAX_ARRIVALS`].
fn check_schedule_length(traffic: &Traffic) -> Result<()> {
    let later_arrival = traffic
        .create_workload()?
        .create_schedule(0)
        .nth(MAX_ARRIVALS / 1000);
    ensure!(
        traffic.is_replayed()
            || later_arrival.is_none_or(|arrival| arrival.time_ns > traffic.window.end_ns / 1000),
        "--peers holds its schedules in memory, and host 0 would have over {MAX_ARRIVALS} arrivals; lower --duration-ms"
    );
    Ok(())
}
