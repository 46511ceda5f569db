//! The proxy's counters, beside those of its endpoint.

use std::fmt::{self, Formatter};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use http::HeaderMap;
use tframe::attached::StatusSource;
use tframe_tonic::Transport;
use tonic::Code;

const CODE_COUNT: usize = Code::Unauthenticated as usize + 1;

/// The RPCs of one direction.
#[derive(Default)]
pub struct RpcCounters {
    open_count: AtomicU64,
    ended_counts: [AtomicU64; CODE_COUNT],
}

/// Counts an RPC as open until it is dropped, and then under its status, or as cancelled without one.
pub struct OpenRpc {
    counters: Arc<RpcCounters>,
    code: Code,
}

impl OpenRpc {
    pub fn new(counters: Arc<RpcCounters>) -> Self {
        counters.open_count.fetch_add(1, Ordering::Relaxed);
        let code = Code::Cancelled;
        Self { counters, code }
    }

    pub fn set_code(&mut self, code: Code) {
        self.code = code;
    }

    pub fn record_status(&mut self, metadata: &HeaderMap) {
        if let Some(value) = metadata.get(tonic::Status::GRPC_STATUS) {
            self.code = Code::from_bytes(value.as_bytes());
        }
    }
}

impl Drop for OpenRpc {
    fn drop(&mut self) {
        self.counters.ended_counts[self.code as usize].fetch_add(1, Ordering::Relaxed);
        self.counters.open_count.fetch_sub(1, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub struct Metrics {
    /// From `--listen` to `--to`.
    pub outgoing: Arc<RpcCounters>,
    /// From peers to `--backend`.
    pub incoming: Arc<RpcCounters>,
    is_draining: AtomicBool,
}

impl Metrics {
    pub fn set_draining(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
    }
}

pub struct ProxyStatus {
    transport: Transport,
    metrics: Arc<Metrics>,
}

fn write_heading(text: &mut Formatter<'_>, name: &str, kind: &str, help: &str) -> fmt::Result {
    writeln!(
        text,
        "# HELP tframe_proxy_{name} {help}\n# TYPE tframe_proxy_{name} {kind}"
    )
}

impl ProxyStatus {
    pub fn new(transport: Transport, metrics: Arc<Metrics>) -> Self {
        Self { transport, metrics }
    }

    fn write_metrics(&self, text: &mut Formatter<'_>) -> fmt::Result {
        let directions = [
            ("outgoing", &self.metrics.outgoing),
            ("incoming", &self.metrics.incoming),
        ];
        write_heading(
            text,
            "rpcs_total",
            "counter",
            "RPCs that have ended, by gRPC status code.",
        )?;
        for (direction, counters) in directions {
            for (index, count) in counters.ended_counts.iter().enumerate() {
                let (code, count) = (Code::from(index as i32), count.load(Ordering::Relaxed));
                writeln!(
                    text,
                    r#"tframe_proxy_rpcs_total{{direction="{direction}",code="{code:?}"}} {count}"#
                )?;
            }
        }
        write_heading(text, "open_rpcs", "gauge", "RPCs in progress.")?;
        for (direction, counters) in directions {
            let count = counters.open_count.load(Ordering::Relaxed);
            writeln!(
                text,
                r#"tframe_proxy_open_rpcs{{direction="{direction}"}} {count}"#
            )?;
        }
        write_heading(
            text,
            "streams",
            "gauge",
            "Streams with state at the endpoint.",
        )?;
        writeln!(
            text,
            "tframe_proxy_streams {}",
            self.transport.get_stream_count()
        )
    }
}

impl StatusSource for ProxyStatus {
    fn format_metrics(&self) -> String {
        let endpoint_metrics = self
            .transport
            .get_endpoint()
            .get_status()
            .format_prometheus();
        format!(
            "{endpoint_metrics}{}",
            fmt::from_fn(|text| self.write_metrics(text))
        )
    }

    fn format_status(&self) -> io::Result<String> {
        Ok(serde_json::to_string(
            &self.transport.get_endpoint().get_status(),
        )?)
    }

    fn get_down_reason(&self) -> Option<&'static str> {
        match self.metrics.is_draining.load(Ordering::Relaxed) {
            true => Some("the proxy is draining"),
            false => self.transport.get_endpoint().get_status().get_down_reason(),
        }
    }
}
