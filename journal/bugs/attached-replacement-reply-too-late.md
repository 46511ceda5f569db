# An attached server's long reply came too late to replace an oversized one

- **Found by** a model-run test of the daemon.
- **Symptom.** 4 to 9 of about 800 calls failed as `too_large` although the server had at once replied again, with 4 MiB.
- **Cause.** The 20 ms for a replacement started at the report of the oversized reply, and the replacement reached the engine only after its own payload and all earlier ones.
- **Fix.** The client sends `ExpectReply` with each long reply, and the engine withdraws the failure when it reads that record.
- **Test.** `long_reply_replaces_a_failed_one_however_late_its_next_poll` in `crates/tframe-daemon/tests/back_ends/`.
