# Latency in a steady state

At 3d62bdc the 800-host figure came from the first 10 ms, at a utilization of 0.655. From 250 to 350 ms, p99
was 38 µs, the worst receiver's 85 µs, and messages of 2 to 64 KiB had a p99 of 8 to 13 ms. Figures are
simulated, `lanmark` at 80% of 25 Gb/s, one run each, in µs unless stated.

## Costs

The model moved long messages at 60 Gb/s per core, where 22 were measured. A trace of DPDK gave 387 ns to send
a segment and 411 to receive it, plus about 100 for the driver. The receive path and short calls have since
become about 13% cheaper, and the model applies that factor; it was not fitted again. Most experiments below
used 0.7 of the former packet costs with these segment costs.

At the new costs, two hosts collapsed onto one core: a saturated engine coalesces its packets, and had too few
to count as busy. Counting work instead raised their utilization from 0.37 to 0.76.

## Changes

| Change | Effect |
| --- | --- |
| Priority logarithmic in the length; a peer's backlog ages later | 2 to 64 KiB p99 from 4,400 to 790 on 16 hosts. With linear aging, 134 ms of waiting outranked every length |
| A new flow's window uses the round trip of the last measured path, if lower | Not measured alone. A prototype that capped the handshake's 85 µs gained 4.2 at 800 hosts, and nothing at 64. The kernel's SYN round trip was rejected, because a SYN proxy would make it too low for good |
| Interrupt moderation needs gaps in the input | Four processes without shared memory: from 210 to 49, against 19.6 for one. Real moderation delivers 0.79 instead of 0.80 |
| No doubled grants in a lasting backlog (reverted) | 64 hosts: from 26.9 to 24.4, worst receiver from 34 to 27. At 90% load: from 32.5 to 25.1, utilization from 0.902 to 0.891 |
| The first 4 µs of host delay lengthen nothing (reverted) | Ignoring all of it gave 23.2 instead of 24.4 on 64 hosts. Under moderation, utilization falls from 0.734 to 0.72. With its commit, wall-clock utilization at 15 Gb/s on three cores fell from 0.75–0.80 to 0.66–0.72 |
| Capacity probes of 1.12 instead of 1.25 | Unknown 1 Gb/s link, three seeds, with 1.1: from 287–330 to 252–266. Four times rarer probes did as well, but recover too slowly |
| A capacity belongs to the hosts that it was measured with, and expires after 5 s | A peer behind 50 Mb/s had slowed calls to a fast one for 48 s. Checked only by a unit test |

The simulator misled here. On real cores at 15 Gb/s, utilization was 0.61 to 0.69 with both reverted changes and a rule
that split a peer only after three consecutive intervals above the mean engine's work. Undoing any one of the three gave
0.57 to 0.71, and undoing all gave 0.76 to 0.77. A peer is now split after twelve intervals that need not be consecutive.

Engines that only forward must still add their input to the link's meter. Without that, p99 at 1 Gb/s was 355 instead of 255.

## Each mechanism disabled

On `lanmark`, `key-value`, `query`, an unknown 1 Gb/s link and, for the first four, 50 µs interrupt moderation or an overstated rate.

| Mechanism | Without it | Kept |
| --- | --- | --- |
| A busy sender keeps its window | No loss | No |
| Coarse first decrease of the capacity | No loss | No |
| Shorter messages tolerate a longer NIC backlog | Moderation: slowdown p99 528 instead of 237 | Yes |
| A burst for each waiting peer | Moderation: 2 to 64 KiB p99 12.6 ms instead of 3.5 | Yes |
| The best message's slack | Overload goodput 0.91 instead of 0.95 | Yes |
| Slack by message length | Slowdown p50 5.1 instead of 4.4 | Yes |
| Halved packets on slow links | 1 Gb/s: p50 90 instead of 81 | Yes |
| More slack on short paths | 1 Gb/s: p99 533 instead of 320, with doubled grants | Yes |
| Lasting backlog | 90% load delivers 0.879 instead of 0.891 | Yes |

Two additions were tried and left out. Weighting long work by an eighth in the balancer gave 24.3 instead of 24.4
on 64 hosts. Spacing an engine's bursts and grants by eight times its host delay gave 0.3 on four cores and 3.6 on
three, but on paper limits an engine with passes of 5 µs to 1.5 Gb/s.

