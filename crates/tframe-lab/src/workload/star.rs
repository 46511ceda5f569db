//! The part of a workload that the other hosts exchange with host 0.

use std::sync::Arc;

use itertools::{Either, Itertools};

use super::generator::Generator;
use super::payload::has_label;
use super::{Application, Arrival, Schedule, Source, Workload};
use crate::report::Window;

impl Workload {
    /// Returns the messages to host 0, except replies, in time order and with their sources.
    pub fn list_inbound_arrivals(&self) -> impl Iterator<Item = (u32, Arrival)> {
        let host_count = self.parameters.host_count;
        let Source::Generated(mix) = &self.source else {
            let list_arrivals = |source| {
                (self.create_schedule(source))
                    .filter(|arrival| arrival.destination == 0)
                    .map(move |arrival| (source, arrival))
            };
            let arrivals = (1..host_count).map(list_arrivals);
            return Either::Left(
                arrivals
                    .kmerge_by(|first: &(u32, Arrival), second| first.1.time_ns < second.1.time_ns),
            );
        };
        // All hosts use the same offsets, so host 0 receives from minus each offset what host 1
        // sends to 1 plus that offset.
        let mut generator = Generator::new(Arc::new(mix.remove_bursts()), 1);
        let reverse = move |arrival: Arrival| {
            let source = (host_count + 1 - arrival.destination) % host_count;
            (
                source,
                Arrival {
                    destination: 0,
                    ..arrival
                },
            )
        };
        Either::Right(
            (0..)
                .map_while(move |index| generator.generate_arrival(index))
                .map(reverse),
        )
    }

    /// Returns `thread_count` applications of host 0 whose records cause no page fault during the run.
    /// `schedule` is that of host 0.
    pub fn create_reserved_applications(
        &self,
        schedule: Schedule,
        window: Window,
        thread_count: usize,
    ) -> Vec<Application> {
        let mut message_counts = vec![0; self.parameters.host_count as usize];
        let mut unlabelled_count = 0;
        let outbound = schedule.map(|arrival| (arrival.destination, arrival));
        for (peer, arrival) in outbound.chain(self.list_inbound_arrivals()) {
            message_counts[peer as usize] += 1;
            let has_unlabelled_reply = arrival.reply_bytes > 0 && !has_label(arrival.reply_bytes);
            unlabelled_count +=
                usize::from(!has_label(arrival.request_bytes) || has_unlabelled_reply);
        }
        let create_application = |_| {
            let mut application = self.create_application(0, window);
            application.reserve_memory(&message_counts, unlabelled_count);
            application
        };
        (0..thread_count).map(create_application).collect()
    }

    /// Returns one application for all of `peers`. See [`Application::select_peer`].
    pub fn create_peer_application(&self, peers: &[u32], window: Window) -> Application {
        let mut application = Application::new(0, self.parameters.host_count, window);
        (peers.iter()).for_each(|&peer| self.expect_requests(peer, &mut application));
        application
    }
}

#[cfg(test)]
mod tests {
    use crate::report::RunOptions;
    use crate::workload::WorkloadName;

    #[test]
    fn inbound_arrivals_have_the_rates_that_the_other_hosts_send_to_host_0() {
        for name in [
            WorkloadName::Lanmark,
            WorkloadName::Bursty,
            WorkloadName::FanOut,
        ] {
            let options = RunOptions {
                hosts: 6,
                workload: name,
                ..RunOptions::default()
            };
            let (workload, _) = options.create_workload(25.0, 1, 400.0).unwrap();
            let mut counts = [0.0_f64; 6];
            (workload.list_inbound_arrivals())
                .for_each(|(source, _)| counts[source as usize] += 1.0);
            for (source, count) in (0..).zip(counts) {
                let arrivals = workload.create_schedule(source);
                let expected = arrivals.filter(|arrival| arrival.destination == 0).count() as f64;
                assert!(
                    (count - expected).abs() <= 0.05 * expected,
                    "{name:?}: {count} from host {source}, expected {expected}"
                );
            }
        }
    }
}
