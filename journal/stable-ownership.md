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

## An engine that stays behind

On the rig, some runs on eight cores still collapsed with at most one move a second: one core stayed overloaded while the others were
40% idle. Three causes were found by reading, and fixed together.

- A saturated engine does less work than it is offered, defers its grants, and merges messages into fewer packets. So its load looked ordinary.
  After 6 ms of backlog, its load now counts 1% higher for each further millisecond, up to 50%. That wears off in about a second.
- One millisecond of backlog barred an engine from taking peers for 20 ms, and each long message causes one. That now takes 6 ms.
- The rig's load generator kept submitting on a late core for the peers that had left it.

The first fix alone, in six alternated runs of 3 s on eight cores of a machine that the hypervisor often suspended:

| | Held | Short p99, µs | Moves/s |
|---|---|---|---|
| Without | 1 of 6 | 713, 30,802, 692, 792,723, 344, 153 | 2–18 |
| With | 5 of 6 | 3,178, 782, 1,098, 393, 193, 157 | 21–36 |

It costs moves, and it gained nothing on six cores, where every engine is saturated.

## Input before sends

A pass reads 32 packets, and the rig makes up to 64 calls between two polls. Each call brings about two packets. So a core that was behind
turned its schedule's backlog into one of the receive ring, which overflowed. After four full batches in a row, `poll_with` now runs
further passes for 200 µs. Overloaded, on six cores, in runs of 3 s:

| | Utilization | Packets dropped |
|---|---|---|
| One pass per poll | 0.562, 0.602 | 102,915, 74,209 |
| **Further passes** | 0.728, 0.657 | 8,283, 32,940 |
| The same, and no catch-up after a late pass | 0.737, 0.698 | 14,230, 21,286 |

On eight cores, two of three runs collapsed without it. With it none dropped a packet, but one fell 300 ms behind.

## Tried without a clear gain

Three runs of 3 s each on eight cores; the first round was suspended too often and is left out. Unchanged, p99 was 187 and 214 µs.

| Change | Short p99, µs | Verdict |
|---|---|---|
| Receipts of replies after 4 ms instead of 1 | 162, 151 | Promising, but it delays the probe for a lost reply, and needs the loss scenarios |
| 24 KiB of long data per pass instead of 192 | 157, 152 | Promising, but it lowered the goodput of an overloaded core before |
| Tolerate 1.2 times the mean load | 147, and a collapse | Rejected |
| Prefetch the next record's buffer | 181, 326 | No gain |
| No split for an excess alone | 218, 163 | No gain |

With the first, fourth and fifth together, one run on eight cores had 130 µs, and one on six reached a utilization of 0.789 at 230 µs.

## Cost elsewhere

Three alternated runs against f4fef28, with all other changes since then. The machine was suspended often in the first run of the new code.

| | f4fef28 | Now |
|---|---|---|
| `rate --device dpdk`, million calls/s | 0.87, 1.37, 1.24 | 0.76, 1.12, 1.09 |
| The same with `--cores 4` | 4.00, 3.43, 3.20 | 2.73, 3.51, 2.99 |
| `bench --hosts 4 --attach vhost --link-gbps 10 --cores 3`, short p99 in µs | 133, 160, 122 | 44,564, 122, 17,302 |
| `demo --link-gbps 1`, short p99 in µs | 274, 268, 272 | 285, 283, 281 |

The loss in `rate` is not attributed. On a shared machine with the ring device, five rounds gave 0.67–0.92 of f4fef28 before the
further passes for input, and 0.67–0.96 with them. The `bench` runs had a load generator that did not divide a split peer's messages on a late
core, which has been fixed since.

## What is left

- Most runs that fail on eight cores lose no packet. After 1 to 3 s the peers get a few dozen sends refused in each slice, and utilization
  is 0.01 short. That fits one peer's long messages reaching `long_bytes_per_peer`, because its engine defers grants while its batches are full. It was not traced.
- On a machine without AVX-512, four cores do not carry the short messages alone. The profile is flat: copies 10%, checksums 5%, the clock 3–4%,
  the load generator over 12%, and no other function of the engine above 7%.
- `tframe bench --hosts 2 --attach vhost --cores 2 --link-gbps 4` refused 2,000 to 8,000 sends in the first 200 ms in 2 of 6 runs on five loaded CPUs,
  and in none of 9 with the previous balancer. A peer that saturates its engine with twice the mean load is now split at once. Whether that suffices is
  unknown: on four loaded CPUs, both versions then refused sends in 5 of 6 runs.
- The first half second takes about 16,000 page faults, because the reserve follows the demand.
- With `--submit any`, the one run on eight cores reached 0.637, before sends stopped waiting for the hand-off locks.
- The cheaper hand-off of packets, in whole batches and without reference counts, was not measured by itself.
- On 32 simulated hosts, p99 of the first 60 ms was 26.5 and 26.6 µs against 27.0 and 27.1 before, but the worst receiver's rose from 34 to 116 µs in one
  run. On four hosts with four saturated cores it was 565, 65 and 101 µs against 459, 33 and 279.

## Wrong guesses

- With the margin of the mean engine, a load of 1% moved 8 to 27 peers a second: one long message is many deviations of a mean
  that is nearly zero. The margin is now that of the engine's own load.
- Splitting only above 0.8 of the mean load cost four simulated hosts with four saturated cores 0.02 of their utilization.