## Long calls at 100 Mb/s

On 16 machines, 2.5 to 3.5% of the long calls fail at their 5 s timeout. `sim --hosts 16 --link-gbps 0.1
--stated-gbps 0 --engines 1 --duration-ms 30000` fails 1.3%, nearly all above 2 MiB, with the wire 85% busy.
On `query`, a stated rate does not help. More slack, faster aging and an earlier lasting backlog changed nothing.
A fifth of the packets were acknowledgments of single segments; letting them wait for the next grant lowered
`query`'s failures on 8 hosts from 142 to 119. The rest is open.

## Shared cores

Beside eight busy loops on two cores (wall-clock), 4 MiB calls ran at 6 to 88 messages a second against TCP's 76 to 94.
Letting a window's host delay fall only once per time slice made that 2 to 8, and was dropped.

## One rule for throughput

The lasting-backlog mode began after 200 ms without an empty queue, which an ordinary 80% load reaches. It added 7.5 µs to the p99 of 800 hosts. On the
[rig](bounded-long-work.md#on-the-rig) the opposite failed: at wall-clock round trips of 60 µs, inbound utilization stayed at 0.76 to 0.79. The aim was to favour throughput only while the backlog grows.
A backlog of messages up to 4 MiB rises and falls at any load, so its slope is noise. One that keeps growing passes any limit, so the rule tests its size.

Cells are utilization; short p99; slowdown p99. The variants also have a slack of 0.5 and the [pacer changes](#two-pacer-changes-that-are-not-in) below.

| Rule | 16 hosts, racks of 8, 200 to 330 ms | 12 hosts, `--load 0.9` (0.889 offered), 250 to 450 ms |
| --- | --- | --- |
| f4fef28 | 0.805; 30.7; 56 | 0.881; 38.7; 213 |
| Never | | 0.854; 25.7; 274 |
| Above 32 MB | 0.805; 29.1; 54 | 0.884; 35.3; 131 |
| The same without doubled grants | | 0.872; 29.1; 222 |
| Above 64 MB | 0.804; 25.6; 50 | |
| **As built**, with stable peer ownership and without the pacer changes | 0.807; 30.8; 49 | 0.868; 43.0; 285 |
| The same with them | 0.806; 26.0; 44 | 0.867; 37.6; 201 |

So the limit of 64 MiB suits 80% load, and costs 0.013 at 90%, if the new balancer does not; they were not measured apart. A budget that rises gradually from 32 MB is untried. Three details came from other cases:

- Each message adds 512 KiB. Otherwise `key-value` would queue about 2,500 messages before the rule applied.
- A slow link's limit is 50 ms of its rate. The small `overload` scenario at 1 Gb/s, whose senders' limits keep the backlog under 64 MiB, delivered 0.897.
- The excess must last for 24 MB of arrivals, and a dip counts against it without resetting it. With 64 MB and a reset, that scenario delivered 0.896 in fallback.

## A busy sender keeps its window

A grant that waits at its sender shrank the window as a queue on the path does, to below one segment. A peer whose last round trip queued for under three bursts now keeps its slack. The earlier
attempt in the table above had shown no gain.

| Least slack on such a path | 32 hosts, `--oversubscription 2.5`, 15 to 40 ms: utilization; short p99; 32–64 KiB p99 | Goodput at 5% loss and 25 Gb/s, six seeds |
| --- | --- | --- |
| None | 0.739; 32.1; 549 | 0.66 to 0.75 |
| 0.5 | 0.749; 33.0; 227 | 0.66 to 0.75 (five) |
| **1** | 0.756; 33.3; 264 | 0.68 to 0.77 |
| 1.5 | 0.753; 34.3; 251 | 0.78 to 0.81 |

The loss figures are without the backlog rule; with a limit of 6 MB they were 0.81 to 0.86. The `loss` scenario's target of 0.7 therefore still has little margin.

## Two pacer changes that are not in

1. **Arbitration.** An engine that waits for the pacer publishes the logarithm of its message's length, and engines with longer messages then send only on an idle link.
2. **A short NIC queue on a busy core.** The first 8 µs of host delay add nothing to the NIC's backlog, unless long messages are behind or no short ones pass. Ignoring that delay in the windows too gained at most 0.5 µs, except with one dominant peer.

Cells are short p99; 32–64 KiB p99; utilization. The traces are those of `benchmarks/create_trace.py --hosts 32 --duration-ms 25`, on racks of 16 with four spines.

| From time 0 | f4fef28 | Now | With both |
| --- | --- | --- | --- |
| `lanmark`, 32 hosts, 60 ms | 28.5; 537; 0.732 | 29.8; 979; 0.744 | 26.0; 255; 0.739 |
| `hot-spots` | 32.6; 725; 0.744 | 33.0; 696; 0.745 | 26.9; 287; 0.743 |
| `waves` | 36.4; 987; 0.790 | 43.5; 950; 0.790 | 29.6; 590; 0.788 |
| `mid-sized` | 32.0; 1,352; 0.797 | 35.3; 2,097; 0.797 | 28.0; 3,883; 0.795 |
| `dominant-peer` | 545; 5,210; 0.668 | 1,122; 9,110; 0.653 | 1,073; 8,356; 0.651 |
| `key-value`, 16 hosts, 80 ms | 48.1; 16,450; 0.772 | 49.2; 4,096; 0.779 | 35.3; 9,437; 0.752 |
| 50 µs moderation, 16 hosts, from 50 to 150 ms | 136; 5,669; 0.752 | 143; 3,228; 0.738 | 104; 2,310; 0.734 |

The middle column's losses come mostly with stable peer ownership, which starts more slowly: on the previous balancer, the slack and arbitration alone gave 28.2, 31.0, 33.0, 30.8 and 496 in the first five rows.
Arbitration by itself mainly helps mid-sized messages, and the short queue gives most of the p99. With six engines instead of four, both together gain only 0.7 µs.

In wall-clock time their throughput is unproven, so they wait. Three alternated rounds on 32 AMD vCPUs, of which the hypervisor took 0.1 to 1.8%:

| Utilization | Without | With both |
| --- | --- | --- |
| The rig, eight cores, 3 s | 0.792, 0.792, 0.788, 0.800, 0.704, 0.626 | 0.813, 0.794, 0.318\*, 0.590\*, 0.718, 0.709 |
| `bench --hosts 2 --attach ring --cores 1 --link-gbps 7` | 0.792, 0.795, 0.792; p99 381, 129, 108 | 0.792, 0.675\*, 0.774; p99 93, 168\*, 78 |
| The same at 12 Gb/s, an overload | 0.365, 0.538, 0.570 | 0.602, 0.267\*, 0.567 |

\* The round with the most stolen time. The last two runs with both changes collapsed on a quiet machine. The NIC queue's p99 fell from 48–82 to 36–58 µs in the other rounds.

## The question for a large machine

Does the [queue-dependent slack](paced-grants.md#less-slack-behind-a-long-queue) meet the targets on 800 and 1,000 hosts, and do the failure cases hold on 128 and 800?
Smaller runs load the spines differently, and these need 27 GiB or more. One machine with 32 cores and 64 GiB answers it.

Simulated with six engines, from 250 to 350 ms, one run each. The step is that of the [link's shared state](shared-link-state.md), which arrived between the runs.

| Hosts; step | Short p99 | p99.9 | Worst receiver | Slowdown p99 | NIC; uplink; spine; downlink p99 |
| --- | --- | --- | --- | --- | --- |
| 800, before the rule; none | 30.6 | 36.6 | 35.6 | 24 | Not recorded; 9.1; 8.7; 11.3 |
| 1,000; none | 29.4 | 34.6 | 33.8 | 27 | 3.5; 7.3; 7.4; 11.1 |
| 1,000; 4 µs | 30.0 | 35.3 | 36.9 | 39 | |
| 800; 4 µs | 29.6 | 34.8 | 34.3 | 36 | 7.3; 6.1; 5.6; 11.0 |
| **800; 2 µs** | 29.4 | 34.8 | 36.9 | 30.6 | 5.4; 7.0; 6.3; 11.1 |

The worst receiver varies by 3 µs between these runs, while nine in ten stay under 31.3.
At 90% load on 16 hosts, steps of 0, 2 and 4 µs delivered 0.879, 0.881 and 0.868 of 0.887, so the step is now 2 µs. Letting the shared backlog lag the clock by 4 µs did not help the larger step (0.869).
All six failure cases pass on 128 hosts, and `black-hole` on 800. [`firewall-flush` does not](bugs/failed-path-is-left-late.md).
