# Paced grants, and a busy core's delay

**Problem.** On [the rig](rig.md) at 80% load, packets waited for the uplink for 50 µs and for the downlink for 80 µs at the p99. The simulator
showed 5 and 8. Figures are wall-clock unless marked, from 2.5 s runs on eight AMD Zen 3 cores, three alternated runs each, in µs. The idle p99 was 37 to 87, once 227 and once 365.

## Which rule causes which queue

One rule changed at a time, at 2061f5c. Delivered is the utilization over the offered load.

| Change | Uplink p99 | Downlink p99 | Short p99 | Delivered, % |
|---|---|---|---|---|
| None | 60, 54, 48 | 109, 83, 73 | 815, 182, 144 | 99-100 |
| The pacer covers at most 1 µs of host delay | **24, 21, 22** | 83, 69, 77 | 217, 154, 164 | 100 |
| Bursts ignore the host delay | 52, 49, 50 | 99, 82, 137 | 326, 193, 17,695 | 98-100 |
| Windows ignore the host delay | 53, 46, 48 | 82, 66, 71 | 211, 170, 166 | 100 |
| Unused capacity is granted once, not twice | 60, 50, 52 | 91, 85, 87 | 199, 234, 195 | 100 |
| The link is never "behind" | 52, 48, 50 | **31, 27, 29** | 171, 136, 153 | **95-97** |

The uplink's queue was the pacer's allowance for a late engine. The downlink's came from the mode for a large backlog, which granted unused capacity six times and doubled the
bursts. The link needed that mode to keep up, so it was on for far more than 1% of the time. After any gap in the arrivals the whole link looks unused, and six times a round trip's
bytes are granted at once. A window limits how much is outstanding, but not how fast it is granted.

## Pacing the grants

Grants now also follow a token bucket that all engines share. Its rate is the capacity less the other traffic, and its depth is three bursts. The large factor is then harmless, so it
always applies, and the mode is gone with its backlog accounting. These rows have the pacer's change and no mode.

| Variant | Uplink p99 | Downlink p99 | Short p99 | Slowdown p99 | Delivered, % |
|---|---|---|---|---|---|
| For comparison, 2061f5c | 54, 54, 51 | 122, 86, 84 | Collapsed, 216, 212 | 257, 180 | 94, 100, 100 |
| No pace; an engine yields one burst to a better message, not everything | 74, 21, 164 | 129, 34, 147 | 2,163, 155, 20,840 | Over 4,800 | 94-97 |
| Paced, factor six | 26, 22, 22 | 39, 32, 29 | 348, 967, 153 | 549, infinite, 307 | 98-100 |
| Both, with a depth of four and more slack | 27, 23, 19 | 44, 41, 36 | 291, 180, 156 | 301, 148, 201 | 99-100 |
| The same with twice the slack per peer | 20, 21, 25 | 47, 46, 56 | 172, 207, 261 | 100, 130, 159 | 100 |
| Both, with fixed bursts of 4 µs | 15, 15, 14 | 21, 20, 23 | 168, 123, 130 | 449, 117, 105 | 99-100 |

Simulated on 12 hosts in two racks, as utilization; short p99; slowdown p99, one run each:

| | 80% load, 100 to 200 ms | 90% load, 150 to 300 ms (0.911 offered) |
|---|---|---|
| 2061f5c | 0.776; 29.2; 33 | 0.856; 36.1; 139 |
| Yielding one burst, alone | 0.778; 29.2; 31 | 0.853; 36.1; 136 |
| The pace with factor six, alone | 0.783; 28.5; 28 | 0.864; 30.3; 158 |
| All changes, on a base that also steers flows | 0.777; 25.5; 18 | 0.875; 27.6; 103 |

## The queue at the core

Once the wait in a device counted as host delay (11292f8), windows covered it, and long data queued in the receive ring ahead of short messages. On that base:

