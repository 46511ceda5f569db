# Gaps that the sender had not reported blocked a session without shared ranges

- **Found by** a model's reading of the code, and reproduced in virtual time.
- **Symptom.** Other sessions have taken an engine's 262,144 shared ranges. A sender with one open call cancels every second message before it leaves. After 256 of 900 other messages, the receiver drops all further ones.
- **Cause.** Such a session may have 256 gaps, but its sender reported failures above an open message only after 1,024, or a quarter of its open messages.
- **Fix.** A `Missing` starts the report once 128 failures are unreported. A lower constant alone would leave the bug to senders with over 1,024 open messages, and would cost the sessions that have room.
- **Cost.** Without shared ranges, each 256 gaps delay the next messages by one query.
- **Test.** `failures_above_open_calls_block_no_message_without_shared_ranges` in `crates/tframe-proto/src/engine/tests/limits.rs`.
