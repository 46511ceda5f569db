# A fail-fast send failed during churn of the flow budget

- **Found by** a model-run test on real processes, as a lead. `tframe faults --traffic flow-churn` showed it in 4 of 1,500 seeds, and in 18 of 3,000 with the dial-back check.
- **Symptom.** With a `flow_budget` of 1 or 2 and no fault, a fail-fast send failed as `unreachable`.
- **Cause.** When the peer's connection arrived first, the own dial was cancelled with its SYN in flight. The peer's kernel ignored the RST, and kept a half-open socket. That answered the next SYN from the port with an ACK which the firewall dropped, so the dial counted as unanswered.
- **Fix.** A redundant dial that is under 50 ms old first connects, and is then reset. None of 3,000 seeds fails.
- **Cost.** Its port and its place in the flow budget stay in use for one more round trip.
- **Test.** `fail_fast_send_outlasts_a_stale_dial_port` in `crates/tframe-lab/src/sim/faults/traffic/tests.rs`.
