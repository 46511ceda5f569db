//! The Prometheus text format of a status snapshot.

use std::fmt::{self, Formatter};

use rustc_hash::FxHashMap;
use tframe_proto::Counters;

use crate::{DaemonStatus, EndpointStatus, EngineStatus, Histogram, TlsStatus};

type Gauge = (&'static str, &'static str, fn(&EngineStatus) -> usize);

const GAUGES: [Gauge; 6] = [
    ("peers", "Peers with state.", |engine| engine.peer_count),
    ("framed_sessions", "Peers on a framed flow.", |engine| {
        engine.framed_sessions
    }),
    ("fallback_sessions", "Peers on kernel TCP.", |engine| {
        engine.fallback_sessions
    }),
    (
        "plaintext_sessions",
        "Peers on a path without TLS.",
        |engine| engine.plaintext_sessions,
    ),
    (
        "queued_short_messages",
        "Short messages and calls without an outcome.",
        |engine| engine.queued_short_messages,
    ),
    (
        "queued_long_bytes",
        "Bytes of long messages without an outcome.",
        |engine| engine.queued_long_bytes,
    ),
];

type TlsGauge = (&'static str, &'static str, fn(&TlsStatus) -> u64);

const TLS_GAUGES: [TlsGauge; 2] = [
    (
        "tls_expiry_timestamp_seconds",
        "When the certificate chain expires.",
        |tls| tls.valid_until_s,
    ),
    (
        "tls_reload_failed",
        "1 if the current files of the credentials are not in use.",
        |tls| tls.reload_error.is_some().into(),
    ),
];

/// Each engine with its labels.
type Series<'a> = [(String, &'a EngineStatus)];

