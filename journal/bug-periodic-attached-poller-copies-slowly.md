# A periodically polled attached `Poller` copies long messages slowly (open)

- **Found by** a model-run test of [the fix for rarer polls](bug-attached-rare-poller-long-send.md).
- **Symptom.** Polled every 40 ms, it answered eight calls with 4 MB each, and two or three timed out, in 5 of 5 runs. Polled every 60 ms, it took 0.36 s for all.
- **Cause.** Each `poll` or `flush` copies 96 KiB to the daemon, and the wait that continues the copy starts only after 50 ms without a poll.
- **Attempts.** None. A late poll could copy for a fraction of the time since the previous one.
- **Test.** `periodic_attached_poller_sends_a_long_reply_in_few_polls` is the expected failure.
