//! `tframe ping`.

use std::io::Write;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::ensure;
use tframe::SendError;

use crate::endpoint::{ConfigOptions, StopFlag, select_peer};
use crate::probe::{Prober, anonymize_config, find_source_ip};
use crate::text::{escape_text, format_duration};

/// Measure the round trip to an endpoint; its application sees no message
#[derive(clap::Args)]
pub struct Args {
    /// The endpoint, as IP:PORT or HOST:PORT
    peer: String,
    /// Number of probes; the first includes the handshake
    #[arg(short, long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Length of each probe
    #[arg(short, long, value_name = "BYTES", default_value_t = 64)]
    size: usize,
    /// Time between probes
    #[arg(short, long, value_name = "MS", default_value_t = 200)]
    interval_ms: u32,
    /// Time until a probe fails
    #[arg(long, value_name = "MS", default_value_t = 2000)]
    timeout_ms: u32,
    /// Local address [default: a free port on the route's source address]
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
    #[command(flatten)]
    config: ConfigOptions,
}

/// Prints a line per probe and a summary. Fails if any probe fails.
pub fn run(args: Args) -> anyhow::Result<()> {
    let config = anonymize_config(args.config.load_config()?);
    let (length, limit) = (args.size, config.limits.max_message_bytes);
    ensure!(length <= limit, SendError::TooLarge { length, limit });
    let peer = select_peer(&args.peer, args.bind.map(|address| address.ip()))?;
    let address = match args.bind {
        Some(address) => address,
        None => (find_source_ip(peer)?, 0).into(),
    };
    let mut prober = Prober::open(address, peer, &config)?;
    let stop = StopFlag::install(prober.poller.get_waker())?;
    let mut output = std::io::stdout().lock();
    let (mut round_trips, mut failed_count) = (Vec::new(), 0);
    let mut next_time = Instant::now();
    for number in 1..=args.count {
        prober.wait_until(next_time, |_| stop.is_set());
        if stop.is_set() {
            break;
        }
        next_time = Instant::now() + Duration::from_millis(args.interval_ms.into());
        match prober.send_probe(length, Duration::from_millis(args.timeout_ms.into())) {
            Ok(answer) => {
                let (name, principal) = (prober.get_peer_status())
                    .map_or((None, None), |status| (status.name, status.principal));
                let principal = principal.map(|text| format!(" principal={}", escape_text(&text)));
                writeln!(
                    output,
                    "{length} bytes to {} ({peer}): probe={number} path={} time={}{}",
                    escape_text(&name.unwrap_or_default()),
                    answer.path.as_str(),
                    format_duration(answer.round_trip),
                    principal.unwrap_or_default()
                )?;
                round_trips.push(answer.round_trip);
            }
            Err(reason) => {
                writeln!(
                    output,
                    "{length} bytes to {peer}: probe={number} failed: {}",
                    reason
                )?;
                failed_count += 1;
            }
        }
    }
    round_trips.sort_unstable();
    write!(
        output,
        "{} confirmed, {failed_count} failed",
        round_trips.len()
    )?;
    if let Some(last) = round_trips.len().checked_sub(1) {
        for (label, percent) in [("min", 0), ("p50", 50), ("p99", 99), ("max", 100)] {
            let index = (round_trips.len() * percent / 100).min(last);
            write!(output, ", {label} {}", format_duration(round_trips[index]))?;
        }
    }
    writeln!(output)?;
    ensure!(
        failed_count == 0,
        "{failed_count} probes failed; run `tframe doctor {peer}` for the cause, with the same --config, --daemon and --tcp-only"
    );
    Ok(())
}
