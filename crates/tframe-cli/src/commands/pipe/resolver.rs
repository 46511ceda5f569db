//! Host name look-ups that do not block the engine.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use tframe::{FailureReason, Poller};

use super::selection::Selections;
use crate::endpoint::resolve_addresses;

const CACHE_LIFETIME: Duration = Duration::from_secs(10);
/// Long enough for the sends that waited for a failed look-up to read its error.
const ERROR_LIFETIME: Duration = Duration::from_millis(250);
/// Also the limit on running look-ups.
const MAX_CACHE_ENTRIES: usize = 4096;

type Answer = (Instant, Result<Vec<SocketAddr>, String>);

#[derive(Default)]
struct Entry {
    /// Empty while the look-up runs.
    answer: Arc<OnceLock<Answer>>,
    /// When a send to each of the name's addresses last failed as unreachable.
    failure_times: HashMap<SocketAddr, Instant>,
    /// The address that has answered a probe, until a send to it fails as unreachable.
    selected_address: Option<SocketAddr>,
    /// When the probes of all addresses had last failed.
    selection_failed_at: Option<Instant>,
}

/// A cache of look-ups, each made on its own thread.
pub struct Resolver {
    cache: HashMap<Box<str>, Entry>,
    selections: Selections,
    local_address: SocketAddr,
    waker: Waker,
}

impl Resolver {
    /// Returns a resolver for the IP version of `local_address`. `waker` is called at each answer.
    pub fn new(local_address: SocketAddr, waker: Waker) -> Self {
        Self {
            cache: HashMap::new(),
            selections: Selections::default(),
            local_address,
            waker,
        }
    }

    /// Returns the addresses of `HOST:PORT`, at least one, or starts to look them up. The selected one
    /// comes first, and the one that failed last comes last. If the caller `needs_selection`, several
    /// addresses are returned only once one has answered or all have failed.
    pub fn poll_addresses(
        &mut self,
        text: &str,
        needs_selection: bool,
    ) -> Poll<Result<Vec<SocketAddr>, String>> {
        if text
            .rsplit_once(':')
            .is_none_or(|(_, port)| port.parse::<u16>().is_err())
        {
            return Poll::Ready(Err(format!(
                "no connected peer is named {text:?}; give IP:PORT or HOST:PORT"
            )));
        }
        if let Some(entry) = self.cache.get_mut(text) {
            match entry.answer.get() {
                None => return Poll::Pending,
                Some((time, Ok(addresses))) if time.elapsed() < CACHE_LIFETIME => {
                    let mut addresses = addresses.clone();
                    let is_selected = |address| entry.selected_address == Some(address);
                    addresses.sort_by_key(|address| {
                        (!is_selected(*address), entry.failure_times.get(address))
                    });
                    if needs_selection
                        && addresses.len() > 1
                        && !is_selected(addresses[0])
                        && (entry.selection_failed_at)
                            .is_none_or(|time| time.elapsed() >= ERROR_LIFETIME)
                    {
                        self.selections.start_selection(text, addresses);
                        return Poll::Pending;
                    }
                    return Poll::Ready(Ok(addresses));
                }
                Some((_, Ok(addresses))) => entry
                    .failure_times
                    .retain(|address, _| addresses.contains(address)),
                Some((time, Err(error))) if time.elapsed() < ERROR_LIFETIME => {
                    return Poll::Ready(Err(error.clone()));
                }
                Some((_, Err(_))) => {}
            }
        }
        match self.start_look_up(text) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(Err(format!("cannot look up {text:?}: {error}"))),
        }
    }

    /// Makes `address` the last choice among the addresses of `text`.
    pub fn record_failure(&mut self, text: &str, address: SocketAddr) {
        if let Some(entry) = self.cache.get_mut(text) {
            entry.failure_times.insert(address, Instant::now());
            entry
                .selected_address
                .take_if(|selected| *selected == address);
        }
    }

    /// Returns whether the look-up of `text` has ended.
    pub fn has_answer(&self, text: &str) -> bool {
        (self.cache.get(text)).is_some_and(|entry| entry.answer.get().is_some())
    }

    pub fn cancel_selections(&mut self, poller: &mut Poller) {
        self.selections.cancel_selections(poller);
    }

    pub fn run_selections(&mut self, poller: &mut Poller) {
        for host in self.selections.send_probes(poller) {
            if let Some(entry) = self.cache.get_mut(&host) {
                entry.selection_failed_at = Some(Instant::now());
            }
        }
    }

    pub fn handle_probe_outcome(
        &mut self,
        poller: &mut Poller,
        tag: u64,
        failure: Option<FailureReason>,
    ) {
        if let Some((host, address)) = self.selections.handle_outcome(poller, tag, failure)
            && let Some(entry) = self.cache.get_mut(&host)
        {
            entry.selected_address = Some(address);
        }
    }

    fn start_look_up(&mut self, text: &str) -> anyhow::Result<()> {
        if self.cache.len() == MAX_CACHE_ENTRIES && !self.cache.contains_key(text) {
            self.cache.retain(|_, entry| entry.answer.get().is_none());
            anyhow::ensure!(
                self.cache.len() < MAX_CACHE_ENTRIES,
                "{MAX_CACHE_ENTRIES} other look-ups are running"
            );
        }
        let answer = Arc::new(OnceLock::new());
        let (host, local_ip) = (text.to_owned(), self.local_address.ip());
        let (result_slot, waker) = (answer.clone(), self.waker.clone());
        std::thread::Builder::new().spawn(move || {
            let result =
                resolve_addresses(&host, Some(local_ip)).map_err(|error| format!("{error:#}"));
            result_slot.get_or_init(|| (Instant::now(), result));
            waker.wake();
        })?;
        self.cache.entry(text.into()).or_default().answer = answer;
        Ok(())
    }
}
