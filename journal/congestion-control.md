# Congestion control

Goal: short p99 of 25 µs on FIFO switches at 80% load, while long messages keep up. All figures are
simulated unless marked. Two setups were used for tuning, both with `lanmark` and free CPU:

- **Edge:** 12 hosts in racks of two with an uncongested core, 200 ms. Only the host links queue.
- **Core:** 64 hosts with 2:1 oversubscription, 40 or 60 ms. ECMP overloads some uplinks for good.

[capacity-measurement.md](capacity-measurement.md) replaces the stated rate and the corrections for slow hosts below.

A *burst* is 2 µs of the link, and at least 6,000 bytes. Other parameters are multiples of it.

## The three designs (edge)

| Design | Short p50 / p99 / p99.9, µs | Long slowdown p50 / p99 |
| --- | --- | --- |
| Homa's defaults: 400 KB of grants, 64 KB bursts | 26.5 / 446 / 541 | 6.6 / 28 |
| Grants alone: one bandwidth-delay product plus slack | 8.4 / 26.0 / 29.6 | 3.8 / 25 |
| **Grants with a delay window** | 8.3 / 16.3 / 18.8 | 4.0 / 14 |

ECN was not built. The default switch does not mark, and common thresholds (150 KB) are 48 µs of
queue at 25 Gb/s. A sender-side delay window was rejected on paper: credit that the sender cannot
use stays stranded, and the receiver does not learn why. At the receiver, one measurement (grant to
last byte) covers a busy sender, the core and the downlink.

## Parameters (edge, one change at a time)

| Change from slack 1.5 bursts per peer and 2.5 per link | Short p99 | Slowdown p50 | Kept |
| --- | --- | --- | --- |
| None | 16.3 | 4.05 | |
| Slack independent of rate and remaining size | 16.1 | 4.48 | No |
| Slack 2.5 and 4 | 21.0 | 3.66 | No |
| Link slack 4 | 21.1 | 4.35 | No |
| Target delay 2.5 bursts instead of 1 | 19.1 | 3.97 | No |
| A waiting peer gets a burst every 40 burst times instead of 10 | 16.5 | 3.87 | Yes |
| All unused link rate added to the budget instead of half | 16.6 | 4.13 | See below |
| Initial window 0.6 of the link instead of 0.25 | 16.3 | 4.08 | No |
| Aging at 0.2% of the link rate instead of 1% | 16.2 | 3.94 | No: within noise, and a longer worst wait |

Aging replaces a reserved share for the oldest message. Priority is remaining bytes plus arrival
time times a constant, so it never needs re-sorting.

## Tuned to one workload

With half the unused rate, `key-value` (long messages up to 128 KiB) did not keep up: one grant
stranded at a busy sender took the whole slack. On 24 hosts:

| Change | Delivered load of 0.798 | Slowdown p50 | Short p99 | Cost on `lanmark` |
| --- | --- | --- | --- | --- |
| None | 0.781 | 26.4 | 13.9 | |
| Unused rate × 1 | 0.789 | 15.4 | 14.5 | |
| **Unused rate × 2** | 0.793 | 10.5 | 15.9 | p99 up by about 1.2 µs |
| Unused rate × 4 | 0.794 | 9.1 | 19.5 | |
| Link slack 3.5 | 0.792 | 10.7 | 15.5 | p99 up by about 3 µs |
| A burst for waiting peers every 8 burst times | 0.778 | 28.0 | 13.3 | |
| Smaller initial window, no size weight | 0.795 | 9.7 | 13.9 | Slowdown p50 up by about 10% |

Bursty short traffic also slowed long messages, because it delays grants and data alike. On 64
hosts for 40 ms, in which 0.79 is offered and the backlog is still building:

