//! The application of a fault schedule. It follows the plan and records what it sees.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use bytes::Bytes;
use fastrand::Rng;
use rustc_hash::FxHashMap;
use tframe_fabric::{LOAD_BALANCER_ADDRESS, SERVICE_PORT};
use tframe_proto::{
    Config, Delivery, Destination, Event, FailureReason, Message, MessageId, MessageKind, Nanos,
    PathKind, Payload, PeerEvent, PeerIdentity, SendError, SendOptions,
};

use super::plan::{Plan, draw_log_uniform};
use super::traffic::TrafficKind;
use super::workload::{NAMES, NO_REPLY, Operation, Route};
use crate::sim::core::Core;
use crate::sim::endpoint::{Control, MAX_ENGINES, Program};
use crate::sim::{MILLISECOND, SECOND};
use crate::workload::Role;

/// The end of an accepted send, call or reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Confirmed(PathKind),
    Replied,
    Failed(FailureReason, Delivery),
}

/// Something that an application did or saw.
#[derive(Clone, Debug)]
pub(super) enum Observation {
    Started {
        name: String,
        ready_time: Nanos,
    },
    Controlled(Control),
    Operated(Operation),
    Sent {
        id: usize,
        result: Result<(), SendError>,
    },
    /// `id` is `None` if the bytes equal no message.
    Delivered {
        id: Option<usize>,
        name: String,
        incarnation: u64,
        role: Role,
    },
    /// From here on, the sender may be told of success.
    Stored {
        id: usize,
    },
    Resolved {
        id: usize,
        outcome: Outcome,
    },
    /// The caller of request `id` has stopped waiting.
    Cancelled {
        id: usize,
    },
    PeerChanged {
        name: String,
        incarnation: u64,
        event: PeerEvent,
    },
    Ended {
        max_idle_passes: u32,
        /// Short messages and long bytes that still count against the send budgets.
        charged: usize,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Record {
    pub time: Nanos,
    /// Start of the pass, which orders causes before their effects.
    pub pass_start: Nanos,
    pub endpoint: usize,
    pub incarnation: u64,
    pub observation: Observation,
}

impl Record {
    pub fn describe(&self, plan: &Plan) -> String {
        let text = match &self.observation {
            Observation::Sent { id, result } => {
                let message = &plan.messages[*id];
                format!(
                    "Sent {{ id: {id}, {:?} of {} bytes to {} by {:?}, engine {}, timeout {} ms }} {result:?}",
                    message.role,
                    message.length,
                    message.destination,
                    message.route,
                    message.engine % plan.endpoints[self.endpoint].engine_count,
                    message.timeout_ns as f64 / 1e6
                )
            }
            Observation::PeerChanged {
                name,
                incarnation,
                event,
            } => format!("peer {name} #{}: {event:?}", incarnation % 1000),
            other => format!("{other:?}"),
        };
        format!(
            "host {} #{}: {text}",
            self.endpoint,
            self.incarnation % 1000
        )
    }
}

/// Work for one core. It dies with the process.
#[derive(Clone, Copy)]
enum Task {
    Operate(Operation),
    Reply { id: usize, request: MessageId },
    Confirm { id: usize, message: MessageId },
}

pub(super) struct FaultProgram<'a> {
    plan: &'a Plan,
    index: usize,
    incarnation: u64,
    name: String,
    rng: Rng,
    /// Set during a pass.
    pass_start: Option<Nanos>,
    operations: &'a [(Nanos, Operation)],
    /// By time and message: an engine and its task.
    delayed: BTreeMap<(Nanos, usize), (usize, Task)>,
    assigned: [VecDeque<Task>; MAX_ENGINES],
    /// The application reads while this is 0.
    stall_count: u32,
    /// By engine, the events that it may dequeue although it is not reading.
    read_allowances: [u32; MAX_ENGINES],
    /// The delivered requests that get no reply.
    unanswered_requests: FxHashMap<MessageId, usize>,
    unresolved_count: i64,
    pub records: Vec<Record>,
}

impl<'a> FaultProgram<'a> {
    pub fn new(plan: &'a Plan, index: usize, seed: u64) -> Self {
        Self {
            plan,
            index,
            incarnation: 0,
            name: String::new(),
            pass_start: None,
            rng: Rng::with_seed(seed),
            operations: &plan.endpoints[index].operations,
            delayed: BTreeMap::new(),
            assigned: Default::default(),
            stall_count: 0,
            read_allowances: [0; MAX_ENGINES],
            unanswered_requests: FxHashMap::default(),
            unresolved_count: 0,
            records: Vec::new(),
        }
    }

