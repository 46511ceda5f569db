# Short timeouts failed at a periodically polled `Poller`

- **Found by** a model-run test of [the fix for clock drift](bug-clock-drift-refuses-sparse-sends.md), as its regression.
- **Symptom.** A `Poller` was polled every 16 ms. Of sends every 0.3 s with a timeout of 25 ms, 19 to 31% failed.
- **Cause.** The wait for the next poll looked like drift, so a message that had used half of its timeout was held for an echo, which was read after its deadline.
- **Fix.** The uncertainty holds only a message that has expired by the estimate, and so would have been refused.
- **Remains,** not traced. On a busy machine, over 10% of the sends still failed in 4 of 29 runs, all of them among the 9 runs through the test's script. aa69945 did so in 2 of 25 runs, and a build without the whole fix for drift in 3 of 4. Of 25 runs side by side with aa69945, this version had 1 such run and aa69945 had 2.
- **Test.** `message_that_is_read_after_half_of_its_timeout_needs_no_round_trip`.
