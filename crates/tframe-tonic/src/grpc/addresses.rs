//! A server whose name has several addresses, of which it may have bound only one.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};

use tframe::{BindError, Config, Delivery, Endpoint, FailureReason};
use tokio::time::Instant;

use super::client::{Answer, compute_call_timeout, decode_answer};
use crate::open::{OpeningCall, OpeningMessage};
use crate::{StreamError, Transport};

#[derive(Debug)]
pub struct AddressList {
    /// In the resolver's order.
    entries: Vec<(Transport, SocketAddr)>,
    /// The entry that RPCs try first.
    selected_index: AtomicUsize,
}

impl AddressList {
    /// Binds an endpoint for each IP version, and omits the addresses for which that fails. If none remains, it
    /// returns the first error.
    pub fn bind(addresses: &[SocketAddr], config: &Config) -> Result<Self, BindError> {
        let (mut entries, mut config) = (Vec::<(Transport, SocketAddr)>::new(), config.clone());
        let mut first_error = None;
        for &address in addresses {
            let result = match entries
                .iter()
                .find(|entry| entry.1.is_ipv4() == address.is_ipv4())
            {
                Some((transport, _)) => Ok(transport.clone()),
                None => Endpoint::bind_client(address, &config).map(Transport::new),
            };
            match result {
                Ok(transport) => {
                    entries.push((transport, address));
                    config.metrics_address = None;
                }
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        let selected_index = AtomicUsize::new(0);
        match first_error.filter(|_| entries.is_empty()) {
            Some(error) => Err(error),
            None => Ok(Self {
                entries,
                selected_index,
            }),
        }
    }

    pub fn get_selected_transport(&self) -> &Transport {
        &self.entries[self.selected_index.load(Ordering::Relaxed)].0
    }

    /// Tries each address once. The selected one changes only if an RPC cannot reach it.
    pub async fn open_rpc(
        &self,
        message: OpeningMessage,
        deadline: Option<Instant>,
        is_fail_fast: bool,
    ) -> Result<Answer, StreamError> {
        let (first_index, count) = (
            self.selected_index.load(Ordering::Relaxed),
            self.entries.len(),
        );
        let mut index = first_index;
        loop {
            let (Transport { shared }, address) = &self.entries[index];
            let mut endpoint =
                (shared.endpoint).with_timeout(compute_call_timeout(shared, deadline));
            if is_fail_fast {
                endpoint = endpoint.with_fail_fast();
            }
            let message = message.copy_with_new_key(&shared.openings);
            let result = async {
                let call = OpeningCall::begin(shared, &endpoint, (*address).into(), &message);
                decode_answer(call.await?.await?, message.kind, deadline)
            }
            .await;
            let is_unreachable = matches!(result, Err(StreamError::CallFailed(failure))
                if failure.delivery == Delivery::No
                    && matches!(failure.reason, FailureReason::Unreachable | FailureReason::Timeout));
            if !is_unreachable {
                return result;
            }
            let next_index = (index + 1) % count;
            _ = (self.selected_index).compare_exchange(
                index,
                next_index,
                Ordering::Relaxed,
                Ordering::Relaxed,
            );
            index = next_index;
            if index == first_index || compute_call_timeout(shared, deadline).is_zero() {
                return result;
            }
        }
    }
}
