# Stalls during a handshake cause a fallback above a round trip of 15 ms (partly open)

- **Found by** a cold start of 500 one-core virtual machines, whose round trip rose to 30 ms under load and which stalled for 100 to 400 ms. 21% of the session ends fell back, and 46% with TLS.
- **Cause.** A distant peer gets one framed attempt, so that a fallback still takes under a second, and none if its offer is as late as a proxy's. A stall of either process made the offer that late. A slow hello also made a peer count as distant from a kernel round trip of 3.75 ms, because a proxy can hide the distance.
- **Fix.** Both allowances for a proxy now apply only if the hellos show an address translation. A proxy that keeps both addresses costs one failed attempt.

| Fallbacks in 300 first messages, simulated, with two stalls a second at each end and 1% loss | 2 ms | 10 ms | 30 ms | 60 ms |
| --- | --- | --- | --- | --- |
| Before | 0 | 0 | 111 | 189 |
| After | 0 | 0 | 13 | 23 |

- **Open.** If the responder stalls just after a prompt hello and has never answered a ping, the one attempt ends after 100 to 300 ms. Waiting longer would break the one-second fallback behind a firewall that also drops pings. Behind NAT the earlier rates remain. The machines' logs also name slow verifications that got no answer, which this model does not reproduce.
- **Tests.** `stalling_hosts.rs` in `tframe-proto`. `stalls_during_a_handshake_cause_no_fallback_of_a_distant_peer` is the expected failure.
