# A client behind a one-way firewall never redialled

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** After a partition of 3 s or a draining restart, the server did not reach an idle client by name within 20 s. After the first fix, a lost reset or a killed server still cost up to 10 s.
- **Cause.** Only an initiator that saw its address translated redialled for more than 1 s, and sent keepalives often enough to notice a lost path.
- **Fix.** Every initiator redials in the background for 600 s. Such dials wait while half of the flow budget is in use, so that dead peers close no live flow. Every initiator also sends a keepalive after 300 ms of silence, with a `DialBack` request, until the responder reports that it can dial back. The responder checks with one claim probe, and then with test connections. If those are refused while the client is connected, later refusals do not count as its exit.
- **Rejected.** A ping as the check, because the device answers it although the host's input chain denies connections. The short keepalive for every initiator, because 800 idle peers would cost 2,700 packets a second.
- **Cost.** About three dials per second to each departed peer for 10 minutes, and at most 100 per second and engine. One probe per path that becomes idle; without probes, as with TCP-only endpoints, one closed firewall entry. An undialable client sends three keepalives a second.
- **Limits.** Both sides need protocol 4. A rule that is added after a successful check is noticed only on the next path.
- **Tests.** `client_behind_a_one_way_firewall_redials`, `idle_client_behind_a_one_way_firewall_recovers_within_a_second` and `redials_to_a_departed_peer_are_bounded` in `crates/tframe-proto/tests/connections/redials.rs`; the simulator's `firewalled_client_is_reached_within_a_second`; `test_client_that_cannot_be_dialled_is_reached_again`.
- **Changed tests.** The silence of the lease tests now starts after the check. `drain_waits_one_second_for_an_undialable_peer_that_has_closed_its_stream` now blocks the check, which its peer would pass. Their assertions are the same.
