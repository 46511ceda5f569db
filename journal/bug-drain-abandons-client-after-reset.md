# A drain abandoned a dialable client after its reset (partly open)

- **Found by** a model-run test of drains under one-way outages, on real processes.
- **Symptom.** A client reset its stalled path while packets towards it were lost. The server's drain ended within 0.31 s, and five sends were `unknown`.
- **Cause.** The [limit of 1 s after a reset](bug-dead-client-stalls-daemon-restart.md) applied to every client that had not proved its address.
- **Fix.** It does not apply to one that has passed the dial-back check, whose exit a refused dial shows.
- **Open.** A client that was never idle for 300 ms has no check, and still gets 1 s. Waiting for it [was undone](bug-killed-busy-client-stalls-daemon-restart.md). Not tried: a check at a fixed age of the path.
- **Test.** `drain_waits_one_second_for_an_undialable_peer_that_has_closed_its_stream` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`. `drain_waits_for_a_busy_peer_that_has_reset_its_flow` is the expected failure.
