# A stopped backend's refusal failed the messages for a live one

- **Found by** a model-run test of the fixes to redials and names.
- **Symptom.** After `reconnect`, a round-robin load balancer sent the redial to a drained backend. In each of 3 runs, 5 to 15 of 20 messages by name to the live backend failed as `unreachable`.
- **Cause.** The backend's own address was tried only after another endpoint had answered. A refusal at the virtual address counted as the peer's own.
- **Fix.** With unresolved messages, a refusal is followed by a dial to the alternate address, and counts only if that fails too. Unsent messages for the virtual address dial that address again.
- **Cost.** One more dial before the messages for a dead backend fail.
- **Test.** `stopped_backend_fails_no_message_for_a_live_one` in `crates/tframe-proto/tests/connections/redials.rs`.
