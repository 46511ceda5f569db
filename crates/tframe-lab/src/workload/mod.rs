//! Open-loop traffic: what each host sends and when, and the check of what arrives.
//!
//! A [`Workload`] gives each host a [`Schedule`] of [`Arrival`]s and an [`Application`] that
//! builds payloads, verifies deliveries and records latencies. Times are nanoseconds since the
//! start of the run.

mod application;
mod generator;
mod payload;
mod profile;
mod star;
mod trace;

use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub use application::{Application, Outgoing, Received};
pub use generator::Peers;
pub use payload::Body;
pub(crate) use payload::{LABEL_BYTES, Label, get_expected_content};
pub use profile::WorkloadName;
pub(crate) use trace::read_text_file;
pub use trace::{Trace, TraceRow};

use crate::report::Window;
use generator::{Generator, Mix, Rates};
use profile::Profile;

/// Largest message of any workload or trace.
pub const MAX_MESSAGE_BYTES: u32 = 4 << 20;

/// How many arrivals ahead a precomputed schedule is loaded into the cache.
const PREFETCH_DISTANCE: usize = 64;

/// Returns the bytes that a message adds to the load: its payload and 78 bytes per segment.
pub fn get_load_bytes(length: u32) -> u64 {
    tframe_fabric::get_wire_bytes(length.into())
}

/// The role of a message, which every transport carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Has no reply.
    OneWay,
    /// The destination replies on delivery.
    Request,
    /// Answers a request.
    Reply,
}

/// A message that a host is scheduled to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// Scheduled send time.
    pub time_ns: u64,
    /// Index of the receiving host.
    pub destination: u32,
    /// Payload length.
    pub request_bytes: u32,
    /// Length of the reply, or 0 for a one-way message.
    pub reply_bytes: u32,
    /// Index in the sender's schedule.
    pub index: u64,
}

/// Parameters of a generated workload.
#[derive(Clone, Copy, Debug)]
pub struct Parameters {
    /// Number of traffic sources, at least 2.
    pub host_count: u32,
    /// Number of sources that share one link and divide its traffic.
    pub hosts_per_link: u32,
    /// Rate of each link.
    pub link_gbps: f64,
    /// Offered load as a fraction of the link rate.
    pub load: f64,
    /// Messages are scheduled before this time.
    pub duration_ns: u64,
    /// Seed of all random choices.
    pub seed: u64,
}

/// Poisson calls to uniform destinations. Short requests and all replies have 200 to 1,000 bytes.
#[derive(Clone, Copy, Debug)]
pub struct CallMix {
    /// Calls per second from each host.
    pub rate: f64,
    /// Share of the requests that are long.
    pub long_share: f64,
    /// Long requests are log-uniform from 1,025 bytes to this length.
    pub max_long_bytes: u32,
}

#[derive(Debug)]
enum Source {
    Generated(Arc<Mix>),
    Replayed(Arc<Trace>),
}

/// The traffic of all hosts. Equal inputs give equal traffic in every process.
#[derive(Debug)]
pub struct Workload {
    parameters: Parameters,
    source: Source,
}

impl Workload {
    /// Returns a named workload. [`WorkloadName::Incast`] is 1,000 bytes from every other host.
    pub fn generate(name: WorkloadName, parameters: Parameters) -> Result<Self> {
        Self::generate_among(name, parameters, Peers::ALL)
    }

    /// Returns the workload of `mix`, which determines the load.
    pub fn generate_calls(mix: CallMix, parameters: Parameters, peers: Peers) -> Self {
        let profile = Profile::create_calls(mix.max_long_bytes);
        let rates = Rates::from_call_rate(&profile, &parameters, mix.rate, mix.long_share);
        let mix = Mix::new(profile, parameters, rates, peers);
        Self {
            parameters: Parameters {
                load: mix.load,
                ..parameters
            },
            source: Source::Generated(Arc::new(mix)),
        }
    }

    /// Like [`generate`](Self::generate), with random destinations drawn from `peers`.
    pub fn generate_among(
        name: WorkloadName,
        parameters: Parameters,
        peers: Peers,
    ) -> Result<Self> {
        let host_count = parameters.host_count;
        ensure!(
            host_count >= 2,
            "a workload needs at least 2 hosts, not {host_count}; raise --hosts"
        );
        Ok(match name.get_profile() {
            Some(profile) => Self {
                parameters,
                source: Source::Generated(Arc::new(Mix::new(
                    profile,
                    parameters,
                    Rates::from_load(&profile, &parameters),
                    peers,
                ))),
            },
            None => Self::replay(
                Trace::create_incast(host_count, host_count - 1, 1000)?,
                parameters,
            ),
        })
    }

    /// Returns the workload that replays `trace`, which determines the duration and the load. If
    /// all its messages are at time 0, the duration is the time that one link takes for them.
    pub fn replay(trace: Trace, mut parameters: Parameters) -> Self {
        parameters.duration_ns = match trace.get_duration_ns() {
            1 => (trace.get_load_bytes() as f64 * 8.0 / parameters.link_gbps).ceil() as u64,
            duration_ns => duration_ns,
        };
        let link_count = f64::from(parameters.host_count / parameters.hosts_per_link);
        parameters.load = trace.get_load_bytes() as f64 * 8.0
            / (parameters.duration_ns as f64 * parameters.link_gbps * link_count);
        Self {
            parameters,
            source: Source::Replayed(Arc::new(trace)),
        }
    }

    /// Returns the parameters.
    pub fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the load that the schedules offer on average.
    pub fn get_offered_load(&self) -> f64 {
        match &self.source {
            Source::Generated(mix) => mix.load,
            Source::Replayed(_) => self.parameters.load,
        }
    }

