//! `tframe faults`

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use tframe_lab::sim::faults::{FaultOptions, Promise, SeedResult, run_seed};

/// Failing seeds shown for each promise. Those with the fewest faults come first.
const EXAMPLE_COUNT: usize = 4;
/// Further failing seeds of each promise that are listed by number.
const LISTED_SEED_COUNT: usize = 40;

/// Run seeded fault schedules in virtual time and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// First seed
    #[arg(long, value_name = "S", default_value_t = 0)]
    seed: u64,
    /// Number of consecutive seeds
    #[arg(
        long,
        value_name = "N",
        default_value_t = 1,
        conflicts_with = "verbose"
    )]
    count: u64,
    /// Seeds to run at once [default: one per core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    #[command(flatten)]
    options: FaultOptions,
}

#[derive(Default)]
struct Totals {
    sums: SeedResult,
    /// Each failing seed, under the most serious promise that it breaks.
    failures: BTreeMap<Promise, Vec<(u64, SeedResult)>>,
}

impl Totals {
    fn add_result(&mut self, seed: u64, mut result: SeedResult) {
        self.sums.accepted_count += result.accepted_count;
        self.sums.delivered_count += result.delivered_count;
        self.sums.failed_count += result.failed_count;
        self.sums.fault_count += result.fault_count;
        self.sums.sealed_count += result.sealed_count;
        self.sums.log.append(&mut result.log);
        result.violations.truncate(1);
        if let Some(violation) = result.violations.first() {
            self.failures
                .entry(violation.promise)
                .or_default()
                .push((seed, result));
        }
    }
}

fn format_list_option(option: &str, values: &[impl ValueEnum]) -> String {
    let values = Vec::from_iter(values.iter().filter_map(ValueEnum::to_possible_value));
    let names = Vec::from_iter(values.iter().map(|value| value.get_name()));
    match names.is_empty() {
        true => String::new(),
        false => format!(" {option} {}", names.join(",")),
    }
}

fn format_replay_command(seed: u64, options: &FaultOptions) -> String {
    let mut command = format!("tframe faults --seed {seed} --verbose");
    command += &format_list_option("--only", &options.only);
    command += &format_list_option("--without", &options.without);
    command += &format_list_option("--traffic", &options.traffic);
    if options.no_operation_mix {
        command += " --no-operation-mix";
    }
    if options.tls {
        command += " --tls";
    }
    if options.forge {
        command += " --forge";
    }
    if let Some(engines) = options.engines {
        command += &format!(" --engines {engines}");
    }
    command
}

/// Runs the seeds, and fails if any breaks a promise.
pub fn run(args: Args) -> Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let (next_index, totals) = (AtomicU64::new(0), Mutex::new(Totals::default()));
    std::thread::scope(|scope| {
        for _ in 0..args.threads.map_or(core_count, usize::from) {
            scope.spawn(|| {
                let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Relaxed));
                for index in indexes.take_while(|&index| index < args.count) {
                    let seed = args.seed.wrapping_add(index);
                    let result = run_seed(seed, &args.options);
                    totals
                        .lock()
                        .expect("no holder panics")
                        .add_result(seed, result);
                }
            });
        }
    });
    let Totals { sums, failures } = totals.into_inner()?;
    let mut output = std::io::stdout().lock();
    for line in &sums.log {
        writeln!(output, "{line}")?;
    }
    let failure_count: usize = failures.values().map(Vec::len).sum();
    for (promise, mut seeds) in failures {
        writeln!(output, "{promise:?} is broken by {} seeds", seeds.len())?;
        seeds.sort_by_key(|(seed, result)| (result.kinds.len(), result.fault_count, *seed));
        for (seed, result) in seeds.iter().take(EXAMPLE_COUNT) {
            let command = format_replay_command(*seed, &args.options);
            writeln!(
                output,
                "  {command}  # {:?}\n    {}",
                result.kinds, result.violations[0].detail
            )?;
        }
        let others = seeds.iter().skip(EXAMPLE_COUNT).take(LISTED_SEED_COUNT);
        let others: Vec<_> = others.map(|(seed, _)| seed.to_string()).collect();
        if !others.is_empty() {
            writeln!(output, "  further seeds: {}", others.join(" "))?;
        }
    }
    writeln!(
        output,
        "{} seeds, {} faults; {} messages accepted, {} delivered, {} failed",
        args.count, sums.fault_count, sums.accepted_count, sums.delivered_count, sums.failed_count
    )?;
    if args.options.tls {
        writeln!(output, "{} nonces audited", sums.sealed_count)?;
    }
    ensure!(
        failure_count == 0,
        "{failure_count} of {} seeds break a promise",
        args.count
    );
    Ok(())
}
