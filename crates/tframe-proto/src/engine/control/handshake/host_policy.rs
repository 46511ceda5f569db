//! What the driver needs in order to apply a change of the host's policy to existing flows.

use std::net::SocketAddr;

use super::table::Entry;
use crate::connection::{build_flow_tracker_close, build_outgoing_close, build_tracker_close};
use crate::engine::Engine;
use crate::engine::data::flow_table::Route;
use crate::path::{FlowKey, FlowSetup, Path, Stream};
use crate::{Action, FlowOrigin, Nanos, TrackerClose};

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

    /// Returns whether this engine has a flow with these addresses whose byte at `sequence` has been
    /// acknowledged.
    pub fn is_acknowledged(&self, local_port: u16, remote: SocketAddr, sequence: u32) -> bool {
        let Some(Route::Peer(index)) = self.data.flows.get(FlowKey::new(remote, local_port)) else {
            return false;
        };
        (self.data.subflows.get(index))
            .and_then(|subflow| subflow.session.get_path()?.get_flow())
            .is_some_and(|flow| flow.is_sequence_acknowledged(sequence))
    }

    /// Ends the entry that a flow has in the host's connection tracker if one of its packets has passed
    /// the IP layer. The entry would admit a connection with the same 4-tuple past a new firewall rule.
    pub(crate) fn end_flow_tracking(&mut self, path: &mut Path) {
        let is_initiator = path.is_initiator();
        if let Some(flow) = path.get_flow_mut().filter(|_| self.config.has_raw_sockets) {
            let local_ip = self.config.address.ip();
            let packets = build_flow_tracker_close(flow, is_initiator, local_ip);
            let header = flow.build_reset()[1].build_tcp_header();
            let sequences = (header.sequence, header.acknowledgment);
            let outgoing_packets =
                build_outgoing_close(flow.get_key(), sequences, !is_initiator, local_ip);
            self.control
                .actions
                .push_back(Action::EndTracking(TrackerClose {
                    packets,
                    outgoing_packets,
                    stream_sequence: None,
                    is_remote_translated: false,
                }));
        }
    }

    /// Like [`end_flow_tracking`](Self::end_flow_tracking), for the stream that a flow continues.
    pub(super) fn end_stream_tracking(&mut self, stream: &Stream, setup: &FlowSetup) {
        let received_bytes = stream.get_read_position() as u32;
        self.control
            .actions
            .push_back(Action::EndTracking(TrackerClose {
                packets: build_tracker_close(setup, self.config.address.ip()),
                outgoing_packets: build_outgoing_close(
                    stream.get_key(),
                    (setup.local_sequence, setup.remote_sequence),
                    false,
                    self.config.address.ip(),
                ),
                stream_sequence: Some(setup.remote_sequence.wrapping_sub(received_bytes)),
                is_remote_translated: stream.get_key().get_remote() != setup.key.get_remote(),
            }));
    }

    /// Reports that the driver may not send a probe to `address`. Messages that wait for it cause a dial.
    pub fn handle_withheld_probe(&mut self, now: Nanos, address: SocketAddr) {
        let notices = self.group.with_registry(|registry| {
            (registry.expects_claim_answer(address)).then(|| registry.abandon_claim_probe(address))
        });
        self.route_notices(now, notices.unwrap_or_default());
    }
}
