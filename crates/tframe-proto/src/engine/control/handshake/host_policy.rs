//! What the driver needs in order to apply a change of the host's policy to existing flows.

use std::net::SocketAddr;

use super::table::Entry;
use crate::connection::build_flow_tracker_close;
use crate::engine::Engine;
use crate::path::{Path, PathLoss};
use crate::{Action, FlowOrigin, Nanos};

impl Engine {
    /// Returns the local port, the remote address and the origin of each flow that a session uses.
    pub fn list_flows(&mut self, now: Nanos) -> Vec<(u16, SocketAddr, FlowOrigin)> {
        self.handle_handoffs(now);
        let subflows = self.data.subflows.iter();
        subflows
            .filter_map(|subflow| subflow.session.get_path()?.get_flow())
            .map(|flow| {
                (
                    flow.get_key().local_port,
                    flow.get_key().get_remote(),
                    flow.origin,
                )
            })
            .collect()
    }

    /// Ends the handshakes that may still become flows with the [`TcpParameters`](crate::TcpParameters)
    /// of an earlier policy. Their dials are repeated.
    pub fn revoke_takeovers(&mut self, now: Nanos) {
        let takeovers = self.control.handshakes.iter().filter(|(_, entry)| {
            matches!(entry, Entry::Opening(opening)
                if opening.handshake.can_frame() && !opening.handshake.is_connecting())
        });
        for index in Vec::from_iter(takeovers.map(|(index, _)| index)) {
            self.fail_handshake(now, index, PathLoss::Revoked.into());
        }
    }

    /// Ends the entry that a flow has in the host's connection tracker if one of its packets has passed
    /// the IP layer. The entry would admit a connection with the same 4-tuple past a new firewall rule.
    pub(crate) fn end_flow_tracking(&mut self, path: &mut Path) {
        let is_initiator = path.is_initiator();
        if let Some(flow) = path.get_flow_mut().filter(|_| self.config.has_raw_sockets) {
            let packets = build_flow_tracker_close(flow, is_initiator, self.config.address.ip());
            self.control.actions.push_back(Action::EndTracking(packets));
        }
    }
}
