//! A thread that has one queue of each device, and runs the engines of some clients in rotation.

#[cfg(test)]
mod tests;

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::PathBuf;
use std::sync::{Arc, Weak, mpsc};
use std::task::Wake;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;
use tframe::attached::{HostedEndpoint, Signal};
use tframe::driver::{SpinPolicy, ThreadTimes};
use tframe::{BindError, ClientStatus, Config, Nanos, read_clock};

use crate::client_device::PacketQueue;
use crate::devices::{DeviceEntry, SharedDevice};
use crate::server::Caller;

/// How often a worker that does not sleep makes the system call for control sockets and TCP streams.
const SOCKET_INTERVAL_NS: Nanos = 20_000;
/// The queues of a client that has been silent for this long are no longer polled.
const IDLE_CLIENT_NS: Nanos = 10_000_000;
/// After a longer gap between rounds, the devices are emptied before any timer runs.
const LATE_ROUND_NS: Nanos = 1_000_000;
const MAX_BATCHES_PER_ROUND: usize = 256;
/// A pass is bounded by bytes, and a faulty peer can make those take 40 ms. The clients with a longer pass than this
/// share that much of each round, so that together they delay another client by little more than one pass.
const SLOW_PASS_NS: Nanos = 2_000_000;
/// A client stays among those for this long, so that a short pass between its slow ones does not exempt it.
const SLOW_CLIENT_NS: Nanos = 1_000_000_000;

/// Which clients a snapshot covers.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum StatusFilter {
    #[default]
    All,
    User(u32),
    /// The one with this status token.
    Client(u128),
}

pub(crate) struct Client {
    pub(crate) endpoint: HostedEndpoint,
    pub(crate) packets: Arc<PacketQueue>,
    pub(crate) caller: Arc<Caller>,
    /// Dropped after the client's use of the device.
    pub(crate) _device_entry: Option<Arc<DeviceEntry>>,
    /// The end of its last slow pass, plus `SLOW_CLIENT_NS`.
    pub(crate) slow_until: Nanos,
}

impl Client {
    fn log_change(&self, change: &str) {
        let (info, caller) = (self.endpoint.get_info(), &self.caller);
        tracing::info!(
            endpoint = %info.address,
            name = info.name,
            device = info.device_description,
            process = caller.process_id,
            user = caller.user_id,
            "{change}"
        );
    }

    /// Runs a pass if one is due. Returns whether it had work and when the next is due, or `None` if the
    /// client has ended.
    #[inline]
    fn run_turn(&mut self, now: Nanos) -> Option<(bool, Nanos)> {
        let endpoint = &mut self.endpoint;
        if self.packets.has_packets() {
            endpoint.mark_device_readable();
        }
        if self.packets.take_port_dispute() {
            endpoint.request_port_check();
        }
        let wake_time = endpoint.get_wake_time();
        if wake_time > now {
            if now > endpoint.get_activity_time() + IDLE_CLIENT_NS {
                endpoint.begin_wait();
            }
            return Some((false, wake_time));
        }
        let start_time = read_clock();
        let result = endpoint.run_pass();
        let end_time = read_clock();
        if end_time - start_time > SLOW_PASS_NS {
            self.slow_until = end_time + SLOW_CLIENT_NS;
        }
        let is_busy = result
            .inspect_err(|error| self.caller.report_error(error))
            .ok()?;
        (!endpoint.is_closed()).then(|| (is_busy, endpoint.get_wake_time()))
    }
}

pub(crate) enum Task {
    AddDevice(Arc<SharedDevice>),
    RemoveDevice(Arc<SharedDevice>),
    AddClient(Box<Client>),
    /// The answer is the worker's busy time, its CPU time and its clients.
    ReportStatus(
        StatusFilter,
        mpsc::Sender<(Nanos, Nanos, Vec<ClientStatus>)>,
    ),
    /// Each client keeps a clone until it answers.
    Ping(Arc<()>),
    /// See [`HostedEndpoint::ping_peers`].
    PingPeers(Arc<()>, Nanos),
    /// See [`HostedEndpoint::request_drain`].
    Drain(Nanos, Arc<PathBuf>),
    ReconnectAll,
    Stop,
}

