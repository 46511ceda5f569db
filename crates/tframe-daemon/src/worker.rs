//! A thread that has one queue of each device, and runs the engines of some clients in rotation.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::task::Wake;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec};
use slab::Slab;
use tframe::attached::{HostedEndpoint, Signal};
use tframe::driver::{SpinPolicy, ThreadTimes};
use tframe::{BindError, ClientStatus, Config, Nanos, read_clock};

use crate::client_device::PacketQueue;
use crate::devices::SharedDevice;
use crate::server::Caller;

/// How often a worker that does not sleep makes the system call for control sockets and TCP streams.
const SOCKET_INTERVAL_NS: Nanos = 20_000;
/// The queues of a client that has been silent for this long are no longer polled.
const IDLE_CLIENT_NS: Nanos = 10_000_000;
/// After a longer gap between rounds, the devices are emptied before any timer runs.
const LATE_ROUND_NS: Nanos = 1_000_000;
const MAX_BATCHES_PER_ROUND: usize = 256;

/// Which clients a snapshot covers. `None` matches all.
#[derive(Clone, Copy, Default)]
pub(crate) struct StatusFilter {
    pub(crate) user_id: Option<u32>,
    pub(crate) incarnation: Option<u64>,
}

pub(crate) struct Client {
    pub(crate) endpoint: HostedEndpoint,
    pub(crate) packets: Arc<PacketQueue>,
    pub(crate) caller: Arc<Caller>,
}

pub(crate) enum Task {
    AddDevice(Arc<SharedDevice>),
    AddClient(Box<Client>),
    /// The answer is the worker's busy time and its clients.
    ReportStatus(StatusFilter, mpsc::Sender<(Nanos, Vec<ClientStatus>)>),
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
        let signal = Arc::new(Signal::new().map_err(BindError::System)?);
        let worker = Worker {
            index,
            tasks: task_receiver,
            signal: signal.clone(),
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)
                .map_err(|error| BindError::System(error.into()))?,
            devices: Vec::new(),
            clients: Slab::new(),
            spin_policy: SpinPolicy::from_config(config),
            round_time: read_clock(),
            socket_poll_at: 0,
            busy_client_count: 0,
            busy_ns: 0,
        };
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
    round_time: Nanos,
    socket_poll_at: Nanos,
    /// Clients that had work in the last round.
    busy_client_count: usize,
    busy_ns: Nanos,
}

impl Worker {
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
                Task::AddClient(client) => self.add_client(client),
                Task::ReportStatus(filter, sender) => {
                    _ = sender.send((self.busy_ns, self.list_clients(filter)))
                }
                Task::Stop => return false,
            }
        }
        true
    }

    fn add_client(&mut self, client: Box<Client>) {
        let index = self.clients.insert(client);
        let client = &mut self.clients[index];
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

    #[cold]
    fn remove_client(&mut self, index: usize) {
        let Some(mut client) = self.clients.try_remove(index) else {
            return;
        };
        _ = epoll::delete(&self.epoll, client.endpoint.get_control_descriptor());
        _ = epoll::delete(&self.epoll, client.endpoint.get_streams_descriptor());
        // The engine may be the one that has just panicked.
        _ = catch_unwind(AssertUnwindSafe(move || {
            client.endpoint.reset_flows();
            drop(client);
        }));
        self.clients.shrink_to_fit();
    }

    fn list_clients(&mut self, filter: StatusFilter) -> Vec<ClientStatus> {
        let clients = self
            .clients
            .iter_mut()
            .map(|(_, client)| client)
            .filter(|client| {
                filter
                    .user_id
                    .is_none_or(|user_id| user_id == client.caller.user_id)
                    && filter
                        .incarnation
                        .is_none_or(|incarnation| incarnation == client.endpoint.get_incarnation())
            });
        clients
            .map(|client| ClientStatus {
                process_id: client.caller.process_id,
                user_id: client.caller.user_id,
                worker: self.index,
                endpoint: client.endpoint.get_status(),
            })
            .collect()
    }

    /// Reads the devices, and gives each client that has work one pass. Returns when the next has work.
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
        let (mut wake_time, mut ended_indices) = (Nanos::MAX, Vec::new());
        for (index, client) in &mut self.clients {
            if client.packets.has_packets() {
                client.endpoint.mark_device_readable();
            }
            let mut client_time = client.endpoint.get_wake_time();
            if client_time <= now {
                // An engine shares no state with the others, so its panic ends only its client.
                let result = catch_unwind(AssertUnwindSafe(|| client.endpoint.run_pass()))
                    .unwrap_or_else(|_| Err(io::Error::other("its engine panicked")))
                    .inspect_err(|error| client.caller.report_error(error));
                match result {
                    Ok(is_busy) if !client.endpoint.is_closed() => {
                        self.busy_client_count += usize::from(is_busy);
                        client_time = client.endpoint.get_wake_time();
                    }
                    _ => ended_indices.push(index),
                }
            } else if now > client.endpoint.get_activity_time() + IDLE_CLIENT_NS {
                client.endpoint.begin_wait();
            }
            wake_time = wake_time.min(client_time);
        }
        ended_indices
            .into_iter()
            .for_each(|index| self.remove_client(index));
        wake_time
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
