//! How long a late pass reads. An application that polls continuously works off the backlog of a pause in steps,
//! between which it transmits and sends. One that polls rarely, or whose passes are all late, needs all input in each.

use tframe_proto::Nanos;

use crate::poller::RARE_POLL_NS;

/// The longest reading time of one step.
pub(super) const STEP_NS: Nanos = 200_000;
/// Bounds the batches for one late pass if input arrives as fast as it is read.
pub(super) const MAX_BATCH_COUNT: usize = 256;

/// What may be read after a pass's first batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ReadLimit {
    pub duration_ns: Nanos,
    pub batch_count: usize,
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// What the last late pass and its steps have not used.
    remaining: ReadLimit,
    /// Whether the previous pass was late by more than a step.
    was_late: bool,
}

impl CatchUp {
    /// Begins a pass that may read for `late_ns` because it is late, which is 0 if it is not.
    /// With `has_queued_work`, earlier passes have left messages or hand-offs.
    /// Returns its limit, and whether it is a step.
    #[inline]
    pub fn begin_pass(&mut self, late_ns: Nanos, has_queued_work: bool) -> (ReadLimit, bool) {
        let was_late = std::mem::replace(&mut self.was_late, late_ns > STEP_NS);
        let is_step = !self.was_late
            || (late_ns < RARE_POLL_NS && !was_late && !self.is_active() && !has_queued_work);
        if late_ns > 0 {
            self.remaining = ReadLimit {
                duration_ns: late_ns.max(self.remaining.duration_ns),
                batch_count: MAX_BATCH_COUNT - 1,
            };
        }
        let limit = ReadLimit {
            duration_ns: self
                .remaining
                .duration_ns
                .min(if is_step { STEP_NS } else { late_ns }),
            ..self.remaining
        };
        (limit, is_step)
    }

    /// Records that a step has `used` a part of the limit, and has left input.
    pub fn end_step(&mut self, used: ReadLimit) {
        self.remaining = ReadLimit {
            duration_ns: self.remaining.duration_ns.saturating_sub(used.duration_ns),
            batch_count: self.remaining.batch_count.saturating_sub(used.batch_count),
        };
        if self.remaining.batch_count == 0 {
            self.finish();
        }
    }

    #[inline]
    pub fn finish(&mut self) {
        self.remaining = ReadLimit::default();
    }

    /// Returns whether input that arrived before the late pass may still wait for a step.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.remaining.duration_ns > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the reading time of each pass, for input that never ends.
    fn list_durations(late_times_ns: &[Nanos], has_queued_work: bool) -> Vec<Nanos> {
        let mut catch_up = CatchUp::default();
        let run_pass = |&late_ns: &Nanos| {
            let (limit, _) = catch_up.begin_pass(late_ns, has_queued_work);
            catch_up.end_step(ReadLimit {
                batch_count: 1,
                ..limit
            });
            limit.duration_ns / 1000
        };
        late_times_ns.iter().map(run_pass).collect()
    }

    #[test]
    fn one_late_pass_is_divided_into_steps() {
        assert_eq!(
            list_durations(&[500_000, 0, 0, 0], false),
            [200, 200, 100, 0]
        );
    }

    #[test]
    fn slight_lateness_between_two_steps_lengthens_neither() {
        assert_eq!(
            list_durations(&[900_000, 150_000, 150_000], false),
            [200; 3]
        );
    }

    #[test]
    fn slow_application_reads_its_whole_backlog() {
        assert_eq!(list_durations(&[900_000; 3], false), [200, 900, 900]);
        assert_eq!(
            list_durations(&[900_000, 0, 900_000], false),
            [200, 200, 900]
        );
        assert_eq!(list_durations(&[60_000_000, 0], false), [60_000, 0]);
        assert_eq!(list_durations(&[900_000, 0], true), [900, 0]);
    }
}
