//! What a process sends and how it answers, for every interface.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};
use tframe::{Bytes, Destination, Failure, PathKind, PeerEvent, PeerId, PeerIdentity, SendError};

use super::Node;
use crate::payload::{ID_BYTES, MAX_MESSAGE_BYTES, build_payload, draw_length, parse_id};
use crate::record::{
    Dequeue, HOST_COUNT, MASQUERADED_HOST, MILLISECOND, Outcome, PeerChange, REPLY_BIT, Role, Step,
    Submission, VIRTUAL_HOST,
};

const NAMES: [&str; HOST_COUNT as usize] = ["n0", "n1", "n2", "n3", "n4", "n5"];
const FORWARDED_HOST: u8 = 4;
const PORT: u16 = 7411;
const BALANCER_CLIENTS: [u8; 3] = [0, 1, 3];
/// The most sends to one host that have no outcome, outside a burst.
const MAX_OPEN_SENDS: u32 = 3000;
/// One message in this many gets a late reply or receipt, or is read late.
const DELAY_PERIOD: u32 = 199;

pub struct Workload {
    next_id: AtomicU64,
    open_counts: [AtomicU32; HOST_COUNT as usize + 1],
    peers: [Mutex<Option<PeerId>>; HOST_COUNT as usize],
}

impl Workload {
    pub fn new(process_index: u64) -> Self {
        Self {
            next_id: AtomicU64::new(process_index << 32 | 1),
            open_counts: Default::default(),
            peers: Default::default(),
        }
    }

    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Relaxed)
    }

    /// Follows the outcome of each [`Request`].
    pub fn end_send(&self, host: u8) {
        self.open_counts[usize::from(host)].fetch_sub(1, Relaxed);
    }
}

/// A one-way message or a call that has been recorded, and must now be submitted.
pub struct Request {
    pub id: u64,
    pub submission: Submission,
    pub destination: Destination<'static>,
    pub payload: Bytes,
    pub cancellation_delay_ns: Option<u64>,
}

/// How the receiver treats a message. It depends only on the identifier, so the caller knows its reply.
pub struct Response {
    /// Of the reply, or of a deferred receipt.
    pub delay_ns: Option<u64>,
    /// Whether the request is dropped without a reply.
    pub is_abandoned: bool,
    length: usize,
}

/// Returns for how long due requests accumulate before they are skipped.
pub fn get_max_batch_ns(node: &Node) -> u64 {
    (if node.options.alternates_threads {
        30
    } else {
        10
    }) * MILLISECOND
}

/// Draws the requests of one thread.
pub struct Generator {
    node: &'static Node,
    random: Rng,
    interval_ns: u64,
    next_send_ns: u64,
    thread_count: u32,
    burst: u8,
    burst_remainder: u32,
}

impl Generator {
    pub fn new(node: &'static Node, random: Rng, thread_count: usize) -> Self {
        Self {
            node,
            random,
            interval_ns: 1_000_000_000 * thread_count as u64 / node.options.messages_per_second,
            next_send_ns: 0,
            thread_count: thread_count as u32,
            burst: node.get_control().burst.load(Relaxed),
            burst_remainder: 0,
        }
    }

    /// Returns the next request that is due at `now`.
    pub fn take_request(&mut self, now: u64) -> Option<Request> {
        let (node, control) = (self.node, self.node.get_control());
        let get_host = |offset: u8| (node.options.host + offset) % HOST_COUNT;
        if super::take_change(&control.burst, &mut self.burst).is_some() {
            self.burst_remainder = node.options.burst_count / self.thread_count;
        }
        self.next_send_ns = self.next_send_ns.max(now - get_max_batch_ns(node));
        while self.next_send_ns < now && control.is_sending.load(Relaxed) != 0 {
            let is_burst = self.burst_remainder > 0;
            let multiplier = if is_burst {
                100
            } else {
                control.rate_multiplier.load(Relaxed).max(1)
            };
            self.next_send_ns += self.interval_ns / u64::from(multiplier);
            let random = &mut self.random;
            let (host, length) = if is_burst {
                self.burst_remainder -= 1;
                let base = 1024 << (self.burst / 5 % 6);
                (get_host(1 + self.burst % 5), random.usize(base..2 * base))
            } else {
                let length = draw_length(random, node.options.long_per_100k);
                if random.u8(..multiplier) != 0 {
                    (get_host(1), length)
                } else if node.options.has_balancer
                    && BALANCER_CLIENTS.contains(&node.options.host)
                    && random.u8(..4) == 0
                {
                    (VIRTUAL_HOST, length.max(ID_BYTES))
                } else {
                    (
                        get_host(1 + random.u32(..).leading_zeros().min(4) as u8),
                        length,
                    )
                }
            };
            let open_count = &node.workload.open_counts[usize::from(host)];
            if Some(host) != node.options.anonymous_host
                && (is_burst || open_count.load(Relaxed) < MAX_OPEN_SENDS)
            {
                open_count.fetch_add(1, Relaxed);
                return Some(self.create_request(host, length));
            }
        }
        None
    }

