//! Endpoint settings and the TOML file that holds them.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tframe_proto::{Limits, Tuning};
use tframe_tls::TlsConfig;

const MAX_FILE_BYTES: u64 = 1 << 20;
pub(crate) const DEFAULT_SPIN_US: u64 = 200;
const DEFAULT_MAX_ENGINES: usize = 4;
const MAX_ENGINES: usize = 64;

/// The device that carries framed packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[non_exhaustive]
pub enum DeviceChoice {
    /// `AF_PACKET`, which needs no set-up. `tframe doctor` names any faster device.
    #[default]
    Auto,
    /// `AF_PACKET`.
    Packet,
    /// `AF_XDP` for short messages, `AF_PACKET` for long ones.
    Xdp,
    /// The DPDK port of [`Config::dpdk`]. It needs the cargo feature `dpdk`.
    Dpdk,
}

/// Settings of the DPDK device. The bound address must be on a TAP interface, which stands for the
/// port in the kernel.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct DpdkConfig {
    /// A full PCI address or the name of a virtual device, optionally followed by the driver's
    /// `,key=value` arguments.
    pub port: String,
    /// Further arguments of DPDK's EAL. All endpoints of a process must have the same.
    pub eal_arguments: Vec<String>,
}

impl DpdkConfig {
    /// Returns an error if tframe was built without the DPDK device.
    pub fn check_support() -> Result<(), ConfigError> {
        let message =
            "this build has no dpdk device; install libdpdk-dev and build with `--features dpdk`";
        cfg!(feature = "dpdk")
            .then_some(())
            .ok_or(ConfigError::Value(message.into()))
    }
}

