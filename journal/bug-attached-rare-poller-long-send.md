# A rarely polled attached `Poller` cannot send a long message (open)

- **Found by** a model-run test of the fix in `bug-rare-poller-long-message.md`.
- **Symptom.** Polled every 400 ms, it does not send a reply of 4 MB within 5 s. The failure is explicit.
- **Cause, from reading.** Each flush copies at most 64 entries of the payload to the daemon.
- **Attempts.** None. Continuing the copy during the wait of 50 ms after a late poll is the obvious one.
- **Test.** `rarely_polled_attached_poller_sends_a_long_message` is the expected failure.
