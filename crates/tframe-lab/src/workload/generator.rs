//! Random arrivals from a profile.

use std::sync::Arc;

use fastrand::Rng;

use super::profile::{Profile, Sizes};
use super::{Arrival, Parameters, derive_seed};

/// Gap between the queries of a burst, as a fraction of the mean gap.
const BURST_GAP_RATIO: f64 = 0.25;

/// What the generators of all hosts share.
#[derive(Debug)]
pub(super) struct Mix {
    profile: Profile,
    parameters: Parameters,
    /// The load that results, which is below the requested load without long messages.
    pub load: f64,
    fan_out: usize,
    mean_query_gap_ns: f64,
    mean_long_gap_ns: f64,
    /// Cumulative probability of each rank.
    rank_distribution: Vec<f64>,
    /// Host offset of each rank.
    offsets: Vec<u32>,
    group_size: u32,
}

/// Which other hosts each host sends to.
#[derive(Clone, Copy, Debug)]
pub struct Peers {
    /// Consecutive hosts form groups of this size, and send nothing within their group.
    pub group_size: u32,
    /// Limit on the destinations of one host.
    pub max_count: u32,
}

impl Peers {
    /// Every other host.
    pub const ALL: Self = Self {
        group_size: 1,
        max_count: u32::MAX,
    };
}

/// How often each host sends.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rates {
    /// Short requests per second.
    request_rate: f64,
    mean_long_gap_ns: f64,
    load: f64,
}

impl Rates {
    /// Returns the rates of `call_rate` calls per second, of which `long_share` are long.
    pub fn from_call_rate(
        profile: &Profile,
        parameters: &Parameters,
        call_rate: f64,
        long_share: f64,
    ) -> Self {
        let long_bits = profile.long_sizes.map_or(0.0, Sizes::get_mean_load_bits);
        let call_bits = (1.0 - long_share) * profile.request_sizes.get_mean_load_bits()
            + long_share * long_bits
            + profile.reply_sizes.get_mean_load_bits();
        Self {
            request_rate: call_rate * (1.0 - long_share),
            mean_long_gap_ns: 1e9 / (call_rate * long_share),
            load: call_rate * call_bits * f64::from(parameters.hosts_per_link)
                / (parameters.link_gbps * 1e9),
        }
    }

    /// Returns the rates at which `profile` fills the link to `parameters.load`.
    pub fn from_load(profile: &Profile, parameters: &Parameters) -> Self {
        let sharing = f64::from(parameters.hosts_per_link);
        let capacity = parameters.link_gbps * 1e9 / sharing;
        let call_bits =
            profile.request_sizes.get_mean_load_bits() + profile.reply_sizes.get_mean_load_bits();
        let request_rate =
            (profile.request_rate * (parameters.link_gbps / profile.link_gbps).min(1.0) / sharing)
                .min(capacity * parameters.load / call_bits);
        let long_bit_rate = (capacity * parameters.load - request_rate * call_bits).max(0.0);
        let (load, mean_long_gap_ns) = match profile.long_sizes {
            Some(sizes) => (
                parameters.load,
                1e9 * sizes.get_mean_load_bits() / long_bit_rate,
            ),
            None => (request_rate * call_bits / capacity, f64::INFINITY),
        };
        Self {
            request_rate,
            mean_long_gap_ns,
            load,
        }
    }
}

impl Mix {
    pub fn new(profile: Profile, parameters: Parameters, rates: Rates, peers: Peers) -> Self {
        let Rates {
            request_rate,
            mean_long_gap_ns,
            load,
        } = rates;
        // Every host uses the same offsets, so all receive the same load.
        let mut offsets: Vec<u32> = (peers.group_size..parameters.host_count).collect();
        Rng::with_seed(derive_seed(parameters.seed, u64::MAX)).shuffle(&mut offsets);
        offsets.truncate(peers.max_count as usize);
        let mut total = 0.0;
        let mut rank_distribution: Vec<f64> = (1..=offsets.len() as u32)
            .map(|rank| {
                total += f64::from(rank).powf(-profile.zipf_exponent);
                total
            })
            .collect();
        rank_distribution.iter_mut().for_each(|sum| *sum /= total);

        let fan_out = offsets.len().min(profile.fan_out as usize);
        Self {
            profile,
            parameters,
            load,
            fan_out,
            mean_query_gap_ns: 1e9 * fan_out as f64 / request_rate,
            mean_long_gap_ns,
            rank_distribution,
            offsets,
            group_size: peers.group_size,
        }
    }

