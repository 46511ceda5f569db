//! The `tcp-tuned` phase, of which only the latency distribution is recorded.

use std::io::ErrorKind;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use tframe::Nanos;

use super::{Phase, Plan, REPLY_TAG, Worker};
use crate::fleet::record::Record;
use crate::fleet::recorder::{MILLISECOND, Recorder};
use crate::fleet::report::create_histogram;
use crate::fleet::workload::is_long_call;
use crate::transport::{
    Event, MessageKind, Transport, TransportConfig, TransportKind, open_transports,
};
use crate::workload::Arrival;

const RECORD_INTERVAL_NS: Nanos = 2000 * MILLISECOND;
const PROBE_COUNT: usize = 5;
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(1);

/// Outcomes of baseline calls of one length class that are not yet recorded.
struct Outcomes {
    round_trips_us: Histogram<u64>,
    failed_count: u64,
}

/// The kernel TCP transport.
pub(super) struct BaselinePhase {
    transport: Box<dyn Transport>,
    events: Vec<Event>,
    /// Short, then long.
    outcomes: [Outcomes; 2],
    next_record_time: Nanos,
    /// Calls that are open or have failed, with those of the warm-up.
    unanswered_count: u64,
}

impl BaselinePhase {
    /// `round_trip`, from an earlier phase, sizes the buffers on a link of known rate.
    pub(super) fn open(
        plan: &Plan,
        endpoint: u32,
        round_trip: Option<Duration>,
    ) -> anyhow::Result<Self> {
        let binding = plan.get_binding(endpoint, TransportKind::TcpTuned);
        let mut config = TransportConfig::new(TransportKind::TcpTuned, binding.local);
        config.host_index = endpoint;
        config.advertised_address = binding.get_advertised_address();
        config.link_bits_per_second = plan.config.link_gbps.map(|gbps| (gbps * 1e9) as u64);
        if config.link_bits_per_second.is_some() {
            config.round_trip = round_trip.unwrap_or_else(|| measure_round_trip(plan, endpoint));
        }
        config.timeout = plan.get_timeout();
        Ok(Self {
            transport: open_transports(&config)?.remove(0),
            events: Vec::new(),
            outcomes: std::array::from_fn(|_| Outcomes {
                round_trips_us: create_histogram(),
                failed_count: 0,
            }),
            next_record_time: 0,
            unanswered_count: 0,
        })
    }

    /// Counts a call that is past the warm-up. `None` is a failure.
    fn count_outcome(&mut self, plan: &Plan, call: &Arrival, round_trip_us: Option<u64>) {
        let outcomes = &mut self.outcomes[usize::from(is_long_call(call))];
        if call.time_ns >= plan.workload.get_warm_up_ms() * MILLISECOND {
            match round_trip_us {
                Some(value) => outcomes.round_trips_us.saturating_record(value),
                None => outcomes.failed_count += 1,
            }
        }
    }

    fn record_outcomes(&mut self, recorder: &mut Recorder) {
        for (outcomes, is_long) in self.outcomes.iter_mut().zip([false, true]) {
            let round_trips: Vec<_> = (outcomes.round_trips_us.iter_recorded())
                .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
                .collect();
            let failed_count = std::mem::take(&mut outcomes.failed_count);
            outcomes.round_trips_us.reset();
            if failed_count > 0 || !round_trips.is_empty() {
                recorder.push_record(&Record::Baseline {
                    is_long,
                    failed_count,
                    round_trips,
                });
            }
        }
    }

    fn fail_call(&mut self, worker: &mut Worker<'_>, tag: u64) {
        if let Some(call) = worker.pending.remove(&(tag as u32)) {
            self.count_outcome(worker.plan, &call, None);
        }
    }
}

/// Returns the median time in which the next machine accepts or refuses a connection to its
/// baseline port.
fn measure_round_trip(plan: &Plan, endpoint: u32) -> Duration {
    let peer = (endpoint + u32::from(plan.workload.endpoints)) % plan.get_endpoint_count();
    let address = plan.get_binding(peer, TransportKind::TcpTuned).public;
    let measure = |_| {
        let start = Instant::now();
        match TcpStream::connect_timeout(&address, PROBE_TIMEOUT) {
            Err(error) if error.kind() != ErrorKind::ConnectionRefused => None,
            _ => Some(start.elapsed()),
        }
    };
    let mut times: Vec<_> = (0..PROBE_COUNT).map_while(measure).collect();
    times.sort_unstable();
    *times.get(times.len() / 2).unwrap_or(&DEFAULT_ROUND_TRIP)
}

impl Phase for BaselinePhase {
    fn send_calls(&mut self, worker: &mut Worker<'_>, calls: &[Arrival]) -> anyhow::Result<()> {
        for call in calls {
            let tag = worker.prepare_call(call);
            self.unanswered_count += 1;
            let address = worker
                .plan
                .get_binding(call.destination, TransportKind::TcpTuned)
                .public;
            if self
                .transport
                .call(address, worker.payload[..].into(), tag)
                .is_err()
            {
                self.fail_call(worker, tag);
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, worker: &mut Worker<'_>, timeout: Duration) -> anyhow::Result<()> {
        self.transport.flush()?;
        self.transport.wait(timeout)?;
        self.transport.poll(&mut self.events)?;
        let mut events = std::mem::take(&mut self.events);
        for event in events.drain(..) {
            match event {
                Event::Message {
                    kind: MessageKind::Reply { tag },
                    data,
                    ..
                } => {
                    if let Some((call, round_trip_us)) = worker.complete_call(tag, &data) {
                        self.unanswered_count -= 1;
                        self.count_outcome(worker.plan, &call, Some(round_trip_us));
                    }
                }
                Event::Message {
                    kind: MessageKind::Request(id),
                    source,
                    data,
                    ..
                } if worker.verify_request(source, &data).is_some() => {
                    // A refused reply shows as a failed call at the caller.
                    let _ = self
                        .transport
                        .reply(id, worker.payload[..].into(), REPLY_TAG);
                }
                Event::Message { data, .. } => worker.record_corruption(&data),
                Event::Failed { tag, .. } if tag != REPLY_TAG => self.fail_call(worker, tag),
                Event::Failed { .. } | Event::Confirmed { .. } => {}
            }
        }
        self.events = events;
        let now = worker.recorder.update_time();
        if now >= self.next_record_time {
            self.next_record_time = now + RECORD_INTERVAL_NS;
            self.record_outcomes(&mut worker.recorder);
        }
        Ok(())
    }

    fn record_totals(&mut self, recorder: &mut Recorder) {
        self.record_outcomes(recorder);
        recorder.push_record(&Record::BaselineEnd {
            unanswered_count: self.unanswered_count,
        });
    }
}
