# Long messages on a busy core, and relative saturation

Figures are wall-clock, from the rig with 799 peers at 0.80 of 25 Gb/s on 32-vCPU Zen 3 guests, in runs of 2.4 or 3 s. Latencies are in µs.

## Problem

Six cores held no run, and on eight the short p99 was three times the idle p99. A build that printed each engine's balancer state showed two causes.

| Three runs each, ranges over the engines | Eight cores (two runs) | Six cores |
|---|---|---|
| Milliseconds in which batches had 16 packets or more | 6 to 23% | 14 to 59%; one or two engines 99 to 100% |
| Longest such episode, ms | 14 to 72 | The whole run |
| Mean pressure, whose limit was 0.5 | 0.13 to 0.40 | 0.26 to 0.50 |
| Work of the engine that stayed behind, over that of the others | | 0.6 to 0.8 |

1. **Long messages saturate any engine, however much time it has to spare.** They arrive at nearly half the link's rate, all on their peer's engine. Grants yielded only once
   batches were full, when a pass takes 100 µs. So every engine spent a tenth of its time or more in that state, which set the p99.
2. **The pressure was absolute.** Those episodes kept it near its limit on all engines. One that never caught up then counted as 1.1 times as loaded for its work, did 0.7 times
   the work, and kept its peers. Engines with equal saturation also differed by 1.5 in their work, so the cores are not equally fast.

## Options for the balancer

| Option | Result |
|---|---|
| Give away an eighth of the load every 10 ms while saturated | Eight cores: p99 158 and 123 for 165 and 214. Seven with a stall of 50 ms held, and did not without it. Six had 350 to 630 moves a second, and forwarded 3 to 4% |
| Measure each core's time per unit of work during its backlogs | Not built. An engine that keeps up gives no sample, so the case that matters has no comparison |
| Balance by busy time | Not built. Batches shrink until every engine is over 90% busy |
| **Pressure follows the engine's saturation less the share of saturated engines,** 0.3% a millisecond, from 0.5 to 3 times | Kept. It does nothing when all are saturated. Alone, six cores held at 116 with 31 moves a second |
| The same at 1% a millisecond | 150, with 212 moves a second |

## Options for the grants

One quiet run each, with the relative pressure unless stated. The idle p99 was 30 to 43. Two further rounds were disturbed by the hypervisor; in their one quiet run, the last row had 79.

| Granted bytes while the mean host delay exceeds a threshold | Eight cores: p50; p99 | Moves/s | Slowdown p99 | Six cores: p99; moves/s |
|---|---|---|---|---|
| No limit, absolute pressure | 23; 99 | 20 | 28 | |
| No limit | 22; 103 | 44 | 36 | 116; 31 |
| 24 KiB from 8 µs | 23; 94 | 4 | 43 | 101; 4 |
| **24 KiB from 4 µs** | 20; 80 | 1 | 38 | |
| 13 KiB from 8 µs | 22; 90 | 6 | 113 | |
| 24 KiB from 8 µs, and batches of 8 count as a backlog | 20; 80 | 15 | 33 | |

These rows also sent at most 12 KiB of long data in such a pass. That was not kept, because the pacer already allows only a few bursts, and a program with slow passes would lose its throughput.

A fixed limit would refuse long messages on a host with few engines although it has the CPU time. So the limit grows while long messages wait, and only spreads their bursts.

**Wrong guess.** A threshold of 4 µs on any path cost `scenario loss --case 1-percent-at-10-ms` a fifth of its goodput, at a core that was nearly idle. It is now a sixth of the round trip.
Twelve simulated hosts are unchanged: short p99 24.2 for 24.3, and slowdown p99 18.9 for 18.0.

## With the cheaper short path

Three alternated runs each, after the [steady state](steady-state.md).

| | Short p99, µs |
|---|---|
| Eight cores, the limit as kept | 95, 81, 95 |
| Practically no limit: from a whole round trip, growing in 1 ms | 111, 104, 90 |
| From a twelfth of a round trip, growing in 200 ms | 108, 89, 78 |
| Five cores, as kept; one held | 104,333; 289; 226 |
| Five cores, with batches of 8 as a backlog and twice the gain; two held | 55,575; 225; 193 |

The last was not adopted, because it moved over 100 peers a second in the runs that held.

## Shorter bursts

A busy core's delay lengthens its bursts and grants from 2 µs of the link to at most 8. That lengthens its passes, and so the delay. **Wrong guess:** that this feedback sets the p99 with TLS and on six cores.

The [rig's simulation](../docs/simulator.md#cpu-costs) supported it. One run each of 350 to 600 ms, as short p99 in µs; slowdown p99:

| Bursts and grants | TLS, costs times 2.3 | Six cores | Eight cores |
|---|---|---|---|
| As kept | 152; 102 | 82; 27 | 48; 16 |
| Always 2 µs | 82; 428 | 49; 50 | 39; 21 |
| 2 µs, and 2 more for each 50 ms of a backlog of long messages | 87; 206 | | |
| Rising by at most 2 µs in 200 ms, and falling with the delay at once | 99; 178 | 53; 62 | |
| A twelfth of the delay instead of half | 108; 287 | | |
| As kept, with 6 KB sent and about 18 KB granted during a device's backlog | 132; 71 | | |
| No long messages at all | 30 | | |

The rig did not. Three alternated rounds of 3 s, with an idle p99 of 37 to 75:

| | Held | Short p99 | Slowdown p99 |
|---|---|---|---|
| TLS, as kept | 2 | 147, 190, 293 | 105, 354, 1,769 |
| TLS, the third row above | 1 | Infinite, 136, 112,198 | Infinite, 322, 9,175 |
| TLS, the third and the sixth | 1 | 541, 187, 205 | Infinite, 1,270, 569 |
| TLS, the sixth | 1 | 220, 184, 208 | Infinite, 324, 3,752 |
| Six cores, as kept | 2 | 157, 106, 5,833 | 83, 56, 1,409 |
| Six cores, the third | 2 | 148, 130, 138 | 4,555, 477, 408 |
| Eight cores, as kept | 3 | 87, 83, 88 | 38, 37, 39 |
| Eight cores, the third | 3 | 84, 83, 77 | 75, 91, 78 |

Small grants add 2 to 4% to the packets, and the simulator does not charge the grant scheduler's work. A host without idle time then falls behind with its long messages. With idle time, the p99 gains 4 µs for twice the slowdown. None was kept.
