//! `tframe stat`.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use tframe::{DaemonStatus, EndpointStatus, EngineStatus, Histogram, Nanos};

use crate::endpoint::select_peer;
use crate::text::{escape_text, format_duration, format_table};

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RESPONSE_BYTES: u64 = 256 << 20;

/// Show the load, latency, counters, peers and slow messages of a running endpoint
#[derive(clap::Args)]
pub struct Args {
    /// The endpoint's metrics_address, as IP:PORT or HOST:PORT
    #[arg(required_unless_present = "daemon")]
    address: Option<String>,
    /// List the clients of the daemon at this socket; ADDRESS then selects one by its name or bound address
    #[arg(long, value_name = "SOCKET")]
    daemon: Option<PathBuf>,
    /// Time between the two samples that give rates and load
    #[arg(long, value_name = "MS", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    interval_ms: u32,
    /// Also list each peer
    #[arg(long)]
    peers: bool,
    /// Also list recent slow messages, and where their time went
    #[arg(long)]
    slow: bool,
    /// Print one complete snapshot as JSON
    #[arg(long)]
    json: bool,
}

/// Prints the status.
pub fn run(args: Args) -> anyhow::Result<()> {
    let fetch: Box<dyn Fn() -> anyhow::Result<EndpointStatus>> = match (&args.address, &args.daemon)
    {
        (None, Some(path)) => return print_daemon(path, &args),
        (Some(client), Some(path)) => Box::new(|| fetch_client(path, client)),
        (address, None) => {
            let address = select_peer(address.as_deref().unwrap_or_default(), None)?;
            Box::new(move || {
                fetch_status(address).with_context(|| {
                    format!("no status at {address}; set metrics_address in the endpoint's configuration and give that address")
                })
            })
        }
    };
    let mut output = io::stdout().lock();
    let earlier = fetch()?;
    if args.json {
        writeln!(output, "{}", serde_json::to_string(&earlier)?)?;
        return check_health(&earlier);
    }
    std::thread::sleep(Duration::from_millis(args.interval_ms.into()));
    let status = fetch()?;
    check_health(&status)?;
    ensure!(
        status.incarnation == earlier.incarnation,
        "the endpoint restarted between two samples; try again"
    );
    writeln!(
        output,
        "{} at {}, device {}, incarnation {}, up {}",
        escape_text(&status.name),
        status.address,
        escape_text(&status.device),
        escape_text(&status.incarnation),
        format_nanos(status.uptime_ns)
    )?;
    write_tls(&mut output, &status)?;
    let mut tables = vec![
        format_engines(&earlier, &status),
        format_latency(&status),
        format_counters(&earlier, &status),
    ];
    tables.extend(args.peers.then(|| format_peers(&status)));
    tables.extend(args.slow.then(|| format_slow_messages(&status)));
    Ok(tables
        .iter()
        .try_for_each(|table| write!(output, "\n{table}"))?)
}

fn write_tls(output: &mut impl Write, status: &EndpointStatus) -> io::Result<()> {
    let engines = status.engines.iter();
    if let Some(tls) = &status.tls {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        writeln!(
            output,
            "TLS as {}, valid for {:.1} more hours, {} reloads, {} plaintext sessions",
            escape_text(&tls.principal),
            (tls.valid_until_s as f64 - now.as_secs_f64()) / 3600.0,
            tls.reload_count,
            engines
                .clone()
                .map(|engine| engine.plaintext_sessions)
                .sum::<usize>()
        )?;
        if let Some(error) = &tls.reload_error {
            writeln!(output, "cannot reload {}", escape_text(error))?;
        }
    }
    (engines.filter_map(|engine| engine.last_authentication_failure.as_deref()))
        .try_for_each(|cause| writeln!(output, "unauthenticated {}", escape_text(cause)))
}

fn check_health(status: &EndpointStatus) -> anyhow::Result<()> {
    if let Some(reason) = status.get_down_reason() {
        bail!(
            "{} carries no messages, because {reason}",
            escape_text(&status.name)
        );
    }
    Ok(())
}

fn fetch_daemon(path: &Path) -> anyhow::Result<DaemonStatus> {
    DaemonStatus::fetch(path)
        .with_context(|| format!("no status from the daemon at {}", path.display()))
}

