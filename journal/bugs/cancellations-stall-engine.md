# Cancelling many calls stopped an engine

- **Found by** a model-run test of the core, on real processes.
- **Symptom.** Cancelling 100,000 calls stopped an engine for 7 to 8 s, and messages to other peers failed.
- **Cause.** Each cancellation scanned the session's outbox for its tag, and then all unsent records.
- **Fix.** The first cancellation builds an index by tag, and later ones extend it. Emptied records are dropped once per transmission pass.
- **Cost.** A session that cancels keeps up to about two index entries per open message.
- **Tests.** `cancellation_examines_only_the_messages_with_its_tag` in `crates/tframe-proto/src/engine/tests/cancellation.rs`.
