# The documents misdescribed a send to a draining endpoint

- **Found by** a model-run test of [the settled conflicts](../document-conflicts.md).
- **Symptom.** 2904577 said that a connected peer's send fails at once, and that a new peer's send waits for the successor. From 20 ms after SIGTERM, a connected peer's sends waited for the rest of the drain. A new peer's send failed as `unreachable` if the process exited before its successor started. No outcome was false.
- **Cause.** An idle peer answers `Drained` and loses its path within milliseconds, and the port is closed between the two processes. aa69945 also fails the new peer's send.
- **Fix.** The text was corrected (5b6ce7f). The code is unchanged.
- **Tests.** Three in `crates/tframe-proto/tests/connections/drains.rs` hold the code to the corrected text, in virtual time on kernel TCP: `send_to_a_draining_peer_fails_at_once_while_the_pair_has_messages_in_flight`, `send_to_an_idle_draining_peer_waits_for_the_successor_or_the_closed_port` and `fail_fast_send_to_an_idle_draining_peer_does_not_wait`.
