//! Finding out whether a peer's process runs and can be reached.
//!
//! Silence on a connection may mean a pause, an overloaded host or a partition, which all end by
//! themselves. It shows that the connection is broken only while the process answers pings promptly. A
//! ping is a claim probe without a claim, so an answered one leaves no firewall entry.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;

use crate::path::FlowKey;
use crate::timeouts::{
    HANDSHAKE_TIMEOUT_NS, PING_LIFETIME_NS, PING_RESET_INTERVAL_NS, PROMPT_ANSWER_NS,
};
use crate::{MILLISECOND, Nanos};

/// The pings to one address.
#[derive(Clone, Copy)]
pub struct Ping {
    pub key: FlowKey,
    pub sequence: u32,
    started_at: Nanos,
    sent_at: Nanos,
    /// Since when the 4-tuple may have a half-open firewall entry.
    unanswered_since: Option<Nanos>,
    max_delay_ns: Nanos,
    /// When the first and the last of the latest consecutive prompt answers arrived.
    prompt_answers: Option<(Nanos, Nanos)>,
    was_answered: bool,
    /// Whether the process has promptly answered a test connection that followed unanswered pings.
    is_filtered: bool,
}

impl Ping {
    /// Returns the TSval of the latest transmission, which its answer echoes.
    pub fn get_timestamp(&self) -> u32 {
        ((self.sent_at - self.started_at) / MILLISECOND) as u32
    }

    pub fn is_unanswered(&self) -> bool {
        self.unanswered_since.is_some()
    }

    pub fn get_expiry(&self) -> Nanos {
        self.sent_at + PING_LIFETIME_NS
    }

    /// Returns for how long after `since` the process has answered every ping promptly.
    pub fn get_responsive_time(&self, since: Nanos) -> Option<Nanos> {
        let (first, last) = self.prompt_answers?;
        last.checked_sub(first.max(since))
    }

    /// Records a transmission on a path with `rtt_ns`. Returns whether a RST must precede it, because the
    /// half-open entry may still translate the address to its former owner.
    pub fn record_transmission(&mut self, now: Nanos, rtt_ns: Nanos) -> bool {
        self.sent_at = self.sent_at.max(now);
        self.max_delay_ns = PROMPT_ANSWER_NS + 4 * rtt_ns;
        let unanswered_since = *self.unanswered_since.get_or_insert(now);
        if now > unanswered_since + self.max_delay_ns {
            self.prompt_answers = None;
        }
        let needs_reset = now >= unanswered_since + PING_RESET_INTERVAL_NS;
        if needs_reset {
            self.unanswered_since = Some(now);
        }
        needs_reset
    }
}

#[derive(Default)]
pub struct PingTable {
    pings: FxHashMap<SocketAddr, Ping>,
    /// By sequence number, because the host may translate the address.
    addresses: FxHashMap<u32, SocketAddr>,
    /// Until this time, some peer is known to answer late.
    late_answers_until: Nanos,
}

impl PingTable {
    pub fn get_mut(&mut self, address: SocketAddr) -> Option<&mut Ping> {
        self.pings.get_mut(&address)
    }

    pub fn has_key(&self, key: FlowKey) -> bool {
        self.pings
            .get(&key.get_remote())
            .is_some_and(|ping| ping.key == key)
    }

    pub fn insert(&mut self, now: Nanos, key: FlowKey, sequence: u32) {
        let ping = Ping {
            key,
            sequence,
            started_at: now,
            sent_at: now,
            unanswered_since: None,
            max_delay_ns: 0,
            prompt_answers: None,
            was_answered: false,
            is_filtered: false,
        };
        self.addresses.insert(sequence, key.get_remote());
        self.pings.insert(key.get_remote(), ping);
    }

    pub fn remove(&mut self, ping: &Ping) {
        self.pings.remove(&ping.key.get_remote());
        self.addresses.remove(&ping.sequence);
    }

    pub fn has_late_answers(&self, now: Nanos) -> bool {
        now < self.late_answers_until
    }

    /// Returns whether a ping to `address` without an answer suggests a slow peer rather than a filter.
    pub fn is_reliable(&self, now: Nanos, address: SocketAddr) -> bool {
        let is_filtered = (self.pings.get(&address)).is_some_and(|ping| ping.is_filtered);
        (self.has_late_answers(now) && !is_filtered) || self.was_answered(address)
    }

    pub fn record_filtered(&mut self, address: SocketAddr) {
        if let Some(ping) = self.get_mut(address) {
            ping.is_filtered = true;
        }
    }

    pub fn was_answered(&self, address: SocketAddr) -> bool {
        self.pings
            .get(&address)
            .is_some_and(|ping| ping.was_answered)
    }

    /// Handles a segment that acknowledges the SYN with `sequence`, and returns its ping if it has one.
    pub fn handle_answer(
        &mut self,
        now: Nanos,
        sequence: u32,
        echoed_timestamp: Option<u32>,
    ) -> Option<Ping> {
        let ping = self.pings.get_mut(self.addresses.get(&sequence)?)?;
        let sent_at = echoed_timestamp.map_or(ping.sent_at, |value| {
            ping.started_at + Nanos::from(value) * MILLISECOND
        });
        (ping.unanswered_since, ping.was_answered) = (None, true);
        if now <= sent_at + ping.max_delay_ns {
            ping.prompt_answers.get_or_insert((now, now)).1 = now;
        } else {
            ping.prompt_answers = None;
            self.late_answers_until = now + HANDSHAKE_TIMEOUT_NS;
        }
        Some(*ping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pings every 100 ms. Returns the responsive time in milliseconds after answers with `delays_ms`.
    fn get_responsive_ms(delays_ms: &[Option<u64>]) -> Option<u64> {
        let (mut table, address) = (PingTable::default(), ([192, 0, 2, 1], 7000).into());
        table.insert(0, FlowKey::new(address, 1), 7);
        for (index, delay_ms) in (0..).zip(delays_ms) {
            let (now, ping) = (index * 100 * MILLISECOND, table.get_mut(address)?);
            ping.record_transmission(now, 0);
            let timestamp = ping.get_timestamp();
            if let Some(delay_ms) = delay_ms {
                table.handle_answer(now + delay_ms * MILLISECOND, 7, Some(timestamp));
            }
        }
        Some(table.get_mut(address)?.get_responsive_time(0)? / MILLISECOND)
    }

    #[test]
    fn only_consecutive_prompt_answers_count() {
        assert_eq!(get_responsive_ms(&[Some(1), Some(1), Some(1)]), Some(200));
        assert_eq!(get_responsive_ms(&[Some(1), None, Some(1)]), Some(0));
        assert_eq!(get_responsive_ms(&[Some(1), Some(1), Some(50)]), None);
    }
}
