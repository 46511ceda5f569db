//! The task that dequeues the endpoint's messages and peer events.

use std::pin::pin;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use tframe::{Endpoint, FailureReason, PeerChange, PeerChanges, PeerEvent, Received};

use crate::StreamError;
use crate::link::{AUDIT_INTERVAL, Notice};
use crate::open::{Incoming, send_reply};
use crate::transport::Shared;
use crate::wire::{Frame, KeyList, OpenKind, ReplyKind};

/// Runs until the endpoint closes, or `shared` aborts it on its drop.
pub async fn run_dispatcher(shared: Weak<Shared>, endpoint: Endpoint, mut changes: PeerChanges) {
    let messages = async {
        while let Some(message) = endpoint.recv().await
            && let Some(shared) = shared.upgrade()
        {
            match message.is_request() {
                true => dispatch_request(shared, message),
                false => dispatch_frame(&shared, message),
            }
        }
    };
    let events = async {
        loop {
            match (changes.recv_direct().await, shared.upgrade()) {
                (Ok(change), Some(shared)) => handle_peer_change(&shared, &change),
                // The audits make up for events that were lost.
                (Err(_), Some(_)) if !changes.is_closed() => {}
                _ => std::future::pending().await,
            }
        }
    };
    // The message loop ends the task.
    futures_util::future::select(pin!(messages), pin!(events)).await;
    if let Some(shared) = shared.upgrade() {
        shared.handle_close();
    }
}

fn dispatch_request(shared: Arc<Shared>, mut request: Received) {
    let admission = OpenKind::decode_header(&mut request.data).and_then(|(kind, key)| {
        let (handler, activity) = shared.admit_request(kind)?;
        let entry = shared
            .backlog
            .add_request(request.get_peer(), request.data.len());
        Ok((
            kind,
            key,
            handler,
            activity,
            entry.ok_or(StreamError::Overloaded)?,
        ))
    });
    match admission {
        Ok((kind, key, handler, activity, backlog_entry)) => handler(Incoming {
            shared,
            request,
            kind,
            key,
            activity,
            backlog_entry,
        }),
        Err(error) => refuse_request(shared, request, error),
    }
}

fn refuse_request(shared: Arc<Shared>, request: Received, error: StreamError) {
    let reply = Bytes::copy_from_slice(&ReplyKind::encode_refusal(error));
    let activity = shared.create_activity();
    tokio::spawn(async move {
        send_reply(&shared.endpoint, &request, reply).await;
        drop(activity);
    });
}

fn dispatch_frame(shared: &Arc<Shared>, message: Received) {
    let find_link = |incarnation| shared.find_link((message.get_peer(), incarnation));
    match Frame::decode(message.data.clone()) {
        Some(Frame::Stream(key, frame)) => {
            shared.openings.create_early_stream(shared, key, &message);
            if let Some(link) = find_link(message.from.incarnation) {
                link.update_state(|state| state.handle_frame(key, frame));
            }
        }
        Some(Frame::Audit(list)) => answer_audit(shared, &message, list),
        Some(Frame::Unknown(KeyList { incarnation, keys })) => {
            let Some(link) = find_link(incarnation) else {
                return;
            };
            link.update_state(|state| {
                let abort_stream =
                    |&&key: &&u64| state.abort_stream(key, StreamError::Discarded, Notice::Omit);
                // The peer has probably discarded further streams, so the next audit follows at once.
                if keys.iter().filter(abort_stream).count() > 0 {
                    state.queue_audit(incarnation);
                }
            });
        }
        None => {}
    }
}

/// The answer is best effort, because the peer repeats its audits.
fn answer_audit(shared: &Shared, message: &Received, mut list: KeyList) {
    if list.incarnation == shared.endpoint.get_info().incarnation {
        // A key moves from the openings to a link, so they are searched in that order.
        list.keys.retain(|&key| !shared.openings.has_key(key));
        if let Some(link) = shared.find_link((message.get_peer(), message.from.incarnation)) {
            link.update_state(|state| list.keys.retain(|&key| !state.has_stream(key)));
        }
    }
    if !list.keys.is_empty() {
        _ = (shared.create_stream_endpoint(AUDIT_INTERVAL))
            .send(message.get_peer(), &list.encode_unknown());
    }
}

fn handle_peer_change(shared: &Shared, change: &PeerChange) {
    if change.event == PeerEvent::Disconnected
        && let Some(link) = shared.find_link((change.peer, change.identity.incarnation))
    {
        link.report_loss(FailureReason::Unreachable);
    }
}
