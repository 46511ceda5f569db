//! The properties of the admission rule, for seeded readers, paths and loads in virtual time.
//!
//! `TFRAME_ADMISSION_SEEDS=FIRST..END` selects other seeds than the first `SEED_COUNT`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use fastrand::Rng;

use super::{Packets, Pair, get_address};
use crate::limits::SHORT_MESSAGE_BYTES;
use crate::timeouts::{RATE_WINDOW_NS, TARGET_QUEUE_DELAY_NS};
use crate::{Event, MILLISECOND, MessageId, Nanos, SECOND, SendOptions};

const SEED_COUNT: u64 = 300;
const MAX_STALL_MS: u64 = 300;
const STEP_NS: Nanos = MILLISECOND;

/// Returns 0 for half of the seeds, and otherwise up to `max_ms` milliseconds.
fn draw_duration(random: &mut Rng, max_ms: u64) -> Nanos {
    u64::from(random.bool()) * random.u64(1..=max_ms) * MILLISECOND
}

fn draw_factor(random: &mut Rng, range: Range<f64>) -> f64 {
    range.start * (range.end / range.start).powf(random.f64())
}

#[derive(Clone, Copy, Debug)]
struct Parameters {
    /// The reader's messages per nanosecond.
    capacity: f64,
    batch_interval_ns: Nanos,
    /// A receipt is deferred for the first time, and a random part of the second.
    deferral_ns: [Nanos; 2],
    one_way_delay_ns: Nanos,
    is_kernel_tcp: bool,
    length: usize,
    timeout_ns: Nanos,
    burst_interval_ns: Nanos,
}

impl Parameters {
    fn draw(random: &mut Rng) -> Self {
        Self {
            capacity: draw_factor(random, 300.0..4000.0) / SECOND as f64,
            batch_interval_ns: draw_duration(random, 100).max(STEP_NS),
            deferral_ns: [draw_duration(random, 150), draw_duration(random, 100)],
            one_way_delay_ns: draw_duration(random, 50),
            is_kernel_tcp: random.bool(),
            // Longer messages also depend on their grants.
            length: match random.u8(..8) {
                0 => random.usize(SHORT_MESSAGE_BYTES + 1..1300),
                _ => random.usize(8..200),
            },
            timeout_ns: random.u64(2..=6) * SECOND,
            burst_interval_ns: draw_duration(random, 100).max(STEP_NS),
        }
    }

    /// Returns the longest latency of a message on an idle path.
    fn get_idle_latency(&self) -> Nanos {
        let deferral_ns: Nanos = self.deferral_ns.iter().sum();
        2 * (self.one_way_delay_ns + STEP_NS) + deferral_ns + self.batch_interval_ns
    }
}

