# A periodically polled attached `Poller` copied long messages slowly

- **Found by** a model-run test of [the fix for rarer polls](attached-rare-poller-long-send.md).
- **Symptom.** Polled every 40 ms, it answered eight calls with 4 MB each, and two or three timed out, in 5 of 5 runs. Polled every 60 ms, it took 0.36 s for all.
- **Cause.** Each `poll` or `flush` copied 96 KiB to the daemon, and the wait that continues the copy starts only after 50 ms without a poll. Each `poll` also copied only 96 KiB from the daemon.
- **Fix.** In each direction, a poll copies one further batch per 0.5 ms since the previous poll, up to 100. It stops at a full or empty queue, because `poll` must not block.
- **Cost.** A late poll takes longer while long messages are in transit; this was not measured. If the daemon does not run during a poll, that poll copies only the queue's 1 MiB.
- **Tests.** `periodic_attached_poller_sends_a_long_reply_in_few_polls` and `periodic_attached_poller_gets_a_long_message_in_few_polls`.
