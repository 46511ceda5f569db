//! One endpoint's part in a run: the framed phase, then the `tcp-tuned` phase.

mod baseline;
mod framed;

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tframe::{Config, Nanos, Poller};

use self::baseline::BaselinePhase;
use self::framed::FramedPhase;
use super::record::{FORMAT, Header, Record};
use super::recorder::{MAX_SLEEP, MILLISECOND, Recorder, RunClock};
use super::workload::{Call, Label, Schedule, Workload};
use crate::transport::TransportKind;

/// Tag of replies, whose outcomes are not recorded: the caller records whether one arrived.
const REPLY_TAG: u64 = u64::MAX;
/// Time between a phase's last timeout and its end, and between phases, for clock differences.
const MARGIN_NS: Nanos = 1000 * MILLISECOND;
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
    pub workload: Workload,
    /// The addresses of every endpoint of the fleet: framed, then `tcp-tuned`.
    pub bindings: Vec<[Binding; 2]>,
    /// This machine's index in the host list.
    pub machine_index: usize,
    /// Settings of the framed endpoints.
    pub config: Config,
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

/// Returns the time from the start of a phase to its end.
fn get_phase_length(workload: &Workload) -> Nanos {
    (Nanos::from(workload.duration_s) * 1000 + Nanos::from(workload.timeout_ms)) * MILLISECOND
        + MARGIN_NS
}

/// Returns the time from the start of a run to its end.
pub fn get_run_length(workload: &Workload) -> Nanos {
    let phase_length = get_phase_length(workload);
    if workload.no_baseline {
        phase_length
    } else {
        2 * phase_length + MARGIN_NS
    }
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

/// Runs both phases on the endpoint `local_index` of this machine. A restarted process joins the
/// phase that is in progress.
pub fn run_endpoint(plan: &Plan, local_index: u16) -> anyhow::Result<()> {
    let per_machine = u32::from(plan.workload.endpoints);
    let endpoint = plan.machine_index as u32 * per_machine + u32::from(local_index);
    let binding = plan.get_binding(endpoint, TransportKind::Framed);
    let advertised_address = binding.get_advertised_address();
    let config = Config {
        name: Some(format_name(endpoint)),
        advertised_address,
        ..plan.config.clone()
    };
    let mut poller = Poller::bind(binding.local, &config)?.remove(0);
    while !poller.is_ready() {
        poller.wait(Some(Duration::from_millis(2)));
    }

    let ready_ms = plan.clock.read_time().div_euclid(MILLISECOND as i64);
    let header = Header {
        format: FORMAT.into(),
        endpoint,
        // Incarnations on one address become ready at least 300 ms apart.
        epoch: (ready_ms.max(0) / 100) as u32,
        ready_ms,
        endpoint_count: plan.get_endpoint_count(),
        start_unix_ms: plan.start_unix_ms,
        timeout_ms: plan.workload.timeout_ms,
        run: plan.run_id.clone(),
        emulator: advertised_address.is_some(),
        workload: plan.workload.clone(),
    };
    let mut worker = Worker {
        plan,
        endpoint,
        epoch: header.epoch,
        recorder: Recorder::create(&plan.output_directory, &header, plan.clock)?,
        phase_start: 0,
        pending: FxHashMap::default(),
        sent_count: 0,
        payload: Vec::new(),
    };
    let mut framed = FramedPhase::new(poller);
    worker.run_phase(&mut framed)?;
    (plan.report_progress)(format_args!(
        "endpoint {endpoint}: {}",
        framed.format_counters()?
    ));
    if plan.workload.no_baseline || plan.stop.load(Ordering::Relaxed) {
        return Ok(());
    }
    worker.phase_start = get_phase_length(&plan.workload) + MARGIN_NS;
    let mut baseline = BaselinePhase::open(plan, endpoint, framed.get_round_trip())?;
    std::thread::scope(|scope| {
        // The kernel closes packet devices one at a time, which must not delay the baseline.
        scope.spawn(move || drop(framed));
        worker.run_phase(&mut baseline)
    })
}

fn format_name(endpoint: u32) -> String {
    format!("fleet-{endpoint}")
}

/// A transport and the way its calls are recorded.
trait Phase {
    /// Makes the calls.
    fn send_calls(&mut self, worker: &mut Worker<'_>, calls: &[Call]) -> anyhow::Result<()>;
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
    phase_start: Nanos,
    /// Calls without an outcome, by sequence.
    pending: FxHashMap<u32, Call>,
    sent_count: u32,
    payload: Vec<u8>,
}

impl Worker<'_> {
    fn run_phase(&mut self, phase: &mut impl Phase) -> anyhow::Result<()> {
        let plan = self.plan;
        let mut schedule =
            Schedule::new(&plan.workload, self.endpoint, plan.get_endpoint_count()).peekable();
        let end = self.phase_start + get_phase_length(&plan.workload);
        let mut calls = Vec::new();
        loop {
            let now = self.recorder.update_time();
            if plan.stop.load(Ordering::Relaxed) || now >= end {
                break;
            }
            // Calls that were due while the process was dead or paused are not made.
            let resume_time = self.recorder.get_resume_time();
            while schedule
                .next_if(|call| self.phase_start + call.time < resume_time)
                .is_some()
            {}
            calls.clear();
            let due =
                std::iter::from_fn(|| schedule.next_if(|call| self.phase_start + call.time < now));
            calls.extend(due.take(CALLS_PER_STEP));
            phase.send_calls(self, &calls)?;

            let next_time = schedule
                .peek()
                .map_or(end, |call| self.phase_start + call.time);
            let delay_ns = (next_time as i64 - plan.clock.read_time()).max(0);
            phase.handle_input(self, Duration::from_nanos(delay_ns as u64).min(MAX_SLEEP))?;
            self.recorder.flush()?;
        }
        phase.record_totals(&mut self.recorder);
        self.pending.clear();
        self.recorder.flush()
    }

    fn get_label(&self, sequence: u32, call: &Call) -> Label {
        Label {
            source: self.endpoint,
            epoch: self.epoch,
            sequence,
            destination: call.destination,
            length: call.length,
            is_reply: false,
        }
    }

    /// Registers a call, writes its request to `payload`, and returns its tag.
    fn prepare_call(&mut self, call: &Call) -> u64 {
        let sequence = self.sent_count;
        self.sent_count += 1;
        self.get_label(sequence, call)
            .write_payload(&mut self.payload);
        self.pending.insert(sequence, *call);
        sequence.into()
    }

    /// Returns the label of a correct request to this endpoint, and writes its reply to `payload`.
    fn verify_request(&mut self, data: &[u8]) -> Option<Label> {
        let label = Label::verify_payload(data, &mut self.payload)
            .filter(|label| !label.is_reply && label.destination == self.endpoint)?;
        label.to_reply().write_payload(&mut self.payload);
        Some(label)
    }

    /// Ends the call `tag` and returns it with its round-trip time. A reply that is incorrect or
    /// belongs to no pending call is recorded as corrupt.
    fn complete_call(&mut self, tag: u64, data: &[u8]) -> Option<(Call, u64)> {
        let now = self.recorder.update_time();
        let label = Label::verify_payload(data, &mut self.payload);
        let call = self.pending.remove(&(tag as u32));
        let call = call.filter(|call| label == Some(self.get_label(tag as u32, call).to_reply()));
        if call.is_none() {
            self.record_corruption(data);
        }
        call.map(|call| (call, (now - self.phase_start - call.time) / 1000))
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
