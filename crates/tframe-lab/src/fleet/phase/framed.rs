//! The framed phase, in which every call, delivery and outcome is recorded.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tframe::attached::MetricsServer;
use tframe::{
    Config, Delivery, Event, Message, MessageKind, Nanos, PathKind, PeerEvent, Poller, SendOptions,
};

use super::{Phase, Plan, REPLY_TAG, Worker};
use crate::fleet::record::Record;
use crate::fleet::recorder::Recorder;
use crate::fleet::workload::is_long_call;
use crate::transport::TransportKind;
use crate::workload::Arrival;

/// An endpoint's name is this text and its index. With TLS, its principal and `#` precede them.
const NAME_PREFIX: &str = "fleet-";

/// Returns `None` for a peer outside the fleet, such as `tframe doctor`.
fn parse_endpoint_index(name: &str) -> Option<u32> {
    name.rsplit_once(NAME_PREFIX)?.1.parse().ok()
}

/// The history of one session.
#[derive(Default)]
struct SessionPath {
    has_used_tcp: bool,
    is_on_tcp: bool,
}

/// The tframe endpoint.
pub(super) struct FramedPhase {
    _metrics_server: Option<MetricsServer>,
    poller: Poller,
    /// By the peer's incarnation.
    sessions: FxHashMap<u64, SessionPath>,
}

impl Phase for FramedPhase {
    fn send_calls(&mut self, worker: &mut Worker<'_>, calls: &[Arrival]) -> anyhow::Result<()> {
        // Ages count `Sent` records, so refusals are recorded after the whole batch.
        let mut refusals = Vec::new();
        for call in calls {
            let record = Record::Sent {
                destination: call.destination,
                is_long: is_long_call(call),
            };
            worker.recorder.push_record(&record);
        }
        worker.recorder.flush()?;
        for call in calls {
            let tag = worker.prepare_call(call);
            let options = SendOptions {
                tag,
                timeout_ns: worker.plan.get_timeout().as_nanos() as Nanos,
            };
            let address = worker
                .plan
                .get_binding(call.destination, TransportKind::Framed)
                .public;
            if let Err(error) = self.poller.call(address, &worker.payload[..], options) {
                refusals.push(Event::Failed {
                    tag,
                    reason: error.get_reason(),
                    delivery: Delivery::No,
                });
            }
        }
        refusals
            .into_iter()
            .try_for_each(|event| self.handle_event(worker, event))
    }

    fn handle_input(&mut self, worker: &mut Worker<'_>, timeout: Duration) -> anyhow::Result<()> {
        self.poller.wait(Some(timeout));
        while let Some(event) = self.poller.poll_event_deferred() {
            self.handle_event(worker, event)?;
        }
        if self.poller.is_superseded() {
            worker.recorder.flush()?;
            return Err(tframe::SendError::Superseded.into());
        }
        Ok(())
    }

    fn record_totals(&mut self, recorder: &mut Recorder) {
        let count =
            |test: fn(&&SessionPath) -> bool| self.sessions.values().filter(test).count() as u64;
        recorder.push_record(&Record::Sessions {
            stayed_framed: count(|path| !path.has_used_tcp),
            used_tcp: count(|path| path.has_used_tcp),
            ended_on_tcp: count(|path| path.is_on_tcp),
        });
    }
}

impl FramedPhase {
    /// Binds the endpoint and waits until it is ready.
    pub(super) fn open(plan: &Plan, endpoint: u32) -> anyhow::Result<Self> {
        let binding = plan.get_binding(endpoint, TransportKind::Framed);
        let config = Config {
            name: Some(format!("{}{NAME_PREFIX}{endpoint}", plan.name_owner)),
            advertised_address: binding.get_advertised_address(),
            // Each framed phase binds again on this thread.
            drop_capabilities: false,
            ..plan.config.clone()
        };
        let mut poller = Poller::bind(binding.local, &config)?.remove(0);
        let metrics_server = (plan.metrics_socket.as_ref())
            .filter(|_| endpoint.is_multiple_of(plan.workload.endpoints.into()))
            .map(|socket| socket.start_server(poller.get_monitor()))
            .transpose()?;
        while !poller.is_ready() {
            poller.wait(Some(Duration::from_millis(2)));
        }
        Ok(Self {
            _metrics_server: metrics_server,
            poller,
            sessions: FxHashMap::default(),
        })
    }

