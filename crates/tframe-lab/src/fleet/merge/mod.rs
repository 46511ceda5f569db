//! Merges record files and checks them against the delivery promises.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tframe::Delivery;

use super::MAX_ENDPOINTS;
use super::record::{EXTENSION, FIRST_FORMAT, Header, Reader, Record};
use super::recorder::MILLISECOND;
use super::report::{Report, RoundTrips};
use crate::transport::TransportKind;

/// Time past its timeout, not counting pauses, by which a call must have its outcome.
const OUTCOME_SLACK_MS: u64 = 1000;

/// Which records to merge, and how strictly to check them.
pub struct MergeOptions {
    /// Record files, or directories that are searched recursively.
    pub paths: Vec<PathBuf>,
    /// Largest difference between two machines' clocks.
    pub clock_tolerance_ms: u32,
    /// Whether to skip the checks that need the records of lost machines.
    pub allow_missing: bool,
}

/// The history of one call.
struct Call {
    sent_ms: u64,
    /// The sender's total paused time when it sent the call.
    earlier_paused_ms: u64,
    destination: u32,
    is_long: bool,
    /// What the sender was told.
    delivery: Option<Delivery>,
    is_received: bool,
}

/// Identifies a call in the descriptions of violations.
#[derive(Clone, Copy)]
struct CallId {
    source: u32,
    epoch: u32,
    sequence: u32,
}

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "call {} of endpoint {} epoch {}",
            self.sequence, self.source, self.epoch
        )
    }
}

#[derive(Default)]
struct Incarnation {
    ready_ms: u64,
    calls: Vec<Call>,
}

struct Merger<'a> {
    options: &'a MergeOptions,
    /// By endpoint and epoch.
    incarnations: BTreeMap<(u32, u32), Incarnation>,
    /// The endpoint and phase of each file that covers a whole phase.
    complete_phases: BTreeSet<(u32, u32)>,
    /// Short, then long.
    framed: [RoundTrips; 2],
    baseline: [RoundTrips; 2],
    report: Report,
}

/// Reads every record file under `options.paths` and returns the report.
pub fn merge_records(options: &MergeOptions) -> anyhow::Result<Report> {
    let files = read_headers(&options.paths)?;
    let (_, first) = &files[0];
    let mut merger = Merger {
        options,
        incarnations: BTreeMap::new(),
        complete_phases: BTreeSet::new(),
        framed: Default::default(),
        baseline: Default::default(),
        report: Report::default(),
    };
    // Sends are read first, so that each delivery can be checked as it is read.
    for pass in [Merger::read_sends, Merger::read_deliveries] {
        for (path, _) in &files {
            Reader::open(path)
                .and_then(|reader| pass(&mut merger, reader.context("the file is now empty")?))
                .with_context(|| format!("cannot read record file {path:?}"))?;
        }
    }
    merger.check_outcomes();

    let Merger {
        mut report,
        complete_phases,
        framed,
        baseline,
        ..
    } = merger;
    let recorded: BTreeSet<u32> = files.iter().map(|(_, header)| header.endpoint).collect();
    report.mode = "wall-clock";
    report.emulator = files.iter().any(|(_, header)| header.emulator);
    report.endpoints = first.endpoint_count;
    report.machines = first.endpoint_count / u32::from(first.workload.endpoints.max(1));
    report.missing_endpoints = (0..first.endpoint_count)
        .filter(|e| !recorded.contains(e))
        .collect();
    let plans = first.workload.list_phases();
    let list_incomplete_endpoints = |transport| {
        let is_incomplete = |&endpoint: &u32| {
            plans.iter().zip(0..).any(|(plan, phase)| {
                plan.transport == transport && !complete_phases.contains(&(endpoint, phase))
            })
        };
        recorded.iter().copied().filter(is_incomplete).collect()
    };
    report.incomplete_endpoints = list_incomplete_endpoints(TransportKind::Framed);
    if files
        .iter()
        .all(|(_, header)| header.format != FIRST_FORMAT)
    {
        report.incomplete_baseline_endpoints = list_incomplete_endpoints(TransportKind::TcpTuned);
    }
    // A file without `BaselineEnd` has only the failures after the warm-up.
    let failed_count = baseline.iter().map(|class| class.failed_count).sum();
    report.unanswered_baseline_calls = report.unanswered_baseline_calls.max(failed_count);
    let phases: BTreeSet<_> = files
        .iter()
        .map(|(_, header)| (header.endpoint, header.phase))
        .collect();
    report.restarts = (files.len() - phases.len()) as u64;
    let session_count = report.sessions.stayed_framed + report.sessions.used_tcp;
    report.sessions.stayed_framed_share =
        (session_count > 0).then(|| report.sessions.stayed_framed as f64 / session_count as f64);
    report.round_trip_us = [
        "framed_short",
        "framed_long",
        "tcp_tuned_short",
        "tcp_tuned_long",
    ]
    .into_iter()
    .zip(framed.iter().chain(&baseline).map(RoundTrips::summarize))
    .filter(|(_, latency)| latency.calls > 0)
    .collect();
    Ok(report)
}

