//! Adapters to [`tower_service::Service`] for callers and servers.

use std::convert::Infallible;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::{BoxFuture, Either, FutureExt, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tframe_proto::{Destination, Nanos, Payload, SendError};
use tower_service::Service;

use super::channel::{CapacityWaiter, Channel};
use super::{Call, Endpoint, Failure, Received, compute_remaining_time};
use crate::interface::{Operation, Target};
use crate::read_clock;
use crate::sends::Charge;

/// How many replies may wait for capacity in `serve`, as a multiple of its concurrency.
const WAITING_REPLY_RATIO: usize = 16;

/// A [`Service`] that calls one destination.
///
/// `poll_ready` waits until a short request fits the queue. A request that does not fit waits for capacity within its timeout, and
/// the service is not ready meanwhile. A retry layer should repeat only failures whose delivery is `no`.
#[derive(Debug)]
pub struct Client {
    endpoint: Endpoint,
    target: Target,
    listener: Option<event_listener::EventListener>,
    /// The last request that did not fit. Its future owns it.
    waiting_call: Weak<WaitingCall>,
}

/// A request that its future or the service's next `poll_ready` submits, whichever first finds capacity.
struct WaitingCall {
    endpoint: Endpoint,
    channel: Arc<Channel>,
    target: Target,
    deadline: Nanos,
    state: Mutex<CallState>,
}

enum CallState {
    Unsent(Bytes, Option<CapacityWaiter>),
    /// `None` once the future has taken the result.
    Submitted(Option<Result<Call, SendError>>),
}

impl WaitingCall {
    /// Returns false while the request does not fit.
    fn try_submit(&self) -> bool {
        let mut state = self.state.lock();
        if let CallState::Unsent(request, waiter) = &*state {
            let (target, payload) = (self.target.clone(), Payload::Shared(request));
            let result = compute_remaining_time(self.deadline).and_then(|timeout_ns| {
                (self.endpoint).submit_to(
                    &self.channel,
                    Operation::CallWhenReady,
                    target,
                    payload,
                    waiter.as_ref(),
                    timeout_ns,
                )
            });
            match result {
                Err(SendError::Backpressure) => return false,
                result => *state = CallState::Submitted(Some(result.map(Call))),
            }
        }
        true
    }

    async fn wait_for_reply(self: Arc<Self>) -> Result<Bytes, Failure> {
        let submit = || {
            self.try_submit();
            self.take_result().unwrap_or(Err(SendError::Backpressure))
        };
        let result = (self.endpoint)
            .wait_for_capacity(&self.channel, self.deadline, submit)
            .await;
        drop(self);
        result?.await
    }

    fn take_result(&self) -> Option<Result<Call, SendError>> {
        match &mut *self.state.lock() {
            CallState::Unsent(..) => None,
            CallState::Submitted(result) => result.take(),
        }
    }
}

impl Clone for Client {
    fn clone(&self) -> Self {
        self.endpoint.create_client(self.target.as_destination())
    }
}

impl Service<Bytes> for Client {
    type Response = Bytes;
    type Error = Failure;
    type Future = Either<Call, BoxFuture<'static, Result<Bytes, Failure>>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        let waiting_call = self.waiting_call.upgrade();
        let channel = match &waiting_call {
            Some(call) => &call.channel,
            None => self.endpoint.get_shared().get_channel(&self.target),
        };
        loop {
            let result = match &waiting_call {
                Some(call) if !call.try_submit() => Err(SendError::Backpressure),
                _ => channel.check(Operation::Call, &self.target, 0, None),
            };
            match (result, &mut self.listener) {
                (Err(SendError::Backpressure), None) => {
                    self.listener = Some(channel.capacity.listen())
                }
                (Err(SendError::Backpressure), Some(listener)) => {
                    ready!(Pin::new(listener).poll(context));
                    self.listener = None;
                }
                (result, _) => {
                    self.listener = None;
                    return Poll::Ready(result.map_err(Failure::from));
                }
            }
        }
    }

    fn call(&mut self, request: Bytes) -> Self::Future {
        match self.endpoint.submit(
            Operation::CallWhenReady,
            self.target.clone(),
            Payload::Shared(&request),
        ) {
            Ok(ticket) => Either::Left(Call(ticket)),
            Err(SendError::Backpressure) => {
                let channel = self.endpoint.get_shared().get_channel(&self.target);
                let charge = Charge::new(Operation::CallWhenReady, request.len());
                let waiter = CapacityWaiter::new(channel, &self.target, charge);
                let call = Arc::new(WaitingCall {
                    endpoint: self.endpoint.clone(),
                    channel: channel.clone(),
                    target: self.target.clone(),
                    deadline: read_clock() + self.endpoint.timeout_ns,
                    state: Mutex::new(CallState::Unsent(request, waiter)),
                });
                self.waiting_call = Arc::downgrade(&call);
                Either::Right(call.wait_for_reply().boxed())
            }
            Err(error) => Either::Right(std::future::ready(Err(error.into())).boxed()),
        }
    }
}

