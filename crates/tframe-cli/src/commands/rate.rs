//! `tframe rate`.

use std::io::Write;

use tframe_lab::rate::{RateOptions, measure_rate, run_trial_process};

/// Measure messages per second per core, beside the raw device, kernel TCP and QUIC
///
/// One host calls its peers in a closed loop, over veth or shared-memory rings with no link limit,
/// and verifies every reply. It runs in private network namespaces.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: RateOptions,
    /// Print one JSON object instead of a table
    #[arg(long)]
    json: bool,
    /// Run one process of a trial
    #[arg(long, hide = true)]
    trial: Option<String>,
}

/// Runs the trials and prints the report.
pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(trial) = args.trial {
        return run_trial_process(&trial);
    }
    crate::privileges::drop_file_capabilities()?;
    let report = measure_rate(&args.options, |subject| eprintln!("measuring {subject}"))?;
    if args.json {
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(std::io::stdout(), "{report}")?;
    }
    Ok(())
}
