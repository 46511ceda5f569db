# A backlog must not lower the capacity

Figures are wall-clock, from the rig with 799 peers, unless stated. Those for one and two cores are from six CPUs of a shared Zen 5 guest, whose speed
changed by a factor of two within seconds. Its counts are reliable, and its rates compare only within one table. Rates are host 0's deliveries, in thousands a second.

## Problem

One core held 490 with `key-value` at 4 Gb/s, and delivered 278 and 307 at 6 Gb/s. Its median longest pass per interval was 7 to 12 ms, and its ring dropped 370,000 to 430,000 packets.
A packet then cost about 5 µs, with a flat profile. Counters showed what grew with the backlog:

| Work | In the overload |
|---|---|
| Repairs after drops in the ring | Half of the packets took the general path |
| Repeated announcements from the peers | 140,000 to 220,000 a second, about as many as messages |
| Open messages that query rounds visit | 2 to 8 million a second |
| Transmissions of sessions that are not steady | 98 to 99%, against 35% with `lanmark` at a load that holds. Nearly every session had granted bytes that waited for the core |
| One review of the waiting long messages | 7% of the time |

## The ring

A window of bytes cannot bound it. With two segments each, 800 senders have 16,000 small packets in flight, and the ring holds 4,096. One run each, one core, `key-value` at 6 Gb/s; each row adds to the one above:

| Prototype | Rate | Drops, thousands | Median longest pass, ms |
|---|---|---|---|
| None | 307 | 371 | 6.9 |
| Long messages dispatched between packets, reading for 200 µs, own work is no lateness | 337 | 460 | 3.1 |
| Reviews 40 times rarer, no pruning of announcements | 369 | 320 | 1.3 |
| Congestion marks from 1 ms of backlog | 424 | 459 | 1.4 |
| **A marked sender transmits once per queueing delay** | 554 | 0 | 1.3 |
| The same, and marks shrink no window | 644 | 0 | 1.3 |

