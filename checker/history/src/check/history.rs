//! A run's files, and the steps of each message collected from all processes.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::Path;

use serde::Deserialize;

use super::Report;
use crate::record::{
    Delivery, Dequeue, MILLISECOND, Outcome, PeerChange, REPLY_BIT, Reason, Record, ReplicaStep,
    Step, StreamStep, Submission, read_records,
};

/// A line of `events.jsonl`. Processes are numbered from 0, in the order of their starts.
#[derive(Clone, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Expectations(Expectations),
    Start {
        time_ns: u64,
        host: u8,
        suffix: u8,
        is_endpoint: bool,
        is_attached: bool,
        has_default_name: bool,
    },
    Pause {
        process: usize,
        start: u64,
        end: u64,
    },
    Drain {
        process: usize,
        time_ns: u64,
    },
    /// Precedes a kill, or follows an exit.
    End {
        process: usize,
        time_ns: u64,
    },
    /// Follows an exit, also after a kill.
    Exit {
        process: usize,
        time_ns: u64,
    },
    Disruption(Disruption),
    /// An interval in which the daemon of `host` was stopped, draining or absent.
    DaemonOutage {
        host: u8,
        start: u64,
        end: u64,
    },
    /// An interval in which a process could receive at the load balancer's address.
    Backend {
        host: u8,
        suffix: u8,
        start: u64,
        end: u64,
    },
    /// Precedes a flush of the firewall's table.
    Flush {
        time_ns: u64,
    },
    /// Precedes every fault, including a burst or a slow reader, which is no disruption.
    Fault {
        time_ns: u64,
        description: String,
    },
}

#[derive(Clone, Copy, Default, Deserialize)]
pub struct Expectations {
    pub forbids_fallback: bool,
    pub forbids_unknown: bool,
    pub is_overloaded: bool,
    pub lease_ms: u64,
}

/// An interval in which some hosts may have been unable to communicate.
#[derive(Clone, Copy, Deserialize)]
pub struct Disruption {
    pub start: u64,
    pub end: u64,
    /// A bit for each host.
    pub hosts: u8,
    pub ends_sessions: bool,
    /// Whether only some 4-tuples were affected. That can fail a dial, but excuses no stall.
    pub is_partial: bool,
}

#[derive(Clone)]
pub struct Run {
    pub events: Vec<Event>,
    /// Indexed by process.
    pub records: Vec<Vec<Record>>,
}

impl Run {
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(directory.join("events.jsonl"))?;
        let events: Vec<Event> = text
            .lines()
            .map(serde_json::from_str)
            .collect::<Result<_, _>>()?;
        let process_count = events
            .iter()
            .filter(|event| matches!(event, Event::Start { .. }))
            .count();
        let records = (0..process_count)
            .map(|index| read_records(&directory.join(format!("{index}.history"))));
        Ok(Self {
            records: records.collect::<Result<_, _>>()?,
            events,
        })
    }
}

#[derive(Default)]
pub struct Process {
    pub host: u8,
    pub suffix: u8,
    pub is_endpoint: bool,
    pub is_attached: bool,
    pub has_default_name: bool,
    pub spawn_ns: u64,
    /// The start time and the identifier of each incarnation.
    pub incarnations: Vec<(u64, u64)>,
    pub ready_ns: Option<u64>,
    pub drain_ns: Option<u64>,
    /// When the application learnt that it is superseded.
    pub superseded_ns: Option<u64>,
    pub end_ns: u64,
    pub exit_ns: Option<u64>,
    pub pauses: Vec<Range<u64>>,
    /// The later processes of its host.
    pub replacements: Vec<usize>,
}

impl Process {
    /// Returns the later processes of its name. A default name has only one incarnation.
    pub fn get_successors(&self) -> &[usize] {
        if self.has_default_name {
            &[]
        } else {
            &self.replacements
        }
    }

