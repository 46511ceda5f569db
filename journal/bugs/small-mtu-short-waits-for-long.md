# At a small MTU, short messages waited for a stalled long one

- **Found by** a model-run test of `pipe` at small MTUs.
- **Symptom.** At an MTU of 1,000, a router drops the tagged segments of a 4 MB message for 300 ms. Messages of 1,000 bytes wait until the loss ends (a median of 128 to 145 ms, in 3 of 3 runs). The median is 1 ms at an MTU of 1,100, or for 800 bytes. No message fails. aa69945 has the bug too.
- **Cause.** Any message that exceeds one record is sent in chunks, and all chunks needed room in the window of the long class.
- **Fix.** Messages of up to 1,024 bytes have their own queue, whose chunks leave in the short class and within its limit on bytes in flight. They are announced only once the oldest has used about half of its timeout, so that the receiver can still shed an overload. The first fix [announced them too early](small-mtu-backlog-waits-for-long.md).
- **Test.** `stalled_long_message_delays_no_short_one_at_an_mtu_of_1000` and `backlog_at_a_small_mtu_does_not_wait_for_a_stalled_long_message`.
