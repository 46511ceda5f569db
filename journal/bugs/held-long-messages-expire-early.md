# A short outage failed held long messages

- **Found by** a model-run test of the protocol core.
- **Symptom.** 220 messages of 1 MB with a timeout of 60 s waited at a busy receiver. After an outage of 3 s, all had failed as `unreachable`.
- **Cause.** Above half of `receive_long_bytes`, a long message was refused after 2 s without a lease renewal. So was a long reply.
- **Fix.** It is dropped then, and its sender repeats it. See [the rule for held messages](held-messages-expire-early.md).
- **Cost.** The bytes are sent twice.
- **Tests.** `outage_fails_no_held_message` and `outage_fails_no_held_reply` in `crates/tframe-proto/src/engine/tests/held.rs`.
