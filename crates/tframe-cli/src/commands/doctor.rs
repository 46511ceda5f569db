//! `tframe doctor`.

mod advice;
mod offloads;
mod tls;

use std::io::{ErrorKind, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use tframe::{BindError, Config, DeviceChoice, FailureReason, PathKind, Poller};
use tframe_io::Interface;

use crate::endpoint::{ConfigOptions, select_peer};
use crate::probe::{Prober, anonymize_config, find_source_ip};
use crate::text::{escape_text, format_duration};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Long enough to need grants and several bursts.
const LONG_PROBE_BYTES: usize = 256 << 10;
/// Long enough for full-size segments in both directions, and short enough for a slow link.
const STREAM_PROBE_BYTES: usize = 20 << 10;
/// The shortest message that needs a grant on every flow, and so can travel as tagged segments.
const MIN_GRANTED_BYTES: usize = (16 << 10) + 1;
const VERSION_FIX: &str = "run a tframe version that shares a protocol version with the peer's";

/// Check this machine and the path to a peer, and print the fix for each problem
#[derive(clap::Args)]
pub struct Args {
    /// A running endpoint, as IP:PORT or HOST:PORT
    peer: Option<String>,
    /// Local address to check [default: the route's source address, or every interface]
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
    #[command(flatten)]
    config: ConfigOptions,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Ok,
    /// Messages move, with reduced performance.
    Warning,
    Failure,
}

#[derive(Serialize)]
struct Finding {
    check: &'static str,
    verdict: Verdict,
    detail: String,
    fix: Option<String>,
}

#[derive(Default, Serialize)]
struct Diagnosis {
    findings: Vec<Finding>,
    /// `tagged`, `chunked` or `tcp`; `None` without a reachable peer.
    mode: Option<&'static str>,
}

/// Prints the findings. Fails if one of them is a failure.
pub fn run(args: Args) -> anyhow::Result<()> {
    let service_config = args.config.read_config()?;
    let config = Config {
        // The checks bind several times on this thread.
        drop_capabilities: false,
        ..anonymize_config(service_config.clone())
    };
    let local_ip = args.bind.map(|address| address.ip());
    let peer = args
        .peer
        .map(|peer| select_peer(&peer, local_ip))
        .transpose()?;
    let addresses = match (args.bind, peer) {
        (Some(address), _) => vec![address],
        (None, Some(peer)) => vec![(find_source_ip(peer)?, 0).into()],
        (None, None) => list_interface_addresses()?,
    };
    let mut diagnosis = Diagnosis::default();
    diagnosis.check_credentials(&service_config);
    if let Some(path) = &config.daemon {
        diagnosis.check_daemon(path);
    }
    // Without its credentials or its daemon, an endpoint has nothing else to check.
    let has_failed = diagnosis
        .findings
        .iter()
        .any(|finding| finding.verdict == Verdict::Failure);
    for &address in addresses.iter().filter(|_| !has_failed) {
        let saved_offloads = (config.device == DeviceChoice::Xdp)
            .then(|| offloads::read_offloads(address.ip()))
            .flatten();
        let can_frame = diagnosis.check_endpoint(address, &config);
        if let Err(error) = diagnosis.check_interface(address.ip()) {
            diagnosis.fail(
                "interface",
                error.to_string(),
                "choose an address from `ip address`",
            );
        }
        if let Some(peer) = peer
            && let Err(error) = diagnosis.check_path(
                (address.ip(), 0).into(),
                peer,
                &config,
                tls::create_probe_name(&service_config),
                can_frame,
            )
        {
            diagnosis.add_finding("bind", Verdict::Failure, format!("{error:#}"), None);
        }
        if let Some((interface, offloads)) = saved_offloads {
            diagnosis.restore_offloads(&interface, offloads);
        }
    }
    diagnosis.print(args.json)?;
    let failed_count = diagnosis
        .findings
        .iter()
        .filter(|f| f.verdict == Verdict::Failure)
        .count();
    ensure!(
        failed_count == 0,
        "{failed_count} of {} checks failed",
        diagnosis.findings.len()
    );
    Ok(())
}

/// Returns one address per interface, preferring IPv4; loopback only if there is no other.
fn list_interface_addresses() -> anyhow::Result<Vec<SocketAddr>> {
    let mut interfaces = if_addrs::get_if_addrs().context("cannot list the interfaces")?;
    interfaces.retain(|interface| !interface.is_link_local());
    if interfaces.iter().any(|interface| !interface.is_loopback()) {
        interfaces.retain(|interface| !interface.is_loopback());
    }
    ensure!(
        !interfaces.is_empty(),
        "no interface has an address; check `ip address`"
    );
    interfaces.sort_by_key(|interface| (interface.index, interface.ip().is_ipv6()));
    interfaces.dedup_by_key(|interface| interface.index);
    Ok(interfaces
        .iter()
        .map(|interface| (interface.ip(), 0).into())
        .collect())
}

/// Quotes `text` as one shell word.
fn quote_word(text: &str) -> String {
    shlex::try_quote(text).unwrap_or_default().into()
}

/// Sends the longest probe that both endpoints accept, halving from `length`, and returns
/// its length.
fn send_long_probe(prober: &mut Prober, mut length: usize) -> Result<usize, FailureReason> {
    loop {
        match prober.send_probe(length, PROBE_TIMEOUT) {
            Err(FailureReason::TooLarge) if length > 0 => length /= 2,
            result => return result.map(|_| length),
        }
    }
}

/// Sends a long probe, whose receipt the peer pads. If that stalls the connection, the next one carries a
/// receipt without padding.
fn send_stream_probe(prober: &mut Prober) -> anyhow::Result<()> {
    let count_paths =
        |prober: &mut Prober| prober.poller.get_status().counters.remove("paths_opened");
    let path_count = count_paths(prober);
    send_long_probe(prober, STREAM_PROBE_BYTES).map_err(anyhow::Error::msg)?;
    ensure!(
        count_paths(prober) == path_count,
        "the peer's answer stalled the connection"
    );
    Ok(())
}

impl Diagnosis {
    fn add_finding(
        &mut self,
        check: &'static str,
        verdict: Verdict,
        detail: String,
        fix: Option<String>,
    ) {
        self.findings.push(Finding {
            check,
            verdict,
            detail,
            fix,
        });
    }

    fn pass(&mut self, check: &'static str, detail: impl Into<String>) {
        self.add_finding(check, Verdict::Ok, detail.into(), None);
    }

    fn warn(&mut self, check: &'static str, detail: impl Into<String>, fix: impl Into<String>) {
        self.add_finding(check, Verdict::Warning, detail.into(), Some(fix.into()));
    }

    fn fail(&mut self, check: &'static str, detail: impl Into<String>, fix: impl Into<String>) {
        self.add_finding(check, Verdict::Failure, detail.into(), Some(fix.into()));
    }

    fn check_daemon(&mut self, path: &std::path::Path) {
        match tframe::DaemonStatus::fetch(path) {
            Ok(status) => self.pass(
                "daemon",
                format!(
                    "{} workers, {} clients visible to this user, {} rejections",
                    status.worker_busy_ns.len(),
                    status.clients.len(),
                    status.rejection_count
                ),
            ),
            Err(error) => self.fail(
                "daemon",
                error.to_string(),
                format!(
                    "sudo tframe daemon --socket {}",
                    quote_word(&path.to_string_lossy())
                ),
            ),
        }
    }

    /// Binds `address` as a service would, and returns whether framing is available.
    fn check_endpoint(&mut self, address: SocketAddr, config: &Config) -> bool {
        match Poller::bind(address, config) {
            Ok(pollers) => {
                let info = pollers[0].get_info();
                self.pass(
                    "bind",
                    format!("{} and its dial ports are free", info.address),
                );
                if info.device == "tcp" && !config.tcp_only {
                    self.warn(
                        "device",
                        "kernel TCP only, because the daemon is tcp_only or cannot enter this network namespace",
                        "remove tcp_only from the daemon's configuration, and give it CAP_SYS_ADMIN",
                    );
                    return false;
                }
                self.pass(
                    "device",
                    format!("{}: {}", info.device, info.device_description),
                );
                return !config.tcp_only;
            }
            Err(BindError::MissingCapability) => {
                let program = std::env::current_exe().unwrap_or_else(|_| "tframe".into());
                self.fail(
                    "capability",
                    "CAP_NET_RAW or CAP_NET_ADMIN is missing, so endpoints need a daemon or tcp_only",
                    format!(
                        "sudo setcap cap_net_raw,cap_net_admin+ep {}",
                        quote_word(&program.to_string_lossy())
                    ),
                );
            }
            Err(error) => {
                self.add_finding("bind", Verdict::Failure, error.to_string(), None);
                return !config.tcp_only && Poller::bind((address.ip(), 0), config).is_ok();
            }
        }
        false
    }

    fn check_interface(&mut self, ip: IpAddr) -> Result<(), tframe_io::Error> {
        let interface = Interface::find_by_address(ip)?;
        let (name, mtu) = (quote_word(&interface.name), interface.mtu);
        let rate = interface
            .link_bits_per_second
            .map_or("unknown rate".into(), |rate| {
                format!("{} Gb/s", rate as f64 / 1e9)
            });
        self.pass("interface", format!("{name}, {ip}, {rate}"));
        let (detail, commands) = advice::NicFacts::read(&interface).recommend_device(ip);
        self.add_finding("best device", Verdict::Ok, detail, commands);
        if mtu >= 1280 {
            self.pass("mtu", format!("{mtu} bytes"));
        } else {
            let detail = format!("{mtu} bytes; a 1,024-byte message may need two segments");
            self.warn("mtu", detail, format!("sudo ip link set {name} mtu 1500"));
        }
        self.check_offloads(&interface)?;
        self.check_rss(
            &name,
            interface.receive_queue_count,
            interface.get_rss_table(),
        );
        for nic in interface.list_lowest_interfaces()? {
            if let Some(moderation) = nic.get_interrupt_moderation() {
                self.check_moderation(&quote_word(&nic.name), moderation);
            }
        }
        Ok(())
    }

    fn check_moderation(&mut self, name: &str, moderation: tframe_io::InterruptModeration) {
        /// A tenth of the latency target.
        const MAX_DELAY_US: u32 = 5;
        let (delay_us, is_adaptive) = (moderation.delay_us, moderation.is_adaptive);
        let detail = match is_adaptive {
            true => format!("{name} delays receive interrupts more as the load rises"),
            false => format!("{name} delays a receive interrupt by up to {delay_us} µs"),
        };
        if !is_adaptive && delay_us <= MAX_DELAY_US {
            return self.pass("interrupts", detail);
        }
        // A driver refuses a setting that it lacks.
        let adaptive_setting = if is_adaptive { " adaptive-rx off" } else { "" };
        self.warn(
            "interrupts",
            format!("{detail}, which adds to the latency of the packet and xdp devices"),
            format!("sudo ethtool -C {name}{adaptive_setting} rx-usecs 4"),
        );
    }

    fn check_rss(&mut self, name: &str, queue_count: usize, table: Option<Vec<u32>>) {
        let Some(mut table) = table.filter(|table| !table.is_empty()) else {
            let detail = format!(
                "{queue_count} receive queues and no indirection table; engines share flows in software"
            );
            return self.pass("rss", detail);
        };
        table.sort_unstable();
        let busiest_count = table
            .chunk_by(|a, b| a == b)
            .map(<[u32]>::len)
            .max()
            .unwrap_or(0);
        let detail = format!(
            "the busiest of {queue_count} queues has {busiest_count} of {} table entries",
            table.len()
        );
        if busiest_count <= table.len().div_ceil(queue_count.max(1)) {
            self.pass("rss", detail);
        } else {
            self.warn(
                "rss",
                detail,
                format!("sudo ethtool -X {name} equal {queue_count}"),
            );
        }
    }

    fn check_path(
        &mut self,
        address: SocketAddr,
        peer: SocketAddr,
        config: &Config,
        probe_name: Option<String>,
        can_frame: bool,
    ) -> anyhow::Result<()> {
        let (subnets, peer_ip) = (&config.allowed_subnets, peer.ip().to_canonical());
        if !subnets.is_empty() && !subnets.iter().any(|subnet| subnet.contains(&peer_ip)) {
            self.fail(
                "subnets",
                format!("{peer_ip} is outside this configuration's allowed_subnets"),
                "add the peer's subnet to allowed_subnets",
            );
            return Ok(());
        }
        let tcp_config = Config {
            name: probe_name,
            tcp_only: true,
            device: DeviceChoice::Auto,
            ..config.clone()
        };
        let has_fallback = self.check_fallback(Prober::open(address, peer, &tcp_config)?, peer);
        self.mode = has_fallback.then_some("tcp");
        let is_refused = (self.findings.last()).is_some_and(|finding| finding.check == tls::CHECK);
        if can_frame && !is_refused {
            self.check_framing(Prober::open(address, peer, config)?, peer);
        }
        Ok(())
    }

    fn check_fallback(&mut self, mut prober: Prober, peer: SocketAddr) -> bool {
        const CHECK: &str = "kernel tcp";
        let reason = match prober.send_probe(0, PROBE_TIMEOUT) {
            Ok(_) => {
                self.check_peer_principal(&prober);
                let name = prober
                    .get_peer_status()
                    .and_then(|status| status.name)
                    .unwrap_or_default();
                if let Err(reason) = send_stream_probe(&mut prober) {
                    self.fail(
                        CHECK,
                        format!("{peer} answers as {name}, but a long probe failed ({reason}), so the path probably drops full-size segments in one direction"),
                        "set the interface's MTU to the path's, clamp the MSS at the smaller link, or set net.ipv4.tcp_mtu_probing=1",
                    );
                    return false;
                }
                self.pass(
                    CHECK,
                    format!("{peer} answers as {name}, so fallback works towards it"),
                );
                return true;
            }
            Err(reason @ FailureReason::VersionMismatch { .. }) => {
                self.fail(CHECK, reason.to_string(), VERSION_FIX);
                return false;
            }
            Err(FailureReason::Unauthenticated) => {
                self.report_authentication_failure(&mut prober);
                return false;
            }
            Err(reason) => reason,
        };
        match TcpStream::connect_timeout(&peer, PROBE_TIMEOUT) {
            Ok(_) => self.fail(
                CHECK,
                format!("{peer} accepts connections, but the probe failed: {reason}"),
                "check that a tframe endpoint holds the port, is not paused, and has this host in allowed_subnets",
            ),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => self.fail(
                CHECK,
                format!("{peer} refuses connections"),
                format!("start an endpoint there, such as `tframe pipe --keep-open --bind {}`", quote_word(&peer.to_string())),
            ),
            Err(error) => self.fail(
                CHECK,
                format!("cannot connect to {peer}: {error}"),
                format!("check that the host is up and that firewalls allow TCP to port {}", peer.port()),
            ),
        }
        false
    }

    fn check_framing(&mut self, mut prober: Prober, peer: SocketAddr) {
        const CHECK: &str = "framing";
        // The first probe pays for the handshake, and the long one exposes problems with the tag.
        let mut send_probes = || {
            prober.send_probe(0, PROBE_TIMEOUT)?;
            let long_bytes = send_long_probe(&mut prober, LONG_PROBE_BYTES)?;
            Ok((long_bytes, prober.send_probe(0, PROBE_TIMEOUT)?))
        };
        let (long_bytes, answer) = match send_probes() {
            Ok(result) => result,
            Err(reason @ FailureReason::VersionMismatch { .. }) => {
                return self.fail(CHECK, reason.to_string(), VERSION_FIX);
            }
            Err(reason) => {
                let fix = format!(
                    "fix kernel TCP first, then allow framed segments to port {}",
                    peer.port()
                );
                return self.fail(CHECK, format!("a probe failed: {reason}"), fix);
            }
        };
        let Some(status) = prober.get_peer_status() else {
            return self.fail(
                CHECK,
                format!("{peer} shut down during the check"),
                "run the check again",
            );
        };
        let cause = status.degradation.as_deref();
        let round_trip = format_duration(answer.round_trip);
        if answer.path == PathKind::Tcp {
            self.mode = Some("tcp");
            if prober.poller.get_info().device == "dpdk"
                && Interface::find_by_address(peer.ip()).is_ok()
            {
                return self.pass(
                    CHECK,
                    "not used, because a DPDK port does not reach a peer on this host",
                );
            }
            return self.warn(
                CHECK,
                format!("unavailable ({}); round trip {round_trip} on kernel TCP", cause.unwrap_or("the peer chose TCP")),
                "check that the peer is not tcp_only or forced to TCP, and exempt the port from proxies and payload inspection",
            );
        }
        self.pass(
            CHECK,
            format!(
                "round trip {round_trip}, {} bytes per segment",
                status.segment_size
            ),
        );
        self.mode = Some(if status.tagged { "tagged" } else { "chunked" });
        match (status.tagged, cause) {
            (true, None) if long_bytes < MIN_GRANTED_BYTES => self.warn(
                "long messages",
                format!("not tested: the longest accepted probe, of {long_bytes} bytes, needs no tagged segments"),
                "run the check with a max_message_bytes of at least 32768 on both endpoints",
            ),
            (true, None) => self.pass("long messages", "full-size tagged segments pass"),
            (true, Some(cause)) => self.warn(
                "long messages",
                format!("segments are reduced: {cause}; fallback from the peer may fail, so run this check there too"),
                "set the interface's MTU to the path's, or clamp the MSS at the smaller link",
            ),
            (false, cause) => self.warn(
                "long messages",
                format!(
                    "chunk frames instead of tagged segments: {}",
                    cause.unwrap_or("the tag does not survive")
                ),
                "turn off LRO at the peer, and window rewriting on the path",
            ),
        }
    }

    fn print(&self, as_json: bool) -> anyhow::Result<()> {
        let mut output = std::io::stdout().lock();
        if as_json {
            return Ok(writeln!(output, "{}", serde_json::to_string(self)?)?);
        }
        for finding in &self.findings {
            let verdict = match finding.verdict {
                Verdict::Ok => "ok",
                Verdict::Warning => "warn",
                Verdict::Failure => "FAIL",
            };
            writeln!(
                output,
                "{verdict:6}{:18}{}",
                finding.check,
                escape_text(&finding.detail)
            )?;
            if let Some(fix) = &finding.fix {
                writeln!(output, "{:24}fix: {}", "", escape_text(fix))?;
            }
        }
        if let Some(mode) = self.mode {
            writeln!(output, "mode: {mode}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_or_adaptive_interrupt_delay_gets_a_fix() {
        let mut diagnosis = Diagnosis::default();
        for (delay_us, is_adaptive) in [(4, false), (50, false), (0, true)] {
            diagnosis.check_moderation(
                "eth0",
                tframe_io::InterruptModeration {
                    delay_us,
                    is_adaptive,
                },
            );
        }
        let fixes = diagnosis
            .findings
            .iter()
            .map(|finding| finding.fix.as_deref());
        let expected = [
            None,
            Some("sudo ethtool -C eth0 rx-usecs 4"),
            Some("sudo ethtool -C eth0 adaptive-rx off rx-usecs 4"),
        ];
        assert!(fixes.eq(expected));
    }

    #[test]
    fn uneven_rss_table_gets_a_fix() {
        let mut diagnosis = Diagnosis::default();
        diagnosis.check_rss("eth0", 6, Some((0..128).map(|entry| entry % 6).collect()));
        diagnosis.check_rss("eth0", 6, Some((0..128).map(|entry| entry % 2).collect()));
        let fixes: Vec<_> = diagnosis
            .findings
            .iter()
            .map(|finding| finding.fix.as_deref())
            .collect();
        assert_eq!(fixes, [None, Some("sudo ethtool -X eth0 equal 6")]);
    }
}
