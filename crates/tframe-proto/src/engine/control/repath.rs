//! Sending the pings and dials of `Repath`, and answering the peers' pings.

use std::net::SocketAddr;

use super::claim_prober::ClaimTimer;
use super::pings::remove_scope;
use crate::connection::{FlowHealth, FlowPing, RepathStep};
use crate::engine::Engine;
use crate::engine::data::subflow::Subflow;
use crate::engine::group::{Command, FlowPingEvent, Handoff, Target};
use crate::event::SubflowId;
use crate::path::{Envelope, FlowKey, Path, PathLoss};
use crate::timeouts::{FLOW_PING_LIFETIME_NS, PROMPT_ANSWER_NS};
use crate::wire::claim::ClaimToken;
use crate::wire::packet::{Options, RST, Segment};
use crate::{Config, Nanos};

#[inline]
fn get_flow_health(subflow: &Subflow) -> Option<FlowHealth> {
    let path = subflow.session.get_path()?;
    // The silence of a new flow is left to its verification.
    let flow = (path.get_flow()).filter(|_| subflow.dialer.verification.is_none())?;
    Some(FlowHealth {
        is_unanswered: flow.is_unanswered(),
        acknowledged_position: flow.get_acknowledged_position(),
        is_initiator: path.is_initiator(),
        rtt_bound_ns: flow.get_rtt().get_upper_bound(),
        min_rtt_ns: flow.get_rtt().get_minimum(),
    })
}

fn get_ping_port(config: &Config, port_index: u8) -> Option<u16> {
    let mut ports = config.get_connection_ports().iter().copied();
    ports.nth_back(port_index.into())
}

impl Engine {
    /// Runs at each timer of a subflow.
    #[inline]
    pub(in crate::engine) fn handle_repath_timer(&mut self, now: Nanos, id: SubflowId) {
        let Some(subflow) = self.data.subflows.find(id) else {
            return;
        };
        let flow = subflow.session.get_path().and_then(Path::get_flow);
        let has_losses = flow.is_some_and(|flow| flow.get_random_losses().0 > 0);
        if let Some(health) = get_flow_health(subflow)
            && (health.is_unanswered || !subflow.dialer.repath.is_healthy())
        {
            self.advance_repath(now, id, health);
        }
        if has_losses {
            self.monitor_losses(now, id);
        }
    }

    #[cold]
    fn advance_repath(&mut self, now: Nanos, id: SubflowId, health: FlowHealth) -> Option<()> {
        let subflow = self.data.subflows.find(id)?;
        if subflow.dialer.repath.is_healthy() && subflow.session.was_flowing() {
            self.begin_outage(id);
        }
        let subflow = self.data.subflows.find(id)?;
        let mut step = (subflow.dialer.repath).poll_step(now, health)?;
        if let RepathStep::Ping(port_index) = &mut step
            && get_ping_port(&self.config, *port_index)
                == Some(subflow.session.get_path()?.get_key().local_port)
        {
            *port_index = subflow.dialer.repath.skip_port();
        }
        let can_replace = self.control.shutdown_deadline.is_none()
            && !subflow.session.is_peer_closing()
            && !self.group.lock_directory().delays.has_late_packets(now);
        let (address, is_starting) = (subflow.dialer.address, subflow.dialer.repath.is_starting());
        let address = address.filter(|address| can_replace && self.is_ip_allowed(address.ip()));
        if is_starting
            && !(self.group.lock_directory().flow_pings).admit_check(now, &mut self.random)
        {
            let repath = &mut self.data.subflows.find(id)?.dialer.repath;
            repath.postpone_ping(now, &mut self.random);
            return None;
        }
        let has_pinged = match (step, address) {
            (_, None) => None,
            (RepathStep::Ping(port_index), Some(address)) => {
                self.send_flow_ping(now, id, address, port_index)
            }
            (RepathStep::Replace, _) => return self.replace_flow(now, id),
        };
        let repath = &mut self.data.subflows.find(id)?.dialer.repath;
        match has_pinged {
            Some(true) => repath.record_ping(now, health),
            Some(false) => repath.postpone_ping(now, &mut self.random),
            None => repath.abandon_check(),
        }
        Some(())
    }

