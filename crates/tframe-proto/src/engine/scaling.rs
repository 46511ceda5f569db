//! How many of an endpoint's engines serve peers. The others sleep.
//!
//! All do by default, because a burst must find its peers spread out and an idle engine costs nothing.
//! Only a light load that lasts is gathered on fewer engines, which then work in larger batches.

use crate::{MILLISECOND, Nanos, SECOND};

/// An engine is overloaded above this utilization in percent, over this interval.
const MAX_UTILIZATION: u64 = 75;
const OVERLOAD_INTERVAL_NS: Nanos = 4 * MILLISECOND;
/// Engines are given up if the others then stay below this utilization, measured over this interval.
const TARGET_UTILIZATION: u64 = 40;
const SHRINK_INTERVAL_NS: Nanos = SECOND;
/// An endpoint below this utilization of one engine is idle.
const IDLE_UTILIZATION: u64 = 5;

/// A busy time at the start of an interval.
#[derive(Clone, Copy, Default)]
struct Sample {
    time: Nanos,
    busy_ns: Nanos,
}

impl Sample {
    /// Once `interval_ns` has passed, starts the next interval and returns the utilization in percent.
    fn finish_interval(&mut self, now: Nanos, interval_ns: Nanos, busy_ns: Nanos) -> Option<u64> {
        if now < self.time + interval_ns {
            return None;
        }
        let start = std::mem::replace(self, Self { time: now, busy_ns });
        Some((busy_ns - start.busy_ns) * 100 / (now - start.time))
    }
}

/// The busy times since the start.
#[derive(Clone, Copy, Default)]
pub(crate) struct BusyTimes {
    pub engine_ns: Nanos,
    pub endpoint_ns: Nanos,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Demand {
    /// This engine needs help from all others.
    Overloaded,
    /// This many engines suffice.
    Engines(usize),
}

#[derive(Default)]
pub(crate) struct LoadMonitor {
    engine: Sample,
    endpoint: Sample,
}

impl LoadMonitor {
    /// Returns the result of the measurement that has just ended, if any.
    pub fn measure_demand(&mut self, now: Nanos, busy: BusyTimes) -> Option<Demand> {
        if self
            .engine
            .finish_interval(now, OVERLOAD_INTERVAL_NS, busy.engine_ns)
            > Some(MAX_UTILIZATION)
        {
            return Some(Demand::Overloaded);
        }
        Some(Demand::Engines(
            match self
                .endpoint
                .finish_interval(now, SHRINK_INTERVAL_NS, busy.endpoint_ns)?
            {
                ..IDLE_UTILIZATION => usize::MAX,
                utilization => utilization.div_ceil(TARGET_UTILIZATION) as usize,
            },
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first demand of one of four equally loaded engines, and its time in milliseconds.
    fn find_first_demand(utilization: u64) -> (Demand, u64) {
        let mut monitor = LoadMonitor::default();
        let measure_demand = |time_ms| {
            let engine_ns = time_ms * MILLISECOND * utilization / 100;
            monitor
                .measure_demand(
                    time_ms * MILLISECOND,
                    BusyTimes {
                        engine_ns,
                        endpoint_ns: 4 * engine_ns,
                    },
                )
                .zip(Some(time_ms))
        };
        (1..).find_map(measure_demand).unwrap()
    }

    #[test]
    fn engines_are_added_quickly_and_given_up_only_under_a_lasting_light_load() {
        assert_eq!(find_first_demand(1), (Demand::Engines(usize::MAX), 1000));
        assert_eq!(find_first_demand(8), (Demand::Engines(1), 1000));
        assert_eq!(find_first_demand(25), (Demand::Engines(3), 1000));
        assert_eq!(find_first_demand(90), (Demand::Overloaded, 4));
    }
}