pub(crate) struct WorkerHandle {
    tasks: mpsc::Sender<Task>,
    signal: Arc<Signal>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl WorkerHandle {
    pub(crate) fn start(index: usize, config: &Config) -> Result<Self, BindError> {
        let ((tasks, task_receiver), (result_sender, result_receiver)) =
            (mpsc::channel(), mpsc::channel());
        let worker = Worker::new(index, task_receiver, config).map_err(BindError::System)?;
        let signal = worker.signal.clone();
        let core = config.cores.get(index).copied();
        let thread = std::thread::Builder::new()
            .name(format!("tframe-{index}"))
            .spawn(move || {
                _ = result_sender.send(core.map_or(Ok(()), tframe_io::pin_thread));
                worker.run();
            });
        let handle = Self {
            tasks,
            signal,
            thread: Mutex::new(Some(thread.map_err(BindError::System)?)),
        };
        result_receiver
            .recv()
            .expect("the thread reports its affinity")?;
        Ok(handle)
    }

    pub(crate) fn post_task(&self, task: Task) {
        // A stopped worker drops the task, which closes a client's connection.
        _ = self.tasks.send(task);
        self.signal.wake_by_ref();
    }

    /// Returns the signal for a new client's [`PacketQueue`].
    pub(crate) fn get_signal(&self) -> Arc<Signal> {
        self.signal.clone()
    }

    /// Counts attaching clients too: each has the signal, as do this handle and the worker.
    pub(crate) fn count_clients(&self) -> usize {
        Arc::strong_count(&self.signal).saturating_sub(2)
    }

    pub(crate) fn stop(&self) {
        self.post_task(Task::Stop);
        // The panic hook has already reported a thread's panic.
        _ = self.thread.lock().take().map(JoinHandle::join);
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        self.stop();
    }
}

pub(crate) fn broadcast_task(workers: &[WorkerHandle], create_task: impl Fn() -> Task) {
    (workers.iter()).for_each(|worker| worker.post_task(create_task()));
}

/// Freeing memory and closing a packet socket are slow, and closing a client's descriptor can block.
fn release_on_thread(resource: impl Send + 'static) {
    let builder = std::thread::Builder::new().name("tframe-release".into());
    // After a failure, this thread drops the resource.
    tframe_io::run_without_linger(|| {
        _ = builder.spawn(move || {
            tframe_io::run_without_linger(|| drop(resource));
            tframe_io::release_free_memory();
        });
    });
}

struct Worker {
    index: usize,
    tasks: mpsc::Receiver<Task>,
    signal: Arc<Signal>,
    /// A key is twice the client's index, plus 1 for its streams.
    epoll: OwnedFd,
    devices: Vec<Arc<SharedDevice>>,
    clients: Slab<Box<Client>>,
    /// `None` never sleeps.
    spin_policy: Option<SpinPolicy>,
    /// The deadline and token of a [`Task::Drain`], for the clients that are added after it.
    drain: Option<(Nanos, Weak<PathBuf>)>,
    round_time: Nanos,
    socket_poll_at: Nanos,
    /// Clients that had work in the last round.
    busy_client_count: usize,
    busy_ns: Nanos,
    /// The index at which the rotation of the slow clients continues.
    next_slow_index: usize,
}

impl Worker {
    fn new(index: usize, tasks: mpsc::Receiver<Task>, config: &Config) -> io::Result<Self> {
        Ok(Self {
            index,
            tasks,
            signal: Arc::new(Signal::new()?),
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            devices: Vec::new(),
            clients: Slab::new(),
            spin_policy: SpinPolicy::from_config(config),
            drain: None,
            round_time: read_clock(),
            socket_poll_at: 0,
            busy_client_count: 0,
            busy_ns: 0,
            next_slow_index: 0,
        })
    }

    fn run(mut self) {
        while self.signal.take_flags() == 0 || self.run_tasks() {
            let wake_time = self.run_round();
            let now = self.round_time;
            let Some(policy) = &mut self.spin_policy else {
                continue;
            };
            if self.busy_client_count > 0 {
                policy.end_wait(now);
            } else if policy.compute_sleep_time(now, wake_time, ThreadTimes::read) == Some(now) {
                self.sleep_until(wake_time);
            }
        }
        (0..self.clients.capacity()).for_each(|index| self.remove_client(index));
    }

