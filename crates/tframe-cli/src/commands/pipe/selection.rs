//! Selects an address of a host name at which an endpoint answers, as RFC 8305 does for connections.
//!
//! A send cannot do that itself: it must keep its whole timeout at an address that may have received it.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tframe::{FailureReason, Poller, SendOptions};

/// An address has this long to answer before the next one is probed too.
const PROBE_DELAY: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT_NS: u64 = 10_000_000_000;
/// Above every line number.
const FIRST_PROBE_TAG: u64 = 1 << 63;

pub fn is_probe_tag(tag: u64) -> bool {
    tag >= FIRST_PROBE_TAG
}

struct Selection {
    unprobed_addresses: VecDeque<SocketAddr>,
    next_probe_at: Instant,
    /// The probes without an outcome, by tag.
    probes: HashMap<u64, SocketAddr>,
}

/// The selections in progress.
#[derive(Default)]
pub struct Selections {
    by_host: HashMap<Box<str>, Selection>,
    hosts_by_tag: HashMap<u64, Box<str>>,
    probe_count: u64,
}

impl Selections {
    pub fn start_selection(&mut self, host: &str, addresses: Vec<SocketAddr>) {
        if !self.by_host.contains_key(host) {
            let selection = Selection {
                unprobed_addresses: addresses.into(),
                next_probe_at: Instant::now(),
                probes: HashMap::new(),
            };
            self.by_host.insert(host.into(), selection);
        }
    }

    /// Sends the probes that are due. Returns the host names whose probes have all failed.
    pub fn send_probes(&mut self, poller: &mut Poller) -> Vec<Box<str>> {
        let failed = self.by_host.extract_if(|host, selection| {
            let now = Instant::now();
            while (selection.probes.is_empty() || now >= selection.next_probe_at)
                && let Some(address) = selection.unprobed_addresses.pop_front()
            {
                let options = SendOptions {
                    tag: FIRST_PROBE_TAG + self.probe_count,
                    timeout_ns: PROBE_TIMEOUT_NS,
                };
                poller.set_fail_fast(false);
                if poller.probe(address, &[][..], options).is_ok() {
                    self.probe_count += 1;
                    self.hosts_by_tag.insert(options.tag, host.clone());
                    selection.probes.insert(options.tag, address);
                    selection.next_probe_at = now + PROBE_DELAY;
                }
            }
            selection.probes.is_empty()
        });
        failed.map(|(host, _)| host).collect()
    }

    /// Handles the outcome of a probe. Returns its host name and its address if that is selected.
    pub fn handle_outcome(
        &mut self,
        poller: &mut Poller,
        tag: u64,
        failure: Option<FailureReason>,
    ) -> Option<(Box<str>, SocketAddr)> {
        let host = self.hosts_by_tag.remove(&tag)?;
        let address = self.by_host.get_mut(&host)?.probes.remove(&tag)?;
        if matches!(
            failure,
            Some(FailureReason::Unreachable | FailureReason::Timeout)
        ) {
            return None;
        }
        cancel_probes(poller, self.by_host.remove(&host)?);
        Some((host, address))
    }

    /// Ends all selections, whose probes would delay a shutdown.
    pub fn cancel_selections(&mut self, poller: &mut Poller) {
        for (_, selection) in self.by_host.drain() {
            cancel_probes(poller, selection);
        }
    }
}

fn cancel_probes(poller: &mut Poller, selection: Selection) {
    for (tag, address) in selection.probes {
        poller.cancel(address, tag);
    }
}
