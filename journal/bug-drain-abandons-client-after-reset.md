# A drain abandoned a dialable client after its reset

- **Found by** a model-run test of drains under one-way outages, on real processes.
- **Symptom.** A client reset its stalled path while packets towards it were lost. The server's drain ended within 0.31 s, and five sends were `unknown`.
- **Cause.** The [limit of 1 s after a reset](bug-dead-client-stalls-daemon-restart.md) applied to every client that had not proved its address.
- **Fix.** It applies only to one that has no address to dial, or has failed the dial-back check. For others, a refused dial shows an exit.
- **Test.** `drain_waits_one_second_for_an_undialable_peer_that_has_closed_its_stream` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`.
