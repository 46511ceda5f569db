//! One endpoint's part in a run: its framed and `tcp-tuned` phases.

mod baseline;
mod framed;

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::ScopedJoinHandle;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tframe::Config;

use self::baseline::BaselinePhase;
use self::framed::FramedPhase;
use super::metrics::MetricsSocket;
use super::record::{FORMAT, Header, Record};
use super::recorder::{MAX_SLEEP, MILLISECOND, Recorder, RunClock};
use super::workload::{PhasePlan, WorkloadOptions};
use crate::report::Envelope;
use crate::transport::TransportKind;
use crate::workload::{Arrival, LABEL_BYTES, Label, MAX_MESSAGE_BYTES, Role, Workload};

/// Tag of replies, whose outcomes are not recorded: the caller records whether one arrived.
const REPLY_TAG: u64 = u64::MAX;
const CALLS_PER_STEP: usize = 256;

/// Where a transport listens. The addresses differ behind the emulator's NAT.
#[derive(Clone, Copy)]
pub struct Binding {
    /// The address to bind.
    pub local: SocketAddr,
    /// The address that peers dial.
    pub public: SocketAddr,
}

impl Binding {
    fn get_advertised_address(self) -> Option<SocketAddr> {
        (self.local != self.public).then_some(self.public)
    }
}

/// What the endpoints of one machine share.
pub struct Plan {
    /// The workload options.
    pub workload: WorkloadOptions,
    /// The all-to-all traffic that they describe.
    pub traffic: Workload,
    /// The addresses of every endpoint of the fleet: framed, then `tcp-tuned`.
    pub bindings: Vec<[Binding; 2]>,
    /// This machine's index in the host list.
    pub machine_index: usize,
    /// Settings of the framed endpoints.
    pub config: Config,
    /// What starts the name of each endpoint: `PRINCIPAL#`, or nothing without TLS.
    pub name_owner: String,
    /// Serves the metrics of the machine's first endpoint.
    pub metrics_socket: Option<MetricsSocket>,
    /// Where record files go.
    pub output_directory: PathBuf,
    /// The start of the run.
    pub start_unix_ms: u64,
    /// Time since the start of the run.
    pub clock: RunClock,
    /// Identifies the run.
    pub run_id: String,
    /// Ends the run early.
    pub stop: Arc<AtomicBool>,
    /// Receives each line of progress.
    pub report_progress: fn(fmt::Arguments<'_>),
}

impl Plan {
    fn get_endpoint_count(&self) -> u32 {
        self.bindings.len() as u32
    }

    fn get_binding(&self, endpoint: u32, kind: TransportKind) -> Binding {
        self.bindings[endpoint as usize][usize::from(kind != TransportKind::Framed)]
    }

    fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.workload.timeout_ms.into())
    }
}

