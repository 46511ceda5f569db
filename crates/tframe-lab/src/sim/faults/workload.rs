//! The messages of a fault schedule.

use std::ops::Range;

use fastrand::Rng;
use tframe_proto::{LEASE_NS, Nanos};

use super::kind::FaultKind;
use super::plan::{FAULT_START, Plan, draw_choice, draw_log_uniform};
use crate::sim::{MILLISECOND, SECOND};
use crate::workload::{Role, get_expected_content};

/// The timeout of messages that are not meant to time out.
pub(super) const LONG_TIMEOUT_NS: Nanos = 10 * SECOND;
/// The delay of a reply that is never sent.
pub(super) const NO_REPLY: Nanos = Nanos::MAX;
/// A message starts with its identifier. Each shorter length occurs once in a schedule.
const IDENTIFIER_BYTES: usize = 4;
/// Long messages of a schedule stop being drawn at this total.
const LONG_BYTE_BUDGET: u64 = 5 << 20;

/// The first configured name of each regular host, to which [`Route::Name`] sends.
pub(super) const NAMES: [&str; 4] = ["0", "1", "2", "3"];

/// What an application does at a scheduled time.
#[derive(Clone, Copy, Debug)]
pub(super) enum Operation {
    Send(usize),
    Cancel(usize),
    ForceTcp {
        peer: Option<usize>,
        forced: bool,
    },
    SetReading(bool),
    /// An application that is not reading dequeues at most this many more events of each engine.
    Read {
        event_count: u32,
    },
    ShutDown {
        deadline: Nanos,
    },
    Reconnect,
    RevokeFlows,
    /// Each engine gives its peers to the engine whose index is this much higher.
    MovePeers {
        distance: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Address,
    Name,
    LoadBalancer,
}

/// What the liveness check demands of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Expectation {
    None,
    Success,
    FramedSuccess,
    /// Success, and delivery within a second of this time or of the send.
    SuccessAfter(Nanos),
    /// A server that has the request learns of its cancellation within a second of this time or of
    /// the cancellation.
    CancellationAfter(Nanos),
}

/// A request's reply has the next identifier.
#[derive(Clone, Copy, Debug)]
pub(super) struct PlannedMessage {
    pub source: usize,
    pub destination: usize,
    pub route: Route,
    pub role: Role,
    pub length: usize,
    pub timeout_ns: Nanos,
    /// Modulo the engine count, the engine that sends it.
    pub engine: usize,
    /// Of a reply: the time that the server takes.
    pub delay_ns: Nanos,
    pub expectation: Expectation,
}

impl Plan {
    /// Returns the name to which `message` is sent if its route is [`Route::Name`].
    pub fn get_destination_name(&self, message: &PlannedMessage) -> &'static str {
        NAMES[message.destination % self.get_regular_count()]
    }

    pub fn create_payload(&self, id: usize) -> Vec<u8> {
        let length = self.messages[id].length;
        let mut payload = get_expected_content(id as u16, length as u32).to_vec();
        if let Some(prefix) = payload.first_chunk_mut() {
            *prefix = (id as u32).to_le_bytes();
        }
        payload
    }

    /// Returns the identifier of the message that equals `data`.
    pub fn identify_payload(&self, data: &[u8]) -> Option<usize> {
        let (id, start) = match data.first_chunk() {
            Some(&prefix) => (u32::from_le_bytes(prefix) as usize, IDENTIFIER_BYTES),
            None => (
                self.messages
                    .iter()
                    .position(|message| message.length == data.len())?,
                0,
            ),
        };
        let expected = get_expected_content(id as u16, self.messages.get(id)?.length as u32);
        (data[start..] == *expected.get(start..)?).then_some(id)
    }

    /// Returns each source and destination among the hosts that run a process after the faults.
    pub fn list_final_pairs(&self) -> Vec<(usize, usize)> {
        let hosts = (0..self.endpoints.len()).filter(|&host| self.endpoints[host].runs_at_end);
        let pairs = itertools::iproduct!(hosts.clone(), hosts);
        pairs
            .filter(|(source, destination)| source != destination)
            .collect()
    }

    pub fn add_message(&mut self, time: Nanos, message: PlannedMessage) -> usize {
        let id = self.messages.len();
        self.messages.push(message);
        if message.role != Role::Reply {
            self.endpoints[message.source]
                .operations
                .push((time, Operation::Send(id)));
        }
        id
    }
}

