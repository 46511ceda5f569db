//! `tframe bench`.

use std::fmt::Display;
use std::io::Write;

use anyhow::Context;
use serde::Serialize;
use tframe_lab::bench::{Bench, BenchOptions, Rig};

/// Measure a transport in wall-clock time: one process per host, through the emulated network
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: BenchOptions,
}

/// Runs the benchmark and prints its report.
pub fn run(args: Args) -> anyhow::Result<()> {
    let is_json = args.options.run.json;
    if args.options.peers.is_some() {
        let rig = Rig::new(args.options)?;
        acquire_privileges()?;
        let report = rig.run()?;
        return print_report(&report, &report.list_warnings(), is_json);
    }
    let bench = Bench::new(args.options)?;
    acquire_privileges()?;
    let report = bench.run()?;
    print_report(&report, &report.list_warnings(), is_json)
}

fn acquire_privileges() -> anyhow::Result<()> {
    crate::privileges::drop_file_capabilities()?;
    tframe_lab::namespace::acquire_privileges()
        .context("bench needs network namespaces; `tframe sim` runs without them")
}

fn print_report(
    report: &(impl Display + Serialize),
    warnings: &[&str],
    is_json: bool,
) -> anyhow::Result<()> {
    let mut output = std::io::stdout().lock();
    if is_json {
        for warning in warnings {
            eprintln!("warning: {warning}");
        }
        writeln!(output, "{}", serde_json::to_string(report)?)?;
    } else {
        write!(output, "{report}")?;
    }
    Ok(())
}
