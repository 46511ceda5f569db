# Loss recovery

**Problem.** The first detector cut a window by 30% at every loss. At a 10 ms round trip with 1% loss
it moved 23 Mb/s, where BBR moves 800. It assumed that long packets never overtake short ones, which
several transmit queues break, and it could not undo a needless repair. Four corrections had
accumulated on its timeout (a tail timeout, a retained timeout, an engine-wide minimum and doubling
under overload), and a peer that paused for 250 ms lost its flow.

Figures are simulated unless marked, between two hosts, with 24 messages of 4 MiB.

## Random loss

| Option | Verdict |
|---|---|
| Reduce only when the smoothed round trip is raised | Rejected on paper: host jitter and delayed ACKs raise it on every real LAN |
| Reduce only above a loss rate | Rejected on paper: a drop-tail queue fills long before that rate |
| **Either: `SRTT − 2 × RTTVAR` is raised, or over an eighth of the last 128 transmissions' bytes are lost** | Chosen. The first is a standing queue, and the second a policer or a shallow buffer |

| Mb/s, cumulative changes | 1 Gb/s, 10 ms, 1% | 25 Gb/s, 1 ms, 1% | 1 Gb/s LAN, 5% | 25 Gb/s LAN, 5% |
|---|---|---|---|---|
| Before | 23 | 228 | 64 | 661 |
| New detector and response | 266 | 2,765 | 804 | 18,751 |
| All changes below, and the new grant controller | 815 | 9,002 | 667 | 19,129 |

The 667 probably includes a lost handshake packet: calls on that network and seed had a p99 of 237 ms,
and of 0.5 ms without their first 400 ms.

In wall-clock time with the link rate withheld from the endpoints, three runs gave 747 to 790 Mb/s at
10 ms and 1%, and with 5% on a LAN 851 to 869 of 1 Gb/s and 2,222 to 3,798 of 5 Gb/s. BBR gave 635 to 817,
885 to 892, and 2,670 to 3,022.

We expected the loss window to be the whole gap. At 10 ms the next limit was the tag: a grant could
reach only 512 segments past the first hole, so each loss stopped the message for a round trip. Offsets
rise with positions, so a tag can be resolved against the nearest lower arrival instead, with no
change to the header.

| Share of the link in `tframe scenario loss --small` | 1%, 10 ms | 5%, 25 Gb/s |
|---|---|---|
| Grants reach 1,024 segments past the highest arrival | 0.71 | 0.54 |
| A hole below a tagged segment is reported at once | 0.67 | 0.58 |
| The new grant controller | | 0.39 |
| Grants count bytes in a hole as arrived | 0.78 | 0.83 |

The scenario's bound was first a guess of 0.6, then 0.5 while the last row waited, and is now 0.7.

## The probe timeout

A fixed minimum must outlast an incast's queue (0.8 to 10 ms), which is far too long for a lossy LAN.
The allowance now starts there, halves at a real loss and doubles at a needless probe. With 5% loss at
1 Gb/s and 5,000 calls/s, short p99 fell from 16 ms to 0.54 ms, together with the new response. The
999-to-1 incast on a 512 KB buffer still retransmits exactly the dropped bytes, in 1,483 µs against 1,407.

| Old correction | Replacement |
|---|---|
| Tail timeout | The allowance |
| Retained timeout | Karn's back-off |
| Engine-wide minimum | The measured delay of this host's input queue |
| Doubling under overload | A fixed stall timeout of 400 ms, without this process's own pauses |

## What went wrong

- **A probe kept its first send time,** so that a late ACK would lengthen the wait for the other
  segments. Without SACK that wait outgrew the timeout, and a 150 ms outage was repaired at one segment
  per 45 ms. The fault simulator found it in 1 of 15,000 seeds. The wait is now explicit.
- **The reordering window took any measured delay in one step.** A firewall that holds segments above
  a hole returns them as duplicates milliseconds later, which disabled detection.
- **Probing the latest segment first,** as RFC 8985 does, is useless behind such a firewall.

| Undelivered of 100,000 short messages, `tframe scenario head-of-line`, 0.1% loss | Queue of 64, one flow | Queue of 64, two flows | Queue of 3, two flows |
|---|---|---|---|
| Old detector, seeds 1 and 2 | 0; 60,785 | 0; 61,093 | 0; 0 |
| First version | 88,216 | 81,627 | 85,508 |
| Reordering window at most half a timeout | 73,923 | 86,459 | 80,675 |
| Also probe the oldest segment once SACKs are known to be hidden | 84,060 | 79,324 | 26,614 |
| Also no wait after that probe | 7,907 | 36,574 | 1,392 |
| **Also no round-trip samples behind a repair**, seeds 1 and 2 | 4,993; 4,268 | 1,514; 0 | 0; 3,850 |
| Also send all repairs in the short class, in order (not kept) | 91,052; 90,517 | 159; 2,070 | 13,290; 4,884 |

With extra subflows the kept version gave 1,858 to 27,256. These cases remain worse than the old
detector's best seed: the first losses of a flow cost two timeouts each, and the session refuses a
backlog of 10 ms, which it did not do then.

Disabling 24 rules one at a time showed that 6 had no failing unit test. Each now has one.

## Queues that lose nothing

200 senders of short messages at twice a 1 Gb/s link filled 64 ms of switch buffer, and with a 50 ms
timeout goodput was 0. A delay-based window was rejected on paper, because CUBIC or a busy core would
starve it. The limit instead depends on the messages' own timeout, and so acts only where they would
expire. Goodput became 0.945. A fifth or a tenth of the timeout instead of a third added 0.02 at ten
times the link rate, and was not taken.

## DSCP and ECN

Two DSCPs make priority switches reorder a flow on purpose, some firewalls hold only 3 to 64 segments
above a hole, and class 46 is often policed. FIFO switches already meet the latency target, so
`short_dscp` is 0 by default and the socket priority comes from the class.

Linux does not ask for ECN by default, so flows agree on it in their own handshake. Marks on long data
are not echoed, because the receiver's grants already respond to them. No real switch or firewall was tested.
