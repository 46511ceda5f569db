# Long calls at ten times a link's capacity lost goodput

**Found by** a model-run load test on real processes. 100 senders of 1 MiB calls with 50 ms timeouts completed 68 to 102 of the 114 calls a second that a 1 Gb/s token bucket carries.

**Cause.** The link was full, but 30% of its bytes belonged to messages that were refused part-way. A trace of the receiver showed two reasons why too many had started:

- A first grant improves a message's priority, and so can move its peer ahead of those that the scheduler's pass has visited. The pass then left out its bytes, and started up to five messages against the same commitment.
- A message started if it could finish behind the others, which assumes that it does not delay them. Hosts that answer grants slowly share the link almost equally, so each start made the oldest message late.

**Fix.** The pass counts a peer that has moved ahead, and committed bytes count three times against a new message.

| Wall-clock, three runs each | Calls a second |
| --- | --- |
| Before | 68 to 82 |
| The pass counts every peer | 80 to 90 |
| Also a silent peer's bytes count for 10 ms longer (not kept) | 83 to 92 |
| Committed bytes count twice | 106 to 114 |
| **Three times** (five runs) | 112 to 115 |

**Cost.** A message with little time waits longer for others to finish before it starts. In 17 simulated overloads with 100 or 200 senders of long messages, the factor lowered no goodput.

A receiver whose CPU cannot fill the link needed [a further fix](cpu-bound-receiver-loses-long-goodput.md).

**Test.** `long_messages_of_slow_hosts_fill_an_overloaded_link`, in virtual time. Its goodput is 0.78 at aa69945, 0.89 with the first change and 0.975 with both, against a bound of 0.9.
