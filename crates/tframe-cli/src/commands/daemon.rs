//! `tframe daemon`.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tframe::{Config, DeviceChoice};
use tframe_daemon::Daemon;
use tracing::level_filters::LevelFilter;

use crate::log;

/// How long after the drain timeout the clients may take to read their last outcomes.
const EXIT_GRACE: Duration = Duration::from_millis(500);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Run the engines of this machine's applications, which then need no privileges
#[derive(clap::Args)]
pub struct Args {
    /// Unix socket on which applications attach; its directory's permissions decide who may
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// Settings in TOML: the device, the number of engine threads, and the limits of each application
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// A local address whose device is opened before readiness; a DPDK port serves the first [default with DPDK: that of the only TAP interface]
    #[arg(long, value_name = "IP")]
    address: Vec<IpAddr>,
    /// How long SIGINT or SIGTERM waits for the applications' messages in flight
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    drain_timeout_ms: u32,
    /// The least severe events to print: off, error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
}

/// Runs until SIGINT or SIGTERM, and then drains until a second one. SIGHUP reconnects.
pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args
        .config
        .map(Config::load)
        .transpose()?
        .unwrap_or_default();
    let mut signals =
        Signals::new([SIGHUP, SIGINT, SIGTERM]).context("cannot install signal handlers")?;
    // Each client takes about 15 descriptors.
    crate::endpoint::raise_descriptor_limit()?;
    log::collect_events(args.log_level);
    log::start_writer()?;
    let mut addresses = args.address;
    if addresses.is_empty() && config.device == DeviceChoice::Dpdk {
        addresses = tframe_io::exception::list_tap_addresses()?;
        ensure!(
            addresses.len() == 1,
            "{} TAP interfaces have an address; create one for dpdk.port with `ip tuntap add NAME mode tap`, or select one with --address",
            addresses.len()
        );
    }
    let mut daemon = Daemon::start_with_devices(&args.socket, &config, &addresses)?;
    log::write_line(format_args!(
        "tframe daemon: listening on {}",
        args.socket.display()
    ));
    sd_notify::notify(false, &[sd_notify::NotifyState::Ready])
        .context("cannot write to NOTIFY_SOCKET")?;
    while signals.forever().next() == Some(SIGHUP) {
        tracing::info!("reconnecting every client");
        daemon.reconnect_all();
    }
    tracing::info!("draining");
    let timeout = Duration::from_millis(args.drain_timeout_ms.into());
    // Returns false after a second signal.
    let mut wait_while = |timeout: Duration, condition: &dyn Fn() -> bool| {
        let deadline = Instant::now() + timeout;
        while condition() && Instant::now() < deadline {
            if signals.pending().any(|signal| signal != SIGHUP) {
                return false;
            }
            std::thread::sleep(DRAIN_POLL_INTERVAL);
        }
        true
    };
    daemon.prepare_drain(timeout);
    if wait_while(timeout.max(EXIT_GRACE), &|| !daemon.is_drain_prepared()) {
        daemon.begin_drain(timeout);
        wait_while(timeout + EXIT_GRACE, &|| daemon.has_clients());
    }
    Ok(())
}
