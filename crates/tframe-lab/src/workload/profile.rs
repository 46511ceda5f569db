//! The named workloads.

use serde::{Deserialize, Serialize};

use super::{MAX_MESSAGE_BYTES, get_load_bytes};

/// A generated workload. Unless stated otherwise, one-way long messages fill the link to the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum WorkloadName {
    /// Poisson calls of 200-1,000 bytes to Zipf(1.0) destinations; long messages up to 4 MiB
    #[default]
    Lanmark,
    /// lanmark for 100 Gb/s, with four times the calls
    #[value(name = "lanmark-4x")]
    Lanmark4x,
    /// The calls of lanmark without its long messages
    LanmarkShort,
    /// lanmark with uniform destinations
    Uniform,
    /// lanmark with Zipf(2.0) destinations: 60% of a host's traffic goes to one peer
    Skewed,
    /// lanmark with requests in bursts of 32 on average, 250 ns apart at 25 Gb/s
    Bursty,
    /// Each query sends 100-300 bytes to 32 hosts at once, and each replies with 500-1,000
    FanOut,
    /// Requests of 24-128 bytes, replies of 24-1,024 bytes, long messages up to 128 KiB
    KeyValue,
    /// A quarter of lanmark's calls; long messages of 256 KiB to 4 MiB
    Storage,
    /// Short requests whose replies are 200 bytes to 1 MiB; no one-way messages
    Query,
    /// --senders hosts each send --message-bytes to the last host at time 0
    Incast,
}

/// A distribution of message lengths, with inclusive bounds.
#[derive(Clone, Copy, Debug)]
pub(super) enum Sizes {
    Uniform(u32, u32),
    LogUniform(u32, u32),
}

impl Sizes {
    /// Returns the length at `quantile` in `0.0..1.0`.
    pub fn get_length(self, quantile: f64) -> u32 {
        match self {
            Self::Uniform(low, high) => low + (quantile * f64::from(high - low + 1)) as u32,
            Self::LogUniform(low, high) => {
                let ratio = f64::from(high + 1) / f64::from(low);
                ((f64::from(low) * ratio.powf(quantile)) as u32).min(high)
            }
        }
    }

    pub fn get_mean_load_bits(self) -> f64 {
        const STEP_COUNT: u32 = 20_000;
        let sum: u64 = (0..STEP_COUNT)
            .map(|step| self.get_length((f64::from(step) + 0.5) / f64::from(STEP_COUNT)))
            .map(get_load_bytes)
            .sum();
        sum as f64 * 8.0 / f64::from(STEP_COUNT)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Profile {
    /// Requests per second. Reduced if the calls alone would exceed the load.
    pub request_rate: f64,
    /// On a slower link than this, `request_rate` falls in proportion.
    pub link_gbps: f64,
    /// Must be lengths that carry a label, which holds the length of the reply.
    pub request_sizes: Sizes,
    pub reply_sizes: Sizes,
    pub long_sizes: Option<Sizes>,
    /// `None` makes long messages one-way.
    pub long_reply_sizes: Option<Sizes>,
    pub zipf_exponent: f64,
    /// Requests sent at the same instant, to different hosts.
    pub fan_out: u32,
    /// Mean of the geometric number of queries in a burst.
    pub mean_burst_length: f64,
}

impl Profile {
    const LANMARK: Self = Self {
        request_rate: 1e6,
        link_gbps: 25.0,
        request_sizes: Sizes::Uniform(200, 1000),
        reply_sizes: Sizes::Uniform(200, 1000),
        long_sizes: Some(Sizes::LogUniform(1025, MAX_MESSAGE_BYTES)),
        long_reply_sizes: None,
        zipf_exponent: 1.0,
        fan_out: 1,
        mean_burst_length: 1.0,
    };

    /// Returns the lengths of `lanmark` as calls to uniform destinations.
    pub fn create_calls(max_long_bytes: u32) -> Self {
        Self {
            long_sizes: Some(Sizes::LogUniform(1025, max_long_bytes)),
            long_reply_sizes: Some(Self::LANMARK.reply_sizes),
            zipf_exponent: 0.0,
            ..Self::LANMARK
        }
    }
}

impl WorkloadName {
    /// Returns `None` for a workload that is a fixed list of messages.
    pub(super) fn get_profile(self) -> Option<Profile> {
        let mut profile = Profile::LANMARK;
        match self {
            Self::Lanmark => {}
            Self::Lanmark4x => (profile.request_rate, profile.link_gbps) = (4e6, 100.0),
            Self::LanmarkShort => profile.long_sizes = None,
            Self::Uniform => profile.zipf_exponent = 0.0,
            Self::Skewed => profile.zipf_exponent = 2.0,
            Self::Bursty => profile.mean_burst_length = 32.0,
            Self::FanOut => {
                profile.fan_out = 32;
                profile.zipf_exponent = 0.0;
                profile.request_sizes = Sizes::Uniform(100, 300);
                profile.reply_sizes = Sizes::Uniform(500, 1000);
            }
            Self::KeyValue => {
                profile.request_rate = 1.5e6;
                profile.zipf_exponent = 0.7;
                profile.request_sizes = Sizes::Uniform(24, 128);
                profile.reply_sizes = Sizes::LogUniform(24, 1024);
                profile.long_sizes = Some(Sizes::LogUniform(1025, 128 << 10));
            }
            Self::Storage => {
                profile.request_rate = 0.25e6;
                profile.long_sizes = Some(Sizes::LogUniform(256 << 10, MAX_MESSAGE_BYTES));
            }
            Self::Query => {
                profile.zipf_exponent = 0.5;
                profile.reply_sizes = Sizes::LogUniform(200, 1 << 20);
                profile.long_sizes = None;
            }
            Self::Incast => return None,
        }
        Some(profile)
    }
}