struct LengthSource {
    tiny_count: usize,
    long_bytes: u64,
}

impl LengthSource {
    fn draw_length(&mut self, rng: &mut Rng) -> usize {
        let length = match rng.u8(..64) {
            0..4 if self.tiny_count < IDENTIFIER_BYTES => {
                self.tiny_count += 1;
                return self.tiny_count - 1;
            }
            4..8 => {
                draw_choice(rng, [1024, 1400, 1460, 2920, 8960, 16_384, 65_536]) + rng.u64(..80)
                    - 40
            }
            8..18 if self.long_bytes < LONG_BYTE_BUDGET => draw_log_uniform(rng, 1025, 300_000),
            18 if self.long_bytes < LONG_BYTE_BUDGET && rng.u8(..8) == 0 => {
                draw_choice(rng, [1 << 20, 4 << 20])
            }
            _ => rng.u64(IDENTIFIER_BYTES as u64..=1024),
        };
        self.long_bytes += length;
        length as usize
    }
}

/// Adds bursts of messages, most of them close to one of the `boundaries` of the faults.
pub(super) fn add_bursts(plan: &mut Plan, rng: &mut Rng, mut boundaries: Vec<Nanos>) {
    let regular_count = plan.get_regular_count();
    let mut lengths = LengthSource {
        tiny_count: 0,
        long_bytes: 0,
    };
    boundaries.push(FAULT_START);
    for _ in 0..rng.usize(10..80) {
        let boundary = boundaries[rng.usize(..boundaries.len())];
        let distance = draw_log_uniform(rng, 1000, 20 * MILLISECOND);
        let times = [
            boundary - distance,
            boundary + distance,
            boundary + LEASE_NS + distance,
            rng.u64(FAULT_START..plan.heal_time),
        ];
        let mut time = draw_choice(rng, times);
        let source = rng.usize(..=regular_count);
        let source = if plan.uses_spare() {
            source
        } else {
            source % regular_count
        };
        let destination = match (source + rng.usize(1..regular_count)) % regular_count {
            0 if plan.uses_spare() && distance.is_multiple_of(3) => regular_count,
            destination => destination,
        };
        let route = match rng.u8(..8) {
            0 => Route::Name,
            1..5 if source == 0 && plan.has_fault(FaultKind::LoadBalancer) => Route::LoadBalancer,
            _ => Route::Address,
        };
        for _ in 0..draw_log_uniform(rng, 1, 20) {
            time += draw_log_uniform(rng, 10, 200_000);
            let short_timeout_ns = draw_log_uniform(rng, 1000, 500 * MILLISECOND);
            let has_short_timeout = rng.bool() && plan.has_fault(FaultKind::ShortTimeouts);
            let message = PlannedMessage {
                source,
                destination,
                route,
                role: draw_choice(rng, [Role::OneWay, Role::Request]),
                length: lengths.draw_length(rng),
                timeout_ns: if has_short_timeout {
                    short_timeout_ns
                } else {
                    LONG_TIMEOUT_NS
                },
                engine: rng.usize(..12),
                delay_ns: 0,
                expectation: Expectation::None,
            };
            let id = plan.add_message(time, message);
            if message.role == Role::Request {
                let delay_ns = draw_log_uniform(rng, 1000, 50 * MILLISECOND);
                let reply = PlannedMessage {
                    source: destination,
                    destination: source,
                    role: Role::Reply,
                    length: lengths.draw_length(rng),
                    engine: rng.usize(..12),
                    delay_ns: draw_choice(rng, [0, 0, delay_ns]),
                    ..message
                };
                plan.add_message(time, reply);
            }
            let cancel_time = time + draw_log_uniform(rng, 1, 300 * MILLISECOND);
            if rng.u8(..3) == 0 && plan.has_fault(FaultKind::Cancellation) {
                plan.endpoints[source]
                    .operations
                    .push((cancel_time, Operation::Cancel(id)));
            }
        }
    }
    if rng.u8(..8) == 0 && plan.has_fault(FaultKind::HeavyLoad) {
        let end = boundaries[rng.usize(..boundaries.len())];
        add_heavy_load(plan, &mut rng.fork(), end + 5 * MILLISECOND);
    }
    if let Some(episode) = plan
        .episodes
        .iter()
        .find(|episode| episode.kind == FaultKind::Overload)
    {
        add_overload(
            plan,
            &mut Rng::with_seed(episode.seed),
            episode.endpoint,
            episode.interval.clone(),
        );
    }
}

