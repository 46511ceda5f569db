//! The part of a workload that the other hosts exchange with host 0.

use std::sync::Arc;

use itertools::{Either, Itertools};

use super::generator::Generator;
use super::{Application, Arrival, Source, Workload};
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

    /// Returns one application for all of `peers`. See [`Application::select_peer`].
    pub fn create_peer_application(&self, peers: &[u32], window: Window) -> Application {
        let mut application = Application::new(0, self.parameters.host_count, window);
        (peers.iter()).for_each(|&peer| self.expect_requests(peer, &mut application));
        application
    }
}