    fn replace_flow(&mut self, now: Nanos, id: SubflowId) -> Option<()> {
        let mut directory = self.group.lock_directory();
        // The peer has answered later pings, so no answer to these can cross their resets.
        while let Some(ping) = directory.flow_pings.take_ping(|ping| ping.subflow == id) {
            (self.control).reset_syn(&self.config, ping.key, ping.sequence);
        }
        drop(directory);
        self.data.subflows.find(id)?.dialer.repath.begin_dials(now);
        self.counters.flows_replaced += 1;
        self.handle_path_loss(now, id.index, PathLoss::Stalled);
        Some(())
    }

    /// See `Session::begin_outage`.
    pub(in crate::engine) fn begin_outage(&mut self, id: SubflowId) {
        let path_count = self.group.lock_directory().path_count.max(1);
        if let Some(subflow) = self.data.subflows.find(id) {
            (subflow.session)
                .begin_outage(self.bulk.link_state.get_send_capacity() / path_count as f64);
        }
    }

    /// Returns false at the endpoint's limit, and `None` if the check must end. A port that is in use counts as unanswered.
    fn send_flow_ping(
        &mut self,
        now: Nanos,
        id: SubflowId,
        address: SocketAddr,
        port_index: u8,
    ) -> Option<bool> {
        let token = (self.group).with_registry(|registry| registry.build_flow_ping(id))?;
        let mut directory = self.group.lock_directory();
        let is_same = |ping: &FlowPing| ping.subflow == id && ping.port_index == port_index;
        let expires_at = now + FLOW_PING_LIFETIME_NS;
        if directory.flow_pings.find_ping(is_same).is_none() {
            if !directory.flow_pings.has_ping_room(id) {
                return Some(false);
            }
            let key = get_ping_port(&self.config, port_index)
                .map(|port| FlowKey::new(remove_scope(address), port));
            let Some(key) = key.filter(|&key| directory.is_key_free(key)) else {
                return Some(true);
            };
            let sequence = self.control.secrets.draw_u64() as u32;
            directory.flow_pings.insert_ping(FlowPing {
                subflow: id,
                key,
                port_index,
                sequence,
                expires_at,
            });
            (self.control.claims).arm_timer(expires_at, ClaimTimer::FlowPing(sequence));
        }
        let ping = directory.flow_pings.find_ping(is_same)?;
        ping.expires_at = expires_at;
        let syn = Envelope::new_syn(ping.key, ping.sequence);
        (self.control).send_claim_packet(&self.config, syn, token.encode_probe());
        self.counters.flow_pings_sent += 1;
        Some(true)
    }

    pub(super) fn expire_flow_ping(&mut self, now: Nanos, sequence: u32) {
        let pings = &mut self.group.lock_directory().flow_pings;
        if let Some(ping) =
            pings.take_ping(|ping| ping.sequence == sequence && now >= ping.expires_at)
        {
            (self.control).reset_syn(&self.config, ping.key, sequence);
        } else if let Some(ping) = pings.find_ping(|ping| ping.sequence == sequence) {
            (self.control.claims).arm_timer(ping.expires_at, ClaimTimer::FlowPing(sequence));
        }
    }

    /// Handles a received ping with `token_id`.
    pub(super) fn handle_flow_ping(&mut self, now: Nanos, segment: &Segment<'_>, token_id: u32) {
        let (key, sequence) = (FlowKey::from_segment(segment), segment.header.sequence);
        if !self.is_ip_allowed(key.remote_ip)
            || !(self.group.lock_directory().flow_pings).begin_answer(now, key, sequence)
        {
            return;
        }
        match (self.group).with_registry(|registry| registry.find_pinged_subflow(token_id)) {
            Some(id) => {
                let event = FlowPingEvent::Received {
                    key,
                    sequence,
                    token_id,
                };
                self.route_command(
                    now,
                    Target::Subflow(id),
                    Command::RelayFlowPing(event.into()),
                );
            }
            None => self.answer_syn(key, sequence, Options::new()),
        }
    }

