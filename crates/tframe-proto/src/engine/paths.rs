//! Routing input to paths, and ending paths.

use super::{Engine, Route};
use crate::path::{Carrier, Path, PathLoss};
use crate::wire::frame::Frame;
use crate::{Action, Nanos, PathKind, SECOND};

impl Engine {
    /// Directs a path's input to `route` on this engine.
    pub(super) fn add_route(&mut self, path: &Path, route: Route) {
        match &path.carrier {
            Carrier::Flow(flow) => drop(self.flows.insert(flow.key, route)),
            Carrier::Stream(stream) => drop(self.streams.insert(stream.id, route)),
        }
    }

    pub(super) fn remove_route(&mut self, path: &Path) {
        match &path.carrier {
            Carrier::Flow(flow) => drop(self.flows.remove(&flow.key)),
            Carrier::Stream(stream) => drop(self.streams.remove(&stream.id)),
        }
    }

    /// Makes `engine` the owner of a path that is leaving this engine.
    pub(super) fn transfer_path(&mut self, path: &Path, engine: usize) {
        self.remove_route(path);
        match &path.carrier {
            Carrier::Flow(flow) => {
                self.group.lock_directory().flows.insert(flow.key, engine);
                self.group.invalidate_caches();
            }
            Carrier::Stream(stream) => self.actions.push_back(Action::Transfer {
                stream: stream.id,
                engine,
            }),
        }
    }

    /// Tells a device that can steer flows who owns this one.
    pub(super) fn steer_path(&mut self, path: &Path, engine: Option<usize>) {
        if let Some(flow) = path
            .get_flow()
            .filter(|_| self.group.get_engine_count() > 1)
        {
            self.actions.push_back(Action::Steer {
                remote: flow.key.get_remote(),
                local_port: flow.key.local_port,
                engine,
            });
        }
    }

    /// Drops a path, and resets it unless the peer already has or `loss` is an orderly close.
    pub(super) fn close_path(&mut self, mut path: Path, loss: PathLoss) {
        self.remove_route(&path);
        path.visit_records(&mut |id| self.records.release(*id));
        let is_bound = path.is_bound;
        if is_bound {
            self.steer_path(&path, None);
        }
        let mut directory = self.group.lock_directory();
        directory.path_count -= usize::from(path.is_initiator || is_bound);
        directory.fallback_count -= usize::from(is_bound && path.get_kind() == PathKind::Tcp);
        match &mut path.carrier {
            Carrier::Flow(flow) => {
                directory.flows.remove(&flow.key);
                if self.group.get_engine_count() > 1 {
                    self.group.invalidate_caches();
                }
                if !matches!(
                    loss,
                    PathLoss::ResetByPeer
                        | PathLoss::Forgotten
                        | PathLoss::Finished
                        | PathLoss::Refused
                ) {
                    self.final_packets.extend(flow.build_reset());
                }
            }
            Carrier::Stream(stream) if stream.is_loopback => {}
            Carrier::Stream(stream) => {
                if let Some(count) = directory
                    .streams
                    .remove(&stream.key)
                    .filter(|&count| count > 1)
                {
                    directory.streams.insert(stream.key, count - 1);
                }
                self.actions.push_back(Action::Close {
                    stream: stream.id,
                    reset: loss != PathLoss::Finished,
                });
            }
        }
    }

    /// Removes a subflow's path, and its grants from the schedule.
    pub(super) fn take_path(&mut self, index: u32) -> Option<Path> {
        let peer = self.subflows.mark_ready(index)?;
        if peer.session.get_reassembly().is_some() {
            self.grants.updates.push(index);
        }
        peer.session.take_path(&mut self.receive_budget)
    }

    /// Removes a peer's path and plans its replacement.
    pub(super) fn detach_path(&mut self, now: Nanos, index: u32, loss: PathLoss) -> Option<Path> {
        let path = self.take_path(index)?;
        self.end_connection(now, index, &path, loss);
        let peer = self.subflows.get_mut(index)?;
        self.counters.flows_stalled +=
            u64::from(matches!(loss, PathLoss::Stalled | PathLoss::TagsFailed));
        if let Some(reason) = peer
            .dialer
            .handle_path_lost(now, &path, loss, &mut self.random)
        {
            self.fail_all_messages(index, reason);
        }
        Some(path)
    }

    pub(super) fn handle_path_loss(&mut self, now: Nanos, index: u32, loss: PathLoss) {
        let Some(mut path) = self.detach_path(now, index, loss) else {
            return;
        };
        if let Some(flow) = path.get_flow_mut().filter(|_| loss == PathLoss::Finished) {
            self.final_packets.push_back(flow.build_fin_answer(false));
        }
        self.close_path(path, loss);
    }

    /// Closes the least recently used idle path, and returns whether a new one may open. A path that
    /// protects a name stays, and may take the endpoint over its budget. The peer answers the goodbye
    /// with RST, which frees a firewall entry sooner than FIN does.
    pub(super) fn evict_path(&mut self, now: Nanos) -> bool {
        let idle_peers = self
            .subflows
            .iter()
            .filter(|peer| peer.is_idle() && !peer.protects_name);
        let oldest = idle_peers
            .filter_map(|peer| Some((peer.session.get_path()?.received_at, peer.id.index)))
            .min();
        oldest
            .inspect(|&(_, index)| self.close_idle_path(now, index))
            .is_some()
            || {
                let protected_count = self
                    .group
                    .with_registry(|registry| registry.get_protected_count());
                self.group.lock_directory().path_count
                    < self.config.limits.flow_budget + protected_count
            }
    }

    fn close_idle_path(&mut self, now: Nanos, index: u32) {
        if let Some(path) = self.detach_path(now, index, PathLoss::Goodbye) {
            self.counters.paths_evicted += 1;
            self.begin_closing(now, path, Some(Frame::Goodbye));
        }
    }

    /// Replaces a peer's framed flow if the operator has forced kernel TCP.
    pub(super) fn enforce_tcp(&mut self, now: Nanos, index: u32) {
        if let Some(peer) = self.subflows.get_mut(index)
            && (peer.dialer.is_forced_tcp || self.is_forced_tcp)
            && peer
                .session
                .get_path()
                .is_some_and(|path| path.get_flow().is_some())
        {
            peer.dialer.request_path(now, SECOND);
            self.handle_path_loss(now, index, PathLoss::Replaced);
        }
    }
}
