//! Host name look-ups that do not block the engine.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use crate::endpoint::resolve_peer;

const CACHE_LIFETIME: Duration = Duration::from_secs(10);
const MAX_CACHE_ENTRIES: usize = 4096;
const MAX_THREADS: usize = 64;

type Answer = (Instant, Result<SocketAddr, String>);

/// A cache of look-ups, each made on its own thread.
pub struct Resolver {
    cache: HashMap<Box<str>, Arc<OnceLock<Answer>>>,
    local_address: SocketAddr,
    /// Each running look-up has one reference.
    waker: Arc<Waker>,
}

impl Resolver {
    /// Returns a resolver for the IP version of `local_address`. `waker` is called at each answer.
    pub fn new(local_address: SocketAddr, waker: Waker) -> Self {
        Self {
            cache: HashMap::new(),
            local_address,
            waker: waker.into(),
        }
    }

    /// Returns the address of `HOST:PORT`, or starts to look it up.
    pub fn poll_address(&mut self, text: &str) -> Poll<Result<SocketAddr, String>> {
        if text
            .rsplit_once(':')
            .is_none_or(|(_, port)| port.parse::<u16>().is_err())
        {
            return Poll::Ready(Err(format!(
                "no connected peer is named {text:?}; give IP:PORT or HOST:PORT"
            )));
        }
        match self.cache.get(text).map(|entry| entry.get()) {
            Some(None) => return Poll::Pending,
            Some(Some((time, result))) if time.elapsed() < CACHE_LIFETIME => {
                return Poll::Ready(result.clone());
            }
            _ if Arc::strong_count(&self.waker) > MAX_THREADS => return Poll::Pending,
            _ => {}
        }
        if self.cache.len() == MAX_CACHE_ENTRIES {
            self.cache.clear();
        }
        let entry = Arc::new(OnceLock::new());
        self.cache.insert(text.into(), entry.clone());
        let (text, local_ip, waker) =
            (text.to_owned(), self.local_address.ip(), self.waker.clone());
        std::thread::spawn(move || {
            let result = resolve_peer(&text, Some(local_ip)).map_err(|error| format!("{error:#}"));
            entry.get_or_init(|| (Instant::now(), result));
            waker.wake_by_ref();
        });
        Poll::Pending
    }
}