/// Settings of an endpoint. The field names are the keys of the configuration file.
///
/// ```
/// let from_code = tframe::Config { engines: 2, ..Default::default() };
/// let from_text = tframe::Config::parse("engines = 2")?;
/// assert_eq!(from_code.engines, from_text.engines);
/// # Ok::<(), tframe::ConfigError>(())
/// ```
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Identity across restarts, 1 to 255 bytes, unique in the fleet. The default is
    /// `ADDRESS@INCARNATION`, which is new at each start.
    pub name: Option<String>,
    /// Orders the incarnations of `name`: a higher token supersedes a lower one, whichever started
    /// first. Take it from a counter of the scheduler. By default it is 0, and the later start wins.
    pub fencing_token: Option<u64>,
    /// The forwarded address at which peers reach an endpoint behind NAT.
    pub advertised_address: Option<SocketAddr>,
    /// The socket of a `tframe daemon`, which then runs the engine on its own device. The endpoint
    /// needs no privileges. By default the engines run in this process. See `docs/daemon.md`.
    pub daemon: Option<PathBuf>,
    /// The device that carries framed packets.
    pub device: DeviceChoice,
    /// Settings for `device = "dpdk"`.
    pub dpdk: DpdkConfig,
    /// Use kernel TCP alone. It needs no privileges, and gives up the latency target: turn it on
    /// where the capabilities for framing are unavailable. See `journal/library-polling.md`.
    pub tcp_only: bool,
    /// Number of pollers, and of the engines that an [`Endpoint`](crate::Endpoint) uses at any load.
    pub engines: usize,
    /// Number of engines that [`Endpoint::bind`](crate::Endpoint::bind) starts, if above `engines`.
    /// Those that the load does not need sleep.
    ///
    /// By default it is half the available CPUs and at most 4, or `engines` if
    /// that, `cores`, `busy_poll`, `tcp_only` or a device with dedicated queues is set.
    pub max_engines: Option<usize>,
    /// The core of each engine thread of an [`Endpoint`](crate::Endpoint). Empty leaves the
    /// threads unpinned.
    pub cores: Vec<usize>,
    /// Upper bound on the link rate in Gb/s, by default the interface's. The capacity is measured.
    pub link_gbps: Option<f64>,
    /// Never sleep. It saves the wake-up latency after an idle period, and is off because it
    /// occupies a core per engine: turn it on where engines have dedicated cores. See
    /// `journal/library-polling.md`.
    pub busy_poll: bool,
    /// The longest that an engine polls without work before it sleeps, in microseconds. It polls only
    /// while its CPU is free and most of its idle time is in waits below a fifth of this. The same holds
    /// for a tokio worker that has a shard of an [`Endpoint`](crate::Endpoint).
    pub spin_us: u64,
    /// After this many seconds without a packet, a peer counts as disconnected, and its unanswered requests are
    /// cancelled. It is at least 10, because a paused peer is silent too.
    pub silence_timeout_s: u64,
    /// The lease, from 300 to 2,000 ms. Nothing is delivered while a round trip exceeds the shorter lease of
    /// a pair, and each start is silent for 2% longer than its own.
    pub lease_ms: u64,
    /// The longest `lease_ms` of any process that this one may succeed, if that is above its own. Without it,
    /// that process's messages can be delivered after this one is ready.
    pub predecessor_lease_ms: u64,
    /// DSCP of short messages and control traffic. Long data has 0. Set it if the switches give that
    /// class priority and no firewall limits out-of-order segments.
    pub short_dscp: u8,
    /// Whether framed packets are ECN-capable.
    pub ecn: bool,
    /// Whether long messages use tags in the TCP window field. Turn it off if a firewall or NIC does
    /// not tolerate a varying window.
    pub tags: bool,
    /// Subnets that peers may be in. Empty allows all.
    pub allowed_subnets: Vec<IpNet>,
    /// Mutual TLS. Without it, payloads travel in clear text and any peer may take any name. In a file,
    /// its relative paths start at that file's directory. See `docs/security.md`.
    pub tls: Option<TlsConfig>,
    /// Where to serve `/metrics` and `/status` over HTTP. By default nothing is served.
    pub metrics_address: Option<SocketAddr>,
    /// Drop all capabilities of the binding thread, and so of the threads that it starts later,
    /// once the device is open. It limits the damage of a compromise, and is off because the
    /// application may need its capabilities: turn it on if it does not. See
    /// `journal/library-polling.md`.
    pub drop_capabilities: bool,
    /// Bounds on queues and tables.
    #[serde(with = "LimitsTable")]
    pub limits: Limits,
    /// Congestion-control parameters, for experiments. The file cannot set them.
    #[serde(skip)]
    pub tuning: Tuning,
    #[doc(hidden)]
    #[serde(skip)]
    pub _non_exhaustive: NonExhaustive,
}

/// Makes a `Config` literal end in `..Config::default()`, so that a new field breaks no program.
/// The `non_exhaustive` attribute would forbid that syntax too.
#[derive(Clone, Copy, Debug)]
pub struct NonExhaustive(());

#[derive(Deserialize)]
#[serde(remote = "Limits", default = "Limits::default", deny_unknown_fields)]
struct LimitsTable {
    max_message_bytes: usize,
    short_messages_per_peer: usize,
    short_messages: usize,
    long_bytes_per_peer: usize,
    long_bytes: usize,
    receive_short_messages: usize,
    receive_long_bytes: usize,
    flow_budget: usize,
    max_peers: usize,
}

const LEASE_RANGE_MS: std::ops::RangeInclusive<u64> =
    tframe_proto::LEASE_NS / 1_000_000..=tframe_proto::MAX_LEASE_NS / 1_000_000;

impl Default for Config {
    fn default() -> Self {
        Self {
            name: None,
            fencing_token: None,
            advertised_address: None,
            daemon: None,
            device: DeviceChoice::Auto,
            dpdk: DpdkConfig::default(),
            tcp_only: false,
            engines: 1,
            max_engines: None,
            cores: Vec::new(),
            link_gbps: None,
            busy_poll: false,
            spin_us: DEFAULT_SPIN_US,
            silence_timeout_s: 30,
            lease_ms: *LEASE_RANGE_MS.start(),
            predecessor_lease_ms: *LEASE_RANGE_MS.start(),
            short_dscp: 0,
            ecn: true,
            tags: true,
            allowed_subnets: Vec::new(),
            tls: None,
            metrics_address: None,
            drop_capabilities: false,
            limits: Limits::default(),
            tuning: Tuning::default(),
            _non_exhaustive: NonExhaustive(()),
        }
    }
}

