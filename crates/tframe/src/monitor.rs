//! Collects snapshots from the engines for other threads.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashSet;
use tframe_io::DeviceCounters;
use tframe_proto::{Engine, Nanos, SendError};
use tframe_tls::Watcher;

use crate::attached::fetch_client_status;
use crate::clock::get_deadline;
use crate::poller::signal::{self, Signal};
use crate::status::format_incarnation;
use crate::{EndpointStatus, EngineStatus, PeerStatus, SlowMessage, TlsStatus, read_clock};

const SNAPSHOT_TIMEOUT: Duration = Duration::from_millis(500);

/// What is fixed when an endpoint is bound, or attaches to a restarted daemon.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct EndpointInfo {
    /// The configured or derived name.
    pub name: String,
    /// Random, and different at each start.
    pub incarnation: u64,
    /// The bound address, with the chosen port if port 0 was given.
    pub address: SocketAddr,
    /// `packet`, `xdp`, `ring`, `memory`, or `tcp` for a TCP-only endpoint.
    pub device: String,
    /// The accelerations in use, and why others are not.
    pub device_description: String,
    /// The bound address of the metrics listener.
    pub metrics_address: Option<SocketAddr>,
}

#[derive(Default)]
pub(crate) struct Snapshot {
    time: Nanos,
    pub(crate) engine: EngineStatus,
    peers: Vec<tframe_proto::PeerStatus>,
    moved_peers: Vec<tframe_proto::PeerStatus>,
    slow_messages: Vec<tframe_proto::SlowMessage>,
    is_final: bool,
}

impl Snapshot {
    pub(crate) fn new(engine: &Engine, busy_ns: Nanos, device: DeviceCounters) -> Self {
        let status = engine.get_status();
        let device_counters = [
            ("dropped_device_send", device.send_drops),
            ("dropped_device_receive", device.receive_drops),
        ];
        let counters = status
            .counters
            .iter()
            .map(|(name, _, value)| (name, value))
            .chain(device_counters);
        Self {
            time: read_clock(),
            engine: EngineStatus {
                age_ns: 0,
                busy_ns,
                counters: counters.map(|(name, value)| (name.into(), value)).collect(),
                short_latency: (&status.short_latency).into(),
                long_latency: (&status.long_latency).into(),
                reply_latency: (&status.reply_latency).into(),
                peer_count: status.peer_count,
                framed_sessions: status.framed_sessions,
                fallback_sessions: status.fallback_sessions,
                plaintext_sessions: status.plaintext_sessions,
                last_authentication_failure: status.last_authentication_failure,
                queued_short_messages: status.queued_short_messages,
                queued_long_bytes: status.queued_long_bytes,
            },
            peers: engine.list_peers(),
            moved_peers: engine.list_moved_peers(read_clock()),
            slow_messages: status.slow_messages,
            is_final: false,
        }
    }
}

/// An attached endpoint has one entry per incarnation. Earlier ones stay, because they may be borrowed.
struct InfoList {
    info: EndpointInfo,
    next: OnceLock<Box<InfoList>>,
}

impl InfoList {
    fn new(info: EndpointInfo) -> Self {
        Self {
            info,
            next: OnceLock::new(),
        }
    }

    fn get_last(&self) -> &Self {
        let entries = std::iter::successors(Some(self), |entry| Some(entry.next.get()?));
        entries.last().unwrap_or(self)
    }
}

struct Shared {
    infos: InfoList,
    /// The socket of the daemon that has the engine.
    daemon: Option<PathBuf>,
    /// That of its current engine.
    status_token: Mutex<u128>,
    watcher: std::sync::Weak<Watcher>,
    start_time: Nanos,
    signals: Vec<Arc<Signal>>,
    snapshots: Mutex<Vec<Arc<Snapshot>>>,
    published: Condvar,
    /// Sends that were refused with backpressure before they reached an engine.
    refusal_count: AtomicU64,
    shard_opening_count: AtomicU64,
    is_superseded: AtomicBool,
}

/// The endpoints of this process.
static LOCAL_ENDPOINTS: Mutex<Vec<std::sync::Weak<Shared>>> = Mutex::new(Vec::new());

/// Returns the current incarnations of the endpoints of this process.
pub(crate) fn list_local_incarnations() -> Vec<u64> {
    let endpoints = LOCAL_ENDPOINTS.lock();
    let endpoints = endpoints.iter().filter_map(|shared| shared.upgrade());
    endpoints
        .map(|shared| shared.infos.get_last().info.incarnation)
        .collect()
}

/// Reads the status of an endpoint from any thread.
#[derive(Clone)]
pub struct Monitor(Arc<Shared>);

impl Monitor {
    pub(crate) fn new(
        info: EndpointInfo,
        signals: Vec<Arc<Signal>>,
        daemon: Option<PathBuf>,
        watcher: Option<&Arc<Watcher>>,
    ) -> Self {
        let shared = Arc::new(Shared {
            infos: InfoList::new(info),
            daemon,
            status_token: Mutex::new(0),
            watcher: watcher.map(Arc::downgrade).unwrap_or_default(),
            start_time: read_clock(),
            snapshots: Mutex::new(signals.iter().map(|_| Arc::default()).collect()),
            signals,
            published: Condvar::new(),
            refusal_count: 0.into(),
            shard_opening_count: 0.into(),
            is_superseded: false.into(),
        });
        let mut endpoints = LOCAL_ENDPOINTS.lock();
        endpoints.retain(|other| other.strong_count() > 0);
        endpoints.push(Arc::downgrade(&shared));
        Self(shared)
    }

