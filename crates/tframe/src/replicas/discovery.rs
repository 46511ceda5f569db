//! Keeping a set's addresses current.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures_util::{Stream, StreamExt};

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
        let info = endpoint.get_info().clone();
        let replicas = Self::new(endpoint, info.resolve_peers(&name)?);
        // The thread has no handle, which would keep the endpoint open.
        let shared = Arc::downgrade(&replicas.shared);
        let repeat_lookups = move || loop {
            thread::sleep(interval);
            let Some(shared) = shared.upgrade() else {
                return;
            };
            match info.resolve_peers(&name) {
                Ok(addresses) => _ = shared.table.lock().set_addresses(addresses),
                Err(error) => {
                    tracing::warn!(target: "tframe", %error, "cannot resolve the replicas")
                }
            }
        };
        (thread::Builder::new().name("tframe-resolve".into())).spawn(repeat_lookups)?;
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
}
