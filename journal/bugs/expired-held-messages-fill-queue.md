# Dead senders' held messages kept a live sender out

- **Found by** a model-run test of the protocol core.
- **Symptom.** Nine senders filled a busy receiver's queue and were killed. After their messages had expired, 5 to 14% of another sender's failed as `backpressure`.
- **Cause.** A held message counted against `receive_short_messages` for 10 s, whatever its deadline, and nothing evicted it.
- **Fix.** It is dropped at its deadline, and after 300 ms if over half of the limit is in use. A sender that returns repeats it. See [the rule for held messages](held-messages-expire-early.md).
- **Cost.** A sender that pauses for over 600 ms may have to repeat what a more than half-full receiver had queued.
- **Tests.** `held_message_leaves_the_queue_when_it_expires` and `outage_fails_no_held_message` in `crates/tframe-proto/src/engine/tests/held.rs`.
