//! The closed loop of one application thread: which call is next, and the check of its reply.

use std::collections::VecDeque;
use std::net::{SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Result, bail, ensure};
use tframe::{FailureReason, Nanos};

use super::SizeRange;
use super::trial::convert_to_ipv4;
use crate::report::Distribution;
use crate::workload::get_expected_content;

/// Payloads start at one of this many offsets of the pattern, which keeps short ones in the cache.
const FINGERPRINT_COUNT: u16 = 512;
/// One call in this many enters the round-trip histogram.
const SAMPLING_INTERVAL: u64 = 7;

/// One outstanding call of a peer.
struct Slot {
    peer: SocketAddrV4,
    /// Counts the slot's calls. It is part of the tag, so a second reply to a call is detected.
    sequence: u32,
    request: &'static [u8],
    start_time: Nanos,
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub peer: SocketAddrV4,
    pub payload: &'static [u8],
    pub fingerprint: u16,
    pub tag: u64,
}

#[derive(Default)]
pub(super) struct Totals {
    /// Calls completed in all.
    pub call_count: u64,
    /// Calls completed in the measured interval, and the bytes of their requests.
    pub measured_calls: u64,
    pub measured_bytes: u64,
    pub round_trips: Distribution,
    /// Measured time during which a polling thread had nothing to do.
    pub idle_ns: Nanos,
}

impl Totals {
    pub(super) fn merge(&mut self, other: &Self) {
        self.call_count += other.call_count;
        self.measured_calls += other.measured_calls;
        self.measured_bytes += other.measured_bytes;
        self.round_trips.merge(&other.round_trips);
        self.idle_ns += other.idle_ns;
    }
}

#[derive(Clone)]
pub(super) struct Plan {
    pub depth: u32,
    pub sizes: SizeRange,
    /// Limit on outstanding calls. Peers take turns if it is below peers × depth.
    pub max_outstanding: usize,
    /// The measured interval; no call starts after its end. With `None`, each slot calls once.
    pub interval: Option<Range<Nanos>>,
}

/// One core's channels for slots whose peer has moved between engines.
pub(super) struct SlotExchange {
    core: usize,
    senders: Vec<Sender<u32>>,
    receiver: Receiver<u32>,
}

impl SlotExchange {
    pub(super) fn create_group(core_count: usize) -> impl Iterator<Item = Self> {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..core_count).map(|_| mpsc::channel()).unzip();
        receivers
            .into_iter()
            .enumerate()
            .map(move |(core, receiver)| Self {
                core,
                senders: senders.clone(),
                receiver,
            })
    }
}

pub(super) struct CallLoop {
    exchange: SlotExchange,
    /// Whether the measured interval is over, or the plan has none.
    is_ending: bool,
    plan: Plan,
    /// The slots of all cores. Each is ready or outstanding on one of them.
    slots: Vec<Slot>,
    ready: VecDeque<u32>,
    outstanding_count: usize,
    outcome_time: Nanos,
    random: fastrand::Rng,
    pub totals: Totals,
}

impl CallLoop {
    /// `peers` holds the address of each peer and the core that starts to call it.
    pub(super) fn new(peers: &[(SocketAddr, usize)], plan: Plan, exchange: SlotExchange) -> Self {
        let create_slot = |&(peer, _): &(SocketAddr, usize)| Slot {
            peer: convert_to_ipv4(peer),
            sequence: 0,
            request: &[],
            start_time: 0,
        };
        let slots: Vec<_> = (0..plan.depth)
            .flat_map(|_| peers.iter().map(create_slot))
            .collect();
        Self {
            is_ending: plan.interval.is_none(),
            plan,
            ready: (0..slots.len() as u32)
                .filter(|&index| peers[index as usize % peers.len()].1 == exchange.core)
                .collect(),
            exchange,
            slots,
            outstanding_count: 0,
            outcome_time: tframe::read_clock(),
            random: fastrand::Rng::new(),
            totals: Totals::default(),
        }
    }

    /// Returns how many calls can be outstanding at once.
    pub(super) fn get_concurrency(&self) -> usize {
        self.ready.len().min(self.plan.max_outstanding)
    }

    #[inline(always)]
    pub(super) fn is_measuring(&self, now: Nanos) -> bool {
        self.plan
            .interval
            .as_ref()
            .is_some_and(|interval| interval.contains(&now))
    }

    /// Returns the time of the next outcome. With many calls outstanding, consecutive outcomes share
    /// a reading of the clock, as those of one poll do.
    #[inline]
    pub(super) fn read_outcome_time(&mut self) -> Nanos {
        if self.outstanding_count < 256 || self.totals.call_count.is_multiple_of(8) {
            self.outcome_time = tframe::read_clock();
        }
        self.outcome_time
    }

    pub(super) fn has_interval(&self) -> bool {
        self.plan.interval.is_some()
    }

    pub(super) fn is_finished(&self) -> bool {
        self.is_ending && self.outstanding_count == 0 && self.ready.is_empty()
    }

