//! The calls that an endpoint makes, and their self-checking payloads.

use std::hash::BuildHasher;

use anyhow::ensure;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tframe::{Nanos, SHORT_MESSAGE_BYTES};

const SHORT_BYTES: std::ops::RangeInclusive<u32> = 200..=1000;
const MAX_REQUEST_BYTES: i64 = 4 << 20;
const HEADER_BYTES: usize = 24;

/// Options that must be the same on every machine. They are stored in each record file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Workload (the same on every machine)")]
pub struct Workload {
    /// Endpoints per machine, each on its own thread
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub endpoints: u16,
    /// Seconds of traffic for each transport
    #[arg(long, value_name = "S", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub duration_s: u32,
    /// Initial seconds whose latency is not reported [default: a quarter of the duration, at most 10]
    #[arg(long, value_name = "S")]
    pub warm_up_s: Option<u32>,
    /// All-to-all calls per second from each endpoint (Poisson); 0 leaves only the incast
    #[arg(long, value_name = "N", default_value_t = 1000.0)]
    pub rate: f64,
    /// Endpoints that each endpoint calls [default: all on other machines]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub fan_out: Option<u32>,
    /// Share of all-to-all requests that are long; the others and all replies have 200 to 1,000 bytes
    #[arg(long, value_name = "SHARE", default_value_t = 0.01)]
    pub long_share: f64,
    /// Long requests are log-uniform from 1,025 bytes to this length
    #[arg(long, value_name = "BYTES", default_value_t = 4 << 20, value_parser = clap::value_parser!(u32).range(1025..=MAX_REQUEST_BYTES))]
    pub max_long_bytes: u32,
    /// Endpoints on other machines that call the first endpoint simultaneously
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub incast_senders: u32,
    /// Length of an incast request
    #[arg(long, value_name = "BYTES", default_value_t = 65_536, value_parser = clap::value_parser!(u32).range(HEADER_BYTES as i64..=MAX_REQUEST_BYTES))]
    pub incast_bytes: u32,
    /// Time between incast rounds
    #[arg(long, value_name = "MS", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub incast_interval_ms: u32,
    /// Time until a call fails
    #[arg(long, value_name = "MS", default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..=600_000))]
    pub timeout_ms: u32,
    /// Seed of the schedule, which is the same for both transports
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Skip the tcp-tuned phase
    #[arg(long)]
    pub no_baseline: bool,
}

impl Workload {
    /// Checks the options against each other and against the size of the fleet.
    pub fn validate(&self, machine_count: usize) -> anyhow::Result<()> {
        let remote_endpoint_count = (machine_count - 1) * usize::from(self.endpoints);
        ensure!(
            remote_endpoint_count > 0,
            "the host list has one machine; list at least two"
        );
        ensure!(
            (0.0..=1e6).contains(&self.rate),
            "--rate is {}; it must be from 0 to 1000000",
            self.rate
        );
        ensure!(
            (0.0..=1.0).contains(&self.long_share),
            "--long-share is {}; it must be from 0 to 1",
            self.long_share
        );
        ensure!(
            self.rate > 0.0 || self.incast_senders > 0,
            "--rate and --incast-senders are both 0; raise one of them"
        );
        ensure!(
            self.incast_senders as usize <= remote_endpoint_count,
            "--incast-senders is {}, but the other machines have {remote_endpoint_count} endpoints; lower it or raise --endpoints",
            self.incast_senders
        );
        ensure!(
            self.get_warm_up_ms() < u64::from(self.duration_s) * 1000,
            "--warm-up-s must be less than --duration-s = {}",
            self.duration_s
        );
        Ok(())
    }

    /// Returns the initial part of each phase whose latency is not reported.
    pub fn get_warm_up_ms(&self) -> u64 {
        let default_ms = (u64::from(self.duration_s) * 250).min(10_000);
        self.warm_up_s
            .map_or(default_ms, |seconds| u64::from(seconds) * 1000)
    }
}

/// A call that is due at `time`, counted from the start of its phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// Scheduled send time, from which latency is measured.
    pub time: Nanos,
    /// Index of the called endpoint.
    pub destination: u32,
    /// Length of the request.
    pub length: u32,
}

impl Call {
    /// Returns whether the request is a long message.
    pub fn is_long(&self) -> bool {
        self.length as usize > SHORT_MESSAGE_BYTES
    }
}

/// One endpoint's calls in time order.
pub struct Schedule {
    workload: Workload,
    random: fastrand::Rng,
    destinations: Vec<u32>,
    next_random_time: Nanos,
    next_incast_time: Nanos,
}

impl Schedule {
    /// Returns the schedule of `endpoint` in a fleet of `endpoint_count`.
    pub fn new(workload: &Workload, endpoint: u32, endpoint_count: u32) -> Self {
        let per_machine = u32::from(workload.endpoints);
        // Every endpoint uses the same offsets, so all receive the same load.
        let mut offsets: Vec<u32> = (per_machine..endpoint_count).collect();
        fastrand::Rng::with_seed(workload.seed).shuffle(&mut offsets);
        offsets.truncate(workload.fan_out.unwrap_or(u32::MAX) as usize);
        let (machine, local_index) = (endpoint / per_machine, endpoint % per_machine);
        let destinations = offsets.iter().map(|offset| {
            let first = (machine + offset / per_machine) * per_machine % endpoint_count;
            first + (local_index + offset) % per_machine
        });
        // Senders are spread over machines before a machine gets a second one.
        let is_incast_sender = machine > 0
            && local_index * (endpoint_count / per_machine - 1) + machine
                <= workload.incast_senders;
        let mut schedule = Self {
            workload: workload.clone(),
            random: fastrand::Rng::with_seed(FxBuildHasher.hash_one((workload.seed, endpoint))),
            destinations: destinations.collect(),
            next_random_time: 0,
            next_incast_time: if is_incast_sender { 0 } else { Nanos::MAX },
        };
        schedule.advance_random_time();
        schedule
    }

