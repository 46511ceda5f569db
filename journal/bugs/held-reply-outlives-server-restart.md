# A held reply outlived its server

- **Found by** a model-run fault test, on real processes.
- **Symptom.** Calls failed 8 s after the new server was ready, instead of within 1 s.
- **Cause.** A reply that waits for a lease has left the outbox, so it caused no dial, and a failed dial did not end it.
- **Fix.** Held messages are [open work](drain-ends-early.md): they cause a dial, and end with the other messages of a peer that is gone.
- **Test.** `held_reply_fails_once_its_sender_has_restarted` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
