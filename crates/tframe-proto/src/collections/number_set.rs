//! A set of message numbers whose operations take logarithmic time, in whatever order a peer sends them.

use std::collections::BTreeMap;
use std::ops::Range;

use super::RangeSet;

/// Above this many ranges, an insertion at the front of an array costs more than one in a tree.
const MAX_ARRAY_RANGES: usize = 512;
/// Below this many, the ranges return to the array, which does not allocate.
const MIN_TREE_RANGES: usize = MAX_ARRAY_RANGES / 4;

/// The highest numbers are kept apart, so that a number which extends them costs one comparison and one store.
#[derive(Default)]
pub struct NumberSet {
    /// It starts at the end of `merged`.
    run: Range<u64>,
    /// That of `merged`. The run extends its last range, or its prefix.
    range_count: usize,
    merged: Option<Box<MergedSet>>,
}

impl NumberSet {
    #[inline(always)]
    pub fn get_number_count(&self) -> u64 {
        (self.merged.as_ref()).map_or(0, |set| set.number_count) + (self.run.end - self.run.start)
    }

    /// Returns the number after the highest one.
    #[inline(always)]
    pub fn get_end(&self) -> u64 {
        self.run.end
    }

    #[inline(always)]
    pub fn get_range_count(&self) -> usize {
        self.range_count
    }

    #[inline(always)]
    pub fn contains(&self, number: u64) -> bool {
        number < self.run.end
            && (number >= self.run.start
                || (self.merged.as_ref()).is_some_and(|set| set.contains(number)))
    }

    /// Returns whether the set has fewer than `max_ranges`, or inserting `numbers` would add none.
    #[inline(always)]
    pub fn has_room(&self, numbers: Range<u64>, max_ranges: usize) -> bool {
        self.range_count < max_ranges || numbers.start == 0 || {
            let neighbours = numbers.start - 1..numbers.end + 1;
            self.find_gap(neighbours.clone()) != Some(neighbours)
        }
    }

    /// Returns the first run of absent numbers in `numbers`.
    #[inline(never)]
    pub fn find_gap(&self, numbers: Range<u64>) -> Option<Range<u64>> {
        let merged = self
            .merged
            .as_ref()
            .filter(|_| numbers.start < self.run.start);
        let gap =
            merged.and_then(|set| set.find_gap(numbers.start..numbers.end.min(self.run.start)));
        gap.or(Some(numbers.start.max(self.run.end)..numbers.end).filter(|gap| !gap.is_empty()))
    }

    #[inline(always)]
    pub fn insert(&mut self, numbers: Range<u64>) {
        if (self.run.start..=self.run.end).contains(&numbers.start) {
            self.run.end = self.run.end.max(numbers.end);
        } else {
            self.update_merged(|set| set.insert(numbers));
        }
    }

    #[inline(always)]
    pub fn insert_number(&mut self, number: u64) {
        if number == self.run.end {
            self.run.end += 1;
        } else if !self.run.contains(&number) {
            std::hint::cold_path();
            self.insert(number..number + 1);
        }
    }

    pub fn remove(&mut self, number: u64) {
        self.update_merged(|set| set.remove(number));
    }

    /// Fills the gaps between `count` ranges of a large set, from the one at `first_index`.
    pub fn join_ranges(&mut self, first_index: usize, count: usize) {
        self.update_merged(|set| set.join_ranges(first_index, count));
    }

    /// Calls `update` with all numbers.
    #[inline(never)]
    fn update_merged(&mut self, update: impl FnOnce(&mut MergedSet)) {
        let set = self.merged.get_or_insert_default();
        set.insert(self.run.clone());
        update(set);
        (self.run, self.range_count) = (set.get_end()..set.get_end(), set.get_range_count());
    }
}

/// Either `array` or `tree` is empty.
#[derive(Default)]
struct MergedSet {
    array: RangeSet,
    /// The start of each range, by its end.
    tree: BTreeMap<u64, u64>,
    number_count: u64,
}

impl MergedSet {
    fn get_end(&self) -> u64 {
        (self.tree.last_key_value()).map_or(self.array.get_end(), |(&end, _)| end)
    }

    #[inline(always)]
    fn get_range_count(&self) -> usize {
        self.array.get_ranges().len() + self.tree.len()
    }

    #[inline(never)]
    fn contains(&self, number: u64) -> bool {
        self.array.contains(number)
            || (!self.tree.is_empty() && self.find_gap(number..number + 1).is_none())
    }

    #[inline(never)]
    fn find_gap(&self, mut numbers: Range<u64>) -> Option<Range<u64>> {
        for (&end, &start) in self.tree.range(numbers.start..) {
            if start > numbers.start {
                numbers.end = numbers.end.min(start);
                break;
            }
            numbers.start = end;
        }
        self.array.find_gap(numbers)
    }

    #[inline(always)]
    fn insert(&mut self, numbers: Range<u64>) {
        if numbers.start == self.array.get_end() && self.tree.is_empty() {
            self.number_count += numbers.end - numbers.start;
            self.array.insert(numbers);
        } else {
            self.merge_range(numbers);
        }
    }

