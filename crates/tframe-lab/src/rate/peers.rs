//! The peers' process: threads that echo every request until standard input closes.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, bail};
use tframe::IpNet;
use tframe_io::ring::{RingQueue, Side};
use tframe_io::{Device, DeviceChoice};

use super::engine_peers::EnginePeers;
use super::nic::create_nic;
use super::peer_streams::Acceptor;
use super::raw;
use super::trial::{CALL_TIMEOUT, GATEWAY, PEER_PREFIX_LENGTH, PEER_SUBNET, Trial, run_pinned};
use crate::transport::framed::{FramedTransport, bind_silent_pollers};
use crate::transport::{
    Event, MessageKind, Transport, TransportConfig, TransportKind, open_transports,
};
use crate::vhost::VhostPort;

/// The peers of one thread.
pub(super) trait PeerGroup: Send {
    /// Serves what has arrived and returns the number of requests.
    fn serve_requests(&mut self) -> Result<u64>;
}

pub(super) fn run_peers(trial: &Trial) -> Result<()> {
    let mut groups = open_groups(trial)?;
    let mut port = None;
    if let Some(link) = trial.ring.as_ref().filter(|_| !trial.nic_cpus.is_empty()) {
        let (nic, threads) = create_nic(trial, link)?;
        groups.extend(threads);
        port = Some(nic);
    }
    let ready_line = serde_json::to_string(&port.as_ref().map(VhostPort::get_dpdk_config))?;
    let cpus = [&trial.peer_cpus[..], &trial.nic_cpus].concat();
    let is_stopping = AtomicBool::new(false);
    let serve = |mut group: Box<dyn PeerGroup>| {
        let mut total = 0;
        while !is_stopping.load(Ordering::Relaxed) {
            match group.serve_requests()? {
                0 => trial.yield_if_shared(),
                request_count => total += request_count,
            }
        }
        Ok(total)
    };
    let (totals, _) = run_pinned(&cpus, groups, serve, || {
        println!("{ready_line}");
        let result = io::copy(&mut io::stdin(), &mut io::sink());
        is_stopping.store(true, Ordering::Relaxed);
        Ok(result?)
    })?;
    println!("{}", totals.iter().sum::<u64>());
    Ok(())
}

fn open_groups(trial: &Trial) -> Result<Vec<Box<dyn PeerGroup>>> {
    let thread_count = trial.peer_cpus.len();
    let devices = || -> Result<Vec<Box<dyn Device>>> {
        Ok(match &trial.ring {
            Some(path) => RingQueue::open_all(path, Side::Network)?
                .into_iter()
                .map(RingQueue::into_device)
                .collect(),
            None => {
                let subnet = IpNet::new(PEER_SUBNET.into(), PEER_PREFIX_LENGTH)?;
                // AF_XDP would deliver all of a host core's packets to one peer thread.
                let choice = match trial.get_kernel_device() {
                    DeviceChoice::Xdp => DeviceChoice::Auto,
                    choice => choice,
                };
                tframe_io::open_subnet_devices(GATEWAY, subnet, &choice, thread_count)?.0
            }
        })
    };
    Ok(match trial.subject.get_transport() {
        None => devices()?
            .into_iter()
            .map(|device| Box::new(raw::Reflector::new(device)) as _)
            .collect(),
        Some(_) if trial.uses_device() => {
            crate::namespace::add_local_route(PEER_SUBNET.into(), PEER_PREFIX_LENGTH)?;
            let acceptors = Acceptor::create_group(trial.get_peer_address(0).port(), thread_count)?;
            let authenticator = crate::credentials::load_authenticator(trial.tls.as_ref())?;
            devices()?
                .into_iter()
                .zip(acceptors)
                .map(|(device, acceptor)| {
                    Box::new(EnginePeers::new(
                        device,
                        acceptor,
                        trial,
                        authenticator.clone(),
                    )) as _
                })
                .collect()
        }
        Some(kind) => {
            let mut groups: Vec<_> = (0..thread_count).map(|_| SocketPeers::default()).collect();
            for index in 0..trial.options.peers {
                groups[index as usize % thread_count]
                    .transports
                    .push(open_peer(trial, kind, index)?);
            }
            groups
                .into_iter()
                .map(|group| Box::new(group) as _)
                .collect()
        }
    })
}

fn open_peer(trial: &Trial, kind: TransportKind, index: u32) -> Result<Box<dyn Transport>> {
    let config = TransportConfig {
        host_index: index,
        ..trial.build_transport_config(kind, trial.get_peer_address(index))
    };
    Ok(match kind {
        // The start-up silences of all peers pass at once, during the host's.
        TransportKind::Framed => Box::new(FramedTransport::new(
            bind_silent_pollers(&config)?.remove(0),
            CALL_TIMEOUT,
        )),
        _ => open_transports(&config)?.remove(0),
    })
}

/// Peers with kernel sockets of their own, polled in turn.
#[derive(Default)]
struct SocketPeers {
    transports: Vec<Box<dyn Transport>>,
    events: Vec<Event>,
}

impl PeerGroup for SocketPeers {
    fn serve_requests(&mut self) -> Result<u64> {
        let mut request_count = 0;
        for transport in &mut self.transports {
            transport.poll(&mut self.events)?;
            for event in self.events.drain(..) {
                match event {
                    Event::Message {
                        kind: MessageKind::Request(id),
                        data,
                        ..
                    } => {
                        transport.reply(id, (&data).into(), 0)?;
                        request_count += 1;
                    }
                    Event::Message { .. } => {
                        bail!("a peer received a message other than a request")
                    }
                    // The host reports a failed reply as a failed call.
                    Event::Confirmed { .. } | Event::Failed { .. } => {}
                }
            }
            transport.flush()?;
        }
        Ok(request_count)
    }
}
