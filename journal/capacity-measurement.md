# Measuring capacity

On 16 machines limited to 100 Mb/s, short p99 was 15 ms with the right `link_gbps` and 320 to 420 ms
without it. Every parameter came from the stated rate, and five corrections for slow hosts had no test.
Figures are simulated (`lanmark`, 8 hosts, 80% load, short p99 in µs) unless marked. Each is one run.

## Three window controllers

All three ran with the same capacity estimate, pacer and budget. They were prototypes and were not committed.

| | Before | **Slack scaled by rate** | Slack scaled by delay | AIMD on a delay target |
| --- | --- | --- | --- | --- |
| 1 Gb/s: right rate, none | 258, 9,437 | 257, 313 | 244, 253 | 264, delivers 0.53 |
| 25 Gb/s: right rate, none | 20.4, 619 | 20.1, 22.1 | 19.7, 20.0 | 20.1, 21.8 |
| 100 Gb/s: right rate, none | 17.3, 311 | 16.1, 18.9 | 16.1, 17.2 | 16.4, 18.0 |
| Four processes that share nothing: 1, 25 Gb/s | 4,096, 47 | 934, 46 | 631, 36 | 598, 34 |
| Slowdown p50 at 1 and 25 Gb/s | 3.4, 3.9 | 3.3, 4.1 | 4.3, 4.7 | 4.1, 5.1 |
| Delivered at 90% load, 150 ms | 0.859 | 0.854 | 0.835 | 0.848 |

The second divides the slack by `1 + (excess delay / 3 bursts)²`. The third follows Swift, with a target of
four bursts. Both trade slowdown on a correct link for latency on a shared one, and neither brings four
processes within 2× at 1 Gb/s. So the first stayed, and processes share the link's state in memory.

Without pacing at the measured rate, an unknown link had 447 at 1 Gb/s and 30.7 at 25 Gb/s.

## What counts as a measurement

| Rule | What went wrong without it |
| --- | --- |
| Every round trip of the sample met a queue | On paper: light load looks like a slow link |
| The lower of two consecutive samples | On paper: a token bucket's burst |
| The same rate repeats | `query` has a queue in 80% of its samples. Estimates fell to 20 Gb/s, and it delivered 0.720 instead of 0.764 |
| No long gap in the traffic | Eight senders to one overloaded receiver had goodput 0.83 instead of 0.98. The likely cause is that each took its share for its capacity |
| The previous sample is at least half as high, and the link was never silent for 20 ms | After a partition, the fault simulator saw a pacer hold short messages for 8 s. A measured rate now has its own backlog and delays only long data |
| A first, coarse decrease to twice the peak | Meant to speed up convergence. It helped only once the next decrease took 5 samples instead of 24: from 352 to 297 at 1 Gb/s stated as 10 |

The uplink is still the weak part: with a measured rate, the NIC's queue has a p99 of 7 to 12 µs at
25 Gb/s, against 4 with the right one. Smaller probes did not change that. At 1 Gb/s the ratio to the right rate moved
between 1.2 and 1.5 with unrelated changes.

The largest error was not in the controller. An engine that got only forwarded packets never read or
updated the link, which looked like a convergence problem and led to two needless rounds of tuning.

## Delay that sending less does not remove

The plan was one signal: arrival timestamps plus the peer's holding time. It covers scheduling and
wake-ups. Two other delays are invisible to it, and both need a drained window to be measured.

**Interrupt moderation** precedes a software timestamp. With 50 µs, 0.51 of the load was delivered in 60 ms.
Tolerating a delay that most round trips and three quarters of the first grants show gives 0.66 to 0.74
in 60 ms, and 0.81 from 200 to 400 ms. The cost: four processes that share no memory mistake each
other's queues for it, and have 200 instead of 49 at 25 Gb/s. A threshold of 12 bursts instead of 8 removes
that. At 11, moderation delivered only 0.76. Hysteresis, sampling only in drains, and a larger majority of
slow round trips changed nothing.

**TCP's queue.** A tolerance that followed each measurement ran away to 99 ms at 100 Mb/s, because
receivers on different hosts raised each other's. It now rises only after 500 ms of starvation.

## Burst size

| Attempt | Result |
| --- | --- |
| Grants of two segments at 1 Gb/s | p99 146 instead of 259, but 0.886 under overload. Only the sender's packets are halved |
| 2 µs bursts on veth (wall-clock) | 4 MiB calls fell from 20.7 to 7.9 Gb/s. The CPU is the limit there. With 50 µs bursts on kernel devices without a rate, and no measured pacing without short traffic: 19.3 against 18.6 |
| Double grants after 200 ms of backlog | 90% load delivers 0.900 instead of 0.885. At 1 Gb/s it raised p99 from 248 to 320 and gained nothing, so slow links don't |
| Overcommitment by the number of waiting peers | Replaced by the rule above, which gave the overload scenario a margin |

## Overload

Messages that shared a saturated link side by side all expired: 4 MiB from 200 senders with a 50 ms
timeout had no goodput. Giving the best message more slack than the whole link has gives 0.955. Doing
so from 87.5% utilization lowered all-to-all overload from 0.91 to 0.86, because a busy sender strands the
budget. It now takes 97% and a sender that keeps up.

## Open

- At 800 hosts the core's queues have twice their former p99 (6 and 5 µs against 3 and 3). The cause is
  unknown. The downlink's slack went from 2 to 1.25 bursts to compensate, which slows `key-value`.
- At 100 Mb/s, 3% of long calls were refused for their 5 s timeout on real machines, where tuned TCP
  failed 0.3%. Serving the shortest message first delays the longest most. Started messages have since been
  exempted from the measured estimate; that was not measured on machines.
- Where a switch marks ECN but does not drop other packets, TCP without ECN starves short messages.