    fn record(&mut self, time: Nanos, observation: Observation) {
        self.records.push(Record {
            time,
            pass_start: self.pass_start.unwrap_or(time),
            endpoint: self.index,
            incarnation: self.incarnation,
            observation,
        });
    }

    pub fn record_end(&mut self, time: Nanos, max_idle_passes: u32, cores: &[Core]) {
        let statuses = cores.iter().map(|core| core.engine.get_status());
        let charged = statuses
            .map(|status| status.queued_short_messages + status.queued_long_bytes)
            .sum();
        self.record(
            time,
            Observation::Ended {
                max_idle_passes,
                charged,
            },
        );
    }

    fn record_outcome(&mut self, now: Nanos, tag: u64, outcome: Outcome) {
        self.unresolved_count -= 1;
        self.record(
            now,
            Observation::Resolved {
                id: tag as usize,
                outcome,
            },
        );
    }

    fn record_peer_event(&mut self, now: Nanos, peer: &PeerIdentity, event: PeerEvent) {
        let (name, incarnation) = (peer.name.clone(), peer.incarnation);
        self.record(
            now,
            Observation::PeerChanged {
                name,
                incarnation,
                event,
            },
        );
    }

    fn get_address(&self, peer: usize) -> SocketAddr {
        self.plan
            .network
            .get_peer_address(self.index, peer, SERVICE_PORT)
            .into()
    }

    fn get_destination(&self, id: usize) -> Destination<'static> {
        let message = &self.plan.messages[id];
        match message.route {
            Route::Address => self.get_address(message.destination).into(),
            Route::Name => Destination::Name(self.plan.get_destination_name(message)),
            Route::LoadBalancer => SocketAddr::from((LOAD_BALANCER_ADDRESS, SERVICE_PORT)).into(),
        }
    }

    fn send_message(&mut self, core: &mut Core, id: usize, request: Option<MessageId>) {
        let message = &self.plan.messages[id];
        let bytes = Bytes::from(self.plan.create_payload(id));
        let payload = if self.rng.bool() {
            Payload::Shared(&bytes)
        } else {
            Payload::Slice(&bytes)
        };
        let options = SendOptions {
            tag: id as u64,
            timeout_ns: message.timeout_ns,
        };
        core.engine
            .set_fail_fast(self.plan.endpoints[self.index].is_fail_fast);
        // A slow reader's queue would count as overload.
        (core.engine).set_accepts_delay(self.plan.traffic == Some(TrafficKind::PeriodicReaders));
        let result = match (request, message.role) {
            (Some(request), _) => core
                .engine
                .reply(core.read_clock(), request, payload, options),
            (None, Role::Request) => core.engine.call(
                core.read_clock(),
                self.get_destination(id),
                payload,
                options,
            ),
            (None, _) => core.engine.send(
                core.read_clock(),
                self.get_destination(id),
                payload,
                options,
            ),
        };
        self.unresolved_count += i64::from(result.is_ok());
        self.record(core.now, Observation::Sent { id, result });
    }

