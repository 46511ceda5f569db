//! Turns episodes into starts, exits and pauses of processes, and into their operations.

use std::ops::Range;

use fastrand::Rng;
use rustc_hash::FxHashMap;
use tframe_proto::{LEASE_NS, Nanos};

use super::kind::FaultKind;
use super::plan::{EndpointPlan, Episode, FAULT_START, Plan, draw_choice};
use super::traffic::TrafficKind;
use super::workload::Operation;
use crate::sim::endpoint::Control;
use crate::sim::{MILLISECOND, SECOND};

/// A process is ready this long after its start, or sooner.
const START_DELAY_NS: Nanos = LEASE_NS + 10 * MILLISECOND;

struct Builder<'a> {
    endpoints: &'a mut [EndpointPlan],
    names: &'a mut FxHashMap<u64, Option<String>>,
    /// The name under which each host starts its next process.
    host_names: Vec<Option<String>>,
    /// When each host's latest process fault ends. An episode that starts earlier is skipped.
    free_times: Vec<Nanos>,
    /// Draws the incarnations.
    rng: Rng,
}

/// Fills in the controls and names of `plan`, and its recovery time.
pub(super) fn add_process_faults(plan: &mut Plan, rng: Rng) {
    let spare = plan.get_regular_count();
    let get_name = |host: usize| {
        let is_named = !plan.has_fault(FaultKind::DefaultNames)
            || host == 0
                && (plan.uses_spare()
                    || plan.traffic.is_some_and(TrafficKind::has_undialable_client));
        is_named.then(|| host.to_string())
    };
    let mut builder = Builder {
        host_names: (0..=spare).map(get_name).collect(),
        free_times: vec![0; spare + 1],
        endpoints: &mut plan.endpoints,
        names: &mut plan.names,
        rng,
    };
    for host in 0..spare {
        let time = builder.rng.u64(..20 * MILLISECOND);
        builder.start_process(host, time);
    }
    let mut spare_episode = None;
    for episode in &plan.episodes {
        if !episode.kind.uses_spare() {
            builder.add_episode(episode);
        } else if spare_episode.is_none() && builder.free_times[0] < episode.interval.start {
            builder.start_spare(episode, plan.heal_time);
            spare_episode = Some(episode);
        }
    }
    if let Some(episode) = spare_episode {
        builder.end_shared_name(episode, plan.heal_time);
    }
    let controls = plan
        .endpoints
        .iter()
        .flat_map(|endpoint| &endpoint.controls);
    plan.recovery_time = controls
        .map(|&(time, control)| match control {
            Control::Start(_) => time + START_DELAY_NS,
            _ => time,
        })
        .chain(plan.episodes.iter().map(|episode| episode.interval.end))
        .fold(FAULT_START, Nanos::max);
}

