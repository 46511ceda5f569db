//! The workload on one `Poller`, through its events or a `Handler`.
//!
//! Tags are slab indices, so a tag is reused as soon as its outcome has been dequeued.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slab::Slab;
use tframe::{
    Bytes, Destination, Event, Failure, Handler, MessageId, MessageKind, MessageView, Poller,
    SendError, SendOptions,
};

use super::workload::{Generator, Request};
use super::{DRAIN_TIMEOUT, Interface, Node, take_change};
use crate::record::{REPLY_BIT, Role, Step, read_clock};

const MAX_WAIT: Duration = Duration::from_millis(1);

struct OpenSend {
    id: u64,
    /// `None` for a reply.
    host: Option<u8>,
}

struct Cancellation {
    time_ns: u64,
    destination: Destination<'static>,
    tag: usize,
    id: u64,
}

/// A reply or a receipt that is sent at `time_ns`.
struct DelayedResponse {
    time_ns: u64,
    message: MessageId,
    id: u64,
    is_request: bool,
}

struct Application {
    node: &'static Node,
    open_sends: Slab<OpenSend>,
    cancellations: Vec<Cancellation>,
    delayed_responses: Vec<DelayedResponse>,
    /// A clock reading that precedes the next dequeue.
    earliest_ns: u64,
}

impl Application {
    /// Frees `tag`, and returns the identifier of its message.
    fn end_send(&mut self, tag: u64) -> u64 {
        let send = self
            .open_sends
            .try_remove(tag as usize)
            .expect("an outcome has the tag of an open send");
        send.host.inspect(|&host| self.node.workload.end_send(host));
        send.id
    }

    fn submit_request(&mut self, poller: &mut Poller, request: Request, now: u64) {
        let Request {
            id,
            submission,
            destination,
            payload,
            cancellation_delay_ns,
        } = request;
        let tag = self.open_sends.insert(OpenSend {
            id,
            host: Some(submission.host),
        });
        let options = SendOptions {
            tag: tag as u64,
            timeout_ns: submission.timeout_ns,
        };
        poller.set_fail_fast(submission.is_fail_fast);
        let result = match submission.role {
            Role::Request => poller.call(destination, &payload, options),
            _ => poller.send(destination, &payload, options),
        };
        poller.set_fail_fast(false);
        match result {
            Ok(()) => self
                .cancellations
                .extend(cancellation_delay_ns.map(|delay_ns| Cancellation {
                    time_ns: now + delay_ns,
                    destination,
                    tag,
                    id,
                })),
            Err(error) => self.node.record_refusal(self.end_send(options.tag), error),
        }
    }

    fn submit_reply(
        &mut self,
        id: u64,
        submit: impl FnOnce(&Bytes, SendOptions) -> Result<(), SendError>,
    ) {
        let response = self.node.plan_response(id);
        let tag = self.open_sends.insert(OpenSend {
            id: id | REPLY_BIT,
            host: None,
        }) as u64;
        let options = SendOptions {
            tag,
            ..SendOptions::default()
        };
        if let Err(error) = submit(&self.node.create_reply(id, &response), options) {
            self.node.record_refusal(self.end_send(tag), error);
        }
    }

    /// Returns the identifier of a request whose reply is due now.
    fn record_message(
        &mut self,
        message: MessageId,
        kind: MessageKind,
        data: &[u8],
        incarnation: u64,
    ) -> Option<u64> {
        let node = self.node;
        if let MessageKind::Reply { tag } = kind {
            node.record_reply(
                self.end_send(tag),
                data,
                Some(incarnation),
                self.earliest_ns,
            );
            return None;
        }
        let is_request = kind != MessageKind::OneWay;
        let id = node.record_message(data, is_request, incarnation, self.earliest_ns);
        let response = node.plan_response(id);
        // A `Handler` cannot abandon a request, so that waits for the next pass.
        let Some(delay_ns) = response
            .delay_ns
            .or((is_request && response.is_abandoned).then_some(0))
        else {
            return is_request.then_some(id);
        };
        if is_request || node.options.interface == Interface::Poller {
            let time_ns = read_clock() + delay_ns;
            self.delayed_responses.push(DelayedResponse {
                time_ns,
                message,
                id,
                is_request,
            });
        }
        None
    }

