//! Accepts connections, and gives each attaching client to a worker.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::panic::resume_unwind;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec};
use tframe::attached::{
    self, ControlListener, ControlSocket, HostedDevice, HostedEndpoint, Request, Settings, Signal,
};
use tframe::{BindError, Config, DaemonStatus, Nanos, read_clock};
use tframe_io::{DeviceKind, Ports};

use crate::client_device::{ClientDevice, PacketQueue};
use crate::devices::{DeviceEntry, DeviceTable, SharedDevice};
use crate::worker::{self, Client, StatusFilter, Task, WorkerHandle};

/// The attached endpoints and the requests in progress each have these limits.
const MAX_CONNECTIONS: usize = 2048;
const MAX_CONNECTIONS_PER_USER: usize = 512;
/// How long accepting stops after an error such as the descriptor limit.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);
/// A client that waits for its device gets a sign of life this often, which restarts its timeout.
const PENDING_REPORT_INTERVAL: Timespec = Timespec {
    tv_sec: 1,
    tv_nsec: 0,
};
/// A snapshot waits for this many times the duration of its user's previous one, which stalled the workers.
const STATUS_INTERVAL_RATIO: u32 = 4;
const MAX_STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// The process at the other end of a connection. The connection counts against the limits while this exists.
#[cfg_attr(test, derive(Default))]
pub(crate) struct Caller {
    pub(crate) process_id: i32,
    pub(crate) user_id: u32,
    is_attached: AtomicBool,
    rejection_count: Arc<AtomicU64>,
}

impl Caller {
    /// Counts and logs the end of a connection, unless the caller has closed it.
    pub(crate) fn report_error(&self, error: &io::Error) {
        if matches!(
            error.kind(),
            ErrorKind::ConnectionReset | ErrorKind::BrokenPipe
        ) {
            return;
        }
        let count = self.rejection_count.fetch_add(1, Ordering::Relaxed) + 1;
        // A flood must not fill the log.
        if count <= 100 || count.is_power_of_two() {
            tracing::warn!(
                process = self.process_id,
                user = self.user_id,
                cause = error.to_string(),
                "rejected a client"
            );
        }
    }
}

/// Fails if `user_id` may not have another attached endpoint, or another request.
fn check_limits(callers: &[Weak<Caller>], user_id: u32, is_attached: bool) -> io::Result<()> {
    let others = (callers.iter().filter_map(Weak::upgrade))
        .filter(|other| other.is_attached.load(Ordering::Relaxed) == is_attached);
    if others.clone().count() < MAX_CONNECTIONS
        && others.filter(|other| other.user_id == user_id).count() < MAX_CONNECTIONS_PER_USER
    {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the limit is {MAX_CONNECTIONS_PER_USER} {} per user and {MAX_CONNECTIONS} in total",
        if is_attached { "endpoints" } else { "requests" }
    )))
}

type AcquiredDevice = (Arc<DeviceEntry>, Arc<SharedDevice>);

/// The requesting user, or `None` for the metrics listener, and the clients that it requests.
type StatusKey = (Option<u32>, StatusFilter);

pub(crate) struct Server {
    config: Config,
    workers: Arc<[WorkerHandle]>,
    devices: Mutex<DeviceTable>,
    callers: Mutex<Vec<Weak<Caller>>>,
    next_status_times: Mutex<FxHashMap<StatusKey, Arc<Mutex<Instant>>>>,
    start_time: Nanos,
    attach_count: AtomicU64,
    rejection_count: Arc<AtomicU64>,
}

impl Server {
    pub(crate) fn start(config: &Config) -> Result<Self, BindError> {
        Ok(Self {
            workers: (0..config.engines)
                .map(|index| WorkerHandle::start(index, config))
                .collect::<Result<_, _>>()?,
            config: config.clone(),
            devices: Mutex::default(),
            callers: Mutex::default(),
            next_status_times: Mutex::default(),
            start_time: read_clock(),
            attach_count: AtomicU64::new(0),
            rejection_count: Arc::default(),
        })
    }

