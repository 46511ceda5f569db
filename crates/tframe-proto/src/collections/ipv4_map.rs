//! A map for the lookups by IPv4 address that every packet needs.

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

/// At most one slot in this many is used, so that few keys are not in their first slot.
const SLOTS_PER_ENTRY: usize = 4;

/// A hash map with linear probing. Most lookups read one cache line, which can be prefetched.
#[derive(Debug)]
pub struct Ipv4Map<V> {
    /// The length is 0 or a power of two.
    slots: Vec<Option<(Ipv4Key, V)>>,
    /// Reduces a hash to an index.
    shift: u32,
    entry_count: usize,
}

impl<V> Default for Ipv4Map<V> {
    fn default() -> Self {
        Self {
            slots: Vec::new(),
            shift: 0,
            entry_count: 0,
        }
    }
}

impl<V: Copy> Ipv4Map<V> {
    /// Fibonacci hashing, because the hosts of different racks often share the low bits of their addresses.
    #[inline(always)]
    fn get_first_index(&self, key: Ipv4Key) -> usize {
        (key.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift) as usize
    }

    #[inline(always)]
    fn get_next_index(&self, index: usize) -> usize {
        (index + 1) & (self.slots.len() - 1)
    }

    /// Returns the index of `key` and its value, or the index of the free slot at which the search ends.
    #[inline(always)]
    fn find_slot(&self, key: Ipv4Key) -> (usize, Option<V>) {
        let mut index = self.get_first_index(key);
        while let Some(&Some((other, value))) = self.slots.get(index) {
            if other == key {
                return (index, Some(value));
            }
            index = self.get_next_index(index);
        }
        (index, None)
    }

    #[inline(always)]
    pub(crate) fn prefetch_slot(&self, key: Ipv4Key) {
        super::prefetch_element(&self.slots, self.get_first_index(key));
    }

    /// Returns the value of `key`.
    #[inline(always)]
    pub fn get(&self, key: Ipv4Key) -> Option<V> {
        self.find_slot(key).1
    }

    /// Sets the value of `key` and returns the previous one.
    pub fn insert(&mut self, key: Ipv4Key, value: V) -> Option<V> {
        if SLOTS_PER_ENTRY * self.entry_count >= self.slots.len() {
            let length = (2 * self.slots.len()).max(SLOTS_PER_ENTRY);
            self.shift = u64::BITS - length.ilog2();
            let entries = std::mem::replace(&mut self.slots, vec![None; length]);
            (entries.into_iter().flatten()).for_each(|entry| _ = self.fill_slot(entry));
        }
        let previous = self.fill_slot((key, value));
        self.entry_count += usize::from(previous.is_none());
        previous
    }

    fn fill_slot(&mut self, entry: (Ipv4Key, V)) -> Option<V> {
        let (index, previous) = self.find_slot(entry.0);
        self.slots[index] = Some(entry);
        previous
    }

    /// Removes `key` and returns its value.
    pub fn remove(&mut self, key: Ipv4Key) -> Option<V> {
        let (mut index, value) = self.find_slot(key);
        let value = value?;
        self.slots[index] = None;
        self.entry_count -= 1;
        // The search for each of the following entries may pass the emptied slot.
        loop {
            index = self.get_next_index(index);
            let Some(entry) = self.slots[index].take() else {
                return Some(value);
            };
            self.fill_slot(entry);
        }
    }

    /// Removes all keys.
    pub fn clear(&mut self) {
        self.slots.fill(None);
        self.entry_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use rustc_hash::FxHashMap;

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
