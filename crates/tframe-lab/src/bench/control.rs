//! The JSON Lines protocol between the coordinator and its host processes.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command as ProcessCommand, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tframe_fabric::{Network, NetworkConfig};

use super::core_time::PhaseTimes;
use super::slices::Slice;
use super::tracing::MessageLog;
use super::traffic::Traffic;
use super::{HostInterface, Submitter};
use crate::namespace::{self, Namespace};
use crate::report::{Distribution, MessageCounts, Recorder};
use crate::transport::TransportStats;

/// The hidden subcommand of the current executable that calls [`run_host`](super::run_host).
const HOST_SUBCOMMAND: &str = "bench-host";

/// The first line that a host process reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct HostConfig {
    pub host: u32,
    pub host_count: u32,
    pub network: NetworkConfig,
    /// The ring of each endpoint, if the host has rings.
    pub rings: Vec<PathBuf>,
    pub has_daemon: bool,
    pub dpdk: Option<tframe::DpdkConfig>,
    pub tls: Option<tframe::TlsConfig>,
    /// Each kind of traffic has its own transport, port and threads.
    pub traffic: Vec<Traffic>,
    /// The CPU of each load loop of the traffic under test. Empty if they are not pinned.
    pub cpus: Vec<usize>,
    /// Present if this is host 0 of a [`Rig`](super::Rig).
    pub rig: Option<RigHostConfig>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RigHostConfig {
    pub interface: HostInterface,
    pub submitter: Submitter,
    /// How long the first load loop is suspended, in the middle of the measured interval.
    pub stall: Option<Duration>,
    /// Where the NIC takes changes of its flow rules.
    pub rule_socket_path: PathBuf,
}

impl HostConfig {
    /// Returns `port` of each host, as this host reaches it.
    pub fn list_addresses(&self, network: &Network, port: u16) -> Vec<SocketAddr> {
        let own_index = self.get_network_index(self.host);
        (0..self.host_count)
            .map(|peer| {
                network
                    .get_peer_address(own_index, self.get_network_index(peer), port)
                    .into()
            })
            .collect()
    }

    /// Returns the time and the duration of the injected stall.
    pub fn get_stall(&self) -> Option<(u64, Duration)> {
        let window = self.traffic[0].window;
        Some((
            window.start_ns.midpoint(window.end_ns),
            self.rig.as_ref()?.stall?,
        ))
    }

