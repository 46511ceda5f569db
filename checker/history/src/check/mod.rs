//! Checks a run against the promises of `docs/guarantees.md`. It uses no code of the library.

mod history;
mod liveness;
mod planted;
mod replicas;
mod safety;
mod streams;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use crate::record::{MILLISECOND, PeerChange, Step, StreamStep};
use history::{Event, Exchange, History, Message, Run};
pub use planted::plant_violations;

/// The rules that one message breaks.
#[derive(Default)]
struct Rules(Vec<&'static str>);

impl Rules {
    fn forbid(&mut self, rule: &'static str, is_broken: bool) {
        if is_broken && !self.0.contains(&rule) {
            self.0.push(rule);
        }
    }
}

#[derive(Default)]
struct Report {
    /// By rule and class: the count, and the first example.
    violations: BTreeMap<&'static str, BTreeMap<String, (u64, String)>>,
}

impl Report {
    fn add_violation(
        &mut self,
        rule: &'static str,
        class: &str,
        describe: impl FnOnce() -> String,
    ) {
        self.violations
            .entry(rule)
            .or_default()
            .entry(class.into())
            .or_insert_with(|| (0, describe()))
            .0 += 1;
    }

    /// Applies `check` to every one-way message, request and reply.
    fn check_messages(
        &mut self,
        history: &History,
        mut check: impl FnMut(&Exchange, &Message, &mut Rules),
    ) {
        for exchange in history.list_exchanges() {
            for message in std::iter::once(&exchange.request).chain(&exchange.reply) {
                let mut rules = Rules::default();
                check(exchange, message, &mut rules);
                for rule in rules.0 {
                    self.add_violation(rule, &get_class(exchange, message), || {
                        history.describe_exchange(exchange)
                    });
                }
            }
        }
    }

    fn count_violations(&self) -> BTreeMap<&'static str, u64> {
        self.violations
            .iter()
            .map(|(&rule, classes)| (rule, classes.values().map(|class| class.0).sum()))
            .collect()
    }
}

fn get_class(exchange: &Exchange, message: &Message) -> String {
    let (send, role) = (exchange.request.send, message.send.value.role);
    let outcome = message.outcome.map(|outcome| outcome.value);
    format!(
        "process {} to host {}, {role:?}, {outcome:?}",
        send.process, send.value.host
    )
}

fn check_safety(run: &Run) -> (History, Report) {
    let mut report = Report::default();
    let history = History::new(run, &mut report);
    safety::check_safety(&history, &mut report);
    (history, report)
}

fn check_run(run: &Run) -> (History, Report) {
    let (history, mut report) = check_safety(run);
    liveness::check_liveness(&history, &mut report);
    streams::check_streams(&history, &mut report);
    replicas::check_replica_calls(&history, &mut report);
    (history, report)
}

pub fn print_report(directory: &Path, is_safety_only: bool) -> anyhow::Result<()> {
    let run = Run::load(directory)?;
    let (history, report) = match is_safety_only {
        true => check_safety(&run),
        false => check_run(&run),
    };
    for (rule, classes) in &report.violations {
        for (class, (count, example)) in classes {
            println!("{rule}: {count} of [{class}], such as {example}");
        }
    }
    let (mut sent_count, mut dequeued_count, mut outcome_counts) =
        (0, 0, std::collections::HashMap::new());
    for record in run.records.iter().flatten() {
        match record.step {
            Step::Send(_) => sent_count += 1,
            Step::Dequeue(_) => dequeued_count += 1,
            Step::Stream(StreamStep::Finish { count }) => sent_count += count,
            Step::Stream(StreamStep::End { count }) => dequeued_count += count,
            Step::Outcome(outcome) => *outcome_counts.entry(outcome).or_insert(0) += 1,
            _ => {}
        }
    }
    let summary = serde_json::json!({
        "sent": sent_count,
        "dequeued": dequeued_count,
        "faults": run.events.iter().filter(|event| matches!(event, Event::Fault { .. })).count(),
        "replica_calls": history.replica_steps.len(),
        "processes": history.processes.len(),
        "superseded": history.peer_changes.iter().filter(|each| each.value == PeerChange::Superseded).count(),
        "outcomes": BTreeMap::from_iter(outcome_counts.iter().map(|(outcome, count)| (format!("{outcome:?}"), count))),
        "violations": report.count_violations(),
    });
    println!("{summary}");
    Ok(())
}

pub fn print_messages(directory: &Path, interval_ms: Range<u64>) -> anyhow::Result<()> {
    let history = History::new(&Run::load(directory)?, &mut Report::default());
    for exchange in history.list_exchanges() {
        let send = exchange.request.send;
        if interval_ms.contains(&((send.time_ns - history.origin_ns) / MILLISECOND)) {
            let description = history.describe_exchange(exchange);
            println!("to host {}: {description}", send.value.host);
        }
    }
    Ok(())
}

pub fn print_timeline(directory: &Path, interval_ms: Range<u64>) -> anyhow::Result<()> {
    const GROUP_NS: u64 = 200 * MILLISECOND;
    let run = Run::load(directory)?;
    let history = History::new(&run, &mut Report::default());
    // By text and multiple of `GROUP_NS`: the first time and the count.
    let mut groups: BTreeMap<(String, u64), (u64, u64)> = BTreeMap::new();
    let mut add_line = |time_ns: u64, text: String| {
        if interval_ms.contains(&(time_ns.saturating_sub(history.origin_ns) / MILLISECOND)) {
            groups
                .entry((text, time_ns / GROUP_NS))
                .or_insert((time_ns, 0))
                .1 += 1;
        }
    };
    for event in &run.events {
        if let Event::Fault {
            time_ns,
            description,
        } = event
        {
            add_line(*time_ns, format!("FAULT {description}"));
        }
    }
    for (index, (records, process)) in run.records.iter().zip(&history.processes).enumerate() {
        let name = format!(
            "process {index} (host {}, suffix {})",
            process.host, process.suffix
        );
        add_line(process.end_ns, format!("{name}: End"));
        for record in records {
            match record.step {
                Step::Start { .. } | Step::Ready => {
                    add_line(record.time_ns, format!("{name}: {:x?}", record.step))
                }
                Step::Peer {
                    change,
                    incarnation,
                } => add_line(
                    record.time_ns,
                    format!(
                        "{name}: {change:?}, peer {:?}",
                        history.owners.get(&incarnation)
                    ),
                ),
                _ => {}
            }
        }
    }
    for exchange in history
        .list_exchanges()
        .filter(|each| each.request.get_reason().is_some() && each.request.cancel_ns.is_none())
    {
        add_line(
            history.get_end_ns(&exchange.request),
            get_class(exchange, &exchange.request),
        );
    }
    let mut lines: Vec<_> = groups
        .into_iter()
        .map(|((text, _), (time_ns, count))| (time_ns, text, count))
        .collect();
    lines.sort();
    for (time_ns, text, count) in lines {
        println!("{:>9} {text} x{count}", history.format_time(time_ns));
    }
    Ok(())
}
