//! The poll API allocates nothing per short message. This binary has a counting allocator.

use std::time::Duration;

use tframe::{Config, Event, MessageKind, Poller, SendOptions};
use tframe_lab::namespace;

const DEPTH: u64 = 16;

/// Completes `round_count` rounds of calls and one-way messages between two pollers.
fn exchange_messages(client: &mut Poller, server: &mut Poller, round_count: u64) {
    let address = server.get_info().address;
    let options = SendOptions {
        tag: 0,
        timeout_ns: 30_000_000_000,
    };
    let payload = [7; 1024];
    for round_index in 0..round_count {
        for index in 0..DEPTH {
            let payload = &payload[..((round_index * DEPTH + index) * 37 % 1025) as usize];
            client.call(address, payload, options).unwrap();
            client.send(address, payload, options).unwrap();
        }
        let mut outcome_count = 0;
        while outcome_count < 2 * DEPTH {
            client.wait(Some(Duration::from_micros(1)));
            while let Some(event) = client.poll_event() {
                assert!(!matches!(event, Event::Failed { .. }), "{event:?}");
                outcome_count +=
                    u64::from(matches!(event, Event::Message(_) | Event::Confirmed { .. }));
            }
            server.poll();
            while let Some(event) = server.poll_event() {
                if let Event::Message(message) = event
                    && message.kind != MessageKind::OneWay
                {
                    server.reply(message.id, &message.data, options).unwrap();
                }
            }
            server.flush();
        }
    }
}

#[test]
fn short_messages_cause_no_allocation() {
    if !namespace::isolate_test() {
        return;
    }
    for tcp_only in [false, true] {
        let config = Config {
            tcp_only,
            spin_us: 0,
            ..Config::default()
        };
        let [mut client, mut server] =
            [(); 2].map(|()| Poller::bind("127.0.0.1:0", &config).unwrap().remove(0));
        // Pools and queues grow until they have seen their largest backlog, which depends on
        // scheduling. An allocation per message would show in every interval.
        let counts: Vec<u64> = (0..20)
            .map(|_| {
                allocation_counter::measure(|| exchange_messages(&mut client, &mut server, 200))
                    .count_total
            })
            .collect();
        assert!(
            counts.contains(&0),
            "allocations per 9,600 messages with tcp_only = {tcp_only}: {counts:?}"
        );
    }
}