| Change | `fan-out`: delivered, short p99 | `lanmark`: delivered, short p99, slowdown p50 | Core: short p99 |
| --- | --- | --- | --- |
| None | 0.709, 33.8 | 0.755, 18.6, 3.94 | 23.6 |
| **Peer slack 2.5 bursts** | 0.742, 35.3 | 0.770, 19.5, 3.44 | 32.5 |
| Target delay 3 bursts | 0.731, 37.1 | 0.765, 22.1, 3.95 | 27.6 |
| Peer slack 2.5, link slack 3 | 0.742, 35.8 | 0.771, 21.0, 3.52 | 33.0 |

`key-value` and `fan-out` therefore count as tuned to.

## What twelve new traces found

Each trace has 32 hosts and 20 ms, with measured CPU costs. Eight needed no change, and two were
limited by CPU: 4 million tiny messages a second, and all traffic within one pair. Two showed defects.

**Replies of 3 KB from 31 hosts at once.** Messages up to 4 KiB were sent without a grant, so
overlapping queries queued them ahead of short messages.

| Unscheduled limit | 3 KB fan-out: short p99 (floor 6.5) | 4 KiB reads: short p99, busy cores | `lanmark`: short p99 |
| --- | --- | --- | --- |
| 4,096 bytes | 137 | 22.1, 2.04 | 16.8 |
| **One segment** | 21.8 | 15.6, 2.59 | 16.6 |

The cost is a round trip and two packets for messages of 1.5 to 4 KB. Homa's rule, in which a caller
with many calls marks its requests, was not built: it does not cover one-way messages.

**Reads of 64 KiB at 80% load** saturated at 0.71. Two peers with the full size weight took the
whole budget, and both were often busy with other receivers.

| Change | Delivered load of 0.80 | Short p99 | `lanmark`: slowdown p50 / p99 |
| --- | --- | --- | --- |
| None | 0.706 | 16.6 | 4.0 / 18 (80 ms), 3.8 / 17 (50 ms) |
| Unused rate × 4; × 8 | 0.751; 0.784 | 22.4; 36.4 | |
| Link slack 6 | 0.776 | 21.5 | |
| Grants stale after 1.5 round trips | 0.757 | 25.3 | |
| A burst for waiting peers every 4 burst times | 0.704 | 14.1 | |
| Size weight at most 1 | 0.763 | 14.5 | 4.2 / 19 (50 ms) |
| All slack × 2 / waiting peers | 0.784 | 13.4 | 4.3 / 46 (50 ms) |
| Size weight at most 3 / waiting peers | 0.788 | 13.6 | 4.6 / 27 (80 ms) |
| **Size weight at most 6 / waiting peers** | 0.786 | 14.1 | 4.2 / 18 (80 ms) |

The first guess, more overcommitment, bought throughput with latency. Smaller windows for more peers
improved both. With the kept change the second half of the run delivers what is offered (0.805).

## Overload

With a peer slack equal to the link slack, one peer could take the whole budget. Four hosts at 150%
load then delivered under 0.9 of the link. The size weight below is at most `max(m, K / waiting peers)`.

| Peer slack; K, m; rate exponent | Overload, mean of 8 seeds | `lanmark`: p99, slowdown | `fan-out`: delivered | Core: p99 |
| --- | --- | --- | --- | --- |
| 2.5; 6, 0.6; 0.7 (the state above) | 0.892 | 17.0, 4.3 / 18 | 0.744 | 29.1 |
| The same with link slack 4 | 0.925, with p99 up by 36% | | | |
| 2.5 alone and 1.5 otherwise; 10, 0.9; 0.7 | 0.907 | 16.1, 4.5 / 22 | 0.721 | 23.2 |
| The same with exponent 0.5 | 0.906 | 16.3, 4.5 / 19 | 0.742 | 27.6 |
| **1.5; 10, 0.9; 0.5** | 0.920 | 16.1, 4.6 / 17 | 0.743 | 25.6 |

So the larger peer slack had been the wrong fix for `fan-out`: its windows were too small only at low
rates. These values replace those marked as kept in the other sections.

In fallback at 150% load, kernel TCP gave each of seven connections a seventh of the link, and the
busiest pair's short messages alone needed more. Eight hosts at 1 Gb/s:

| Change | Short messages refused | Short p99 | Utilization |
| --- | --- | --- | --- |
| None | 1,808 | 430 ms | 0.92 |
| The streams of a link share one grant window (3 seeds) | 0 to 1,577 | 250 to 398 ms | 0.92 to 0.94 |
| **Also pace their writes like packets** (6 seeds) | 0 | 20 to 23 ms | 0.95 to 0.98 |

## The wrong rate estimate (core)

The first window was "bytes that arrived in the last target round trip, plus slack". It needs no
per-grant state and was fine at the edge. In the core it failed:

| Window | Short p99, µs |
| --- | --- |
| Recent arrivals + constant slack (60 ms) | 159 |
| Slack scaled by the square root of the rate | 148 |
| Slack scaled by the rate | 73 |
| **Delivery rate per grant**, square root, pauses below one segment (40 ms) | 30.0 |
| The same with exponent 0.7 | 22.8 |

Scaling the slack was expected to be enough. It was not, because a window is evaluated just after
a burst arrives, when "recent arrivals" is a whole burst whatever the rate. Each flow kept 7 KB
queued. Bytes outstanding over the grant's latency has no such floor. The 40 ms runs understate the
gap a little, since the first design's queue was still growing (99 µs at 20 ms).

The 40 ms runs also hid a second problem: after 200 ms, p99 was 52 µs. The exponent was the first
suspect, but 0.7 and 0.85 gave 59 to 69 µs. The cause was the ambient delay of the next section. Peers
behind a full uplink accumulate, supplied most of its samples, and so raised their own target.

| Core, measured CPU costs, from 60 to 110 or 130 ms | Short p99, µs |
| --- | --- |
| Unchanged | 54.8 |
| No ambient delay | 36.6 |
| Sample interval × waiting peers | 40.4 |
| The same, and slack at most 2.5 × the rate | 34.3 |

The factor 2.5 lowered `fan-out` from 0.783 to 0.775 delivered, so 3 was kept.

## Delay that is not congestion (wall-clock)

A delay window shrinks under any delay. With rings at 10 Gb/s on a busy machine, utilization was
0.36 with empty switch queues.

| Attempt | Result |
| --- | --- |
| Add 4 or 8 times the driver's timer lateness to the target | 0.42 and 0.31: it cannot see the other host or the emulator. Kept only for the NIC backlog |
| The sender reports a standing queue in a new frame | Built and removed. Its threshold had to be 32 bursts, and the collapse starts at 6 |
| Median first-byte latency over all peers | Rejected on paper: links are busy two thirds of the time, so the median includes this transport's own queues and runs away |
| **Lower quartile, less 4 bursts, decaying while the link is full** | No effect in either simulated setup (p99 16.3 and 22.7 with and without) |

Windows 20 times larger reached only 0.48 in that run, so most of its shortfall was CPU.

With 15 processes on 2 cores, a 4 MiB message moved at 10 to 40 segments a second: each scheduling
delay shrank the window below a segment, and the pause multiplied the delay by 16. The slack now
shrinks only at latencies under 500 µs, and a high, varying round trip adds its variation to the
target. The test that found this went from 3 passes in 20 to 2 in 5 at that contention.

The rest was the sender's pacer, which sent one or two bursts per time slice. Letting its allowance
for lateness grow while most calls are late gave 5 passes in 6. Also sleeping instead of yielding
after a long yield gave 11 in 12, no established gain, and was not kept.

A preempted poll once lowered a 10 µs path's minimum round trip to 0.4 µs for good. The minimum now
needs two consecutive polls.

Grants of a silent peer stop counting after four round trips, so that a crash does not block the
link. In a wall-clock incast this ran away (4.4 MB of queue): bytes waiting in the queue looked
silent, and more peers were granted. They now keep counting while the link is saturated.

## A false loss

Acknowledging the head of a burst counted as proof that its tail was overtaken, which retransmitted
0.56% of all bytes on a lossless network. Ordering by (transmission, position) made that 0.
