# An overloaded link misses the targets for goodput, refusals and recovery (partly open)

**Found by** `tframe scenario deadlines`. With 180 senders at twice 10 Mb/s and 50 ms timeouts, goodput was 0.68 of the link, and 81% of the failures were refusals, against targets of 0.9 and 95%. 97bfe6a had
scaled the first target by the share of the link that payload can have, 0.82 for 600 bytes, and the unit test ignored the second.

**Cause.** The send gap changed by a share of itself, which is too high a gain for a loop whose delay is that gap. A message that expired while it waited for the gap was also reported as `timeout`.

**Fix.** The pause now follows the round trip, and changes by 0.3 of the queue's distance from its target. With 0.5, four seeds had a goodput of 0.71 to 0.75; with 0.3, they have 0.75 to 0.76, and one of four more has 0.736. The gain was lowered because the goodput test fell to 0.734, against its bound of 0.738, after changes to keepalives and acknowledgments. A model-run test on real processes (40 senders, 5 Mb/s) found no gain from all these changes together: 0.67 to 0.76, against 0.72 to 0.76 before. A message that expires during it fails as `backpressure`.

| 180 senders, simulated, seeds 1 and 2 | Goodput | Refused share | p99 a second later |
| --- | --- | --- | --- |
| Before (seed 1) | 0.68 | 0.81 | 2.1 ms |
| The gap lasts while any queue exceeds a sixteenth of the target (seed 1) | 0.74 | 0.87 | Messages still fail |
| **A quarter** | 0.74, 0.74 | 0.86 | 2.1 ms |
| Half | 0.71, 0.70 | 0.85 | 2.1 ms |

Neither a lower target for the queue nor round-trip samples from needless probes raised the refused share above 0.87.

**Open.** Goodput cannot reach 0.9 with this wire format. Many of the other failures are probably first messages whose handshake takes longer than their timeout. Before this change, the full scenario also missed a
target in at least 19 other cases, nearly all with 200 senders or 5 s timeouts, and mostly the recovery within a second. See also [slow-link-incast-collapses.md](slow-link-incast-collapses.md).

Probes 130 or 250 ms apart after a message has expired gave a goodput of 0.76 and a refused share of 0.86 to 0.87 (three seeds), and were not kept.

[Long calls](link-overload-long.md) had a separate cause. The goodput of 0 to 0.2 that `docs/performance.md` gives for 200 senders of short calls was not measured again.

**Test.** `senders_that_outnumber_the_packets_of_a_timeout_keep_their_goodput` now requires the scenario's 0.738 instead of 0.656.
`senders_that_outnumber_the_packets_of_a_timeout_meet_the_targets_of_other_overloads` has the earlier targets, and is the expected failure.