So the signal for coalescing had to be separate from marks. It is a [frame of one byte](../docs/protocol.md#coalescing) in records that are sent anyway, and needs neither ECN nor state in the overloaded engine.
The sender takes the wait from its own round trip, so the wait at most doubles a delay that exists, and ends with it.

| Option | Result |
|---|---|
| Wait for the acknowledgment, as Nagle's algorithm does | Not built. A reply's acknowledgment is delayed by 8 ms |
| Wait for half of the delay, up to 2 ms | 328 and 193,000 drops, against 651 and 26,000 with the whole delay, up to 4 ms |
| Wait for twice the delay | 1 to 10% more in three runs. Not kept, for its latency after a stall |
| Wait for up to 15 ms | 2 to 4% more. Not kept, because a timeout is armed only at the transmission |
| The overloaded engine also postpones its own output | 14 to 43% fewer packets sent, and no more messages |
| A heap of huge pages | 640 against 710. No gain |
| Marks only while the round trip shows 1,500 or 3,000 packets in the ring | 3 to 7% more |
| Such marks from 1 ms, at 2,048 packets | 762 and 797, with 1,372 drops and none. Not kept, because it could not be tested with stalls at full size, where [early marks](admission.md#marks-must-wait-for-a-lasting-overload) refused sends |
| Eight times the grant limit of a backlog | 21 to 23% fewer messages, and no more bytes |
| Probe timers wait for the backlog's duration | No change |
| Refuse own sends above 1,024 or 2,048 open ones, instead of reading input first | No send was late, and the rate was 429 to 711. Not kept, because it would refuse a closed loop |

## Each change by itself

One core, `key-value` at 6.75 Gb/s. Three runs switched one change off in turn, for 100 ms at a time, so that all variants had the same machine.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| All | 733 | 364 | 823 |
| Without steady sessions while granted bytes wait | 691 | 350 | 780 |
| Without the back-off of queries and repeated announcements | 710 | 329 | 767 |
| Without the dispatch between packets | 701 | 337 | 803 |

The back-off cut the repeated announcements to 1,500 to 5,000 a second. The steps of a late pass, the steps of a review and the limit of 128 peers per grant run bound a pass, and were not timed alone.
The steps of a late pass and the dispatch alone did not prevent the collapse: 276, with 715,000 drops.

**A late pass.** It read for as long as the preceding gap without transmitting, and its own work counted as the next gap. It now reads in steps of 200 µs, and peers' timers wait for the last.
Bounding every pass failed a test, because a rare poll must report all timeouts. So a gap of 50 ms, or a second one in a row, still gets one pass.

## Result

Two cores, 2 s, three alternated rounds. They held 859 in two of three runs of `key-value`, and 981 in one. `lanmark` held at 1,123 in an earlier run, and in none of these three.
The host's threads were suspended for 2 to 26% of the time, and the peers' threads were saturated in most runs.

| | 40dbeae6 | 58211aa8 |
|---|---|---|
| `key-value`, 10.5 Gb/s: rate | 236, 451, 364 | 1,097, 799, 581 |
| Goodput, Gb/s, of 5.6 that hold | 1.2, 2.1, 1.8 | 3.4, 2.1, 2.0 |
| Median longest pass, ms | 19, 27, 33 | 2.0, 2.4, 6.4 |
| `lanmark`, 21 Gb/s: rate | 749, 463, 379 | 993, 862, 723 |
| Goodput, Gb/s, of 11.1 that hold | 4.7, 4.7, 3.4 | 6.2, 5.2, 5.4 |
| Median longest pass, ms | 7.0, 21, 19 | 6.8, 3.4, 6.6 |

On an idle 32-core Zen 3 guest, b2594894, three runs of 4 s each:

| | Highest load tried that held | Overload | Goodput in it, Gb/s | Longest pass, ms |
|---|---|---|---|---|
| `lanmark`, four cores | 1,363 at 17 Gb/s | 1,933, 1,946, 1,840 at 25 Gb/s | 14.8, 18.0, 14.8, against 13.6 | 3.7 to 9.8 |
| `key-value`, six cores | 1,471 at 12 Gb/s | 2,205, 2,206, 2,201 at 18 Gb/s | 14.8, 14.8, 13.0, against 9.6 | 2.1 to 5.6 |
| The same | | 2,205, 2,691, 2,771 at 27 Gb/s | 10.8, 9.7, 10.3 | 2.7 to 5.7 |

The capacity lies between the two loads. With `key-value` it is close to 18 Gb/s, so at 27 the rig keeps its messages and 0.7 of its bytes.

| `scenario overload --case engine`, simulated | 40dbeae6 | With these changes |
|---|---|---|
| 16 Gb/s: goodput; worst p99, ms; drops | 8.64; 142; 56 | 9.12; 157; 0 |
| 24 Gb/s | 8.64; 478; 16,456 | 9.60; 202; 2,792 |

## The first backlog

No single long pass starts it. With `--submit owner`, the first interval's p99 is 0.9 to 1.4 ms at full size. On two cores, one earlier call per pair lowered it from 0.4 to 2.6 ms to 0.4 to 1.0, so the first use of 799 pairs is a part.
The peers' address probes were a wrong guess: calls from the host, which prove no address, helped as much.

With `--submit any` it is 15 to 28 ms. That interval has 6,300 to 8,000 page faults against 1,000 to 1,400, and the host's threads sleep 220 to 330 times against 46 to 210. Which memory they touch first was not isolated.

## What stands in the way

- **Bytes.** Short messages take the core from long ones, whose windows fall to one or two segments behind a queue of milliseconds.
- **The host's own sends are late, not refused,** by up to seconds. Input precedes them, so the open sends do not grow, and nothing distinguishes that from a closed loop.
- **Passes over 1 ms.** In a profile of two cores, three of the nine longest were importing the records of a moved peer, and three had page faults. Thousands of open messages move in one pass. That the passes of 9 ms on four cores are such moves is a guess.
- **A core that reads under about 160,000 packets a second.** A sender waits for at most 5 ms, so 800 peers still overflow its ring. On a machine with a load average of up to 112, one core delivered 116, 771 and 359 with `key-value` at 6.75 Gb/s, against 330, 298 and 508 before these changes.
