//! The futures that yield the outcome of a send, a reply or a call.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use tframe_proto::{Delivery, FailureReason, PathKind, PeerId, PeerIdentity, SendError};

use super::channel::Channel;
use super::slots::Success;
use crate::block_on;

/// The outcome of a message that was not confirmed, or of a call that got no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("send failed: {reason} (delivery: {})", delivery.as_str())]
pub struct Failure {
    /// The cause.
    pub reason: FailureReason,
    /// Whether the message was delivered. Only [`Delivery::No`] makes a blind retry safe.
    pub delivery: Delivery,
}

impl From<SendError> for Failure {
    fn from(error: SendError) -> Self {
        Self {
            reason: error.get_reason(),
            delivery: Delivery::No,
        }
    }
}

/// Owns a slot of a channel until its outcome has been taken.
pub(super) struct Ticket {
    channel: Arc<Channel>,
    tag: Option<u64>,
}

impl Ticket {
    pub(super) fn new(channel: Arc<Channel>, tag: u64) -> Self {
        Self {
            channel,
            tag: Some(tag),
        }
    }

    fn poll(&mut self, context: &Context<'_>) -> Poll<Result<Success, Failure>> {
        let tag = self.tag.expect("future polled after completion");
        let outcome = self.channel.poll_outcome(tag, context);
        if outcome.is_ready() {
            self.tag = None;
        }
        outcome
    }

    fn cancel(&self) {
        if let Some(tag) = self.tag {
            self.channel.cancel(tag);
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(tag) = self.tag {
            self.channel.abandon(tag);
        }
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tag.fmt(formatter)
    }
}

/// The outcome of a send or a reply: the path that carried the receipt, or a failure.
///
/// Dropping it discards the outcome. The message is still sent.
#[derive(Debug)]
pub struct Receipt(pub(super) Ticket);

impl Receipt {
    /// Blocks until the outcome is known.
    pub fn wait(self) -> Result<PathKind, Failure> {
        block_on(self)
    }

    /// Stops sending the message. The outcome says whether it may have been delivered.
    pub fn cancel(&self) {
        self.0.cancel();
    }
}

impl Future for Receipt {
    type Output = Result<PathKind, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll(context).map_ok(|success| match success {
            Success::Confirmed(path) => path,
            Success::Replied(_) => unreachable!("a one-way message got a reply"),
        })
    }
}

/// A reply with its replier, from [`Call::with_replier`].
#[derive(Clone, Debug)]
pub struct Reply {
    /// The payload.
    pub data: Bytes,
    /// The replier's name, incarnation and address.
    pub from: Arc<PeerIdentity>,
    pub(super) peer: PeerId,
}

impl Reply {
    /// Returns the replier, as a destination for later messages.
    pub fn get_peer(&self) -> PeerId {
        self.peer
    }
}

/// The outcome of a call: the reply, or a failure.
///
/// Dropping it cancels the call, and the server is told.
#[derive(Debug)]
#[must_use = "dropping a Call cancels it"]
pub struct Call(pub(super) Ticket);

impl Call {
    /// Blocks until the outcome is known.
    pub fn wait(self) -> Result<Bytes, Failure> {
        block_on(self)
    }

    /// Returns a future like the call's own, which also yields the replier. Dropping it leaves the call open.
    pub fn with_replier(&mut self) -> impl Future<Output = Result<Reply, Failure>> + Unpin {
        std::future::poll_fn(|context| self.poll_reply(context))
    }

    /// The polling form of [`with_replier`](Self::with_replier).
    pub fn poll_reply(&mut self, context: &mut Context<'_>) -> Poll<Result<Reply, Failure>> {
        self.0.poll(context).map_ok(|success| match success {
            Success::Replied(reply) => reply,
            Success::Confirmed(_) => unreachable!("a call ended without a reply or a failure"),
        })
    }

    /// Cancels the call, unless its reply has arrived. The outcome says whether the request may have been delivered.
    pub fn cancel(&self) {
        self.0.cancel();
    }
}

impl Future for Call {
    type Output = Result<Bytes, Failure>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_reply(context).map_ok(|reply| reply.data)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.0.cancel();
    }
}