    /// Returns false to stop the worker.
    fn run_tasks(&mut self) -> bool {
        while let Ok(task) = self.tasks.try_recv() {
            match task {
                Task::AddDevice(device) => self.devices.push(device),
                Task::RemoveDevice(device) => {
                    self.devices.retain(|other| !Arc::ptr_eq(other, &device));
                    release_on_thread(device);
                }
                Task::AddClient(client) => self.add_client(client),
                Task::ReportStatus(filter, sender) => {
                    let cpu_time = clock_gettime(ClockId::ThreadCPUTime);
                    let cpu_ns = (cpu_time.tv_sec * 1_000_000_000 + cpu_time.tv_nsec) as Nanos;
                    _ = sender.send((self.busy_ns, cpu_ns, self.list_clients(filter)))
                }
                Task::Ping(token) => {
                    for (_, client) in &mut self.clients {
                        client.endpoint.request_ping(token.clone());
                    }
                }
                Task::PingPeers(token, timeout_ns) => {
                    for (_, client) in &mut self.clients {
                        client.endpoint.ping_peers(token.clone(), timeout_ns);
                    }
                }
                Task::Drain(deadline, token) => {
                    self.drain = Some((deadline, Arc::downgrade(&token)));
                    for (_, client) in &mut self.clients {
                        client
                            .endpoint
                            .request_drain(deadline, Arc::downgrade(&token));
                    }
                }
                Task::ReconnectAll => {
                    for index in 0..self.clients.capacity() {
                        self.call_client(index, |client| client.endpoint.reconnect_all());
                    }
                }
                Task::Stop => return false,
            }
        }
        true
    }

    fn add_client(&mut self, client: Box<Client>) {
        let index = self.clients.insert(client);
        let client = &mut self.clients[index];
        client.log_change("client attached");
        if let Some((deadline, token)) = self.drain.clone() {
            client.endpoint.request_drain(deadline, token);
        }
        let [control_key, streams_key] =
            [0, 1].map(|offset| EventData::new_u64(2 * index as u64 + offset));
        let result = epoll::add(
            &self.epoll,
            client.endpoint.get_control_descriptor(),
            control_key,
            EventFlags::IN,
        )
        .and_then(|()| {
            let streams = client.endpoint.get_streams_descriptor();
            epoll::add(
                &self.epoll,
                streams,
                streams_key,
                EventFlags::IN | EventFlags::ET,
            )
        });
        if let Err(error) = result {
            client.caller.report_error(&error.into());
            self.remove_client(index);
        }
    }

    /// Returns `None` if there is no such client, or if `call` panics, which ends only that client.
    #[inline]
    fn call_client<T>(&mut self, index: usize, call: impl FnOnce(&mut Client) -> T) -> Option<T> {
        let client = self.clients.get_mut(index)?;
        let panic = match catch_unwind(AssertUnwindSafe(|| call(client))) {
            Ok(result) => return Some(result),
            Err(panic) => panic,
        };
        let client = self.take_client(index);
        client
            .caller
            .report_error(&io::Error::other("its engine panicked"));
        // The drop returns a borrowed device. During a panic, it makes the engine transmit nothing.
        tframe_io::run_without_linger(|| {
            _ = catch_unwind(AssertUnwindSafe(move || {
                let _client = client;
                resume_unwind(panic)
            }));
        });
        None
    }

    #[cold]
    fn take_client(&mut self, index: usize) -> Box<Client> {
        let mut client = self.clients.remove(index);
        client.log_change("client detached");
        _ = epoll::delete(&self.epoll, client.endpoint.get_control_descriptor());
        _ = epoll::delete(&self.epoll, client.endpoint.get_streams_descriptor());
        self.clients.shrink_to_fit();
        client
    }

    #[cold]
    fn remove_client(&mut self, index: usize) {
        if self
            .call_client(index, |client| client.endpoint.reset_flows())
            .is_none()
        {
            return;
        }
        let client = self.take_client(index);
        client.packets.close();
        release_on_thread(client);
    }

    fn list_clients(&mut self, filter: StatusFilter) -> Vec<ClientStatus> {
        let worker = self.index;
        let get_status = |client: &mut Client| {
            let Caller {
                process_id,
                user_id,
                ..
            } = *client.caller;
            let is_selected = match filter {
                StatusFilter::All => true,
                StatusFilter::User(other) => other == user_id,
                StatusFilter::Client(token) => token == client.endpoint.get_status_token(),
            };
            is_selected.then(|| ClientStatus {
                process_id,
                user_id,
                worker,
                endpoint: client.endpoint.get_status(),
            })
        };
        (0..self.clients.capacity())
            .filter_map(|index| self.call_client(index, get_status)?)
            .collect()
    }

