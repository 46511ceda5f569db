# An attached poller never got a long message

- **Found by** a model-run test of the daemon.
- **Symptom.** An attached `Poller` that was polled every 20 ms never got a 4 MiB message, which failed at its timeout of 10 s.
- **Cause.** The daemon states a message's lease before it copies the payload, which took 43 polls. The dequeue found the lease ended and copied the payload back for a renewal, and the daemon began again.
- **Fix.** The application keeps a long payload and sends `Renew`. The daemon answers with the lease that `check_lease` gives now, after an echo if it needs one, and the dequeue checks that one. Only if the sender does not answer within a lease, or the message has expired, does the payload go back to be held or refused.
- **Rejected, by reasoning.** Copying more per poll: a larger message or a busier CPU still outlasts the lease. A `Requeue` without the payload, which needs no new record: the application would never learn that the engine has dropped the message.
- **Cost.** The daemon's interface has version 3. A dead sender's long messages can occupy the window for 300 ms more.
- **Tests.** `periodic_poller_gets_long_messages_and_replies` in `crates/tframe-daemon/tests/back_ends.rs`. `long_message_waits_for_the_lease_of_a_paused_sender` checks that a renewal needs the sender.