    /// Returns the measured interval. The default warm-up is a fifth of a generated workload and
    /// none of a trace.
    pub fn get_window(&self, warmup_ns: Option<u64>) -> Window {
        let end_ns = self.parameters.duration_ns;
        let start_ns = warmup_ns.unwrap_or(match self.source {
            Source::Generated(_) => end_ns / 5,
            Source::Replayed(_) => 0,
        });
        Window { start_ns, end_ns }
    }

    /// Returns whether the two hosts exchange messages in either direction.
    pub fn has_pair(&self, first: u32, second: u32) -> bool {
        match &self.source {
            Source::Generated(_) => first != second,
            Source::Replayed(trace) => trace.has_pair(first, second),
        }
    }

    /// Returns the messages that `host` sends, except replies.
    pub fn create_schedule(&self, host: u32) -> Schedule {
        let mut schedule = Schedule {
            cursor: match &self.source {
                Source::Generated(mix) => Cursor::Generated(Generator::new(mix.clone(), host)),
                Source::Replayed(trace) => Cursor::Replayed(trace.clone(), host),
            },
            next: None,
        };
        schedule.load_arrival(0);
        schedule
    }

    /// Returns the payload source, checker and recorder of `host`.
    pub fn create_application(&self, host: u32, window: Window) -> Application {
        let mut application = Application::new(host, self.parameters.host_count, window);
        self.expect_requests(host, &mut application);
        application
    }

    fn expect_requests(&self, host: u32, application: &mut Application) {
        if let Source::Replayed(trace) = &self.source {
            for (source, arrival) in trace.list_unlabelled_requests(host) {
                application.expect_request(*source, arrival);
            }
        }
    }
}

#[derive(Clone, Debug)]
enum Cursor {
    Generated(Generator),
    Listed(Arc<Vec<Arrival>>),
    Replayed(Arc<Trace>, u32),
}

/// One host's arrivals in time order.
#[derive(Clone, Debug)]
pub struct Schedule {
    cursor: Cursor,
    next: Option<Arrival>,
}

#[inline(always)]
fn prefetch_later_arrival(arrivals: &[Arrival], index: usize) {
    let later = index + PREFETCH_DISTANCE;
    tframe_io::prefetch(arrivals.get(later..=later).unwrap_or_default());
}

impl Schedule {
    fn load_arrival(&mut self, index: u64) {
        self.next = match &mut self.cursor {
            Cursor::Generated(generator) => generator.generate_arrival(index),
            Cursor::Listed(arrivals) => {
                prefetch_later_arrival(arrivals, index as usize);
                arrivals.get(index as usize).copied()
            }
            Cursor::Replayed(trace, host) => trace.get_arrival(*host, index),
        };
    }

    /// Generates all arrivals of an unread schedule now, so that its clones only read them.
    pub fn precompute(self) -> Self {
        let mut arrivals = Vec::from_iter(self);
        tframe_io::request_huge_pages(arrivals.as_mut_ptr().cast(), size_of_val(&arrivals[..]));
        let mut schedule = Self {
            cursor: Cursor::Listed(Arc::new(arrivals)),
            next: None,
        };
        schedule.load_arrival(0);
        schedule
    }

    /// Returns the index of the next arrival, or `u64::MAX` after the last.
    pub fn get_position(&self) -> u64 {
        self.next.map_or(u64::MAX, |arrival| arrival.index)
    }

    /// Returns the time of the next arrival, or `None` after the last.
    pub fn get_next_time(&self) -> Option<u64> {
        self.next.map(|arrival| arrival.time_ns)
    }

    /// Removes the arrivals that are scheduled before `time_ns`.
    pub fn skip_until(&mut self, time_ns: u64) {
        if let (Cursor::Listed(arrivals), Some(next)) = (&self.cursor, self.next) {
            let index = arrivals.partition_point(|arrival| arrival.time_ns < time_ns);
            self.load_arrival(next.index.max(index as u64));
        }
        while time_ns > 0 && self.pop_due(time_ns - 1).is_some() {}
    }

    /// Like [`pop_due`](Self::pop_due), but discards the arrivals that `is_selected` rejects.
    #[inline]
    pub fn pop_selected(
        &mut self,
        now_ns: u64,
        mut is_selected: impl FnMut(&Arrival) -> bool,
    ) -> Option<Arrival> {
        let start = self
            .next
            .as_ref()
            .filter(|next| next.time_ns <= now_ns)?
            .index as usize;
        let Cursor::Listed(arrivals) = &self.cursor else {
            return std::iter::from_fn(|| self.pop_due(now_ns)).find(is_selected);
        };
        let (mut index, mut selected) = (start, None);
        while selected.is_none()
            && let Some(arrival) = arrivals
                .get(index)
                .filter(|arrival| arrival.time_ns <= now_ns)
        {
            prefetch_later_arrival(arrivals, index);
            selected = is_selected(arrival).then_some(*arrival);
            index += 1;
        }
        self.next = arrivals.get(index).copied();
        selected
    }

    /// Removes and returns the next arrival if it is scheduled at or before `now_ns`.
    pub fn pop_due(&mut self, now_ns: u64) -> Option<Arrival> {
        let arrival = self.next.filter(|arrival| arrival.time_ns <= now_ns)?;
        self.load_arrival(arrival.index + 1);
        Some(arrival)
    }
}

impl Iterator for Schedule {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        self.pop_due(u64::MAX)
    }
}

/// The SplitMix64 finalizer: a bijection that spreads every input bit over the output.
pub(crate) fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Returns the seed of the random stream with this index.
pub(crate) fn derive_seed(seed: u64, index: u64) -> u64 {
    mix_bits(mix_bits(seed ^ 0x9e37_79b9_7f4a_7c15).wrapping_add(index))
}

#[cfg(test)]
mod tests;
