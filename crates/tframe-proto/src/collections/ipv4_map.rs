//! A map for the lookups by IPv4 address that every packet needs.

use std::num::NonZeroU64;

use rustc_hash::FxHashMap;

/// An IPv4 address and up to two ports, in one register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ipv4Key(u64);

impl Ipv4Key {
    /// Packs the bits of a remote address with its ports. An unused port is 0.
    #[inline(always)]
    pub fn new(remote_ip: u32, remote_port: u16, local_port: u16) -> Self {
        Self(u64::from(remote_port) << 48 | u64::from(local_port) << 32 | u64::from(remote_ip))
    }

    /// Returns the keys of the source and of the destination of what appears to be an IPv4 packet without
    /// options, each as the remote end. Nothing else of `packet` is checked.
    #[inline(always)]
    pub fn read_packet(packet: &[u8]) -> Option<[Self; 2]> {
        let words = packet
            .first_chunk::<24>()
            .filter(|header| header[0] == 0x45)?
            .as_chunks()
            .0;
        let read_word = |index: usize| u32::from_be_bytes(words[index]);
        let pack = |ip: u32, ports: u32| Self(u64::from(ports) << 32 | u64::from(ip));
        Some([
            pack(read_word(3), read_word(5)),
            pack(read_word(4), read_word(5).rotate_left(16)),
        ])
    }

    #[inline(always)]
    pub(crate) fn without_local_port(self) -> Self {
        Self(self.0 & !(0xffff << 32))
    }
}

/// A hash map behind a direct-mapped cache. A hit reads one cache line, which can be prefetched
/// and which consecutive addresses share.
#[derive(Debug)]
pub struct Ipv4Map<V> {
    /// The length is 0 or a power of two.
    slots: Vec<Option<(NonZeroU64, V)>>,
    entries: FxHashMap<Ipv4Key, V>,
}

impl<V> Default for Ipv4Map<V> {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            entries: FxHashMap::default(),
        }
    }
}

impl<V: Copy> Ipv4Map<V> {
    #[inline(always)]
    fn get_index(&self, key: Ipv4Key) -> usize {
        key.0.wrapping_add((key.0 >> 48) * 0x9e37_79b1) as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline(always)]
    pub(crate) fn prefetch_slot(&self, key: Ipv4Key) {
        super::prefetch_element(&self.slots, self.get_index(key));
    }

    /// Returns the value of `key`.
    #[inline(always)]
    pub fn get(&self, key: Ipv4Key) -> Option<V> {
        match self.slots.get(self.get_index(key)) {
            Some(&Some((cached_key, value))) if cached_key.get() == key.0 => Some(value),
            _ => self.get_uncached(key),
        }
    }

    #[cold]
    #[inline(never)]
    fn get_uncached(&self, key: Ipv4Key) -> Option<V> {
        self.entries.get(&key).copied()
    }

    /// Sets the value of `key` and returns the previous one.
    pub fn insert(&mut self, key: Ipv4Key, value: V) -> Option<V> {
        if self.entries.len() >= self.slots.len() {
            self.slots = vec![None; (self.entries.len() + 1).next_power_of_two()];
            let entries = std::mem::take(&mut self.entries);
            entries
                .iter()
                .for_each(|(&key, &value)| self.fill_slot(key, value));
            self.entries = entries;
        }
        self.fill_slot(key, value);
        self.entries.insert(key, value)
    }

    fn fill_slot(&mut self, key: Ipv4Key, value: V) {
        let index = self.get_index(key);
        self.slots[index] = NonZeroU64::new(key.0).map(|key| (key, value));
    }

    /// Removes `key` and returns its value.
    pub fn remove(&mut self, key: Ipv4Key) -> Option<V> {
        let index = self.get_index(key);
        self.slots
            .get_mut(index)?
            .take_if(|slot| slot.0.get() == key.0);
        self.entries.remove(&key)
    }

    /// Removes all keys.
    pub fn clear(&mut self) {
        self.slots.fill(None);
        self.entries.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn agrees_with_a_hash_map(steps in proptest::collection::vec((0u8..100, 0u32..20, 0u16..2, 0u16..2), 0..500)) {
            let (mut map, mut expected) = (Ipv4Map::default(), FxHashMap::default());
            for (value, (operation, ip, remote_port, local_port)) in steps.into_iter().enumerate() {
                let key = Ipv4Key::new(ip, remote_port, local_port);
                assert_eq!(map.get(key), expected.get(&key).copied());
                match operation {
                    0 => { map.clear(); expected.clear(); }
                    1..40 => assert_eq!(map.remove(key), expected.remove(&key)),
                    _ => assert_eq!(map.insert(key, value), expected.insert(key, value)),
                }
            }
        }
    }
}
