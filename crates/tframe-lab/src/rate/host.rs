//! The process of the host under test: it builds the network, starts the peers and measures.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::{Child, ChildStdout};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use tframe::{Endpoint, Monitor, Nanos, read_clock};
use tframe_io::TunQueue;
use tframe_io::ring::RingLink;

use super::call_loop::{CallLoop, Plan, SlotExchange, Totals};
use super::callers::{BlockingCaller, Caller, HandlerCaller, PollCaller, TokioCaller};
use super::options::MAX_OUTSTANDING_BYTES;
use super::replier::{Replier, ReplyFormat};
use super::report::IdleCost;
use super::trial::{
    GATEWAY, HOST_ADDRESS, HOST_INTERFACE, PEER_INTERFACE, PEER_PREFIX_LENGTH, PEER_SUBNET, Role,
    Trial, run_pinned,
};
use super::{Device, HostRole, Interface, Measurement, SizeRange, raw};
use crate::namespace::{self, Namespace};
use crate::private_daemon::PrivateDaemon;
use crate::transport::framed::{FramedTransport, bind_pollers};
use crate::transport::{TransportConfig, TransportKind, open_transports};
use crate::workload::get_expected_content;

/// Handshakes in progress per core.
const CONNECT_CONCURRENCY: usize = 16;

/// Time for the last receipts and acknowledgments before the idle host is observed.
const SETTLE_TIME: Duration = Duration::from_millis(100);

/// The peers' process. It prints the settings of its NIC when it is ready, and the number of requests that it has
/// served when its input is closed.
struct Peers {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Peers {
    fn start(trial: &mut Trial) -> Result<Self> {
        let namespace = Namespace::create()?;
        let queue_count = trial.options.cores.max(trial.peer_cpus.len() as u32);
        if trial.nic_cpus.is_empty() {
            namespace::create_veth(HOST_INTERFACE, PEER_INTERFACE, &namespace, queue_count)?;
        } else {
            TunQueue::create_persistent_tap(HOST_INTERFACE)?;
            namespace.run(|| TunQueue::create_persistent_tap(PEER_INTERFACE))??;
        }
        namespace::set_link_up(HOST_INTERFACE, 1500)?;
        namespace::add_address(HOST_INTERFACE, HOST_ADDRESS.ip(), 24)?;
        let mut child = namespace.run(|| -> Result<Child> {
            namespace::set_link_up(PEER_INTERFACE, 1500)?;
            namespace::add_address(PEER_INTERFACE, GATEWAY, 24)?;
            Ok(trial.build_command(Role::Peers)?.spawn()?)
        })??;
        namespace::add_route(
            HOST_INTERFACE,
            PEER_SUBNET.into(),
            PEER_PREFIX_LENGTH,
            Some(GATEWAY),
        )?;
        let output = BufReader::new(
            child
                .stdout
                .take()
                .context("the peers have no output pipe")?,
        );
        let mut peers = Self { child, output };
        trial.dpdk = serde_json::from_str(&peers.read_line()?)?;
        trial.ring.take_if(|_| trial.dpdk.is_some());
        Ok(peers)
    }

    fn read_line(&mut self) -> Result<String> {
        let mut line = String::new();
        ensure!(
            self.output.read_line(&mut line)? > 0,
            "the peers' process ended early"
        );
        Ok(line)
    }

    fn stop(mut self) -> Result<u64> {
        self.child.stdin.take();
        let request_count = self.read_line()?.trim().parse()?;
        self.child.wait()?;
        Ok(request_count)
    }
}

pub(super) fn run_host(mut trial: Trial) -> Result<Measurement> {
    let ring = (trial.uses_device() && matches!(trial.options.device, Device::Ring | Device::Dpdk))
        .then(|| RingLink::create(trial.options.cores as usize, trial.peer_cpus.len()))
        .transpose()?;
    trial.ring = ring.as_ref().map(RingLink::get_path);
    check_descriptor_limit(&trial)?;
    let peers = Peers::start(&mut trial)?;
    let Some(kind) = trial.subject.get_transport() else {
        let measurement = raw::measure_device(&trial)?;
        peers.stop()?;
        return Ok(measurement);
    };
    let mut host = Host::open(&trial, kind)?;
    let (measurement, call_count) = host.measure()?;
    // DPDK reports errors if its back end ends first.
    drop(host);
    let request_count = peers.stop()?;
    ensure!(
        request_count == call_count,
        "the peers received {request_count} requests for {call_count} calls"
    );
    Ok(measurement)
}

fn check_descriptor_limit(trial: &Trial) -> Result<()> {
    let per_peer = match trial.subject.get_transport() {
        _ if trial.uses_device() => 0,
        Some(TransportKind::Quic) => 1,
        _ => 5,
    };
    let needed = u64::from(trial.options.peers) * per_peer + 256;
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    ensure!(
        limit.is_none_or(|limit| needed <= limit),
        "the peers need {needed} descriptors; lower --peers or raise the hard limit of `ulimit -n`"
    );
    Ok(())
}

/// Returns the measured interval of a trial that starts now.
pub(super) fn plan_interval(trial: &Trial) -> Range<Nanos> {
    let duration = trial.options.duration_ms * 1_000_000;
    let start = read_clock() + duration / 4;
    start..start + duration
}

struct Host<'a> {
    trial: &'a Trial,
    callers: Vec<Box<dyn Caller>>,
    /// One per endpoint of the framed transport.
    monitors: Vec<Monitor>,
    _daemon: Option<PrivateDaemon>,
}