/// `client` is a name or a bound address.
fn fetch_client(path: &Path, client: &str) -> anyhow::Result<EndpointStatus> {
    (fetch_daemon(path)?.clients.into_iter())
        .map(|status| status.endpoint)
        .find(|endpoint| endpoint.name == client || client.parse() == Ok(endpoint.address))
        .with_context(|| {
            format!("the daemon shows this user no client {client:?}; omit it to list the clients")
        })
}

fn print_daemon(path: &Path, args: &Args) -> anyhow::Result<()> {
    let mut output = io::stdout().lock();
    let earlier = fetch_daemon(path)?;
    if args.json {
        return Ok(writeln!(output, "{}", serde_json::to_string(&earlier)?)?);
    }
    std::thread::sleep(Duration::from_millis(args.interval_ms.into()));
    let status = fetch_daemon(path)?;
    ensure!(
        status.uptime_ns > earlier.uptime_ns,
        "the daemon restarted between two samples; try again"
    );
    let elapsed_ns = (status.uptime_ns - earlier.uptime_ns) as f64;
    let format_load = |(before, after): (&u64, &u64)| {
        format!(
            "{:.0}%",
            after.saturating_sub(*before) as f64 * 100.0 / elapsed_ns
        )
    };
    let format_loads = |before: &[u64], after| {
        Vec::from_iter(std::iter::zip(before, after).map(format_load)).join(" ")
    };
    writeln!(
        output,
        "daemon up {}, worker load {}, worker CPU {}, {} attaches, {} rejections",
        format_nanos(status.uptime_ns),
        format_loads(&earlier.worker_busy_ns, &status.worker_busy_ns),
        format_loads(&earlier.worker_cpu_ns, &status.worker_cpu_ns),
        status.attach_count,
        status.rejection_count
    )?;
    for device in &status.devices {
        writeln!(output, "device {}", escape_text(device))?;
    }
    let rows = status.clients.iter().map(|client| {
        let endpoint = &client.endpoint;
        let before = earlier
            .clients
            .iter()
            .find(|other| other.endpoint.incarnation == endpoint.incarnation);
        let format_rate = |name| {
            let count = endpoint.sum_counter(name)
                - before.map_or(0, |before| before.endpoint.sum_counter(name));
            format!("{:.0}", count as f64 * 1e9 / elapsed_ns)
        };
        [
            escape_text(&endpoint.name),
            endpoint.address.to_string(),
            client.process_id.to_string(),
            client.user_id.to_string(),
            client.worker.to_string(),
            escape_text(&endpoint.device),
            endpoint.peers.len().to_string(),
            format_rate("messages_accepted"),
            format_rate("messages_delivered"),
        ]
    });
    let header = [
        "CLIENT",
        "ADDRESS",
        "PID",
        "UID",
        "WORKER",
        "DEVICE",
        "PEERS",
        "SENT/S",
        "RECEIVED/S",
    ];
    Ok(write!(output, "\n{}", format_table(header, rows))?)
}

fn fetch_status(address: SocketAddr) -> anyhow::Result<EndpointStatus> {
    let mut connection = TcpStream::connect_timeout(&address, TIMEOUT)?;
    connection.set_read_timeout(Some(TIMEOUT))?;
    let request = format!("GET /status HTTP/1.0\r\nHost: {address}\r\n\r\n");
    connection.write_all(request.as_bytes())?;
    let mut response = String::new();
    connection
        .take(MAX_RESPONSE_BYTES)
        .read_to_string(&mut response)
        .context("no HTTP response")?;
    let (_, body) = response
        .split_once("\r\n\r\n")
        .context("the response is not HTTP")?;
    serde_json::from_str(body)
        .ok()
        .context("the response is not a tframe status")
}

fn format_nanos(nanoseconds: Nanos) -> String {
    format_duration(Duration::from_nanos(nanoseconds))
}

/// Returns the growth from `earlier` to `later` per second.
fn compute_rate(earlier: (&EndpointStatus, u64), later: (&EndpointStatus, u64)) -> f64 {
    let elapsed_ns = later.0.uptime_ns.saturating_sub(earlier.0.uptime_ns).max(1);
    later.1.saturating_sub(earlier.1) as f64 * 1e9 / elapsed_ns as f64
}