/// Returns the non-empty record files of one run, ordered by endpoint and start time.
fn read_headers(roots: &[PathBuf]) -> anyhow::Result<Vec<(PathBuf, Header)>> {
    let mut files = Vec::new();
    for entry in roots.iter().flat_map(walkdir::WalkDir::new) {
        let path = entry?.into_path();
        if path
            .extension()
            .is_some_and(|extension| extension == EXTENSION)
            && let Some(reader) =
                Reader::open(&path).with_context(|| format!("cannot read record file {path:?}"))?
        {
            files.push((path, reader.header));
        }
    }
    ensure!(
        !files.is_empty(),
        "found no .{EXTENSION} files; give the --output directories of `tframe fleet run`"
    );
    files.sort_by_key(|(_, header)| (header.endpoint, header.ready_ms));
    for (path, header) in &files {
        check_header(path, header, &files[0])?;
    }
    for [(first_path, first), (second_path, second)] in files.array_windows() {
        ensure!(
            (first.endpoint, first.ready_ms) != (second.endpoint, second.ready_ms),
            "{first_path:?} and {second_path:?} are copies of one record file; give it once"
        );
    }
    Ok(files)
}

fn check_header(path: &Path, header: &Header, first: &(PathBuf, Header)) -> anyhow::Result<()> {
    ensure!(
        header.run == first.1.run,
        "{path:?} and {:?} are from different runs; merge one run at a time, and give every machine the same hosts, --start and workload options",
        first.0
    );
    ensure!(
        header.endpoint < header.endpoint_count && header.endpoint_count <= MAX_ENDPOINTS,
        "{path:?} has an invalid header: endpoint {} of {}",
        header.endpoint,
        header.endpoint_count
    );
    Ok(())
}