    fn advance_random_time(&mut self) {
        let gap_s = -(1.0 - self.random.f64()).max(f64::MIN_POSITIVE).ln() / self.workload.rate;
        let gap_ns = if gap_s.is_finite() {
            (gap_s * 1e9) as Nanos
        } else {
            Nanos::MAX
        };
        self.next_random_time = self.next_random_time.saturating_add(gap_ns);
    }
}

impl Iterator for Schedule {
    type Item = Call;

    fn next(&mut self) -> Option<Call> {
        let time = self.next_random_time.min(self.next_incast_time);
        if time >= Nanos::from(self.workload.duration_s) * 1_000_000_000 {
            return None;
        }
        if time == self.next_incast_time {
            self.next_incast_time += Nanos::from(self.workload.incast_interval_ms) * 1_000_000;
            return Some(Call {
                time,
                destination: 0,
                length: self.workload.incast_bytes,
            });
        }
        self.advance_random_time();
        let length = if self.random.f64() < self.workload.long_share {
            let ratio = f64::from(self.workload.max_long_bytes) / 1025.0;
            (1025.0 * ratio.powf(self.random.f64())) as u32
        } else {
            self.random.u32(SHORT_BYTES)
        };
        let destination = self.destinations[self.random.usize(..self.destinations.len())];
        Some(Call {
            time,
            destination,
            length,
        })
    }
}

/// The header of a payload. It determines every other byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Label {
    /// Index of the calling endpoint.
    pub source: u32,
    /// The caller's incarnation.
    pub epoch: u32,
    /// Number of the call within the incarnation.
    pub sequence: u32,
    /// Index of the called endpoint.
    pub destination: u32,
    /// Length of the payload.
    pub length: u32,
    /// Whether the payload is the reply.
    pub is_reply: bool,
}

impl Label {
    /// Returns the label of the reply to this request.
    pub fn to_reply(self) -> Self {
        Self {
            length: self.create_generator().u32(SHORT_BYTES),
            is_reply: true,
            ..self
        }
    }

    /// Replaces the content of `payload` with the payload that has this label.
    pub fn write_payload(&self, payload: &mut Vec<u8>) {
        let Self {
            source,
            epoch,
            sequence,
            destination,
            length,
            is_reply,
        } = *self;
        let words = [
            source,
            epoch,
            sequence,
            destination,
            length,
            is_reply.into(),
        ];
        payload.clear();
        payload.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        payload.resize(length as usize, 0);
        self.create_generator().fill(&mut payload[HEADER_BYTES..]);
    }

    /// Returns the label of `payload` if every byte is correct. `scratch` is overwritten.
    pub fn verify_payload(payload: &[u8], scratch: &mut Vec<u8>) -> Option<Self> {
        let (words, _) = payload.first_chunk::<HEADER_BYTES>()?.as_chunks::<4>();
        let [source, epoch, sequence, destination, _, is_reply] =
            std::array::from_fn(|index| u32::from_le_bytes(words[index]));
        let length = payload.len().try_into().ok()?;
        let label = Self {
            source,
            epoch,
            sequence,
            destination,
            length,
            is_reply: is_reply != 0,
        };
        label.write_payload(scratch);
        (scratch == payload).then_some(label)
    }

    fn create_generator(&self) -> fastrand::Rng {
        fastrand::Rng::with_seed(FxBuildHasher.hash_one(self))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use clap::Parser;

    use super::*;

    pub fn parse_workload(options: &str) -> Workload {
        #[derive(Parser)]
        struct CommandLine {
            #[command(flatten)]
            workload: Workload,
        }
        CommandLine::parse_from(["test"].into_iter().chain(options.split_whitespace())).workload
    }

    #[test]
    fn limited_fan_out_loads_all_endpoints_equally_and_skips_own_machine() {
        let workload = parse_workload("--endpoints 3 --fan-out 4");
        let mut caller_counts = [0; 15];
        for endpoint in 0..15 {
            for destination in Schedule::new(&workload, endpoint, 15).destinations {
                assert_ne!(destination / 3, endpoint / 3);
                caller_counts[destination as usize] += 1;
            }
        }
        assert_eq!(caller_counts, [4; 15]);
    }

    #[test]
    fn incast_has_exactly_the_requested_senders() {
        let workload = parse_workload("--endpoints 3 --rate 0 --incast-senders 6 --duration-s 2");
        let count_calls = |endpoint| Schedule::new(&workload, endpoint, 15).count();
        let counts: Vec<_> = (0..15).map(count_calls).collect();
        assert_eq!(counts, [0, 0, 0, 2, 2, 0, 2, 2, 0, 2, 0, 0, 2, 0, 0]);
    }

    #[test]
    fn any_changed_or_missing_byte_fails_verification() {
        let label = Label {
            source: 1,
            epoch: 2,
            sequence: 3,
            destination: 4,
            length: 99,
            is_reply: false,
        };
        let (mut payload, mut scratch) = (Vec::new(), Vec::new());
        label.write_payload(&mut payload);
        assert_eq!(Label::verify_payload(&payload, &mut scratch), Some(label));
        for index in 0..payload.len() {
            assert_eq!(Label::verify_payload(&payload[..index], &mut scratch), None);
            let mut changed = payload.clone();
            changed[index] ^= 1;
            assert_eq!(Label::verify_payload(&changed, &mut scratch), None);
        }
    }
}
