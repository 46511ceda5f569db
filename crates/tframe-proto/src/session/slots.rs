//! Which long message each tag slot of a flow names.

use crate::wire::tag::SLOT_COUNT;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Slot {
    #[default]
    Free,
    Bound {
        number: u64,
    },
    /// Its message was discarded. Segments below this position may still carry its tag.
    Draining {
        until_position: u64,
    },
}

#[derive(Default)]
pub struct SlotTable {
    slots: [Slot; SLOT_COUNT],
    last_index: usize,
}

impl SlotTable {
    #[inline]
    pub fn get(&self, index: usize) -> Slot {
        self.slots[index]
    }

    pub fn is_unused(&self) -> bool {
        self.slots.iter().all(|&slot| slot == Slot::Free)
    }

    /// Binds the next free slot, or returns 0. Rotating through the slots delays their reuse.
    pub fn bind_slot(&mut self, number: u64, received_position: u64) -> u8 {
        let is_free = |index: &usize| match self.slots[*index] {
            Slot::Free => true,
            Slot::Bound { .. } => false,
            Slot::Draining { until_position } => until_position <= received_position,
        };
        let Some(index) = (self.last_index + 1..SLOT_COUNT)
            .chain(1..=self.last_index)
            .find(is_free)
        else {
            return 0;
        };
        self.slots[index] = Slot::Bound { number };
        self.last_index = index;
        index as u8
    }

    /// Unbinds a slot whose missing segments, if it has any, lie below `until_position`.
    pub fn release_slot(&mut self, index: u8, until_position: Option<u64>) {
        if index != 0 {
            self.slots[usize::from(index)] = until_position.map_or(Slot::Free, |until_position| {
                Slot::Draining { until_position }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_discarded_slot_is_reused_only_after_its_segments_have_arrived() {
        let mut table = SlotTable::default();
        assert!((1..32).all(|number| u64::from(table.bind_slot(number, 0)) == number));
        table.release_slot(7, Some(1000));
        assert_eq!(table.bind_slot(40, 999), 0);
        assert_eq!(table.bind_slot(40, 1000), 7);
    }
}
