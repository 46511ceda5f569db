//! `tframe scenario`

use std::io::Write;

use anyhow::{Result, ensure};
use tframe_lab::sim::scenarios::{Scenario, ScenarioOptions};

/// Simulate a named failure or overload, and compare the figures with their targets
#[derive(clap::Args)]
pub struct Args {
    /// The group of cases to run
    #[arg(value_enum)]
    scenario: Scenario,
    /// Run only the cases whose name contains this text
    #[arg(long, value_name = "TEXT")]
    case: Option<String>,
    /// Also print each case's full report
    #[arg(long)]
    verbose: bool,
    /// Print one JSON object per case
    #[arg(long, conflicts_with = "verbose")]
    json: bool,
    #[command(flatten)]
    options: ScenarioOptions,
}

/// Runs the cases, and fails if a target is missed.
pub fn run(args: Args) -> Result<()> {
    super::sim::enable_huge_pages()?;
    let mut cases = args.scenario.create_cases(&args.options)?;
    if let Some(text) = &args.case {
        let names: Vec<_> = cases.iter().map(|case| case.name.clone()).collect();
        cases.retain(|case| case.name.contains(text));
        ensure!(
            !cases.is_empty(),
            "--case {text:?} matches no case; the cases are {}",
            names.join(", ")
        );
    }
    let mut output = std::io::stdout().lock();
    let mut missed_count = 0;
    for case in cases {
        let result = case.run();
        missed_count += result
            .figures
            .iter()
            .filter(|figure| !figure.is_met())
            .count();
        if args.json {
            writeln!(output, "{}", serde_json::to_string(&result)?)?;
            continue;
        }
        writeln!(output, "{} (simulated)", result.case)?;
        for figure in &result.figures {
            writeln!(output, "  {figure}")?;
        }
        if args.verbose {
            writeln!(output, "\n{}", result.report)?;
        }
    }
    ensure!(missed_count == 0, "{missed_count} targets were missed");
    Ok(())
}
