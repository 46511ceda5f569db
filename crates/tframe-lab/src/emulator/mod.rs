//! The network models in wall-clock time, between real network namespaces.
//!
//! Each host has a namespace with a [`KernelPort`], and optionally a shared-memory ring for its
//! framed packets. Threads take three roles. A *shard* runs the network model for a set of flows and
//! serves their rings. *Readers* and *writers* make the system calls on kernel ports, which cost
//! many times as much as the model. See [`ThreadLayout`]. A host on the DPDK device has a
//! [`VhostPort`] instead, which its reader and its writer poll.

mod capture;
mod channel;
mod ingress;
pub(crate) mod kernel;
mod layout;
mod link_work;
mod model;
mod ring;
mod shard;
mod staging;
mod vhost;
mod worker;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, anyhow};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tframe_fabric::{Network, Stats};
use tframe_io::ring::RingLink;

use crate::vhost::VhostPort;
use capture::Capture;

use crate::namespace::Namespace;
use crate::report::Distribution;

pub use ingress::Transmission;
pub use kernel::{KernelPort, KernelReader, KernelWriter};
pub use layout::{ThreadCounts, ThreadLayout};
use link_work::LinkWorkTable;
use shard::Shard;
use worker::Worker;

/// How hosts exchange framed packets with the emulator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Attachment {
    /// A TAP interface with segmentation and checksum offload
    #[default]
    Tap,
    /// A shared-memory ring for framed packets, beside the TAP interface for the kernel's
    Ring,
    /// The DPDK device, on a virtio NIC that the emulator serves as a vhost-user back end
    Vhost,
}

/// Settings of an [`Emulator`].
#[derive(Clone, Debug)]
pub struct EmulatorConfig {
    /// The network to emulate.
    pub network: Network,
    /// Seed of the models' random choices.
    pub seed: u64,
    /// The threads and the attachment.
    pub layout: ThreadLayout,
    /// The CPU of each thread. Threads without an entry are not pinned.
    pub cpus: Vec<usize>,
    /// A pcap file, and the host whose packets are written to it.
    pub capture: Option<(PathBuf, usize)>,
}

/// What the emulator counted.
#[derive(Clone, Debug, Default)]
pub struct EmulatorResult {
    /// Counters of the models over the whole run.
    pub stats: Stats,
    /// Packets that the emulator or a host's interface dropped because the emulator was behind.
    pub overload_drops: u64,
    /// For each packet read after the warm-up, the time since its queue was last empty.
    /// It is an upper bound of the time that the packet waited.
    pub read_delay: Distribution,
    /// For each packet delivered after the warm-up, the time since it was due.
    pub delivery_lateness: Distribution,
    /// The busiest thread's share of time, from the warm-up to its last packet, in iterations that
    /// moved packets.
    pub busiest_thread_load: f64,
}

impl EmulatorResult {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.stats.merge(&other.stats);
        self.overload_drops += other.overload_drops;
        self.read_delay.merge(&other.read_delay);
        self.delivery_lateness.merge(&other.delivery_lateness);
        self.busiest_thread_load = self.busiest_thread_load.max(other.busiest_thread_load);
    }
}

/// Time 0 and the end of the warm-up, in model time.
struct Timeline {
    origin_ns: u64,
    warmup_end_ns: u64,
}

/// The state that all threads share.
struct Shared {
    network: Network,
    layout: ThreadLayout,
    /// The machine's clock at model time 0.
    epoch_ns: u64,
    timeline: OnceLock<Timeline>,
    is_stopping: AtomicBool,
    link_work: LinkWorkTable,
    capture: Option<(usize, Mutex<Capture>)>,
}

impl Shared {
    fn get_time(&self) -> u64 {
        tframe_io::get_time() - self.epoch_ns
    }

    /// Repeats `run_iteration`, which takes the time and returns whether it moved a packet. Returns
    /// the thread's load.
    fn run_until_stopped(&self, mut run_iteration: impl FnMut(u64) -> Result<bool>) -> Result<f64> {
        rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN))?;
        let (mut busy_ns, mut last_busy_ns, mut now_ns) = (0, 0, self.get_time());
        while !self.is_stopping.load(Ordering::Relaxed) {
            let is_busy = run_iteration(now_ns)?;
            let start_ns = std::mem::replace(&mut now_ns, self.get_time());
            if is_busy && self.is_measured(start_ns) {
                busy_ns += now_ns - start_ns;
                last_busy_ns = now_ns;
            }
        }
        let start_ns = self
            .timeline
            .get()
            .map_or(0, |timeline| timeline.warmup_end_ns);
        Ok(busy_ns as f64 / last_busy_ns.saturating_sub(start_ns).max(1) as f64)
    }

    fn is_measured(&self, time_ns: u64) -> bool {
        (self.timeline.get()).is_some_and(|timeline| time_ns >= timeline.warmup_end_ns)
    }
}

/// A running network. Dropping it stops the threads; the namespaces vanish with their last process.
pub struct Emulator {
    shared: Arc<Shared>,
    namespaces: Vec<Namespace>,
    /// Indexed by host and endpoint.
    rings: Vec<Vec<RingLink>>,
    /// Indexed by host. Empty without [`Attachment::Vhost`].
    vhost_ports: Vec<VhostPort>,
    interface_kind: &'static str,
    threads: Vec<JoinHandle<Result<EmulatorResult>>>,
}