/// Runs the phases on the endpoint `local_index` of this machine, each with a new transport and a
/// new record file. A restarted process joins the phase that is in progress.
pub fn run_endpoint(plan: &Plan, local_index: u16) -> anyhow::Result<()> {
    let per_machine = u32::from(plan.workload.endpoints);
    let endpoint = plan.machine_index as u32 * per_machine + u32::from(local_index);
    std::thread::scope(|scope| {
        let (mut round_trip, mut closing_thread) = (None, None::<ScopedJoinHandle<'_, ()>>);
        for (phase, index) in plan.workload.list_phases().into_iter().zip(0..) {
            if plan.stop.load(Ordering::Relaxed) || plan.clock.read_time() >= phase.end as i64 {
                continue;
            }
            if phase.transport != TransportKind::Framed {
                let mut baseline = BaselinePhase::open(plan, endpoint, round_trip)?;
                if let Some(mut worker) = Worker::create(plan, endpoint, phase, index)? {
                    worker.run_phase(&mut baseline)?;
                }
                continue;
            }
            if let Some(thread) = closing_thread.take() {
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            }
            let mut framed = FramedPhase::open(plan, endpoint)?;
            if let Some(mut worker) = Worker::create(plan, endpoint, phase, index)? {
                worker.run_phase(&mut framed)?;
            }
            (plan.report_progress)(format_args!(
                "endpoint {endpoint}: {}",
                framed.format_counters()?
            ));
            round_trip = framed.get_round_trip();
            // The kernel closes packet devices one at a time, which must not delay the baseline.
            closing_thread = Some(scope.spawn(move || drop(framed)));
        }
        Ok(())
    })
}

/// A transport and the way its calls are recorded.
trait Phase {
    /// Makes the calls.
    fn send_calls(&mut self, worker: &mut Worker<'_>, calls: &[Arrival]) -> anyhow::Result<()>;
    /// Transmits, waits for input for at most `timeout`, and handles it.
    fn handle_input(&mut self, worker: &mut Worker<'_>, timeout: Duration) -> anyhow::Result<()>;
    /// Records the phase's totals.
    fn record_totals(&mut self, recorder: &mut Recorder);
}

/// The state of an endpoint that does not depend on the transport.
struct Worker<'a> {
    plan: &'a Plan,
    endpoint: u32,
    epoch: u32,
    recorder: Recorder,
    phase: PhasePlan,
    /// Calls without an outcome, by sequence.
    pending: FxHashMap<u32, Arrival>,
    sent_count: u32,
    payload: Vec<u8>,
}

impl<'a> Worker<'a> {
    /// Creates the record file of a transport that has just become ready. Returns `None` if `phase`
    /// has ended meanwhile, because the next phase's file could then get the same `ready_ms` and name.
    fn create(
        plan: &'a Plan,
        endpoint: u32,
        phase: PhasePlan,
        phase_index: u32,
    ) -> anyhow::Result<Option<Self>> {
        let ready_ms = plan.clock.read_time().div_euclid(MILLISECOND as i64);
        if ready_ms >= (phase.end / MILLISECOND) as i64 {
            return Ok(None);
        }
        let header = Header {
            format: FORMAT.into(),
            endpoint,
            // Framed incarnations on one address become ready at least 300 ms apart.
            epoch: (ready_ms.max(0) / 100) as u32,
            phase: phase_index,
            ready_ms,
            endpoint_count: plan.get_endpoint_count(),
            start_unix_ms: plan.start_unix_ms,
            timeout_ms: plan.workload.timeout_ms,
            run: plan.run_id.clone(),
            emulator: plan
                .get_binding(endpoint, phase.transport)
                .get_advertised_address()
                .is_some(),
            workload: plan.workload.clone(),
        };
        Ok(Some(Self {
            plan,
            endpoint,
            epoch: header.epoch,
            recorder: Recorder::create(&plan.output_directory, &header, plan.clock)?,
            phase,
            pending: FxHashMap::default(),
            sent_count: 0,
            payload: Vec::new(),
        }))
    }

    fn run_phase(&mut self, phase: &mut impl Phase) -> anyhow::Result<()> {
        let plan = self.plan;
        let mut schedule = plan
            .workload
            .list_calls(&plan.traffic, self.endpoint)
            .peekable();
        let end = self.phase.end;
        let mut calls = Vec::new();
        loop {
            let now = self.recorder.update_time();
            if plan.stop.load(Ordering::Relaxed) || now >= end {
                break;
            }
            // Calls that were due while the process was dead or paused are not made.
            let resume_time = self.recorder.get_resume_time();
            while schedule
                .next_if(|call| self.phase.start + call.time_ns < resume_time)
                .is_some()
            {}
            calls.clear();
            let due = std::iter::from_fn(|| {
                schedule.next_if(|call| self.phase.start + call.time_ns < now)
            });
            calls.extend(due.take(CALLS_PER_STEP));
            phase.send_calls(self, &calls)?;

            let next_time = schedule
                .peek()
                .map_or(end, |call| self.phase.start + call.time_ns);
            let delay_ns = (next_time as i64 - plan.clock.read_time()).max(0);
            phase.handle_input(self, Duration::from_nanos(delay_ns as u64).min(MAX_SLEEP))?;
            self.recorder.flush()?;
        }
        phase.record_totals(&mut self.recorder);
        self.pending.clear();
        self.recorder.flush()
    }

    fn get_label(&self, sequence: u32, call: &Arrival) -> Label {
        Label {
            stamp: self.epoch.into(),
            sequence,
            reply_bytes: call.reply_bytes,
        }
    }

    fn write_payload(&mut self, label: Label, role: Role, destination: u32, length: u32) {
        let envelope = Envelope {
            source: self.endpoint,
            destination,
            length,
            role,
        };
        label.write_message(&envelope, &mut self.payload);
    }

    fn verify_payload(&self, role: Role, source: u32, data: &[u8]) -> Option<Label> {
        let envelope = Envelope {
            source,
            destination: self.endpoint,
            length: data.len() as u32,
            role,
        };
        Label::verify_message(&envelope, data)
    }

    /// Registers a call, writes its request to `payload`, and returns its tag.
    fn prepare_call(&mut self, call: &Arrival) -> u64 {
        let sequence = self.sent_count;
        self.sent_count += 1;
        self.write_payload(
            self.get_label(sequence, call),
            Role::Request,
            call.destination,
            call.request_bytes,
        );
        self.pending.insert(sequence, *call);
        sequence.into()
    }

    /// Returns the label of a correct request from `source` to this endpoint, and writes the reply,
    /// which has the same label, to `payload`.
    fn verify_request(&mut self, source: u32, data: &[u8]) -> Option<Label> {
        let label = (self.verify_payload(Role::Request, source, data)).filter(|label| {
            (LABEL_BYTES as u32..=MAX_MESSAGE_BYTES).contains(&label.reply_bytes)
        })?;
        self.write_payload(label, Role::Reply, source, label.reply_bytes);
        Some(label)
    }

    /// Ends the call `tag` and returns it with its round-trip time. A reply that is incorrect or
    /// belongs to no pending call is recorded as corrupt.
    fn complete_call(&mut self, tag: u64, data: &[u8]) -> Option<(Arrival, u64)> {
        let now = self.recorder.update_time();
        let call = self.pending.remove(&(tag as u32)).filter(|call| {
            self.verify_payload(Role::Reply, call.destination, data)
                == Some(self.get_label(tag as u32, call))
        });
        if call.is_none() {
            self.record_corruption(data);
        }
        call.map(|call| (call, (now - self.phase.start - call.time_ns) / 1000))
    }

    fn record_corruption(&mut self, data: &[u8]) {
        self.recorder.push_record(&Record::Corrupt {
            length: data.len() as u64,
        });
    }

    fn get_age(&self, tag: u64) -> u32 {
        self.sent_count - 1 - tag as u32
    }
}