impl Merger<'_> {
    fn read_sends(&mut self, mut reader: Reader) -> anyhow::Result<()> {
        let Header {
            endpoint: source,
            epoch,
            ready_ms,
            timeout_ms,
            ..
        } = reader.header;
        let (phase_index, workload) = (reader.header.phase, &reader.header.workload);
        let phases = workload.list_phases();
        let phase = (phases.get(phase_index as usize))
            .with_context(|| format!("the run has no phase {phase_index}"))?;
        let warm_up_ms = phase.start / MILLISECOND + workload.get_warm_up_ms();
        let (start_ms, duration_ms) = (
            phase.start / MILLISECOND,
            u64::from(workload.duration_s) * 1000,
        );
        // The part of `duration_ms` in which the process was paused, and so made no call.
        let mut missed_ms = 0;
        let incarnation = self.incarnations.entry((source, epoch)).or_default();
        ensure!(
            incarnation.calls.is_empty(),
            "an earlier file has the same epoch {epoch}"
        );
        incarnation.ready_ms = ready_ms.max(0) as u64;
        let (calls, report) = (&mut incarnation.calls, &mut self.report);
        let (mut previous_ms, mut paused_ms) = (incarnation.ready_ms, 0);
        let is_overdue = |call: &Call, time_ms: u64, paused_ms: u64| {
            let running_ms = time_ms - call.sent_ms - (paused_ms - call.earlier_paused_ms);
            running_ms > u64::from(timeout_ms) + OUTCOME_SLACK_MS
        };
        while let Some((time_ms, record)) = reader.read_record()? {
            let delta_ms = time_ms - std::mem::replace(&mut previous_ms, time_ms);
            let (age, delivery, round_trip_us) = match record {
                Record::Sent {
                    destination,
                    is_long,
                } => {
                    calls.push(Call {
                        sent_ms: time_ms,
                        earlier_paused_ms: paused_ms,
                        destination,
                        is_long,
                        delivery: None,
                        is_received: false,
                    });
                    continue;
                }
                // A signal also ends a phase with this record.
                Record::Sessions { .. } | Record::BaselineEnd { .. }
                    if incarnation.ready_ms <= start_ms
                        && missed_ms <= duration_ms / 2
                        && time_ms >= phase.end / MILLISECOND =>
                {
                    self.complete_phases.insert((source, phase_index));
                    continue;
                }
                Record::Resumed => {
                    paused_ms += delta_ms;
                    let [first_ms, last_ms] = [time_ms - delta_ms, time_ms]
                        .map(|ms| ms.clamp(start_ms, start_ms + duration_ms));
                    missed_ms += last_ms - first_ms;
                    report.pauses += 1;
                    continue;
                }
                Record::Replied { age, round_trip_us } => {
                    report.calls.replied += 1;
                    (age, Delivery::Yes, Some(round_trip_us))
                }
                Record::Failed {
                    age,
                    reason,
                    delivery,
                } => {
                    let key = format!("{}/{}", reason.as_str(), delivery.as_str());
                    *report.calls.failed.entry(key).or_default() += 1;
                    (age, delivery, None)
                }
                _ => continue,
            };
            let index = calls.len().checked_sub(age as usize + 1);
            let index =
                index.with_context(|| format!("the outcome at {time_ms} ms has no call"))?;
            let (call, id) = (
                &mut calls[index],
                CallId {
                    source,
                    epoch,
                    sequence: index as u32,
                },
            );
            if call.delivery.replace(delivery).is_some() {
                report.add_violation("one_outcome", format_args!("{id} has a second outcome"));
            }
            if is_overdue(call, time_ms, paused_ms) {
                let elapsed_ms = time_ms - call.sent_ms;
                report.add_violation("timeout", format_args!("{id} ended after {elapsed_ms} ms"));
            }
            let round_trips = &mut self.framed[usize::from(call.is_long)];
            match round_trip_us {
                _ if call.sent_ms < warm_up_ms => {}
                Some(value) => round_trips.replied_us.saturating_record(value),
                None => round_trips.failed_count += 1,
            }
        }
        report.calls.sent += calls.len() as u64;
        for (call, sequence) in calls
            .iter()
            .zip(0..)
            .filter(|(call, _)| call.delivery.is_none())
        {
            if is_overdue(call, previous_ms, paused_ms) {
                let id = CallId {
                    source,
                    epoch,
                    sequence,
                };
                report.add_violation("one_outcome", format_args!("{id} has no outcome"));
            } else {
                report.calls.interrupted += 1;
            }
        }
        Ok(())
    }

    fn read_deliveries(&mut self, mut reader: Reader) -> anyhow::Result<()> {
        let receiver = reader.header.endpoint;
        let mut newest_epochs = BTreeMap::new();
        while let Some((time_ms, record)) = reader.read_record()? {
            match record {
                Record::Received {
                    source,
                    epoch,
                    sequence,
                } => {
                    let id = CallId {
                        source,
                        epoch,
                        sequence,
                    };
                    self.check_delivery(id, receiver, time_ms);
                    let newest: &mut u32 = newest_epochs.entry(source).or_default();
                    *newest = epoch.max(*newest);
                    if epoch < *newest {
                        self.report.add_violation(
                            "incarnation",
                            format_args!(
                                "endpoint {receiver} received {id} after one of epoch {newest}"
                            ),
                        );
                    }
                }
                Record::Corrupt { length } => self.report.add_violation(
                    "integrity",
                    format_args!(
                        "endpoint {receiver} received {length} incorrect bytes at {time_ms} ms"
                    ),
                ),
                Record::Sessions {
                    stayed_framed,
                    used_tcp,
                    ended_on_tcp,
                } => {
                    self.report.sessions.stayed_framed += stayed_framed;
                    self.report.sessions.used_tcp += used_tcp;
                    self.report.sessions.ended_on_tcp += ended_on_tcp;
                }
                Record::BaselineEnd { unanswered_count } => {
                    self.report.unanswered_baseline_calls += unanswered_count;
                }
                Record::Baseline {
                    is_long,
                    failed_count,
                    round_trips,
                } => {
                    let baseline = &mut self.baseline[usize::from(is_long)];
                    baseline.failed_count += failed_count;
                    for (value, count) in round_trips {
                        baseline.replied_us.saturating_record_n(value, count);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_delivery(&mut self, id: CallId, receiver: u32, time_ms: u64) {
        let report = &mut self.report;
        report.calls.received += 1;
        let later = self
            .incarnations
            .range((id.source, id.epoch)..=(id.source, u32::MAX));
        if let Some((_, successor)) = later.into_iter().find(|((_, epoch), _)| *epoch > id.epoch)
            && time_ms > successor.ready_ms + u64::from(self.options.clock_tolerance_ms)
        {
            let delay_ms = time_ms - successor.ready_ms;
            report.add_violation(
                "incarnation",
                format_args!("{id} was delivered {delay_ms} ms after its successor was ready"),
            );
        }
        let incarnation = self.incarnations.get_mut(&(id.source, id.epoch));
        if incarnation.is_none() && self.options.allow_missing {
            return;
        }
        match incarnation.and_then(|incarnation| incarnation.calls.get_mut(id.sequence as usize)) {
            Some(call) if call.destination == receiver => {
                if std::mem::replace(&mut call.is_received, true) {
                    report.add_violation("at_most_once", format_args!("{id} was delivered twice"));
                }
            }
            _ => report.add_violation(
                "origin",
                format_args!("endpoint {receiver} received {id}, which no record sends to it"),
            ),
        }
    }

    fn check_outcomes(&mut self) {
        // With --allow-missing, an endpoint's records are taken to be complete from its first file.
        let mut first_ready_ms = BTreeMap::new();
        for (&(endpoint, _), incarnation) in &self.incarnations {
            first_ready_ms
                .entry(endpoint)
                .or_insert(incarnation.ready_ms);
        }
        let tolerance_ms = u64::from(self.options.clock_tolerance_ms);
        let is_recorded = |call: &Call| {
            let ready_ms = first_ready_ms.get(&call.destination);
            ready_ms.is_some_and(|&ms| ms == 0 || ms + tolerance_ms < call.sent_ms)
        };
        for (&(source, epoch), incarnation) in &self.incarnations {
            for (call, sequence) in incarnation.calls.iter().zip(0..) {
                let (id, destination) = (
                    CallId {
                        source,
                        epoch,
                        sequence,
                    },
                    call.destination,
                );
                match (call.delivery, call.is_received) {
                    (Some(Delivery::Yes), false)
                        if !self.options.allow_missing || is_recorded(call) =>
                    {
                        self.report.add_violation(
                            "receipt",
                            format_args!(
                                "{id} was confirmed, but endpoint {destination} has no record of it"
                            ),
                        );
                    }
                    (Some(Delivery::No), true) => self.report.add_violation(
                        "definite_failure",
                        format_args!(
                            "{id} failed as undelivered, but endpoint {destination} received it"
                        ),
                    ),
                    _ => {}
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
