//! What the driver needs in order to apply a change of the host's policy to existing flows.

use std::net::SocketAddr;

use super::table::Entry;
use crate::connection::build_flow_tracker_close;
use crate::engine::Engine;
use crate::path::Path;
use crate::{Action, FlowOrigin, Nanos};

impl Engine {
    /// Returns the local port, the remote address and the origin of each flow, and then of each
    /// handshake that may become one.
    pub fn list_flows(&mut self, now: Nanos) -> Vec<(u16, SocketAddr, FlowOrigin)> {
        self.handle_handoffs(now);
        let describe_path = |path: &Path, future_origin: Option<FlowOrigin>| {
            let origin = path.get_flow().map(|flow| flow.origin).or(future_origin)?;
            Some((
                path.get_key().local_port,
                path.get_key().get_remote(),
                origin,
            ))
        };
        let flows = (self.data.subflows.iter())
            .filter_map(|subflow| describe_path(subflow.session.get_path()?, None));
        let handshakes = self.control.handshakes.iter().filter_map(|(_, entry)| {
            let future_origin = match entry {
                Entry::Opening(opening) => opening.handshake.get_future_origin(),
                Entry::Closing(_) => None,
            };
            describe_path(entry.get_path(), future_origin)
        });
        flows.chain(handshakes).collect()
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
