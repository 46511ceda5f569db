//! `tframe proxy`: carries the gRPC of unchanged programs over tframe, without parsing their messages.

mod address;
mod authority;
mod backend;
mod client_index;
mod listener;
mod messages;
mod metrics;
mod prefetch;
mod relay;

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use anyhow::{Context, ensure};
use tframe::attached::MetricsServer;
use tframe::{Config, Endpoint, ReplicaSet, SendError, TlsMode};
use tframe_tonic::{MethodPattern, Transport};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use self::address::Address;
use self::backend::Backend;
use self::listener::Listener;
use self::metrics::{Metrics, ProxyStatus};
use crate::endpoint::{ConfigOptions, StopFlag, raise_descriptor_limit, resolve_peer};
use crate::log::write_line;

/// Carry the gRPC of unchanged programs over tframe
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("role").args(["listen", "backend"]).multiple(true).required(true))]
pub struct Args {
    /// Local address of the tframe endpoint; port 0 picks a free port
    #[arg(long, value_name = "IP:PORT")]
    bind: SocketAddr,
    /// Take cleartext HTTP/2 gRPC from local clients at IP:PORT or unix:PATH
    #[arg(long, value_name = "ADDRESS", requires = "to")]
    listen: Option<Address>,
    /// The tframe endpoints that get the RPCs from --listen, by their load; a name stands for all its addresses
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        requires = "listen"
    )]
    to: Vec<String>,
    /// Time between the lookups of the names in --to
    #[arg(long, value_name = "MS", default_value_t = 5000, requires = "to", value_parser = clap::value_parser!(u32).range(1..))]
    resolve_interval_ms: u32,
    /// Methods that several of --to may execute, as package.Service or package.Service/Method; they are hedged,
    /// and repeated after any failure
    #[arg(long, value_name = "METHOD", value_delimiter = ',', requires = "to")]
    idempotent: Vec<MethodPattern>,
    /// Allow a --listen address that is not loopback; whoever reaches it can then call --to
    #[arg(long, requires = "listen")]
    allow_remote_clients: bool,
    /// Pass the RPCs of every peer to the cleartext HTTP/2 gRPC server at IP:PORT or unix:PATH
    #[arg(long, value_name = "ADDRESS")]
    backend: Option<Address>,
    /// Allow --backend with a --bind address that is not loopback, although --config neither requires TLS nor has
    /// allowed_subnets; whoever reaches --bind can then call the backend
    #[arg(long, requires = "backend")]
    allow_remote_peers: bool,
    /// Name that peers see [default: ADDRESS@INCARNATION, new at each start]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    config: ConfigOptions,
    /// Serve /metrics, /status and /health at this address
    #[arg(long, value_name = "IP:PORT")]
    metrics_address: Option<SocketAddr>,
    /// Time that open RPCs get after SIGINT or SIGTERM
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    drain_ms: u32,
}

struct StopSignal(Notify);

impl Wake for StopSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Runs until SIGINT or SIGTERM, and then drains until a second one.
pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(Address::Tcp(address)) = args.listen {
        ensure!(
            address.ip().to_canonical().is_loopback() || args.allow_remote_clients,
            "--listen {address} is not a loopback address, so other hosts could call --to through it; \
             use loopback or unix:PATH, or pass --allow-remote-clients"
        );
    }
    // This reports the name at fault, and precedes the bind.
    for target in &args.to {
        resolve_peer(target, Some(args.bind.ip()))?;
    }
    let mut config = args.config.load_config()?;
    ensure!(
        args.backend.is_none()
            || args.bind.ip().to_canonical().is_loopback()
            || (config.tls.as_ref()).is_some_and(|tls| tls.mode == TlsMode::Required)
            || !config.allowed_subnets.is_empty()
            || args.allow_remote_peers,
        "--bind {} is not a loopback address, so every host that reaches it could call --backend; \
         require TLS or set allowed_subnets in --config, or pass --allow-remote-peers",
        args.bind
    );
    let metrics_address = args.metrics_address.or(config.metrics_address.take());
    let config = Config {
        name: args.name.clone().or(config.name),
        max_engines: Some(1),
        ..config
    };
    raise_descriptor_limit()?;
    let endpoint = Endpoint::bind(args.bind, &config)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(run_proxy(args, endpoint, metrics_address))
}

async fn run_proxy(
    args: Args,
    endpoint: Endpoint,
    metrics_address: Option<SocketAddr>,
) -> anyhow::Result<()> {
    let stop = Arc::new(StopSignal(Notify::new()));
    StopFlag::install(Waker::from(stop.clone()))?;
    let transport = Transport::new(endpoint);
    let endpoint = transport.get_endpoint();
    let metrics = Arc::<Metrics>::default();
    let mut addresses =
        serde_json::json!({"event": "ready", "address": endpoint.get_info().address});

    let mut _metrics_server = None;
    if let Some(address) = metrics_address {
        let (listener, address) = MetricsServer::bind_listener(address)?;
        let status = ProxyStatus::new(transport.clone(), metrics.clone());
        _metrics_server = Some(MetricsServer::start(listener, status)?);
        addresses["metrics_address"] = address.to_string().into();
    }
    if let Some(address) = args.backend {
        let backend = Backend::new(address, metrics.incoming.clone());
        tokio::spawn(transport.serve_with_factory(move |request| backend.create_service(request)));
    }
    let (stop_listening, listening_end) = tokio::sync::oneshot::channel::<()>();
    let mut listening = None;
    if let Some(address) = &args.listen {
        let listener = (Listener::bind(address).await)
            .with_context(|| format!("cannot listen at --listen {address}"))?;
        addresses["listen"] = listener.get_address()?.to_string().into();
        let interval = Duration::from_millis(args.resolve_interval_ms.into());
        let replicas =
            ReplicaSet::resolve_all(endpoint, args.to, interval).context("cannot resolve --to")?;
        let channel = transport
            .create_balanced_channel(replicas)
            .with_idempotent_methods(args.idempotent);
        let counters = metrics.outgoing.clone();
        listening = Some(tokio::spawn(listener.serve_clients(
            channel,
            counters,
            listening_end,
        )));
    }
    if endpoint.wait_until_ready().await {
        println!("{addresses}");
    }

    tokio::select! {
        () = stop.0.notified() => {}
        result = transport.wait_until_closed() => {
            result?;
            anyhow::bail!("the endpoint has closed");
        }
    }
    metrics.set_draining();
    let deadline = Instant::now() + Duration::from_millis(args.drain_ms.into());
    // The backend's handlers may make nested RPCs through the listener, so that closes second.
    let drain = async {
        transport.drain_handlers().await;
        drop(stop_listening);
        if let Some(listening) = listening {
            _ = listening.await;
        }
    };
    if timeout_at(deadline, drain).await.is_err() {
        write_line(format_args!(
            "warning: RPCs were still open after --drain-ms {}",
            args.drain_ms
        ));
    }
    (transport.shut_down(deadline.saturating_duration_since(Instant::now()))).await;
    ensure!(!endpoint.is_superseded(), SendError::Superseded);
    Ok(())
}