fn format_engines(earlier: &EndpointStatus, status: &EndpointStatus) -> String {
    let rows =
        status
            .engines
            .iter()
            .zip(&earlier.engines)
            .enumerate()
            .map(|(index, (engine, before))| {
                let load = compute_rate((earlier, before.busy_ns), (status, engine.busy_ns)) / 1e7;
                [
                    index.to_string(),
                    if engine.age_ns < 400_000_000 || engine.counters != before.counters {
                        format!("{load:.0}%")
                    } else {
                        format!("not polled for {}", format_nanos(engine.age_ns))
                    },
                    engine.peer_count.to_string(),
                    engine.framed_sessions.to_string(),
                    engine.fallback_sessions.to_string(),
                    engine.queued_short_messages.to_string(),
                    engine.queued_long_bytes.to_string(),
                ]
            });
    format_table(
        [
            "ENGINE",
            "LOAD",
            "PEERS",
            "FRAMED",
            "FALLBACK",
            "QUEUED SHORT",
            "QUEUED LONG BYTES",
        ],
        rows,
    )
}

fn format_latency(status: &EndpointStatus) -> String {
    let format_row = |name: &str, select: fn(&EngineStatus) -> &Histogram| {
        let mut buckets = [0u64; 24];
        for engine in &status.engines {
            buckets
                .iter_mut()
                .zip(&select(engine).buckets)
                .for_each(|(sum, count)| *sum += count);
        }
        let total: u64 = buckets.iter().sum();
        let format_percentile = |quantile: f64| {
            let mut count = 0;
            let index = buckets.iter().position(|bucket| {
                count += bucket;
                count > 0 && count as f64 >= total as f64 * quantile
            });
            match index {
                None => "-".into(),
                Some(index) if index + 1 == buckets.len() => {
                    format!("> {}", format_nanos(512 << index))
                }
                Some(index) => format!("< {}", format_nanos(1024 << index)),
            }
        };
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(format_percentile);
        [name.into(), total.to_string(), p50, p99, p999]
    };
    let rows = [
        format_row("short", |engine| &engine.short_latency),
        format_row("long", |engine| &engine.long_latency),
        format_row("reply", |engine| &engine.reply_latency),
    ];
    format_table(["SEND TO RECEIPT", "MESSAGES", "P50", "P99", "P99.9"], rows)
}

/// Lists the counters that are not 0.
fn format_counters(earlier: &EndpointStatus, status: &EndpointStatus) -> String {
    let names: BTreeSet<_> = status
        .engines
        .iter()
        .flat_map(|engine| engine.counters.keys())
        .collect();
    let rows = names.into_iter().filter_map(|name| {
        let total = status.sum_counter(name);
        let rate = compute_rate((earlier, earlier.sum_counter(name)), (status, total));
        (total > 0).then(|| [escape_text(name), total.to_string(), format!("{rate:.0}")])
    });
    format_table(["COUNTER", "TOTAL", "PER SECOND"], rows)
}

fn format_peers(status: &EndpointStatus) -> String {
    let format_text = |text: &Option<String>| escape_text(text.as_deref().unwrap_or("-"));
    let rows = status.peers.iter().map(|peer| {
        [
            format_text(&peer.name),
            format_text(&peer.address.map(|address| address.to_string())),
            peer.engine.to_string(),
            format_text(&peer.path),
            format_nanos(peer.rtt_ns),
            peer.messages_sent.to_string(),
            peer.messages_received.to_string(),
            peer.unresolved_messages.to_string(),
            peer.bytes_retransmitted.to_string(),
            format_text(&peer.principal),
            format_text(&peer.degradation),
        ]
    });
    let header = [
        "PEER",
        "ADDRESS",
        "ENGINE",
        "PATH",
        "RTT",
        "SENT",
        "RECEIVED",
        "UNRESOLVED",
        "RETRANSMITTED BYTES",
        "PRINCIPAL",
        "DEGRADATION",
    ];
    format_table(header, rows)
}

fn format_slow_messages(status: &EndpointStatus) -> String {
    let rows = status.slow_messages.iter().map(|message| {
        let [network, reader, network_and_reader] = match message.network_and_reader_ns {
            None => [Some(message.network_ns), Some(message.reader_ns), None],
            sum_ns => [None, None, sum_ns],
        }
        .map(|interval_ns| interval_ns.map_or("-".into(), format_nanos));
        [
            escape_text(&message.peer),
            message.length.to_string(),
            format_nanos(message.age_ns),
            format_nanos(message.send_queue_ns),
            format_nanos(message.retransmission_ns),
            network,
            reader,
            network_and_reader,
        ]
    });
    format_table(
        [
            "SLOW MESSAGE TO",
            "BYTES",
            "AGO",
            "SEND QUEUE",
            "RETRANSMISSION",
            "NETWORK",
            "READER",
            "NETWORK + READER",
        ],
        rows,
    )
}
