//! A caller over a `Poller`. Hundreds of `Endpoint`s, each with threads to wake, would saturate the
//! client's CPUs before the server's.

use std::cell::{RefCell, RefMut};
use std::collections::HashMap;
use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::rc::Rc;

use anyhow::Result;
use bytes::Bytes;
use rustix::thread::move_into_link_name_space;
use tframe::{Config, Event, Failure, Message, MessageKind, Poller, SendOptions};
use tokio::sync::oneshot;

use crate::testbed::{SENDERS_PER_HOST, open_sender_host};

pub struct PolledCaller {
    poller: RefCell<Option<Poller>>,
    timeout_ns: u64,
    /// By tag.
    calls: RefCell<HashMap<u64, oneshot::Sender<Result<Bytes, Failure>>>>,
}

impl PolledCaller {
    /// Binds `count` callers in the sender namespaces, and spawns a local task that polls them.
    pub fn start_group(
        first_index: usize,
        count: usize,
        config: &Config,
        timeout_ns: u64,
    ) -> Result<Vec<Rc<Self>>> {
        let mut hosts = Vec::new();
        for index in (first_index..first_index + count).step_by(SENDERS_PER_HOST) {
            let (namespace, address) = open_sender_host(index / SENDERS_PER_HOST)?;
            enter_namespace(&namespace);
            let bind_caller = |_| {
                Ok(Rc::new(Self {
                    poller: Poller::bind(address, config)?.pop().into(),
                    timeout_ns,
                    calls: RefCell::default(),
                }))
            };
            hosts.push((
                namespace,
                (0..SENDERS_PER_HOST)
                    .map(bind_caller)
                    .collect::<Result<Vec<_>>>()?,
            ));
        }
        let callers = hosts
            .iter()
            .flat_map(|(_, callers)| callers.clone())
            .collect();
        tokio::task::spawn_local(async move {
            loop {
                for (namespace, callers) in &hosts {
                    // A poller dials in the namespace of its thread.
                    enter_namespace(namespace);
                    callers.iter().for_each(|caller| caller.finish_calls());
                }
                tokio::task::yield_now().await;
            }
        });
        Ok(callers)
    }

    fn borrow_poller(&self) -> RefMut<'_, Poller> {
        RefMut::map(self.poller.borrow_mut(), |poller| {
            poller.as_mut().expect("only drop takes the poller")
        })
    }

    fn finish_calls(&self) {
        let mut poller = self.borrow_poller();
        poller.poll();
        while let Some(event) = poller.poll_event() {
            let (tag, outcome) = match event {
                Event::Message(Message {
                    kind: MessageKind::Reply { tag },
                    data,
                    ..
                }) => (tag, Ok(data)),
                Event::Failed {
                    tag,
                    reason,
                    delivery,
                } => (tag, Err(Failure { reason, delivery })),
                _ => continue,
            };
            _ = self
                .calls
                .borrow_mut()
                .remove(&tag)
                .expect("a call has one outcome")
                .send(outcome);
        }
    }

    pub async fn make_call(&self, address: SocketAddr, request: Bytes) -> Result<Bytes> {
        let options = SendOptions {
            tag: fastrand::u64(..),
            timeout_ns: self.timeout_ns,
        };
        self.borrow_poller()
            .call(address, &request, options)
            .map_err(Failure::from)?;
        let (sender, receiver) = oneshot::channel();
        self.calls.borrow_mut().insert(options.tag, sender);
        Ok(receiver.await??)
    }
}

/// Closing a packet socket takes tens of milliseconds, so the pollers are dropped in parallel.
impl Drop for PolledCaller {
    fn drop(&mut self) {
        let poller = self.poller.take();
        std::thread::spawn(|| drop(poller));
    }
}

fn enter_namespace(namespace: &File) {
    move_into_link_name_space(namespace.as_fd(), None).expect("the testbed owns the namespace");
}
