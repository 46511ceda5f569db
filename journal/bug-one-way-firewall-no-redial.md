# A client behind a one-way firewall never redialled

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** After a partition of 3 s or a draining restart, the server did not reach an idle client by name within 20 s.
- **Cause.** Only an initiator that saw its address translated redialled for more than 1 s.
- **Fix.** Every initiator redials in the background for 600 s. Such dials wait while half of the flow budget is in use, so that dead peers close no live flow.
- **Still open.** If only the server sends during the partition and its reset is lost, the idle client notices at its next keepalive, up to 10 s later. Only a client behind NAT has a keepalive of 300 ms. `idle_client_behind_a_one_way_firewall_recovers_within_a_second` shows it as an expected failure. Not tried: repeating the reset after each unanswered dial. Rejected on paper: that keepalive for every initiator, because idle engines would never sleep.
- **Also open.** A killed server sends no reset either, so its successor cannot reach the idle client until that client's next keepalive. The `kill` cases of `test_client_that_cannot_be_dialled_is_reached_again` in `checker/tests/test_traffic_patterns.py` are expected failures, as is the simulator's `firewalled_client_is_reached_within_a_second`.
- **Cost.** About three dials per second to each departed peer for 10 minutes, and at most 100 per second and engine.
- **Tests.** `client_behind_a_one_way_firewall_redials` and `redials_to_a_departed_peer_are_bounded` in `crates/tframe-proto/tests/connections/redials.rs`.
