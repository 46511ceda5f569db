//! Dials for which no message waits end no path.

use tframe_proto::{Config, Destination};

use crate::network::{MILLISECOND, Network, SECOND, get_address};

#[test]
fn background_dials_start_no_table_check() {
    let mut network = Network::default();
    let [client, _, departed] = [1, 2, 3].map(|host| network.start_process("", host));
    for host in [2, 3] {
        assert_eq!(network.send_to_host(client, host), Ok(()));
    }
    network.kill_process(departed);
    // The immediate redials are refused, so only background dials remain unanswered.
    network.run_for(3 * SECOND);
    network.is_table_full = true;
    network.run_for(40 * SECOND);
    let counters = network.processes[client].engine.get_counters();
    assert!(counters.dials_unanswered > 10);
    assert_eq!(counters.paths_evicted, 0);
}

#[test]
fn probes_that_reach_another_backend_keep_the_stream() {
    const BALANCER_HOST: u8 = 200;
    let mut network = Network::default();
    let [client, first, second] = [("client", 1), ("a", 2), ("b", 3)].map(|(name, host)| {
        let index = network.start_process_with(name, host, |config| {
            config.dial_ports = (40_000..).take(Config::DIAL_PORT_COUNT).collect();
            config.has_separate_link = true;
        });
        network.processes[index].listener_address = None;
        index
    });
    network.forwarded_address = Some((get_address(BALANCER_HOST), first));
    assert_eq!(network.send_to_host(client, BALANCER_HOST), Ok(()));
    network.forwarded_address = Some((get_address(BALANCER_HOST), second));
    for _ in 0..120 {
        network.run_for(250 * MILLISECOND);
        for (sender, name) in [(client, "a"), (first, "client")] {
            let outcome = network.send_message(sender, Destination::Name(name), SECOND);
            assert_eq!(outcome, Ok(()));
        }
    }
    let counters = network.processes[client].engine.get_counters();
    assert_eq!(counters.paths_opened, 1);
    // The first 32 probes have no backoff, and later ones are at least a second apart.
    let backoff_count = counters.syns_sent as usize - 32;
    assert!((10..40).contains(&backoff_count), "{backoff_count} dials");
}