    fn run_task(&mut self, core: &mut Core, task: Task) {
        core.charge_message();
        match task {
            Task::Operate(Operation::Send(id)) => self.send_message(core, id, None),
            Task::Operate(operation) => {
                self.record(core.now, Observation::Operated(operation));
                match operation {
                    Operation::Cancel(id) => {
                        core.engine
                            .cancel(core.read_clock(), self.get_destination(id), id as u64)
                    }
                    Operation::ForceTcp { peer, forced } => {
                        let destination = peer.map(|peer| self.get_address(peer).into());
                        core.engine
                            .set_forced_tcp(core.read_clock(), destination, forced);
                        // After a migration the address no longer names the peer.
                        if let Some(peer) = peer.filter(|_| !forced) {
                            core.engine.set_forced_tcp(
                                core.read_clock(),
                                Some(Destination::Name(NAMES[peer])),
                                false,
                            );
                        }
                    }
                    Operation::ShutDown { deadline } => core
                        .engine
                        .shut_down(core.read_clock(), deadline + core.clock_offset_ns),
                    Operation::Reconnect => core.engine.reconnect_all(core.read_clock()),
                    Operation::RevokeFlows => {
                        core.engine.revoke_flows(core.read_clock(), |_, _| true)
                    }
                    Operation::MovePeers { distance } => {
                        let engine_count = self.plan.endpoints[self.index].engine_count;
                        core.engine
                            .move_all_peers((core.index + distance) % engine_count)
                    }
                    Operation::Send(_) | Operation::SetReading(_) | Operation::Read { .. } => {}
                }
            }
            Task::Reply { id, request } => {
                self.record(core.now, Observation::Stored { id: id - 1 });
                self.send_message(core, id, Some(request));
            }
            Task::Confirm { id, message } => {
                self.record(core.now, Observation::Stored { id });
                core.engine.confirm(core.read_clock(), message);
            }
        }
    }

    fn handle_message(&mut self, core: &mut Core, message: Message, is_deferred: bool) {
        if is_deferred && self.rng.u8(..8) == 0 {
            return core.engine.requeue(core.read_clock(), message);
        }
        let role = match message.kind {
            MessageKind::OneWay => Role::OneWay,
            MessageKind::Request { .. } => Role::Request,
            MessageKind::Reply { .. } => Role::Reply,
        };
        let id = self
            .plan
            .identify_payload(&message.data)
            .filter(|&id| match message.kind {
                MessageKind::Reply { tag } => tag + 1 == id as u64,
                _ => true,
            });
        let (name, incarnation) = (message.from.name.clone(), message.from.incarnation);
        self.record(
            core.now,
            Observation::Delivered {
                id,
                name,
                incarnation,
                role,
            },
        );
        if let MessageKind::Reply { tag } = message.kind {
            self.record_outcome(core.now, tag, Outcome::Replied);
        }
        let Some(id) = id else { return };
        if is_deferred {
            let time = core.now + draw_log_uniform(&mut self.rng, 100, 400 * MILLISECOND);
            let task = Task::Confirm {
                id,
                message: message.id,
            };
            self.delayed
                .insert((time, 2 * id), (self.rng.usize(..12), task));
        } else {
            self.record(core.now, Observation::Stored { id });
        }
        if self.plan.messages[id].role == Role::Request {
            let reply = &self.plan.messages[id + 1];
            let task = Task::Reply {
                id: id + 1,
                request: message.id,
            };
            if reply.delay_ns == 0 {
                self.run_task(core, task);
            } else if reply.delay_ns == NO_REPLY {
                self.unanswered_requests.insert(message.id, id);
            } else {
                self.delayed.insert(
                    (core.now + reply.delay_ns, 2 * id + 1),
                    (reply.engine, task),
                );
            }
        }
    }

    fn assign_task(&mut self, engine: usize, engine_count: usize, task: Task) {
        if let Some(index) = engine.checked_rem(engine_count) {
            self.assigned[index].push_back(task);
        }
    }
}

