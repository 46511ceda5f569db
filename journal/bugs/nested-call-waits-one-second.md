# Nested calls between draining clients wait 1 s per hop (open)

- **Found by** a model-run test of the daemon. aa69945 takes the drain's whole timeout instead.
- **Symptom.** With 30 calls/s through two clients of one daemon, its drain takes 1.7 s, and through three 4.2 s for 0.6 s of work. About 50 sends of an unrelated client with a 2 s timeout then fail.
- **Cause.** A call to a closing peer is refused while the pair has open work. When their path finishes, the peer counts as unavailable for 1 s, and [the sends that a drain takes](nested-call-stalls-daemon-restart.md) are fail-fast, so they fail and are kept again for that second.
- **Attempts.** None. From the code, that second is also all that separates the rounds in which two draining clients [give each other new work](released-sends-livelock-drain.md).
- **Test.** `nested_call_follows_the_previous_one_promptly_during_a_drain` in `crates/tframe-daemon/tests/attached.rs` is the expected failure.