#[derive(Clone, Copy, Debug)]
enum Load {
    /// Offers this multiple of the capacity.
    Open(f64),
    /// Keeps this many messages open.
    Closed(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stall {
    Reader,
    Receiver,
    Sender,
}

/// What happened in one interval. Only the messages that were submitted in it count as failed.
#[derive(Debug, Default)]
struct Totals {
    refused_count: u64,
    failed_count: u64,
    dequeued_count: u64,
    max_wait_ns: Nanos,
}

/// A sender on side 0, and a reader on side 1.
struct Simulation {
    parameters: Parameters,
    random: Rng,
    pair: Pair,
    /// What each side has sent, and when it arrives.
    in_transit: [VecDeque<(Nanos, Packets)>; 2],
    /// The dequeued messages, by the time of their receipt and their number.
    deferred: BTreeMap<(Nanos, u64), MessageId>,
    stalls: Vec<(Stall, Range<Nanos>)>,
    send_credit: f64,
    read_credit: f64,
    open_count: usize,
    measured_from: Nanos,
    totals: Totals,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut simulation = Self {
            parameters: Parameters::draw(&mut random),
            random,
            pair: Pair::new(),
            in_transit: Default::default(),
            deferred: BTreeMap::new(),
            stalls: Vec::new(),
            send_credit: 0.0,
            read_credit: 0.0,
            open_count: 0,
            measured_from: 0,
            totals: Totals::default(),
        };
        let (engine, now) = (&mut simulation.pair.engines[0], simulation.pair.now);
        engine.set_forced_tcp(now, None, simulation.parameters.is_kernel_tcp);
        engine.connect(now, get_address(1)).unwrap();
        simulation.run_load(Load::Open(0.0), SECOND);
        simulation
    }

    /// Returns a multiple of the capacity, up to 10. A sender cannot tell a burst from an overload before it has
    /// three samples, so the excess that it accepts until then is kept below half of the timeout.
    fn draw_overload_factor(&mut self, min_factor: f64) -> f64 {
        let parameters = self.parameters;
        let delay_ns = parameters.get_idle_latency()
            + 3 * parameters
                .batch_interval_ns
                .max(parameters.burst_interval_ns);
        let max_factor = 1.0
            + parameters.timeout_ns as f64 / 2.0 / (delay_ns + MAX_STALL_MS * MILLISECOND) as f64;
        draw_factor(&mut self.random, min_factor..max_factor.min(10.0))
    }

    /// Runs an overload for half of the seeds.
    fn run_earlier_overload(&mut self) {
        if self.random.bool() {
            let load = Load::Open(self.draw_overload_factor(1.1));
            let duration_ns = self.random.u64(100..3000) * MILLISECOND;
            self.run_load(load, duration_ns);
        }
    }

    /// Stalls one part for up to `MAX_STALL_MS`, from a time within the next `interval_ns`.
    fn plan_stall(&mut self, interval_ns: Nanos) {
        let stall = [Stall::Reader, Stall::Receiver, Stall::Sender][self.random.usize(..3)];
        let start = self.pair.now + self.random.u64(..interval_ns);
        (self.stalls).push((
            stall,
            start..start + draw_duration(&mut self.random, MAX_STALL_MS),
        ));
    }

    fn find_stall(&self, stall: Stall, time: Nanos) -> Option<&Range<Nanos>> {
        (self.stalls.iter())
            .find_map(|(kind, times)| (*kind == stall && times.contains(&time)).then_some(times))
    }

    fn run_load(&mut self, load: Load, duration_ns: Nanos) -> Totals {
        self.measured_from = self.pair.now;
        for _ in 0..duration_ns / STEP_NS {
            if let Load::Open(factor) = load {
                self.send_credit += factor * self.parameters.capacity * STEP_NS as f64;
            }
            if self.find_stall(Stall::Sender, self.pair.now).is_none() {
                self.receive_input(0);
                self.run_sender(load);
                self.transmit_output(0);
            }
            if self.find_stall(Stall::Receiver, self.pair.now).is_none() {
                self.receive_input(1);
                self.run_reader();
                self.transmit_output(1);
            }
            self.pair.now += STEP_NS;
        }
        std::mem::take(&mut self.totals)
    }

    fn receive_input(&mut self, side: usize) {
        let now = self.pair.now;
        while let Some((_, packets)) = self.in_transit[1 - side].pop_front_if(|each| each.0 <= now)
        {
            self.pair.run_streams(1 - side, packets.1);
            for packet in packets.0 {
                self.pair.engines[side].handle_packet(now, &packet, true);
            }
        }
        self.pair.engines[side].handle_timers(now);
    }

    fn transmit_output(&mut self, side: usize) {
        let (now, mut packets) = (self.pair.now, Packets::default());
        self.pair.engines[side].transmit(now, &mut packets);
        self.in_transit[side].push_back((now + self.parameters.one_way_delay_ns, packets));
    }

    fn run_sender(&mut self, load: Load) {
        let (now, parameters) = (self.pair.now, self.parameters);
        let pause_start = (self.find_stall(Stall::Sender, now - STEP_NS)).map(|times| times.start);
        let engine = &mut self.pair.engines[0];
        if let Some(start) = pause_start {
            engine.record_pause(now, now - start);
        }
        while let Some(event) = engine.poll_event(now) {
            match event {
                Event::Confirmed { .. } => self.open_count -= 1,
                Event::Failed { tag, .. } => {
                    self.open_count -= 1;
                    self.totals.failed_count += u64::from(tag >= self.measured_from);
                }
                _ => {}
            }
        }
        let send_count = match load {
            Load::Closed(count) => count.saturating_sub(self.open_count),
            Load::Open(_) if now % parameters.burst_interval_ns >= STEP_NS => 0,
            Load::Open(_) => self.send_credit as usize,
        };
        self.send_credit = (self.send_credit - send_count as f64).max(0.0);
        let mut data = vec![0; parameters.length];
        data[..8].copy_from_slice(&now.to_be_bytes());
        let options = SendOptions {
            tag: now,
            timeout_ns: parameters.timeout_ns,
        };
        for _ in 0..send_count {
            match engine.send(now, get_address(1).into(), data[..].into(), options) {
                Ok(()) => self.open_count += 1,
                Err(_) => self.totals.refused_count += 1,
            }
        }
    }

    fn run_reader(&mut self) {
        let (now, parameters) = (self.pair.now, self.parameters);
        if self.find_stall(Stall::Reader, now).is_some() {
            return;
        }
        if now % parameters.batch_interval_ns < STEP_NS {
            self.read_credit = self.read_credit.fract()
                + parameters.capacity * parameters.batch_interval_ns as f64;
            while self.read_credit >= 1.0
                && let Some(event) = self.pair.engines[1].poll_event_deferred(now)
            {
                let Event::Message(message) = event else {
                    continue;
                };
                self.read_credit -= 1.0;
                let sent_at = u64::from_be_bytes(message.data[..8].try_into().unwrap());
                self.totals.dequeued_count += 1;
                self.totals.max_wait_ns = self.totals.max_wait_ns.max(now - sent_at);
                let [fixed_ns, variable_ns] = parameters.deferral_ns;
                let due_at = now + fixed_ns + self.random.u64(..=variable_ns);
                self.deferred
                    .insert((due_at, message.id.number), message.id);
            }
        }
        while let Some(entry) = self
            .deferred
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            self.pair.engines[1].confirm(now, entry.remove());
        }
    }
}

