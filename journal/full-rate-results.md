# The full rate after stable ownership, the buffer reserve and the backlog rule

All figures are wall-clock, on 32-vCPU AMD EPYC guests without AVX-512.

## Two sets of 10 s runs on eight cores

`docs/performance.md` has the five runs of 956ec5d, of which one held. Six runs a few commits earlier, on another guest, had four:

| Holds | Utilization | Short p50, µs | Short p99, µs | Idle p99, µs | Refused | Forwarded | Peer moves/s | Page faults/s | Suspended |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No | 0.786 | 56 | 1,401 | 159 | 164 | 21% | 16 | 234 | 0.61% |
| No | 0.782 | 51 | 565 | 73 | 260 | 21% | 24 | 167 | 0.52% |
| Yes | 0.797 | 43 | 170 | 44 | 0 | 26% | 20 | 122 | 0.03% |
| Yes | 0.797 | 40 | 167 | 43 | 0 | 22% | 15 | 128 | 0.06% |
| Yes | 0.796 | 41 | 193 | 44 | 0 | 28% | 26 | 141 | 0.06% |
| Yes | 0.795 | 45 | 202 | 50 | 0 | 25% | 20 | 266 | 0.05% |

With `--cores 6`, three runs of 3 s reached a utilization of 0.53 to 0.67, and none held.

Together 5 of 11 held. The first set suggested that only a suspended machine fails. The second refutes that: three runs with
under 0.1% suspended refused 19 to 135 of 40 million sends.

## Without deferring long work

Five further runs of 956ec5d on a third guest, alternated with `LONG_WORK_PERIOD` set to 1, so that an input backlog defers no grant
and no long data:

| | Held | Short p50, µs | Short p99, µs | Refused | Suspended, % |
|---|---|---|---|---|---|
| 956ec5d | 2 of 5 | 73, 47, 44, 47, 40 | 167,772, 1,081, 377, 438, 175 | 22,345, 136, 0, 117, 0 | 1.14, 0.09, 0.11, 0.15, 0.05 |
| No deferral | 3 of 5 | 88, 58, 37, 36, 33 | 432,013, 6,652, 508, 217, 180 | 11,839, 127, 0, 0, 0 | 0.43, 0.19, 0.15, 0.05, 0.04 |

The deferral shows no gain here, and sends are refused without it too, so it is not their only cause. The default is unchanged.

## Where `rate` lost its speed

`tframe rate --device dpdk --duration-ms 1500`, ten rounds in this order, in thousands of calls per second:

| Commit | Adds | Median | Range |
|---|---|---|---|
| f4fef28 | | 1,263 | 798 to 1,370 |
| 4212583 | Fencing, cancellation order | 1,198 | 781 to 1,332 |
| bc0e107 | Sealing (off), neighbour confirmation | 1,178 | 938 to 1,291 |
| 97d8305 | Replies confirmed on arrival | 1,245 | 925 to 1,284 |
| b3b11b4 | Stable ownership, buffer reserve | 1,248 | 821 to 1,291 |
| b80f187 | Call semantics, bounded long work | 1,188 | 998 to 1,296 |
| 956ec5d | Input before sends, relief of saturated engines | 1,031 | 723 to 1,118 |

With `MAX_INPUT_PRIORITY_NS` set to 0, five alternated runs gave 919, 1,016, 1,084, 1,305 and 1,294, against 999, 1,033, 1,039, 977 and
1,107. Only that variant reached the earlier rate, so the further passes for input are the probable cause, but the ranges overlap.

## Four hosts

`tframe bench --hosts 4 --attach vhost --link-gbps 10 --cores 3 --load 0.8 --duration-ms 2000`, five alternated runs. None refused a send.

| | Short p99, µs | Utilization |
|---|---|---|
| f4fef28 | 1,368, 112, 163, 106, 106 | 0.792, 0.787, 0.787, 0.785, 0.786 |
| 956ec5d | 9,896, 131, 120, 109, 106 | 0.758, 0.778, 0.777, 0.785, 0.773 |
