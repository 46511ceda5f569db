//! The sustained load of an engine and of each of its subflows, as exponential moving averages.

use std::ops::{Add, Mul};

use crate::{MILLISECOND, Nanos, SECOND};

/// Work is counted in units of about one byte's cost.
pub(crate) const PACKET_WORK: u64 = 2048;

/// The time constants of the averages. One long message is as much work as thousands of short ones,
/// so its average needs more time to be as steady.
const SHORT_WINDOW_NS: f64 = (100 * MILLISECOND) as f64;
const LONG_WINDOW_NS: f64 = SECOND as f64;
/// The work that typically arrives together, which determines the noise of each average.
const SHORT_BURST_WORK: f64 = (8 * PACKET_WORK) as f64;
const LONG_BURST_WORK: f64 = (4 << 20) as f64;
/// Both windows of an overloaded engine are shorter by this factor.
const OVERLOAD_SPEEDUP: f64 = 8.0;
/// The weight of new work is reset when it exceeds this, which is about every 20 s.
const MAX_WEIGHT: f64 = 1e90;
/// An interval of more windows than this counts as this many, so that the weight stays finite.
const MAX_WINDOW_COUNT: f64 = 50.0;

/// Work per nanosecond.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    pub short: f64,
    pub long: f64,
}

impl Load {
    /// The load just after a single packet.
    pub const PACKET: f64 = PACKET_WORK as f64 / SHORT_WINDOW_NS;

    pub fn get_total(self) -> f64 {
        self.short + self.long
    }

    /// Estimates the standard deviation of the total under steady random traffic.
    pub fn estimate_noise(self) -> f64 {
        (self.short * (SHORT_BURST_WORK / SHORT_WINDOW_NS)
            + self.long * (LONG_BURST_WORK / LONG_WINDOW_NS))
            .sqrt()
    }

    /// Returns what is left of the load after `elapsed_ns` without work.
    pub fn decay(self, elapsed_ns: Nanos) -> Self {
        self * compute_growth(elapsed_ns as f64).invert()
    }

    fn invert(self) -> Self {
        Self {
            short: self.short.recip(),
            long: self.long.recip(),
        }
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            short: self.short + other.short,
            long: self.long + other.long,
        }
    }
}

impl Mul for Load {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self {
            short: self.short * other.short,
            long: self.long * other.long,
        }
    }
}

impl Mul<f64> for Load {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self {
            short: self.short * factor,
            long: self.long * factor,
        }
    }
}

/// Returns how much more new work counts than work from `elapsed_ns` earlier.
fn compute_growth(elapsed_ns: f64) -> Load {
    let [short, long] = [SHORT_WINDOW_NS, LONG_WINDOW_NS]
        .map(|window_ns| (elapsed_ns / window_ns).min(MAX_WINDOW_COUNT).exp());
    Load { short, long }
}

const UNIT_WEIGHT: Load = Load {
    short: 1.0,
    long: 1.0,
};
const INVERSE_WINDOWS: Load = Load {
    short: 1.0 / SHORT_WINDOW_NS,
    long: 1.0 / LONG_WINDOW_NS,
};

/// The loads of one engine. Instead of every average decaying, new work gets a growing weight, so
/// that time costs nothing per subflow.
pub(crate) struct LoadMeter {
    /// Loads multiplied by `weight`, by subflow index.
    subflows: Vec<Load>,
    /// Their sum, and that of the packets that the engine forwards.
    engine: Load,
    weight: Load,
    /// What one unit of work adds to a weighted load.
    increment: Load,
    speedup: f64,
    updated_at: Nanos,
}

impl Default for LoadMeter {
    fn default() -> Self {
        Self {
            subflows: Vec::new(),
            engine: Load::default(),
            weight: UNIT_WEIGHT,
            increment: INVERSE_WINDOWS,
            speedup: 1.0,
            updated_at: 0,
        }
    }
}

impl LoadMeter {
    #[inline(always)]
    fn get_entry(&mut self, index: u32) -> &mut Load {
        if self.subflows.len() <= index as usize {
            std::hint::cold_path();
            self.subflows.resize(index as usize + 1, Load::default());
        }
        &mut self.subflows[index as usize]
    }

