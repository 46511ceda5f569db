//! The Prometheus text format of a status snapshot.

use std::fmt::{self, Write};

use tframe_proto::Counters;

use crate::{DaemonStatus, EndpointStatus, EngineStatus, Histogram};

type Gauge = (&'static str, &'static str, fn(&EngineStatus) -> usize);

const GAUGES: [Gauge; 5] = [
    ("peers", "Peers with state.", |engine| engine.peer_count),
    ("framed_sessions", "Peers on a framed flow.", |engine| {
        engine.framed_sessions
    }),
    ("fallback_sessions", "Peers on kernel TCP.", |engine| {
        engine.fallback_sessions
    }),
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

impl EndpointStatus {
    /// Returns the body of `GET /metrics`. Series are labelled by engine, never by peer.
    pub fn format_prometheus(&self) -> String {
        let mut text = String::new();
        self.write_metrics(&mut text)
            .expect("writing to a String cannot fail");
        text
    }

    fn write_metrics(&self, text: &mut String) -> fmt::Result {
        write_header(
            text,
            "info",
            "gauge",
            "Identity and device of the endpoint.",
        )?;
        let [name, incarnation, device] =
            [&self.name, &self.incarnation, &self.device].map(|value| escape_label(value));
        let address = self.address;
        writeln!(
            text,
            r#"tframe_info{{name="{name}",incarnation="{incarnation}",address="{address}",device="{device}"}} 1"#
        )?;

        let definitions = Counters::default();
        let is_drop = |name: &str| name.starts_with("dropped_");
        let is_failure = |name: &str| name.starts_with("failed_");
        for (name, help, _) in definitions
            .iter()
            .filter(|(name, ..)| !is_drop(name) && !is_failure(name))
        {
            let get_value = |engine: &EngineStatus| engine.counters.get(name).copied().unwrap_or(0);
            self.write_family(text, &format!("{name}_total"), "counter", help, get_value)?;
        }
        self.write_reasons(text, "dropped", "Discarded packets, records and messages.")?;
        self.write_reasons(text, "failed", "Sends that failed.")?;

        let help = "Time that the engine spent on work. Its rate is the load of the core.";
        self.write_family(text, "busy_seconds_total", "counter", help, |engine| {
            engine.busy_ns as f64 / 1e9
        })?;
        for (name, help, get_value) in GAUGES {
            self.write_family(text, name, "gauge", help, get_value)?;
        }

        write_header(
            text,
            "latency_seconds",
            "histogram",
            "Time from send to receipt.",
        )?;
        for (index, engine) in self.engines.iter().enumerate() {
            for (size, histogram) in [
                ("short", &engine.short_latency),
                ("long", &engine.long_latency),
            ] {
                write_histogram(
                    text,
                    &format!(r#"engine="{index}",size="{size}""#),
                    histogram,
                )?;
            }
        }
        Ok(())
    }

    fn write_family<T: fmt::Display>(
        &self,
        text: &mut String,
        name: &str,
        kind: &str,
        help: &str,
        get_value: impl Fn(&EngineStatus) -> T,
    ) -> fmt::Result {
        write_header(text, name, kind, help)?;
        for (index, engine) in self.engines.iter().enumerate() {
            writeln!(
                text,
                r#"tframe_{name}{{engine="{index}"}} {}"#,
                get_value(engine)
            )?;
        }
        Ok(())
    }

    /// Writes the counters named `PREFIX_REASON` as one family with a `reason` label.
    fn write_reasons(&self, text: &mut String, prefix: &str, help: &str) -> fmt::Result {
        write_header(text, &format!("{prefix}_total"), "counter", help)?;
        for (index, engine) in self.engines.iter().enumerate() {
            for (name, value) in &engine.counters {
                if let Some(reason) = name.strip_prefix(&format!("{prefix}_")) {
                    writeln!(
                        text,
                        r#"tframe_{prefix}_total{{engine="{index}",reason="{reason}"}} {value}"#
                    )?;
                }
            }
        }
        Ok(())
    }
}

impl DaemonStatus {
    /// Returns the body of the daemon's `GET /metrics`. Series are labelled by worker or by client.
    pub fn format_prometheus(&self) -> String {
        let mut text = String::new();
        self.write_metrics(&mut text)
            .expect("writing to a String cannot fail");
        text
    }

    fn write_metrics(&self, text: &mut String) -> fmt::Result {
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
        let mut write_family =
            |name: &str, kind, help, get_value: &dyn Fn(&EngineStatus) -> f64| {
                write_header(text, &format!("client_{name}"), kind, help)?;
                self.clients
                    .iter()
                    .map(|client| &client.endpoint)
                    .try_for_each(|endpoint| {
                        writeln!(
                            text,
                            r#"tframe_client_{name}{{name="{}",address="{}"}} {}"#,
                            escape_label(&endpoint.name),
                            endpoint.address,
                            endpoint.engines.iter().map(get_value).sum::<f64>()
                        )
                    })
            };
        for (name, help, _) in Counters::default().iter() {
            write_family(&format!("{name}_total"), "counter", help, &|engine| {
                engine.counters.get(name).map_or(0.0, |&count| count as f64)
            })?;
        }
        for (name, help, get_value) in GAUGES {
            write_family(name, "gauge", help, &|engine| get_value(engine) as f64)?;
        }
        write_family(
            "busy_seconds_total",
            "counter",
            "Time that the engine spent on work.",
            &|engine| engine.busy_ns as f64 / 1e9,
        )
    }
}

fn write_header(text: &mut String, name: &str, kind: &str, help: &str) -> fmt::Result {
    writeln!(
        text,
        "# HELP tframe_{name} {help}\n# TYPE tframe_{name} {kind}"
    )
}

fn write_histogram(text: &mut String, labels: &str, histogram: &Histogram) -> fmt::Result {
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
