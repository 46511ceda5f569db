# A fail-fast send fails during churn of the flow budget (open)

- **Found by** a model-run test on real processes, as a lead. `tframe faults --traffic flow-churn` shows it in 4 of 1,500 seeds, and fails 8 of 3,000 on aa69945.
- **Symptom.** With a `flow_budget` of 1 or 2 and no fault, a fail-fast send fails as `unreachable`.
- **Cause,** from the packets of seed 248. The peer's kernel still has a connection on the dial's 4-tuple, and answers the SYN with an ACK that the firewall drops. After 100 ms the dial counts as unanswered, which fails fail-fast messages.
- **No fix was tried.** Waiting for a second dial would at least double the failover time from a dead host.
- **Test.** `fail_fast_send_outlasts_a_stale_dial_port` in `crates/tframe-lab/src/sim/faults/traffic/tests.rs` is an expected failure.
