//! Which flows get one of a NIC's steering rules.
//!
//! A table may hold only 128 rules, and a change takes up to a millisecond. So a flow gets a rule only
//! on demand: engines request one for a sample of the packets that they forward, and the flow with
//! the most requests goes first. A missing or outdated rule costs only forwarding, which causes the
//! request that repairs it. A closed flow's rule therefore stays until it is evicted.
//! `journal/flow-rules.md` has the measurements.

use std::io;
use std::net::SocketAddr;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use tframe_proto::Nanos;

/// The most rules that are kept in a NIC that takes more.
const MAX_RULES: usize = 4096;
/// The most flows whose requests are counted at a time.
const MAX_REQUESTED_FLOWS: usize = 1024;
/// Requests are forgotten at this interval.
const REQUEST_WINDOW_NS: Nanos = 100_000_000;
/// A flow needs this many requests in one window to evict another's rule.
const MIN_EVICTING_REQUESTS: u32 = 4;
/// After the NIC has refused a rule, its table counts as full for this long. Other users may share it.
const REFUSAL_TIMEOUT_NS: Nanos = 60_000_000_000;

/// The source address and the destination port of a flow's incoming packets.
pub type RuleKey = (SocketAddr, u16);

/// A NIC's exact-match rules, which override its hash. The methods may block.
pub trait RuleTable: Send {
    /// Directs a flow that has no rule to a receive queue.
    fn insert_rule(&mut self, flow: RuleKey, queue: usize) -> io::Result<()>;

    /// Returns a flow that has a rule to the hash.
    fn remove_rule(&mut self, flow: RuleKey);
}

/// The requests for rules, and the rules that a [`RuleTable`] has.
#[derive(Default)]
pub struct RuleCache {
    /// The queue of each rule, the oldest first.
    rules: IndexMap<RuleKey, usize, FxBuildHasher>,
    /// The last requested queue, and the number of requests.
    requests: IndexMap<RuleKey, (usize, u32), FxBuildHasher>,
    window_end: Nanos,
    /// The number of rules at the last refusal, and until when that is the limit.
    refusal: (usize, Nanos),
}

impl RuleCache {
    /// Counts a request to direct `flow` to `queue`.
    pub fn record_request(&mut self, now: Nanos, flow: RuleKey, queue: usize) {
        if now >= self.window_end {
            self.window_end = now + REQUEST_WINDOW_NS;
            self.requests.clear();
        }
        if self.rules.get(&flow) == Some(&queue) {
            self.requests.swap_remove(&flow);
        } else if self.requests.len() < MAX_REQUESTED_FLOWS || self.requests.contains_key(&flow) {
            let request = self.requests.entry(flow).or_default();
            *request = (queue, request.1 + 1);
        }
    }

    /// Makes the most useful call of `table`, if one is useful, and returns whether it made one.
    pub fn apply_next_change(&mut self, now: Nanos, table: &mut dyn RuleTable) -> io::Result<bool> {
        let capacity = match self.refusal {
            (rule_count, expiry) if now < expiry => rule_count,
            _ => MAX_RULES,
        };
        let is_full = self.rules.len() >= capacity;
        let Some((&flow, &(queue, _))) = (self.requests.iter())
            .filter(|&(flow, &(_, count))| {
                !is_full || count >= MIN_EVICTING_REQUESTS || self.rules.contains_key(flow)
            })
            .max_by_key(|&(_, &(_, count))| count)
        else {
            return Ok(false);
        };
        // NICs refuse a second rule for a flow.
        let evicted_index = self.rules.get_index_of(&flow).or(is_full.then_some(0));
        if let Some(index) = evicted_index {
            let evicted_rule = self.rules.shift_remove_index(index);
            return Ok(evicted_rule
                .map(|(flow, _)| table.remove_rule(flow))
                .is_some());
        }
        (table.insert_rule(flow, queue))
            .inspect_err(|_| self.refusal = (self.rules.len(), now + REFUSAL_TIMEOUT_NS))?;
        self.requests.swap_remove(&flow);
        self.rules.insert(flow, queue);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Default)]
    struct TestTable {
        capacity: usize,
        /// By remote port.
        queues: BTreeMap<u16, usize>,
        call_count: usize,
    }

    impl RuleTable for TestTable {
        fn insert_rule(&mut self, flow: RuleKey, queue: usize) -> io::Result<()> {
            self.call_count += 1;
            if self.queues.len() >= self.capacity {
                return Err(io::ErrorKind::StorageFull.into());
            }
            assert_eq!(self.queues.insert(flow.0.port(), queue), None);
            Ok(())
        }

        fn remove_rule(&mut self, flow: RuleKey) {
            self.call_count += 1;
            assert!(self.queues.remove(&flow.0.port()).is_some());
        }
    }

    struct Fixture(RuleCache, TestTable);

    impl Fixture {
        fn new(capacity: usize) -> Self {
            let table = TestTable {
                capacity,
                ..TestTable::default()
            };
            Self(RuleCache::default(), table)
        }

        /// Records `(port, queue, count)` requests, and returns the rules after all changes.
        fn request_rules(
            &mut self,
            now: Nanos,
            requests: &[(u16, usize, u32)],
        ) -> Vec<(u16, usize)> {
            for &(port, queue, count) in requests {
                let flow = (SocketAddr::from(([192, 0, 2, 1], port)), 7000);
                (0..count).for_each(|_| self.0.record_request(now, flow, queue));
            }
            while self.0.apply_next_change(now, &mut self.1).unwrap_or(true) {}
            self.1.queues.clone().into_iter().collect()
        }
    }

    #[test]
    fn rule_follows_its_flow_and_late_requests_cost_nothing() {
        let mut fixture = Fixture::new(8);
        assert_eq!(fixture.request_rules(0, &[(1, 2, 1)]), [(1, 2)]);
        assert_eq!(fixture.request_rules(0, &[(1, 2, 5)]), [(1, 2)]);
        assert_eq!(fixture.1.call_count, 1);
        assert_eq!(fixture.request_rules(0, &[(1, 4, 1), (1, 3, 1)]), [(1, 3)]);
    }

    #[test]
    fn full_table_goes_to_the_busiest_flows_and_evicts_the_oldest_rule() {
        let mut fixture = Fixture::new(2);
        let rules = fixture.request_rules(0, &[(1, 0, 1), (2, 0, 3), (3, 0, 2)]);
        assert_eq!(rules, [(2, 0), (3, 0)]);
        // The first window's request has expired.
        assert_eq!(
            fixture.request_rules(REQUEST_WINDOW_NS, &[(1, 0, 3)]),
            rules
        );
        assert_eq!(
            fixture.request_rules(REQUEST_WINDOW_NS, &[(1, 0, 1)]),
            [(1, 0), (3, 0)]
        );
        assert_eq!(
            fixture.request_rules(REQUEST_WINDOW_NS, &[(3, 1, 1)]),
            [(1, 0), (3, 1)]
        );
    }

    #[test]
    fn refusing_table_is_asked_again_only_after_the_timeout() {
        let mut fixture = Fixture::new(0);
        assert_eq!(fixture.request_rules(0, &[(1, 0, 9)]), []);
        fixture.1.capacity = 1;
        assert_eq!(fixture.request_rules(REQUEST_WINDOW_NS, &[(1, 0, 9)]), []);
        assert_eq!(fixture.1.call_count, 1);
        assert_eq!(
            fixture.request_rules(REFUSAL_TIMEOUT_NS, &[(1, 0, 1)]),
            [(1, 0)]
        );
    }
}
