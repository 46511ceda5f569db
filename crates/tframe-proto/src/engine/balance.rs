//! Moving peers between engines.
//!
//! A peer starts on the engine at which its packets arrive, unless that engine has far more peers
//! than the others. After that, an engine with more than its share of the work gives peers away.
//! A saturated engine takes none: it does less work only because its core is slower.

use super::data::subflow::Subflow;
use super::group::Handoff;
use super::scaling::{BusyTimes, Demand};
use super::work::{CHECK_INTERVAL_NS, PACKET_WORK};
use super::{Engine, Route};
use crate::collections::ExportedRecords;
use crate::event::SubflowId;
use crate::{MILLISECOND, Nanos, SECOND};

/// A measurement ends once the mean engine has done this much, which makes its noise about 1%.
const MIN_MEAN_WORK: u64 = 10_000 * PACKET_WORK;
/// An endpoint that takes longer than this to do that work is too idle to need balancing.
const MAX_MEASUREMENT_NS: Nanos = 2 * SECOND;
const MAX_MOVES_PER_CHECK: usize = 16;
/// An engine that had a backlog for half of a check interval counts as saturated for this long.
const SATURATION_NS: Nanos = 20 * MILLISECOND;

/// After an overload, all engines stay active for this long.
const ACTIVATION_NS: Nanos = 5 * SECOND;

/// Returns the engine at which a peer's packets arrive, if the peer can move.
fn get_arrival_engine(peer: &Subflow) -> Option<usize> {
    Some(peer.session.get_path()?.get_flow()?.get_arrival_engine())
        .filter(|_| !peer.dialer.is_dialing())
}

impl Engine {
    /// Sets the total time that the driver has spent neither sleeping nor polling in vain.
    #[inline]
    pub fn set_busy_time(&mut self, busy_ns: Nanos) {
        self.balancer.busy_ns = busy_ns;
    }

    /// Gives `engine` every peer that the balancer could move, whatever the load.
    pub fn move_all_peers(&mut self, engine: usize) {
        for index in self.data.subflows.list_indices() {
            let subflow = self.data.subflows.get(index);
            if subflow.and_then(get_arrival_engine).is_some() {
                self.move_peer(index, engine);
            }
        }
    }

    pub(crate) fn place_peer(&mut self, id: SubflowId) {
        let Some(arrival_engine) = self
            .data
            .subflows
            .find(id)
            .and_then(|peer| get_arrival_engine(peer))
        else {
            return;
        };
        let mut counts = self
            .group
            .with_registry(|registry| registry.get_subflow_counts().to_vec());
        counts[self.index] -= 1;
        counts.truncate(self.group.get_active_count());
        let limit = counts.iter().sum::<usize>() * 5 / (4 * counts.len());
        let sibling_counts = self.count_parallel_siblings(id);
        let best = (0..counts.len()).min_by_key(|&engine| {
            let is_preferred = engine == arrival_engine && counts[engine] <= limit;
            (sibling_counts[engine], !is_preferred, counts[engine])
        });
        self.move_peer(id.index, best.unwrap_or(0));
    }

    #[inline]
    pub(crate) fn balance_load(&mut self, now: Nanos) {
        if self.group.get_engine_count() > 1 {
            self.group.publish_work(self.balancer.total_work);
            self.balancer
                .record_poll(now, self.counters.packets_received);
            if now >= self.balancer.check_at {
                let is_saturated = self.balancer.backlog_time.finish_interval();
                if is_saturated {
                    self.group.set_saturated_until(now + SATURATION_NS);
                }
                let mean_work = self.compute_mean_work();
                if let Some(index) = self.balancer.find_peer_to_split(mean_work, is_saturated) {
                    self.group.activate_all_until(now + ACTIVATION_NS);
                    self.split_subflow(now, index);
                }
                self.balancer.check_at = now + CHECK_INTERVAL_NS;
                if self.config.min_engine_count < self.group.get_engine_count() {
                    self.scale_engines(now);
                }
                self.check_balance(now);
            }
        }
    }

    /// Returns the work per engine in the current measurement.
    fn compute_mean_work(&self) -> u64 {
        let work =
            self.group.iter_work().sum::<u64>() - self.balancer.initial_totals.iter().sum::<u64>();
        work / self.group.get_engine_count() as u64
    }

    fn scale_engines(&mut self, now: Nanos) {
        let engine_ns = self.balancer.busy_ns;
        let busy = BusyTimes {
            engine_ns,
            endpoint_ns: self.group.exchange_busy_time(engine_ns),
        };
        match self.balancer.load_monitor.measure_demand(now, busy) {
            Some(Demand::Overloaded) => self.group.activate_all_until(now + ACTIVATION_NS),
            Some(Demand::Engines(count)) => self
                .group
                .set_active_count(now, count.max(self.config.min_engine_count)),
            None => {}
        }
        let active_count = self.group.get_active_count();
        if self.index >= active_count {
            // Idle peers stay, since they wake the engine only for keepalives.
            let busy_peers = (0..)
                .zip(&mut self.balancer.peer_work)
                .filter_map(|(index, work)| (std::mem::take(work) > 0).then_some(index));
            for index in Vec::from_iter(busy_peers.take(MAX_MOVES_PER_CHECK)) {
                if self
                    .data
                    .subflows
                    .get(index)
                    .and_then(get_arrival_engine)
                    .is_some()
                {
                    self.move_peer(index, index as usize % active_count);
                }
            }
        }
    }

