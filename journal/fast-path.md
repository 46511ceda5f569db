# The engine's work per message

## Problem

At 3d62bdc a call on DPDK took 4,990 instructions, and one core made 1.0 to 1.9 million calls a second.
The aim was 2,500 instructions and twice the rate. **It was missed.**

| | Before | Now | Aim |
| --- | --- | --- | --- |
| Instructions per call, caller | 5,100 | 4,000 | 2,500 |
| Replier | 5,575 | 4,290 | 2,500 |
| Per received long segment | 3,330 | 2,370 | 1,500 |
| Per empty pass | 2,150 | 1,040 | 1,075 |
| Million calls a second, three alternated runs | 1.30, 1.36, 1.29 | 1.76, 1.48, 1.49 | Twice |

These counts are by the method below. The first figure, 4,990, came from the prototype's counter.
3d62bdc cannot reply in `rate`, so the earlier counts of the replier and the segment are of the split
engine, with record generations and no optimization.

A prototype caller on the same wire format, without retransmission, pacing, budgets or statistics, gave
the lower bound. Times are ns per call, from an idle core near the NIC's threads to a core with a busy
SMT sibling far from them.

| Cumulative step | Instructions | ns |
| --- | --- | --- |
| Driver, and writing and comparing the payload | 980 | 168–320 |
| Peer lookup, headers and frames | 1,310 | 169–340 |
| XXH3 both ways | 1,800 | 208–395 |
| Retained copy, acknowledgment, deduplication, receipt, lease, timer | 2,210 | 242–463 |
| Tuned prefetching and a fused copy | 2,080 | 231–398 |
| The engine at 3d62bdc | 4,990 | 519–976 |

These lost in the prototype, in ns: no prefetching +578, CRC32C +98 (+20 with VPCLMULQDQ), retention by
mbuf reference count +97, 21 cache lines per peer +52, sending after each packet +12, sealing in a
separate stage +11, an append-only log +2.

## Counting instructions

These virtual machines have no hardware counters, and callgrind has no AVX-512 and lets every timer
expire. `benchmarks/count_instructions.py` single-steps the host of an unmodified `tframe rate` and
overwrites the results of its clock reads. Three samples were wrong before they were right: a preempted
host read its whole ring without sending (2,652), the main thread requested a status snapshot (6,613),
and the route resolver published 800 updates (9,570). So the other threads are stopped, and a sample
without transmissions is repeated. Message lengths are random, so counts vary by about 1%. The count
per segment depends on the batch lengths of its small sample, and may be off by a fifth.

## Changes

Instructions per call, caller side, from the profile of the affected functions.

| Change | Gain |
| --- | --- |
| XXH3 in unrolled runs of 8, 4, 2 and 1 stripes | 175 |
| A tournament tree of lower bounds for timers. The heap sifted each postponed timer once per millisecond | 180 |
| DPDK: a route key from two loads, a send compiled for constant lengths, one capacity test per packet | 105 |
| DPDK: the common frame is recognized before classification; includes the cost of the mbuf prefetches | 45 |
| Header prediction, one flow lookup instead of two, a simpler pipeline, spans in a contiguous queue | 300 |
| One function per short frame type, cold branches out of line, receipts without `SmallVec` | 125, net of the deadlines that replies gained at the same time |
| A header template per flow, with the outbox's sending inlined | 145 |

Record generations, replies' deadlines, refusal by delay and port resets were added in the same period,
and took part of the gain back. An empty pass of `rate`'s loop now
skips transmission, timers and a clock read. Skipping transmission first left a forwarding engine's
received bytes unmetered, which raised a simulated p99 from 255 to 355 µs.

Header prediction replaces only parsing, dispatch and the window checks. Acknowledgments, records and
frames go through the same functions on both paths, so an AEAD replaces `record::seal` and
`record::verify` and nothing else. With four hosts and four cores each, 99.99% of the records took the
fast path at 15 Gb/s, and 99.6 to 99.9% at 25 Gb/s.

## Time

One binary's rate varies by 1.7 times between runs. So these variants alternated inside one process, in
shuffled 4 ms slices; each figure is the median of about 200 paired ratios, in two runs at 453 and 590 ns
per call.

