# Two `reconnect` commands failed fail-fast sends

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** With commands 8 ms apart at the two ends, 48 to 111 of about 5,800 fail-fast sends failed as `unreachable`.
- **Cause.** *Retry* on a new path counted as a failed dial, on either side. So did a handshake that either side's command had reset.
- **Fix.** A responder never takes *retry* for a failed dial. An initiator repeats up to three interrupted handshakes in a row before fail-fast messages fail.
- **Cost.** A fail-fast send to a peer that resets every handshake, or answers every `Bind` with *retry*, fails three dials later. Four commands less than 20 ms apart still fail such sends.
- **Tests.** `two_reconnect_commands_fail_no_fail_fast_message` in `crates/tframe-proto/tests/connections/handshakes.rs`.
