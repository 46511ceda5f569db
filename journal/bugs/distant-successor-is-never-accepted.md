# Above half the lease, a client never accepted a restarted server

- **Found by** a model-run test of connections.
- **Symptom.** At a round trip of 180 ms, a server with a `name` restarts at its address. All 40 sends of a connected client in the next 22 s fail as `unreachable`. At 100 ms, or with a default name or `tcp_only`, none does.
- **Cause.** The dial belongs to the predecessor's subflow, so its flow is verified before the verdict. The handshake then spans two round trips, and `Succession` answers `Wait` to every candidate whose handshake took a lease.
- **Fix.** If another endpoint than the known one answers, and the connection's round trip is at least 0.4 leases, the initiator binds the stream at once. A probe then restores framing. The rule that a successor's handshake takes under a lease is part of the fence, and stays.
- **Cost.** Such a pair reports a fallback for a few round trips.
- **Not covered.** A restarted named client that verifies its flow first, as behind a load balancer, has the same two round trips at its server. That is [open](distant-client-is-never-accepted.md).
- **Test.** `restarted_server_is_accepted_at_a_round_trip_of_180_ms`, which covers 100 to 290 ms.