    /// Returns the destination, and its suffix if it is an address.
    pub fn draw_destination(&mut self, host: u8) -> (Destination<'static>, Option<u8>) {
        let (node, random) = (self.node, &mut self.random);
        let to_address = |suffix| (get_address(host, suffix).into(), Some(suffix));
        if host == VIRTUAL_HOST {
            return to_address(2);
        }
        let index = usize::from(host);
        if host != MASQUERADED_HOST && !(node.options.has_variety && random.u8(..5) == 0) {
            let is_wrong = node.options.has_client_faults && random.u32(..1000) == 0;
            return to_address(node.controls[index].suffix.load(Relaxed) ^ u8::from(is_wrong));
        }
        match *node.workload.peers[index].lock().unwrap() {
            Some(peer) if node.options.has_variety && random.u8(..3) == 0 => (peer.into(), None),
            _ => (Destination::Name(NAMES[index]), None),
        }
    }

    fn create_request(&mut self, host: u8, length: usize) -> Request {
        let (destination, suffix) = self.draw_destination(host);
        let (node, options, random) = (self.node, &self.node.options, &mut self.random);
        let is_endpoint = options.interface == super::Interface::Endpoint;
        let role = if length >= ID_BYTES && random.bool() {
            Role::Request
        } else {
            Role::OneWay
        };
        let timeout_ns = match random.u8(..100) {
            0 if options.has_client_faults => random.u64(1000..2 * MILLISECOND),
            1..10 if options.has_client_faults => random.u64(..700 * MILLISECOND),
            10..70 if options.has_slow_readers => random.u64(20 * MILLISECOND..420 * MILLISECOND),
            _ => options.timeout_ms * MILLISECOND,
        };
        let period = if length > 16_000 {
            options.cancellation_period.min(5)
        } else {
            options.cancellation_period
        };
        let cancellation_delay_ns = (period > 0 && random.u32(..period) == 0)
            .then(|| [0, 1, 5, 250][random.usize(..4)] * MILLISECOND);
        let is_future = is_endpoint && role == Role::Request;
        let is_read_late =
            is_future && cancellation_delay_ns.is_none() && random.u32(..DELAY_PERIOD) == 0;
        let submission = Submission {
            role,
            length: length as u32,
            timeout_ns,
            host,
            suffix,
            is_fail_fast: options.has_variety && random.u8(..20) == 0,
            waits_for_capacity: options.has_variety && is_endpoint && random.u8(..10) == 0,
            is_dropped: is_future && cancellation_delay_ns.is_some() && random.u8(..4) == 0,
            read_delay_ms: if is_read_late {
                random.u32(..=options.late_read_ms)
            } else {
                0
            },
        };
        let id = node.workload.allocate_id();
        let payload = build_payload(id, length).into();
        node.recorder.append_record(id, Step::Send(submission));
        Request {
            id,
            submission,
            destination,
            payload,
            cancellation_delay_ns,
        }
    }
}

pub fn get_address(host: u8, suffix: u8) -> SocketAddr {
    let is_translated = [FORWARDED_HOST, VIRTUAL_HOST].contains(&host);
    SocketAddr::from(([10, 88 + u8::from(is_translated), host, suffix], PORT))
}

pub fn convert_failure(failure: Failure) -> Outcome {
    Outcome::Failed(
        parse_name(failure.reason.as_str()),
        parse_name(failure.delivery.as_str()),
    )
}

/// Converts between the library's enums and the record's, by their names in JSON.
fn parse_name<'a, T: Deserialize<'a>>(name: &'a str) -> T {
    T::deserialize(StrDeserializer::<Error>::new(name))
        .expect("the record has a variant for each name")
}

