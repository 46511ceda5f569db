//! How a simulated host's packets find an engine other than that of their hash.

use rustc_hash::FxHashMap;
use tframe_fabric::NicConfig;
use tframe_io::{RuleCache, RuleKey};
use tframe_proto::Nanos;

use crate::nic_rules::NicRules;

pub(super) enum Steering {
    Absent,
    /// A table in software, as the packet device has. It follows each flow's owner at once.
    Software(FxHashMap<RuleKey, usize>),
    /// The NIC's rules, as the DPDK device installs them.
    Nic {
        cache: Box<RuleCache>,
        rules: NicRules,
        /// When the next change is complete, unless there is no request.
        change_at: Nanos,
    },
}

impl Steering {
    pub fn new(is_in_software: bool, nic: &NicConfig) -> Self {
        if is_in_software {
            return Self::Software(FxHashMap::default());
        }
        NicRules::new(nic).map_or(Self::Absent, |rules| Self::Nic {
            cache: Box::default(),
            rules,
            change_at: Nanos::MAX,
        })
    }

    /// See [`tframe_io::Device::steer_flow`].
    pub fn set_owner(&mut self, flow: RuleKey, engine: Option<usize>) {
        match (self, engine) {
            (Self::Software(owners), Some(engine)) => _ = owners.insert(flow, engine),
            (Self::Software(owners), None) => _ = owners.remove(&flow),
            _ => {}
        }
    }

    /// See [`tframe_io::Device::request_rule`].
    pub fn request_rule(&mut self, now: Nanos, flow: RuleKey, engine: usize) {
        if let Self::Nic {
            cache,
            rules,
            change_at,
        } = self
        {
            cache.record_request(now, flow, engine);
            *change_at = (*change_at).min(now + rules.change_ns);
        }
    }

    /// Returns the engine that gets a packet which arrives at `now`, unless its hash decides.
    #[inline]
    pub fn find_engine(&mut self, now: Nanos, flow: RuleKey) -> Option<usize> {
        match self {
            Self::Absent => None,
            Self::Software(owners) => owners.get(&flow).copied(),
            Self::Nic {
                cache,
                rules,
                change_at,
            } => {
                while *change_at <= now {
                    *change_at = match cache.apply_next_change(*change_at, rules) {
                        Ok(false) => Nanos::MAX,
                        _ => *change_at + rules.change_ns,
                    };
                }
                rules.find_queue(flow)
            }
        }
    }
}