impl Endpoint {
    /// Returns a [`Service`] that calls `destination` with this handle's timeout.
    pub fn create_client<'a>(&self, destination: impl Into<Destination<'a>>) -> Client {
        Client {
            endpoint: self.clone(),
            target: destination.into().into(),
            listener: None,
            waiting_call: Weak::new(),
        }
    }

    /// Passes received messages to `service`, at most `concurrency` at a time, and replies to each
    /// request with its response, until the endpoint has shut down.
    ///
    /// A handler is dropped when its caller cancels or its deadline passes. One that panics fails
    /// only its own call, as `ReplyFailed`. The response to a
    /// one-way message is discarded. The protocol has no error replies, so the service encodes its
    /// errors in the response. To use several cores, run `serve` in several tasks.
    ///
    /// # Errors
    ///
    /// [`SendError::TooLarge`] if a response exceeded `max_message_bytes`. Its call fails;
    /// serving continues, and the first such error is returned at the end.
    ///
    /// [`SendError::Superseded`] if the endpoint [is superseded](Self::is_superseded).
    pub async fn serve<S>(&self, mut service: S, concurrency: usize) -> Result<(), SendError>
    where
        S: Service<Received, Error = Infallible>,
        S::Response: Into<Bytes>,
    {
        let mut handlers = FuturesUnordered::new();
        // These are not handlers, or a caller that reads no replies could occupy them all.
        let mut waiting_replies = FuturesUnordered::new();
        let concurrency = concurrency.max(1);
        let mut result = Ok(());
        loop {
            let message = {
                let ready_service = &mut service;
                let mut next_message = pin!(async move {
                    let Ok(()) = poll_fn(move |context| ready_service.poll_ready(context)).await;
                    self.recv().await
                });
                let mut is_receiving = false;
                poll_fn(|context| {
                    while let Poll::Ready(Some(outcome)) = handlers.poll_next_unpin(context) {
                        let Some((request, response)): Option<(Received, Bytes)> = outcome else {
                            continue;
                        };
                        match self.reply(&request, &response) {
                            Err(SendError::Backpressure) => {
                                waiting_replies.push(self.retry_reply(request, response))
                            }
                            Err(error @ SendError::TooLarge { .. }) => {
                                result = result.and(Err(error))
                            }
                            _ => {}
                        }
                    }
                    while waiting_replies.poll_next_unpin(context) == Poll::Ready(Some(())) {}
                    if handlers.len() < concurrency
                        && waiting_replies.len() / WAITING_REPLY_RATIO < concurrency
                    {
                        is_receiving = true;
                        next_message.as_mut().poll(context).map(Some)
                    } else if is_receiving {
                        // A `recv` that is not polled would keep a wake-up from the other receivers.
                        Poll::Ready(None)
                    } else {
                        Poll::Pending
                    }
                })
                .await
            };
            let Some(message) = message else { continue };
            let Some(mut message) = message else { break };
            // The service may drop its message before it has a response.
            let request = message.registration.take().map(|registration| {
                message.registration = Some(registration.clone_passive());
                Received {
                    data: Bytes::new(),
                    from: message.from.clone(),
                    registration: Some(registration),
                    ..message
                }
            });
            if let Ok(handler) = catch_unwind(AssertUnwindSafe(|| service.call(message))) {
                handlers.push(self.run_handler(request, handler));
            }
        }
        // Handlers of one-way messages run to their end.
        while handlers.next().await.is_some() {}
        if self.is_superseded() {
            return Err(SendError::Superseded);
        }
        result
    }

    /// Returns the request with its response, if a caller still waits for that.
    async fn run_handler<R: Into<Bytes>>(
        &self,
        request: Option<Received>,
        handler: impl Future<Output = Result<R, Infallible>>,
    ) -> Option<(Received, Bytes)> {
        let handler = AssertUnwindSafe(handler.map(|Ok(response)| response.into())).catch_unwind();
        let Some(request) = request else {
            _ = handler.await;
            return None;
        };
        match select(pin!(handler), self.wait_for_cancellation(&request)).await {
            Either::Left((Ok(response), _)) => Some((request, response)),
            _ => None,
        }
    }

    async fn retry_reply(&self, request: Received, response: Bytes) {
        select(
            pin!(self.reply_when_ready(&request, &response)),
            self.wait_for_cancellation(&request),
        )
        .await;
    }
}
