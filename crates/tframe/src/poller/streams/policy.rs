//! Ends the flows that the host's IPsec policies or routing rules have come to cover, and suspends all
//! flows while their address is absent from the host.

use std::cell::Cell;
use std::net::SocketAddr;
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use tframe_io::Device;
use tframe_proto::{Engine, FlowOrigin, Nanos};

use super::{IPSEC_KEY, Streams};
use crate::driver::PacketVerdict;
use crate::poller::signal;
use crate::read_clock;

/// No packet is read or sent later than this after a check of the bound address and the IPsec policies,
/// or sent later than this after a check for changed routes.
const CHECK_INTERVAL_NS: Nanos = 1_000_000;
/// After so long without a transmission, the process may have been stopped, with the threads that follow
/// routes and rules.
const PAUSE_NS: Nanos = 20_000_000;
/// How long packets then wait for the thread that reads the rules.
const MAX_HOLD_NS: Nanos = 250_000_000;
/// Routes are compared in slices of this length, or of one flow.
const SLICE_NS: Nanos = 500_000;
/// A slice reserves this many times its duration, of which the rest is left for messages.
const SLICE_INTERVAL_RATIO: u64 = 4;

thread_local! {
    /// The end of the time that this thread's engines have reserved for slices. In the daemon they
    /// belong to different users, and each controls the cost of its own.
    static RESERVED_UNTIL: Cell<Nanos> = const { Cell::new(0) };
}

/// The versions of the host's policy that the engine's flows were checked against.
#[derive(Default)]
pub(super) struct PolicyChecks {
    ipsec_generation: u64,
    /// The flows that are still to be compared with the IPsec policies. Until then, all are suspended.
    unchecked_ipsec_flows: Vec<(u16, SocketAddr, FlowOrigin)>,
    is_address_absent: bool,
    next_check_at: Nanos,
    transmitted_at: Nanos,
    hold_deadline: Nanos,
    next_route_check_at: Nanos,
    /// The generation of the last comparison of all flows that has begun.
    route_generation: u64,
    /// The last generation that `unverified_flows` reflects.
    listed_generation: u64,
    /// The flows that a change may affect. Each is compared before its next packet.
    unverified_flows: FxHashMap<(u16, SocketAddr), FlowOrigin>,
    /// Those of them that the current transmission has found to be diverted.
    denied_flows: FxHashSet<(u16, SocketAddr)>,
    /// The CPU time of such comparisons since their last reservation, and the end of that.
    verification_ns: Nanos,
    next_verification_at: Nanos,
    /// The flows whose routes are still to be compared.
    unchecked_flows: Vec<(u16, SocketAddr, FlowOrigin)>,
    /// When `enforce_routes` is due.
    pub(super) slice_at: Option<Nanos>,
    last_slice_ns: Nanos,
}

/// Reserves the thread's time for `work_ns` of comparisons.
fn reserve_time(now: Nanos, work_ns: Nanos) -> Range<Nanos> {
    let start = RESERVED_UNTIL.get().max(now);
    RESERVED_UNTIL.set(start + SLICE_INTERVAL_RATIO * work_ns);
    start..RESERVED_UNTIL.get()
}

impl PolicyChecks {
    /// Returns the start of the engine's next slice.
    fn reserve_slice(&mut self, now: Nanos) -> Nanos {
        *(self.slice_at).get_or_insert_with(|| reserve_time(now, self.last_slice_ns).start)
    }

    /// Reserves time for `verification_ns`. Returns whether that of earlier verifications has not ended.
    fn reserve_verification(&mut self, now: Nanos) -> bool {
        if self.verification_ns >= SLICE_NS {
            let work_ns = std::mem::take(&mut self.verification_ns);
            self.next_verification_at = reserve_time(now, work_ns).end;
        }
        now < self.next_verification_at
    }
}

impl Streams {
    /// Checks the bound address and the IPsec policies, unless that was done within `CHECK_INTERVAL_NS`.
    /// Returns whether packets may pass.
    #[inline]
    pub(in crate::poller) fn refresh_policy(&mut self, now: Nanos, engine: &mut Engine) -> bool {
        if now >= self.policy.next_check_at {
            self.policy.next_check_at = now + CHECK_INTERVAL_NS;
            self.policy.is_address_absent = !self.ports.has_local_address();
            self.enforce_ipsec(now, engine);
        }
        !self.policy.is_address_absent && self.policy.unchecked_ipsec_flows.is_empty()
    }