    /// Runs until `stop_signal` is raised.
    pub(crate) fn serve_connections(
        self: Arc<Self>,
        listener: &ControlListener,
        stop_signal: &Signal,
    ) {
        while stop_signal.begin_sleep() {
            // After EINTR there is nothing to accept.
            _ = rustix::event::poll(
                &mut [
                    PollFd::new(listener, PollFlags::IN),
                    PollFd::new(stop_signal, PollFlags::IN),
                ],
                None,
            );
            stop_signal.end_sleep(false);
            // Closing a refused connection closes the sockets in its queue.
            let result = tframe_io::run_without_linger(|| {
                (listener.accept_client()).and_then(|socket| self.start_handshake(socket))
            });
            if result.is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
                std::thread::sleep(ACCEPT_BACKOFF);
            }
        }
    }

    pub(crate) fn broadcast_task(&self, create_task: impl Fn() -> Task) {
        worker::broadcast_task(&self.workers, create_task);
    }

    /// Opens a device that stays open without clients.
    pub(crate) fn open_device(&self, ip: IpAddr) -> io::Result<()> {
        let (entry, _) = self.acquire_device((ip, 0).into(), None)?;
        self.devices.lock().make_permanent(&entry);
        Ok(())
    }

    fn acquire_device(
        &self,
        address: SocketAddr,
        namespace: Option<u64>,
    ) -> io::Result<AcquiredDevice> {
        let entry =
            (self.devices.lock()).acquire_entry(address, namespace, &self.config, &self.workers)?;
        let device = entry.open_device(&self.config)?;
        if device.info.kind == DeviceKind::Dpdk {
            self.devices.lock().make_permanent(&entry);
        }
        Ok((entry, device))
    }

    /// Acquires the device of `ports`. If their client closes `socket` meanwhile, they are released at
    /// once, so that its successor can bind them.
    fn wait_for_device(
        &self,
        socket: &ControlSocket,
        ports: Ports,
        namespace: Option<u64>,
    ) -> io::Result<(Ports, AcquiredDevice)> {
        let (address, (reader, writer)) = (ports.get_address(), io::pipe()?);
        std::thread::scope(|scope| {
            // The thread inherits the network namespace.
            let builder = std::thread::Builder::new().name("tframe-open".into());
            let opener = builder.spawn_scoped(scope, move || {
                let _writer = writer;
                self.acquire_device(address, namespace)
            })?;
            // A hang-up is reported without a flag.
            let mut watched = [
                PollFd::new(socket, PollFlags::empty()),
                PollFd::new(&reader, PollFlags::empty()),
            ];
            let timeout = Some(&PENDING_REPORT_INTERVAL);
            while rustix::io::retry_on_intr(|| rustix::event::poll(&mut watched, timeout))? == 0 {
                attached::report_pending_request(socket);
            }
            if !watched[0].revents().is_empty() {
                drop(ports);
                return Err(ErrorKind::ConnectionReset.into());
            }
            let device = opener.join().unwrap_or_else(|panic| resume_unwind(panic))?;
            Ok((ports, device))
        })
    }

    pub(crate) fn count_clients(&self) -> usize {
        self.workers.iter().map(WorkerHandle::count_clients).sum()
    }

    pub(crate) fn stop_workers(&self) {
        self.workers.iter().for_each(WorkerHandle::stop);
    }

    fn start_handshake(self: &Arc<Self>, socket: ControlSocket) -> io::Result<()> {
        let (process_id, user_id) = tframe_io::get_peer_credentials(&socket)?;
        let caller = Arc::new(Caller {
            process_id,
            user_id,
            is_attached: false.into(),
            rejection_count: self.rejection_count.clone(),
        });
        let mut callers = self.callers.lock();
        callers.retain(|other| other.strong_count() > 0);
        if let Err(error) = check_limits(&callers, user_id, false) {
            caller.report_error(&error);
            return Ok(());
        }
        callers.push(Arc::downgrade(&caller));
        let server = self.clone();
        std::thread::Builder::new()
            .name("tframe-request".into())
            .spawn(move || {
                if let Err(error) = server.serve_request(socket, &caller) {
                    caller.report_error(&error);
                }
            })?;
        Ok(())
    }

    fn serve_request(
        self: &Arc<Self>,
        socket: ControlSocket,
        caller: &Arc<Caller>,
    ) -> io::Result<()> {
        let mut descriptors = Vec::new();
        let request = match attached::read_request(&socket, &mut descriptors) {
            Ok(request) => request,
            Err(error) => {
                tframe_io::run_without_linger(|| drop((socket, descriptors)));
                return Err(error);
            }
        };
        match request {
            Request::Attach(settings) => {
                self.attach_client(socket, caller.clone(), settings, descriptors)
            }
            Request::Status(token) => {
                let operators = [0, rustix::process::geteuid().as_raw()];
                let filter = match token {
                    Some(token) => StatusFilter::Client(token),
                    None if operators.contains(&caller.user_id) => StatusFilter::All,
                    None => StatusFilter::User(caller.user_id),
                };
                attached::send_status(&socket, &self.get_status(Some(caller.user_id), filter))
            }
        }
    }

    fn attach_client(
        self: &Arc<Self>,
        socket: ControlSocket,
        caller: Arc<Caller>,
        settings: Settings,
        listeners: Vec<OwnedFd>,
    ) -> io::Result<()> {
        // Concurrent requests must count each other.
        let selection_guard = self.callers.lock();
        let (worker_index, worker) = (self.workers.iter().enumerate())
            .min_by_key(|(_, worker)| worker.count_clients())
            .expect("the daemon has a worker");
        let packets = Arc::new(PacketQueue::new(worker_index, worker.get_signal()));
        let admission = check_limits(&selection_guard, caller.user_id, true);
        caller
            .is_attached
            .store(admission.is_ok(), Ordering::Relaxed);
        drop(selection_guard);
        let mut device_entry = None;
        let open_device = || {
            if let Err(error) = admission {
                tframe_io::run_without_linger(|| drop(listeners));
                return Err(error);
            }
            // This thread serves only this request. If it stays outside, the client gets no dial ports.
            let namespace = listeners.first().filter(|_| listeners.len() > 1 && !self.config.tcp_only)
                .map_or(Ok(None), tframe_io::enter_namespace).unwrap_or_else(|error| {
                tracing::warn!(
                    process = caller.process_id,
                    %error,
                    "a client in another network namespace uses kernel TCP; give the daemon CAP_SYS_ADMIN"
                );
                None
            });
            // It closes the sockets that it refuses or does not need.
            let ports =
                tframe_io::run_without_linger(|| Ports::adopt(listeners, !self.config.tcp_only))?;
            if ports.get_dial_ports().is_empty() {
                return Ok((ports, None));
            }
            let (mut ports, (entry, shared)) = self.wait_for_device(&socket, ports, namespace)?;
            ports.set_sequence_reader(shared.sequence_reader.clone());
            device_entry = Some(entry);
            let info = shared.info.clone();
            let device = Box::new(ClientDevice::open(
                shared,
                ports.list_ports(),
                packets.clone(),
            )?);
            Ok((ports, Some(HostedDevice { device, info })))
        };
        let (ports, device) =
            open_device().inspect_err(|error| attached::refuse_request(&socket, error))?;
        let endpoint = tracing::error_span!("endpoint", address = %ports.get_address())
            .in_scope(|| HostedEndpoint::start(socket, settings, &self.config, ports, device))?;
        self.attach_count.fetch_add(1, Ordering::Relaxed);
        worker.post_task(Task::AddClient(Box::new(Client {
            endpoint,
            packets,
            caller,
            _device_entry: device_entry,
            slow_until: 0,
        })));
        Ok(())
    }

    /// Returns a snapshot. It waits only for the earlier requests of the user `requester` with the same `filter`.
    /// Those for single clients then cost the workers no more than those for all of them.
    pub(crate) fn get_status(&self, requester: Option<u32>, filter: StatusFilter) -> DaemonStatus {
        let next_time = {
            let (mut times, now) = (self.next_status_times.lock(), Instant::now());
            times.retain(|_, time| Arc::get_mut(time).is_none_or(|time| *time.get_mut() > now));
            let entry = times.entry((requester, filter));
            entry.or_insert_with(|| Arc::new(now.into())).clone()
        };
        let mut next_time = next_time.lock();
        std::thread::sleep(next_time.saturating_duration_since(Instant::now()));
        let mut status = DaemonStatus {
            uptime_ns: read_clock() - self.start_time,
            devices: self.devices.lock().list_descriptions(),
            attach_count: self.attach_count.load(Ordering::Relaxed),
            rejection_count: self.rejection_count.load(Ordering::Relaxed),
            ..DaemonStatus::default()
        };
        let start = Instant::now();
        for worker in self.workers.iter() {
            let (sender, receiver) = mpsc::channel();
            worker.post_task(Task::ReportStatus(filter, sender));
            let (busy_ns, cpu_ns, clients) = receiver.recv().unwrap_or_default();
            status.worker_busy_ns.push(busy_ns);
            status.worker_cpu_ns.push(cpu_ns);
            status.clients.extend(clients);
        }
        *next_time =
            Instant::now() + (STATUS_INTERVAL_RATIO * start.elapsed()).min(MAX_STATUS_INTERVAL);
        status.clients.sort_by_key(|client| client.endpoint.address);
        status
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attached_endpoints_leave_room_for_status_requests() {
        let callers = [(); MAX_CONNECTIONS_PER_USER].map(|()| {
            Arc::new(Caller {
                is_attached: true.into(),
                ..Caller::default()
            })
        });
        let references = callers.each_ref().map(Arc::downgrade);
        check_limits(&references, 0, false).unwrap();
        check_limits(&references, 1, true).unwrap();
        check_limits(&references[1..], 0, true).unwrap();
        check_limits(&references, 0, true).unwrap_err();
    }

    #[test]
    fn status_request_waits_only_for_those_of_its_user_for_the_same_clients() {
        let server = Arc::new(Server::start(&Config::default()).unwrap());
        server.get_status(Some(1001), StatusFilter::default());
        let next_time = server.next_status_times.lock()[&(Some(1001), StatusFilter::All)].clone();
        let _running_request = next_time.lock();
        let (sender, receiver) = mpsc::channel();
        let own_request = (1001, StatusFilter::Client(7));
        for (user_id, filter) in [
            (1001, StatusFilter::All),
            (1000, StatusFilter::All),
            own_request,
        ] {
            let (server, sender) = (server.clone(), sender.clone());
            std::thread::spawn(move || {
                server.get_status(Some(user_id), filter);
                _ = sender.send((user_id, filter));
            });
        }
        let answered = [(); 2].map(|()| receiver.recv_timeout(Duration::from_secs(20)).unwrap());
        assert!(answered.contains(&(1000, StatusFilter::All)) && answered.contains(&own_request));
    }
}