/// Why a configuration was rejected.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ConfigError {
    /// The file could not be read.
    #[error("cannot read the configuration file: {0}")]
    Read(std::io::Error),
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error("{0}")]
    Syntax(String),
    /// A value is out of range or contradicts another. The text names the key.
    #[error("{0}")]
    Value(String),
    /// One of the other errors, in a file.
    #[error("{}: {error}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        error: Box<ConfigError>,
    },
}

impl Config {
    /// Reads and validates a TOML file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let mut config = read_text(path)
            .and_then(|text| Self::parse(&text))
            .map_err(|error| ConfigError::File {
                path: path.into(),
                error: error.into(),
            })?;
        if let Some((tls, directory)) = config.tls.as_mut().zip(path.parent()) {
            tls.resolve_paths(directory);
        }
        Ok(config)
    }

    /// Parses and validates TOML text.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let mut config: Self = toml::from_str(text)
            .map_err(|error| ConfigError::Syntax(escape_controls(error.to_string().trim_end())))?;
        if let Some(count) = config.max_engines {
            check_range("max_engines", count, config.engines..=MAX_ENGINES)?;
        }
        // Unlike a struct, a file shows that it sets `engines = 1`.
        if text
            .parse::<toml::Table>()
            .is_ok_and(|table| table.contains_key("engines"))
        {
            config.max_engines.get_or_insert(1);
        }
        // A program may set `name` afterwards, so only the bind checks that a token has one.
        Self {
            fencing_token: None,
            ..config.clone()
        }
        .validate()?;
        Ok(config)
    }

    /// Returns the number of engines that an `Endpoint` starts.
    pub(crate) fn compute_max_engines(&self) -> usize {
        let is_automatic = self.engines == 1
            && self.cores.is_empty()
            && !(self.busy_poll || self.tcp_only)
            && matches!(self.device, DeviceChoice::Auto | DeviceChoice::Packet);
        let compute_default = || {
            let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
            (cpu_count / 2).min(DEFAULT_MAX_ENGINES)
        };
        self.max_engines
            .or_else(|| is_automatic.then(compute_default))
            .unwrap_or(1)
            .max(self.engines)
    }

    /// Returns `link_gbps` in bits per second.
    pub(crate) fn get_link_rate(&self) -> Option<u64> {
        self.link_gbps.map(|link_gbps| (link_gbps * 1e9) as u64)
    }

    /// Checks every value. Binding does this too.
    pub fn validate(&self) -> Result<(), ConfigError> {
        if let Some(name) = &self.name {
            check_range("the length of name in bytes", name.len(), 1..=255)?;
        }
        if self.fencing_token.is_some() && self.name.is_none() {
            return Err(ConfigError::Value(
                "fencing_token orders the incarnations of one name; set name as well".into(),
            ));
        }
        check_range("engines", self.engines, 1..=MAX_ENGINES)?;
        check_range(
            "max_engines",
            self.max_engines.unwrap_or(1),
            1..=MAX_ENGINES,
        )?;
        for (key, count) in [
            ("engines", self.engines),
            ("max_engines", self.max_engines.unwrap_or(1)),
        ] {
            if self.daemon.is_some() && count > 1 {
                return Err(ConfigError::Value(format!(
                    "{key} is {count}, and an endpoint has one engine in the daemon; remove {key}, or bind several endpoints"
                )));
            }
        }
        check_range("spin_us", self.spin_us, 0..=1_000_000)?;
        check_range("lease_ms", self.lease_ms, LEASE_RANGE_MS)?;
        check_range(
            "predecessor_lease_ms",
            self.predecessor_lease_ms,
            LEASE_RANGE_MS,
        )?;
        check_range("silence_timeout_s", self.silence_timeout_s, 10..=1_000_000)?;
        check_range("short_dscp", self.short_dscp, 0..=63)?;
        if let Some(link_gbps) = self.link_gbps {
            check_range("link_gbps", link_gbps, 0.001..=3200.0)?;
        }
        for &core in &self.cores {
            check_range(
                "an entry of cores",
                core,
                0..=rustix::thread::CpuSet::MAX_CPU - 1,
            )?;
        }
        if !self.cores.is_empty() && self.cores.len() != self.compute_max_engines() {
            let key = if self.max_engines > Some(self.engines) {
                "max_engines"
            } else {
                "engines"
            };
            return Err(ConfigError::Value(format!(
                "cores has {} entries and {key} = {}; list one core per engine",
                self.cores.len(),
                self.compute_max_engines()
            )));
        }
        if self.tcp_only && self.device != DeviceChoice::Auto {
            return Err(ConfigError::Value(
                "tcp_only = true uses no device; remove either tcp_only or device".into(),
            ));
        }
        if self.device == DeviceChoice::Dpdk {
            DpdkConfig::check_support()?;
            if self.dpdk.port.is_empty() {
                return Err(ConfigError::Value(
                    "device = \"dpdk\" needs dpdk.port; give a PCI address, such as 0000:3b:02.0"
                        .into(),
                ));
            }
        } else if self.dpdk != DpdkConfig::default() && !self.tcp_only {
            return Err(ConfigError::Value(
                "the dpdk table has no effect; set device = \"dpdk\" or remove it".into(),
            ));
        }
        if let Some(address) = self.advertised_address
            && (address.ip().is_unspecified() || address.port() == 0)
        {
            return Err(ConfigError::Value(format!(
                "advertised_address is {address}; give the IP address and port that peers dial"
            )));
        }
        validate_limits(&self.limits)
    }
}

