# Short timeouts failed at a periodically polled `Poller` (partly open)

- **Found by** a model-run test of [the fix for clock drift](clock-drift-refuses-sparse-sends.md), as its regression.
- **Symptom.** A `Poller` was polled every 16 ms. Of sends every 0.3 s with a timeout of 25 ms, 19 to 31% failed.
- **Cause.** The wait for the next poll looked like drift, so a message that had used half of its timeout was held for an echo, which was read after its deadline.
- **Fix.** The uncertainty holds only a message that has expired by the estimate, and so would have been refused.
- **Test.** `message_that_is_read_after_half_of_its_timeout_needs_no_round_trip`.

## Second cause: the send gap

Over 10% of the sends still failed in 4 of 29 runs on a busy machine, and in 2 of 25 at aa69945.

**Cause.** One late poll timed a message out, which started the [send gap](link-overload-misses-targets.md). That takes a round trip above a quarter of the timeout for a queue, and no gap shortens a polling interval, so it grew without end. In virtual time, one missed poll failed 4 of the next 299 sends at intervals of 307 ms, 68 at 101 ms and 288 at 5 ms.

| Attempt | Periodic poller | Goodput of 90 senders on 5 Mb/s, six seeds |
| --- | --- | --- |
| Before | Fails | 0.743 to 0.755 |
| End the gap 16 packets after the last timeout | Fails at two of five intervals | 0.59 to 0.68 |
| The same after 32 | Fails at three | 0.71 to 0.75 |
| As below, but a record with a new message is never too late to send | Passes | 0.66 to 0.71 |
| **End the gap after two packets, unless one of them times out too** | Passes | 0.749 to 0.755 |

**Fix.** The last row. A timeout counts only if its message was sent promptly and is unacknowledged, because the gap itself causes the others. Those two packets are sent however long they have waited.

**Open.** A second timeout within those two packets still starts a gap that lasts. It also keeps a record of small messages until that is full, because the record's times span all of them. Telling a polling interval from a queue would need the receiver to report how long each packet has waited in its host.

**Tests.** `one_timeout_at_a_periodic_poller_fails_no_later_send`. `two_timeouts_at_a_periodic_poller_fail_no_later_send` is the expected failure.