impl Builder<'_> {
    fn start_process(&mut self, host: usize, time: Nanos) {
        // The low digits identify the process in the log. The protocol must not depend on them.
        let incarnation = self.rng.u64(..1 << 40) * 1000 + self.names.len() as u64 + 1;
        self.names
            .insert(incarnation, self.host_names[host].clone());
        self.endpoints[host]
            .controls
            .push((time, Control::Start(incarnation)));
        self.endpoints[host].runs_at_end = true;
    }

    fn end_process(&mut self, host: usize, time: Nanos, exit: Control) {
        self.endpoints[host].controls.push((time, exit));
        self.endpoints[host].runs_at_end = false;
    }

    fn pause_process(&mut self, host: usize, Range { start, end }: Range<Nanos>) {
        self.endpoints[host]
            .controls
            .extend([(start, Control::Pause), (end, Control::Resume)]);
    }

    fn drain_process(&mut self, host: usize, Range { start, end }: Range<Nanos>, rng: &mut Rng) {
        let deadline = rng.u64(start..=end);
        self.endpoints[host]
            .operations
            .push((start, Operation::ShutDown { deadline }));
        self.end_process(host, end, Control::Kill);
    }

    /// Starts a process under a name that has not been used, or under a default name.
    fn start_replacement(&mut self, host: usize, time: Nanos) {
        if let Some(name) = &mut self.host_names[host] {
            *name = format!("{host}.{}", self.names.len() + 1);
        }
        self.start_process(host, time);
    }

    fn add_episode(&mut self, episode: &Episode) {
        let rng = &mut Rng::with_seed(episode.seed);
        let (host, Range { start, end }) = (episode.endpoint, episode.interval.clone());
        let regular_count = self.endpoints.len() - 1;
        let operations = &mut self.endpoints[host].operations;
        match episode.kind {
            FaultKind::SlowReader => {
                return operations.extend([
                    (start, Operation::SetReading(false)),
                    (end, Operation::SetReading(true)),
                ]);
            }
            FaultKind::ForcedTcp => {
                let peer = Some(rng.usize(..regular_count)).filter(|&peer| peer != host);
                let changes = [(start, true), (end, false)];
                return operations.extend(
                    changes.map(|(time, forced)| (time, Operation::ForceTcp { peer, forced })),
                );
            }
            _ if self.free_times[host] >= start => return,
            FaultKind::Restart => {
                self.end_process(host, start, draw_exit(rng));
                self.start_process(host, end);
            }
            FaultKind::Shutdown => {
                self.drain_process(host, start..end, rng);
                self.start_process(host, end);
            }
            FaultKind::Replacement => {
                match rng.bool() {
                    true => self.drain_process(host, start..end, rng),
                    false => self.end_process(host, start, draw_exit(rng)),
                }
                self.start_replacement(host, end);
            }
            FaultKind::Pause => self.pause_process(host, start..end),
            _ => return,
        }
        self.free_times[host] = end;
    }

    /// Starts the name of host 0 on the spare host.
    fn start_spare(&mut self, episode: &Episode, heal_time: Nanos) {
        let rng = &mut Rng::with_seed(episode.seed);
        let (spare, Range { start, end }) = (self.endpoints.len() - 1, episode.interval.clone());
        self.host_names[spare] = self.host_names[0].clone();
        self.start_process(spare, start);
        self.free_times[0] = end;
        match episode.kind {
            FaultKind::NameCollision if rng.bool() => self.end_process(spare, end, draw_exit(rng)),
            FaultKind::NameCollision => self.free_times[0] = start,
            FaultKind::Failover if rng.u8(..3) == 0 => {
                self.end_process(0, start, draw_exit(rng));
                match rng.bool() {
                    true => self.start_replacement(0, end),
                    false => self.free_times[0] = Nanos::MAX,
                }
            }
            FaultKind::Failover => {
                // The predecessor may stop before it is ready, so that no peer has heard of it.
                let is_early = start == FAULT_START && rng.bool();
                self.pause_process(0, if is_early { start / 2 } else { start }..end);
                // The successor may be absent when its predecessor resumes.
                let absence =
                    rng.u64(start.midpoint(end)..=end)..heal_time.min(end + rng.u64(..SECOND));
                match rng.u8(..4) {
                    0 => {}
                    1 => self.end_process(spare, absence.start, draw_exit(rng)),
                    _ => self.pause_process(spare, absence),
                }
            }
            _ => {
                self.pause_process(0, start..end);
                self.free_times[0] = heal_time;
            }
        }
    }

    /// If two processes still have one name at `time`, leaves the name to one of them or to a third.
    fn end_shared_name(&mut self, episode: &Episode, time: Nanos) {
        let rng = &mut Rng::with_seed(!episode.seed);
        let spare = self.endpoints.len() - 1;
        let both_run = self.endpoints[0].runs_at_end && self.endpoints[spare].runs_at_end;
        if !both_run || self.host_names[0] != self.host_names[spare] {
            return;
        }
        if episode.kind == FaultKind::Migration {
            self.end_process(0, time, Control::Kill);
            self.end_process(spare, time, Control::Kill);
            return self.start_process(0, time);
        }
        let host = draw_choice(rng, [0, spare]);
        self.end_process(host, time, draw_exit(rng));
        if rng.bool() {
            self.start_replacement(host, time);
        }
    }
}

fn draw_exit(rng: &mut Rng) -> Control {
    draw_choice(rng, [Control::Kill, Control::PowerOff])
}
