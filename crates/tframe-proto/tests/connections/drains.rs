//! Messages that a drain has for a peer that has shut down.

use tframe_proto::{Destination, FailureReason};

use crate::network::{MILLISECOND, Network, SECOND, get_address};

#[test]
fn drain_waits_only_for_a_successor_that_it_can_dial() {
    for (access, max_duration_ns, expected) in [
        ("nat", 100 * MILLISECOND, Err(FailureReason::Unreachable)),
        (
            "firewall",
            1500 * MILLISECOND,
            Err(FailureReason::Unreachable),
        ),
        ("open", 4 * SECOND, Ok(())),
    ] {
        let mut network = Network::default();
        let server = network.start_process("server", 1);
        let client = network.start_process("client", 2);
        if access == "nat" {
            network.processes[client].source_address = get_address(100);
        }
        let (sender, host) = if access == "open" {
            (server, 2)
        } else {
            (client, 1)
        };
        assert_eq!(network.send_to_host(sender, host), Ok(()));
        network.is_table_full = true;
        let now = network.now;
        network.processes[client]
            .engine
            .shut_down(now, now + SECOND);
        network.run_for(100 * MILLISECOND);
        network.kill_process(client);
        let tag = network
            .start_send(server, Destination::Name("client"), 5 * SECOND)
            .unwrap();
        let start = network.now;
        network.processes[server]
            .engine
            .shut_down(start, start + 5 * SECOND);
        if access == "open" {
            network.run_for(2 * SECOND);
            network.start_process("client", 2);
            network.is_table_full = false;
        }
        network.run_for(start + max_duration_ns - network.now);
        assert!(
            network.processes[server].engine.is_closed(),
            "access {access}"
        );
        assert_eq!(
            network.wait_for_outcome(server, tag),
            expected,
            "access {access}"
        );
    }
}