| Variant | Time ratio |
| --- | --- |
| None (control) | 1.001, 0.999 |
| No prefetch of the mbufs that the driver receives next | 1.027, 1.045 |
| No prefetch of the mbufs that it frees next | 1.023, 1.024 |
| No prefetch of the next transmit buffer | 1.019, 1.012 |
| Payloads prefetched five packets ahead instead of two | 1.009, 1.009 |
| Payloads prefetched line by line instead of four lines at a time | 1.007, 1.005 |
| No prefetch of the subflow (`rate` visits them in order) | 0.998, 0.999 |
| No prefetch of the next record buffer, which is now the case | 0.997, 0.997 |
| The next subflow prefetched at transmission | 1.000, 1.002 |
| No clock read for the lease, which is incorrect | 0.994, 0.991 |

The vectorized path of DPDK's virtio driver saves 190 instructions. Five pairs of runs showed no
difference in rate, and it would change the test bed and not the product, so it is off.

## Wrong guesses

- That the cost was inlining and spills. The disassembly shows about sixty rules of 10 to 50
  instructions each: budgets, round-trip and link estimates, latency statistics, the balancer's
  accounts, eleven deadlines, variable-length integers and bounds checks. The prototype has few of them.
- That cache misses on peer state remained. No prefetch of it changes the time by 1% on a core with
  1 MiB of L2, and the sampled profile has no instruction above 2%.
- That specializing the general header writer by constant folding would do. It took 197 instructions
  either way.
- That holes in the deduplication sets are rare. Any long message in progress makes one, so extending
  the last range must be inline too.

## What is left

About 1,300 instructions are the driver, copies, checksums, the clock and the application. Not built:
one descriptor per record in place of the outbox entry, unsent entry, span and record header (about 390
now, estimated 130), sealing at submission (5% in the prototype; it ends the sharing of records and the
cancelling of unsent messages), and estimators that sample instead of seeing every packet (about 100).
Grants took 750 instructions of a segment in a sample of 2,980, because each run of the scheduler recomputes every
waiting peer's allowance.

Four cores do not carry `lanmark` at 25 Gb/s: utilization was 0.48 to 0.59 in four 2 s runs, 0.68 at
20 Gb/s and 0.73 at 17.5. At 15 Gb/s it was 0.79 to 0.80, with a p50 of 64 to 83 µs and a p99 of 287 to
401, and one run of three refused messages. The emulator's median lateness was 2 to 10 µs. In the
overloaded hosts, copies took 18% of the time, checksums 6%, and no other function more than 3.5%.

## A second attempt

The aim was 2,800 instructions per call. **It was missed:** the caller's rows below add up to about 4,300, as at f4fef28. They are from two samples,
without the lease echoes that fell into them.

| Part of a call | Instructions |
| --- | --- |
| DPDK's libraries, copies and comparison, XXH3, the lease's clock | 1,030 |
| The device wrapper and the route | 430 |
| The application | 190 |
| Submission | 420 |
| Transmission: the record, its span, a receipt, the deadline | 780 |
| The receive pipeline and its prefetches | 270 |
| Header, acknowledgment and estimators | 600 |
| The reply's frame, its call and its receipt | 580 |

Flat state and one descriptor per record were not built. The first three rows alone are 1,650, so the protocol would have to fall from 2,650 to 1,150, and no
rule of it is above 120. On the rig a packet takes 1.4 µs to receive, which is several times its instructions: cache misses bind there. So the work went to
[fewer packets](receipts-of-prompt-replies.md) and to [an engine that is behind](saturated-engine.md).

| Change | Gain |
| --- | --- |
| One comparison admits a short send while the limits are far | 145 to about 40 instructions |
| The highest run of a number set is kept apart | Checking, accepting and confirming a number take 71 instructions instead of 112, and a session is 128 bytes smaller |
| IPv4 lookups hash the whole key | The rig's racks shared the low bits, and missed lookups took 0.8 to 3.4% of a core. A hit costs about 7 instructions more, three times a call |
| The last packets of a batch get all prefetch stages | Not measured alone |
| A freed record's buffer is prefetched | Not measured alone. The first write to it took 2% of a saturated core |

Sampling the link's round trips would save 35. It was rejected by reading: most acknowledgments are delayed, so a sparse minimum would show a standing queue.