/// Runs `check` for each seed, and reports all for which it returns a violation.
fn check_seeds(check: impl Fn(&mut Simulation) -> Option<String>) {
    let seeds = std::env::var("TFRAME_ADMISSION_SEEDS").map_or(0..SEED_COUNT, |text| {
        let (first, end) = text.split_once("..").expect("the format is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let violations = Vec::from_iter(seeds.filter_map(|seed| {
        let mut simulation = Simulation::new(seed);
        let violation = check(&mut simulation)?;
        let (parameters, stalls) = (simulation.parameters, simulation.stalls);
        Some(format!(
            "seed {seed}: {violation}, {parameters:?}, {stalls:?}"
        ))
    }));
    assert!(
        violations.is_empty(),
        "{} seeds fail:\n{}",
        violations.len(),
        violations.join("\n")
    );
}

fn check_no_loss(load: Load, totals: Totals) -> Option<String> {
    let is_lossless = totals.refused_count + totals.failed_count == 0 && totals.dequeued_count > 0;
    (!is_lossless).then(|| format!("{load:?}, {totals:?}"))
}

#[test]
fn nothing_is_lost_from_a_second_after_the_load_falls_below_the_capacity() {
    check_seeds(|simulation| {
        simulation.run_earlier_overload();
        let load = Load::Open(draw_factor(&mut simulation.random, 0.2..0.8));
        simulation.plan_stall(3 * SECOND);
        simulation.run_load(load, SECOND);
        check_no_loss(load, simulation.run_load(load, 4 * SECOND))
    });
}

fn check_faster_reader(simulation: &mut Simulation) -> Option<String> {
    let capacity = simulation.parameters.capacity;
    simulation.parameters.capacity =
        draw_factor(&mut simulation.random, 30.0..300.0) / SECOND as f64;
    simulation.run_load(Load::Open(2.0), 4 * SECOND);
    simulation.parameters.capacity = capacity;
    let load = Load::Open(draw_factor(&mut simulation.random, 0.05..0.8));
    // The limit rises once per round trip.
    simulation.run_load(load, SECOND + 8 * simulation.parameters.get_idle_latency());
    check_no_loss(load, simulation.run_load(load, 2 * SECOND))
}

#[test]
fn refusals_end_when_an_overloaded_reader_speeds_up() {
    check_seeds(check_faster_reader);
}

#[test]
#[should_panic(expected = "journal/bugs/overload-limit-misses-targets.md")]
fn refusals_end_when_a_batch_reader_with_deferred_receipts_speeds_up() {
    let violation = check_faster_reader(&mut Simulation::new(3496));
    assert_eq!(
        violation, None,
        "journal/bugs/overload-limit-misses-targets.md"
    );
}

#[test]
fn overload_with_rare_bursts_or_batches_is_refused_before_messages_expire() {
    for (burst_interval_ms, batch_interval_ms) in [(500, 1), (1, 500)] {
        let mut simulation = Simulation::new(0);
        simulation.parameters = Parameters {
            burst_interval_ns: burst_interval_ms * MILLISECOND,
            batch_interval_ns: batch_interval_ms * MILLISECOND,
            deferral_ns: [0; 2],
            one_way_delay_ns: 0,
            timeout_ns: 5 * SECOND,
            ..simulation.parameters
        };
        let totals = simulation.run_load(Load::Open(2.0), 12 * SECOND);
        assert!(
            totals.failed_count == 0 && totals.max_wait_ns < 4 * SECOND,
            "burst_interval_ms = {burst_interval_ms}: {totals:?}"
        );
    }
}

