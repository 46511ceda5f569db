//! The requests of a caller on kernel TCP whose end its server does not see.

use tframe_proto::{Event, SendOptions};

use crate::network::*;

/// The receipt leaves with the answer to the caller's urgent token, so the request starts no timer.
#[test]
fn request_whose_receipt_left_with_an_echo_is_cancelled_within_a_second() {
    // One of the caller's timers is its keepalive.
    for timer_count in 0..20 {
        let mut network = Network::default();
        let [caller, server] = [1, 2].map(|host| network.start_process("", host));
        assert_eq!(network.send_to_host(caller, 2), Ok(()));
        for _ in 0..timer_count {
            network.run_for(MILLISECOND);
            let deadline = network.processes[caller].engine.get_next_deadline();
            network.run_for(deadline.saturating_sub(network.now));
        }
        let options = SendOptions {
            tag: 0,
            timeout_ns: 3600 * SECOND,
        };
        let (now, engine) = (network.now, &mut network.processes[caller].engine);
        (engine.call(now, get_address(2).into(), b"call".into(), options)).unwrap();
        network.run_for(SECOND);
        let process = &mut network.processes[caller];
        (process.is_running, process.listener_address) = (false, None);
        network.run_for(SECOND);
        let events = &network.processes[server].events;
        assert!(
            events
                .iter()
                .any(|event| matches!(event, Event::Cancelled(_))),
            "timer_count = {timer_count}"
        );
    }
}
