//! The flow rules of a modelled NIC, for the simulator and the rig.

use std::io;

use rustc_hash::FxHashMap;
use tframe_fabric::NicConfig;
use tframe_io::{RuleKey, RuleTable};
use tframe_proto::Nanos;

pub(crate) struct NicRules {
    queues: FxHashMap<RuleKey, usize>,
    capacity: usize,
    /// The duration of an insertion or a removal, which takes effect at its end.
    pub change_ns: Nanos,
}

impl NicRules {
    /// Returns `None` for a NIC without rules.
    pub fn new(config: &NicConfig) -> Option<Self> {
        (config.flow_rules > 0).then(|| Self {
            queues: FxHashMap::default(),
            capacity: config.flow_rules,
            change_ns: config.flow_rule_change_us * 1000,
        })
    }

    #[inline]
    pub fn find_queue(&self, flow: RuleKey) -> Option<usize> {
        self.queues.get(&flow).copied()
    }
}

impl RuleTable for NicRules {
    fn insert_rule(&mut self, flow: RuleKey, queue: usize) -> io::Result<()> {
        if self.queues.contains_key(&flow) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        if self.queues.len() == self.capacity {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.queues.insert(flow, queue);
        Ok(())
    }

    fn remove_rule(&mut self, flow: RuleKey) {
        self.queues.remove(&flow);
    }
}
