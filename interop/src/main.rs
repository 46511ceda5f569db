//! The same server and clients over tframe or over HTTP/2, on one thread.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use tframe::{Config, Endpoint, ReplicaSet};
use tframe_interop::load::Load;
use tframe_interop::{AnyChannel, cases, create_routes, flight};
use tframe_tonic::Transport;
use tokio::signal::unix::{SignalKind, signal};
use tonic::transport::server::TcpIncoming;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
const WATCH_INTERVAL: Duration = Duration::from_millis(2);
const WARM_UP_DURATION: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Arguments {
    /// The server's address
    address: SocketAddr,
    /// A further replica of the server; the client then balances over all, and declares its RPCs idempotent
    #[arg(long = "replica", value_name = "ADDRESS", conflicts_with = "http2")]
    replicas: Vec<SocketAddr>,
    /// Use HTTP/2 instead of tframe, as a client with this many connections
    #[arg(long, value_name = "CONNECTIONS")]
    http2: Option<usize>,
    /// Call the services in this process, which shows what tonic and the load cost without a transport
    #[arg(long, conflicts_with_all = ["http2", "replicas"])]
    no_transport: bool,
    /// The HTTP/2 client's stream and connection windows
    #[arg(long, requires = "http2")]
    window_bytes: Option<u32>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print `ready` and serve; over tframe, SIGTERM drains
    Serve {
        /// The tframe endpoint's name
        #[arg(long)]
        name: Option<String>,
    },
    /// Run cases of gRPC's interoperability test description
    Check {
        /// A case to leave out
        #[arg(long, value_name = "CASE", value_parser = cases::CASE_NAMES)]
        except: Vec<String>,
    },
    /// Print `ready` after a warm-up, and then the figures of a load as JSON
    Measure {
        #[arg(long, default_value_t = 3.0)]
        seconds: f64,
        /// Streams that stay open and idle meanwhile
        #[arg(long, default_value_t = 0)]
        idle_streams: usize,
        #[command(subcommand)]
        load: Load,
    },
    /// Open idle streams and one RPC without a response, print `ready`, and wait to be killed
    Hold { stream_count: usize },
    /// Print the number of the server's open handlers, and again at each change
    Watch,
}

fn read_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().expect("CPU time is not negative")
}

fn count_sent_messages(endpoint: &Endpoint) -> u64 {
    let engines = endpoint.get_status().engines;
    engines
        .iter()
        .map(|engine| engine.counters["messages_accepted"])
        .sum()
}

/// The result of a load has the number of messages that `counted_endpoint` has sent.
async fn run_client(
    channels: &[impl AnyChannel],
    counted_endpoint: Option<&Endpoint>,
    command: Command,
) -> Result<()> {
    match command {
        Command::Serve { .. } => unreachable!("main runs the server"),
        Command::Check { except } => {
            for name in cases::CASE_NAMES
                .into_iter()
                .filter(|name| !except.iter().any(|other| other == name))
            {
                cases::run_case(name, channels[0].clone())
                    .await
                    .context(name)?;
            }
        }
        Command::Measure {
            seconds,
            idle_streams,
            load,
        } => {
            let _streams = flight::open_idle_streams(channels[0].clone(), idle_streams).await?;
            load.run_load(channels, WARM_UP_DURATION).await?;
            let start_count = counted_endpoint.map_or(0, count_sent_messages);
            println!("ready");
            let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
            let mut samples = load
                .run_load(channels, Duration::from_secs_f64(seconds))
                .await?;
            let seconds = start_time.elapsed().as_secs_f64();
            let cpu_seconds = (read_cpu_time() - start_cpu_time).as_secs_f64();
            samples.latencies.sort_unstable();
            let call_count = samples.latencies.len();
            let get_percentile_us = |percent: usize| {
                samples
                    .latencies
                    .get(call_count * percent / 100)
                    .map_or(0, Duration::as_micros)
            };
            println!(
                r#"{{"seconds": {seconds}, "cpu_seconds": {cpu_seconds}, "calls": {call_count}, "bytes": {}, "p50_us": {}, "p99_us": {}, "max_us": {}, "sent_messages": {}}}"#,
                samples.byte_count,
                get_percentile_us(50),
                get_percentile_us(99),
                samples.latencies.last().map_or(0, Duration::as_micros),
                counted_endpoint.map_or(0, count_sent_messages) - start_count,
            );
        }
        Command::Hold { stream_count } => {
            let _streams = flight::open_idle_streams(channels[0].clone(), stream_count).await?;
            println!("ready");
            let mut client = flight::create_client(channels[0].clone());
            client
                .poll_flight_info(arrow_flight::FlightDescriptor::new_cmd(""))
                .await?;
        }
        Command::Watch => {
            let mut previous_count = None;
            loop {
                let count = flight::count_open_handlers(channels[0].clone()).await?;
                if previous_count.replace(count) != Some(count) {
                    println!("{count}");
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        }
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments {
        address,
        replicas,
        http2,
        no_transport,
        window_bytes,
        command,
    } = Arguments::parse();
    match (command, http2) {
        (Command::Serve { name }, None) => {
            let transport = Transport::bind(
                address,
                &Config {
                    name,
                    ..Config::default()
                },
            )?;
            let mut termination = signal(SignalKind::terminate())?;
            tokio::spawn(transport.serve(create_routes()));
            transport.get_endpoint().wait_until_ready().await;
            println!("ready");
            termination.recv().await;
            transport.shut_down(DRAIN_TIMEOUT).await;
            Ok(())
        }
        (Command::Serve { .. }, Some(_)) => {
            let incoming = TcpIncoming::bind(address)?.with_nodelay(Some(true));
            println!("ready");
            let mut server = tonic::transport::Server::builder();
            Ok(server
                .add_routes(create_routes())
                .serve_with_incoming(incoming)
                .await?)
        }
        (command, None) if no_transport => run_client(&[create_routes()], None, command).await,
        (command, None) if !replicas.is_empty() => {
            let transport = Transport::new(Endpoint::bind_client(address, &Config::default())?);
            let replicas = ReplicaSet::new(
                transport.get_endpoint(),
                [address].into_iter().chain(replicas),
            );
            run_client(
                &[transport.create_balanced_channel(replicas.with_idempotent_calls())],
                Some(transport.get_endpoint()),
                command,
            )
            .await
        }
        (command, None) => {
            run_client(
                &[tframe_tonic::Channel::connect(address, &Config::default())?],
                None,
                command,
            )
            .await
        }
        (command, Some(connection_count)) => {
            let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}"))?
                .initial_stream_window_size(window_bytes)
                .initial_connection_window_size(window_bytes);
            let channels: Vec<_> = (0..connection_count)
                .map(|_| endpoint.connect_lazy())
                .collect();
            run_client(&channels, None, command).await
        }
    }
}
