//! Sending and answering the probes that verify address claims.

use crate::Nanos;
use crate::connection::{ClaimProbe, Notices, add_jitter};
use crate::engine::Engine;
use crate::engine::data::input::MAX_STRAY_RESETS;
use crate::event::SubflowId;
use crate::path::{Envelope, FlowKey};
use crate::timeouts::{
    CLAIM_PROBE_COUNT, CLAIM_PROBE_DELAY_NS, CLAIM_PROBE_INTERVAL_NS, CLAIM_PROBE_TIMEOUT_NS,
    CLAIM_REPROBE_DELAY_NS,
};
use crate::wire::claim::{ClaimToken, decode_probe};
use crate::wire::packet::{ACK, RST, Segment};

impl Engine {
    /// Schedules the probe for a new connection, if its peer claims an address. Call before `attach_binding`.
    pub(crate) fn schedule_claim_probe(&mut self, now: Nanos, id: SubflowId) {
        let address = (self.group).with_registry(|registry| registry.get_unverified_address(id));
        let Some(key) = address.and_then(|address| {
            (self.config.dial_ports.iter())
                .map(|&port| FlowKey::new(address, port))
                .find(|&key| self.is_key_free(key))
        }) else {
            return;
        };
        let sequence = self.control.secrets.draw_u64() as u32;
        if let Some(probe) =
            (self.group).with_registry(|registry| registry.begin_claim_probe(key, sequence))
        {
            let max_delay_ns = match self.data.subflows.find(id) {
                Some(subflow) if subflow.identity.is_some() => CLAIM_REPROBE_DELAY_NS,
                _ => CLAIM_PROBE_DELAY_NS,
            };
            let deadline = now + self.random.u64(..max_delay_ns);
            self.control.claims.arm_timer(deadline, probe, 0);
        }
    }

    fn is_key_free(&self, key: FlowKey) -> bool {
        let directory = self.group.lock_directory();
        !directory.flows.contains_key(&key) && !directory.streams.contains_key(&key)
    }

    /// Sends or abandons the probe with the earliest deadline.
    #[cold]
    pub(crate) fn handle_claim_timer(&mut self, now: Nanos) {
        let Some((probe, sent_count)) = self.control.claims.pop_timer() else {
            return;
        };
        let address = probe.key.get_remote();
        let can_send = sent_count < CLAIM_PROBE_COUNT && self.is_key_free(probe.key);
        let Some(notices) = self.group.with_registry(|registry| {
            (registry.find_claim_probe(address) == Some(probe)).then(|| match can_send {
                true => Notices::new(),
                false => registry.finish_claim_probe(address, false),
            })
        }) else {
            return;
        };
        if can_send {
            let syn = Envelope::new_syn(probe.key, probe.sequence);
            self.control
                .claims
                .push_packet(syn, probe.token.encode_probe());
            let delay_ns = match sent_count + 1 {
                CLAIM_PROBE_COUNT => CLAIM_PROBE_TIMEOUT_NS,
                _ => add_jitter(&mut self.random, CLAIM_PROBE_INTERVAL_NS),
            };
            self.control
                .claims
                .arm_timer(now + delay_ns, probe, sent_count + 1);
        } else {
            self.reset_claim_probe(probe);
            self.route_notices(now, notices);
        }
    }

    /// Frees the firewall entry of a probe, and the half-open socket of a kernel that accepted it.
    fn reset_claim_probe(&mut self, probe: ClaimProbe) {
        if self.is_key_free(probe.key) {
            let reset = Envelope::new_reset(probe.key, probe.sequence.wrapping_add(1), None);
            self.data.final_packets.push_back(reset);
        }
    }

    /// Handles a SYN or RST that belongs to no flow. Returns whether it is a probe or an answer.
    pub(crate) fn handle_claim_segment(&mut self, now: Nanos, segment: &Segment<'_>) -> bool {
        let key = FlowKey::from_segment(segment);
        if key.local_port != self.config.address.port() {
            return segment.has_flag(ACK) && self.handle_claim_answer(now, key, segment);
        }
        let Some(token_id) = decode_probe(segment) else {
            return false;
        };
        if self.is_ip_allowed(key.remote_ip)
            && self.control.claims.count_packets() < MAX_STRAY_RESETS
            && self.is_key_free(key)
            && let (true, token) = self.group.with_registry(|registry| {
                (
                    registry.begin_claim_answer(now, token_id),
                    registry.find_local_claim(token_id),
                )
            })
        {
            self.control.claims.push_packet(
                Envelope::new_reset(key, 0, Some(segment.header.sequence.wrapping_add(1))),
                token.map(ClaimToken::encode_answer).unwrap_or_default(),
            );
        }
        true
    }

    fn handle_claim_answer(&mut self, now: Nanos, key: FlowKey, segment: &Segment<'_>) -> bool {
        let (address, sequence) = (
            key.get_remote(),
            segment.header.acknowledgment.wrapping_sub(1),
        );
        let Some((probe, notices)) = self.group.with_registry(|registry| {
            let probe = (registry.find_claim_probe(address))
                .filter(|probe| (probe.key, probe.sequence) == (key, sequence))?;
            let is_proven = probe.token.is_proven_by(segment);
            Some((probe, registry.finish_claim_probe(address, is_proven)))
        }) else {
            return false;
        };
        if !segment.has_flag(RST) {
            self.reset_claim_probe(probe);
        }
        self.route_notices(now, notices);
        true
    }

    pub(crate) fn bind_claim(&mut self, now: Nanos, id: SubflowId) {
        let mut notices = Notices::new();
        (self.group).with_registry(|registry| registry.bind_claim(id, &mut notices));
        self.reroute_messages(now, id);
        self.route_notices(now, notices);
    }
}
