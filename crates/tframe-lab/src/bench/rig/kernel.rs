//! The thread that waits for the peers' kernel and for changes of the flow rules, so that polling
//! threads make no system call for them.

use std::net::SocketAddr;
use std::os::unix::net::UnixDatagram;
use std::sync::mpsc::Sender;

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tframe_fabric::{Checksum, Header};
use tframe_io::Ports;

use super::Shared;
use super::rules::{RuleChange, receive_change};
use crate::rate::Connection;
use crate::vhost::ETHERNET_HEADER;

/// The time until the thread notices the end of the run.
const POLL_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

/// What that thread has for a peer.
pub(super) enum KernelEvent {
    Accepted(Connection),
    /// A segment of one of its connections, with the payload.
    Sent(Header, Vec<u8>),
    /// Host 0 has changed the rule of one of its flows.
    Rule(RuleChange),
}

/// Passes each event, with its peer, to the peer's shard until the run ends.
pub(super) fn forward_kernel_events(
    shared: &Shared,
    listener: &Ports,
    rule_socket: &UnixDatagram,
    shards: &[Sender<(u32, KernelEvent)>],
) -> Result<()> {
    let forward_event = |address, event| {
        if let Some(peer) = shared.find_peer(address) {
            // This fails only if the shard has ended.
            let _ = shards[shared.get_shard(peer)].send((peer, event));
        }
    };
    let mut buffer = vec![0; ETHERNET_HEADER.len() + shared.network.get_config().mtu];
    while !shared.is_stopping() {
        let mut entries = [
            PollFd::new(&shared.kernel, PollFlags::IN),
            PollFd::new(listener, PollFlags::IN),
            PollFd::new(rule_socket, PollFlags::IN),
        ];
        rustix::io::retry_on_intr(|| poll(&mut entries, Some(&POLL_TIMEOUT)))?;
        while let Some(frame) = shared.kernel.receive(&mut buffer)? {
            let packet = &buffer[ETHERNET_HEADER.len()..frame.length];
            // The kernel also sends IPv6 router solicitations and multicast reports.
            if let Ok((header, payload)) = Header::parse(packet, Checksum::Complete) {
                forward_event(
                    header.source,
                    KernelEvent::Sent(header, packet[payload].into()),
                );
            }
        }
        while let Some(change) = receive_change(rule_socket)? {
            if let ((SocketAddr::V4(address), _), _) = change {
                forward_event(address, KernelEvent::Rule(change));
            }
        }
        while let Some(connection) = Connection::accept(listener)? {
            if let SocketAddr::V4(address) = connection.local {
                forward_event(address, KernelEvent::Accepted(connection));
            }
        }
    }
    Ok(())
}
