//! The headers that flows exchange.

use super::pair::{FlowPair, SEGMENT_BYTES};
use crate::driver::Class;
use crate::wire::packet::ECN_CAPABLE;
use crate::{MILLISECOND, Nanos};

#[test]
fn timestamps_advance_and_are_echoed() {
    let (mut pair, mut options) = (FlowPair::new(10 * MILLISECOND, true), Vec::new());
    (pair.now, pair.unsent_counts) = (7 * MILLISECOND, [1, 0]);
    let outcome = pair.run_until(Nanos::MAX, |_, _, segment| {
        options.push(segment.bytes[40..52].to_vec());
        Some(5 * MILLISECOND)
    });
    assert_eq!(outcome, Ok(()));
    assert_eq!(
        options,
        [
            [8, 10, 0, 0, 0, 7, 0, 0, 0, 0, 1, 1],
            [8, 10, 0, 0, 0, 112, 0, 0, 0, 7, 1, 1]
        ]
    );
}

/// Sends `counts` segments through a switch that marks `marked_class`, and returns the windows.
fn measure_marked_windows(counts: [usize; 2], marked_class: Option<Class>) -> [usize; 2] {
    let mut pair = FlowPair::new(MILLISECOND, true);
    pair.unsent_counts = counts;
    let outcome = pair.run_until(Nanos::MAX, |_, _, segment| {
        assert_eq!(segment.bytes[1], ECN_CAPABLE);
        segment.bytes[1] |= u8::from(Some(segment.class) == marked_class);
        Some(MILLISECOND / 2)
    });
    assert_eq!((outcome, pair.delivered_counts), (Ok(()), counts));
    [Class::Short, Class::Long].map(|class| pair.flows[0].get_room(class) / SEGMENT_BYTES)
}

#[test]
fn marks_on_records_shrink_a_short_window_that_is_in_use() {
    assert!((10..14).contains(&measure_marked_windows([2000, 0], Some(Class::Short))[0]));
    assert_eq!(
        measure_marked_windows([5, 0], Some(Class::Short)),
        measure_marked_windows([5, 0], None)
    );
}

#[test]
fn marks_on_tagged_segments_are_left_to_grants() {
    assert_eq!(
        measure_marked_windows([500, 500], Some(Class::Long)),
        measure_marked_windows([500, 500], None)
    );
}