impl Emulator {
    /// Creates the hosts' namespaces and starts to forward packets. The process needs the
    /// capabilities that [`crate::namespace::acquire_privileges`] provides.
    pub fn start(config: EmulatorConfig) -> Result<Self> {
        let EmulatorConfig {
            network, layout, ..
        } = &config;
        // Each host takes about a dozen descriptors.
        let maximum = getrlimit(Resource::Nofile).maximum;
        let current = maximum;
        setrlimit(Resource::Nofile, Rlimit { current, maximum })?;

        let (mut namespaces, mut ports, mut rings) = (Vec::new(), Vec::new(), Vec::new());
        for host in 0..network.get_host_count() {
            let namespace = Namespace::create()?;
            let attach = || match layout.attachment {
                Attachment::Vhost => {
                    kernel::create_exception_interface(network, host).map(|()| None)
                }
                _ => KernelPort::create(network, host, layout.queue_count).map(Some),
            };
            ports.extend(
                namespace
                    .run(attach)?
                    .with_context(|| format!("cannot attach host {host}"))?,
            );
            namespaces.push(namespace);
            if layout.attachment == Attachment::Ring {
                let queue_count = layout.queue_count / layout.endpoint_count;
                let create_ring = |_| RingLink::create(queue_count, layout.shard_count);
                rings.push(
                    (0..layout.endpoint_count)
                        .map(create_ring)
                        .collect::<Result<_, _>>()?,
                );
            }
        }
        let epoch_ns = tframe_io::get_time();
        let capture = (config.capture.as_ref())
            .map(|(path, host)| anyhow::Ok((*host, Mutex::new(Capture::create(path)?))))
            .transpose()?;
        let shared = Arc::new(Shared {
            network: network.clone(),
            layout: layout.clone(),
            epoch_ns,
            timeline: OnceLock::new(),
            is_stopping: AtomicBool::new(false),
            link_work: LinkWorkTable::new(layout),
            capture,
        });
        let mut emulator = Self {
            shared,
            namespaces,
            rings,
            vhost_ports: Vec::new(),
            interface_kind: ports.first().map_or("tap", |port| port.kind),
            threads: Vec::new(),
        };
        let seed = config.seed;
        if layout.attachment == Attachment::Vhost {
            let workers;
            (emulator.vhost_ports, workers) = vhost::Worker::create_all(&emulator.shared)?;
            for worker in workers {
                emulator.start_thread(&config.cpus, move |index, shared| {
                    worker.run(index, &shared, seed)
                })?;
            }
            return Ok(emulator);
        }
        for (worker, queues) in Worker::create_all(&emulator.shared, ports, &emulator.rings)? {
            // A shard is not `Send`, so its thread creates it.
            emulator.start_thread(&config.cpus, move |index, shared| {
                let is_shard = index < shared.layout.shard_count;
                worker.run(is_shard.then(|| Shard::new(index, shared, seed, queues)))
            })?;
        }
        Ok(emulator)
    }

    /// Starts the next thread, and passes its index to `run`.
    fn start_thread(
        &mut self,
        cpus: &[usize],
        run: impl FnOnce(usize, Arc<Shared>) -> Result<EmulatorResult> + Send + 'static,
    ) -> Result<()> {
        let (index, shared) = (self.threads.len(), self.shared.clone());
        let cpu = cpus.get(index).copied();
        let builder = thread::Builder::new().name(format!("emulator-{index}"));
        self.threads.push(builder.spawn(move || {
            cpu.map_or(Ok(()), tframe_io::pin_thread)?;
            run(index, shared)
        })?);
        Ok(())
    }

    /// Returns the settings of a host's device, with [`Attachment::Vhost`].
    pub fn get_dpdk_config(&self, host: usize) -> Option<tframe::DpdkConfig> {
        self.vhost_ports.get(host).map(VhostPort::get_dpdk_config)
    }

    /// Returns a host's namespace, whose interface has the host's address and a route to the others.
    pub fn get_namespace(&self, host: usize) -> &Namespace {
        &self.namespaces[host]
    }

    /// Returns the path of the ring of each of a host's endpoints, with [`Attachment::Ring`].
    pub fn list_ring_paths(&self, host: usize) -> Vec<PathBuf> {
        let rings = self.rings.get(host).into_iter().flatten();
        rings.map(RingLink::get_path).collect()
    }

    /// Returns `"tap"`, or `"veth"` if `/dev/net/tun` is not accessible.
    pub fn get_interface_kind(&self) -> &'static str {
        self.interface_kind
    }

    /// Sets time 0 on the machine's clock, from which the warm-up and the network's scheduled changes
    /// count. Only the first call has an effect.
    pub fn set_origin(&self, origin_ns: u64, warmup_ns: u64) {
        let origin_ns = origin_ns - self.shared.epoch_ns;
        self.shared.timeline.get_or_init(|| Timeline {
            origin_ns,
            warmup_end_ns: origin_ns + warmup_ns,
        });
    }

    /// Returns whether a thread has failed. [`stop`](Self::stop) then returns the cause.
    pub fn has_failed(&self) -> bool {
        self.threads.iter().any(JoinHandle::is_finished)
    }

    /// Stops forwarding and returns the counters.
    pub fn stop(mut self) -> Result<EmulatorResult> {
        let mut total = EmulatorResult::default();
        for namespace in &self.namespaces {
            total.overload_drops += namespace.run(kernel::count_interface_drops)??;
        }
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        while let Some(thread) = self.threads.pop() {
            let result = thread.join();
            total.merge(&result.map_err(|_| anyhow!("an emulator thread panicked"))??);
        }
        if let Some((_, capture)) = &self.shared.capture {
            capture.lock().expect("no thread panicked").finish()?;
        }
        Ok(total)
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}
