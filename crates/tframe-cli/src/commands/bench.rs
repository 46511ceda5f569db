//! `tframe bench`.

use std::io::Write;

use anyhow::Context;
use tframe_lab::bench::{Bench, BenchOptions};

/// Measure a transport in wall-clock time: one process per host, through the emulated network
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: BenchOptions,
}

/// Runs the benchmark and prints its report.
pub fn run(args: Args) -> anyhow::Result<()> {
    let is_json = args.options.run.json;
    let bench = Bench::new(args.options)?;
    crate::privileges::drop_file_capabilities()?;
    tframe_lab::namespace::acquire_privileges()
        .context("bench needs network namespaces; `tframe sim` runs without them")?;
    let report = bench.run()?;
    let mut output = std::io::stdout().lock();
    if is_json {
        for warning in report.list_warnings() {
            eprintln!("warning: {warning}");
        }
        writeln!(output, "{}", serde_json::to_string(&report)?)?;
    } else {
        write!(output, "{report}")?;
    }
    Ok(())
}
