# Refusals after a stall

**Problem.** The main job held in five of five runs on one machine and in one of five on a slower one. The failed runs kept their utilization, and refused 8,000 to 22,000 sends
within one interval. No counter said why, so engines now count `refused_queue_delay`, `refused_short_limit` and `refused_long_limit`.

Wall-clock figures are from the rig with 799 peers at 0.80 of 25 Gb/s on Zen 3 guests, one run each.

## What refused

| Run | `short_messages_per_peer` | Admission rule, host | Admission rule, peers |
|---|---|---|---|
| Eight cores, 10 s, two runs; six cores, one run | 0 | 0 | 0 |
| Eight cores, `--stall-ms 100` | 21,270 | 1,908 | 0 |
| The same with four times the limits | 0 | 310 | 0 |
| `--stall-ms 200` | 25,808 | 3,681 | 5,511 |
| The same with four times the limits | 0 | 14,190 | 7,458 |
| Six cores with four times the limits, no stall. All were in the first 500 ms | 0 | 2,803 | 9,221 |
| Five cores, no stall. It also had 231 at a long limit | 26,285 | 11,410 | 34,191 |

The slower machine was not available again. The sixth row has its signature, so **the likely cause there was the load's start, and not a stall in the steady state**. In the first 150 ms the
balancer moves 200 to 400 peers, the engines take 2,000 to 4,000 page faults, and one ring may overflow. On a slower machine that leaves a backlog of over 100 ms, which drains by itself.

There were three causes:

1. **The limit.** The hottest peer makes 140,000 calls a second, so 8,192 of them last 58 ms.
2. **The peers' rule** took the backlog of a host that had resumed, and was still slow, for an overload. It now [tolerates a slowdown for 400 ms](admission.md).
3. **The host's rule** saw no pause at all, because its queues were empty when it stalled. Its application then submits the missed sends for 20 ms or more, while the core serves few of them. All 17
   onsets in two simulated runs came 12 to 30 ms after the core had resumed.

## Options

| Option | Verdict |
|---|---|
| **Limits of 32,768 and 262,144** | Chosen. The admission rule bounds the wait, so the limits bound only memory: 50 MB for a dead peer, and 400 MB for an engine, which may already hold 512 MiB of long messages |
| Only a higher limit for each peer | Rejected on paper. A peer may take only what is still free, and an `Endpoint` has shards only while the total is eight times that limit |
| A ramp at the rig's start | Rejected. It changes the workload to pass the gate |
| No admission for some time after the engine's own pause | Rejected on paper. An application that polls every 50 ms would never be refused |
| **The driver states its own pause, which then counts as a slowdown** | Chosen. It needs no estimate, and has the slowdown's bound of 400 ms |

## What each change gains

Refused sends in virtual time: two engines with 39 peers at 0.80 of 12 Gb/s, one of which stalls. Each row adds to the one above. `sim/stall_tests.rs` has the runs of 200 ms.

| | Stall of 50 ms | 100 ms | 200 ms | 200 ms at 1.3 times the costs |
|---|---|---|---|---|
| The higher limits | 0 | 4,531 | 26,944 | Not run |
| The tolerance for a slowdown | Not run | 4,531 | 26,944 | 33,133 |
| The engine's own pause | Not run | 0 | 0 | 0 |

With all three, the rig held with stalls of 100 and of 200 ms, on a machine whose hypervisor also took 0.9% of the time.

## What remains

- At 3df0995d, whose admission rule has changed since, a stall of 200 ms refused 6,584 sends by that rule in one run, 450 to 600 ms after the stall began. The catch-up probably outlasted the 400 ms. It is not traced.
- A hypervisor that takes 3% of the time, in pieces of up to 100 ms on every thread, still causes a collapse: two such runs refused 194,000 and 517,000 sends. Their engines took over 20,000 page faults a second.
- On a machine that took 3 to 12%, 24 of 30 runs failed, at utilizations down to 0.11. **A backlog still lowers the capacity**, and no single cause was found. The profile of two overloaded cores is flat, with 2.5% in the kernel,
  while a packet's input takes about four times as long. That fits misses of the cache and the TLB. A page fault takes 2.3 µs, and 10 µs for each 4 KiB of a new huge page, so 40,000 a second are 0.1 to 0.4 cores.
- Six cores can still refuse sends on a quiet machine, probably at the load's start: 3 of 9 runs of 1.6 s, in the comparison of [thread counts](rig.md#the-rigs-part-of-the-tail). Their intervals were not recorded.
- A backlog's memory comes from the allocator: the tables of message numbers double, and the reserve of records covers 20 ms.
