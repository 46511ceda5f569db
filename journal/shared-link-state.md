# The link's shared state, and what else a message costs

Figures are wall-clock, from the rig on 32-vCPU Zen 3 guests, unless stated. Latencies are in µs.

## Where the time goes

Timer samples of the host's threads with 799 peers at 0.80 of 25 Gb/s, in % of the time. Earlier profiles were of saturated cores, whose long passes hide every cost per pass.

| | Eight cores, before | After | Six cores, after |
|---|---|---|---|
| Copies and comparisons | 10.3 | 10.7 | 12.8 |
| DPDK's virtio driver | 9.5 | 8.9 | 9.4 |
| The clock | 7.4 | 6.1 | 4.2 |
| XXH3, of which up to half waits for the payload | 5.1 | 4.7 | 6.6 |
| **Cache misses on the pacer's and the meters' lines** | **6.1** | **1.3** | **1.1** |
| Any other function, at most | 4.5 | 4.9 | 4.6 |

Each transmission loaded the link's backlog, and then changed it with two locked instructions before its packets left. Each 3,000 bytes in either direction also changed a meter. That is about three million
updates a second of three cache lines, which take 200 ns from another core complex.

A regression over 14,000 intervals of 2 ms, on three cores with a pass every 15 µs, gives 1,540 ns for one short message in and one out, 930 ns for a received long segment, and 710 ns for a sent one. At the full
load that is 3.1 cores for short messages and 1.4 for long ones, so four cores cannot hold it on these machines.

## Design

- An engine with siblings adds its traffic to the backlog and the meters once it has taken 2 µs of the link's time. Up to a capacity of 12 Gb/s that is no more than the old step, and nothing changes. A single engine is exact at any rate.
- The backlog that an engine last read is a lower bound. It reads the link's only if that bound would let long data go, or is over half the limit for short messages.
- Bytes that are reported late count from the link's previous idle time, not from the report. So they delay nothing on a link that was idle.
- The backlog and the grants' pace share their meter's cache line, and the fields of a sample have left it. Priorities age by the total at the last sample. A grant slot is renewed only after half of its time.

## Gain

**Every figure of the rig here is of the first version, whose step was 4 µs.** The kept step of 2 µs has been measured only in the simulator.

Alternated runs of 2.5 s, with one binary and a switch for the step alone. The first round was disturbed by the hypervisor.

| Short p99 | Exact | In steps |
|---|---|---|
| Eight cores | 122, 151, 222 | 23,855, 96, 87 |
| Six cores | Infinite, 204, 176 | 1,688, 109, 100 |

**A second, disturbed machine did not confirm it.** With the variants alternating every 200 ms within a run, the lower quartile and the median of 32 intervals' p99 were 81 and 96 exact against 84 and 111 on eight cores, and
103 and 190 against 107 and 281 on six. Two pairs on a third, against the previous commit, gave 999 and 85 against 124 and 130. So the CPU time is established, and the tail is not.

The simulator has no cache misses, and so shows only the cost. One run each:

| Short p99; slowdown p99 | Exact | 4 µs |
|---|---|---|
| 12 hosts | 23.8; 17 | 24.7; 19 |
| 8 hosts, `lanmark-4x` | 54.5; 48 | 53.8; 45 |
| One pair at 100 Gb/s | 34.0; 41 | 33.5; 47 |

A step of 8 µs raised the first row's slowdown by a further quarter. **Small runs understate the cost.** With the steps, 800 hosts have a slowdown p99 of 35.8 against a limit of 30, where 1,000 hosts had 27.4 without
them. The NIC queue's p99 rose from 3.5 to 7 µs.

While siblings' bytes are unreported, the backlog can look idle. That time is discarded, and the bytes are charged later, which probably explains the loss near a full link:

| `sim --hosts 16 --load 0.9 --duration-ms 800 --warmup-ms 600`, 0.887 offered | Exact | 1.5 µs | **2 µs** (kept) | 4 µs |
|---|---|---|---|---|
| Utilization | 0.879 | 0.879 | 0.881 | 0.868 |
| Slowdown p99 | 193 | 266 | 270 | 774 |

**Open: the step follows an overstated rate.** `sim --hosts 8 --device ring --duration-ms 60 --stated-gbps 250` has a short p99 of 40.2, against 26.4 when exact. Limiting `step_bytes` to one burst in `update_meter` gave 27.3,
and 24.1 on the 12 hosts above, but 55.6 for the pair at 100 Gb/s, whose seeds range from 34 to 85. It came too late to be verified.

The stated rate is now kept as a float, the short limit is a product instead of a quotient, and a device reads the routes' update count through one pointer instead of two. Those lines had 1 to 3.5% of the samples. The changes have no measurement of their own.

## What gained nothing

Fourteen switches were drawn at random every 4 ms within one run on three cores, and the busy time was regressed on them. Two runs, in % of that time, with a standard error of 0.25:

| Change | Time |
|---|---|
| The steps above, with three engines | −1.1, −0.6 |
| Non-temporal stores for bursts; a copy that prefetches both sides | −0.5, −0.6; +0.1, −0.6 |
| Received buffers kept apart for transmission | +0.1, −0.1 |
| Prefetching the next frames' first line before the driver's poll; the history of posted buffers | −0.5, −0.1; +0.6, +0.5 |
| Prefetching the reply's route; the next outbox slot and span at reception; the same at submission | −0.1, −0.2; −0.3, −0.2; −0.1, −0.2 |
| Prefetching the next record's buffer; not prefetching a freed one | +0.4, +0.1; +0.1, −0.1 |
| Prefetching no payload ahead; no transmit buffer; no reassembly buffer | +0.9, +0.7; +0.5, +1.1; +0.1, −0.2 |

**Wrong guess:** that the lines at the top of the profile were stalls that a prefetch would remove. The vCPUs appear to be hyperthreads, and 2% of the samples fall on functions' first instructions. The cost probably
follows the instructions and their footprint, which are [spread over many rules](steady-state.md#what-stands-in-the-way).

| Other changes | Result |
|---|---|
| Bursts of 1.5 times the host delay instead of half of it | Eight cores were 13 to 18% idle instead of 4 to 7. But the simulated p99 at 100 Gb/s rose from 34 to 56, and from 54 to 80 |
| The same up to 12 or 16 KB | Lower quartiles of 79 and 81 against 84 on the rig, and 45 to 51 against 42 in the simulator at 1.8 times its costs. Not kept |
| The balancer's pressure follows each engine's mean batch length, and not only its saturation | Eight cores: 104 and 84 against 96 and 87. Six: 183 and 119 against 109 and 100, with twice the moves. The disturbed first round is left out. Not kept |
