# At a small MTU, a backlog of short messages waited for a stalled long one

- **Found by** a model-run test of [the first fix for small MTUs](small-mtu-short-waits-for-long.md).
- **Symptom.** At an MTU of 1,000, a pause of 60 ms put 88 to 106 of 2,400 short messages behind a stalled long one.
- **Cause.** Short messages that exceed a record were announced after 10 ms of backlog, and then travelled in the long class.
- **Fix** (233fee8). They are announced only once the oldest has used about half of its timeout, so that the receiver can still shed [an overload](small-mtu-overload-is-not-throttled.md).
- **Test.** `backlog_at_a_small_mtu_does_not_wait_for_a_stalled_long_message`.
