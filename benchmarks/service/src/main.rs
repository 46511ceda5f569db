//! Measures whole services in wall-clock time. `docs/benchmarks.md` describes the suites.

mod batched_tcp;
mod client;
mod echo;
mod echo_suite;
mod grpc;
mod message;
mod polled;
mod samples;
mod saturation;
mod server;
mod suites;
mod testbed;

use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::{Deserialize, Serialize};

use crate::suites::Case;
use crate::testbed::{CPUS_PER_CASE, Testbed};

/// Runs the overload, saturation, isolation, shared-cores, cpu and echo suites
#[derive(Parser)]
struct Arguments {
    /// Run only the cases whose name has all of these words
    filter: Vec<String>,
    /// Most cases that run at once, each on CPUs of its own
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Print the names of the cases and exit
    #[arg(long)]
    list: bool,
    #[arg(long, hide = true)]
    role: Option<String>,
}

/// What a child process does.
#[derive(Serialize, Deserialize)]
enum Role {
    Case(Case, Vec<usize>),
    Server(server::ServerOptions),
    Client(client::ClientOptions),
    EchoServer(echo::EchoOptions, u16),
    EchoClient(echo::EchoOptions),
    Senders(usize, [u64; 2]),
    BusyLoop,
}

impl Role {
    /// Appends the invocation of this role to the arguments of `wrapper`.
    fn append_to(&self, wrapper: &mut Command) -> Result<()> {
        wrapper
            .arg(std::env::current_exe()?)
            .args(["--role", &serde_json::to_string(self)?]);
        Ok(())
    }

    fn run_role(self) -> Result<()> {
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        match self {
            Self::Case(case, cpus) => {
                let result = case.run_case(&Testbed::create(cpus)?)?;
                let verdict = if result.meets_target {
                    "met   "
                } else {
                    "MISSED"
                };
                println!("{verdict} {case}: {}", result.figures);
                Ok(())
            }
            Self::Server(options) => server::run_server(options),
            Self::Client(options) => client::run_client(&options),
            Self::EchoServer(options, index) => echo::run_server(options, index),
            Self::EchoClient(options) => echo::run_client(options),
            Self::Senders(host_index, rates) => saturation::run_senders(host_index, rates),
            Self::BusyLoop => loop {
                std::hint::black_box(());
            },
        }
    }
}

/// Runs `case` in new namespaces, prints its line and returns whether it met its target.
fn run_isolated(case: Case, cpus: &[usize]) -> Result<bool> {
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    Role::Case(case, cpus.into()).append_to(command.args(["--net", "--mount"]))?;
    let output = command.output().context("cannot run unshare")?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    print!("{}", String::from_utf8_lossy(&output.stdout));
    Ok(output.stdout.starts_with(b"met"))
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(role) = &arguments.role {
        return serde_json::from_str::<Role>(role)?.run_role();
    }
    let mut cases = suites::list_cases();
    cases.retain(|case| {
        let name = case.to_string();
        arguments
            .filter
            .iter()
            .all(|word| name.split(' ').any(|part| part == word))
    });
    ensure!(
        !cases.is_empty(),
        "no case has the words {:?}; see --list",
        arguments.filter
    );
    if arguments.list {
        cases.iter().for_each(|case| println!("{case}"));
        return Ok(());
    }
    let allowed = rustix::thread::sched_getaffinity(None)?;
    let cpus: Vec<_> = (0..rustix::thread::CpuSet::MAX_CPU)
        .filter(|&cpu| allowed.is_set(cpu))
        .collect();
    ensure!(
        cpus.len() >= CPUS_PER_CASE,
        "a case needs {CPUS_PER_CASE} CPUs, and {} are allowed",
        cpus.len()
    );
    let pending = Mutex::new(cases.iter());
    let take_case = || pending.lock().unwrap().next();
    let run_cases = |cpus| {
        let is_met = |case: &&Case| {
            run_isolated(**case, cpus)
                .inspect_err(|error| println!("ERROR  {case}: {error:#}"))
                .unwrap_or(false)
        };
        std::iter::from_fn(take_case).filter(is_met).count()
    };
    let met_count: usize = std::thread::scope(|scope| {
        let groups = cpus.chunks_exact(CPUS_PER_CASE).take(arguments.jobs.into());
        let threads: Vec<_> = groups
            .map(|cpus| scope.spawn(move || run_cases(cpus)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .sum()
    });
    println!("{met_count} of {} cases met their target", cases.len());
    Ok(())
}
