//! Options and set-up shared by the commands that bind an endpoint.

use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Resource, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tframe::{Config, Poller};
use tracing::level_filters::LevelFilter;

/// Options that select an endpoint's settings.
#[derive(clap::Args)]
pub struct ConfigOptions {
    /// Endpoint settings in TOML; the commands always use one engine
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Use kernel TCP alone, which needs no privileges
    #[arg(long)]
    tcp_only: bool,
    /// Attach to the `tframe daemon` at this socket, which needs no privileges
    #[arg(long, value_name = "SOCKET")]
    daemon: Option<PathBuf>,
}

impl ConfigOptions {
    /// Like `read_config`, and starts the log on standard error.
    pub fn load_config(&self) -> anyhow::Result<Config> {
        let config = self.read_config()?;
        collect_warnings(&config);
        crate::log::start_writer()?;
        Ok(config)
    }

    /// Returns the file's settings or the defaults, for one engine.
    pub fn read_config(&self) -> anyhow::Result<Config> {
        let mut config = match &self.config {
            Some(path) => Config::load(path)?,
            None => Config::default(),
        };
        config.engines = 1;
        config.cores.clear();
        config.daemon = self.daemon.clone().or(config.daemon);
        if self.tcp_only {
            config.tcp_only = true;
            config.device = tframe::DeviceChoice::Auto;
        }
        Ok(config)
    }
}

/// With TLS, logs the library's warnings, because nothing else shows a refused peer or a failed reload at once.
pub fn collect_warnings(config: &Config) {
    if config.tls.is_some() {
        crate::log::collect_events(LevelFilter::WARN);
    }
}

/// Set by the first SIGINT or SIGTERM. A second signal ends the process at once.
#[derive(Clone)]
pub struct StopFlag(Arc<AtomicBool>);

impl StopFlag {
    /// Installs the signal handlers. `waker` is called when the flag is set.
    pub fn install(waker: Waker) -> anyhow::Result<Self> {
        let mut signals =
            Signals::new([SIGINT, SIGTERM]).context("cannot install signal handlers")?;
        let flag = Self(Arc::default());
        let shared = flag.0.clone();
        std::thread::spawn(move || {
            for signal in &mut signals {
                if shared.swap(true, Ordering::Relaxed) {
                    std::process::exit(128 + signal);
                }
                waker.wake_by_ref();
            }
        });
        Ok(flag)
    }

    /// Returns the flag that the signal handlers set.
    pub fn into_inner(self) -> Arc<AtomicBool> {
        self.0
    }

    /// Returns whether a signal has arrived.
    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Binds an endpoint with one engine.
pub fn bind_poller(address: SocketAddr, config: &Config) -> anyhow::Result<Poller> {
    Poller::bind(address, config)?
        .pop()
        .context("the endpoint has no engine")
}

/// Runs the engine until the lease of any previous incarnation has ended.
pub fn wait_until_ready(poller: &mut Poller) {
    while !poller.is_ready() {
        poller.wait(Some(Duration::from_millis(2)));
    }
}

/// Resolves `IP:PORT` or `HOST:PORT` to at least one address, of the IP version of `local_ip` if
/// that is given.
pub fn resolve_addresses(text: &str, local_ip: Option<IpAddr>) -> anyhow::Result<Vec<SocketAddr>> {
    let addresses: Vec<_> = text
        .to_socket_addrs()
        .with_context(|| format!("cannot resolve {text:?} as IP:PORT or HOST:PORT"))?
        .filter(|address| local_ip.is_none_or(|ip| ip.is_ipv4() == address.is_ipv4()))
        .collect();
    ensure!(
        !addresses.is_empty(),
        "{text:?} has no address of the local address's IP version"
    );
    Ok(addresses)
}

/// Returns the first address of `resolve_addresses`.
pub fn resolve_peer(text: &str, local_ip: Option<IpAddr>) -> anyhow::Result<SocketAddr> {
    Ok(resolve_addresses(text, local_ip)?[0])
}

/// Returns the first address of `resolve_addresses` that accepts a connection, or else the first one.
pub fn select_peer(text: &str, local_ip: Option<IpAddr>) -> anyhow::Result<SocketAddr> {
    const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
    let addresses = resolve_addresses(text, local_ip)?;
    let is_selected = |address: &&SocketAddr| {
        addresses.len() == 1 || TcpStream::connect_timeout(address, CONNECT_TIMEOUT).is_ok()
    };
    Ok(*addresses.iter().find(is_selected).unwrap_or(&addresses[0]))
}

/// Raises the soft limit on descriptors to the hard limit.
pub fn raise_descriptor_limit() -> anyhow::Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).context("cannot raise the descriptor limit")
}
