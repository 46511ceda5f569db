# A dropped long reply got no receive memory again

- **Found by** a model-run test of the library, as a regression of the fix in `held-long-messages-expire-early.md`.
- **Symptom.** One of four servers was paused for 3.5 s, and all 160 calls with 4 MiB replies, awaited in order, failed.
- **Cause.** The paused server's unread replies were dropped to free memory, and later replies took it. A repetition looked its call up in the outbox, which the first copy had left, so it could not use the reply reserve.
- **Fix.** The record of a dropped reply keeps its call's order, for the repetition and for the search for the oldest call.
- **Test.** `repeated_reply_passes_unread_requests` in `crates/tframe-proto/src/engine/tests/held.rs`.