impl Node {
    pub fn plan_response(&self, id: u64) -> Response {
        let (options, mut random) = (&self.options, Rng::with_seed(id));
        let is_late = id != 0 && options.slow_reply_ms > 0 && random.u32(..DELAY_PERIOD) == 0;
        let is_abandoned =
            options.has_variety && options.has_client_faults && random.u8(..211) == 0;
        let is_oversized = options.has_variety && random.u32(..5000) == 0;
        Response {
            delay_ns: is_late.then(|| random.u64(..options.slow_reply_ms * MILLISECOND)),
            is_abandoned,
            length: if is_oversized {
                MAX_MESSAGE_BYTES + 1
            } else {
                draw_length(&mut random, options.long_per_100k)
            },
        }
    }

    /// Records the reply to request `id`, which must then be submitted.
    pub fn create_reply(&self, id: u64, response: &Response) -> Bytes {
        let submission = Submission {
            role: Role::Reply,
            length: response.length as u32,
            timeout_ns: 0,
            host: 0,
            suffix: None,
            is_fail_fast: false,
            waits_for_capacity: false,
            is_dropped: false,
            read_delay_ms: 0,
        };
        let payload = build_payload(id | REPLY_BIT, response.length).into();
        self.recorder
            .append_record(id | REPLY_BIT, Step::Send(submission));
        payload
    }

    /// Records a one-way message or a request, spends the service time, and returns its identifier.
    pub fn record_message(
        &self,
        data: &[u8],
        is_request: bool,
        incarnation: u64,
        earliest_ns: u64,
    ) -> u64 {
        let id = parse_id(data);
        let dequeue = Dequeue {
            role: if is_request {
                Role::Request
            } else {
                Role::OneWay
            },
            length: data.len() as u32,
            is_intact: data == build_payload(id, data.len()),
            incarnation: Some(incarnation),
            earliest_ns,
        };
        self.recorder.append_record(id, Step::Dequeue(dequeue));
        std::thread::sleep(
            Duration::from_micros(20) * self.get_control().service_time.load(Relaxed).into(),
        );
        id
    }

    /// The expected bytes derive from the caller's own `id`, so another call's reply is not intact.
    pub fn record_reply(&self, id: u64, data: &[u8], incarnation: Option<u64>, earliest_ns: u64) {
        let dequeue = Dequeue {
            role: Role::Reply,
            length: data.len() as u32,
            is_intact: data == build_payload(id | REPLY_BIT, self.plan_response(id).length),
            incarnation,
            earliest_ns,
        };
        self.recorder
            .append_record(id | REPLY_BIT, Step::Dequeue(dequeue));
        self.recorder
            .append_record(id, Step::Outcome(Outcome::Replied));
    }

    pub fn record_outcome(&self, id: u64, result: Result<PathKind, Failure>) {
        let outcome = match result {
            Ok(PathKind::Framed) => Outcome::Framed,
            Ok(PathKind::Tcp) => Outcome::Tcp,
            Err(failure) => convert_failure(failure),
        };
        self.recorder.append_record(id, Step::Outcome(outcome));
    }

    pub fn record_refusal(&self, id: u64, error: SendError) {
        let outcome = Outcome::Refused(parse_name(error.get_reason().as_str()));
        self.recorder.append_record(id, Step::Outcome(outcome));
    }

    pub fn record_peer_event(&self, peer: PeerId, identity: &PeerIdentity, event: PeerEvent) {
        let change = match event {
            PeerEvent::Connected(PathKind::Framed) => PeerChange::ConnectedFramed,
            PeerEvent::Connected(PathKind::Tcp) | PeerEvent::Fallback => PeerChange::Fallback,
            PeerEvent::Recovered => PeerChange::Recovered,
            PeerEvent::Restarted => PeerChange::Restarted,
            PeerEvent::Closing => PeerChange::Closing,
            PeerEvent::Superseded => PeerChange::Superseded,
            _ => PeerChange::Other,
        };
        if let Some(host) = NAMES.iter().position(|&name| name == identity.name) {
            *self.workload.peers[host].lock().unwrap() = Some(peer);
        }
        let incarnation = identity.incarnation;
        self.recorder.append_record(
            0,
            Step::Peer {
                change,
                incarnation,
            },
        );
    }
}
