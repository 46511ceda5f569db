//! The cases and their targets.

use std::fmt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::Role;
use crate::client::{ClientOptions, Load};
use crate::message::CallShape;
use crate::samples::Outcome;
use crate::server::{Interface, ServerOptions};
use crate::testbed::{CpuQuota, Testbed};

pub const ECHO: CallShape = CallShape {
    request_bytes: 600,
    reply_bytes: 600,
    service_us: 0,
};
const QUERY: CallShape = CallShape {
    service_us: 100,
    ..ECHO
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bottleneck {
    Server,
    Link,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Size {
    Short,
    Long,
}

/// What a client with 1,000 outstanding calls does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Fault {
    Paused,
    Dead,
    Greedy,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Contention {
    /// This many processes share the server's CPUs, of which it has this many.
    BusyLoops(usize, usize),
    /// The server has this percentage of one CPU.
    Quota(u32),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Overload {
    server: ServerOptions,
    bottleneck: Bottleneck,
    size: Size,
    factor: f64,
    sender_count: usize,
    timeout_ms: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Case {
    Overload(Overload),
    Isolation(ServerOptions, Size, Fault),
    SharedCores(Contention),
    /// At this many calls per second.
    Cpu(f64),
    /// The server has this many CPUs.
    Saturation(Interface, usize),
    Echo(crate::echo::EchoOptions),
}

pub struct CaseResult {
    pub meets_target: bool,
    pub figures: String,
}

pub fn list_cases() -> Vec<Case> {
    let mut cases = vec![
        Case::Cpu(1000.0),
        Case::Cpu(10_000.0),
        Case::SharedCores(Contention::Quota(50)),
    ];
    cases.extend(
        [(1, 1), (8, 1), (40, 1), (2, 2), (8, 2)].map(|(loop_count, cpu_count)| {
            Case::SharedCores(Contention::BusyLoops(loop_count, cpu_count))
        }),
    );
    cases.extend(crate::echo_suite::list_options().map(Case::Echo));
    cases.extend(
        [
            (Interface::Poller, 1),
            (Interface::Loop, 1),
            (Interface::Loop, 2),
        ]
        .map(|(interface, cpu_count)| Case::Saturation(interface, cpu_count)),
    );
    let servers = [Interface::Loop, Interface::Serve, Interface::Poller].map(|interface| {
        [false, true].map(|tcp_only| ServerOptions {
            interface,
            tcp_only,
        })
    });
    for server in servers.concat() {
        for size in [Size::Short, Size::Long] {
            cases.extend(
                [Fault::Paused, Fault::Dead, Fault::Greedy]
                    .map(|fault| Case::Isolation(server, size, fault)),
            );
            for bottleneck in [Bottleneck::Server, Bottleneck::Link] {
                for (factor, sender_count) in [(2.0, 1), (10.0, 1), (2.0, 200), (10.0, 200)] {
                    cases.extend([50, 500, 5000].map(|timeout_ms| {
                        Case::Overload(Overload {
                            server,
                            bottleneck,
                            size,
                            factor,
                            sender_count,
                            timeout_ms,
                        })
                    }));
                }
            }
        }
    }
    cases
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_server = |server: ServerOptions| {
            format!(
                "{:?} {}",
                server.interface,
                if server.tcp_only {
                    "fallback"
                } else {
                    "framed"
                }
            )
        };
        let name = match *self {
            Self::Overload(Overload {
                server,
                bottleneck,
                size,
                factor,
                sender_count,
                timeout_ms,
            }) => {
                format!(
                    "overload {} {bottleneck:?} {size:?} {factor}x senders={sender_count} {timeout_ms}ms",
                    format_server(server)
                )
            }
            Self::Isolation(server, size, fault) => {
                format!("isolation {} {size:?} {fault:?}", format_server(server))
            }
            Self::SharedCores(Contention::BusyLoops(loop_count, cpu_count)) => {
                format!("shared-cores loops={loop_count} cpus={cpu_count}")
            }
            Self::SharedCores(Contention::Quota(percent)) => {
                format!("shared-cores quota={percent}%")
            }
            Self::Echo(options) => options.to_string(),
            Self::Saturation(interface, cpu_count) => {
                format!("saturation {interface:?} cpus={cpu_count}")
            }
            Self::Cpu(rate) => format!("cpu rate={rate}"),
        };
        formatter.write_str(&name.to_lowercase())
    }
}

impl Case {
    pub fn run_case(self, testbed: &Testbed) -> Result<CaseResult> {
        match self {
            Self::Overload(overload) => measure_overload(testbed, overload),
            Self::Isolation(server, size, fault) => measure_isolation(testbed, server, size, fault),
            Self::SharedCores(contention) => measure_shared_cores(testbed, contention),
            Self::Echo(options) => crate::echo_suite::compare_with_tcp(testbed, options),
            Self::Saturation(interface, cpu_count) => {
                crate::saturation::measure_saturation(testbed, interface, cpu_count)
            }
            Self::Cpu(rate) => measure_cpu(testbed, rate),
        }
    }
}

fn create_client_options(
    server: ServerOptions,
    shape: CallShape,
    load: Load,
    seconds: f64,
) -> ClientOptions {
    ClientOptions {
        server,
        sender_count: 1,
        shape,
        timeout_ms: 5000,
        phases: vec![(load, seconds)],
    }
}

/// Measures the capacity in a closed loop. Then offers 0.8 of it, the overload, and 0.8 again.
fn measure_overload(testbed: &Testbed, case: Overload) -> Result<CaseResult> {
    // Many senders share no packets, and the client's CPUs then make about 30,000 calls a second.
    let slowdown = if case.sender_count > 1 && case.factor > 2.0 {
        5
    } else {
        1
    };
    // Even at the shortest timeout, a link carries six long requests in that time.
    let (shape, depth, link_megabits) = match (case.bottleneck, case.size) {
        (Bottleneck::Server, Size::Short) => (
            CallShape {
                service_us: QUERY.service_us * slowdown,
                ..QUERY
            },
            32,
            None,
        ),
        (Bottleneck::Server, Size::Long) => (
            CallShape {
                request_bytes: 64 << 10,
                service_us: 1000,
                ..ECHO
            },
            8,
            None,
        ),
        (Bottleneck::Link, Size::Short) => (ECHO, 64, Some(50 / slowdown)),
        (Bottleneck::Link, Size::Long) => (
            CallShape {
                request_bytes: 1 << 20,
                ..ECHO
            },
            4,
            Some(1000),
        ),
    };
    testbed.add_senders(case.sender_count)?;
    if let Some(link_megabits) = link_megabits {
        testbed.limit_link(link_megabits)?;
    }
    let _server = testbed.start_process(Role::Server(case.server), &testbed.server_cpus)?;
    let closed_loop = ClientOptions {
        sender_count: case.sender_count,
        ..create_client_options(case.server, shape, Load::Depth(depth), 1.0)
    };
    let capacity = testbed
        .run_client(closed_loop.clone())?
        .compute_goodput(0.3..1.0);
    ensure!(capacity > 0.0, "the closed loop got no reply");
    let start = 1.0;
    let end = start + 2.0 + case.timeout_ms as f64 / 1e3;
    let normal_load = Load::Rate(0.8 * capacity);
    let samples = testbed.run_client(ClientOptions {
        timeout_ms: case.timeout_ms,
        phases: vec![
            (normal_load, start),
            (Load::Rate(case.factor * capacity), end),
            (normal_load, end + 2.0),
        ],
        ..closed_loop
    })?;
    let goodput = samples
        .compute_goodput(start..end)
        .min(samples.compute_goodput(end - 1.5..end))
        / capacity;
    let [refused_count, failed_count] = [Outcome::Refused, Outcome::Failed]
        .map(|outcome| samples.count_outcomes(start..end, outcome) as f64);
    let refused_share = refused_count / (refused_count + failed_count);
    // The slowest case has under 100 calls in a second, too few for a p99.
    let [before_ms, after_ms] = [0.0..start, end + 1.0..end + 2.0]
        .map(|interval| samples.compute_latency_ms(interval, 0.9));
    Ok(CaseResult {
        meets_target: goodput >= 0.9
            && refused_share >= 0.95
            && after_ms.is_finite()
            && after_ms <= 3.0 * before_ms,
        figures: format!(
            "goodput {goodput:.2} of {capacity:.0}/s, refused {refused_share:.3} of the excess, p90 {before_ms:.2} ms before and {after_ms:.2} after"
        ),
    })
}

/// Compares a client's p99 alone with its p99 beside a faulty one. All replies have `size`.
fn measure_isolation(
    testbed: &Testbed,
    server: ServerOptions,
    size: Size,
    fault: Fault,
) -> Result<CaseResult> {
    let _server = testbed.start_process(Role::Server(server), &testbed.server_cpus)?;
    // The first client uses about a tenth of the server.
    let (shape, rate) = match size {
        Size::Short => (QUERY, 1000.0),
        Size::Long => (
            CallShape {
                reply_bytes: 1_000_000,
                ..QUERY
            },
            200.0,
        ),
    };
    let (client_cpus, faulty_cpus) = testbed.client_cpus.split_at(2);
    let mut client = testbed.start_client(
        create_client_options(server, shape, Load::Rate(rate), 9.0),
        client_cpus,
    )?;
    sleep(Duration::from_secs(3));
    let faulty_client = testbed.start_client(
        create_client_options(server, shape, Load::Depth(1000), 60.0),
        faulty_cpus,
    )?;
    sleep(Duration::from_millis(20));
    match fault {
        Fault::Paused => faulty_client.send_signal(Signal::STOP)?,
        Fault::Dead => faulty_client.send_signal(Signal::KILL)?,
        Fault::Greedy => {}
    }
    let samples = client.read_samples()?;
    let [alone_ms, beside_ms] =
        [0.0..3.0, 3.3..9.0].map(|interval| samples.compute_latency_ms(interval, 0.99));
    Ok(CaseResult {
        meets_target: beside_ms.is_finite() && beside_ms <= 2.0 * alone_ms,
        figures: format!(
            "p99 {alone_ms:.2} ms alone and {beside_ms:.2} beside it, p50 {:.2} and {:.2}",
            samples.compute_latency_ms(0.0..3.0, 0.5),
            samples.compute_latency_ms(3.3..9.0, 0.5)
        ),
    })
}

fn measure_shared_cores(testbed: &Testbed, contention: Contention) -> Result<CaseResult> {
    let (loop_count, cpus, quota) = match contention {
        Contention::BusyLoops(loop_count, cpu_count) => {
            (loop_count, &testbed.server_cpus[..cpu_count], None)
        }
        Contention::Quota(percent) => (
            0,
            &testbed.server_cpus[..],
            Some(CpuQuota::create(percent)?),
        ),
    };
    let _busy_loops = (0..loop_count)
        .map(|_| testbed.start_process(Role::BusyLoop, cpus))
        .collect::<Result<Vec<_>>>()?;
    let measure_interface = |interface| {
        let options = ServerOptions {
            interface,
            tcp_only: false,
        };
        let server = testbed.start_process(Role::Server(options), cpus)?;
        quota
            .iter()
            .try_for_each(|quota| quota.add_process(&server))?;
        // The server's share of a CPU must suffice for the rate.
        let rate = (2000.0 * cpus.len() as f64 / loop_count as f64).clamp(100.0, 1000.0);
        let short =
            testbed.run_client(create_client_options(options, ECHO, Load::Rate(rate), 6.0))?;
        let shape = CallShape {
            request_bytes: 4 << 20,
            ..ECHO
        };
        let long =
            testbed.run_client(create_client_options(options, shape, Load::Depth(2), 3.0))?;
        anyhow::Ok((
            short.compute_latency_ms(1.0..6.0, 0.5),
            short.compute_latency_ms(1.0..6.0, 0.99),
            long.compute_goodput(0.5..3.0) * shape.request_bytes as f64 * 8e-9,
        ))
    };
    let (p50_ms, p99_ms, gbps) = measure_interface(Interface::Loop)?;
    let (tcp_p50_ms, tcp_p99_ms, tcp_gbps) = measure_interface(Interface::Tcp)?;
    Ok(CaseResult {
        meets_target: p99_ms <= tcp_p99_ms && gbps >= 0.8 * tcp_gbps,
        figures: format!(
            "short p50 {p50_ms:.2} ms (TCP {tcp_p50_ms:.2}), p99 {p99_ms:.2} ms (TCP {tcp_p99_ms:.2}), long {gbps:.2} Gb/s (TCP {tcp_gbps:.2})"
        ),
    })
}

fn measure_cpu(testbed: &Testbed, rate: f64) -> Result<CaseResult> {
    const DURATION: Duration = Duration::from_secs(3);
    let measure_interface = |interface| {
        let options = ServerOptions {
            interface,
            tcp_only: false,
        };
        let server = testbed.start_process(Role::Server(options), &testbed.server_cpus)?;
        let mut client = testbed.start_client(
            create_client_options(options, ECHO, Load::Rate(rate), 4.0),
            &testbed.client_cpus,
        )?;
        sleep(Duration::from_millis(500));
        let read_times = || anyhow::Ok([server.read_cpu_seconds()?, client.read_cpu_seconds()?]);
        let before = read_times()?;
        sleep(DURATION);
        let after = read_times()?;
        let [server_percent, client_percent] =
            [0, 1].map(|index| (after[index] - before[index]) * 100.0 / DURATION.as_secs_f64());
        let samples = client.read_samples()?;
        let [p50_ms, p99_ms] =
            [0.5, 0.99].map(|quantile| samples.compute_latency_ms(0.5..4.0, quantile));
        anyhow::Ok((
            server_percent + client_percent,
            format!(
                "server {server_percent:.1}% client {client_percent:.1}% p50 {p50_ms:.3} ms p99 {p99_ms:.3} ms"
            ),
        ))
    };
    let (percent, figures) = measure_interface(Interface::Loop)?;
    let (tonic_percent, tonic_figures) = measure_interface(Interface::Tonic)?;
    Ok(CaseResult {
        meets_target: percent <= tonic_percent,
        figures: format!("{figures} (tonic {tonic_figures})"),
    })
}
