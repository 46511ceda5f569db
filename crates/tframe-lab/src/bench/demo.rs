//! `lanmark` on four hosts, over framing and over kernel TCP, side by side.

use std::io::Write;

use anyhow::{Result, ensure};

use super::{Bench, BenchOptions, count_cores};
use crate::namespace::{Namespace, acquire_privileges};
use crate::report::{Report, RunOptions};
use crate::sim::{SimOptions, Simulation};
use crate::transport::TransportKind;

const TRANSPORTS: [TransportKind; 3] = [
    TransportKind::Framed,
    TransportKind::Tcp,
    TransportKind::TcpTuned,
];

/// Options of `tframe demo`.
#[derive(Clone, Debug, clap::Args)]
pub struct DemoOptions {
    /// Rate of each host's link [default: what kernel TCP sustains on this machine's cores]
    #[arg(long, value_name = "G")]
    pub link_gbps: Option<f64>,
    /// Duration of each transport's traffic
    #[arg(long, value_name = "D", default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    pub duration_ms: u32,
}

/// Returns the link rate at which kernel TCP, the costliest transport, leaves the cores some slack.
fn fit_link_gbps(core_count: usize) -> f64 {
    match core_count {
        0..=1 => 0.05,
        2..=3 => 0.1,
        4..=5 => 0.2,
        6..=8 => 0.5,
        _ => 1.0,
    }
}

/// Runs the comparison and writes it to `output`. The process must still be single-threaded.
pub fn run_demo(options: &DemoOptions, output: &mut impl Write) -> Result<()> {
    let core_count = count_cores();
    let link_gbps = (options.link_gbps).unwrap_or_else(|| fit_link_gbps(core_count));
    let run = RunOptions {
        link_gbps: Some(link_gbps),
        duration_ms: Some(options.duration_ms.into()),
        ..RunOptions::default()
    };
    let benches = TRANSPORTS.map(|transport| Bench::new(BenchOptions::new(run.clone(), transport)));
    let benches = benches.into_iter().collect::<Result<Vec<_>>>()?;
    writeln!(
        output,
        "Four hosts exchange requests and replies of 200-1,000 bytes, beside messages of up to 4 MiB.\n\
         Their {link_gbps} Gb/s links are 80% busy and cross a FIFO switch, a firewall and a NAT.\n"
    )?;
    if let Err(error) = acquire_privileges().and_then(|()| Namespace::create()) {
        writeln!(
            output,
            "Real processes need network namespaces: {error}\n\
             Running the framed transport in the simulator instead, without the TCP comparison.\n"
        )?;
        return write_simulation(&run, output);
    }

    write_heading(output, &format!("wall-clock, {core_count} cores"))?;
    let mut reports = Vec::new();
    for bench in benches {
        write_row(output, &reports.push_mut(bench.run()?).report)?;
    }
    let [framed, tcp, tuned] = [0, 1, 2].map(|index| &reports[index].report);
    let get_p99 = |report: &Report| report.measurements.short_latency_us.p99;
    writeln!(
        output,
        "\nShort p99 relative to framed: tcp {:.1}×, tcp-tuned {:.1}×. \
         This machine's noise is {:.0} µs at p99.",
        get_p99(tcp) / get_p99(framed),
        get_p99(tuned) / get_p99(framed),
        reports[0].machine_noise_us.p99,
    )?;
    for report in &reports {
        for warning in report.list_warnings() {
            writeln!(output, "warning: {}: {warning}", report.report.transport)?;
        }
    }
    check_delivery(framed)
}

fn write_simulation(run: &RunOptions, output: &mut impl Write) -> Result<()> {
    let report = Simulation::new(run, &SimOptions::default())?.run(&|_| {});
    write_heading(output, "simulated")?;
    write_row(output, &report.common)?;
    check_delivery(&report.common)
}

fn write_heading(output: &mut impl Write, label: &str) -> Result<()> {
    writeln!(
        output,
        "{label:<22}{:^20}{:^18}{:>8}{:>24}",
        "short latency, µs", "long slowdown", "link", "messages delivered"
    )?;
    Ok(writeln!(
        output,
        "{:<20}{:>10}{:>10}{:>9}{:>9}{:>10}{:>24}",
        "transport", "p50", "p99", "p50", "p99", "load", "once and intact"
    )?)
}

fn write_row(output: &mut impl Write, report: &Report) -> Result<()> {
    let figures = &report.measurements;
    let messages = figures.messages;
    Ok(writeln!(
        output,
        "{:<20}{:>10.0}{:>10.0}{:>9.1}{:>9.1}{:>10.2}{:>24}",
        report.transport,
        figures.short_latency_us.p50,
        figures.short_latency_us.p99,
        figures.long_slowdown.p50,
        figures.long_slowdown.p99,
        figures.link_utilization,
        format!("{} of {}", messages.delivered, messages.offered),
    )?)
}

fn check_delivery(report: &Report) -> Result<()> {
    let messages = report.measurements.messages;
    ensure!(
        messages.duplicated == 0 && messages.corrupted == 0,
        "{} delivered {} duplicate and {} corrupt messages",
        report.transport,
        messages.duplicated,
        messages.corrupted
    );
    Ok(())
}