| Variant | Short p50 | Short p99 | Uplink; downlink p99 | Slowdown p99 |
|---|---|---|---|---|
| The base, six runs | 30-46 | 371-1,073; one refused sends | 54-105; 83-177 | 64-250 |
| Paced grants and the pacer's change | 25-29 | 639, 181, 565 | 13-25; 22-36 | 71-162 |
| And a peer's window covers at most 24 KB of host delay | 25-28 | 391, 132, 281 | 12-16; 19-29 | 48-88 |
| And it covers none | 25-27 | 187, collapsed, 201 | 12-17; 17-24 | 75, 65 |
| The same with factor three | 28-63 | Collapsed twice, 154 | | 127 |
| None, with bursts of up to 8 µs instead of 4 | 26 | 251, 256, 145 | 14-18; 22-25 | **40-49** |

Small windows mean small grants, which cost a busy core more per byte, and that is the likely cause of the collapses. So the last variant is the default, with two limits that it did not have.
A peer's reported holding time stays covered, because a slow sender is no queue at this core. A delay beyond 100 µs is covered again, so that an engine that is polled rarely keeps its throughput.

The rule depends on the device, which is a stated fact. A kernel device's delay is a wake-up or the cost of its system calls, which sending less does not remove.

## Other traffic

Simulated, one run each, as utilization; short p99; 32-64 KiB p99. The traces are those of `benchmarks/create_trace.py --hosts 32 --duration-ms 25`. The right column also has the
other changes up to 39d3820, such as the rings between engines.

| From time 0 | 2061f5c | With paced grants |
|---|---|---|
| `lanmark`, 32 hosts, 60 ms | 0.743; 29.6; 668 | 0.748; 26.2; 261 |
| `hot-spots` | 0.746; 33.3; 623 | 0.752; 29.2; 358 |
| `waves` | 0.790; 43.5; 995 | 0.793; 31.9; 758 |
| `mid-sized` | 0.797; 35.6; 2,343 | 0.798; 31.7; 1,983 |
| `dominant-peer` | 0.649; 1,106; 8,520 | 0.666; 1,065; 6,128 |
| `key-value`, 12 hosts | 0.785; 41.5; 2,966 | 0.795; 32.3; 1,663 |
| `--oversubscription 2.5` | 0.766; 35.3; 627 | 0.767; 34.3; 212 |
| 1 Gb/s, ring | 0.780; 270; 2,671 | 0.780; 262; 2,441 |
| No stated rate, ring | 0.776; 23.0; 156 | 0.773; 23.4; 163 |
| One pair at 100 Gb/s, 12 engines | 0.446; 733; 96,469 | 0.471; 85; 971 |
| 50 µs of interrupt moderation | 0.743; 137; 3,342 | **0.687**; 85; 1,507 |
| `lanmark-4x`, 8 hosts, without steering | 0.551; infinite | **0.458**; infinite |

The last two lose throughput, and kept up under neither rule. In shorter runs, covering the core's queue again gave 0.714 for 0.674 with moderation, at a p99 of 125 for 84, and 0.51 for 0.43 on `lanmark-4x`.
Adding the interrupt delay to the pace's depth gave nothing (0.669), and a depth of 30 bursts 0.706.

**What stands in the way.** Near the p99 of a run with 114 µs, the links' queues are 6 µs. Host 0's receive ring and input take 43, late submission 19, its output 12, and the rig's peers and NIC 23.

## Less slack behind a long queue

**Problem.** On 800 simulated hosts the short p99 was 30.6 µs against a target of 30, and the switches' queues were nearly all of it: 11.3 at the downlink, 9.1 at the uplink and 8.7 at the spine.
The link's budget bounds the first. Nothing bounded the others, because every flow keeps its slack in whichever queue limits it, and ECMP puts any number of flows on one link.

A model of that takes 45 s: `tframe sim --hosts 64 --engines 6 --duration-ms 40 --warmup-ms 15`, with `rack_size = 16`, `spines = 4` and `oversubscription = 1.25`. Simulated, one change and one run each, in µs:

