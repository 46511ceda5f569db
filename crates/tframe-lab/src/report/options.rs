//! Command-line options shared by `tframe sim` and `tframe bench`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tframe_fabric::{NetworkConfig, NicConfig};

use super::Window;
use crate::workload::{Parameters, Trace, Workload, WorkloadName, read_text_file};

/// The queueing of the switches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SwitchKind {
    /// One queue per port, no ECN
    #[default]
    Fifo,
    /// Two DSCP classes and ECN
    Priority,
}

/// The network and the traffic of a run.
#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct RunOptions {
    /// Number of hosts
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u32).range(2..=4096))]
    pub hosts: u32,
    /// Rate of each host's link [default: 25; 100 for lanmark-4x]
    #[arg(long, value_name = "G", value_parser = |text: &str| parse_number(text, 0.001..=1600.0))]
    pub link_gbps: Option<f64>,
    /// Queueing of the switches [default: fifo]
    #[arg(long, value_enum)]
    pub switch: Option<SwitchKind>,
    /// Offered load as a fraction of the link rate
    #[arg(long, value_name = "L", default_value_t = 0.8, value_parser = |text: &str| parse_number(text, 0.000_001..=4.0))]
    pub load: f64,
    /// Time during which messages are scheduled, warm-up included
    #[arg(long, value_name = "D", value_parser = |text: &str| parse_number(text, 0.001..=86_400_000.0))]
    pub duration_ms: Option<f64>,
    /// Time before measurement starts [default: a fifth of the duration; 0 for a trace]
    #[arg(long, value_name = "W", value_parser = |text: &str| parse_number(text, 0.0..=86_400_000.0))]
    pub warmup_ms: Option<f64>,
    /// Seed of all random choices
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub seed: u64,
    /// Generated traffic
    #[arg(long, value_enum, value_name = "NAME", default_value_t)]
    pub workload: WorkloadName,
    /// Replay a CSV file with the header time_ns,source,destination,request_bytes,reply_bytes
    #[arg(long, value_name = "FILE", conflicts_with = "workload")]
    pub trace: Option<PathBuf>,
    /// Senders of the incast workload [default: all hosts but one]
    #[arg(long, value_name = "N")]
    pub senders: Option<u32>,
    /// Message length of the incast workload [default: 1000]
    #[arg(long, value_name = "BYTES")]
    pub message_bytes: Option<u32>,
    /// TOML file that changes the reference network
    #[arg(long, value_name = "FILE")]
    pub network: Option<PathBuf>,
    /// Open flows on demand instead of before time 0
    #[arg(long)]
    pub cold: bool,
    /// Generate certificates, and require mutual TLS of the framed transport
    #[arg(long)]
    #[serde(default)]
    pub tls: bool,
    /// Print one JSON object instead of a table
    #[arg(long)]
    pub json: bool,
}

impl Default for RunOptions {
    fn default() -> Self {
        get_default_args()
    }
}

/// Returns the options of an empty command line.
pub(crate) fn get_default_args<T: clap::Args>() -> T {
    let matches = T::augment_args(clap::Command::new("run")).get_matches_from(["run"]);
    T::from_arg_matches(&matches).expect("every option has a default")
}

pub(crate) fn parse_number(text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    (text.parse().ok())
        .filter(|value| range.contains(value))
        .ok_or_else(|| {
            format!(
                "expected a number from {} to {}",
                range.start(),
                range.end()
            )
        })
}

impl RunOptions {
    /// Returns the reference network, changed by `--network` and then by the other options.
    pub fn create_network_config(&self) -> Result<NetworkConfig> {
        let mut config = match &self.network {
            Some(path) => NetworkConfig::from_toml(&read_text_file(path)?)
                .with_context(|| format!("invalid network file {path:?}"))?,
            None if self.workload == WorkloadName::Lanmark4x => NetworkConfig {
                link_gbps: 100.0,
                nic: NicConfig {
                    rss_queues: 16,
                    ..NicConfig::default()
                },
                ..NetworkConfig::default()
            },
            None => NetworkConfig::default(),
        };
        config.link_gbps = self.link_gbps.unwrap_or(config.link_gbps);
        config.switch.kind = match self.switch {
            Some(SwitchKind::Fifo) => tframe_fabric::SwitchKind::Fifo,
            Some(SwitchKind::Priority) => tframe_fabric::SwitchKind::Priority,
            None => config.switch.kind,
        };
        Ok(config)
    }

    /// Returns the traffic and its measured interval, for links of `link_gbps` that each carry
    /// `endpoints_per_host` sources.
    pub fn create_workload(
        &self,
        link_gbps: f64,
        endpoints_per_host: u32,
        default_duration_ms: f64,
    ) -> Result<(Workload, Window)> {
        let parameters = Parameters {
            host_count: self.hosts * endpoints_per_host,
            hosts_per_link: endpoints_per_host,
            link_gbps,
            load: self.load,
            duration_ns: (self.duration_ms.unwrap_or(default_duration_ms) * 1e6) as u64,
            seed: self.seed,
        };
        let host_count = self.hosts;
        let replay =
            |trace: Trace| Workload::replay(trace.divide_hosts(endpoints_per_host), parameters);
        let is_incast = self.workload == WorkloadName::Incast;
        ensure!(
            is_incast || (self.senders.is_none() && self.message_bytes.is_none()),
            "--senders and --message-bytes apply only to incast; add --workload incast"
        );
        let workload = if let Some(path) = &self.trace {
            replay(Trace::read_file(path, host_count)?)
        } else if is_incast {
            let sender_count = self.senders.unwrap_or(host_count - 1);
            let message_bytes = self.message_bytes.unwrap_or(1000);
            let trace = Trace::create_incast(host_count, sender_count, message_bytes)?;
            replay(trace)
        } else {
            Workload::generate(self.workload, parameters)?
        };
        let window = workload.get_window(self.warmup_ms.map(|warmup| (warmup * 1e6) as u64));
        ensure!(
            window.start_ns < window.end_ns,
            "--warmup-ms {} leaves nothing of the {} ms of traffic to measure; lower it",
            window.start_ns as f64 / 1e6,
            window.end_ns as f64 / 1e6
        );
        Ok((workload, window))
    }
}
