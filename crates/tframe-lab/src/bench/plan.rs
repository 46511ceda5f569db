//! The division of the machine's cores among hosts and emulator.

use anyhow::{Result, ensure};
use tframe_fabric::Network;

use super::{BenchOptions, EndpointMode};
use crate::emulator::{Attachment, ThreadCounts, ThreadLayout};
use crate::transport::TransportKind;

/// Link rate that one transport core serves under `lanmark`.
const GBPS_PER_HOST_CORE: f64 = 7.0;
const MAX_HOST_CORES: usize = 8;
const MAX_DEFAULT_HOST_CORES: usize = 4;
/// Sum of the ring-attached links' rates that one shard serves.
const GBPS_PER_SHARD: f64 = 8.5;
/// The same for vhost, where a shard copies no payload.
const GBPS_PER_VHOST_SHARD: f64 = 17.0;
const MAX_THREADS: usize = 64;

#[derive(Debug)]
pub(super) struct Plan {
    pub attachment: Attachment,
    /// `queues` is also the number of transport threads of each host.
    pub counts: ThreadCounts,
    /// Whether every thread has a core, so that all can poll.
    pub busy_poll: bool,
}

/// The loops of the bulk traffic sleep, and leave the receive path to the emulator's writers.
pub(super) fn get_bulk_core_count(host_count: usize) -> usize {
    host_count.div_ceil(4)
}

/// Fills in the thread counts that `options` leaves open.
pub(super) fn plan_threads(
    options: &BenchOptions,
    network: &Network,
    core_count: usize,
) -> Result<Plan> {
    let (host_count, link_gbps) = (network.get_host_count(), network.get_config().link_gbps);
    let attachment = match options.transport {
        TransportKind::Framed => options.attach,
        _ => Attachment::Tap,
    };
    if attachment == Attachment::Vhost {
        tframe::DpdkConfig::check_support()?;
        ensure!(
            options.endpoints != Some(EndpointMode::PerCore),
            "with --attach vhost one endpoint owns the host's port; remove --endpoints per-core"
        );
    }
    ensure!(
        !options.daemon
            || (options.transport, attachment) == (TransportKind::Framed, Attachment::Tap),
        "--daemon needs --transport framed and --attach tap"
    );
    ensure!(
        !options.run.tls || options.transport == TransportKind::Framed,
        "--tls needs --transport framed; quic is always encrypted, and the TCP baselines never are"
    );
    // Under Zipf(1.0) the busiest peer has this share of the traffic, and one core serves a peer.
    let peer_share = 1.0 / (1..host_count).map(|rank| 1.0 / rank as f64).sum::<f64>();
    let is_per_core = options.daemon
        || options.endpoints.map_or(
            attachment == Attachment::Ring && peer_share * link_gbps > GBPS_PER_HOST_CORE,
            |mode| mode == EndpointMode::PerCore,
        );
    // The hosts get at most two thirds of the cores, and no core without a peer to own.
    let max_host_cores = if is_per_core {
        MAX_DEFAULT_HOST_CORES
    } else {
        MAX_DEFAULT_HOST_CORES.min(host_count - 1)
    };
    let default_host_cores = ((link_gbps / GBPS_PER_HOST_CORE).ceil() as usize)
        .min(2 * core_count / 3 / host_count)
        .clamp(1, max_host_cores);
    let host_cores = options.cores.map_or(default_host_cores, usize::from);
    ensure!(
        host_cores <= MAX_HOST_CORES,
        "--cores {host_cores} exceeds the {MAX_HOST_CORES} queues of a host; lower it"
    );
    let endpoints = if is_per_core { host_cores } else { 1 };

    let max_shards = ThreadLayout::get_max_shard_count(network, endpoints);
    let useful_shards = match (options.emulator_shards, attachment) {
        (Some(shards), _) => shards.into(),
        (None, Attachment::Tap) => 1,
        (None, Attachment::Vhost) => {
            ((host_count as f64 * link_gbps / GBPS_PER_VHOST_SHARD).ceil() as usize).min(max_shards)
        }
        (None, Attachment::Ring) => {
            ((host_count as f64 * link_gbps / GBPS_PER_SHARD).ceil() as usize).min(max_shards)
        }
    };
    // A writer for each host and a reader for every two.
    let useful_port_threads = match attachment != Attachment::Ring || options.tcp_share.is_some() {
        true => host_count + host_count.div_ceil(2),
        false => 0,
    };

    let bulk_cores = options
        .tcp_share
        .map_or(0, |_| get_bulk_core_count(host_count));
    let spare_cores = core_count
        .saturating_sub(host_count * (host_cores + usize::from(options.daemon)) + bulk_cores);
    let available_cores = match spare_cores {
        0 => (core_count / 3).max(1),
        _ => spare_cores,
    };
    let min_threads = options.emulator_shards.map_or(1, usize::from);
    let default_threads = (useful_shards + useful_port_threads)
        .min(available_cores)
        .clamp(min_threads, MAX_THREADS);
    let threads = (options.emulator_threads).map_or(default_threads, usize::from);
    ensure!(
        min_threads <= threads.min(max_shards),
        "--emulator-shards {min_threads} is too many: this network divides into at most \
         {max_shards} and the emulator has {threads} threads; lower it"
    );
    Ok(Plan {
        attachment,
        counts: ThreadCounts {
            threads,
            shards: useful_shards.min(threads),
            queues: host_cores,
            endpoints,
        },
        busy_poll: threads <= spare_cores,
    })
}