    /// Returns the peers' median round-trip time, from which the baseline sizes its buffers.
    pub(super) fn get_round_trip(&self) -> Option<Duration> {
        let peers = self.poller.list_peers();
        let mut times_ns: Vec<_> = peers
            .iter()
            .map(|peer| peer.rtt_ns)
            .filter(|&ns| ns > 0)
            .collect();
        times_ns.sort_unstable();
        times_ns
            .get(times_ns.len() / 2)
            .copied()
            .map(Duration::from_nanos)
    }

    /// Returns the engine's nonzero counters and the median round trip as a JSON object.
    pub(super) fn format_counters(&self) -> serde_json::Result<String> {
        let counters: BTreeMap<_, _> = (self.poller.get_counters().iter())
            .map(|(name, _, value)| (name, value))
            .filter(|&(_, value)| value > 0)
            .chain(
                self.get_round_trip()
                    .map(|time| ("rtt_us", time.as_micros() as u64)),
            )
            .collect();
        serde_json::to_string(&counters)
    }

    fn handle_event(&mut self, worker: &mut Worker<'_>, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Message(Message {
                id,
                kind: MessageKind::Reply { tag },
                data,
                ..
            }) => {
                if let Some((_, round_trip_us)) = worker.complete_call(tag, &data) {
                    let age = worker.get_age(tag);
                    worker
                        .recorder
                        .push_record(&Record::Replied { age, round_trip_us });
                }
                self.poller.confirm(id);
            }
            Event::Message(message) => self.handle_request(worker, message)?,
            Event::Failed {
                tag,
                reason,
                delivery,
            } if tag != REPLY_TAG => {
                worker.recorder.update_time();
                worker.pending.remove(&(tag as u32));
                let age = worker.get_age(tag);
                worker.recorder.push_record(&Record::Failed {
                    age,
                    reason,
                    delivery,
                });
            }
            Event::Peer {
                identity, event, ..
            } if parse_endpoint_index(&identity.name).is_some() => {
                let is_on_tcp = match event {
                    PeerEvent::Connected(path) => path == PathKind::Tcp,
                    PeerEvent::Fallback => true,
                    PeerEvent::Recovered => false,
                    _ => return Ok(()),
                };
                let path = self.sessions.entry(identity.incarnation).or_default();
                path.has_used_tcp |= is_on_tcp;
                path.is_on_tcp = is_on_tcp;
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_request(&mut self, worker: &mut Worker<'_>, message: Message) -> anyhow::Result<()> {
        // The record's time is the moment of delivery, so it must be within the lease.
        let now = worker.recorder.update_time();
        if now > 0 && now as i64 >= worker.plan.clock.convert_time(message.valid_until) {
            self.poller.requeue(message);
            return Ok(());
        }
        let source = parse_endpoint_index(&message.from.name);
        let label = source.and_then(|source| worker.verify_request(source, &message.data));
        let Some((source, label)) = source.zip(label) else {
            worker.record_corruption(&message.data);
            self.poller.confirm(message.id);
            return Ok(());
        };
        worker.recorder.push_record(&Record::Received {
            source,
            epoch: label.stamp as u32,
            sequence: label.sequence,
        });
        worker.recorder.flush()?;
        let timeout_ns = worker.plan.get_timeout().as_nanos() as Nanos;
        let options = SendOptions {
            tag: REPLY_TAG,
            timeout_ns,
        };
        if self
            .poller
            .reply(message.id, &worker.payload[..], options)
            .is_err()
        {
            self.poller.confirm(message.id);
        }
        Ok(())
    }
}
