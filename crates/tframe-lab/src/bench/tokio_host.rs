//! Host 0 of the rig as most services are written: an [`Endpoint`], and tasks on a multi-thread tokio runtime.
//!
//! Each call is made and awaited in a task of its own. Tokio's timers tick in milliseconds, so the
//! tasks that follow the schedule yield instead of sleeping.

use std::cell::Cell;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::Poll;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use crossbeam_utils::CachePadded;
use tframe::{Call, Endpoint, Receipt, SendError};
use tframe_fabric::Network;
use tframe_io::get_time;
use tokio::runtime::Runtime;
use tokio::task::yield_now;

use super::control::{Command, HostConfig, Progress};
use super::load::{self, LoopResponse, LoopResult, VERIFY_BYTES};
use super::owners::ScheduleShare;
use super::slices::{Slice, SliceLog, list_errors};
use crate::report::{Distribution, MessageCounts, Window};
use crate::transport::framed::{bind_pollers, convert_status};
use crate::workload::{Application, Arrival, Role};

/// An engine thread's name is this and its index.
const ENGINE_THREAD_PREFIX: &str = "tframe-";
/// Most tasks spawned between two yields. With more, a late schedule would overflow the worker's queue and
/// displace the receiving tasks.
const SPAWN_BATCH: usize = 16;
/// Parts of a long message that are verified between two yields. A task that only requeues itself keeps the yielded
/// ones waiting for 61 turns, and the schedule would be that late.
const VERIFY_BATCH: usize = 4;

thread_local! {
    /// The index of the runtime's thread.
    static WORKER: Cell<usize> = const { Cell::new(0) };
}

/// The records of one thread of the runtime. Its lock is almost never contended.
struct Records {
    application: Application,
    send_lateness: Distribution,
}

enum Submitted {
    /// With its peer.
    Call(u32, Call),
    OneWay(Receipt),
}

struct Service {
    endpoint: Endpoint,
    addresses: Vec<SocketAddr>,
    window: Window,
    /// Indexed by thread.
    records: Vec<CachePadded<Mutex<Records>>>,
    origin_ns: OnceLock<u64>,
    active_schedules: AtomicUsize,
    is_stopping: AtomicBool,
}

/// A reference to the service with a count of its own, so that the threads' tasks share no cache line.
#[derive(Clone)]
struct ServiceHandle(Arc<CachePadded<Arc<Service>>>);

impl ServiceHandle {
    fn new(service: &Arc<Service>) -> Self {
        Self(Arc::new(service.clone().into()))
    }
}

impl Deref for ServiceHandle {
    type Target = Service;

    fn deref(&self) -> &Service {
        &self.0
    }
}

impl Service {
    fn lock_records(&self, worker: usize) -> MutexGuard<'_, Records> {
        self.records[worker].lock().expect("no holder panics")
    }

    fn read_run_time(&self) -> Option<u64> {
        get_time().checked_sub(*self.origin_ns.get()?)
    }
}

