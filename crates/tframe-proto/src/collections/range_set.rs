//! A set of integers that fills up from zero.

use std::ops::Range;

/// Everything below `prefix_end`, and disjoint, non-adjacent ranges above it.
#[derive(Default)]
pub struct RangeSet {
    prefix_end: u64,
    ranges: Vec<Range<u64>>,
}

impl RangeSet {
    /// Returns the lowest absent value.
    pub fn get_prefix_end(&self) -> u64 {
        self.prefix_end
    }

    /// Returns the ranges above the prefix, in ascending order.
    pub fn get_ranges(&self) -> &[Range<u64>] {
        &self.ranges
    }

    /// Returns the end of the highest range.
    #[inline(always)]
    pub fn get_end(&self) -> u64 {
        self.ranges
            .last()
            .map_or(self.get_prefix_end(), |range| range.end)
    }

    #[inline(always)]
    pub fn contains(&self, value: u64) -> bool {
        value < self.get_end() && (value < self.prefix_end || self.find_range(value).is_some())
    }

    /// Returns the range above the prefix that contains `value`.
    #[inline(never)]
    pub fn find_range(&self, value: u64) -> Option<&Range<u64>> {
        self.ranges
            .get(self.ranges.partition_point(|range| range.end <= value))
            .filter(|range| range.start <= value)
    }

    /// Returns the first run of absent values in `range`.
    #[inline(always)]
    pub fn find_gap(&self, range: Range<u64>) -> Option<Range<u64>> {
        let start = range.start.max(self.prefix_end);
        if self.ranges.is_empty() {
            return (start < range.end).then_some(start..range.end);
        }
        self.search_gap(start, range.end)
    }

    #[inline(never)]
    fn search_gap(&self, mut start: u64, mut end: u64) -> Option<Range<u64>> {
        for present in &self.ranges[self.ranges.partition_point(|present| present.end <= start)..] {
            if present.start > start {
                end = end.min(present.start);
                break;
            }
            start = present.end;
        }
        (start < end).then_some(start..end)
    }

    #[inline(always)]
    pub fn insert(&mut self, range: Range<u64>) {
        let end = self
            .ranges
            .last_mut()
            .map_or(&mut self.prefix_end, |last| &mut last.end);
        if range.start == *end {
            *end = range.end;
        } else if range.end > self.prefix_end {
            std::hint::cold_path();
            self.merge_range(range);
        }
    }

    /// Like `insert` for the `count` values after the prefix, while there is no other range.
    #[inline(always)]
    pub fn extend_prefix(&mut self, count: u64) {
        debug_assert!(self.ranges.is_empty());
        self.prefix_end += count;
    }

    pub fn remove(&mut self, value: u64) {
        if value < self.prefix_end {
            let rest = value + 1..std::mem::replace(&mut self.prefix_end, value);
            self.ranges.splice(..0, (!rest.is_empty()).then_some(rest));
        } else if let Some(range) = self.find_range(value).cloned() {
            let index = self.ranges.partition_point(|range| range.end <= value);
            let parts = [range.start..value, value + 1..range.end].into_iter();
            self.ranges
                .splice(index..=index, parts.filter(|part| !part.is_empty()));
        }
    }

    fn merge_range(&mut self, mut range: Range<u64>) {
        if self
            .ranges
            .last()
            .is_some_and(|last| last.start <= range.start && range.end <= last.end)
        {
            return;
        }
        let first = self
            .ranges
            .partition_point(|present| present.end < range.start);
        let end = self
            .ranges
            .partition_point(|present| present.start <= range.end);
        if first < end {
            range =
                range.start.min(self.ranges[first].start)..range.end.max(self.ranges[end - 1].end);
        }
        if range.start <= self.prefix_end {
            self.prefix_end = self.prefix_end.max(range.end);
            self.ranges.drain(..end);
        } else {
            self.ranges.splice(first..end, [range]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn agrees_with_a_bitmap(ranges in proptest::collection::vec((0u64..90, 1u64..8), 0..60)) {
            let mut set = RangeSet::default();
            let mut expected = [false; 100];
            for (start, length) in ranges {
                let is_absent = |value: &u64| !expected[*value as usize];
                let gap_start = (start..100).find(is_absent);
                let gap = gap_start.map(|first| first..first + (first..100).take_while(is_absent).count() as u64);
                assert_eq!(set.find_gap(start..100), gap);
                set.insert(start..start + length);
                expected[start as usize..(start + length) as usize].fill(true);
                assert!((0..100).all(|value| set.contains(value) == expected[value as usize]));
                assert!(!set.contains(set.get_prefix_end()));
            }
        }
    }
}