    /// Raises `flag` on every engine.
    pub(crate) fn signal_engines(&self, flag: u8) {
        self.0.signals.iter().for_each(|signal| signal.raise(flag));
    }

    /// Counts a refusal that no engine sees.
    #[cold]
    pub(crate) fn count_refusal(&self, error: SendError) {
        if error == SendError::Backpressure {
            self.0.refusal_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub(crate) fn count_shard_opening(&self) {
        self.0.shard_opening_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Must precede every event that shows the supersession.
    pub(crate) fn mark_superseded(&self) {
        self.0.is_superseded.store(true, Ordering::Release);
    }

    /// Returns whether the endpoint has stopped, because a peer knows a later process of its name.
    #[inline]
    pub fn is_superseded(&self) -> bool {
        self.0.is_superseded.load(Ordering::Acquire)
    }

    /// Returns the error of a send that the stopped or draining endpoint cannot carry.
    #[cold]
    pub(crate) fn get_closed_error(&self) -> SendError {
        match self.is_superseded() {
            true => SendError::Superseded,
            false => SendError::Closed,
        }
    }

    pub(crate) fn set_status_token(&self, token: u128) {
        *self.0.status_token.lock() = token;
    }

    pub(crate) fn replace_info(&self, info: EndpointInfo) {
        self.0
            .infos
            .get_last()
            .next
            .get_or_init(|| InfoList::new(info).into());
    }

    pub(crate) fn publish(&self, engine_index: usize, snapshot: Snapshot, is_final: bool) {
        let snapshot = Arc::new(Snapshot {
            is_final,
            ..snapshot
        });
        self.0.snapshots.lock()[engine_index] = snapshot;
        self.0.published.notify_all();
    }

    /// Returns the endpoint's name, incarnation, address and device.
    pub fn get_info(&self) -> &EndpointInfo {
        &self.0.infos.get_last().info
    }

    /// Asks each engine for a snapshot. One that is not polled within 500 ms contributes its
    /// previous snapshot, as [`EngineStatus::age_ns`] shows. If an attached endpoint's daemon does not
    /// answer within that time, the result has no engine.
    pub fn get_status(&self) -> EndpointStatus {
        let mut status = self.collect_snapshots();
        status.is_superseded |= self.is_superseded();
        status.shard_openings = self.0.shard_opening_count.load(Ordering::Relaxed);
        status.tls =
            (self.0.watcher.upgrade()).map(|watcher| TlsStatus::new(watcher.get_reloader()));
        if let Some(engine) = status.engines.first_mut()
            && let Some(count) = engine.counters.get_mut("messages_refused")
        {
            *count += self.0.refusal_count.load(Ordering::Relaxed);
        }
        status
    }

    fn collect_snapshots(&self) -> EndpointStatus {
        let token = *self.0.status_token.lock();
        if let Some(path) = &self.0.daemon
            && let Some(status) = fetch_client_status(path, token, get_deadline(SNAPSHOT_TIMEOUT))
        {
            return status;
        }
        let request_time = read_clock();
        self.signal_engines(signal::STATUS);
        let snapshots = {
            let mut snapshots = self.0.snapshots.lock();
            let is_outdated =
                |snapshot: &Arc<Snapshot>| !snapshot.is_final && snapshot.time < request_time;
            self.0.published.wait_while_for(
                &mut snapshots,
                |snapshots| snapshots.iter().any(is_outdated),
                SNAPSHOT_TIMEOUT,
            );
            snapshots.clone()
        };
        let now = read_clock();
        let info = self.get_info();
        let mut status = EndpointStatus {
            name: info.name.clone(),
            incarnation: format_incarnation(info.incarnation),
            address: info.address,
            device: info.device.clone(),
            uptime_ns: now - self.0.start_time,
            is_superseded: false,
            shard_openings: 0,
            tls: None,
            engines: Vec::new(),
            peers: Vec::new(),
            slow_messages: Vec::new(),
        };
        let mut listed_peers: FxHashSet<_> = snapshots
            .iter()
            .flat_map(|snapshot| &snapshot.peers)
            .map(|status| status.peer)
            .collect();
        for (index, snapshot) in snapshots.iter().enumerate() {
            status.engines.push(EngineStatus {
                age_ns: now - snapshot.time,
                ..snapshot.engine.clone()
            });
            status.peers.extend(
                snapshot
                    .peers
                    .iter()
                    .chain(
                        snapshot
                            .moved_peers
                            .iter()
                            .filter(|status| listed_peers.insert(status.peer)),
                    )
                    .map(|peer| PeerStatus::new(index, peer)),
            );
            status.slow_messages.extend(
                snapshot
                    .slow_messages
                    .iter()
                    .map(|message| SlowMessage::new(now, message)),
            );
        }
        status
            .slow_messages
            .sort_by_key(|message| std::cmp::Reverse(message.age_ns));
        status
    }
}