    /// Returns the next request, if one is due.
    #[inline(always)]
    pub(super) fn start_call(&mut self, now: Nanos) -> Option<Request> {
        if self
            .plan
            .interval
            .as_ref()
            .is_some_and(|interval| now >= interval.end)
        {
            self.ready.clear();
            self.is_ending = true;
        }
        if self.outstanding_count >= self.plan.max_outstanding {
            return None;
        }
        let index = self.ready.pop_front()?;
        self.outstanding_count += 1;
        let slot = &mut self.slots[index as usize];
        let SizeRange { min, max } = self.plan.sizes;
        let bits = self.random.u64(..);
        let length = min + (((bits >> 32) * u64::from(max - min + 1)) >> 32) as u32;
        let fingerprint = bits as u16 % FINGERPRINT_COUNT;
        slot.request = get_expected_content(fingerprint, length);
        slot.start_time = now;
        Some(Request {
            peer: slot.peer,
            payload: slot.request,
            fingerprint,
            tag: u64::from(slot.sequence) << 32 | u64::from(index),
        })
    }

    /// Passes each ready slot to the core that `get_owner` returns for its peer, and takes those
    /// that other cores have passed.
    pub(super) fn exchange_slots(
        &mut self,
        mut get_owner: impl FnMut(SocketAddr) -> Option<usize>,
    ) {
        let SlotExchange {
            core,
            senders,
            receiver,
        } = &self.exchange;
        if senders.len() > 1 && !self.is_ending {
            self.ready.retain(|&index| {
                get_owner(self.slots[index as usize].peer.into())
                    .is_none_or(|owner| owner == *core || senders[owner].send(index).is_err())
            });
            self.ready.extend(receiver.try_iter());
        }
    }

    /// Takes back a request that the transport refused for backpressure.
    pub(super) fn defer_call(&mut self, tag: u64) {
        self.outstanding_count -= 1;
        self.ready.push_back(tag as u32);
    }

    /// Checks the outcome of a call. Any failure or wrong reply ends the trial.
    #[inline(always)]
    pub(super) fn finish_call(
        &mut self,
        now: Nanos,
        tag: u64,
        outcome: Result<&[u8], FailureReason>,
    ) -> Result<()> {
        let is_measuring = self.is_measuring(now);
        let slot = &mut self.slots[tag as u32 as usize];
        let peer = &slot.peer;
        ensure!(
            u64::from(slot.sequence) == tag >> 32,
            "a call to {peer} had two outcomes"
        );
        match outcome {
            Ok(reply) => ensure!(
                reply == slot.request,
                "a reply from {peer} differs from its request"
            ),
            Err(reason) => bail!("a call to {peer} failed: {}", reason.as_str()),
        }
        slot.sequence = slot.sequence.wrapping_add(1);
        self.outstanding_count -= 1;
        self.totals.call_count += 1;
        if is_measuring {
            if self.totals.measured_calls.is_multiple_of(SAMPLING_INTERVAL) {
                self.totals.round_trips.record(now - slot.start_time);
            }
            self.totals.measured_calls += 1;
            self.totals.measured_bytes += slot.request.len() as u64;
        }
        if self.plan.interval.is_some() {
            self.ready.push_back(tag as u32);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_loop(max_outstanding: usize) -> CallLoop {
        let peers = ["10.0.0.1:1", "10.0.0.2:1"].map(|text| (text.parse().unwrap(), 0));
        let sizes = SizeRange {
            min: 200,
            max: 1000,
        };
        CallLoop::new(
            &peers,
            Plan {
                depth: 1,
                sizes,
                max_outstanding,
                interval: Some(10..20),
            },
            SlotExchange::create_group(1).next().unwrap(),
        )
    }

    #[test]
    fn corrupt_duplicate_and_failed_outcomes_are_errors() {
        let mut calls = create_loop(2);
        let Request { payload, tag, .. } = calls.start_call(0).unwrap();
        let mut corrupt = payload.to_vec();
        corrupt[199] ^= 1;
        assert!(calls.finish_call(1, tag, Ok(&corrupt)).is_err());
        assert!(calls.finish_call(1, tag, Ok(&payload[..199])).is_err());
        assert!(
            calls
                .finish_call(1, tag, Err(FailureReason::Timeout))
                .is_err()
        );
        calls.finish_call(1, tag, Ok(payload)).unwrap();
        assert!(calls.finish_call(1, tag, Ok(payload)).is_err());
    }

    #[test]
    fn peers_take_turns_and_only_the_interval_is_measured() {
        let mut calls = create_loop(1);
        let mut peers = Vec::new();
        for now in [4, 9, 14, 19] {
            let request = calls.start_call(now).unwrap();
            assert!(calls.start_call(now).is_none());
            calls
                .finish_call(now + 1, request.tag, Ok(request.payload))
                .unwrap();
            peers.push(request.peer.ip().to_string());
        }
        assert_eq!(peers, ["10.0.0.1", "10.0.0.2", "10.0.0.1", "10.0.0.2"]);
        assert!(calls.start_call(20).is_none() && calls.is_finished());
        assert_eq!(
            (calls.totals.call_count, calls.totals.measured_calls),
            (4, 2)
        );
    }
}
