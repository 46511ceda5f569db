//! A small analytics service on Arrow Flight: two coordinators, and three shards with two replicas each.
//!
//! `cargo run --release --manifest-path interop/Cargo.toml --example analytics` starts those eight processes on
//! loopback, and queries them while they are killed and rolled. It checks every result, and exits with status 1
//! if a query fails.

mod server;
mod service;
mod table;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use tokio::task::{JoinSet, spawn_blocking};

use crate::server::{
    FIRST_COORDINATOR_INDEX, SERVER_COUNT, bind_transport, list_replicas, run_server,
};
use crate::service::{Client, connect_replicas, gather_totals};
use crate::table::{MAX_AMOUNT, Totals, create_sales};

/// How long a killed process stays down, and the load continues after each phase's faults.
const SETTLING_TIME: Duration = Duration::from_millis(500);
/// The number of different queries.
const QUERY_COUNT: u64 = 20;

#[derive(Clone, Copy, Parser)]
struct Arguments {
    /// The first of the servers' eight ports
    #[arg(long, default_value_t = 7100, value_parser = clap::value_parser!(u16).range(1..65_528))]
    first_port: u16,
    /// Queries per second
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// Run one server
    #[arg(long, hide = true)]
    server_index: Option<usize>,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    NoFault,
    KillShard,
    KillCoordinator,
    RollAllServers,
}

/// The server processes. Each ends when this process does, because its standard input then closes.
struct Cluster {
    first_port: u16,
    processes: Vec<Child>,
}

impl Cluster {
    fn start(first_port: u16) -> Result<Self> {
        let processes = (0..SERVER_COUNT).map(|index| spawn_server(first_port, index));
        let mut processes = processes.collect::<Result<Vec<_>>>()?;
        processes.iter_mut().try_for_each(wait_until_ready)?;
        Ok(Self {
            first_port,
            processes,
        })
    }

    fn replace_server(&mut self, index: usize, is_killed: bool) -> Result<()> {
        let process = &mut self.processes[index];
        if is_killed {
            process.kill()?;
            sleep(SETTLING_TIME);
        }
        // This closes its standard input first.
        process.wait()?;
        *process = spawn_server(self.first_port, index)?;
        wait_until_ready(process)
    }

    fn run_phase(mut self, phase: Phase) -> Result<Self> {
        match phase {
            Phase::NoFault => {}
            Phase::KillShard => self.replace_server(0, true)?,
            Phase::KillCoordinator => self.replace_server(FIRST_COORDINATOR_INDEX, true)?,
            Phase::RollAllServers => {
                (0..SERVER_COUNT).try_for_each(|index| self.replace_server(index, false))?
            }
        }
        sleep(SETTLING_TIME);
        Ok(self)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.processes
            .iter_mut()
            .for_each(|process| drop(process.stdin.take()));
        self.processes
            .iter_mut()
            .for_each(|process| _ = process.wait());
    }
}

fn spawn_server(first_port: u16, index: usize) -> Result<Child> {
    Ok(Command::new(std::env::current_exe()?)
        .args([
            format!("--first-port={first_port}"),
            format!("--server-index={index}"),
        ])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?)
}

fn wait_until_ready(process: &mut Child) -> Result<()> {
    let output = process.stdout.take().expect("the output is piped");
    let length = BufReader::new(output).read_line(&mut String::new())?;
    ensure!(length > 0, "a server exited before it was ready");
    Ok(())
}

/// Starts queries at `rate` until `faults` ends. Returns its result, and the sorted latencies.
async fn run_load<T>(
    client: &Client,
    rate: u32,
    expected_results: &'static [(u64, Totals)],
    faults: impl Future<Output = T>,
) -> Result<(T, Vec<Duration>)> {
    let (mut faults, mut queries) = (std::pin::pin!(faults), JoinSet::new());
    let mut schedule = tokio::time::interval(Duration::from_secs(1) / rate);
    let result = loop {
        let due_time = tokio::select! {
            time = schedule.tick() => time,
            result = &mut faults => break result,
        };
        let client = client.clone();
        let (min_amount, expected) = &expected_results[fastrand::usize(..expected_results.len())];
        queries.spawn(async move {
            let totals = gather_totals(&[client], *min_amount).await?;
            ensure!(
                totals == *expected,
                "the query from {min_amount} gave {totals:?}, not {expected:?}"
            );
            Ok(due_time.elapsed())
        });
    };
    let mut latencies = (queries.join_all().await.into_iter()).collect::<Result<Vec<_>>>()?;
    latencies.sort_unstable();
    Ok((result, latencies))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments {
        first_port,
        rate,
        server_index,
    } = Arguments::parse();
    if let Some(index) = server_index {
        return run_server(first_port, index).await;
    }
    let sales = create_sales(None);
    let min_amounts = (0..QUERY_COUNT).map(|index| index * MAX_AMOUNT / QUERY_COUNT);
    let expected_results =
        Vec::from_iter(min_amounts.map(|amount| (amount, Totals::compute(&sales, amount)))).leak();

    let mut cluster = Cluster::start(first_port)?;
    let transport = bind_transport(([127, 0, 0, 1], 0).into())?;
    let client = connect_replicas(
        &transport,
        list_replicas(first_port, FIRST_COORDINATOR_INDEX),
    );
    println!(
        "{SERVER_COUNT} servers, device: {}",
        transport.get_endpoint().get_info().device
    );
    for phase in [
        Phase::NoFault,
        Phase::KillShard,
        Phase::KillCoordinator,
        Phase::RollAllServers,
    ] {
        let faults = spawn_blocking(move || cluster.run_phase(phase));
        let (result, latencies) = run_load(&client, rate, expected_results, faults).await?;
        cluster = result??;
        let count = latencies.len();
        println!(
            "{phase:?}: {count} correct results, p50 {:.1?}, worst {:.1?}",
            latencies[count / 2],
            latencies[count - 1]
        );
    }
    transport.shut_down(Duration::from_secs(1)).await;
    Ok(())
}
