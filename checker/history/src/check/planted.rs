//! Shows that each rule can fail, by altering the records of a run without faults.

use std::path::Path;

use super::check_run;
use super::history::{Disruption, Event, Exchange, History, Run};
use crate::record::{
    Delivery, Dequeue, MILLISECOND, Outcome, PeerChange, REPLY_BIT, Reason, Record, ReplicaStep,
    Role, Step, StreamStep, Submission,
};

const SECOND: u64 = 1000 * MILLISECOND;

/// A copy of the run, and a successful call in it to alter.
struct Subject {
    run: Run,
    call: Exchange,
}

impl Subject {
    fn find_record(&mut self, id: u64, is_match: fn(&Step) -> bool) -> &mut Record {
        let mut records = self.run.records.iter_mut().flatten();
        records
            .find(|record| record.id == id && is_match(&record.step))
            .expect("the call has this step")
    }

    fn find_outcome(&mut self) -> &mut Record {
        self.find_record(self.call.request.id, |step| {
            matches!(step, Step::Outcome(_))
        })
    }

    fn fail_call(&mut self, reason: Reason, delivery: Delivery) -> &mut Record {
        let record = self.find_outcome();
        record.step = Step::Outcome(Outcome::Failed(reason, delivery));
        record
    }

    fn find_dequeue(&mut self) -> &mut Record {
        self.find_record(self.call.request.id, |step| {
            matches!(step, Step::Dequeue(_))
        })
    }

    fn get_dequeue(&mut self) -> &mut Dequeue {
        let Step::Dequeue(dequeue) = &mut self.find_dequeue().step else {
            unreachable!()
        };
        dequeue
    }

    fn get_submission(&mut self) -> &mut Submission {
        let record = self.find_record(self.call.request.id, |step| matches!(step, Step::Send(_)));
        let Step::Send(submission) = &mut record.step else {
            unreachable!()
        };
        submission
    }

    /// Adds a step of the caller, `offset_ms` after its send.
    fn add_step(&mut self, offset_ms: i64, step: Step) {
        let (id, send) = (self.call.request.id, self.call.request.send);
        let time_ns = send
            .time_ns
            .saturating_add_signed(offset_ms * MILLISECOND as i64);
        self.run.records[send.process].push(Record { time_ns, id, step });
    }

    fn add_peer_change(&mut self, change: PeerChange) {
        self.add_step(
            -1000,
            Step::Peer {
                change,
                incarnation: 0,
            },
        );
    }

    /// Adds a successor of the caller that was ready a second before the call, and sent one message then.
    fn add_successor(&mut self, suffix: u8) {
        let (request, process) = (self.call.request, self.run.records.len());
        let (time_ns, id) = (request.send.time_ns - SECOND, (process as u64) << 32);
        let host = request.send.process as u8;
        self.run.events.push(Event::Start {
            time_ns,
            host,
            suffix,
            is_endpoint: false,
            is_attached: false,
            has_default_name: false,
        });
        self.run.events.push(Event::End {
            process,
            time_ns: time_ns + 9 * SECOND,
        });
        let create_record = |step| Record { time_ns, id, step };
        self.run.records.push(
            [Step::Ready, Step::Send(request.send.value)]
                .map(create_record)
                .into(),
        );
        let dequeue = request.dequeue.expect("the call was delivered");
        self.run.records[dequeue.process].push(create_record(Step::Dequeue(dequeue.value)));
    }

    /// Adds a stream of the caller, whose forward direction has `steps`.
    fn add_stream(&mut self, steps: &[StreamStep]) {
        let open = StreamStep::Open {
            host: self.call.request.send.value.host,
        };
        for &step in [open].iter().chain(steps) {
            self.add_step(0, Step::Stream(step));
        }
    }

    /// Adds a call through a `ReplicaSet`, which has the call as each of its attempts.
    fn add_replica_call(&mut self, attempt_count: usize, outcome: Outcome) {
        let (is_idempotent, id) = (false, self.call.request.id);
        self.add_step(0, Step::Replica(ReplicaStep::Start { is_idempotent }));
        for _ in 0..attempt_count {
            self.add_step(0, Step::Replica(ReplicaStep::Attempt { id }));
        }
        self.add_step(0, Step::Replica(ReplicaStep::End(outcome)));
    }