    /// Returns the same rates and offsets as independent Poisson arrivals. A host receives that
    /// from many senders, because each of their bursts and queries is spread over all receivers.
    pub fn remove_bursts(&self) -> Self {
        Self {
            profile: Profile {
                mean_burst_length: 1.0,
                ..self.profile
            },
            fan_out: 1,
            mean_query_gap_ns: self.mean_query_gap_ns / self.fan_out as f64,
            rank_distribution: self.rank_distribution.clone(),
            offsets: self.offsets.clone(),
            ..*self
        }
    }

    fn sample_destination(&self, host: u32, rng: &mut Rng) -> u32 {
        let quantile = rng.f64();
        let rank = self
            .rank_distribution
            .partition_point(|&sum| sum < quantile);
        let (offset, size) = (self.offsets[rank], self.group_size);
        (host / size + offset / size) * size % self.parameters.host_count + (host + offset) % size
    }

    fn sample_query_gap(&self, rng: &mut Rng) -> f64 {
        let length = self.profile.mean_burst_length;
        if rng.f64() * length >= 1.0 {
            return self.mean_query_gap_ns * BURST_GAP_RATIO;
        }
        let idle_ratio = length - (length - 1.0) * BURST_GAP_RATIO;
        sample_exponential(rng, self.mean_query_gap_ns * idle_ratio)
    }
}

fn sample_exponential(rng: &mut Rng, mean: f64) -> f64 {
    -(1.0 - rng.f64()).ln() * mean
}

/// One host's arrivals. Calls and long messages have separate random streams, so that removing
/// the long messages leaves the calls unchanged.
#[derive(Clone, Debug)]
pub(super) struct Generator {
    mix: Arc<Mix>,
    host: u32,
    query_rng: Rng,
    query_time_ns: f64,
    /// Destinations of the requests already generated for the current query.
    query_destinations: Vec<u32>,
    long_rng: Rng,
    long_time_ns: f64,
}

impl Generator {
    pub fn new(mix: Arc<Mix>, host: u32) -> Self {
        let create_rng = |stream| {
            Rng::with_seed(derive_seed(
                mix.parameters.seed,
                u64::from(host) * 2 + stream,
            ))
        };
        let (mut query_rng, mut long_rng) = (create_rng(0), create_rng(1));
        let mean_burst_gap_ns = mix.mean_query_gap_ns * mix.profile.mean_burst_length;
        Self {
            host,
            query_time_ns: sample_exponential(&mut query_rng, mean_burst_gap_ns),
            query_rng,
            query_destinations: Vec::new(),
            long_time_ns: sample_exponential(&mut long_rng, mix.mean_long_gap_ns),
            long_rng,
            mix,
        }
    }

    pub fn generate_arrival(&mut self, index: u64) -> Option<Arrival> {
        let mix = &*self.mix;
        let time_ns = self.query_time_ns.min(self.long_time_ns) as u64;
        if time_ns >= mix.parameters.duration_ns {
            return None;
        }
        if let Some(sizes) = mix.profile.long_sizes
            && self.long_time_ns < self.query_time_ns
        {
            let rng = &mut self.long_rng;
            self.long_time_ns += sample_exponential(rng, mix.mean_long_gap_ns);
            return Some(Arrival {
                time_ns,
                destination: mix.sample_destination(self.host, rng),
                request_bytes: sizes.get_length(rng.f64()),
                reply_bytes: (mix.profile.long_reply_sizes)
                    .map_or(0, |sizes| sizes.get_length(rng.f64())),
                index,
            });
        }
        let rng = &mut self.query_rng;
        let destination = loop {
            let destination = mix.sample_destination(self.host, rng);
            if !self.query_destinations.contains(&destination) {
                break destination;
            }
        };
        self.query_destinations.push(destination);
        if self.query_destinations.len() == mix.fan_out {
            self.query_destinations.clear();
            self.query_time_ns += mix.sample_query_gap(rng);
        }
        Some(Arrival {
            time_ns,
            destination,
            request_bytes: mix.profile.request_sizes.get_length(rng.f64()),
            reply_bytes: mix.profile.reply_sizes.get_length(rng.f64()),
            index,
        })
    }
}
