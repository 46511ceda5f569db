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
