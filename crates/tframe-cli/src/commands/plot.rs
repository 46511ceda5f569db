//! `tframe plot`

use std::path::PathBuf;

use anyhow::{Context, Result};
use tframe_lab::report::{PlotKind, PlotSeries, draw_plot};

/// Draw latency against load or by message size as SVG, from the output of sim or bench --json
#[derive(clap::Args)]
pub struct Args {
    /// The plot to draw
    #[arg(value_enum)]
    kind: PlotKind,
    /// One file per line of the plot, labelled by its name, with one or more JSON reports
    #[arg(required = true, value_name = "FILE")]
    inputs: Vec<PathBuf>,
    /// The SVG file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// Reads the reports and writes the plot.
pub fn run(args: Args) -> Result<()> {
    let series: Result<Vec<_>> = args
        .inputs
        .iter()
        .map(|path| PlotSeries::read_file(path))
        .collect();
    let svg = draw_plot(args.kind, &series?)?;
    std::fs::write(&args.output, svg).with_context(|| format!("cannot write {:?}", args.output))
}
