//! The streams with one incarnation of one peer, and the task that sends their frames.

mod state;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tframe::{
    Delivery, Endpoint, Failure, FailureReason, PeerId, PeerIdentity, Receipt, SHORT_MESSAGE_BYTES,
};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use self::state::QueuedFrame;
pub use self::state::{LinkState, Notice};
use crate::StreamError;
use crate::transport::Shared;
use crate::wire::KeyList;

/// An idle stream holds no call that could fail, and a peer that discards streams while the path is down
/// cannot say so. Each side therefore asks at this interval, with one short message per peer. The endpoint
/// needs up to 300 ms after that message to find that the peer was killed, and the promise is one second.
pub const AUDIT_INTERVAL: Duration = Duration::from_millis(500);
/// The delay before a frame that an overloaded peer has refused is sent again.
const RETRY_DELAY: Duration = Duration::from_millis(5);
/// Bytes of long data frames without a receipt. It also paces the producers of all streams to the peer.
const MAX_TRANSIT_BYTES: usize = 4 << 20;
/// Short data frames without a receipt. They have their own limit so that they never wait for long ones.
const MAX_SHORT_TRANSIT_COUNT: usize = 1024;
/// All frames without a receipt: far below the default `short_messages_per_peer`, which leaves room for calls.
const MAX_TRANSIT_COUNT: usize = 4096;

/// A peer and its incarnation.
pub type LinkKey = (PeerId, u64);

pub struct Link {
    pub shared: Arc<Shared>,
    pub peer: PeerId,
    pub identity: Arc<PeerIdentity>,
    state: Mutex<LinkState>,
    long_transit: Arc<Semaphore>,
    short_transit: Arc<Semaphore>,
    loss_reason: OnceLock<FailureReason>,
    loss: Notify,
}

impl Link {
    /// Returns a new link, and its task. The task removes the link from `shared` when it ends.
    pub fn create(
        shared: Arc<Shared>,
        peer: PeerId,
        identity: Arc<PeerIdentity>,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let (outbox, frames) = mpsc::unbounded_channel();
        let state = LinkState::new(peer, shared.backlog.clone(), outbox);
        let link = Arc::new(Self {
            shared,
            peer,
            identity,
            state: Mutex::new(state),
            long_transit: Semaphore::new(MAX_TRANSIT_BYTES).into(),
            short_transit: Semaphore::new(MAX_SHORT_TRANSIT_COUNT).into(),
            loss_reason: OnceLock::new(),
            loss: Notify::new(),
        });
        let task = LinkTask {
            link: link.clone(),
            frames,
        };
        (link, task.run())
    }

    pub fn get_key(&self) -> LinkKey {
        (self.peer, self.identity.incarnation)
    }

    pub fn update_state<T>(&self, update: impl FnOnce(&mut LinkState) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state);
        let wakers = std::mem::take(&mut state.wakers);
        drop(state);
        wakers.into_iter().for_each(std::task::Waker::wake);
        result
    }

    /// Waits, in turn with the peer's other streams, until a frame of `length` bytes may be in transit.
    pub async fn acquire_transit(&self, length: usize) -> OwnedSemaphorePermit {
        let (semaphore, count) = match length {
            ..=SHORT_MESSAGE_BYTES => (&self.short_transit, 1),
            _ => {
                let min_charge = MAX_TRANSIT_BYTES / MAX_SHORT_TRANSIT_COUNT;
                (&self.long_transit, length.max(min_charge) as u32)
            }
        };
        let permit = semaphore.clone().acquire_many_owned(count).await;
        permit.expect("the semaphores are never closed")
    }

    /// Fails both directions of a stream at both ends, if it still exists.
    pub fn abort_stream(&self, key: u64, error: StreamError) {
        self.update_state(|state| state.abort_stream(key, error, Notice::Send));
    }

    /// Makes the task fail all streams and end.
    pub fn report_loss(&self, reason: FailureReason) {
        _ = self.loss_reason.set(reason);
        self.loss.notify_one();
    }

    /// Returns once a call on `endpoint` would have failed for the peer's silence. A stream has no call left that could.
    pub async fn wait_for_silence(&self, endpoint: &Endpoint) -> StreamError {
        let (incarnation, keys) = (self.identity.incarnation, Vec::new());
        let audit = KeyList { incarnation, keys }.encode_audit();
        let find_failure = async |endpoint: &Endpoint| {
            let mut receipt = CancelOnDrop(endpoint.send(self.peer, &audit).ok()?);
            let reason = (&mut receipt.0).await.err()?.reason;
            Some(reason).filter(|&reason| reason != FailureReason::Backpressure)
        };
        loop {
            sleep(AUDIT_INTERVAL).await;
            // A draining peer also fails a fail-fast message, but takes an ordinary one.
            if find_failure(endpoint).await.is_some()
                && let Some(reason) =
                    find_failure(&self.shared.create_stream_endpoint(AUDIT_INTERVAL)).await
            {
                return StreamError::PeerLost(reason);
            }
        }
    }

    async fn deliver_frame(&self, endpoint: &Endpoint, frame: QueuedFrame) {
        let send_frame = async || {
            let mut receipt = CancelOnDrop(endpoint.send_when_ready(self.peer, &frame.data).await?);
            (&mut receipt.0).await
        };
        let overload = Failure {
            reason: FailureReason::Backpressure,
            delivery: Delivery::No,
        };
        let mut outcome = send_frame().await;
        while outcome == Err(overload) {
            sleep(RETRY_DELAY).await;
            outcome = send_frame().await;
        }
        match (outcome.map_err(|failure| failure.reason), frame.key) {
            (Ok(_), None) => {}
            (Ok(_), Some(key)) => self.update_state(|state| state.release_reference(key)),
            (Err(FailureReason::TooLarge), Some(key)) => self.update_state(|state| {
                state.abort_stream(key, StreamError::TooLarge, Notice::Send);
                state.release_reference(key);
            }),
            (Err(reason), _) => self.report_loss(reason),
        }
    }
}

/// Otherwise the endpoint's drop would wait for the frames of a link that has ended, up to the peer timeout.
struct CancelOnDrop(Receipt);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

struct LinkTask {
    link: Arc<Link>,
    frames: mpsc::UnboundedReceiver<QueuedFrame>,
}

impl LinkTask {
    async fn run(mut self) {
        let link = &*self.link;
        let endpoint = link
            .shared
            .create_stream_endpoint(link.shared.get_peer_timeout());
        let mut deliveries = FuturesUnordered::new();
        let mut audits = interval_at(Instant::now() + AUDIT_INTERVAL, AUDIT_INTERVAL);
        audits.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while link.loss_reason.get().is_none() {
            tokio::select! {
                biased;
                () = link.loss.notified() => {}
                _ = audits.tick() => {
                    if link.shared.remove_link_if_idle(link) {
                        return;
                    }
                    link.update_state(|state| state.queue_audit(link.identity.incarnation));
                }
                Some(()) = deliveries.next() => {}
                Some(frame) = self.frames.recv(), if deliveries.len() < MAX_TRANSIT_COUNT => {
                    deliveries.push(link.deliver_frame(&endpoint, frame));
                }
            }
        }
    }
}

impl Drop for LinkTask {
    /// Also runs when the runtime shuts down.
    fn drop(&mut self) {
        let link = &self.link;
        link.shared.remove_link(link);
        self.frames.close();
        let reason = *link.loss_reason.get_or_init(|| FailureReason::Closed);
        link.update_state(|state| state.abort_all_streams(StreamError::PeerLost(reason)));
    }
}
