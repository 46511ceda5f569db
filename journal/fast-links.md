# 100 Gb/s in the simulator

**Problem.** `lanmark-4x` delivered 0.62 on 64 hosts, and one pair with 12 engines 0.49, while half of their cores' time was unused. The cost per segment
was taken for the cause. But the pair had 0.54 at half the costs, with no core over 34% busy. All figures are simulated, one run each unless stated.

## Three causes

1. **A flush ran ahead of the other cores.** A simulated pass runs whole, so its flush reserved the link up to 20 µs in the other cores' future, and they
   waited for that. After over 1 µs of input, the next pass now transmits instead.
2. **DPDK's packets reached the engine coalesced.** A saturated engine never saw a full batch, so it neither limited its grants nor split its peer.
3. **A host's delay counted as a standing queue.** The threshold was 1,500 bytes, or 0.12 µs at 100 Gb/s, so the pair measured its link at the rate of one core, 32 Gb/s. A
   standing queue must now also last 4 µs. This one is a defect of the product, and the first two are the simulator's.

| Each row adds to the one above | The pair | The pair at half the costs, seeds 1 and 2 | `lanmark-4x`, 32 hosts: utilization; short p99, µs |
|---|---|---|---|
| Before | 0.49 | 0.54 | |
| The flush | 0.81 | 0.74, 0.64 | |
| A standing queue of 2 µs | | 0.67, 0.68 | |
| Of 3 or 4 µs | 0.81 | 0.82, 0.85 | 0.75; 10,748 |
| No coalescing | 0.81 | 0.82, 0.84 | 0.79; 53 |

## Interrupt moderation

With 50 µs on eight hosts that offer 0.774, as utilization; short p99 in µs:

| | DPDK's costs and rules | `--device xdp --engines 16 --steering` |
|---|---|---|
| f4fef28 | | 0.63; 108 |
| Now | 0.65; 85 | 0.71; 108 |
| Windows cover the core's queue | 0.71; 108 | |
| A pace depth of 30 bursts | 0.67; 86 | |
| A slack of 4 bursts instead of 1.5 | 0.76; 96 | |
| Detection without its test for slow round trips, and the core's queue covered | 0.81; 259 | |

The moderation is mostly not detected, because a path's minimum round trip includes it. Detecting it from arrival times changed nothing. The last row would also take busy
senders for moderation, and was not kept. A busy DPDK engine polls, so only the right column can occur, and [paced grants](paced-grants.md) lost nothing there. Long messages still do not keep up.

## Random loss

Goodput at 5% loss and 25 Gb/s was at the limit of its test, 0.7. `scenario loss --small`, seeds 1 to 3:

| | Goodput |
|---|---|
| Before | 0.72, 0.67, 0.73 |
| No immediate acknowledgment of a new hole | 0.71, 0.71, 0.71 |
| Grants of twice the size | 0.67, 0.61, 0.72 |
| Twice the slack on any path without a queue | 0.79, 0.78, 0.75 |
| **The same only while the message has a hole** (kept) | 0.77, 0.78, 0.74 |

## The costs against the rig

Short p50 in µs of `lanmark` at 0.80. The simulator ran 64 hosts with `--busy-poll` for 16 ms, and the rig's figures are from quiet runs on Zen 3.

| Cores | The rig | `--cost-scale` 1 | 1.5 | 1.8 |
|---|---|---|---|---|
| 8 | 19 to 24 | 14.3 | 15.8 | 17.0 |
| 6 | 26 to 29 | 14.6 | 16.8 | 19.1 |

The rig also has the farthest peer's delay for all peers, and about 2 µs of its own lateness. So eight cores agree within 20% at a scale of about 1.8, and six need more.
The default costs were not changed: they leave out the application and shared caches, and at 1.8 the simulator's default of four cores could not carry `lanmark`.