| Change | Short p99 | Worst receiver | Uplink; spine; downlink p99 | Slowdown p99 | 32-64 KiB p99 |
|---|---|---|---|---|---|
| None | 32.1 | 38.1 | 10.2; 10.4; 10.2 | 21 | 297 |
| A path is empty below 1.5 bursts instead of 3 | 31.7 | 37.1 | 10.6; 10.6; 10.0 | 21 | 303 |
| A pace depth of 2 bursts instead of 3 | 31.6 | 37.4 | 10.7; 10.9; 9.3 | 20 | 326 |
| A link slack of 1 burst instead of 2 | 31.7 | 37.1 | 10.4; 10.9; 9.7 | 21 | 237 |
| The pace follows short traffic eight times faster | 32.1 | 38.1 | 10.0; 10.8; 10.8 | 21 | 291 |
| A window starts at a tenth of the link instead of a quarter | 31.2 | 36.6 | 9.9; 9.6; 10.0 | 22 | 249 |
| Shorter messages get no more slack | 30.5 | 36.1 | 9.2; 9.8; 9.8 | 22 | 297 |
| The target covers half a burst instead of one | 30.7 | 36.4 | 9.3; 9.7; 9.8 | 20 | 240 |
| Above three bursts of queue, the slack falls as 1 / queue | 27.8 | 32.1 | 7.1; 6.7; 9.7 | 27 | 358 |
| As 1 / queue² | 27.3 | 31.5 | 6.2; 6.5; 9.4 | 28 | 643 |

So no constant gains much, and the feedback does. It takes nothing from a link's throughput, because it acts only where a queue stands. Its details came from longer runs. The left half is that model from 70 to 120 ms with seed 2,
and the right half `--hosts 16 --load 0.9 --duration-ms 800 --warmup-ms 600`, which offers 0.887:

| Cumulative | Short p99 | Slowdown p99 | 32-64 KiB p99 | At 90%: utilization | Slowdown p99 | 32-64 KiB p99 |
|---|---|---|---|---|---|---|
| None | 32.3 | 39 | 467 | 0.883, 0.880 | 124, 159 | 367, 397 |
| 1 / queue, down to 0.4 | 28.2 | 43 | 606 | | | |
| The threshold grows with the fourth root of the remaining bytes' inverse | 28.7 | 37 | 340 | 0.879 | 230 | 1,319 |
| **Not while the own downlink is full** | 28.8 | 36 | 348 | 0.879 | 211 | 385 |
| Instead, not while it is 87.5% busy | 30.3 | 35 | 315 | 0.879 | 171 | 416 |

The two figures without the rule at 90% differ only in unrelated changes, so the cost in utilization is within the noise, and that in the slowdown probably is not. A pair at 100 Gb/s delivered 0.803 and 0.807 with the rule, and 0.801 and 0.808
without. Eight hosts with `lanmark-4x` delivered 0.784 against 0.795 in one interval of 30 ms, and finished 0.6 ms sooner.

Two unit tests then found limits. One segment of a slow peer looks like a queue, so the rule leaves two segments. And a receiver that is polled every 200 ms never got a long message, so the rule applies only beside short messages.

In wall-clock time, with one binary and the rule on and off in turn, a rig of two cores at 4 Gb/s delivered 0.774, 0.775 and 0.775 with it, and 0.775 three times without. Two overloaded one-core hosts on rings at 7 Gb/s delivered
0.53 to 0.74 with it (mean 0.68), and 0.60 to 0.81 without (mean 0.69), in nine runs each on a busy machine.

## A dominant peer's start

With `dominant-peer`, one peer's short messages alone need 1.2 cores. Its engine was behind until the balancer had seen three intervals of 1 ms and opened a second subflow. One long message must not cost a firewall entry, but
short messages at that rate are a lasting load, so they now split the peer after the first interval. On 32 simulated hosts with six engines, for 15 ms:

| Intervals before a split | Short p99 | p99 of each 0.75 ms from the start |
|---|---|---|
| 3 | 108 | 66, 104, 227, 171, 160, 37 |
| 2 | 100 | |
| **1** | 68 | 66, 132, 56, 32 |

The target of 50 would need a split within about 0.3 ms, and so after a burst of 300 messages. That was [built later](dominant-peer.md), and replaced this rule.
