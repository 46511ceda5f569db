//! Which long message each tag slot of a flow names.

use crate::wire::tag::{OffsetResolver, SLOT_COUNT};

#[derive(Default)]
pub enum Slot {
    #[default]
    Free,
    Bound {
        number: u64,
    },
    Draining(Box<DiscardedMessage>),
}

/// A discarded message whose missing segments are still acknowledged.
pub struct DiscardedMessage {
    /// Segments below this position may still carry its tag.
    pub until_position: u64,
    /// With these, a sealed flow authenticates the segments.
    pub number: u64,
    pub offsets: OffsetResolver,
}

#[derive(Default)]
pub struct SlotTable {
    slots: [Slot; SLOT_COUNT],
    last_index: usize,
}

impl SlotTable {
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> &mut Slot {
        &mut self.slots[index]
    }

    #[inline]
    pub fn is_free(&self, index: usize) -> bool {
        matches!(self.slots[index], Slot::Free)
    }

    pub fn is_unused(&self) -> bool {
        (0..SLOT_COUNT).all(|index| self.is_free(index))
    }

    /// Binds the next free slot, or returns 0. Rotating through the slots delays their reuse.
    pub fn bind_slot(&mut self, number: u64, received_position: u64) -> u8 {
        let is_free = |index: &usize| match &self.slots[*index] {
            Slot::Free => true,
            Slot::Bound { .. } => false,
            Slot::Draining(message) => message.until_position <= received_position,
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

    /// Unbinds a slot. With `discarded`, segments of its message are still missing.
    pub fn release_slot(&mut self, index: u8, discarded: Option<DiscardedMessage>) {
        if index != 0 {
            self.slots[usize::from(index)] =
                discarded.map_or(Slot::Free, |message| Slot::Draining(Box::new(message)));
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
        let discarded = DiscardedMessage {
            until_position: 1000,
            number: 7,
            offsets: OffsetResolver::default(),
        };
        table.release_slot(7, Some(discarded));
        assert_eq!(table.bind_slot(40, 999), 0);
        assert_eq!(table.bind_slot(40, 1000), 7);
    }
}
