//! An engine's cache of which engine owns each subflow. A move invalidates only the entries of one shard.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use crate::event::SubflowId;

const SHARD_COUNT: usize = 256;

/// The versions that the engines share. One increases when a subflow of its shard has moved.
pub(super) struct OwnerVersions([AtomicU64; SHARD_COUNT]);

impl Default for OwnerVersions {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; _])
    }
}

impl OwnerVersions {
    #[inline(always)]
    fn get_shard(&self, id: SubflowId) -> &AtomicU64 {
        &self.0[id.index as usize % SHARD_COUNT]
    }

    pub(super) fn invalidate_owner(&self, id: SubflowId) {
        self.get_shard(id).fetch_add(1, Release);
    }
}

#[derive(Clone, Copy)]
struct Entry {
    version: u64,
    generation: u32,
    owner: u32,
}

/// Entries by subflow index.
#[derive(Default)]
pub(super) struct OwnerCache(Vec<Option<Entry>>);

impl OwnerCache {
    pub(super) fn clear(&mut self) {
        self.0.clear();
    }

    #[inline(always)]
    pub(super) fn find_owner(
        &mut self,
        versions: &OwnerVersions,
        id: SubflowId,
        find: impl FnOnce() -> Option<usize>,
    ) -> Option<usize> {
        let (index, version) = (id.index as usize, versions.get_shard(id).load(Acquire));
        if let Some(Some(entry)) = self.0.get(index)
            && (entry.version, entry.generation) == (version, id.generation)
        {
            return Some(entry.owner as usize);
        }
        std::hint::cold_path();
        let owner = find()?;
        self.0.resize(self.0.len().max(index + 1), None);
        self.0[index] = Some(Entry {
            version,
            generation: id.generation,
            owner: owner as u32,
        });
        Some(owner)
    }
}
