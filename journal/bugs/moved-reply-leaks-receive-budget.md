# A held long reply that moves leaks receive budget (fixed)

- **Found by** `tframe faults` seed 4 in a build with overflow checks, after a change of the handshake had shifted its schedule.
- **Symptom.** A peer moves to another engine while one of its long replies is held for the lease. The old engine's count of short messages falls by one, and can wrap. The new engine's stays one too high.
- **Cause.** The engines share the reply budget, so a move gave such a reply the length 0, which counts as a short message.
- **Test.** `held_long_reply_that_moves_between_engines_counts_as_no_short_message`.