    fn run_timers(&mut self, poller: &mut Poller, now: u64) {
        let recorder = &self.node.recorder;
        for due in self
            .cancellations
            .extract_if(.., |each| each.time_ns <= now)
        {
            if self
                .open_sends
                .get(due.tag)
                .is_some_and(|send| send.id == due.id)
            {
                recorder.append_record(due.id, Step::Cancel);
                poller.cancel(due.destination, due.tag as u64);
            }
        }
        let responses: Vec<_> = self
            .delayed_responses
            .extract_if(.., |each| each.time_ns <= now)
            .collect();
        for due in responses {
            if due.is_request && self.node.plan_response(due.id).is_abandoned {
                recorder.append_record(due.id, Step::Abandon);
                poller.abandon_request(due.message);
            } else if due.is_request {
                self.submit_reply(due.id, |payload, options| {
                    poller.reply(due.message, payload, options)
                });
            } else {
                recorder.append_record(due.id, Step::Store);
                poller.confirm(due.message);
            }
        }
    }

    fn dequeue_events(&mut self, poller: &mut Poller) {
        self.earliest_ns = read_clock();
        while let Some(event) = poller.poll_event_deferred() {
            if let Event::Message(message) = event {
                let request = self.record_message(
                    message.id,
                    message.kind,
                    &message.data,
                    message.from.incarnation,
                );
                if self
                    .delayed_responses
                    .last()
                    .is_none_or(|last| last.is_request || last.message != message.id)
                {
                    poller.confirm(message.id);
                }
                if let Some(id) = request {
                    self.submit_reply(id, |payload, options| {
                        poller.reply(message.id, payload, options)
                    });
                }
            } else {
                self.handle_event(event);
            }
            self.earliest_ns = read_clock();
        }
    }
}

impl Handler for Application {
    fn handle_message(&mut self, mut view: MessageView<'_>) {
        if let Some(id) = self.record_message(
            view.get_id(),
            view.kind,
            view.data,
            view.get_sender().incarnation,
        ) {
            self.submit_reply(id, |payload, options| view.reply(payload, options));
        }
        self.earliest_ns = read_clock();
    }

    fn handle_event(&mut self, event: Event) {
        let node = self.node;
        match event {
            Event::Confirmed { tag, path } => node.record_outcome(self.end_send(tag), Ok(path)),
            Event::Failed {
                tag,
                reason,
                delivery,
            } => node.record_outcome(self.end_send(tag), Err(Failure { reason, delivery })),
            Event::Peer {
                peer,
                identity,
                event,
            } => node.record_peer_event(peer, &identity, event),
            Event::Cancelled(message) => {
                if let Some(response) = self
                    .delayed_responses
                    .iter()
                    .find(|each| each.message == message)
                {
                    node.recorder
                        .append_record(response.id, Step::CancellationNotice);
                }
            }
            _ => {}
        }
    }
}

/// Runs until a drain ends. A poller that has stopped by itself goes on submitting.
pub fn run_poller(node: &'static Node, mut poller: Poller, random: fastrand::Rng) {
    let mut application = Application {
        node,
        open_sends: Slab::new(),
        cancellations: Vec::new(),
        delayed_responses: Vec::new(),
        earliest_ns: 0,
    };
    let (control, mut generator) = (
        node.get_control(),
        Generator::new(node, random, poller.get_config().engines),
    );
    let (mut reconnect_count, mut forces_tcp) = (control.reconnect_count.load(Relaxed), 0);
    let (mut is_ready, mut is_draining) = (false, false);
    while !(is_draining && poller.is_closed()) {
        if !is_draining && node.is_terminated.load(Relaxed) {
            is_draining = true;
            poller.shut_down(DRAIN_TIMEOUT);
        }
        if !is_ready && poller.is_ready() {
            is_ready = true;
            node.recorder.append_record(0, Step::Ready);
        }
        if take_change(&control.reconnect_count, &mut reconnect_count).is_some() {
            poller.reconnect_all();
        }
        if let Some(value) = take_change(&control.forces_tcp, &mut forces_tcp) {
            poller.set_forced_tcp(None, value != 0);
        }
        let now = read_clock();
        while let Some(request) = generator.take_request(now) {
            application.submit_request(&mut poller, request, now);
        }
        application.run_timers(&mut poller, now);
        if poller.is_closed() {
            std::thread::sleep(MAX_WAIT);
        }
        if node.options.interface == Interface::Handler {
            application.earliest_ns = read_clock();
            poller.wait_with(Some(MAX_WAIT), &mut application);
        } else {
            poller.wait(Some(MAX_WAIT));
            application.dequeue_events(&mut poller);
        }
    }
}
