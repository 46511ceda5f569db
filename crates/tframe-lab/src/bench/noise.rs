//! The latency that the machine's scheduling adds without any protocol or network.
//!
//! One thread stands in for each host core and each emulator thread. Timestamps travel the route that
//! packets take, open loop, with the same polling policy.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tframe_io::get_time;

use super::cpus::CpuAssignment;
use crate::emulator::ThreadLayout;
use crate::report::Distribution;

/// Time for the threads to start and spread over the cores.
const SETTLE_NS: u64 = 100_000_000;
/// Time after the last timestamp is scheduled until the threads end.
const DRAIN_NS: u64 = 20_000_000;
/// Mean time between timestamps over all hosts, if they poll.
const POLLING_GAP_NS: u64 = 10_000;
/// The same if they sleep.
const SLEEPING_GAP_NS: u64 = 200_000;

struct Probe {
    scheduled_ns: u64,
    /// The threads still to visit, last first.
    route: [usize; 4],
    remaining_hops: usize,
}

struct Chain<'a> {
    layout: &'a ThreadLayout,
    /// The emulator threads, followed by the hosts' cores.
    inboxes: Vec<Sender<Probe>>,
    hosts_poll: bool,
    start_ns: u64,
    end_ns: u64,
}

/// Returns the one-way latencies of timestamps scheduled during `duration`.
pub(super) fn measure_machine_noise(
    layout: &ThreadLayout,
    cpus: &CpuAssignment,
    hosts_poll: bool,
    duration: Duration,
) -> Result<Distribution> {
    let (inboxes, receivers): (_, Vec<_>) = (0..layout.thread_count
        + layout.host_count * layout.queue_count)
        .map(|_| mpsc::channel())
        .unzip();
    let start_ns = get_time() + SETTLE_NS;
    let chain = &Chain {
        layout,
        inboxes,
        hosts_poll,
        start_ns,
        end_ns: start_ns + duration.as_nanos() as u64,
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (receivers.into_iter().enumerate())
            .map(|(index, inbox)| {
                let cpu = match index.checked_sub(layout.thread_count) {
                    None => cpus.emulator.get(index),
                    Some(core) => cpus.hosts.get(core),
                };
                let run = move || {
                    cpu.map_or(Ok(()), |&cpu| tframe_io::pin_thread(cpu))?;
                    chain.run_thread(index, &inbox)
                };
                thread::Builder::new().spawn_scoped(scope, run)
            })
            .collect::<Result<_, _>>()?;
        let mut latencies = Distribution::default();
        for thread in threads {
            latencies.merge(&thread.join().expect("a noise thread does not panic")?);
        }
        Ok(latencies)
    })
}

impl Chain<'_> {
    fn run_thread(&self, index: usize, inbox: &Receiver<Probe>) -> Result<Distribution> {
        rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN))?;
        let core = index.checked_sub(self.layout.thread_count);
        let host = core.map(|core| core / self.layout.queue_count);
        let busy_poll = host.map_or(self.layout.busy_poll, |_| self.hosts_poll);
        let total_gap_ns = match self.hosts_poll {
            true => POLLING_GAP_NS,
            false => SLEEPING_GAP_NS,
        };
        let max_gap_ns =
            2 * total_gap_ns * (self.layout.host_count * self.layout.queue_count) as u64;
        let mut rng = fastrand::Rng::with_seed(index as u64);
        let mut next_send_ns = host.map_or(u64::MAX, |_| self.start_ns + rng.u64(..max_gap_ns));
        let mut latencies = Distribution::default();
        let stop_ns = self.end_ns + DRAIN_NS;
        loop {
            let now_ns = get_time();
            if let Some(source) = host
                && next_send_ns <= now_ns.min(self.end_ns)
            {
                let host_count = self.layout.host_count;
                let destination = (source + rng.usize(1..host_count)) % host_count;
                let queue = rng.usize(..self.layout.queue_count);
                self.forward(self.create_probe(next_send_ns, source, destination, queue));
                next_send_ns += rng.u64(..max_gap_ns);
            }
            let wake_ns = match next_send_ns <= self.end_ns {
                true => next_send_ns,
                false => stop_ns,
            };
            let probe = if busy_poll {
                inbox.try_recv().ok()
            } else {
                let timeout = Duration::from_nanos(wake_ns.saturating_sub(now_ns));
                inbox.recv_timeout(timeout).ok()
            };
            match probe {
                Some(probe) if probe.remaining_hops > 0 => self.forward(probe),
                Some(probe) => latencies.record(get_time() - probe.scheduled_ns),
                None if now_ns >= stop_ns => return Ok(latencies),
                None => {}
            }
        }
    }

    fn create_probe(
        &self,
        scheduled_ns: u64,
        source: usize,
        destination: usize,
        queue: usize,
    ) -> Probe {
        let core = destination * self.layout.queue_count + queue;
        let mut route = [self.layout.thread_count + core; 4];
        let mut remaining_hops = 1;
        for thread in self
            .layout
            .get_route(source, destination, queue)
            .into_iter()
            .rev()
        {
            if thread != route[remaining_hops - 1] {
                route[remaining_hops] = thread;
                remaining_hops += 1;
            }
        }
        Probe {
            scheduled_ns,
            route,
            remaining_hops,
        }
    }

    fn forward(&self, mut probe: Probe) {
        probe.remaining_hops -= 1;
        // The next thread has ended only if the probe is more than `DRAIN_NS` late.
        let _ = self.inboxes[probe.route[probe.remaining_hops]].send(probe);
    }
}
