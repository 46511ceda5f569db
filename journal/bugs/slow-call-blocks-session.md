# One long call and many cancelled ones blocked a session

- **Found by** a model-run test of the core, on real processes.
- **Symptom.** With one open call and 400,000 others, half of them cancelled, every later call timed out until the open one ended.
- **Cause.** `Resolved` covers only the numbers below the oldest open message. Each failure above it stayed a gap in the receiver's sets, and at 65,536 ranges the receiver dropped every new message.
- **Fix.** The sender reports the gaps between its open messages in `ResolvedRange` frames: after 1,024 failures or a quarter as many as it has open messages, and on each new path. `Cancel` closes its gap too. At the bound, a receiver still accepts a number that adds no range.
- **Cost.** One new frame type, and so [protocol version 4](../protocol-version-4.md). Both sides need the fix.
- **Tests.** `open_call_does_not_block_the_session_after_many_cancelled_ones` in `crates/tframe-proto/src/engine/tests/cancellation.rs`.
