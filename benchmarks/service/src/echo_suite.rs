//! Compares the echo service on an `Endpoint` with the same on batched kernel TCP, on the same CPUs.

use std::fmt;

use anyhow::Result;

use crate::Role;
use crate::client::Load;
use crate::echo::{EchoOptions, EchoResult, MEASUREMENT};
use crate::suites::CaseResult;
use crate::testbed::{Process, Testbed};

const RUN_COUNT: usize = 3;

pub fn list_options() -> impl Iterator<Item = EchoOptions> {
    let loads = [
        (Load::Rate(1000.0), 1, false),
        (Load::Rate(10_000.0), 1, false),
        (Load::Depth(64), 1, false),
        (Load::Depth(64), 3, false),
        (Load::Rate(1000.0), 1, true),
    ];
    let settings = [
        (false, None),
        (false, Some(25.0)),
        (true, None),
        (true, Some(25.0)),
    ];
    settings
        .into_iter()
        .flat_map(move |(is_multi_thread, link_gbps)| {
            loads.map(|(load, peer_count, has_long_calls)| EchoOptions {
                is_tcp: false,
                is_multi_thread,
                link_gbps,
                peer_count,
                load,
                has_long_calls,
            })
        })
}

impl fmt::Display for EchoOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runtime = if self.is_multi_thread {
            "multi"
        } else {
            "current"
        };
        let link = self
            .link_gbps
            .map_or("unknown".into(), |gbps| gbps.to_string());
        write!(formatter, "echo {runtime}-thread link={link} ")?;
        match self.load {
            _ if self.has_long_calls => write!(formatter, "mixed"),
            Load::Rate(rate) => write!(formatter, "light rate={rate}"),
            Load::Depth(_) => write!(formatter, "busy peers={}", self.peer_count),
        }
    }
}

/// Returns the CPU time per call of all processes, p50 and p99 in microseconds, and thousands of calls per second.
fn measure_run(testbed: &Testbed, options: EchoOptions) -> Result<[f64; 4]> {
    let cpus = [&testbed.server_cpus[..], &testbed.client_cpus].concat();
    let start_process = |role, shared_cpus: &[usize], cpu_index: usize| {
        testbed.start_process(
            role,
            if options.is_multi_thread {
                shared_cpus
            } else {
                &cpus[cpu_index..=cpu_index]
            },
        )
    };
    let servers = (0..options.peer_count)
        .map(|index| {
            start_process(
                Role::EchoServer(options, index),
                &testbed.server_cpus,
                index.into(),
            )
        })
        .collect::<Result<Vec<_>>>()?;
    let mut client = start_process(
        Role::EchoClient(options),
        &testbed.client_cpus,
        cpus.len() - 1,
    )?;
    let read_cpu_seconds = |client: &Process| {
        servers
            .iter()
            .chain([client])
            .map(Process::read_cpu_seconds)
            .sum::<Result<f64>>()
    };
    client.read_line()?;
    let start_seconds = read_cpu_seconds(&client)?;
    let EchoResult {
        call_count,
        latencies_us: [p50, p99],
    } = serde_json::from_str(&client.read_line()?)?;
    let cpu_us = (read_cpu_seconds(&client)? - start_seconds) * 1e6 / call_count as f64;
    Ok([
        cpu_us,
        p50,
        p99,
        call_count as f64 / MEASUREMENT.as_secs_f64() / 1e3,
    ])
}

pub fn compare_with_tcp(testbed: &Testbed, options: EchoOptions) -> Result<CaseResult> {
    if options.has_long_calls {
        testbed.limit_link(1000)?;
    }
    let measure_pair = |_| {
        Ok([
            measure_run(testbed, options)?,
            measure_run(
                testbed,
                EchoOptions {
                    is_tcp: true,
                    ..options
                },
            )?,
        ])
    };
    let pairs = (0..RUN_COUNT)
        .map(measure_pair)
        .collect::<Result<Vec<_>>>()?;
    let mut figures = Vec::new();
    // Returns the median of the paired ratios.
    let mut report_ratio = |index: usize, name: &str| {
        let mut ratios: Vec<_> = pairs
            .iter()
            .map(|[framed, tcp]| framed[index] / tcp[index])
            .collect();
        ratios.sort_by(f64::total_cmp);
        let [framed, tcp] =
            [0, 1].map(|side| Vec::from_iter(pairs.iter().map(|pair| pair[side][index])));
        let (ratio, precision) = (ratios[RUN_COUNT / 2], if tcp[0] < 20.0 { 2 } else { 0 });
        figures.push(format!(
            "{name} {ratio:.2}x {framed:.precision$?} (TCP {tcp:.precision$?})"
        ));
        ratio
    };
    let cpu_ratio = report_ratio(0, "CPU us/call");
    let meets_target = if let Load::Depth(_) = options.load {
        report_ratio(3, "kcalls/s");
        cpu_ratio.recip() >= if options.is_multi_thread { 0.6 } else { 0.8 }
    } else {
        let (p50_ratio, p99_ratio) = (report_ratio(1, "p50 us"), report_ratio(2, "p99 us"));
        match options.has_long_calls {
            true => cpu_ratio <= 1.5 && p99_ratio <= 1.0 / 3.0,
            false => cpu_ratio.max(p50_ratio) <= 1.15,
        }
    };
    Ok(CaseResult {
        meets_target,
        figures: figures.join(", "),
    })
}