    fn check_balance(&mut self, now: Nanos) {
        let totals: Vec<u64> = self.group.iter_work().collect();
        self.balancer.initial_totals.resize(totals.len(), 0);
        let loads: Vec<u64> = totals
            .iter()
            .zip(&self.balancer.initial_totals)
            .map(|(total, initial)| total - initial)
            .collect();
        let active_count = self.group.get_active_count();
        let mean = loads.iter().sum::<u64>() / active_count as u64;
        let own_load = loads[self.index];
        let is_busiest = loads.iter().all(|&load| load <= own_load);
        // A gross imbalance stands out from the noise of a shorter measurement.
        let is_measured = mean >= MIN_MEAN_WORK
            || (is_busiest && mean >= MIN_MEAN_WORK / 10 && own_load > mean + mean / 2);
        if !is_measured && now < self.balancer.started_at + MAX_MEASUREMENT_NS {
            return;
        }
        if is_measured
            && own_load > mean + mean / 10
            && let Some(target) = (0..active_count)
                .filter(|&engine| loads[engine] < mean && !self.group.is_saturated(now, engine))
                .min_by_key(|&engine| loads[engine])
        {
            // Other engines may choose the same target, so only part of the difference moves.
            let difference = own_load - loads[target];
            let unmoved_work = self.give_away_peers(target, difference / 3, MAX_MOVES_PER_CHECK);
            // If the peers are too large for that, moving one still lowers the maximum.
            if is_busiest && unmoved_work > difference / 4 {
                self.give_away_peers(target, difference * 3 / 4, 1);
            }
        }
        self.balancer.initial_totals = totals;
        self.balancer.started_at = now;
        self.balancer.peer_work.fill(0);
    }

    /// Moves peers with at most `work` in total, and returns what is left of it. Peers whose packets
    /// arrive at the target go first, and those whose packets arrive here go last; busier peers go
    /// before idler ones.
    fn give_away_peers(&mut self, target: usize, mut work: u64, max_moves: usize) -> u64 {
        let mut candidates = Vec::new();
        for (index, &peer_work) in (0..)
            .zip(&self.balancer.peer_work)
            .filter(|&(_, &peer_work)| (work / 256..=work).contains(&peer_work))
        {
            if let Some(arrival_engine) = self
                .data
                .subflows
                .get_mut(index)
                .and_then(|peer| get_arrival_engine(peer))
            {
                candidates.push((
                    arrival_engine == target,
                    arrival_engine != self.index,
                    peer_work,
                    index,
                ));
            }
        }
        candidates.sort_unstable();
        let mut move_count = 0;
        while move_count < max_moves
            && let Some((_, _, peer_work, index)) = candidates.pop()
        {
            if let Some(remaining_work) = work.checked_sub(peer_work)
                && let Some(id) = self.data.subflows.get(index).map(|subflow| subflow.id)
                && self.count_parallel_siblings(id)[target] == 0
            {
                work = remaining_work;
                move_count += 1;
                self.move_peer(index, target);
            }
        }
        work
    }

    fn move_peer(&mut self, index: u32, engine: usize) {
        if engine == self.index || self.control.shutdown_deadline.is_some() {
            return;
        }
        let Some(mut peer) = self.detach_peer(index) else {
            return;
        };
        let records = self
            .data
            .records
            .export_records(|visit| peer.session.visit_records(visit));
        peer.session.prepare_move();
        peer.account_received(false, &mut self.delivery.receive_budget);
        self.group
            .with_registry(|registry| registry.set_engine(peer.id, engine));
        if let Some(path) = peer.session.get_path() {
            self.transfer_path(path, engine);
            self.control.steer_path(path, Some(engine));
        }
        self.counters.peers_moved += 1;
        self.bulk.grants.updates.push(index);
        self.group
            .post_handoff(engine, Handoff::Peer(peer, Box::new(records)));
        self.flush_handoffs();
    }

    pub(crate) fn adopt_peer(
        &mut self,
        now: Nanos,
        mut peer: Box<Subflow>,
        mut records: ExportedRecords,
    ) {
        let index = peer.id.index;
        self.adopt_proof(peer.id);
        peer.session
            .visit_records(|id| self.data.records.import_record(id, &mut records));
        peer.account_received(true, &mut self.delivery.receive_budget);

        if let Some(path) = peer.session.get_path() {
            self.data.add_route(path, Route::Peer(index));
        }
        if self.control.shutdown_deadline.is_some() {
            peer.session
                .push_control(crate::wire::frame::Frame::Closing);
        }
        self.bulk.grants.updates.push(index);
        // On a full link the peer may move again before it transmits, which is what arms its timer.
        self.data.timers.arm(index, peer.session.get_expiry_time());
        self.data.subflows.insert(peer);
        self.enforce_tcp(now, index);
    }
}