impl<'a> Host<'a> {
    fn open(trial: &'a Trial, kind: TransportKind) -> Result<Self> {
        let (cores, shares_cpus) = (trial.options.cores as usize, trial.shares_cpus);
        let mut config = TransportConfig {
            host_index: trial.options.peers,
            core_count: cores,
            ring: trial.ring.clone(),
            ..trial.build_transport_config(kind, HOST_ADDRESS)
        };
        config.framed.cores = trial.host_cpus[cores..].to_vec();
        if kind != TransportKind::Framed {
            let wrap = |transport| {
                Box::new(PollCaller {
                    transport,
                    shares_cpus,
                }) as _
            };
            let callers = open_transports(&config)?.into_iter().map(wrap).collect();
            return Ok(Self {
                trial,
                callers,
                monitors: Vec::new(),
                _daemon: None,
            });
        }
        let mut host = Self {
            trial,
            callers: Vec::new(),
            monitors: Vec::new(),
            _daemon: None,
        };
        match trial.options.daemon_clients {
            Some(client_count) => host.attach_endpoints(config, client_count as usize)?,
            None => host.add_endpoint(&config)?,
        }
        Ok(host)
    }

    /// The daemon's threads are in this process, and share only its socket and queues with the clients.
    fn attach_endpoints(&mut self, mut config: TransportConfig, client_count: usize) -> Result<()> {
        let cpus = &self.trial.host_cpus[client_count..];
        let (client_cpus, daemon_cpus) = cpus.split_at(cpus.len() - config.core_count);
        let daemon_config = tframe::Config {
            engines: config.core_count,
            cores: daemon_cpus.into(),
            tls: None,
            ..config.framed.clone()
        };
        let socket_path = self
            ._daemon
            .insert(PrivateDaemon::start(&daemon_config)?)
            .get_socket_path();
        (config.core_count, config.framed.daemon) = (1, Some(socket_path));
        for index in 0..client_count {
            config.framed.cores = Vec::from_iter(client_cpus.get(index).copied());
            self.add_endpoint(&config)?;
            config.host_index += 1;
            config.address.set_port(config.address.port() + 1);
        }
        Ok(())
    }

    fn add_endpoint(&mut self, config: &TransportConfig) -> Result<()> {
        let (trial, shares_cpus) = (self.trial, self.trial.shares_cpus);
        let pollers = bind_pollers(config)?;
        self.monitors.push(pollers[0].get_monitor());
        let callers: Vec<Box<dyn Caller>> = if trial.options.interface.is_polled() {
            // The concrete type lets the compiler inline the poll API, as it would in an application.
            let wrap = |poller| {
                let mut transport = Box::new(FramedTransport::new(poller, config.timeout));
                transport.reports_source = false;
                let caller = PollCaller {
                    transport,
                    shares_cpus,
                };
                match trial.options.interface {
                    _ if trial.options.role == HostRole::Replier => {
                        Box::new(Replier(caller, ReplyFormat::for_sizes(trial.options.size))) as _
                    }
                    Interface::Poll => Box::new(HandlerCaller(caller)) as _,
                    _ => Box::new(caller) as _,
                }
            };
            pollers.into_iter().map(wrap).collect()
        } else {
            // Engine threads without a core of their own inherit the application's.
            let cpu = trial.host_cpus[self.callers.len()];
            let (mut endpoints, ()) = run_pinned(
                &[cpu],
                [pollers],
                |pollers| Ok(Endpoint::start(pollers)?),
                || Ok(()),
            )?;
            let endpoint = endpoints.remove(0).with_timeout(config.timeout);
            let wrap = |_| match trial.options.interface {
                Interface::Blocking => Box::new(BlockingCaller(endpoint.clone())) as _,
                _ => Box::new(TokioCaller(endpoint.clone())) as _,
            };
            (0..config.core_count).map(wrap).collect()
        };
        self.callers.extend(callers);
        Ok(())
    }