    pub fn get_paused_ns(&self, interval: Range<u64>) -> u64 {
        let get_overlap = |pause: &Range<u64>| {
            pause
                .end
                .min(interval.end)
                .saturating_sub(pause.start.max(interval.start))
        };
        self.pauses.iter().map(get_overlap).sum()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Observed<T> {
    pub process: usize,
    pub time_ns: u64,
    pub value: T,
}

#[derive(Clone, Copy)]
pub struct Message {
    pub id: u64,
    pub send: Observed<Submission>,
    pub outcome: Option<Observed<Outcome>>,
    pub dequeue: Option<Observed<Dequeue>>,
    pub cancel_ns: Option<u64>,
    pub store_ns: Option<u64>,
    pub abandon_ns: Option<u64>,
    pub cancellation_notice_ns: Option<u64>,
}

impl Message {
    pub fn get_reason(&self) -> Option<Reason> {
        self.outcome?.value.get_reason()
    }

    pub fn get_delivery(&self) -> Option<Delivery> {
        Some(self.outcome?.value.get_delivery())
    }

    pub fn is_successful(&self) -> bool {
        self.outcome.is_some() && self.get_reason().is_none()
    }

    /// Returns a lower bound, because the record precedes the submission. A reply has its request's.
    pub fn get_deadline(&self) -> u64 {
        self.send.time_ns + self.send.value.timeout_ns
    }
}

/// A one-way message, or a request with its reply.
#[derive(Clone, Copy)]
pub struct Exchange {
    pub request: Message,
    pub reply: Option<Message>,
}

#[derive(Default)]
pub struct History {
    pub origin_ns: u64,
    pub expectations: Expectations,
    pub processes: Vec<Process>,
    pub disruptions: Vec<Disruption>,
    pub flush_times: Vec<u64>,
    pub last_fault_ns: u64,
    /// The host and the interval of each.
    daemon_outages: Vec<(u8, Range<u64>)>,
    /// The host, the suffix and the interval of each backend of the load balancer.
    pub backends: Vec<(u8, u8, Range<u64>)>,
    /// The process of each incarnation.
    pub owners: HashMap<u64, usize>,
    pub peer_changes: Vec<Observed<PeerChange>>,
    /// The dequeues of messages that are too short for an identifier.
    pub anonymous_dequeues: Vec<Observed<Dequeue>>,
    /// By the identifier of a direction.
    pub stream_steps: BTreeMap<u64, Vec<Observed<StreamStep>>>,
    /// By the identifier of a call.
    pub replica_steps: BTreeMap<u64, Vec<Observed<ReplicaStep>>>,
    /// Indexed by the two parts of an identifier.
    exchanges: Vec<Vec<Option<Exchange>>>,
}

impl History {
    /// Reports the steps that belong to no message, or repeat an earlier one.
    pub fn new(run: &Run, report: &mut Report) -> Self {
        let mut history = Self::default();
        run.events.iter().for_each(|event| history.add_event(event));
        history.origin_ns = history.processes[0].spawn_ns;
        history.exchanges = vec![Vec::new(); run.records.len()];
        // A step of a message needs its send, and that of a reply needs the request's.
        let get_pass = |record: &Record| match record.step {
            Step::Send(_) => u8::from(record.id & REPLY_BIT != 0),
            _ => 2,
        };
        for pass in 0..3 {
            for (process, records) in run.records.iter().enumerate() {
                for record in records.iter().filter(|record| get_pass(record) == pass) {
                    if let Err(rule) = history.add_record(process, record) {
                        report
                            .add_violation(rule, "", || format!("process {process}: {record:x?}"));
                    }
                }
            }
        }
        history.add_process_disruptions();
        history
    }

    pub fn list_exchanges(&self) -> impl Iterator<Item = &Exchange> {
        self.exchanges.iter().flatten().flatten()
    }

    pub fn get_exchange(&self, id: u64) -> Option<&Exchange> {
        self.exchanges
            .get((id >> 32) as usize)?
            .get(id as u32 as usize)?
            .as_ref()
    }

    /// Returns the time of the outcome, or of the sender's end if there is none.
    pub fn get_end_ns(&self, message: &Message) -> u64 {
        message
            .outcome
            .map_or(self.processes[message.send.process].end_ns, |outcome| {
                outcome.time_ns
            })
    }

    /// Returns whether the daemon of the sender had an outage between `start` and the outcome of `message`.
    pub fn has_daemon_outage(&self, message: &Message, start: u64) -> bool {
        let (host, end) = (
            self.processes[message.send.process].host,
            self.get_end_ns(message),
        );
        self.daemon_outages
            .iter()
            .any(|outage| outage.0 == host && outage.1.start < end && outage.1.end > start)
    }

    pub fn format_time(&self, time_ns: u64) -> String {
        format!(
            "{:.1}",
            time_ns.saturating_sub(self.origin_ns) as f64 / MILLISECOND as f64
        )
    }

    pub fn describe_exchange(&self, exchange: &Exchange) -> String {
        let describe = |message: &Message| {
            let Message { id, send, .. } = message;
            let mut text = format!(
                "{id:#x} from process {} at {}: {}",
                send.process,
                self.format_time(send.time_ns),
                send.value
            );
            let steps = [
                message
                    .cancel_ns
                    .map(|time_ns| ("cancelled".into(), time_ns)),
                message.dequeue.map(|each| {
                    (
                        format!(
                            "dequeued by process {} from {}",
                            each.process,
                            self.format_time(each.value.earliest_ns)
                        ),
                        each.time_ns,
                    )
                }),
                message
                    .abandon_ns
                    .map(|time_ns| ("abandoned".into(), time_ns)),
                message.store_ns.map(|time_ns| ("stored".into(), time_ns)),
                message
                    .cancellation_notice_ns
                    .map(|time_ns| ("cancellation noticed".into(), time_ns)),
                message
                    .outcome
                    .map(|each| (format!("{:?}", each.value), each.time_ns)),
            ];
            for (step, time_ns) in steps.into_iter().flatten() {
                text += &format!("; {step} at {}", self.format_time(time_ns));
            }
            text
        };
        let reply = exchange.reply.map_or(String::new(), |reply| {
            format!(". Reply {}", describe(&reply))
        });
        describe(&exchange.request) + &reply
    }

    fn add_event(&mut self, event: &Event) {
        match *event {
            Event::Expectations(expectations) => self.expectations = expectations,
            Event::Start {
                time_ns,
                host,
                suffix,
                is_endpoint,
                is_attached,
                has_default_name,
            } => {
                let index = self.processes.len();
                for process in self
                    .processes
                    .iter_mut()
                    .filter(|process| process.host == host)
                {
                    process.replacements.push(index);
                }
                self.processes.push(Process {
                    host,
                    suffix,
                    is_endpoint,
                    is_attached,
                    has_default_name,
                    spawn_ns: time_ns,
                    ..Process::default()
                });
            }
            Event::Pause {
                process,
                start,
                end,
            } => self.processes[process].pauses.push(start..end),
            Event::Drain { process, time_ns } => self.processes[process].drain_ns = Some(time_ns),
            Event::End { process, time_ns } => self.processes[process].end_ns = time_ns,
            Event::Exit { process, time_ns } => self.processes[process].exit_ns = Some(time_ns),
            Event::Disruption(disruption) => self.disruptions.push(disruption),
            Event::Backend {
                host,
                suffix,
                start,
                end,
            } => self.backends.push((host, suffix, start..end)),
            Event::DaemonOutage { host, start, end } => {
                self.daemon_outages.push((host, start..end))
            }
            Event::Flush { time_ns } => self.flush_times.push(time_ns),
            Event::Fault { time_ns, .. } => self.last_fault_ns = self.last_fault_ns.max(time_ns),
        }
    }

    /// Returns the broken rule as an error.
    fn add_record(&mut self, process: usize, record: &Record) -> Result<(), &'static str> {
        let &Record { time_ns, id, step } = record;
        match step {
            Step::Start { incarnation } => {
                self.owners.insert(incarnation, process);
                self.processes[process]
                    .incarnations
                    .push((time_ns, incarnation));
            }
            Step::Ready => self.processes[process].ready_ns = Some(time_ns),
            Step::Peer { change, .. } => {
                if change == PeerChange::Superseded {
                    self.processes[process].superseded_ns.get_or_insert(time_ns);
                }
                self.peer_changes.push(Observed {
                    process,
                    time_ns,
                    value: change,
                });
            }
            Step::Send(value) => {
                let send = Observed {
                    process,
                    time_ns,
                    value,
                };
                let message = Message {
                    id,
                    send,
                    outcome: None,
                    dequeue: None,
                    cancel_ns: None,
                    store_ns: None,
                    abandon_ns: None,
                    cancellation_notice_ns: None,
                };
                if id & REPLY_BIT == 0 {
                    let (exchanges, serial) = (&mut self.exchanges[process], id as u32 as usize);
                    exchanges.resize(exchanges.len().max(serial + 1), None);
                    exchanges[serial] = Some(Exchange {
                        request: message,
                        reply: None,
                    });
                } else {
                    self.find_exchange(id)?.reply = Some(message);
                }
            }
            Step::Dequeue(value) if id == 0 => self.anonymous_dequeues.push(Observed {
                process,
                time_ns,
                value,
            }),
            Step::Store | Step::CancellationNotice if id == 0 => {}
            Step::Dequeue(value) => {
                let previous = self.find_message(id)?.dequeue.replace(Observed {
                    process,
                    time_ns,
                    value,
                });
                return previous.map_or(Ok(()), |_| Err("duplicate"));
            }
            Step::Outcome(value) => {
                let previous = self.find_message(id)?.outcome.replace(Observed {
                    process,
                    time_ns,
                    value,
                });
                return previous.map_or(Ok(()), |_| Err("two_outcomes"));
            }
            Step::Stream(value) => self.stream_steps.entry(id).or_default().push(Observed {
                process,
                time_ns,
                value,
            }),
            Step::Replica(value) => self.replica_steps.entry(id).or_default().push(Observed {
                process,
                time_ns,
                value,
            }),
            Step::Cancel => self.find_message(id)?.cancel_ns = Some(time_ns),
            Step::Abandon => self.find_message(id)?.abandon_ns = Some(time_ns),
            Step::Store => self.find_message(id)?.store_ns = Some(time_ns),
            Step::CancellationNotice => {
                self.find_message(id)?.cancellation_notice_ns = Some(time_ns)
            }
        }
        Ok(())
    }

    fn find_exchange(&mut self, id: u64) -> Result<&mut Exchange, &'static str> {
        let exchanges = self.exchanges.get_mut(((id & !REPLY_BIT) >> 32) as usize);
        exchanges
            .and_then(|each| each.get_mut(id as u32 as usize)?.as_mut())
            .ok_or("never_sent")
    }

