//! `tframe demo`.

use tframe_lab::bench::{DemoOptions, run_demo};

/// Compare tframe with kernel TCP on four emulated hosts at 80% load
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: DemoOptions,
}

/// Runs the comparison and prints it.
pub fn run(args: Args) -> anyhow::Result<()> {
    crate::privileges::drop_file_capabilities()?;
    run_demo(&args.options, &mut std::io::stdout())
}
