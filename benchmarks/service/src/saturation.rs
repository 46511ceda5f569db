//! Offers a server more calls than its engine can read, from senders that cost little themselves.

use std::net::SocketAddr;
use std::os::fd::AsFd;

use anyhow::Result;
use rustix::thread::move_into_link_name_space;
use tframe::{Config, Event, Handler, MessageKind, MessageView, Poller, SendOptions, read_clock};

use crate::Role;
use crate::message::{CallShape, SERVER_ADDRESS};
use crate::server::{Interface, ServerOptions};
use crate::suites::{CaseResult, ECHO};
use crate::testbed::{SENDERS_PER_HOST, Testbed, open_sender_host};

const SENDERS_PER_PROCESS: usize = 20;
const TIMEOUT_NS: u64 = 200_000_000;
const CALLS_PER_LONG_CALL: u64 = 500;
const NORMAL_RATE: u64 = 30_000;
const SECOND_COUNT: usize = 7;
const OVERLOAD_SECONDS: std::ops::Range<usize> = 2..5;

/// Per second.
#[derive(Default)]
struct ReplyCounts {
    second: usize,
    counts: [u64; SECOND_COUNT],
}

impl Handler for ReplyCounts {
    fn handle_message(&mut self, reply: MessageView<'_>) {
        assert!(
            matches!(reply.kind, MessageKind::Reply { tag } if ECHO.is_expected_reply(tag, reply.data))
        );
        self.counts[self.second] += 1;
    }

    fn handle_event(&mut self, _: Event) {}
}

/// `rates` are the normal one and the overload. Prints the replies of each second.
pub fn run_senders(host_index: usize, rates: [u64; 2]) -> Result<()> {
    let (namespace, address) = open_sender_host(host_index)?;
    move_into_link_name_space(namespace.as_fd(), None)?;
    let bind_poller = |_| Ok(Poller::bind(address, &Config::default())?.remove(0));
    let mut pollers = (0..SENDERS_PER_PROCESS)
        .map(bind_poller)
        .collect::<Result<Vec<_>>>()?;
    let server: SocketAddr = SERVER_ADDRESS.parse()?;
    let (start, mut replies, mut tag) = (read_clock(), ReplyCounts::default(), 0);
    let mut send_times = [start; SENDERS_PER_PROCESS];
    for index in (0..SENDERS_PER_PROCESS).cycle() {
        let now = read_clock();
        replies.second = ((now - start) / 1_000_000_000) as usize;
        if replies.second >= SECOND_COUNT {
            break;
        }
        let rate = rates[usize::from(OVERLOAD_SECONDS.contains(&replies.second))];
        // A sender that cannot reach the rate does not catch up afterwards.
        send_times[index] = send_times[index].max(now - 1_000_000);
        while send_times[index] < now {
            send_times[index] += 1_000_000_000 * SENDERS_PER_PROCESS as u64 / rate;
            tag += 1;
            let request_bytes = if tag % CALLS_PER_LONG_CALL == 0 {
                64 << 10
            } else {
                ECHO.request_bytes
            };
            let request = CallShape {
                request_bytes,
                ..ECHO
            }
            .create_request(tag);
            // A refusal counts as a call without a reply.
            _ = pollers[index].call(
                server,
                &request,
                SendOptions {
                    tag,
                    timeout_ns: TIMEOUT_NS,
                },
            );
        }
        pollers[index].poll_with(&mut replies);
    }
    println!("{:?}", replies.counts);
    Ok(())
}

pub fn measure_saturation(
    testbed: &Testbed,
    interface: Interface,
    cpu_count: usize,
) -> Result<CaseResult> {
    let process_count = testbed.client_cpus.len();
    testbed.add_senders(process_count * SENDERS_PER_HOST)?;
    // Returns the goodput of the overload's worst second, and that of the last second.
    let measure_goodput = |offered_rate: u64| {
        let options = ServerOptions {
            interface,
            tcp_only: false,
        };
        let _server =
            testbed.start_process(Role::Server(options), &testbed.server_cpus[..cpu_count])?;
        let rates = [NORMAL_RATE, offered_rate].map(|rate| rate / process_count as u64);
        let start_senders = |index| {
            testbed.start_process(Role::Senders(index, rates), &[testbed.client_cpus[index]])
        };
        let mut totals = [0; SECOND_COUNT];
        for mut process in (0..process_count)
            .map(start_senders)
            .collect::<Result<Vec<_>>>()?
        {
            let counts: [u64; SECOND_COUNT] = serde_json::from_str(&process.read_line()?)?;
            totals = std::array::from_fn(|second| totals[second] + counts[second]);
        }
        Ok((
            totals[OVERLOAD_SECONDS].iter().copied().min().unwrap_or(0),
            totals[SECOND_COUNT - 1],
        ))
    };
    let offered_rates = [300_000, 900_000, 2_700_000];
    let (during, after): (Vec<_>, Vec<_>) = offered_rates
        .into_iter()
        .map(measure_goodput)
        .collect::<Result<_>>()?;
    Ok(CaseResult {
        meets_target: during[0] >= NORMAL_RATE
            && during.is_sorted_by(|lower, higher| higher * 10 >= lower * 9)
            && after.iter().all(|rate| rate * 10 >= NORMAL_RATE * 9),
        figures: format!(
            "goodput {during:?} of {offered_rates:?}, afterwards {after:?} of {NORMAL_RATE}"
        ),
    })
}
