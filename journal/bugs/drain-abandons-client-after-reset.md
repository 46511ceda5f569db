# A drain abandoned a client after its reset (open on kernel TCP)

- **Found by** a model-run test of drains under one-way outages, on real processes.
- **Symptom.** A client reset its stalled path while packets towards it were lost. The server's drain ended within 0.31 s, and five sends were `unknown`.
- **Cause.** The [limit of 1 s after a reset](dead-client-stalls-daemon-restart.md) applied to every client that had not proved its address.
- **Fix.** It does not apply to a client that has passed the dial-back check, whose exit a refused dial shows. Nor does it apply after a flow's RST-ACK, which only a running process sends: a kernel or a daemon ends a dead process's flow with a RST without ACK.
- **Cost.** A client that cannot be dialled, resets its flow and dies before its redial holds a drain as a vanished host does.
- **Tests.** `drain_waits_one_second_for_an_undialable_peer_that_has_closed_its_stream` and `drain_waits_for_a_busy_peer_that_has_reset_its_flow` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`.

## What remains

On kernel TCP, a client that is not known to be dialable still gets 1 s. `drain_waits_for_a_busy_peer_that_has_reset_its_stream` is the expected failure.

Take a killed client behind a firewall that drops SYNs to it, and a live client that resets its stream and is then cut off. In both runs the server gets the kernel's RST and then nothing, so its drain ends at the same time in both. The second run needs it to last its whole timeout. That was built and [undone](killed-busy-client-stalls-daemon-restart.md), because in the first run a daemon's drain then failed half of another application's sends.

A check at the opening of every path would exempt the dialable clients. It would give each TCP-only pair a second firewall entry just when a fleet starts.
