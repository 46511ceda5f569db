# Figures of the release 571d58f

These are the figures that later work is compared with. The simulated NIC was faster than the present 3.5 µs.

**Simulated** figures come from the production engine in [virtual time](../docs/simulator.md), charged the CPU
cost that it has on a shared-memory ring. **Wall-clock** figures come from 32-vCPU AMD EPYC virtual
machines; unless stated, each is the median of three runs, with the range in parentheses. No physical
NIC was measured. A short message has at most 1,024 bytes. Slowdown is the completion time of a message
over 64 KiB, divided by its time on an idle network. [Missed targets](#missed-targets) are at the end.

## Latency at scale (simulated)

`tframe sim --hosts N --duration-ms D`: `lanmark` at 80% of 25 Gb/s, with 2 million short messages a
second from each host, on the [reference network](../docs/emulator.md). Runs of 800 and 1,000 hosts last 150 ms
with `--warmup-ms 80`; the others last 400 or 500 ms. One-way latency is in µs.

| Hosts | Setting | Short p50 | p99 | p99.9 | Worst receiver's p99 | Slowdown p50 / p99 | Utilization |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 | FIFO switches | 8.7 | 16.0 | 18.4 | 16.3 | 4.4 / 20 | 0.800 |
| 800 | FIFO switches | 10.0 | **18.0** | 21.6 | 20.1 | 5.0 / 22 | 0.798 |
| 1,000 | FIFO switches | 10.1 | 18.6 | 22.4 | 21.2 | 5.1 / 23 | 0.798 |
| 64 | `--switch priority` | 6.7 | 9.0 | 9.9 | 9.2 | 4.3 / 19 | 0.800 |
| 800 | `--switch priority` | 7.3 | **9.1** | 10.0 | 9.3 | 4.9 / 21 | 0.799 |
| 1,000 | `--switch priority` | 7.4 | 9.1 | 10.0 | 9.3 | 5.1 / 21 | 0.799 |
| 64 | `--cold` | 8.8 | 16.4 | 18.8 | 16.9 | 4.4 / 20 | 0.801 |
| 64 | `--endpoints-per-host 4` | 8.4 | 15.8 | 18.2 | 16.5 | 4.5 / 21 | 0.801 |
| 64 | `--oversubscription 2` | 9.1 | 37.1 | 45.1 | 42.8 | 5.5 / 1,344 | 0.786 |
| 64 | `--link-gbps 100` | 10.2 | 25.7 | 36.6 | 29.2 | 14.6 / 1,737 | 0.785 |
| 64 | `--workload lanmark-short`, 50 ms | 6.3 | 8.0 | 8.6 | 8.2 | | 0.434 |

No message failed, and only the 100 Gb/s run refused any (13). A host keeps 1.6 of its four cores busy
at 25 Gb/s, and 3.0 at 100 Gb/s. With oversubscription, ECMP overloads some uplinks for the whole run.
Simulating 800 hosts for 10 ms takes 16 s (14–40) and 7.8 GB.

![Short-message latency against load](plots/latency-by-load.svg)
![Latency by message size at 80% load](plots/latency-by-size.svg)

The plots are from `tframe plot`, with 64 hosts. Each load runs for 100 ms; at 0.9, 0.86 is delivered.

### Other workloads

64 hosts, 300 ms, FIFO switches. The floor is short p99 with no long messages and no protocol.

| [Workload](../docs/simulator.md) | Floor, µs | Short p99, µs | Slowdown p50 / p99 | Utilization |
| --- | --- | --- | --- | --- |
| `uniform` | 6.8 | 15.9 | 4.5 / 20 | 0.802 |
| `skewed` | 6.8 | 16.1 | 3.7 / 20 | 0.802 |
| `bursty` | 11.3 | 28.8 | 7.3 / 42 | 0.797 |
| `storage` | 6.4 | 14.0 | 4.6 / 32 | 0.794 |
| `query` | 6.3 | 14.7 | 6.3 / 50 | 0.796 |
| `fan-out` (used in tuning) | 18.8 | 35.1 | 8.1 / 42 | 0.792 |
| `key-value` (used in tuning) | 6.2 | 15.7 | 14.5 / 57 | 0.801 |

Eight traces of 48 hosts, generated after tuning, had a short p99 of 14 to 22 µs. They include an
all-to-all shuffle, scatter-gather with replies of up to 9 KB, on-off senders and log-normal sizes.

### On the kernel's devices

These are the devices that can be deployed today. Their [costs](../docs/simulator.md) were measured on
veth, where the sender also pays for the receiver's softirq. 64 hosts, 150 ms, `--steering`, 32 RSS queues:

| `--device` | `--engines` | Busy cores | Short p50 / p99, µs | Worst receiver's p99, µs | Utilization |
| --- | --- | --- | --- | --- | --- |
| `xdp` (copy mode) | 16 | 9.4 | 14.3 / 39.2 | 54 | 0.791 |
| `xdp` (copy mode) | 24 | 9.5 | 13.1 / 34.0 | 51 | 0.791 |
| `packet` | 16 | 11.2 | 18.2 / 86.0 | 10,027 | 0.768 |
| `packet` | 24 | 11.3 | 15.1 / 53.5 | 1,647 | 0.779 |

With 12 engines or fewer, p99 is over 500 µs on both. The busiest peer alone nearly fills a core.

## Congestion control

The receiver schedules every message longer than one segment, fewest remaining bytes first. Waiting
improves a message's priority, so none starves. Two limits apply to its grants:

- **Each peer's window** is its measured delivery rate times a target round trip, plus about 3 µs of
  the link. The time from a grant to its last byte covers a busy sender, the core and the downlink.
- **The link's budget** is what arrived in the last round trip, plus 5 µs of the link, plus twice the
  unused capacity. A full downlink then queues about 5 µs.

A sender keeps about one 2 µs burst in its NIC, so a short message waits for little else. Neither
priorities nor ECN are needed. `--congestion-control` selects the alternatives (simulated, 64 hosts, FIFO):

| Design | Short p50 / p99, µs | Slowdown p50 / p99 |
| --- | --- | --- |
| Grants with a delay window (default) | 8.7 / 16.0 | 4.4 / 20 |
| Grants alone | 9.2 / 23.7 | 4.5 / 38 |
| This engine with Homa's default grant and burst sizes | 28.4 / 203 | 5.9 / 35 |

Homa itself relies on switch priorities, and was not run.

## Failures of scale (simulated)

| `tframe scenario` | Result |
| --- | --- |
| `aliasing` | 208,034 messages in flight on one session, with sequence wrap and duplicates: no misplaced byte. Duplicates from before a wrap caused one resend |
| `hashing` | With 1,000 peers, the busiest core has 1.01 to 1.07 times the mean: both keys, addresses only, one NAT address, and skewed peers |
| `firewall` | 59,904 entries at 1,000 hosts, and no drop after 35 s of idleness. When all are blocked at once, all deliver over TCP within 329 ms. When 292,995 pairs open at once, 63,966 succeed and the rest fail explicitly |
| `incast` | 200 and 999 senders finish within 1.08 times the link's minimum, with no retransmission. The exception is 999 × 1 KB into a 512 KB buffer: 1.41 ms against 0.34, with exactly the dropped bytes resent |
| `recovery` | On 24 hosts, p99 stays under 17 µs through a crash or the loss of a rack. After incast, a rack restart and 150% load together, it is under 50 µs again in 385 ms |
| `overload` | At 150% load the link carries 0.93 framed and 0.97 in fallback, and no short message is refused |

## Against kernel TCP and QUIC (wall-clock)

`tframe bench --hosts 4 --link-gbps 1 --load 0.8 --duration-ms 5000`, through the emulated firewall and
NAT. At this rate the 50 µs target scales to 1,250 µs. Every run delivered every message.

| Switch | Transport | Short p50, µs | Short p99, µs | Slowdown p50 / p99 |
| --- | --- | --- | --- | --- |
| FIFO | `framed` | 105 | **330** (317–334) | 3.6 / 16 |
| FIFO | `tcp-tuned` | 299 | 1,122 (1,098–1,122) | 8.3 / 346 |
| FIFO | `quic` | 461 | 2,327 (2,146–2,802) | 8.6 / 19 |
| FIFO | `tcp` | 5,407 | 131,596 (130,023–160,432) | 4.1 / 110 |
| Priority | `framed` | 50 | 146 (86–410) | 3.4 / 15 |
| Priority | `tcp-tuned` | 78 | 266 (151–477) | 11.9 / 451 |

The noise floor's p99 was 11 to 827 µs in these runs. On a quieter machine (12 to 32 µs), the first two
rows were 291 (287–293) and 1,090 µs. Given the emulator's delays, the simulator predicts 92 µs at p50
and 272 µs at p99, at the same utilization of 0.794. It omits the machine's stalls, which lengthen the tail.

Beside bulk kernel TCP (`--tcp-share`), both sides deliver what they offer. A FIFO switch then puts
TCP's queue ahead of short messages:

| TCP's share of the load | Short p99 with priorities, µs | With FIFO, µs |
| --- | --- | --- |
| 10% | 258 (157–485) | 4,555 |
| 50% | 234 (176–252) | 7,733 |
| 90% | 172 (134–174) | 6,062 |

A 200-to-1 incast at 1 Gb/s (`--hosts 201 --workload incast`, one run each) gave these multiples of
the link's minimum time. Only 4 MiB on the small buffer resent anything (1.1%).

| Switch buffer | 1 KB | 64 KB | 4 MiB |
| --- | --- | --- | --- |
| 16 MB | 2.6 | 1.03 | 1.00 |
| 512 KB | 3.8 | 1.07 | 1.01 |

## Host cost (wall-clock)

[`tframe rate`](../docs/rate.md) with 800 peers and 200 to 1,000 bytes, on one core unless stated. A call is
one message sent and one received. The last column is the commit in `journal/baseline.md`.

| Options | tframe | In the same runs | First version |
| --- | --- | --- | --- |
| `--device ring` | 2.03 million calls/s (1.94–2.05) | Raw ring 6.3 | 1.02 |
| `--device ring --cores 4` (12 peer threads) | 5.9 million (5.6–5.9) | One core 2.1; raw ring 18 | 2.3 |
| `--device ring --peers 1 --depth 1024 --size 32` | 10.9 million (10.3–10.9) | | 3.3 |
| `--device ring --peers 10000` | 1.13 million (1.12–1.16) | 1,000 peers 2.02 | 0.05 |
| None (veth) | 365,000 (363–395) | Raw 498,000; `tcp-tuned` 110,000; `quic` 67,000 | 277,000 |
| `--device xdp` | 363,000 (347–366) | Raw 448,000 | |
| `--peers 10000` | 284,000 (276–290) | 1,000 peers 362,000 | 218 |
| `--cores 10` | 2.27 million (2.25–2.29) | Eight cores 1.97 | 1.96 |
| `--peers 1`, round trip p50 | 6.6 µs (5.6–6.6) | `tcp` 12.1 (12.0–15.7) | 7.0 |
| `--peers 4 --size 4194304` | 38 Gb/s (36–39) | `tcp` 21; `tcp-tuned` 40 | 31 |

When the virtual machine's host was busy, the first row fell to 1.6–1.9 million. Short calls take 1.00
packet per message. With one engine, an idle peer takes 3.4 to 3.9 KB and an idle endpoint 0.03% of a core.

These figures use `Poller::poll_with`. On the ring, owned events reach 1.67 million calls/s, the tokio
handle 0.99 million (0.87–1.26) and the blocking handle 0.78 million (0.77–1.13). A handle uses a second
core. On veth, in thousand calls/s, from runs that varied by up to a factor of 2, and 4 for tokio with one peer:

| Peers | Bytes | Poll | tokio | Blocking | Fallback | `tcp` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 32 | 162 | 37 | 104 | 52 | 54 |
| 1 | 700 | 124 | 34 | 84 | 51 | 54 |
| 1 | 65,536 | 15.1 | 8.5 | 9.0 | 7.0 | 16.9 |
| 1 | 4 MiB | 0.32 | 0.27 | 0.26 | 0.15 | 0.14 |
| 1,000 | 32 | 323 | 267 | 261 | 73 | 93 |
| 1,000 | 700 | 230 | 179 | 225 | 71 | 77 |
| 1,000 | 65,536 | 15.4 | 15.0 | 14.7 | 15.9 | 18.8 |
| 1,000 | 4 MiB | 0.35 | 0.37 | 0.40 | 0.20 | 0.22 |

## On many machines (wall-clock)

[`tframe fleet`](../docs/fleet.md) on virtual machines of one or two cores, 2 ms apart on a tunnelled network of
a few hundred Mb/s. No run broke a promise. Without faults, latency there is about that of `tcp-tuned`.
Cells are p99 round trips in ms, from one run each; they vary by 30% or more, and ∞ means that over 1%
of the calls failed. `journal/fleet-runs.md` has the options and the other runs.

| Machines | Endpoints | Traffic | Stayed framed | Short: tframe / `tcp-tuned` | Long: tframe / `tcp-tuned` |
| --- | --- | --- | --- | --- | --- |
| 16 | 16 | All-to-all | 100% | 10.3 / 11.7 | 106 / 148 |
| 100 | 1,000 | All-to-all | 100% | 19.2 / 21.5 | 120 / 127 |
| 205 | 205 | All-to-all and a 200-to-1 incast | 100% | 16.1 / 13.3 | 165 / 270 |
| 16 | 224 | Both, with kills, pauses and partitions | 91.6% | ∞ / ∞ | ∞ / ∞ |
| 100 | 1,000 | The same | 98.3% | 2,114 / 133 | ∞ / ∞ |
| 205 | 205 | The same | 97.3% | 37 / 23 | ∞ / ∞ |

## Missed targets

| Target | Measured | Bottleneck |
| --- | --- | --- |
| `bench --link-gbps 25 --attach ring` keeps up, with p50 of 15 µs and p99 within 25 µs of the noise floor | On one machine, utilization 0.80, p50 23–26 µs and p99 75–102 µs (0.5–2.1 ms in runs that shared CPUs). On two others, 0.53–0.80, refusals in four runs of six, p50 of 70 µs or more and p99 of 68 ms or more | 28 polling threads at their CPU limit, mostly in cache misses between cores. It needs one endpoint per core: one core serves a peer, and a single endpoint delivers 0.50 |
| Long messages keep up at 100 Gb/s (simulated) | Slowdown p99 1,737; 13 refused | CPU. Without CPU costs, 0.79 is delivered within 40 ms |
| 50 µs at the cost of `AF_PACKET` (simulated) | 53.5 µs with 24 engines | 4 µs of kernel time per packet sent |
| Four cores reach 3.2 times one | 2.8 times | Not isolated. The raw ring reaches 3.0 times, and four separate endpoints 3.5 |
| 80% of the raw veth rate | 73–79% | Cache misses on peer state after each system call |
| A round trip of half kernel TCP's | 0.42–0.54 | On the boundary |
| Handles reach half the poll rate | Ring: 0.38–0.62; 32-byte pipelining: 0.2–0.4; tokio with one outstanding call: 0.25 | Locks and reference counts on the application thread; thread wake-ups |
| Fallback is as fast as `tcp` | 0.8–1.1 times, and 0.4 for one peer at 64 KiB | Session state, a checksum and a copy on each side |
| 10,000 peers cost at most 1.5 times as much as 1,000 | Ring 1.8 times; veth 1.3 | 26 MB of peer state leaves the cache |
| An idle peer takes at most 4 KB | 4.7 KB with four engines and 800 peers | The figure includes each engine's fixed memory |
| A 1 KB wall-clock incast finishes within 1.1 times the minimum | 2.6 times | 200 processes take longer to wake than the link needs |
| No more failed calls than `tcp-tuned` under faults | 0.75% against 0.35% on 100 machines | Redialling 3,600 sessions on two cores takes up to 3 s; a killed process sends no FIN |
| A run on 1,000 machines | The largest run with records has 205 | The records of the one run on 1,000 were lost |

## The service benchmark, at f4fef28 or earlier

The [service benchmark](../docs/benchmarks.md#services) runs a `recv` loop with default settings. CPU use, in
percent of a core, is the median of three runs of its `cpu` suite:

| Calls/s | Server | Client | p50 | tonic's server | tonic's client | tonic's p50 |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 11.2 | 14.2 | 0.27 ms | 10.5 | 16.8 | 0.29 ms |
| 10,000 | 49 | 58 | 0.26 ms | 51 | 81 | 0.35 ms |

The other figures are single runs on a shared machine.

| Case | Result |
| --- | --- |
| `overload server short 50ms`, 2 and 10 times | Goodput 1.0 of the capacity or more; 99.9% of the excess refused |
| `overload link 50ms`, 2 times, one sender | Goodput 0.84–1.06 framed, and 0.38–0.91 in fallback |
| `overload link 50ms`, 10 times, 200 senders | Goodput 0–0.2, in an earlier version |
| `isolation long`: paused, dead, greedy | Another client's p99 is 4.5, 5.6 and 15 ms; alone, 4.2–9.5 |
| `shared-cores` with 1, 8 and 40 busy loops | Short p99 1.4, 1.9 and 1.4 times kernel TCP's; 4 MiB goodput 0.90, 0.35 and 0.46 of it |

In a cold start of 100 saturated machines, up to 16% of the calls failed.
