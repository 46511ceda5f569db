//! An engine's cache of which engine owns each flow. It has shards, so that a flow that closes or moves
//! does not send the lookups of all others to the directory's lock.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::path::FlowKey;

const SHARD_COUNT: usize = 256;

fn get_shard_index(key: FlowKey) -> usize {
    // A shard's map uses the lowest and the highest bits.
    (FxBuildHasher.hash_one(key) >> 16) as usize % SHARD_COUNT
}

/// The versions that the engines share. One increases when a cached owner in its shard may be wrong.
pub(super) struct FlowVersions([AtomicU64; SHARD_COUNT]);

impl Default for FlowVersions {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; _])
    }
}

impl FlowVersions {
    pub(super) fn invalidate_flow(&self, key: FlowKey) {
        self.0[get_shard_index(key)].fetch_add(1, Release);
    }
}

/// Each shard and its version. It is empty until the first lookup.
#[derive(Default)]
pub(super) struct FlowCache(Vec<(u64, FxHashMap<FlowKey, usize>)>);

impl FlowCache {
    pub(super) fn find_owner(
        &mut self,
        versions: &FlowVersions,
        key: FlowKey,
        find: impl FnOnce() -> Option<usize>,
    ) -> Option<usize> {
        self.0.resize_with(SHARD_COUNT, Default::default);
        let index = get_shard_index(key);
        let (version, (cached_version, owners)) =
            (versions.0[index].load(Acquire), &mut self.0[index]);
        if std::mem::replace(cached_version, version) != version {
            owners.clear();
        }
        let cached = owners.get(&key).copied();
        cached.or_else(|| find().inspect(|&owner| _ = owners.insert(key, owner)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moved_flow_is_looked_up_again_and_nearly_all_others_are_not() {
        let (mut cache, versions) = (FlowCache::default(), FlowVersions::default());
        let create_key =
            |index: u32| FlowKey::new(((0x0a00_0000 + index).to_be_bytes(), 7000).into(), 7000);
        let mut list_owners =
            |owner| {
                Vec::from_iter((0..1000).filter_map(|index| {
                    cache.find_owner(&versions, create_key(index), || Some(owner))
                }))
            };
        list_owners(0);
        versions.invalidate_flow(create_key(0));
        let owners = list_owners(1);
        assert_eq!(owners[0], 1);
        assert!(owners.iter().sum::<usize>() < 16);
    }
}
