//! The programs of the history check, which `checker/tests/test_history.py` runs.
//!
//! A run's directory has `N.history` for each process, and `events.jsonl` with the injected faults.

mod check;
mod node;
mod payload;
mod record;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Sends and serves messages until it is killed, and records each step.
    Node {
        /// `node::Options` as JSON.
        options: String,
    },
    /// Checks a run. The last line of the output is a JSON summary.
    Check { directory: PathBuf },
    /// Like `check`, with only the rules that hold under any load.
    CheckSafety { directory: PathBuf },
    /// Alters a clean run in one way for each rule, and fails unless that rule reports it.
    Plant { directory: PathBuf },
    /// Prints the faults, peer events and failures between two times, in ms from the first start.
    Timeline {
        directory: PathBuf,
        start_ms: u64,
        end_ms: u64,
    },
    /// Prints every step of the messages that were sent between two times.
    Messages {
        directory: PathBuf,
        start_ms: u64,
        end_ms: u64,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Node { options } => node::run_node(serde_json::from_str(&options)?),
        Command::Check { directory } => check::print_report(&directory, false),
        Command::CheckSafety { directory } => check::print_report(&directory, true),
        Command::Plant { directory } => check::plant_violations(&directory),
        Command::Timeline {
            directory,
            start_ms,
            end_ms,
        } => check::print_timeline(&directory, start_ms..end_ms),
        Command::Messages {
            directory,
            start_ms,
            end_ms,
        } => check::print_messages(&directory, start_ms..end_ms),
    }
}