    /// Returns the index in the network model of a host of the workload.
    pub fn get_network_index(&self, host: u32) -> usize {
        match self.rig {
            Some(_) => super::rig::get_network_index(host, self.host_count),
            None => host as usize,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Command {
    /// Open the flows to the peers with a higher index.
    Connect,
    /// Time 0 of the schedules is `origin_ns` on the machine's clock.
    Start {
        origin_ns: u64,
    },
    GetProgress,
    Stop,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Response {
    Progress(Progress),
    /// One result for each kind of traffic.
    Finished(Vec<HostResult>),
    Error(String),
}

/// The state of a host, or the sum over hosts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// Peers that the schedules need.
    pub expected_peers: u64,
    /// Peers with an open flow, counted until `Start`.
    pub connected_peers: u64,
    /// Schedules with messages left.
    pub active_schedules: u64,
    pub offered: u64,
    /// Messages delivered, corrupted, refused or failed.
    pub resolved: u64,
}

impl Progress {
    pub fn from_counts(counts: &MessageCounts, is_schedule_active: bool) -> Self {
        Self {
            active_schedules: is_schedule_active.into(),
            offered: counts.offered,
            resolved: counts.delivered + counts.corrupted + counts.refused + counts.failed,
            ..Self::default()
        }
    }
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            expected_peers: sum.expected_peers + part.expected_peers,
            connected_peers: sum.connected_peers + part.connected_peers,
            active_schedules: sum.active_schedules + part.active_schedules,
            offered: sum.offered + part.offered,
            resolved: sum.resolved + part.resolved,
        })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct HostResult {
    pub recorder: Recorder,
    /// The transport's totals on each core.
    pub stats: Vec<TransportStats>,
    /// Messages sent and received on each core.
    pub core_message_counts: Vec<u64>,
    /// Time from each measured message's scheduled time until the transport was given it.
    pub send_lateness: Distribution,
    /// The slices of each core.
    pub slices: Vec<Vec<Slice>>,
    /// Of each core that runs a load loop in the rig.
    pub phase_times: Vec<PhaseTimes>,
    pub message_log: MessageLog,
}

pub(super) fn write_line(output: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    output.write_all(&line)?;
    Ok(output.flush()?)
}

/// Returns `None` at the end of the input.
pub(super) fn read_line<T: DeserializeOwned>(input: &mut impl BufRead) -> Result<Option<T>> {
    let mut line = String::new();
    if input.read_line(&mut line)? == 0 {
        return Ok(None);
    }
    Ok(Some(serde_json::from_str(&line)?))
}

struct HostProcess {
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

/// The host processes of a run. They are killed when this value is dropped, and when the thread
/// that spawned them ends in any way.
#[derive(Default)]
pub(super) struct HostProcesses(Vec<HostProcess>);

impl HostProcesses {
    /// Starts the next host. Its first response says that it has bound its ports.
    pub fn spawn(&mut self, namespace: &Namespace, config: &HostConfig) -> Result<()> {
        let mut command = ProcessCommand::new(std::env::current_exe()?);
        command.arg(HOST_SUBCOMMAND);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        namespace::kill_with_parent(&mut command);
        let mut child = (namespace.run(|| command.spawn())?)
            .with_context(|| format!("cannot start the process of host {}", config.host))?;
        let input = child.stdin.take().expect("standard input is a pipe");
        let output = BufReader::new(child.stdout.take().expect("standard output is a pipe"));
        let process = self.0.push_mut(HostProcess {
            child,
            input,
            output,
        });
        write_line(&mut process.input, config)
    }

    fn read_responses(&mut self) -> Result<Vec<Response>> {
        let read_response =
            |(host, process): (usize, &mut HostProcess)| match read_line(&mut process.output)? {
                Some(Response::Error(message)) => bail!("host {host}: {message}"),
                Some(response) => Ok(response),
                None => bail!("host {host} ended early: {}", process.child.wait()?),
            };
        self.0.iter_mut().enumerate().map(read_response).collect()
    }

    fn broadcast(&mut self, command: Command) {
        for process in &mut self.0 {
            // A host that has ended is reported, with the cause, when its response is read.
            let _ = write_line(&mut process.input, &command);
        }
    }

    /// Waits for one `Progress` response from each host and returns their sum.
    pub fn read_progress(&mut self) -> Result<Progress> {
        (self.read_responses()?.into_iter())
            .map(|response| match response {
                Response::Progress(progress) => Ok(progress),
                _ => bail!("a host sent its result instead of its progress"),
            })
            .sum()
    }

    /// Has all hosts execute a command other than `Stop`.
    pub fn execute(&mut self, command: Command) -> Result<Progress> {
        self.broadcast(command);
        self.read_progress()
    }

    /// Stops the load loops and returns each host's results. The hosts keep their sockets open.
    pub fn stop(&mut self) -> Result<Vec<Vec<HostResult>>> {
        self.broadcast(Command::Stop);
        (self.read_responses()?.into_iter())
            .map(|response| match response {
                Response::Finished(results) => Ok(results),
                _ => bail!("a host sent its progress instead of its result"),
            })
            .collect()
    }
}

impl Drop for HostProcesses {
    fn drop(&mut self) {
        // Killing all before waiting overlaps the kernel's teardown of their sockets.
        for process in &mut self.0 {
            let _ = process.child.kill();
        }
        for process in &mut self.0 {
            let _ = process.child.wait();
        }
    }
}
