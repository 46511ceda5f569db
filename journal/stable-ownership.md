# Keeping a peer on its engine

## Problem

With 799 peers at 80% of 25 Gb/s on eight cores, the balancer moved 400 to 580 peers a second, engines
forwarded 24–31% of the packets, and their threads slept 2,000 to 2,600 times a second on the directory's lock. Short p99
was 4.7 ms at best, where the idle p99 was 50–63 µs.

- A measurement lasted 5–10 ms. A 4 MiB message is as much work as an engine's short messages in that time, so every
  measurement found an imbalance that had already ended.
- Each move raised the registry's version. All engines then dropped their address caches, and refilled them under one mutex.

## Options

The first five rows are from a prototype of the rig, with switches in one binary.

| Option | Result |
|---|---|
| Never move a peer | p99 as good as any, but only 3 of 4 runs held on six cores: RSS leaves the busiest core at 1.32 times the mean |
| Never split a peer | p99 200 instead of 358 µs on four cores of one machine, and no gain on another |
| Spin on the locks | Sleeps fell from 2,356 to 21 a second, and p99 stayed at 367 µs |
| Measure eight times as long, ignore long packets, never split | p99 81 instead of 358 µs, and 231 instead of 799 on eight cores. But 211 instead of 27 µs in the first 60 ms of 32 simulated hosts, and nothing relieves an engine with two bulk peers |
| Two cores for long messages only | 78 instead of 98 µs, within the range, and 3 of 4 runs held |
| One moving average of 100 ms for all work | Not built. By arithmetic, long messages give it a deviation of 6%, so the threshold would be over 20% |
| **Two moving averages and a noise margin** | Chosen |

## The design

- Short work is averaged over 100 ms and long work over 1 s. An engine gives peers away above 1.05 times the mean plus two
  estimated deviations, which is 11% at the full load. The deviation follows from the load itself. So no rule for a short first
  measurement is needed: a gross imbalance passes the margin within milliseconds of a start.
- An engine that is above that limit and has a backlog of input shortens both windows eightfold. A backlog alone does not,
  because after a stall the engine only does the work that it missed.
- A peer's load moves with it, so the next decision needs no new measurement. No engine gets a peer while another is on its way there.
- A peer returns to its arrival engine when that has room.
- A peer is split if it dominates a busy engine, and either has 0.8 of the mean engine's load or its engine is above the limit.
- The averages do not decay one by one. New work gets a growing weight instead, so a check costs nothing per peer.
- A move invalidates the cached owners of one of 256 shards, and no address.

## Gain

Wall-clock, prototype rig, 32-vCPU AMD EPYC guest, eight cores, three alternated runs of 3 s. The second row also has the
[size classes](reassembly-buffers.md) without their reserve, and the lock-free checks of the host's address and IPsec policies.

| | Short p50, µs | Short p99, µs | Forwarded | Moves in 3 s | Sleeps in 3 s |
|---|---|---|---|---|---|
| Before | 61, 72, 62 | 5,341, 392,167, 4,686 | 24–31% | 1,734, 1,184, 1,541 | 6,157–7,783 |
| After | 32, 33, 29 | 287, 187, 131 | 10–19% | 11, 2, 2 | 11–54 |

## Wrong guesses

- With the margin of the mean engine, a load of 1% moved 8 to 27 peers a second: one long message is many deviations of a mean
  that is nearly zero. The margin is now that of the engine's own load.
- Splitting only above 0.8 of the mean load cost four simulated hosts with four saturated cores 0.02 of their utilization.