    /// Precedes each transmission to `device`.
    #[inline]
    pub(in crate::poller) fn check_transmission(
        &mut self,
        now: Nanos,
        engine: &mut Engine,
        device: &mut dyn Device,
    ) -> PacketVerdict {
        if !self.refresh_policy(now, engine) {
            return PacketVerdict::Drop;
        }
        if now >= std::mem::replace(&mut self.policy.transmitted_at, now) + PAUSE_NS {
            device.refresh_routes();
            self.policy.hold_deadline = now + MAX_HOLD_NS;
        }
        if now >= self.policy.next_route_check_at && !self.list_unverified_flows(now, engine) {
            return PacketVerdict::Hold;
        }
        if self.policy.unverified_flows.is_empty() {
            PacketVerdict::Send
        } else {
            self.prepare_verification(now, engine)
        }
    }

    #[cold]
    fn prepare_verification(&mut self, now: Nanos, engine: &mut Engine) -> PacketVerdict {
        let checks = &mut self.policy;
        revoke_flows(now, engine, &checks.denied_flows);
        for flow in checks.denied_flows.drain() {
            checks.unverified_flows.remove(&flow);
        }
        if checks.reserve_verification(now) && self.delegated.is_some() {
            PacketVerdict::Hold
        } else {
            PacketVerdict::Verify
        }
    }

    /// See [`Platform::verify_packet`](crate::driver::Platform::verify_packet).
    #[cold]
    pub(in crate::poller) fn verify_packet(&mut self, headers: &[u8]) -> (bool, bool) {
        let (Some(routes), Some((local, remote))) = (
            self.ports.get_policy_routes(),
            tframe_io::parse_flow(headers),
        ) else {
            return (true, true);
        };
        let (checks, flow) = (&mut self.policy, (local.port(), remote));
        if let Some(&origin) = checks.unverified_flows.get(&flow)
            && !checks.denied_flows.contains(&flow)
        {
            let start_cpu_ns = read_cpu_time();
            match routes.may_divert_flow(local.port(), remote, origin) {
                Some(true) => _ = checks.denied_flows.insert(flow),
                Some(false) => _ = checks.unverified_flows.remove(&flow),
                None => {}
            }
            checks.verification_ns += read_cpu_time() - start_cpu_ns;
        }
        (
            !checks.denied_flows.contains(&flow),
            checks.verification_ns < SLICE_NS,
        )
    }

    /// Adds the flows that new routes or rules may affect to `unverified_flows`. Returns false if
    /// packets must wait for that.
    #[cold]
    fn list_unverified_flows(&mut self, now: Nanos, engine: &mut Engine) -> bool {
        let (Some(routes), checks) = (self.ports.get_policy_routes(), &mut self.policy) else {
            return true;
        };
        if (now < checks.hold_deadline && !routes.has_current_rules())
            || (checks.reserve_verification(now) && self.delegated.is_some())
        {
            return false;
        }
        checks.next_route_check_at = now + CHECK_INTERVAL_NS;
        // A sender that has kept running leaves the frequent kinds of changes to the background comparison.
        let was_silent = std::mem::take(&mut checks.hold_deadline) != 0;
        let generation = routes.read_generation();
        let previous_generation = std::mem::replace(&mut checks.listed_generation, generation);
        if generation == previous_generation {
            return true;
        }
        let subnets = routes.list_changed_subnets(previous_generation, was_silent);
        if subnets.as_ref().is_some_and(Vec::is_empty) {
            return true;
        }
        let start_cpu_ns = read_cpu_time();
        let is_affected = |address: SocketAddr| {
            (subnets.as_ref())
                .is_none_or(|subnets| subnets.iter().any(|each| each.contains(&address.ip())))
        };
        checks.unverified_flows = (engine.list_flows(now).into_iter())
            .map(|(local_port, remote, origin)| ((local_port, remote), origin))
            .filter(|(flow, origin)| {
                is_affected(flow.1)
                    || origin.socket_remote.is_some_and(is_affected)
                    || checks.unverified_flows.contains_key(flow)
            })
            .collect();
        checks.verification_ns += read_cpu_time() - start_cpu_ns;
        true
    }

