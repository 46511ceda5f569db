//! Selects an address of a host name at which an endpoint answers, as RFC 8305 does for connections.
//!
//! A send cannot do that itself: it must keep its whole timeout at an address that may have received it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tframe::{FailureReason, Poller, SendOptions};

/// An address has this long to answer before the next one is probed too. One that refuses is probed at this interval.
const PROBE_DELAY: Duration = Duration::from_millis(250);
/// A selection also ends once no send has waited for it for this long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// Above every line number.
const FIRST_PROBE_TAG: u64 = 1 << 63;

pub fn is_probe_tag(tag: u64) -> bool {
    tag >= FIRST_PROBE_TAG
}

struct Candidate {
    address: SocketAddr,
    /// The tag of its probe without an outcome.
    tag: Option<u64>,
    /// When that probe was sent, or else when the next is due.
    probe_at: Instant,
    has_refused: bool,
}

struct Selection {
    candidates: Vec<Candidate>,
    requested_at: Instant,
}

/// The selections in progress.
#[derive(Default)]
pub struct Selections {
    by_host: HashMap<Box<str>, Selection>,
    /// Those whose host name has got other addresses, until their probes are cancelled.
    replaced: Vec<Selection>,
    hosts_by_tag: HashMap<u64, Box<str>>,
    probe_count: u64,
}

impl Selections {
    pub fn start_selection(&mut self, host: &str, addresses: Vec<SocketAddr>) {
        let now = Instant::now();
        if let Some(selection) = self.by_host.get_mut(host)
            && selection.candidates.len() == addresses.len()
            && (selection.candidates.iter()).all(|candidate| addresses.contains(&candidate.address))
        {
            selection.requested_at = now;
            return;
        }
        let create_candidate = |(index, address)| Candidate {
            address,
            tag: None,
            probe_at: now + PROBE_DELAY * index,
            has_refused: false,
        };
        let selection = Selection {
            candidates: (0..).zip(addresses).map(create_candidate).collect(),
            requested_at: now,
        };
        self.replaced
            .extend(self.by_host.insert(host.into(), selection));
    }

    /// Sends the probes that are due. Returns the host names whose addresses have all refused.
    pub fn send_probes(&mut self, poller: &mut Poller) -> Vec<Box<str>> {
        let unused = self
            .by_host
            .extract_if(|_, selection| selection.requested_at.elapsed() >= PROBE_TIMEOUT);
        for selection in self
            .replaced
            .drain(..)
            .chain(unused.map(|(_, selection)| selection))
        {
            cancel_probes(poller, selection);
        }
        let failed = self.by_host.extract_if(|host, selection| {
            let (now, candidates) = (Instant::now(), &mut selection.candidates);
            let mut has_probe = candidates.iter().any(|candidate| candidate.tag.is_some());
            for candidate in candidates
                .iter_mut()
                .filter(|candidate| candidate.tag.is_none())
            {
                if now < candidate.probe_at && (has_probe || candidate.has_refused) {
                    continue;
                }
                let options = SendOptions {
                    tag: FIRST_PROBE_TAG + self.probe_count,
                    timeout_ns: PROBE_TIMEOUT.as_nanos() as u64,
                };
                poller.set_fail_fast(false);
                if poller.probe(candidate.address, &[][..], options).is_err() {
                    (candidate.probe_at, candidate.has_refused) = (now + PROBE_DELAY, true);
                } else {
                    self.probe_count += 1;
                    self.hosts_by_tag.insert(options.tag, host.clone());
                    (candidate.tag, candidate.probe_at, has_probe) = (Some(options.tag), now, true);
                }
            }
            candidates.iter().all(|candidate| candidate.has_refused)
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
        let candidates = &mut self.by_host.get_mut(&host)?.candidates;
        let candidate = candidates
            .iter_mut()
            .find(|candidate| candidate.tag == Some(tag))?;
        candidate.tag = None;
        if let Some(
            reason @ (FailureReason::Unreachable | FailureReason::Timeout | FailureReason::Closed),
        ) = failure
        {
            // A silent address is unreachable too, but only at the timeout.
            candidate.has_refused = reason == FailureReason::Unreachable
                && candidate.probe_at.elapsed() < PROBE_TIMEOUT / 2;
            candidate.probe_at = Instant::now() + PROBE_DELAY;
            return None;
        }
        let address = candidate.address;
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
    for candidate in selection.candidates {
        if let Some(tag) = candidate.tag {
            poller.cancel(candidate.address, tag);
        }
    }
}
