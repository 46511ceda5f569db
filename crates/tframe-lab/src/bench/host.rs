//! A host process: a load loop for each core and kind of traffic, and a thread that takes commands.

use std::collections::BTreeMap;
use std::io::{stdin, stdout};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::{Context, Result};
use tframe_fabric::Network;

use super::HostInterface;
use super::control::{Command, HostConfig, HostResult, Response, read_line, write_line};
use super::load::{LoadLoop, LoopResponse, LoopResult};
use super::tokio_host::TokioHost;
use crate::private_daemon::PrivateDaemon;

struct LoopHandle {
    traffic_index: usize,
    commands: Sender<Command>,
    responses: Receiver<Result<LoopResponse>>,
}

/// Runs one host of a benchmark, controlled through standard input and output.
pub fn run_host() -> Result<()> {
    let config: HostConfig = (read_line(&mut stdin().lock())?)
        .context("expected a host configuration on standard input; run `tframe bench` instead")?;
    serve_commands(&config).or_else(|error| {
        let response = Response::Error(format!("{error:#}"));
        write_line(&mut stdout().lock(), &response)
    })
}

fn serve_commands(config: &HostConfig) -> Result<()> {
    // The default slack of 50 µs would delay the sends of a loop that sleeps. Threads inherit it.
    rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN))?;
    let daemon = config
        .has_daemon
        .then(|| start_daemon(config))
        .transpose()?;
    let socket_path = daemon.as_ref().map(PrivateDaemon::get_socket_path);
    let loops = spawn_load_loops(config, socket_path.as_deref())?;
    loop {
        write_line(&mut stdout().lock(), &combine_responses(&loops)?)?;
        let Some(command) = read_line::<Command>(&mut stdin().lock())? else {
            return Ok(());
        };
        for handle in &loops {
            // A loop that has failed has left its error in the response channel.
            let _ = handle.commands.send(command);
        }
    }
}

fn start_daemon(config: &HostConfig) -> Result<PrivateDaemon> {
    let daemon_config = tframe::Config {
        link_gbps: Some(config.network.link_gbps),
        short_dscp: config.network.switch.get_priority_dscp(),
        busy_poll: config.traffic[0].busy_poll,
        spin_us: 0,
        ..Default::default()
    };
    PrivateDaemon::start(&daemon_config)
}

fn spawn_load_loops(config: &HostConfig, daemon_socket: Option<&Path>) -> Result<Vec<LoopHandle>> {
    let network = Network::new(config.network.clone(), config.host_count as usize)?;
    if let (Some(rig), Some(dpdk)) = (&config.rig, &config.dpdk) {
        super::rig::connect_rule_table(&dpdk.port, &config.network.nic, &rig.rule_socket_path)?;
    }
    if config
        .rig
        .as_ref()
        .is_some_and(|rig| rig.interface == HostInterface::Tokio)
    {
        let host = TokioHost::open(config, &network)?;
        let run = |commands: &_, responses: &_| host.run(commands, responses);
        return Ok(vec![spawn_loop("host-0".into(), 0, run)?]);
    }
    let mut handles = Vec::new();
    for (traffic_index, traffic) in config.traffic.iter().enumerate() {
        for load_loop in LoadLoop::open_all(config, &network, traffic, daemon_socket)? {
            let name = format!("host-{}.{}", config.host, handles.len());
            let cpu = config.cpus.get(handles.len()).copied();
            handles.push(spawn_loop(
                name,
                traffic_index,
                move |commands, responses| {
                    cpu.map_or(Ok(()), tframe_io::pin_thread)?;
                    load_loop.run(commands, responses)
                },
            )?);
        }
    }
    Ok(handles)
}

fn spawn_loop(
    name: String,
    traffic_index: usize,
    run: impl FnOnce(&Receiver<Command>, &Sender<Result<LoopResponse>>) -> Result<()> + Send + 'static,
) -> Result<LoopHandle> {
    let (commands, command_receiver) = mpsc::channel();
    let (response_sender, responses) = mpsc::channel();
    thread::Builder::new().name(name).spawn(move || {
        if let Err(error) = run(&command_receiver, &response_sender) {
            let _ = response_sender.send(Err(error));
        }
    })?;
    Ok(LoopHandle {
        traffic_index,
        commands,
        responses,
    })
}

/// Waits for one response from each loop.
fn combine_responses(loops: &[LoopHandle]) -> Result<Response> {
    let mut progress = Vec::new();
    let mut results: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for handle in loops {
        match handle.responses.recv().context("a load loop panicked")?? {
            LoopResponse::Progress(part) => progress.push(part),
            LoopResponse::Finished(part) => {
                results.entry(handle.traffic_index).or_default().push(*part);
            }
        }
    }
    Ok(if results.is_empty() {
        Response::Progress(progress.into_iter().sum())
    } else {
        Response::Finished(results.into_values().map(combine_cores).collect())
    })
}

fn combine_cores(mut cores: Vec<LoopResult>) -> HostResult {
    let mut total = cores.remove(0);
    for core in cores {
        total.application.merge(core.application);
        total.stats.extend(core.stats);
        total.message_counts.extend(core.message_counts);
        total.send_lateness.merge(&core.send_lateness);
        total.slices.extend(core.slices);
        total.phase_times.extend(core.phase_times);
        total.message_log.merge(core.message_log);
    }
    HostResult {
        recorder: total.application.into_recorder(),
        stats: total.stats,
        core_message_counts: total.message_counts,
        send_lateness: total.send_lateness,
        slices: total.slices,
        phase_times: total.phase_times,
        message_log: total.message_log,
    }
}
