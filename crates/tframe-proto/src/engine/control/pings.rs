//! Sending and answering the pings of `PingTable`.

use std::net::SocketAddr;

use super::ControlPlane;
use super::claim_prober::ClaimTimer;
use crate::engine::Engine;
use crate::path::{Envelope, FlowKey};
use crate::timeouts::PING_LIFETIME_NS;
use crate::wire::claim::ClaimToken;
use crate::wire::packet::{Options, RST, Segment};
use crate::{Config, Nanos};

impl ControlPlane {
    /// Frees the firewall entry of a ping or a claim probe, and the half-open socket of a kernel that accepted it.
    pub(super) fn reset_syn(&mut self, config: &Config, key: FlowKey, sequence: u32) {
        let reset = Envelope::new_reset(key, sequence.wrapping_add(1), None);
        self.send_claim_packet(config, reset, Options::new());
    }
}

impl Engine {
    /// Returns for how long after `since` the process at `address` has answered every ping promptly.
    pub(super) fn get_responsive_time(&self, address: SocketAddr, since: Nanos) -> Option<Nanos> {
        self.group
            .lock_directory()
            .pings
            .get_mut(remove_scope(address))?
            .get_responsive_time(since)
    }

    /// Returns `None` if this endpoint has no free dial port to ping from.
    pub(super) fn send_ping(
        &mut self,
        now: Nanos,
        address: SocketAddr,
        rtt_ns: Nanos,
    ) -> Option<()> {
        let (address, control) = (remove_scope(address), &mut self.control);
        let mut directory = self.group.lock_directory();
        if directory.pings.get_mut(address).is_none() {
            let key = directory.find_probe_key(address, &self.config.dial_ports)?;
            directory
                .pings
                .insert(now, key, control.secrets.draw_u64() as u32);
            control
                .claims
                .arm_timer(now + PING_LIFETIME_NS, ClaimTimer::Ping(address));
        }
        let other_key = directory.find_probe_key(address, &self.config.dial_ports);
        let ping = directory.pings.get_mut(address)?;
        if ping.record_transmission(now, rtt_ns) {
            control.reset_syn(&self.config, ping.key, ping.sequence);
            // The peer or a firewall may still have an old flow on this 4-tuple.
            ping.key = other_key.unwrap_or(ping.key);
        }
        let options = ClaimToken::new_ping(ping.get_timestamp()).encode_probe();
        control.send_claim_packet(
            &self.config,
            Envelope::new_syn(ping.key, ping.sequence),
            options,
        );
        Some(())
    }

    pub(super) fn expire_ping(&mut self, now: Nanos, address: SocketAddr) {
        let pings = &mut self.group.lock_directory().pings;
        let Some(ping) = pings.get_mut(address).copied() else {
            return;
        };
        if now < ping.get_expiry() {
            return self
                .control
                .claims
                .arm_timer(ping.get_expiry(), ClaimTimer::Ping(address));
        }
        pings.remove(&ping);
        if ping.is_unanswered() {
            self.control
                .reset_syn(&self.config, ping.key, ping.sequence);
        }
    }

    /// Answers a ping with a RST, which deletes its firewall entry.
    pub(super) fn answer_syn(&mut self, key: FlowKey, sequence: u32, options: Options) {
        if self.is_ip_allowed(key.remote_ip)
            && self.control.can_queue_answer()
            && self.group.lock_directory().is_key_free(key)
        {
            let reset = Envelope::new_reset(key, 0, Some(sequence.wrapping_add(1)));
            self.control.send_claim_packet(&self.config, reset, options);
        }
    }

    /// Returns whether `segment` answers a ping.
    pub(super) fn handle_ping_answer(&mut self, now: Nanos, segment: &Segment<'_>) -> bool {
        let sequence = segment.header.acknowledgment.wrapping_sub(1);
        let echo = segment.get_timestamps().map(|(_, echo)| echo);
        let ping = self
            .group
            .lock_directory()
            .pings
            .handle_answer(now, sequence, echo);
        if let Some(ping) = ping.filter(|_| !segment.has_flag(RST)) {
            self.control
                .reset_syn(&self.config, ping.key, ping.sequence);
        }
        ping.is_some()
    }
}

pub(super) fn remove_scope(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port())
}
