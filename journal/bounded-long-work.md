# Bounding the work for long messages

## The problem

A backlog of long messages lowered an engine's capacity. Each arrival made the grant scheduler ask every waiting peer for its window, until the
link's budget ran out. A receiver that its CPU limits has budget left, so it asked all of them. Each burst compared up to 48 senders. On one core
with long messages offering 0.66 of 25 Gb/s, a prototype rig had a goodput of 0.08 to 0.12 (wall-clock, five runs).

## Options

| Option | Evidence | Kept |
| --- | --- | --- |
| Grant to at most four peers per engine | Prototype: goodput 0.33 instead of 0.12. Simulated `lanmark` is unchanged. But four slow senders with short messages would hold every grant of the engine | No |
| Ask a peer that could take no grant again at its next arrival, or after 2 µs for each better peer | The same simulated figures. The work grows with the logarithm of the backlog, and no peer blocks another. `issue_grant` took 2.4% of an overloaded core with 799 peers | Yes |
| Two heaps of senders, by priority and by last service | Simulated p99 28.4 against 28.3 µs. The timer tree is already an indexed heap. It also replaces the rotation beyond 48 senders, which ignored priorities | Yes |
| No grant and no long data while the device has more input, for up to 2 ms | Prototype, six cores: p99 98 instead of 118 µs, with overlapping ranges. A rarely polled engine always has a full batch, and one pass in 2 ms nearly starves long messages | No |
| The same in seven of eight passes whose last batch was full, and only beside short messages | No timer. A late pass that empties the device defers nothing. Simulated `lanmark` never has such a pass | Yes |
| At most 24 KiB of long data per pass | Prototype: long goodput fell from 0.48 to 0.31 | No |
| A backlog stays in the device: no catch-up reading | Prototype: p99 98 against 89 µs. Worse below | No |
| Bursts of 4 µs | Simulated: p99 35.1 instead of 28.4 µs, slowdown p99 27 instead of 43, 3% less CPU. Worse below | No |
| The link's meters in steps of 16 KB | Simulated p99 28.8 instead of 28.4 µs. No gain below | No |

## On the rig

`tframe bench --peers 799 --attach vhost --cores 8 --link-gbps 25 --load 0.8 --duration-ms 3000` on 32 AMD vCPUs, wall-clock, three alternated
runs, with stable peer ownership. The idle p99 varied from 44 to 416 µs. The load generator then still had a defect that deepened an overload of one core.

| Variant | Utilization | Short p99, µs | Refused |
| --- | --- | --- | --- |
| Heaps only | 0.783, 0.769, 0.771 | 322; 6,291; 6,947 | 109; 4,828; 73,702 |
| With the bounded scan and short work first | 0.693, 0.718, 0.777 | Infinite, infinite, 5,374 | 444,664; 385,925; 29,180 |
| With those, the [backlog rule, the kept slack and arbitration](steady-state-latency.md#one-rule-for-throughput) | 0.797, 0.799, 0.805 | 412, 180, 213 | 0; 0; 7,045 |
| The same with bursts of 4 µs | 0.777, 0.738, 0.697 | Infinite | 145,307 to 580,373 |
| The same without catch-up reading | 0.723, 0.732, 0.731 | Infinite | 193,649 to 413,001 |
| The same with meter steps of 16 KB | 0.798, 0.801, 0.756 | 418; 210; 1,942 | 0; 0; 153 |

So the bounds alone gained nothing here, and may have lost; the gain came from larger grants. Six cores collapsed in all 27 runs of nine variants, the limit of four
peers among them. The median stayed near 100 µs, so single cores had failed.

On one core, with `--workload storage --link-gbps 9` (twice its capacity; one run each on a shared machine), utilization was 0.20 with heaps only, 0.37 with the
bounded scan and short work first, and 0.20 with the limit of four peers. The profile of that overload is flat. A pass submitted 64 messages and read 32 packets, so the
receive ring overflowed. Reading up to eight full batches per pass lowered the drops from 75,000–87,000 to 27,000–28,000 in two runs.

## A stalled core

`tframe scenario failure --case stall` stops one engine for 20 ms. With 15 peers and with 199, nothing is refused or fails and no session falls back, with or without
these changes. So no cause was found in congestion control, retransmission or admission. On the rig, `--stall-ms 20` refused 0, 993 and 716,851 sends in the three runs
above, in which runs without a stall failed too.