    /// Refuses the call, with a disruption of every host that begins `offset_ns` after its send.
    fn refuse_call(&mut self, offset_ns: i64) {
        self.get_submission().waits_for_capacity = false;
        self.fail_call(Reason::Backpressure, Delivery::No);
        let start = (self.call.request.send.time_ns).saturating_add_signed(offset_ns);
        self.run.events.push(Event::Disruption(Disruption {
            start,
            end: start + SECOND,
            hosts: u8::MAX,
            ends_sessions: false,
            is_partial: false,
        }));
    }

    fn delay_outcome(&mut self, delay_ns: u64) {
        self.find_outcome().time_ns += delay_ns;
        // The end of the run excuses a stall.
        for event in &mut self.run.events {
            if let Event::End { time_ns, .. } = event {
                *time_ns += delay_ns;
            }
        }
    }
}

type Alteration = fn(&mut Subject);

#[rustfmt::skip]
const ALTERATIONS: &[(&str, Alteration)] = &[
    ("duplicate", |subject| subject.add_step(0, Step::Dequeue(subject.call.request.dequeue.unwrap().value))),
    ("two_outcomes", |subject| subject.add_step(1, Step::Outcome(Outcome::Replied))),
    ("never_sent", |subject| subject.find_dequeue().id = u64::from(u32::MAX)),
    ("confirmed_not_delivered", |subject| subject.find_dequeue().step = Step::Store),
    ("wrong_count_of_tiny_messages", |subject| subject.find_dequeue().id = 0),
    ("corrupt", |subject| subject.get_dequeue().is_intact = false),
    ("wrong_length_or_role", |subject| subject.get_dequeue().length += 1),
    ("wrong_sender", |subject| subject.get_dequeue().incarnation = Some(1)),
    ("wrong_receiver", |subject| subject.get_submission().host ^= 1),
    ("wrong_receiver", |subject| subject.get_submission().suffix = Some(3)),
    ("confirmed_before_delivery", |subject| subject.get_dequeue().earliest_ns += 9 * SECOND),
    ("confirmed_before_stored", |subject| subject.add_step(9000, Step::Store)),
    ("delivery_no_but_delivered", |subject| _ = subject.fail_call(Reason::Unreachable, Delivery::No)),
    ("early_timeout", |subject| _ = subject.fail_call(Reason::Timeout, Delivery::Unknown)),
    ("expired_delivered", |subject| subject.fail_call(Reason::Timeout, Delivery::Unknown).time_ns -= 9 * SECOND),
    ("cancelled_without_cancellation", |subject| _ = subject.fail_call(Reason::Cancelled, Delivery::Yes)),
    ("false_cancellation_notice", |subject| subject.add_step(0, Step::CancellationNotice)),
    ("call_failed_but_reply_confirmed", |subject| _ = subject.fail_call(Reason::ReplyFailed, Delivery::Yes)),
    ("reply_after_deadline", |subject| {
        let id = subject.call.request.id | REPLY_BIT;
        subject.find_record(id, |step| matches!(step, Step::Send(_))).time_ns += 99 * SECOND;
    }),
    ("superseded_without_successor", |subject| subject.add_peer_change(PeerChange::Superseded)),
    ("send_after_supersession", |subject| subject.add_peer_change(PeerChange::Superseded)),
    ("dequeued_after_supersession", |subject| subject.add_peer_change(PeerChange::Superseded)),
    ("delivered_after_supersession", |subject| subject.add_peer_change(PeerChange::Superseded)),
    ("late_outcome_after_supersession", |subject| {
        subject.add_peer_change(PeerChange::Superseded);
        subject.delay_outcome(2 * SECOND);
    }),
    ("delivered_after_reattachment", |subject| subject.add_step(-1000, Step::Start { incarnation: 1 })),
    ("delivered_after_senders_exit", |subject| {
        let send = subject.call.request.send;
        subject.run.events.push(Event::Exit { process: send.process, time_ns: send.time_ns - SECOND });
    }),
    ("superseded_without_successor", |subject| {
        subject.add_successor(3);
        subject.add_step(0, Step::Peer { change: PeerChange::Superseded, incarnation: 0 });
        for event in &mut subject.run.events {
            if let Event::Start { has_default_name, .. } = event {
                *has_default_name = true;
            }
        }
    }),
    ("delivered_after_successor_was_ready", |subject| subject.add_successor(2)),
    ("delivered_after_successor_was_accepted", |subject| subject.add_successor(3)),
    ("late_outcome", |subject| subject.delay_outcome(99 * SECOND)),
    ("stalled_without_fault", |subject| subject.delay_outcome(2 * SECOND)),
    ("cancellation_ignored", |subject| subject.add_step(-1000, Step::Cancel)),
    ("dead_caller_unnoticed", |subject| {
        let (id, send) = (subject.call.request.id | REPLY_BIT, subject.call.request.send);
        subject.add_successor(2);
        subject.run.events.push(Event::End { process: send.process, time_ns: send.time_ns });
        subject.find_record(id, |step| matches!(step, Step::Send(_))).time_ns += 2 * SECOND;
    }),
    ("unjustified_failure", |subject| _ = subject.fail_call(Reason::PeerRestarted, Delivery::Unknown)),
    ("unjustified_failure", |subject| subject.refuse_call(1)),
    ("unjustified_failure", |subject| subject.refuse_call(-1)),
    ("unjustified_failure", |subject| subject.find_outcome().step = Step::Outcome(Outcome::Refused(Reason::Backpressure))),
    ("refusal_may_be_delivered", |subject| _ = subject.fail_call(Reason::Backpressure, Delivery::Unknown)),
    ("unknown_despite_drain", |subject| _ = subject.fail_call(Reason::PeerRestarted, Delivery::Unknown)),
    ("corrupt_stream", |subject| subject.add_stream(&[StreamStep::WrongMessage])),
    ("truncated_stream", |subject| subject.add_stream(&[StreamStep::Finish { count: 2 }, StreamStep::End { count: 1 }])),
    ("finished_stream_failed", |subject| subject.add_stream(&[StreamStep::Finished, StreamStep::ReceiveFailed])),
    ("unjustified_stream_failure", |subject| subject.add_stream(&[StreamStep::SendFailed])),
    ("stalled_stream", |subject| {
        subject.add_stream(&[]);
        subject.delay_outcome(99 * SECOND);
    }),
    ("unsafe_repetition", |subject| subject.add_replica_call(2, Outcome::Replied)),
    ("replica_tried_too_often", |subject| subject.add_replica_call(2, Outcome::Replied)),
    ("wrong_outcome_of_attempts", |subject| subject.add_replica_call(1, Outcome::Refused(Reason::Unreachable))),
    ("available_replica_not_tried", |subject| subject.add_replica_call(0, Outcome::Refused(Reason::Unreachable))),
    ("fallback_without_block", |subject| subject.add_peer_change(PeerChange::Fallback)),
];

pub fn plant_violations(directory: &Path) -> anyhow::Result<()> {
    let run = Run::load(directory)?;
    let (history, report) = check_run(&run);
    anyhow::ensure!(
        report.violations.is_empty(),
        "the run already has violations"
    );
    let is_suitable = |history: &History, Exchange { request, .. }: &Exchange| {
        let submission = request.send.value;
        let is_plain = submission.role == Role::Request
            && submission.suffix.is_some()
            && submission.read_delay_ms == 0;
        is_plain
            && request.is_successful()
            && request.cancel_ns.is_none()
            && request.send.time_ns > history.origin_ns + 3 * SECOND
    };
    let Some(&call) = history
        .list_exchanges()
        .find(|each| is_suitable(&history, each))
    else {
        anyhow::bail!("the run has no successful call after its first 3 s");
    };
    for (rule, alter) in ALTERATIONS {
        let mut subject = Subject {
            run: run.clone(),
            call,
        };
        alter(&mut subject);
        let counts = check_run(&subject.run).1.count_violations();
        anyhow::ensure!(
            counts.contains_key(rule),
            "expected {rule}, found {counts:?}"
        );
    }
    println!("{} planted violations were reported", ALTERATIONS.len());
    Ok(())
}