    fn find_message(&mut self, id: u64) -> Result<&mut Message, &'static str> {
        let exchange = self.find_exchange(id)?;
        if id & REPLY_BIT == 0 {
            Ok(&mut exchange.request)
        } else {
            exchange.reply.as_mut().ok_or("never_sent")
        }
    }

    /// Adds each process's start and pauses, and the time from its replacement until its successor is ready.
    fn add_process_disruptions(&mut self) {
        for process in &self.processes {
            let replacements = || {
                process
                    .replacements
                    .iter()
                    .map(|&index| &self.processes[index])
            };
            let replacement_ns = replacements()
                .map(|each| each.spawn_ns)
                .chain(process.drain_ns)
                .fold(process.end_ns, u64::min);
            let next_ready_ns = replacements()
                .filter_map(|each| each.ready_ns)
                .min()
                .unwrap_or(u64::MAX);
            let restarts = [
                process.spawn_ns..process.ready_ns.unwrap_or(process.end_ns),
                replacement_ns..next_ready_ns.max(process.end_ns),
            ];
            let intervals = restarts
                .iter()
                .map(|each| (each, true))
                .chain(process.pauses.iter().map(|each| (each, false)));
            let hosts = 1 << process.host;
            self.disruptions
                .extend(
                    intervals.map(|(&Range { start, end }, ends_sessions)| Disruption {
                        start,
                        end,
                        hosts,
                        ends_sessions,
                        is_partial: false,
                    }),
                );
        }
    }
}