    /// Adds to the engine's load, and to that of the subflow at `index`, if any.
    #[inline(always)]
    pub fn add_work(&mut self, index: Option<u32>, work: u32, is_long: bool) {
        let add_amount = |load: &mut Load, amount| match is_long {
            true => load.long += amount,
            false => load.short += amount,
        };
        let increment = match is_long {
            true => self.increment.long,
            false => self.increment.short,
        };
        let amount = f64::from(work) * increment;
        add_amount(&mut self.engine, amount);
        if let Some(index) = index {
            add_amount(self.get_entry(index), amount);
        }
    }

    /// Ages all loads up to `now`.
    pub fn advance_time(&mut self, now: Nanos) {
        let elapsed_ns = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.weight = self.weight * compute_growth(elapsed_ns as f64 * self.speedup);
        if self.weight.short > MAX_WEIGHT {
            let factor = std::mem::replace(&mut self.weight, UNIT_WEIGHT).invert();
            for load in self.subflows.iter_mut().chain([&mut self.engine]) {
                *load = *load * factor;
            }
        }
        self.increment = self.weight * INVERSE_WINDOWS * self.speedup;
    }

    /// Sets whether the loads follow the work quickly. Call it after `advance_time`.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.speedup = if is_overloaded { OVERLOAD_SPEEDUP } else { 1.0 };
        self.increment = self.weight * INVERSE_WINDOWS * self.speedup;
    }

    pub fn is_overloaded(&self) -> bool {
        self.speedup > 1.0
    }

    pub fn get_engine_load(&self) -> Load {
        self.engine * self.weight.invert()
    }

    /// Returns the total load of the subflow at `index`.
    pub fn get_subflow_load(&self, index: u32) -> f64 {
        (self.subflows.get(index as usize))
            .map_or(0.0, |&load| (load * self.weight.invert()).get_total())
    }

    /// Iterates over the indices and the total loads of the subflows that have any.
    pub fn iter_subflows(&self) -> impl Iterator<Item = (u32, f64)> {
        let factor = self.weight.invert();
        let totals = (self.subflows.iter()).map(move |&load| (load * factor).get_total());
        (0..).zip(totals).filter(|&(_, total)| total > 0.0)
    }

    /// Returns the load of a subflow that leaves the engine.
    pub fn remove_subflow(&mut self, index: u32) -> Load {
        let load = std::mem::take(self.get_entry(index));
        // Rounding must not make the rest negative.
        self.engine.short = (self.engine.short - load.short).max(0.0);
        self.engine.long = (self.engine.long - load.long).max(0.0);
        load * self.weight.invert()
    }

    /// Adds a subflow with the load that it had on another engine.
    pub fn insert_subflow(&mut self, index: u32, load: Load) {
        let load = load * self.weight;
        self.engine = self.engine + load;
        let entry = self.get_entry(index);
        *entry = *entry + load;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives subflow 3 one unit of short work and two of long work per nanosecond.
    fn run_meter(meter: &mut LoadMeter, times_ms: std::ops::Range<u64>) {
        for time_ms in times_ms {
            meter.add_work(Some(3), 1_000_000, false);
            meter.add_work(Some(3), 2_000_000, true);
            meter.advance_time((time_ms + 1) * MILLISECOND);
        }
    }

    #[track_caller]
    fn assert_near(actual: f64, expected: f64) {
        assert!((actual - expected).abs() < 0.05, "{actual} != {expected}");
    }

    #[test]
    fn loads_converge_to_the_rate_and_outlast_resets_of_the_weight() {
        let mut meter = LoadMeter::default();
        run_meter(&mut meter, 0..100);
        assert_near(meter.get_engine_load().short, 0.63);
        assert_near(meter.get_engine_load().long, 0.19);
        run_meter(&mut meter, 100..100_000);
        assert_near(meter.get_engine_load().get_total(), 3.0);
        assert_near(meter.iter_subflows().next().unwrap().1, 3.0);
        meter.advance_time(Nanos::MAX);
        assert_near(meter.get_engine_load().get_total(), 0.0);
    }

    #[test]
    fn overloaded_meter_converges_sooner_to_the_same_rate() {
        let mut meter = LoadMeter::default();
        meter.set_overloaded(true);
        run_meter(&mut meter, 0..100);
        assert_near(meter.get_engine_load().short, 1.0);
    }

    #[test]
    fn subflow_keeps_its_load_when_it_moves() {
        let (mut source, mut target) = (LoadMeter::default(), LoadMeter::default());
        run_meter(&mut source, 0..10_000);
        target.insert_subflow(3, source.remove_subflow(3));
        assert_near(source.get_engine_load().get_total(), 0.0);
        assert_near(target.get_engine_load().get_total(), 3.0);
    }
}