    /// Ends the flows that a new IPsec policy covers.
    #[inline(never)]
    pub(super) fn enforce_ipsec(&mut self, now: Nanos, engine: &mut Engine) {
        let Some(policies) = self.ports.get_ipsec_policies() else {
            return;
        };
        let generation = policies.read_changes();
        let flows = &mut self.policy.unchecked_ipsec_flows;
        if flows.is_empty() && self.policy.ipsec_generation == generation {
            return;
        }
        // A policy may cover the address before the translation.
        let has_any_policy = policies.has_any_policy();
        let is_doubtful = |origin: &FlowOrigin| origin.is_translated && has_any_policy;
        if flows.is_empty() {
            let previous = std::mem::replace(&mut self.policy.ipsec_generation, generation);
            *flows = engine.list_flows(now);
            if let Some(subnets) = policies.list_changed_subnets(previous) {
                flows.retain(|(_, remote, origin)| {
                    is_doubtful(origin)
                        || subnets.iter().any(|subnet| subnet.contains(&remote.ip()))
                });
            }
            // Only one engine reads each notification.
            for queue in self.transfer_queues.iter() {
                queue.signal.raise(signal::STREAM);
            }
        }
        // An embedded engine delays no other user, and could pass an unchecked flow to another engine.
        let deadline = self.delegated.as_ref().map(|_| read_clock() + SLICE_NS);
        let mut covered_flows = FxHashSet::default();
        while let Some((local_port, remote, origin)) = flows.pop() {
            if is_doubtful(&origin) || self.ports.has_ipsec_policy(local_port, remote) {
                covered_flows.insert((local_port, remote));
            }
            if deadline.is_some_and(|deadline| read_clock() >= deadline) {
                break;
            }
        }
        revoke_flows(now, engine, &covered_flows);
        if !flows.is_empty() && !self.ready.contains(&IPSEC_KEY) {
            self.ready.push_back(IPSEC_KEY);
        } else if flows.is_empty() && self.policy.ipsec_generation != generation {
            self.enforce_ipsec(now, engine);
        }
    }

    /// Compares the routes of some flows with the current rules, if the engine's slice has begun.
    pub(super) fn enforce_routes(&mut self, now: Nanos, engine: &mut Engine) {
        let (Some(routes), checks) = (self.ports.get_policy_routes(), &mut self.policy) else {
            return;
        };
        let generation = routes.get_generation();
        let is_finished = |checks: &PolicyChecks| {
            checks.unchecked_flows.is_empty() && checks.route_generation == generation
        };
        if is_finished(checks) || now < checks.reserve_slice(now) {
            return;
        }
        // Unlike the clock, the CPU time excludes a pause of the process.
        let (deadline, start_cpu_ns) = (read_clock() + SLICE_NS, read_cpu_time());
        if checks.unchecked_flows.is_empty() {
            checks.route_generation = generation;
            checks.unchecked_flows = engine.list_flows(now);
        }
        let mut diverted_flows = FxHashSet::default();
        while let Some((local_port, remote, origin)) = checks.unchecked_flows.pop() {
            let is_diverted = routes.may_divert_flow(local_port, remote, origin);
            if is_diverted == Some(true) {
                diverted_flows.insert((local_port, remote));
                // A listed handshake may have become a flow with other addresses.
                if origin.is_translated {
                    checks.route_generation = 0;
                }
            }
            if is_diverted.is_some() {
                checks.unverified_flows.remove(&(local_port, remote));
                checks.denied_flows.remove(&(local_port, remote));
            }
            if read_clock() >= deadline {
                break;
            }
        }
        revoke_flows(now, engine, &diverted_flows);
        // Every flow has been compared with the latest change, so those that are left have ended.
        if is_finished(checks)
            && routes.has_current_rules()
            && routes.get_generation() == generation
        {
            checks.listed_generation = generation;
            (checks.unverified_flows, checks.denied_flows) = Default::default();
        }
        (checks.slice_at, checks.last_slice_ns) = (None, read_cpu_time() - start_cpu_ns);
        if !is_finished(checks) {
            checks.reserve_slice(read_clock());
        }
    }
}

fn revoke_flows(now: Nanos, engine: &mut Engine, flows: &FxHashSet<(u16, SocketAddr)>) {
    if !flows.is_empty() {
        engine.revoke_flows(now, |local_port, remote| {
            flows.contains(&(local_port, remote))
        });
    }
}

fn read_cpu_time() -> Nanos {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as Nanos * 1_000_000_000 + time.tv_nsec as Nanos
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn engines_of_one_thread_share_a_quarter_of_its_time() {
        let mut engines = [1000, 10, 1000].map(|last_slice_ns| PolicyChecks {
            last_slice_ns,
            ..PolicyChecks::default()
        });
        for _ in 0..2 {
            assert_eq!(
                engines.each_mut().map(|checks| checks.reserve_slice(7)),
                [7, 4007, 4047]
            );
        }
        engines[0].slice_at = None;
        assert_eq!(engines[0].reserve_slice(1007), 8047);
    }
}
