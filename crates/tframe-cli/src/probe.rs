//! Sends probes to one peer from a temporary endpoint.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Context;
use tframe::{Config, Event, FailureReason, PathKind, PeerStatus, Poller, SendOptions};

use crate::endpoint::{bind_poller, wait_until_ready};

const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns the local address that the routing table selects for `peer`. It sends nothing.
pub fn find_source_ip(peer: SocketAddr) -> anyhow::Result<IpAddr> {
    let wildcard: IpAddr = if peer.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((wildcard, 0))?;
    socket
        .connect(peer)
        .with_context(|| format!("no route to {peer}; check `ip route`"))?;
    Ok(socket.local_addr()?.ip())
}

/// Returns `config` without the settings that identify a running service, so that a temporary
/// endpoint can share that service's file.
pub fn anonymize_config(config: Config) -> Config {
    Config {
        name: None,
        fencing_token: None,
        advertised_address: None,
        metrics_address: None,
        ..config
    }
}

/// A confirmed probe.
pub struct Answer {
    /// Time from the send to the receipt.
    pub round_trip: Duration,
    /// The path that carried the receipt.
    pub path: PathKind,
}

/// A temporary endpoint with one peer. Dropping it tells the peer to forget it.
pub struct Prober {
    /// The endpoint.
    pub poller: Poller,
    /// Whether the endpoint has a `[tls]` table.
    pub has_credentials: bool,
    peer: SocketAddr,
}

impl Prober {
    /// Binds `address` and waits until the endpoint is ready.
    pub fn open(address: SocketAddr, peer: SocketAddr, config: &Config) -> anyhow::Result<Self> {
        let mut poller = bind_poller(address, config)?;
        wait_until_ready(&mut poller);
        Ok(Self {
            poller,
            has_credentials: config.tls.is_some(),
            peer,
        })
    }

    /// Sends one probe and waits for its outcome.
    pub fn send_probe(
        &mut self,
        length: usize,
        timeout: Duration,
    ) -> Result<Answer, FailureReason> {
        let payload = tframe::Bytes::from(vec![0x5a; length]);
        let options = SendOptions {
            tag: 0,
            timeout_ns: timeout.as_nanos() as u64,
        };
        let start = Instant::now();
        self.poller
            .probe(self.peer, &payload, options)
            .map_err(|error| error.get_reason())?;
        loop {
            // Messages from the peer's application are never confirmed.
            match self.poller.poll_event_deferred() {
                Some(Event::Confirmed { path, .. }) => {
                    return Ok(Answer {
                        round_trip: start.elapsed(),
                        path,
                    });
                }
                Some(Event::Failed { reason, .. }) => return Err(reason),
                Some(_) => {}
                None => _ = self.poller.wait(None),
            }
        }
    }

    /// Runs the engine until `deadline`, or until `is_done` returns true.
    pub fn wait_until(&mut self, deadline: Instant, is_done: impl Fn(&Poller) -> bool) {
        loop {
            while self.poller.poll_event_deferred().is_some() {}
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() || is_done(&self.poller) {
                return;
            }
            self.poller.wait(Some(remaining));
        }
    }

    /// Returns the state of the connected session. The endpoint also remembers the former owners of
    /// the peer's address.
    pub fn get_peer_status(&self) -> Option<PeerStatus> {
        self.poller
            .list_peers()
            .into_iter()
            .filter(|status| status.name.is_some() && status.path.is_some())
            .max_by_key(|status| status.address == Some(self.peer))
    }
}

impl Drop for Prober {
    fn drop(&mut self) {
        self.poller.shut_down(CLOSE_TIMEOUT);
        self.wait_until(Instant::now() + 2 * CLOSE_TIMEOUT, Poller::is_closed);
        self.poller.flush();
    }
}
