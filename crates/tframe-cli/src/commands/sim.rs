//! `tframe sim`

use std::io::{IsTerminal, Write};

use anyhow::Result;
use tframe_lab::report::RunOptions;
use tframe_lab::sim::{SimOptions, Simulation};

/// Run the protocol in virtual time on a simulated network
///
/// The result depends only on the options. The default duration is 20 ms; long messages need
/// several hundred to build their backlog.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    sim: SimOptions,
}

/// Runs the simulation and prints its report.
pub fn run(args: Args) -> Result<()> {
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