#[test]
#[should_panic(expected = "journal/bugs/overload-limit-misses-targets.md")]
fn overload_of_a_reader_with_late_receipts_is_refused_before_messages_expire() {
    let totals = [(1000, 0), (1, 2000)].map(|(batch_interval_ms, deferral_ms)| {
        let mut simulation = Simulation::new(0);
        simulation.parameters = Parameters {
            capacity: 500.0 / SECOND as f64,
            burst_interval_ns: MILLISECOND,
            batch_interval_ns: batch_interval_ms * MILLISECOND,
            deferral_ns: [0, deferral_ms * MILLISECOND],
            one_way_delay_ns: 0,
            timeout_ns: 5 * SECOND,
            ..simulation.parameters
        };
        simulation.run_load(Load::Open(2.4), 14 * SECOND)
    });
    assert!(
        totals.iter().all(|each| each.failed_count == 0),
        "journal/bugs/overload-limit-misses-targets.md: {totals:?}"
    );
}

#[test]
fn load_below_the_capacity_loses_nothing_at_its_start_a_step_or_a_stall() {
    check_seeds(|simulation| {
        (0..3).find_map(|_| {
            let load = Load::Open(draw_factor(&mut simulation.random, 0.05..0.8));
            simulation.plan_stall(SECOND);
            check_no_loss(load, simulation.run_load(load, 2 * SECOND))
        })
    });
}

fn check_overload(simulation: &mut Simulation) -> Option<String> {
    simulation.run_earlier_overload();
    let light_load = Load::Open(simulation.random.f64() * 0.8);
    let light_duration_ns = draw_duration(&mut simulation.random, 2000);
    simulation.run_load(light_load, light_duration_ns);
    let (parameters, factor) = (simulation.parameters, simulation.draw_overload_factor(1.3));
    simulation.plan_stall(SECOND);
    simulation.run_load(Load::Open(factor), SECOND);
    // At worst the queue grows to half of the timeout, and then drains.
    let onset = std::iter::repeat_with(|| simulation.run_load(Load::Open(factor), SECOND))
        .take(20)
        .find(|totals| totals.refused_count > 0);
    if onset.is_none() {
        return Some(format!("factor {factor:.2} is not refused"));
    }
    simulation.run_load(Load::Open(factor), parameters.timeout_ns + SECOND);
    let totals = simulation.run_load(Load::Open(factor), 3 * SECOND);
    let goodput = totals.dequeued_count as f64 / (parameters.capacity * (3 * SECOND) as f64);
    // A message also waits for its batch and behind its burst, and deferred receipts may hide a batch.
    let max_wait_ns = 2 * TARGET_QUEUE_DELAY_NS
        + 2 * (parameters.batch_interval_ns + parameters.burst_interval_ns)
        + u64::from(parameters.deferral_ns != [0; 2]) * RATE_WINDOW_NS
        + parameters.get_idle_latency();
    (goodput < 0.9 || totals.max_wait_ns > max_wait_ns || totals.failed_count > 0)
        .then(|| format!("factor {factor:.2}, goodput {goodput:.2}, {totals:?}"))
}

#[test]
fn overload_keeps_its_goodput_and_a_short_wait() {
    check_seeds(check_overload);
}

#[test]
#[should_panic(expected = "journal/bugs/overload-limit-misses-targets.md")]
fn overload_by_bursts_on_a_long_path_keeps_its_goodput() {
    let violation = check_overload(&mut Simulation::new(1951));
    assert_eq!(
        violation, None,
        "journal/bugs/overload-limit-misses-targets.md"
    );
}

#[test]
#[should_panic(expected = "journal/bugs/overload-limit-misses-targets.md")]
fn load_just_above_the_capacity_keeps_a_short_wait() {
    let mut simulation = Simulation::new(0);
    simulation.parameters = Parameters {
        burst_interval_ns: 3 * MILLISECOND,
        batch_interval_ns: 7 * MILLISECOND,
        deferral_ns: [0; 2],
        one_way_delay_ns: 0,
        ..simulation.parameters
    };
    let totals = simulation.run_load(Load::Open(1.005), 80 * SECOND);
    assert!(
        totals.max_wait_ns < 250 * MILLISECOND,
        "journal/bugs/overload-limit-misses-targets.md: {totals:?}"
    );
}

#[test]
fn closed_loop_that_fits_half_of_its_timeout_loses_nothing() {
    check_seeds(|simulation| {
        simulation.run_earlier_overload();
        let parameters = simulation.parameters;
        simulation.run_load(Load::Open(0.0), parameters.timeout_ns);
        let work_ns = simulation.random.u64(..parameters.timeout_ns / 2);
        let load = Load::Closed(1 + (parameters.capacity * work_ns as f64) as usize);
        simulation.plan_stall(3 * SECOND);
        check_no_loss(load, simulation.run_load(load, 2 * parameters.timeout_ns))
    });
}
