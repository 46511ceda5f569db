//! Closing idle paths to keep the flow budget.

use crate::Nanos;
use crate::engine::Engine;
use crate::engine::group::Handoff;
use crate::timeouts::{CLOSING_TIMEOUT_NS, FLOW_BUDGET_CHECK_NS};

/// One eviction advances at most this many dial-back checks, so that later ones find a result.
const MAX_DIAL_BACK_CHECKS: usize = 8;

impl Engine {
    /// Returns the time of the last use and the index of each path that may be evicted. A keepalive is no use.
    fn list_evictable_paths(&mut self, now: Nanos) -> Vec<(Nanos, u32)> {
        let indices = self.data.subflows.list_indices();
        Vec::from_iter(indices.into_iter().filter_map(|index| {
            let subflow = self.data.subflows.get_mut(index)?;
            let (used_at, check) = (subflow.session.update_use_time()?, &subflow.dial_back);
            (subflow.is_idle(now) && (!check.is_named || check.get_result() == Some(true)))
                .then_some((used_at, index))
        }))
    }

    /// Checks whether the named initiators of the `count` least recently used paths can be dialled.
    fn check_named_paths(&mut self, now: Nanos, count: usize) {
        let mut paths = Vec::from_iter(self.data.subflows.iter().filter_map(|subflow| {
            let received_at = subflow.session.get_path()?.get_receive_time();
            let check = &subflow.dial_back;
            (check.is_named && check.get_result().is_none() && check.is_due(now))
                .then_some((received_at, subflow.id))
        }));
        paths.sort_unstable_by_key(|&(received_at, _)| received_at);
        for &(_, id) in paths.iter().take(count) {
            self.advance_dial_back(now, id);
        }
    }

    /// Returns the endpoint's paths and how many it may have. Those that protect a name do not count.
    fn get_path_usage(&self) -> (usize, usize) {
        let protected_count = self
            .group
            .with_registry(|registry| registry.get_protected_count());
        let path_count = self.group.lock_directory().path_count;
        (path_count, self.config.limits.flow_budget + protected_count)
    }

    /// Closes the least recently used idle path, and returns whether a new one may open. The peer answers
    /// the goodbye with RST, which frees a firewall entry sooner than FIN does.
    pub(crate) fn evict_path(&mut self, now: Nanos) -> bool {
        self.control.budget_check_at = self.control.budget_check_at.min(now + FLOW_BUDGET_CHECK_NS);
        self.check_named_paths(now, MAX_DIAL_BACK_CHECKS);
        if let Some((_, index)) = self.list_evictable_paths(now).into_iter().min() {
            self.close_idle_path(now, index);
            return true;
        }
        let (path_count, limit) = self.get_path_usage();
        path_count < limit
    }

    /// Closes the paths that exceeded the budget while none was idle.
    #[cold]
    pub(crate) fn evict_excess_paths(&mut self, now: Nanos) {
        let (path_count, limit) = self.get_path_usage();
        if path_count <= limit {
            self.control.budget_check_at = Nanos::MAX;
            return;
        }
        let mut directory = self.group.lock_directory();
        if now < directory.evicting_until {
            self.control.budget_check_at = directory.evicting_until;
            return;
        }
        directory.evicting_until = now + 2 * CLOSING_TIMEOUT_NS;
        drop(directory);
        self.control.budget_check_at = now + FLOW_BUDGET_CHECK_NS;
        self.check_named_paths(now, path_count - limit);
        let mut paths = self.list_evictable_paths(now);
        paths.sort_unstable();
        for &(_, index) in paths.iter().take(path_count - limit) {
            self.close_idle_path(now, index);
        }
        if paths.is_empty() {
            // The idle paths may be on an engine that has not seen the budget exceeded.
            let engine = self.random.usize(..self.group.get_engine_count());
            self.group.post_handoff(engine, Handoff::Evict);
        }
    }
}