fn validate_limits(limits: &Limits) -> Result<(), ConfigError> {
    check_range(
        "limits.max_message_bytes",
        limits.max_message_bytes,
        0..=1 << 30,
    )?;
    for (key, count) in [
        (
            "limits.short_messages_per_peer",
            limits.short_messages_per_peer,
        ),
        ("limits.short_messages", limits.short_messages),
        (
            "limits.receive_short_messages",
            limits.receive_short_messages,
        ),
        ("limits.flow_budget", limits.flow_budget),
        ("limits.max_peers", limits.max_peers),
    ] {
        check_range(key, count, 1..=1 << 24)?;
    }
    for (key, byte_count) in [
        ("limits.long_bytes_per_peer", limits.long_bytes_per_peer),
        ("limits.long_bytes", limits.long_bytes),
        ("limits.receive_long_bytes", limits.receive_long_bytes),
    ] {
        if byte_count < limits.max_message_bytes {
            return Err(ConfigError::Value(format!(
                "{key} is {byte_count}; it must be at least limits.max_message_bytes = {}",
                limits.max_message_bytes
            )));
        }
    }
    Ok(())
}

fn check_range<T: PartialOrd + std::fmt::Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    if range.contains(&value) {
        return Ok(());
    }
    let (start, end) = range.into_inner();
    Err(ConfigError::Value(format!(
        "{key} is {value}; it must be from {start} to {end}"
    )))
}

fn read_text(path: &Path) -> Result<String, ConfigError> {
    use std::io::Read;
    let mut bytes = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
        .map_err(ConfigError::Read)?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(ConfigError::Syntax(format!(
            "the file exceeds the limit of {MAX_FILE_BYTES} bytes; check the path"
        )));
    }
    String::from_utf8(bytes)
        .ok()
        .filter(|text| !text.contains('\0'))
        .ok_or_else(|| ConfigError::Syntax("the file is not UTF-8 text; save it as UTF-8".into()))
}

/// Escapes control characters other than line feeds, because parse errors quote the file.
fn escape_controls(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.replace("\r\n", "\n").chars() {
        if character.is_control() && character != '\n' {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}