impl EndpointStatus {
    /// Returns the body of `GET /metrics`. Series are labelled by engine, never by peer.
    pub fn format_prometheus(&self) -> String {
        let add_labels = |(index, engine)| (format!(r#"engine="{index}""#), engine);
        let series = Vec::from_iter(self.engines.iter().enumerate().map(add_labels));
        let endpoints = [(format!(r#"address="{}""#, self.address), self)];
        fmt::from_fn(|text| write_endpoints(text, self.is_up(), &endpoints, &series)).to_string()
    }
}

/// Writes the families that the library and the daemon share. `endpoints` has each one's labels.
fn write_endpoints(
    text: &mut Formatter,
    is_up: bool,
    endpoints: &[(String, &EndpointStatus)],
    series: &Series,
) -> fmt::Result {
    write_header(
        text,
        "up",
        "gauge",
        "0 if the endpoint is superseded, or is attached and has no daemon that answers.",
    )?;
    writeln!(text, "tframe_up {}", u8::from(is_up))?;
    write_header(
        text,
        "info",
        "gauge",
        "Identity and device of the endpoint.",
    )?;
    for EndpointStatus {
        name,
        incarnation,
        address,
        device,
        ..
    } in endpoints.iter().map(|&(_, endpoint)| endpoint)
    {
        let [name, incarnation, device] =
            [name, incarnation, device].map(|value| escape_label(value));
        writeln!(
            text,
            r#"tframe_info{{name="{name}",incarnation="{incarnation}",address="{address}",device="{device}"}} 1"#
        )?;
    }

    for (name, help, get_value) in TLS_GAUGES {
        let credentials = (endpoints.iter())
            .filter_map(|(labels, endpoint)| Some((labels, endpoint.tls.as_ref()?)));
        for (index, (labels, tls)) in credentials.enumerate() {
            if index == 0 {
                write_header(text, name, "gauge", help)?;
            }
            writeln!(text, r#"tframe_{name}{{{labels}}} {}"#, get_value(tls))?;
        }
    }

    for (name, help, _) in Counters::default().iter() {
        if !name.starts_with("dropped_") && !name.starts_with("failed_") {
            let get_value = |engine: &EngineStatus| engine.counters.get(name).copied().unwrap_or(0);
            write_family(
                text,
                series,
                &format!("{name}_total"),
                "counter",
                help,
                get_value,
            )?;
        }
    }
    write_reasons(
        text,
        series,
        "dropped",
        "Discarded packets, records and messages.",
    )?;
    write_reasons(text, series, "failed", "Sends that failed.")?;

    let help = "Time that the engine spent on work. Its rate is the load of the core.";
    write_family(
        text,
        series,
        "busy_seconds_total",
        "counter",
        help,
        |engine| engine.busy_ns as f64 / 1e9,
    )?;
    for (name, help, get_value) in GAUGES {
        write_family(text, series, name, "gauge", help, get_value)?;
    }

    write_header(
        text,
        "latency_seconds",
        "histogram",
        "Time from send to receipt.",
    )?;
    for (labels, engine) in series {
        for (size, histogram) in [
            ("short", &engine.short_latency),
            ("long", &engine.long_latency),
            ("reply", &engine.reply_latency),
        ] {
            write_histogram(text, &format!(r#"{labels},size="{size}""#), histogram)?;
        }
    }
    Ok(())
}

fn write_family<T: fmt::Display>(
    text: &mut Formatter,
    series: &Series,
    name: &str,
    kind: &str,
    help: &str,
    get_value: impl Fn(&EngineStatus) -> T,
) -> fmt::Result {
    write_header(text, name, kind, help)?;
    for (labels, engine) in series {
        writeln!(text, "tframe_{name}{{{labels}}} {}", get_value(engine))?;
    }
    Ok(())
}

/// Writes the counters named `PREFIX_REASON` as one family with a `reason` label.
fn write_reasons(text: &mut Formatter, series: &Series, prefix: &str, help: &str) -> fmt::Result {
    write_header(text, &format!("{prefix}_total"), "counter", help)?;
    for (labels, engine) in series {
        for (name, value) in &engine.counters {
            if let Some(reason) = name.strip_prefix(&format!("{prefix}_")) {
                writeln!(
                    text,
                    r#"tframe_{prefix}_total{{{labels},reason="{reason}"}} {value}"#
                )?;
            }
        }
    }
    Ok(())
}

impl DaemonStatus {
    /// Returns the body of the daemon's `GET /metrics`. Series are labelled by worker or by client.
    pub fn format_prometheus(&self) -> String {
        fmt::from_fn(|text| self.write_metrics(text)).to_string()
    }

    fn write_metrics(&self, text: &mut Formatter) -> fmt::Result {
        for (name, kind, help, value) in [
            (
                "daemon_clients",
                "gauge",
                "Attached endpoints.",
                self.clients.len() as u64,
            ),
            (
                "daemon_attaches_total",
                "counter",
                "Endpoints that have attached.",
                self.attach_count,
            ),
            (
                "daemon_rejections_total",
                "counter",
                "Connections refused, or ended for invalid input.",
                self.rejection_count,
            ),
        ] {
            write_header(text, name, kind, help)?;
            writeln!(text, "tframe_{name} {value}")?;
        }
        write_header(
            text,
            "daemon_busy_seconds_total",
            "counter",
            "Time that the worker spent on work.",
        )?;
        for (index, busy_ns) in self.worker_busy_ns.iter().enumerate() {
            writeln!(
                text,
                r#"tframe_daemon_busy_seconds_total{{worker="{index}"}} {}"#,
                *busy_ns as f64 / 1e9
            )?;
        }
        let (mut endpoints, mut series) = (Vec::new(), Vec::new());
        let mut engine_counts = FxHashMap::default();
        for endpoint in self.clients.iter().map(|client| &client.endpoint) {
            let EndpointStatus {
                name,
                incarnation,
                address,
                engines,
                ..
            } = endpoint;
            // A default name would start new series at each restart.
            let name = if name.ends_with(incarnation) {
                ""
            } else {
                name
            };
            // Clients in different network namespaces can have one address.
            let index = engine_counts.entry((name, address)).or_insert(0);
            let name = escape_label(name);
            let format_labels =
                |index| format!(r#"name="{name}",address="{address}",engine="{index}""#);
            endpoints.push((format_labels(*index), endpoint));
            for engine in engines {
                series.push((format_labels(*index), engine));
                *index += 1;
            }
        }
        write_endpoints(text, true, &endpoints, &series)
    }
}

fn write_header(text: &mut Formatter, name: &str, kind: &str, help: &str) -> fmt::Result {
    writeln!(
        text,
        "# HELP tframe_{name} {help}\n# TYPE tframe_{name} {kind}"
    )
}

fn write_histogram(text: &mut Formatter, labels: &str, histogram: &Histogram) -> fmt::Result {
    let mut count = 0;
    for (index, bucket) in histogram.buckets.iter().enumerate() {
        count += bucket;
        if index + 1 < histogram.buckets.len() {
            let bound = (1024u64 << index) as f64 / 1e9;
            writeln!(
                text,
                r#"tframe_latency_seconds_bucket{{{labels},le="{bound}"}} {count}"#
            )?;
        }
    }
    writeln!(
        text,
        r#"tframe_latency_seconds_bucket{{{labels},le="+Inf"}} {count}"#
    )?;
    writeln!(
        text,
        "tframe_latency_seconds_sum{{{labels}}} {}",
        histogram.sum_ns as f64 / 1e9
    )?;
    writeln!(text, "tframe_latency_seconds_count{{{labels}}} {count}")
}

/// The format has escapes for three characters; other control characters become U+FFFD.
fn escape_label(value: &str) -> String {
    let escaped = value
        .replace('\\', r"\\")
        .replace('"', r#"\""#)
        .replace('\n', r"\n");
    escaped.replace(char::is_control, "\u{fffd}")
}
