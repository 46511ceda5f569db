# Above half the lease, a server never accepts a restarted named client behind a load balancer (open)

- **Found by** reading, and then by a model-run test of [the fix for servers](distant-successor-is-never-accepted.md): through DNAT at 180 ms, and not at 100 ms.
- **Cause.** That client verifies its flow before the verdict, so its handshake spans two round trips, and `Succession` answers `Wait` to a handshake that took a lease.
- **State.** Not attempted. The client does not know that it is a successor, so the fix for servers does not apply.
- **Test.** `restarted_client_that_verifies_its_flow_is_accepted_at_a_round_trip_of_180_ms` is expected to fail.