    /// Returns whether `segment` answers a flow ping.
    pub(super) fn handle_flow_ping_answer(&mut self, now: Nanos, segment: &Segment<'_>) -> bool {
        let sequence = segment.header.acknowledgment.wrapping_sub(1);
        let ping =
            (self.group.lock_directory().flow_pings).take_ping(|ping| ping.sequence == sequence);
        let Some(ping) = ping else { return false };
        let token = (self.group).with_registry(|registry| registry.build_flow_ping(ping.subflow));
        let event = if !segment.has_flag(RST) {
            (self.control).reset_syn(&self.config, ping.key, sequence);
            FlowPingEvent::Accepted
        } else if token.is_some_and(|token| token.is_proven_by(segment)) {
            FlowPingEvent::Answered((ping.port_index, ping.expires_at - FLOW_PING_LIFETIME_NS))
        } else {
            return true;
        };
        let command = Command::RelayFlowPing(event.into());
        self.route_command(now, Target::Subflow(ping.subflow), command);
        true
    }

    /// Makes `event` follow the flow's packets through the engine at which they arrive. A stall or a backlog
    /// of that engine then delays both, and does not look like a failed path.
    pub(in crate::engine) fn relay_flow_ping(
        &mut self,
        now: Nanos,
        id: SubflowId,
        event: Box<FlowPingEvent>,
    ) {
        let path = (self.data.subflows.find(id)).and_then(|subflow| subflow.session.get_path());
        let engine =
            (path.and_then(Path::get_flow)).map_or(self.index, |flow| flow.get_arrival_engine());
        let handoff = Handoff::FlowPing(id, event, now + PROMPT_ANSWER_NS);
        self.group.post_handoff(engine, handoff);
    }

    /// Returns a relayed `event` to the owner of `id` once the device has no backlog, or drops it at `deadline`.
    pub(in crate::engine) fn return_flow_ping(
        &mut self,
        now: Nanos,
        id: SubflowId,
        event: Box<FlowPingEvent>,
        deadline: Nanos,
    ) {
        if !self.data.has_input_backlog {
            self.route_command(now, Target::Subflow(id), Command::HandleFlowPing(event));
        } else if now < deadline {
            (self.group).post_handoff(self.index, Handoff::FlowPing(id, event, deadline));
        }
    }

    pub(in crate::engine) fn handle_flow_ping_event(
        &mut self,
        now: Nanos,
        id: SubflowId,
        event: FlowPingEvent,
    ) -> Option<()> {
        let subflow = self.data.subflows.activate(id)?;
        let health = get_flow_health(subflow);
        // The flow's packets may be waiting for the link or the device, which pings and their answers pass.
        let has_output_backlog = self.bulk.scheduler.short_resume_at > 0;
        match event {
            FlowPingEvent::Received { key, sequence, .. } if has_output_backlog => {
                self.answer_syn(key, sequence, Options::new())
            }
            FlowPingEvent::Answered(_) if has_output_backlog => {}
            FlowPingEvent::Received {
                key,
                sequence,
                token_id,
            } => {
                // Only the initiator replaces a flow, and it needs an unacknowledged record to notice the failure.
                if health.is_some_and(|health| health.is_initiator && !health.is_unanswered) {
                    subflow.session.request_echo(now);
                }
                let token = ClaimToken::new_flow_ping(token_id);
                self.answer_syn(key, sequence, token.encode_answer());
            }
            FlowPingEvent::Answered(ping) => {
                if (subflow.dialer.repath).handle_answer(now, ping, health?) {
                    subflow.session.probe_flow(now);
                }
            }
            FlowPingEvent::Accepted if !subflow.dialer.repath.is_dialing() => {
                subflow.dialer.repath.abandon_check()
            }
            FlowPingEvent::Accepted => {}
        }
        Some(())
    }
}
