# At a small MTU, an overload queued short messages for nearly their timeout

- **Found by** a model-run test of `pipe` at small MTUs. aa69945 has it too.
- **Symptom.** At an MTU of 1,000, 30 Mb/s of 1,000-byte messages into a 20 Mb/s link had a p90 of 0.9 s with a timeout of 1 s, and of 4.9 s with 5 s.
- **Cause.** Refusal by delay measured only the queue of records. These messages exceed a record, and wait in another.
- **Fix.** That queue is measured too. p90 is now 101 to 117 ms (three runs).
- **Remains.** If the oldest message uses half of its timeout within the first 0.4 s, later ones are [announced](small-mtu-short-waits-for-long.md). They then travel and are shed like long messages.
- **Test.** `growing_queue_refuses_the_excess_at_a_small_mtu`.
