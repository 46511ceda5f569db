//! `tframe pipe`.

/// Send and receive messages as JSON Lines on standard input and output.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args) -> anyhow::Result<()> {
    anyhow::bail!("not implemented yet")
}