/// Offers the link of `center` up to five times its capacity in one direction, from the start of
/// `interval`. Most messages have a timeout that makes a sender shed them.
fn add_overload(plan: &mut Plan, rng: &mut Rng, center: usize, interval: Range<Nanos>) {
    const NS_PER_BYTE: u64 = 80;
    const MAX_OFFERED_BYTES: u64 = 2 << 20;
    let regular_count = plan.get_regular_count();
    let (is_incast, load_percent) = (rng.bool(), rng.u64(150..500));
    let short_timeout_ns = draw_log_uniform(rng, 10 * MILLISECOND, 200 * MILLISECOND);
    let mut offered_bytes = 0;
    while let time = interval.start + offered_bytes * NS_PER_BYTE * 100 / load_percent
        && time < interval.end
        && offered_bytes < MAX_OFFERED_BYTES
    {
        let peer =
            (center + draw_log_uniform(rng, 1, regular_count as u64) as usize) % regular_count;
        let (source, destination) = if is_incast {
            (peer, center)
        } else {
            (center, peer)
        };
        let length = match rng.u8(..64) {
            0 => draw_log_uniform(rng, 1025, 100_000),
            _ => rng.u64(512..=1024),
        };
        offered_bytes += length;
        let message = PlannedMessage {
            source,
            destination,
            route: Route::Address,
            role: Role::OneWay,
            length: length as usize,
            timeout_ns: match rng.u8(..16) {
                0 => LONG_TIMEOUT_NS,
                1 => draw_log_uniform(rng, MILLISECOND, SECOND),
                _ => short_timeout_ns,
            },
            engine: rng.usize(..12),
            delay_ns: 0,
            expectation: Expectation::None,
        };
        plan.add_message(time, message);
    }
}

/// Adds one-way messages from and to one endpoint until `end`, most of them with one peer.
fn add_heavy_load(plan: &mut Plan, rng: &mut Rng, end: Nanos) {
    const MESSAGE_COUNT: u64 = 30_000;
    const GAP_NS: Nanos = 4000;
    let regular_count = plan.get_regular_count();
    let center = rng.usize(..regular_count);
    for index in 0..MESSAGE_COUNT {
        let peer =
            (center + draw_log_uniform(rng, 1, regular_count as u64) as usize) % regular_count;
        let (source, destination) = draw_choice(rng, [(center, peer), (peer, center)]);
        let message = PlannedMessage {
            source,
            destination,
            route: Route::Address,
            role: Role::OneWay,
            length: if rng.u8(..) == 0 {
                50_000
            } else {
                rng.usize(IDENTIFIER_BYTES..=1024)
            },
            timeout_ns: LONG_TIMEOUT_NS,
            engine: rng.usize(..12),
            delay_ns: 0,
            expectation: Expectation::None,
        };
        plan.add_message(end - index * GAP_NS, message);
    }
}

/// Every pair of running processes retries short messages in the second after the recovery time.
/// These may fail, because they can be the first that a sender hears of a restart. The later rounds
/// must succeed. Some schedules idle past the firewall's timeout before the last.
pub(super) fn add_probes(plan: &mut Plan, rng: &mut Rng) {
    let idle_ns = if rng.u8(..32) == 0 {
        35 * SECOND
    } else {
        3 * SECOND
    };
    plan.last_probe_time = plan.heal_time + 12 * SECOND + idle_ns;
    let retries = [0, 300, 600, 800, 950].map(|delay_ms| {
        (
            plan.recovery_time + delay_ms * MILLISECOND,
            100,
            Expectation::None,
        )
    });
    let rounds = [
        (plan.heal_time + 5 * SECOND, Expectation::Success),
        (plan.heal_time + 12 * SECOND, Expectation::Success),
        (plan.last_probe_time, Expectation::FramedSuccess),
    ];
    let rounds = rounds
        .into_iter()
        .flat_map(|(time, expectation)| [100, 20_000].map(|length| (time, length, expectation)));
    let pairs = plan.list_final_pairs();
    for (time, length, expectation) in retries.into_iter().chain(rounds) {
        for &(source, destination) in &pairs {
            let probe = PlannedMessage {
                source,
                destination,
                route: Route::Address,
                role: Role::OneWay,
                length,
                timeout_ns: 2 * SECOND,
                engine: rng.usize(..12),
                delay_ns: 0,
                expectation,
            };
            plan.add_message(time, probe);
        }
    }
}
