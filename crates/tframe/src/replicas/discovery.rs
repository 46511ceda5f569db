//! Keeping a set's addresses current.

use std::collections::HashMap;
use std::hash::Hash;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures_util::{Stream, StreamExt};
use parking_lot::Mutex;
use tower::discover::{Change, Discover};

use super::ReplicaSet;
use crate::Endpoint;

impl ReplicaSet {
    /// Returns the set of all addresses of `HOST:PORT` that have the IP version of `endpoint`.
    ///
    /// It blocks for the system resolver, and fails if there is no such address. A thread then repeats the lookup
    /// at `interval` for as long as the set exists. A failed lookup keeps the previous addresses.
    pub fn resolve(
        endpoint: &Endpoint,
        name: impl ToSocketAddrs + Send + 'static,
        interval: Duration,
    ) -> io::Result<Self> {
        Self::resolve_all(endpoint, vec![name], interval)
    }

    /// Like [`resolve`](Self::resolve), for the addresses of several names. Each has its own thread. A failed or slow
    /// lookup keeps the previous addresses of its name, and the other names still change.
    pub fn resolve_all(
        endpoint: &Endpoint,
        names: Vec<impl ToSocketAddrs + Send + 'static>,
        interval: Duration,
    ) -> io::Result<Self> {
        let info = endpoint.get_info().clone();
        let lookups = names.iter().map(|name| info.resolve_peers(name));
        let address_lists = lookups.collect::<io::Result<Vec<_>>>()?;
        let replicas = Self::new(endpoint, address_lists.concat());
        let address_lists = Arc::new(Mutex::new(address_lists));
        for (index, name) in names.into_iter().enumerate() {
            // The thread has no handle, which would keep the endpoint open.
            let shared = Arc::downgrade(&replicas.shared);
            let (info, address_lists) = (info.clone(), address_lists.clone());
            let repeat_lookups = move || loop {
                thread::sleep(interval);
                let Some(shared) = shared.upgrade() else {
                    return;
                };
                let result = info.resolve_peers(&name);
                let mut address_lists = address_lists.lock();
                match result {
                    Ok(addresses) => address_lists[index] = addresses,
                    Err(error) => {
                        tracing::warn!(target: "tframe", %error, kept = ?address_lists[index], "cannot resolve the replicas")
                    }
                }
                shared.table.lock().set_addresses(address_lists.concat());
            };
            (thread::Builder::new().name("tframe-resolve".into())).spawn(repeat_lookups)?;
        }
        Ok(replicas)
    }

    /// Passes each item of `updates`, such as a channel's receiver, to [`set_addresses`](Self::set_addresses).
    pub async fn follow_addresses(
        &self,
        updates: impl Stream<Item: IntoIterator<Item = SocketAddr>>,
    ) {
        let mut updates = pin!(updates);
        while let Some(addresses) = updates.next().await {
            self.set_addresses(addresses);
        }
    }

    /// Makes the replicas those that tower's `discovery` has inserted and not removed, until it ends or fails.
    /// Its first change replaces the current replicas.
    pub async fn follow_discovery<D>(&self, discovery: D) -> Result<(), D::Error>
    where
        D: Discover<Key: Hash, Service = SocketAddr>,
    {
        let (mut discovery, mut addresses) = (pin!(discovery), HashMap::new());
        while let Some(change) =
            std::future::poll_fn(|context| discovery.as_mut().poll_discover(context)).await
        {
            match change? {
                Change::Insert(key, address) => addresses.insert(key, address),
                Change::Remove(key) => addresses.remove(&key),
            };
            self.set_addresses(addresses.values().copied());
        }
        Ok(())
    }
}
