//! `tframe daemon`.

use std::path::PathBuf;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tframe::Config;
use tframe_daemon::Daemon;

/// Run the engines of this machine's applications, which then need no privileges
#[derive(clap::Args)]
pub struct Args {
    /// Unix socket on which applications attach; its directory's permissions decide who may
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// Settings in TOML: the device, the number of engine threads, and the limits of each application
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Runs until SIGINT or SIGTERM.
pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args
        .config
        .map(Config::load)
        .transpose()?
        .unwrap_or_default();
    let mut signals = Signals::new([SIGINT, SIGTERM]).context("cannot install signal handlers")?;
    // Each client takes about 15 descriptors.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    )
    .context("cannot raise the descriptor limit")?;
    let _daemon = Daemon::start(&args.socket, &config)?;
    eprintln!("tframe daemon: listening on {}", args.socket.display());
    signals.forever().next();
    Ok(())
}
