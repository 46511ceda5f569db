# A rarely polled attached `Poller` could not send a long message

- **Found by** a model-run test of the fix in `rare-poller-long-message.md`.
- **Symptom.** Polled every 400 ms, it did not send a reply of 4 MB within 5 s. The failure was explicit.
- **Cause.** Each flush copies at most 64 entries of the payload to the daemon. The client also opens the engine's connections, so each dial timed out before the next poll.
- **Fix.** The wait of at most 50 ms after a late poll also covers unsent commands and payloads, and the repetition of a dial.
- **Cost.** That wait is more frequent: it lasts the whole 50 ms at each late poll while the engine dials.
- **Test.** `rarely_polled_attached_poller_sends_a_long_message`. As an expected failure it could never have passed: its receiver dequeued only after the sender's last poll, when no lease could be renewed. It now dequeues on a thread, and fails without the fix.