impl Program for FaultProgram<'_> {
    fn configure(&mut self, config: &mut Config) {
        let name = self.plan.names[&config.incarnation].clone();
        self.name = name.unwrap_or_else(|| {
            tframe_proto::format_default_name(config.address, config.incarnation)
        });
        config.name.clone_from(&self.name);
        // The calls of a traffic pattern must succeed through outages of any length.
        config.silence_timeout_ns = self.plan.traffic.map_or(10 * SECOND, |_| Nanos::MAX);
    }

    fn get_next_time(&self) -> Nanos {
        let operation_time = self.operations.first().map(|next| next.0);
        let task_time = self.delayed.first_key_value().map(|(key, _)| key.0);
        operation_time
            .into_iter()
            .chain(task_time)
            .min()
            .unwrap_or(Nanos::MAX)
    }

    fn handle_timer(&mut self, now: Nanos, cores: &mut [Core]) -> u32 {
        while let [(time, operation), rest @ ..] = self.operations
            && *time <= now
        {
            self.operations = rest;
            let engines = match *operation {
                Operation::Send(id) | Operation::Cancel(id) => {
                    let engine = self.plan.messages[id].engine;
                    engine..engine + 1
                }
                Operation::SetReading(is_reading) => {
                    self.stall_count = if is_reading {
                        self.stall_count - 1
                    } else {
                        self.stall_count + 1
                    };
                    self.record(now, Observation::Operated(*operation));
                    0..0
                }
                Operation::Read { event_count } => {
                    self.read_allowances.fill(event_count);
                    0..0
                }
                Operation::ForceTcp { peer: Some(_), .. } => 0..1,
                Operation::ForceTcp { peer: None, .. }
                | Operation::ShutDown { .. }
                | Operation::Reconnect
                | Operation::RevokeFlows
                | Operation::MovePeers { .. } => 0..cores.len(),
            };
            for engine in engines {
                self.assign_task(engine, cores.len(), Task::Operate(*operation));
            }
        }
        while let Some(entry) = self.delayed.first_entry()
            && entry.key().0 <= now
        {
            let (engine, task) = entry.remove();
            self.assign_task(engine, cores.len(), task);
        }
        (1 << cores.len()) - 1
    }

    fn poll(&mut self, core: &mut Core) -> bool {
        self.pass_start = Some(core.pass_start);
        while let Some(task) = self.assigned[core.index].pop_front() {
            self.run_task(core, task);
        }
        let is_deferred = self.plan.endpoints[self.index].defers_receipts;
        while self.stall_count == 0 || self.read_allowances[core.index] > 0 {
            let event = match is_deferred {
                true => core.engine.poll_event_deferred(core.read_clock()),
                false => core.engine.poll_event(core.read_clock()),
            };
            match event {
                Some(Event::Message(message)) => self.handle_message(core, message, is_deferred),
                Some(Event::Confirmed { tag, path }) => {
                    self.record_outcome(core.now, tag, Outcome::Confirmed(path))
                }
                Some(Event::Failed {
                    tag,
                    reason,
                    delivery,
                }) => self.record_outcome(core.now, tag, Outcome::Failed(reason, delivery)),
                Some(Event::Peer {
                    identity, event, ..
                }) => self.record_peer_event(core.now, &identity, event),
                Some(Event::Cancelled(request)) => {
                    if let Some(id) = self.unanswered_requests.remove(&request) {
                        self.record(core.now, Observation::Cancelled { id });
                    }
                }
                Some(_) => {}
                None => break,
            }
            core.charge_message();
            let allowance = &mut self.read_allowances[core.index];
            *allowance = allowance.saturating_sub(1);
        }
        self.pass_start = None;
        false
    }

    fn handle_control(&mut self, now: Nanos, control: Control, cores: &mut [Core]) {
        if let Control::Start(incarnation) = control {
            self.incarnation = incarnation;
            let ready_time = cores[0].convert_clock(cores[0].engine.get_ready_time());
            return self.record(
                now,
                Observation::Started {
                    name: self.name.clone(),
                    ready_time,
                },
            );
        }
        self.record(now, Observation::Controlled(control));
        if cores.is_empty() {
            self.delayed.clear();
            self.assigned = Default::default();
            self.unresolved_count = 0;
        }
    }

    /// Records the unread peer events, so that the checker knows every peer that the process has accepted.
    fn handle_exit(&mut self, now: Nanos, cores: &mut [Core]) {
        for core in cores {
            while let Some(event) = core.engine.poll_event_deferred(core.read_clock()) {
                if let Event::Peer {
                    identity, event, ..
                } = event
                {
                    self.record_peer_event(now, &identity, event);
                }
            }
        }
    }

    fn is_done(&self) -> bool {
        self.get_next_time() == Nanos::MAX
            && self.unresolved_count <= 0
            && self.assigned.iter().all(VecDeque::is_empty)
    }
}
