//! Ends the flows that the host's IPsec policies or routing rules have come to cover, and those of
//! an address that has left the host.

use std::net::SocketAddr;

use rustc_hash::FxHashSet;
use tframe_proto::{Engine, FlowOrigin, Nanos};

use super::{ROUTES_KEY, Streams};
use crate::poller::signal;

/// No packet is read or sent later than this after a check of the bound address and the IPsec policies.
const CHECK_INTERVAL_NS: Nanos = 1_000_000;
/// Ending flows scans all of them, so diverted ones are ended in batches.
const DIVERTED_BATCH_LENGTH: usize = 256;

/// The versions of the host's policy that the engine's flows were checked against.
#[derive(Default)]
pub(super) struct PolicyChecks {
    ipsec_generation: u64,
    address_removal_count: u64,
    next_check_at: Nanos,
    route_generation: u64,
    /// The flows whose routes are still to be compared.
    unchecked_flows: Vec<(u16, SocketAddr, FlowOrigin)>,
    diverted_flows: FxHashSet<(u16, SocketAddr)>,
}

impl Streams {
    /// Checks the bound address and the IPsec policies, unless that was done within `CHECK_INTERVAL_NS`.
    #[inline]
    pub(in crate::poller) fn refresh_policy(&mut self, now: Nanos, engine: &mut Engine) {
        if now >= self.policy.next_check_at {
            self.policy.next_check_at = now + CHECK_INTERVAL_NS;
            self.enforce_address(now, engine);
            self.enforce_ipsec(now, engine);
        }
    }

    /// Ends all flows if the bound address has left the host. If it is back, the kernel opens new ones.
    #[inline(never)]
    fn enforce_address(&mut self, now: Nanos, engine: &mut Engine) {
        let count = self.ports.read_address_removals();
        if std::mem::replace(&mut self.policy.address_removal_count, count) != count {
            engine.revoke_flows(now, |_, _| true);
        }
    }

    /// Ends the flows that a new IPsec policy covers.
    #[inline(never)]
    pub(super) fn enforce_ipsec(&mut self, now: Nanos, engine: &mut Engine) {
        let Some(policies) = self.ports.get_ipsec_policies() else {
            return;
        };
        let generation = policies.read_changes();
        if std::mem::replace(&mut self.policy.ipsec_generation, generation) == generation {
            return;
        }
        // A policy may cover the address before the translation, or after it in a handshake.
        let mut translated_flows = FxHashSet::default();
        if policies.has_any_policy() {
            engine.revoke_takeovers(now);
            let flows = engine.list_flows(now).into_iter();
            translated_flows.extend(
                flows
                    .filter(|(.., origin)| origin.is_translated)
                    .map(|(local_port, remote, _)| (local_port, remote)),
            );
        }
        engine.revoke_flows(now, |local_port, remote| {
            translated_flows.contains(&(local_port, remote))
                || self.ports.has_ipsec_policy(local_port, remote)
        });
        // Only one engine reads each notification.
        for queue in self.transfer_queues.iter() {
            queue.signal.raise(signal::STREAM);
        }
    }

    /// Compares the routes of one flow, and stays in the ready queue until all have been compared with
    /// the current rules.
    pub(super) fn enforce_routes(&mut self, now: Nanos, engine: &mut Engine) {
        let (Some(routes), checks) = (self.ports.get_policy_routes(), &mut self.policy) else {
            return;
        };
        let generation = routes.get_generation();
        if checks.unchecked_flows.is_empty() && checks.route_generation != generation {
            checks.route_generation = generation;
            engine.revoke_takeovers(now);
            checks.unchecked_flows = engine.list_flows(now);
        }
        if let Some((local_port, remote, origin)) = checks.unchecked_flows.pop()
            && routes.may_divert_flow(local_port, remote, origin)
        {
            checks.diverted_flows.insert((local_port, remote));
        }
        let is_finished = checks.unchecked_flows.is_empty();
        if checks.diverted_flows.len()
            >= if is_finished {
                1
            } else {
                DIVERTED_BATCH_LENGTH
            }
        {
            let flows = std::mem::take(&mut checks.diverted_flows);
            engine.revoke_flows(now, |local_port, remote| {
                flows.contains(&(local_port, remote))
            });
        }
        if !is_finished || checks.route_generation != generation {
            self.ready.push_back(ROUTES_KEY);
        }
    }
}