    #[inline(never)]
    fn merge_range(&mut self, numbers: Range<u64>) {
        let (previous_count, mut start) = (self.number_count, numbers.start);
        while let Some(gap) = self.find_gap(start..numbers.end) {
            self.number_count += gap.end - gap.start;
            start = gap.end;
        }
        if self.number_count == previous_count {
            return;
        }
        if !self.tree.is_empty() {
            return self.merge_into_tree(numbers);
        }
        self.array.insert(numbers);
        self.limit_array();
    }

    fn remove(&mut self, number: u64) {
        if !self.contains(number) {
            return;
        }
        self.number_count -= 1;
        let Some((&end, &start)) = self.tree.range(number + 1..).next() else {
            self.array.remove(number);
            return self.limit_array();
        };
        self.tree.remove(&end);
        let parts = [(number, start), (end, number + 1)].into_iter();
        self.tree.extend(parts.filter(|(end, start)| start < end));
    }

    fn join_ranges(&mut self, first_index: usize, count: usize) {
        let mut ends = self.tree.keys().copied().skip(first_index).take(count);
        if let (Some(start), Some(end)) = (ends.next(), ends.next_back()) {
            self.merge_range(start..end);
        }
    }

    fn limit_array(&mut self) {
        if self.array.get_ranges().len() > MAX_ARRAY_RANGES {
            let array = std::mem::take(&mut self.array);
            let prefix = Some(0..array.get_prefix_end()).filter(|prefix| !prefix.is_empty());
            let ranges = prefix.iter().chain(array.get_ranges());
            self.tree = ranges.map(|range| (range.end, range.start)).collect();
        }
    }

    fn merge_into_tree(&mut self, mut numbers: Range<u64>) {
        while let Some((&end, &start)) = self.tree.range(numbers.start..).next()
            && start <= numbers.end
        {
            self.tree.remove(&end);
            numbers = numbers.start.min(start)..numbers.end.max(end);
        }
        self.tree.insert(numbers.end, numbers.start);
        if self.tree.len() < MIN_TREE_RANGES {
            for (end, start) in std::mem::take(&mut self.tree) {
                self.array.insert(start..end);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn run_at_the_end_agrees_with_a_bitmap(steps in proptest::collection::vec((0u64..7, 0u64..3, 0u8..8), 0..60)) {
            let (mut set, mut expected) = (NumberSet::default(), [false; 300]);
            for (offset, length, operation) in steps {
                let start = (set.get_end() + offset).saturating_sub(4);
                if operation == 0 {
                    set.remove(start);
                    expected[start as usize] = false;
                } else {
                    set.insert(start..start + length);
                    expected[start as usize..(start + length) as usize].fill(true);
                }
                let is_absent = |number: &u64| !expected[*number as usize];
                let range_count = expected.windows(2).filter(|pair| !pair[0] && pair[1]).count();
                let number_count = (0..300).filter(|number| !is_absent(number)).count() as u64;
                assert_eq!((set.get_range_count(), set.get_number_count()), (range_count, number_count));
                for start in 0..set.get_end() + 2 {
                    let gap = (start..start + 4).find(is_absent).map(|first| {
                        first..first + (first..start + 4).take_while(is_absent).count() as u64
                    });
                    assert_eq!((set.contains(start), set.find_gap(start..start + 4)), (!is_absent(&start), gap));
                }
            }
        }
    }

    #[test]
    fn agrees_with_a_bitmap_in_both_representations() {
        const END: u64 = 20_000;
        let mut random = fastrand::Rng::with_seed(1);
        let (mut set, mut expected) = (NumberSet::default(), vec![false; END as usize]);
        let mut has_used_tree = false;
        for step in 0..6000 {
            let start = random.u64(..END);
            let end = END.min(start + random.u64(0..3 + step / 100));
            set.insert(start..end);
            expected[start as usize..end as usize].fill(true);

            let start = random.u64(..END - 50);
            let is_absent = |number: &u64| !expected[*number as usize];
            let gap = (start..start + 50).find(is_absent).map(|first| {
                first..first + (first..start + 50).take_while(is_absent).count() as u64
            });
            assert_eq!(set.find_gap(start..start + 50), gap);
            assert_eq!(set.contains(start), expected[start as usize]);
            let merged = set.merged.get_or_insert_default();
            assert!(merged.array.get_ranges().len() <= MAX_ARRAY_RANGES);
            has_used_tree |= !merged.tree.is_empty();
        }
        let expected_count = expected.iter().filter(|is_present| **is_present).count();
        assert_eq!(set.get_number_count(), expected_count as u64);
        assert!(has_used_tree && set.merged.unwrap().tree.is_empty());
    }

    #[test]
    fn removal_agrees_with_a_bitmap_in_both_representations() {
        const END: u64 = 3000;
        let mut numbers = Vec::from_iter((0..END).chain(0..END));
        fastrand::Rng::with_seed(1).shuffle(&mut numbers);
        let (mut set, mut expected) = (NumberSet::default(), vec![true; END as usize]);
        set.insert(0..END);
        let mut has_used_tree = false;
        for number in numbers {
            set.remove(number);
            expected[number as usize] = false;
            for other in number.saturating_sub(2)..END.min(number + 3) {
                assert_eq!(set.contains(other), expected[other as usize]);
            }
            has_used_tree |= set.merged.as_ref().is_some_and(|set| !set.tree.is_empty());
        }
        assert!(has_used_tree);
        assert_eq!((set.get_number_count(), set.get_range_count()), (0, 0));
    }
}
