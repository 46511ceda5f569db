# Dials timed out at round trips within the lease

- **Found by** model-run tests of connections and of the limits.
- **Symptom.** With `lease_ms = 2000`, no connection opens at a round trip above 600 ms. A connected pair whose round trip rises suddenly above 400 ms never reconnects. Kernel TCP works in both cases.
- **Cause.** A first dial waits at most `MAX_FIRST_CONNECT_TIMEOUT_NS`. A flow is reset after `STALL_NS`, and its redial waits at most `MAX_CONNECT_TIMEOUT_NS` or four of the old round trips. None follows the lease, and the extension for slow networks needs a connection that has opened.
- **Fix.** The part of the lease above 300 ms is an allowance for the round trip. The wait for a SYN-ACK adds half of it after one unanswered dial and all of it after two, or twice the last round trip up to it. Each later step of a handshake adds twice its connection's round trip, up to twice the allowance. With the default lease nothing changes.
- **Cost.** With a longer lease, the dials during an outage last up to 2.3 s. Recovery then depends on the kernel's repetition of the SYN, after a second.
- **Not changed.** A sudden rise still stalls the flow, and the pair dials again.
- **Tests.** `first_dial_completes_at_a_round_trip_within_the_lease`, `tls_handshake_completes_at_a_round_trip_within_the_lease` and `pair_survives_a_sudden_round_trip_within_the_lease`.
