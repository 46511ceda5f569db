//! `tframe sim`

use std::io::{IsTerminal, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use tframe_lab::report::RunOptions;
use tframe_lab::sim::{SimOptions, Simulation};

/// Run the protocol in virtual time on a simulated network
///
/// The result depends only on the options. At 25 Gb/s the default duration is 2,000 ms divided by
/// the host count, and at least 10 ms; long messages need several hundred to build their backlog.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    sim: SimOptions,
}

/// Executes the command again with a heap of huge pages that is never trimmed, unless
/// `GLIBC_TUNABLES` is set. A simulation is bound by TLB misses (`journal/simulator.md`), and glibc
/// reads these settings only at the start of a process.
pub(super) fn enable_huge_pages() -> Result<()> {
    const TUNABLES: &str = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x4000000:\
        glibc.malloc.mmap_threshold=0x2000000:glibc.malloc.trim_threshold=0x40000000";
    if std::env::var_os("GLIBC_TUNABLES").is_some() {
        return Ok(());
    }
    let error = Command::new(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env("GLIBC_TUNABLES", TUNABLES)
        .exec();
    Err(error).context("cannot execute tframe again; set GLIBC_TUNABLES= to skip that step")
}

/// Runs the simulation and prints its report.
pub fn run(args: Args) -> Result<()> {
    enable_huge_pages()?;
    let simulation = Simulation::new(&args.run, &args.sim)?;
    let duration_ms = simulation.get_duration_ns() as f64 / 1e6;
    let shows_progress = std::io::stderr().is_terminal();
    let report = simulation.run(&|time_ns| {
        if shows_progress {
            eprint!(
                "\r{:.0} of {duration_ms:.0} ms simulated",
                time_ns as f64 / 1e6
            );
        }
    });
    if shows_progress {
        eprint!("\r\x1b[K");
    }
    let mut output = std::io::stdout().lock();
    if args.run.json {
        writeln!(output, "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(output, "{report}")?;
    }
    Ok(())
}