    /// Returns the measurement and the number of calls made in all.
    fn measure(&mut self) -> Result<(Measurement, u64)> {
        let (trial, options) = (self.trial, &self.trial.options);
        // Builds the payload pattern, which is not memory of the transport.
        get_expected_content(0, 0);
        let initial_memory = read_anonymous_memory()?;
        let plan = Plan {
            depth: 1,
            sizes: SizeRange {
                min: options.size.min.min(1000),
                max: options.size.max.min(1000),
            },
            max_outstanding: CONNECT_CONCURRENCY,
            interval: None,
        };
        let (first_calls, ()) = self.run_calls(&plan, || Ok(()))?;
        let idle = self.observe_idleness(initial_memory)?;

        let interval = plan_interval(trial);
        let outstanding_bytes = MAX_OUTSTANDING_BYTES / self.callers.len();
        let plan = Plan {
            depth: options.depth,
            sizes: options.size,
            max_outstanding: (outstanding_bytes / options.size.max.max(1) as usize).max(1),
            interval: Some(interval.clone()),
        };
        let monitors = trial.uses_device().then(|| self.monitors.clone());
        let (totals, packet_count) = self.run_calls(&plan, || {
            sleep_until(interval.start);
            let start_count = count_packets(monitors.as_deref())?;
            sleep_until(interval.end);
            Ok(count_packets(monitors.as_deref())? - start_count)
        })?;
        ensure!(
            totals.measured_calls > 0,
            "no call completed in the measured interval; raise --duration-ms"
        );
        let device = match self.monitors.first() {
            Some(monitor) if trial.uses_device() => &monitor.get_info().device,
            _ => "socket",
        };
        let measurement = Measurement::new(trial, device, &totals, packet_count, Some(idle));
        Ok((measurement, first_calls.call_count + totals.call_count))
    }

    fn observe_idleness(&mut self, initial_memory: u64) -> Result<IdleCost> {
        let duration = Duration::from_millis(self.trial.options.idle_ms);
        let memory_bytes_per_peer = |bytes: u64| bytes / u64::from(self.trial.options.peers);
        let deadline = read_clock() + (SETTLE_TIME + duration).as_nanos() as Nanos;
        let run_idle = |caller: &mut Box<dyn Caller>| {
            while let Some(remaining) = deadline.checked_sub(read_clock()) {
                caller.run_idle(Duration::from_nanos(remaining))?;
            }
            Ok(())
        };
        let (_, cpu_time) = run_pinned(&self.trial.host_cpus, &mut self.callers, run_idle, || {
            std::thread::sleep(SETTLE_TIME);
            let start_time = read_cpu_time()?;
            sleep_until(deadline);
            Ok(read_cpu_time()? - start_time)
        })?;
        Ok(IdleCost {
            memory_bytes_per_peer: memory_bytes_per_peer(
                read_anonymous_memory()?.saturating_sub(initial_memory),
            ),
            core_share: cpu_time.div_duration_f64(duration),
        })
    }

    /// Runs `plan` on every core, for the peers that the core owns.
    fn run_calls<T>(
        &mut self,
        plan: &Plan,
        supervise: impl FnOnce() -> Result<T>,
    ) -> Result<(Totals, T)> {
        let core_count = self.callers.len();
        let mut peers = Vec::new();
        for index in 0..self.trial.options.peers {
            let address = self.trial.get_peer_address(index);
            let owner = self.callers[0].get_owner(address);
            peers.push((address, owner.unwrap_or(index as usize % core_count)));
        }
        // A core keeps polling until the others and the supervisor are done, as they may need it.
        let running_count = AtomicUsize::new(core_count + 1);
        let run_core = |(caller, exchange): (&mut Box<dyn Caller>, SlotExchange)| {
            let result = caller.run_calls(CallLoop::new(&peers, plan.clone(), exchange));
            running_count.fetch_sub(1, Ordering::Relaxed);
            while running_count.load(Ordering::Relaxed) > 0 {
                caller.run_idle(Duration::from_millis(1))?;
            }
            Ok(result?.totals)
        };
        let cores = self
            .callers
            .iter_mut()
            .zip(SlotExchange::create_group(core_count));
        let (results, supervision) = run_pinned(&self.trial.host_cpus, cores, run_core, || {
            let result = supervise();
            running_count.fetch_sub(1, Ordering::Relaxed);
            result
        })?;
        let mut totals = Totals::default();
        results.iter().for_each(|result| totals.merge(result));
        Ok((totals, supervision))
    }
}

fn sleep_until(time: Nanos) {
    std::thread::sleep(Duration::from_nanos(time.saturating_sub(read_clock())));
}

/// Returns the packets that the host has sent and received. A burst counts once.
fn count_packets(monitors: Option<&[Monitor]>) -> Result<u64> {
    if let Some(monitors) = monitors {
        let statuses = monitors.iter().map(Monitor::get_status);
        return Ok(statuses
            .map(|status| {
                status.sum_counter("packets_sent") + status.sum_counter("packets_received")
            })
            .sum());
    }
    let devices = procfs::net::dev_status()?;
    let device = devices
        .get(HOST_INTERFACE)
        .context("/proc/net/dev lacks the veth interface")?;
    Ok(device.sent_packets + device.recv_packets)
}

fn read_anonymous_memory() -> Result<u64> {
    let status = procfs::process::Process::myself()?.status()?;
    Ok(status.rssanon.context("/proc/self/status lacks RssAnon")? * 1024)
}

fn read_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}
