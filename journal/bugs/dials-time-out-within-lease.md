# Dials time out at round trips within the lease (open)

- **Found by** model-run tests of connections and of the limits.
- **Symptom.** With `lease_ms = 2000`, no connection opens at a round trip above 600 ms. A connected pair whose round trip rises suddenly above 400 ms never reconnects. Kernel TCP works in both cases.
- **Cause.** A first dial waits at most `MAX_FIRST_CONNECT_TIMEOUT_NS`. A flow is reset after `STALL_NS`, and its redial waits at most `MAX_CONNECT_TIMEOUT_NS` or four of the old round trips. None follows the lease, and the extension for slow networks needs a connection that has opened.
- **Possible fix.** Derive the dial, stall and verification timeouts from the lease and the measured round trip, in one function.
- **Test.** `first_dial_completes_at_a_round_trip_within_the_lease` and `pair_survives_a_sudden_round_trip_within_the_lease`, expected failures.