    /// Reads the devices, and gives each client that has work one pass, or a slow one its turn. Returns when the next has work.
    fn run_round(&mut self) -> Nanos {
        let now = read_clock();
        let elapsed_ns = now - std::mem::replace(&mut self.round_time, now);
        let busy_client_count = std::mem::take(&mut self.busy_client_count);
        if busy_client_count > 0 {
            self.busy_ns += elapsed_ns;
        }
        let batch_limit = if elapsed_ns > LATE_ROUND_NS {
            MAX_BATCHES_PER_ROUND
        } else {
            busy_client_count.max(1)
        };
        for device in &self.devices {
            _ = (0..batch_limit).all(|_| device.distribute_packets(now, self.index));
            // The device also transmits the kernel's frames, and what the NIC has refused.
            device.queues[self.index]
                .device
                .lock()
                .iter_mut()
                .for_each(|device| device.flush());
        }
        if now >= self.socket_poll_at {
            self.socket_poll_at = now + SOCKET_INTERVAL_NS;
            self.poll_sockets();
        }
        let (mut wake_time, mut slow_indices) = (Nanos::MAX, Vec::new());
        for index in 0..self.clients.capacity() {
            match self
                .clients
                .get(index)
                .map(|client| now < client.slow_until)
            {
                Some(true) => slow_indices.push(index),
                Some(false) => wake_time = wake_time.min(self.serve_client(now, index)),
                None => {}
            }
        }
        if !slow_indices.is_empty() {
            wake_time = wake_time.min(self.serve_slow_clients(now, slow_indices));
        }
        wake_time
    }

    /// Returns when the next of the clients at `indices` has work.
    #[cold]
    fn serve_slow_clients(&mut self, now: Nanos, mut indices: Vec<usize>) -> Nanos {
        let (mut wake_time, end_time) = (Nanos::MAX, read_clock() + SLOW_PASS_NS);
        let served_count = indices.partition_point(|&index| index < self.next_slow_index);
        indices.rotate_left(served_count);
        for index in indices {
            wake_time = wake_time.min(self.serve_client(now, index));
            self.next_slow_index = index + 1;
            if read_clock() > end_time {
                return now;
            }
        }
        wake_time
    }

    /// Returns when the client at `index` next has work.
    #[inline]
    fn serve_client(&mut self, now: Nanos, index: usize) -> Nanos {
        match self.call_client(index, |client| client.run_turn(now)) {
            Some(Some((is_busy, wake_time))) => {
                self.busy_client_count += usize::from(is_busy);
                return wake_time;
            }
            Some(None) => self.remove_client(index),
            None => {}
        }
        Nanos::MAX
    }

    fn poll_sockets(&mut self) {
        let mut events = [MaybeUninit::uninit(); 64];
        // With valid arguments, the only error is EINTR.
        let Ok((events, _)) = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()))
        else {
            return;
        };
        for key in events.iter().map(|event| event.data.u64() as usize) {
            match self.clients.get_mut(key / 2) {
                Some(client) if key % 2 == 0 => client.endpoint.mark_control_readable(),
                Some(client) => client.endpoint.mark_streams_readable(),
                None => {}
            }
        }
    }

    fn sleep_until(&mut self, mut wake_time: Nanos) {
        let queues = || self.devices.iter().map(|device| &device.queues[self.index]);
        if !queues().all(|queue| {
            queue
                .device
                .lock()
                .as_mut()
                .is_none_or(|device| device.prepare_sleep())
        }) {
            return;
        }
        for (_, client) in &mut self.clients {
            client.endpoint.begin_wait();
            wake_time = wake_time.min(client.endpoint.get_wake_time());
        }
        let Some(timeout_ns) = wake_time
            .checked_sub(read_clock())
            .filter(|_| self.signal.begin_sleep())
        else {
            return;
        };
        let descriptors = queues()
            .flat_map(|queue| &queue.descriptors)
            .map(AsFd::as_fd);
        let mut watched = Vec::from_iter(
            [self.signal.as_fd(), self.epoll.as_fd()]
                .into_iter()
                .chain(descriptors)
                .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN)),
        );
        let timeout = Timespec::try_from(Duration::from_nanos(timeout_ns)).ok();
        // After EINTR the worker runs a round and sleeps again.
        _ = rustix::event::poll(&mut watched, timeout.as_ref());
        self.signal.end_sleep(!watched[0].revents().is_empty());
        self.round_time = read_clock();
        self.socket_poll_at = if watched[1].revents().is_empty() {
            self.round_time + SOCKET_INTERVAL_NS
        } else {
            0
        };
    }
}
