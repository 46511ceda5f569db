# A restart at full load delays the other hosts (open)

- **Found by** `tframe scenario failure`: `host-restart` and `rack-restart`.
- **Symptom.** On 32 simulated hosts at 80% load, the bystanders' p99 reaches 3 ms after a host's restart and 17 ms after a rack's, against a target of 200 µs. Switches drop packets.
- **Cause.** Probably the messages that every peer has queued during the 316 ms without the host, which all leave at once and fill the shared buffers. Not traced.
- **Attempts.** A delay-based window for old messages left a spike of 3 to 21 ms.
- **Test.** `a_restart_leaves_the_bystanders_unharmed` in `crates/tframe-lab/src/sim/tests.rs` is an expected failure. Its small cases vary from 1.1 to 21 ms with any change of timing, so it requires 500 µs instead of their 2 ms.