/// Moves the calling task to the end of its worker's queue. With [`yield_now`], that worker would count as idle
/// although the task has work, and steal the tasks of the other workers first.
async fn requeue_task() {
    let mut is_requeued = false;
    poll_fn(|context| {
        if std::mem::replace(&mut is_requeued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

impl ServiceHandle {
    async fn follow_schedule(
        self,
        mut schedule: ScheduleShare,
        mut stall: Option<(u64, Duration)>,
    ) {
        while schedule.get_next_time().is_some() {
            let mut spawned_count = 0;
            if let Some(now_ns) = self.read_run_time() {
                for arrival in std::iter::from_fn(|| schedule.pop_due(now_ns)).take(SPAWN_BATCH) {
                    tokio::spawn(self.clone().send_message(arrival));
                    spawned_count += 1;
                }
                load::apply_stall(&mut stall, now_ns);
            }
            match spawned_count {
                0 => yield_now().await,
                _ => requeue_task().await,
            }
        }
        self.active_schedules.fetch_sub(1, Ordering::Relaxed);
    }

    async fn send_message(self, arrival: Arrival) {
        match self.submit_message(&arrival) {
            Ok(Submitted::Call(peer, call)) => match call.await {
                Ok(data) => self.receive_message(peer, Role::Reply, data, |_, _, _| {}),
                Err(_) => self.record_failure(),
            },
            Ok(Submitted::OneWay(receipt)) => _ = receipt.await.map_err(|_| self.record_failure()),
            Err(_) => self.lock_records(WORKER.get()).application.record_refusal(),
        }
    }

    fn submit_message(&self, arrival: &Arrival) -> Result<Submitted, SendError> {
        let Records {
            application,
            send_lateness,
        } = &mut *self.lock_records(WORKER.get());
        let now_ns = self.read_run_time().unwrap_or(0);
        load::sample_lateness(send_lateness, self.window, now_ns, arrival);
        let message = application.create_message(arrival);
        let (peer, payload) = (message.destination, message.body.as_payload());
        let address = self.addresses[peer as usize];
        Ok(match message.role {
            Role::Request => Submitted::Call(peer, self.endpoint.call(address, payload)?),
            _ => Submitted::OneWay(self.endpoint.send(address, payload)?),
        })
    }

    fn record_failure(&self) {
        self.lock_records(WORKER.get()).application.record_failure();
    }

    async fn serve_messages(self) {
        while let Some(message) = self.endpoint.recv().await {
            let source = message.from.name.parse().unwrap_or(u32::MAX);
            let role = if message.is_request() {
                Role::Request
            } else {
                Role::OneWay
            };
            self.receive_message(
                source,
                role,
                message.data.clone(),
                |application, now_ns, length| {
                    let reply = application.create_reply(now_ns, source, length);
                    // If the reply fails later, so does the peer's call.
                    if self
                        .endpoint
                        .reply(&message, reply.body.as_payload())
                        .is_err()
                    {
                        application.record_refusal();
                    }
                },
            );
        }
    }

    /// Records a message. For a request, it calls `send_reply` with the time and the reply's length.
    fn receive_message(
        &self,
        source: u32,
        role: Role,
        data: Bytes,
        send_reply: impl FnOnce(&mut Application, u64, u32),
    ) {
        let (worker, now_ns) = (WORKER.get(), self.read_run_time().unwrap_or(0));
        let application = &mut self.lock_records(worker).application;
        let was_verifying = application.has_unverified_bytes();
        if let Some(received) = application.receive_shared(now_ns, source, role, data)
            && role == Role::Request
        {
            send_reply(application, now_ns, received.reply_bytes);
        }
        if application.has_unverified_bytes() && !was_verifying {
            tokio::spawn(self.clone().verify_messages(worker));
        }
    }

    /// Compares the long messages that `worker` has received.
    async fn verify_messages(self, worker: usize) {
        let verify_part = || (self.lock_records(worker).application).verify_pending(VERIFY_BYTES);
        for part_count in (1_usize..).take_while(|_| verify_part()) {
            match part_count % VERIFY_BATCH {
                0 => yield_now().await,
                _ => requeue_task().await,
            }
        }
    }
}

impl Service {
    fn count_messages(&self) -> MessageCounts {
        let mut counts = MessageCounts::default();
        for worker in 0..self.records.len() {
            counts.add(&self.lock_records(worker).application.get_recorder().counts);
        }
        counts
    }

    fn get_progress(&self) -> Progress {
        let engines = self
            .origin_ns
            .get()
            .is_none()
            .then(|| self.endpoint.get_status().engines);
        let stats = engines.iter().flatten().map(convert_status);
        Progress {
            expected_peers: self.addresses.len() as u64 - 1,
            connected_peers: stats.map(|stats| stats.connected_peers as u64).sum(),
            ..Progress::from_counts(
                &self.count_messages(),
                self.active_schedules.load(Ordering::Relaxed) > 0,
            )
        }
    }

    /// Returns the slices of each engine, once the run stops. The first also has the runtime's errors.
    fn record_slices(&self) -> Result<Vec<Vec<Slice>>> {
        let engine_count = self.endpoint.get_status().engines.len();
        let mut logs: Vec<_> = (0..engine_count)
            .map(|_| SliceLog::new(self.window))
            .collect();
        loop {
            let is_stopping = self.is_stopping.load(Ordering::Acquire);
            let remaining_ns = logs[0]
                .get_end()
                .saturating_add(*self.origin_ns.wait())
                .saturating_sub(get_time());
            if remaining_ns > 0 && !is_stopping {
                thread::park_timeout(Duration::from_nanos(remaining_ns));
                continue;
            }
            let mut errors = Some(list_errors(&self.count_messages()));
            for (index, (log, engine)) in logs
                .iter_mut()
                .zip(self.endpoint.get_status().engines)
                .enumerate()
            {
                let counters = engine
                    .counters
                    .iter()
                    .map(|(name, &count)| (name.as_str(), count));
                let page_faults = count_page_faults(&format!("{ENGINE_THREAD_PREFIX}{index}"))?;
                log.record_totals(
                    counters
                        .chain([("page_faults", page_faults)])
                        .chain(errors.take().into_iter().flatten()),
                );
            }
            if is_stopping {
                return Ok(logs.into_iter().map(SliceLog::into_slices).collect());
            }
        }
    }
}

fn count_page_faults(thread_name: &str) -> Result<u64> {
    let threads = procfs::process::Process::myself()?.tasks()?;
    (threads.filter_map(|thread| thread.ok()?.stat().ok()))
        .find(|stat| stat.comm == thread_name)
        .map(|stat| stat.minflt + stat.majflt)
        .with_context(|| format!("the process has no thread {thread_name}"))
}

pub(super) struct TokioHost {
    service: Arc<Service>,
    runtime: Runtime,
    /// One share for each thread of the runtime.
    schedules: Vec<ScheduleShare>,
    stall: Option<(u64, Duration)>,
}

impl TokioHost {
    /// The engines get the first of the host's CPUs, and the runtime gets the others.
    pub fn open(host_config: &HostConfig, network: &Network) -> Result<Self> {
        let traffic = &host_config.traffic[0];
        let (engine_cpus, runtime_cpus) = host_config.cpus.split_at(traffic.core_count);
        let mut config = load::create_transport_config(host_config, 0, network, traffic);
        config.framed.cores = engine_cpus.into();
        let endpoint = Endpoint::start(bind_pollers(&config)?)?.with_timeout(config.timeout);
        let (workload, worker_count) = (traffic.create_workload()?, runtime_cpus.len());
        let schedule = workload.create_schedule(0).precompute();
        let applications =
            workload.create_reserved_applications(schedule.clone(), traffic.window, worker_count);
        let create_records = |(mut application, worker): (Application, u32)| {
            application.set_thread(worker, worker_count as u32);
            let send_lateness = Distribution::default();
            CachePadded::new(Mutex::new(Records {
                application,
                send_lateness,
            }))
        };
        let (cpus, started_count) = (runtime_cpus.to_vec(), AtomicUsize::new(0));
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(worker_count)
            .on_thread_start(move || {
                WORKER.set(started_count.fetch_add(1, Ordering::Relaxed));
                tframe_io::pin_thread(cpus[WORKER.get()])
                    .expect("the coordinator may use this CPU");
            })
            .build()?;
        let service = Service {
            endpoint,
            addresses: host_config.list_addresses(network, traffic.port),
            window: traffic.window,
            records: applications
                .into_iter()
                .zip(0..)
                .map(create_records)
                .collect(),
            origin_ns: OnceLock::new(),
            active_schedules: worker_count.into(),
            is_stopping: false.into(),
        };
        Ok(Self {
            service: service.into(),
            runtime,
            schedules: ScheduleShare::divide_in_rotation(&schedule, worker_count),
            stall: host_config.get_stall(),
        })
    }

    /// Answers once at the start and once for each command, until `Stop`.
    pub fn run(
        mut self,
        commands: &Receiver<Command>,
        responses: &Sender<Result<LoopResponse>>,
    ) -> Result<()> {
        let (service, mut sampler) = (self.service, None);
        loop {
            load::send_response(responses, LoopResponse::Progress(service.get_progress()))?;
            match commands.recv()? {
                Command::Connect => (service.addresses[1..].iter())
                    .for_each(|&address| service.endpoint.connect(address)),
                Command::Start { origin_ns } => {
                    service.origin_ns.get_or_init(|| origin_ns);
                    for schedule in self.schedules.drain(..) {
                        self.runtime.spawn(
                            ServiceHandle::new(&service)
                                .follow_schedule(schedule, self.stall.take()),
                        );
                        self.runtime
                            .spawn(ServiceHandle::new(&service).serve_messages());
                    }
                    let service = service.clone();
                    sampler = Some(thread::Builder::new().spawn(move || service.record_slices())?);
                }
                Command::GetProgress => {}
                Command::Stop => break,
            }
        }
        let sampler = sampler.context("the run stopped before its start")?;
        service.is_stopping.store(true, Ordering::Release);
        sampler.thread().unpark();
        let slices = sampler.join().expect("the sampler does not panic")?;
        drop(self.runtime);
        let service = Arc::into_inner(service).expect("every task has ended");
        let mut threads = (service.records.into_iter())
            .map(|records| records.into_inner().into_inner().expect("no holder panics"));
        let mut total = threads.next().expect("the runtime has a thread");
        for records in threads {
            total.application.merge(records.application);
            total.send_lateness.merge(&records.send_lateness);
        }
        let engines = service.endpoint.get_status().engines;
        let count_messages = |engine: &tframe::EngineStatus| {
            engine.counters["messages_accepted"] + engine.counters["messages_delivered"]
        };
        let result = LoopResult {
            application: total.application,
            stats: engines.iter().map(convert_status).collect(),
            message_counts: engines.iter().map(count_messages).collect(),
            send_lateness: total.send_lateness,
            slices,
            phase_times: Vec::new(),
            message_log: Default::default(),
        };
        load::finish_loop(result, commands, responses)
    }
}
