//! The order of long messages: shortest first, with aging. Lower priorities are better.

/// A waiting message gains one unit per this many bytes that its link sends and receives.
pub(super) const AGING_DIVISOR: u64 = 160;
/// A new message loses one unit per this many bytes that its peer has announced before it. So a greedy
/// peer's backlog does not outrank the others' messages by having waited behind itself.
pub const BACKLOG_DIVISOR: u64 = 16;

/// Returns the priority of a message with `remaining_bytes`. Each doubling adds 2²¹ units, so that an
/// old message passes slightly shorter ones long before it delays much shorter ones.
pub fn compute_priority(remaining_bytes: usize, age_priority: u64) -> u64 {
    // The bits of a float are a piecewise linear logarithm, with 2²³ units per doubling.
    u64::from((remaining_bytes as f32).to_bits() >> 2) + age_priority
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_message_passes_one_of_half_its_length_but_not_a_much_shorter_one() {
        // 200 ms at 80% of 25 Gb/s.
        let age_priority = 1_000_000_000 / AGING_DIVISOR;
        let old_priority = compute_priority(4 << 20, 0);
        assert!(old_priority < compute_priority(2 << 20, age_priority));
        assert!(old_priority > compute_priority(64 << 10, age_priority));
    }
}
