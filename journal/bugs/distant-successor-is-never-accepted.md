# Above half the lease, a client never accepts a restarted server (open)

- **Found by** a model-run test of connections.
- **Symptom.** At a round trip of 180 ms, a server with a `name` restarts at its address. All 40 sends of a connected client in the next 22 s fail as `unreachable`. At 100 ms, or with a default name or `tcp_only`, none does.
- **Cause.** The dial belongs to the predecessor's subflow, so its flow is verified before the verdict. The handshake then spans two round trips, and `Succession` answers `Wait` to every candidate whose handshake took a lease.
- **Possible fix.** Time the credentials by the arrival of the responder's hello. That time is part of the fence, so the change needs the fault simulator at such round trips.
- **Test.** `restarted_server_is_accepted_at_a_round_trip_of_180_ms`, an expected failure.
