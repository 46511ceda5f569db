//! The host process of `tframe bench` and `tframe demo`.

/// Run one host of a benchmark, controlled through standard input
#[derive(clap::Args)]
pub struct Args {}

/// Runs until the coordinator closes standard input.
pub fn run(_: Args) -> anyhow::Result<()> {
    tframe_lab::bench::run_host()
}
