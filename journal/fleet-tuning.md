# Round trips of milliseconds

Framed lost to `tcp-tuned` in every workload of the first [fleet runs](fleet-runs.md). Figures are
wall-clock round trips in ms on those 16 machines unless stated; lists are alternating 10 s runs. No
change raised short p99 or long slowdown in `tframe sim --hosts 16 --duration-ms 50`.

## The lease after a silence

A message after 300 ms of silence waited for a token's round trip.

| Option | Result |
|---|---|
| Renew idle leases | Rejected on paper: thousands of packets a second with 1,000 idle peers |
| A longer lease | Rejected on paper: it is also the silence after each start |
| **The echo adds 98% of the time for which the token was held** | Sparse short p50 / p99 from 4.7 / 20.7 to 2.7 / 13.6, against 2.6 / 11.5 for `tcp-tuned` (one pair; later p50s were 2.3 to 3.2) |

The bound of 2% on clock rates now applies over a keepalive interval, not only over one lease. The
holding time starts at the next transmit, because the arrival's clock reading may precede a pause.

## Retransmission

| Change | Result | Kept |
|---|---|---|
| Wait eight round trips, at most 24 ms | Sparse timeouts from 4,116 to 170 and 97. Latency unchanged | Yes: false timeouts shrank the short window |
| Timeouts never shrink a window | No effect on long calls | No |
| Delay acknowledgments by 8 and 40 ms | 21% fewer packets when dense, 2% when sparse. Latency within noise | No |

In two of six incast runs, 5 and 11 calls of 64 KB timed out after 1 s. A flow that has only seen the
incast's queue has too high a minimum round trip. It took the prompt acknowledgment of a retransmission
for that of the first copy, and repaired a lost burst at one segment per timeout. The second such
timeout now marks the rest as lost. A unit test reproduces it. On the machines, three further runs
each with and without the fix had no failure, so the cause there is inferred.

## Windows on a link of known rate (emulator)

The target round trip included four times the variation. A larger window causes more variation.

| Tolerated variation | Short p99 | Long p99 |
|---|---|---|
| Unbounded | 70, 29 | 360, 166 |
| None | 20, 17 | 782, 647 |
| At most 2 round trips | 19, 15 | 367, 219 |
| The same, with 64 KB of slack | 21, 17 | 254, 201 |
| Unbounded, with 62 KB bursts | 29, 29 | 209, 193 |
| Unbounded, with grants of a quarter window | 29, 26 | 204, 184 |

The choice is 3 round trips and 64 KB. Alternating with the old code:

| | Short p99 | Long p99 |
|---|---|---|
| Before | 40, 40, 31 | 250, 200, 202 |
| After | 28, 22, 36 | 229, 183, 231 |
| `tcp-tuned` | 27, 14, 21 | 212, 111, 174 |

The window was a wrong guess for the rest of the gap, which is CPU. With almost no short calls, a
call over 2 MiB takes 74 to 79 ms under every window, against 64 for `tcp-tuned`; with them, 100 to 170
against 72 to 84. An isolated framed call costs four packets (request, reply, receipt, ACK) and
11 context switches, against 3 for kernel TCP (counted on loopback). Short calls alone used 4.6 s of CPU against
about 2.8 s. Discarding outdated timers before a sleep saved 12% of the switches and 1% of the CPU, and
was not kept.

## Windows on a link of unknown rate

The target was twice the minimum round trip, which is less than a grant usually takes here.

| Change (sparse) | Median call over 2 MiB |
|---|---|
| None | 92, 84 |
| Measured delay, at most 4 round trips (3 kept) | 80, 75 |
| A fixed target of 6 round trips | 79, 68 |
| Four times the slack | 71, 65. Rejected: it queues 1 MB on any link |
| `tcp-tuned` | 72, 63 |

The gain at long p99 is within noise: 149, 164, 179 before and 152, 164, 163 after. In an incast the
extra delay only lengthened the queue, so the waiting peers now divide it. On 100 machines that took the
incast's long p99 from 161, 113, 287 to 122, 90, 99.

## Handshakes

A busy machine answered SYNs after more than 100 ms, and three of one series of eight fault-free emulator runs had 6 to
32 fallbacks. A step with a new peer now has 300 ms, and with a known peer 64 round trips up to 200 ms.
Three later runs each with and without the change had no fallback, so its gain is not measured. It
costs 200 ms on the first message where framed SYNs are dropped.

Longer steps broke the one-second bound in the fault simulator, through three steps of the size
search. Falling back before the search broke another seed. The search now times each step from the
hello's round trip.

## Redials after a partition (open)

On 100 machines, three with 3,600 sessions each were partitioned for 2 s. Sending one SYN per round and
trying kernel TCP in every fourth round took timeouts from 1,355 to 302, and session ends that used TCP from
4,077 to 1,836, in one pair of runs. It also delays fallback when the first TCP attempt fails. Commit
52594de, with every second round, made no difference to a partition at the start of traffic (2,063
against 1,787 and 2,025), was not measured under load, and was reverted. A limit on concurrent dials is
untried.
