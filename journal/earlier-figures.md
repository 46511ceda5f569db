# Figures of earlier commits

[docs/performance.md](../docs/performance.md) has only figures of the present code. These stood there at 0910a548. Most were measured at aa69945 or at commits between it and e6877ed2, on 32-vCPU AMD EPYC virtual machines.
Where no newer figure exists, the measurement needs more cores or machines than were free, or was not repeated. [release-figures.md](release-figures.md) has an older set.

The figures that replaced them were taken shortly before the last change to the code, 3df0995d: loss at 3f86d72e, gRPC at e761857e with the proxy of 3f86d72e, and `rate` at 08366e74.
Every later run of `demo` shared its cores, with a machine noise of 11 to 71 ms, and was discarded. One run of the code of 0910a548 on nine cores of a busy machine had a short p99 of 1,122 µs,
against 4,456 for `tcp-tuned` and 130,548 for `tcp`. Three more runs of `rate --device dpdk --interface tokio`, at 3f86d72e, made 732,000 to 820,000 calls/s.

## One host at full rate (wall-clock)

At 3df0995d. Each row is five runs of 10 s on one of three machines, most of them disturbed by other guests. "Suspended" is the share of the time for which the rig's threads had no CPU.

| Machine, cores | Held | Suspended, % | Short p50, µs | Short p99, µs | Idle p99, µs | Refused, thousands | Peer moves/s | Page faults/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, 8 | The last | 3.9, 3.8, 0.8, 2.1, 0.0 | 889, 60, 28, 218, 20 | ∞, ∞, 1,278, ∞, 84 | 473, 65, 177, 186, 49 | 2,907, 404, 23, 1,060, 0 | 265, 125, 21, 197, 0 | 12,428, 4,300, 17, 7,846, 84 |
| A, 6 | The last | 2.9, 0.6, 0.8, 1.3, 0.0 | 655, 38, 145, 160, 28 | ∞, 1,376, ∞, ∞, 133 | 181, 7,012, 162, 61, 46 | 5,406, 0.2, 2,063, 1,625, 0 | 208, 41, 42, 27, 41 | 17,557, 161, 911, 1,866, 97 |
| B, 8 | All | 0.9, 1.0, 0.0, 0.3, 0.7 | 25, 25, 19, 23, 25 | 860, 1,237, 84, 149, 791 | 153, 741, 45, 52, 138 | 0 | 3, 3, 1, 2, 11 | 58, 119, 93, 161, 207 |
| B, 6 | None | 0.7, 0.7, 0.2, 0.7, 0.3 | 80, 77, 41, 124, 59 | ∞, 186,647, 12,583, ∞, 249,561 | 578, 264, 453, 60, 98 | 666, 611, 147, 797, 240 | 40, 44, 30, 40, 36 | 644, 817, 244, 796, 848 |
| C, 8 | All | 1.2, 0.9, 0.0, 0.0, 0.0 | 27, 24, 18, 17, 17 | 1,769, 2,523, 72, 64, 64 | 379, 3,195, 40, 35, 34 | 0 | 32, 12, 0, 1, 0 | 110, 310, 80, 76, 84 |
| C, 6 | The last three | 0.7, 1.4, 0.0, 0.0, 0.0 | 93, 133, 18, 17, 17 | ∞, ∞, 75, 70, 71 | 170, 39, 42, 35, 35 | 364, 1,552, 0, 0, 0 | 45, 33, 1, 3, 2 | 1,008, 1,385, 84, 77, 74 |

Each run offers about 40 million messages. None was duplicated or corrupted, and one failed, in the first run on six cores. Other options had one run each of 2 or 3 s on machine A while it was quiet, on eight cores unless stated:

| Options | Held | Utilization | Short p99, µs |
| --- | --- | --- | --- |
| `--stall-ms 20` | Yes | 0.80 | 85 |
| `--stall-ms 200` | No; 6,584 refused | 0.80 | 158,335 |
| `--submit any` | No | 0.73 | ∞ |
| `--tls` | Yes | 0.81 | 289 |
| `--interface tokio --cores 10` | No | 0.31 | ∞ |
| `--cores 4` | No | 0.48 | ∞ |
| `--cores 3 --link-gbps 13`; `18` | Yes; no | 0.79; 0.42 | 102; ∞ |
| `--workload query`; `fan-out` | Yes; yes | 0.79; 0.80 | 67; 92 |
| `--workload skewed` | No; the rig's thread of the busiest peer is saturated | 0.73 | 111,149 |
| `--workload key-value` | No; host 0 is saturated, and one thread of the rig | 0.66 | ∞ |

## Overload (simulated)

The [admission rule](../docs/library.md#overload) with the default timeout, one run each. The waits are the p99 of the accepted short messages.

| Overload | Goodput | Lasting wait, ms | Wait in the first 0.15 s, ms |
| --- | --- | --- | --- |
| One sender at twice and ten times 1 Gb/s (`scenario deadlines`) | 0.97 of the link | 73 at most | 73 |
| 200 senders at twice 1 Gb/s | 0.94 of the link | 34 | 158 |
| 200 senders at ten times 1 Gb/s | 0.94 of the link | 36 | 478 |
| One engine at 1.6 and 2.4 times its capacity (`scenario overload --case engine`) | 8.6 Gb/s, against 8 without a backlog | 57 and 91 | |
| The same at ten times (`--case engine-16 --cost-scale 6.25`, with marks from 1 ms of backlog) | 1.6 Gb/s, against 1.3 | 3,400, against a target of 200 | 3,000 |

## Stated and measured link rates

Short p99 at 80% load, from one run each. The simulated rows are `tframe sim --hosts 8 --device ring` for 1,500 and
60 ms, and `--device free` for 30 ms, with `--stated-gbps`, `--halve-after-ms` or `--endpoints-per-host 4 --separate-processes`.
The wall-clock rows are round trips of [`tframe fleet`](../docs/fleet.md), with `--workload lanmark` and with `--rate 4000 --long-share 0.0021`.

| Link | Right rate | None | 2× | 10× | Halved | Four processes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Gb/s, simulated, µs | 252 | 299 | 344 | 336 | 295 | 868 without shared memory |
| 25 Gb/s, simulated, µs | 19.6 | 25.0 | 21.9 | 21.9 | 23.8 | 49 without shared memory |
| 100 Gb/s, simulated, µs | 16.3 | 20.5 | 19.2 | 20.1 | 18.0 | 33.0 without shared memory |
| Four hosts behind 200 Mb/s token buckets, wall-clock, ms | 2.0 | 2.2 | | 2.1 | | 2.9 |
| 16 machines limited to 100 Mb/s, wall-clock, ms | 17.2, 18.3 | 17.0, 17.2 | 17.4 | 17.9 | | 25.1 |

On the 16 machines, whose network is tunnelled, one run without a stated rate gave 17.3 ms against 946 ms for
`tcp-tuned`. Of 2,063 long calls with a 5 s timeout, `tcp-tuned` failed 1 and tframe refused or failed 52.

With 50 µs of interrupt moderation, eight simulated hosts on `AF_XDP` have a short p99 of 108 µs and a utilization of 0.71 at an offered 0.77, so long messages do not keep up
(`journal/fast-links.md`). `journal/paced-grants.md` has 90% load and other traffic.

Beside one or four CUBIC flows on a 200 Mb/s drop-tail queue of 30 ms, backlogged long messages took 72 to 109 Mb/s (wall-clock).
`--congestion-control` selects two simpler designs, which `journal/congestion-control.md` compares.

## Against kernel TCP (wall-clock)

`tframe demo`: four hosts at 80% of 1 Gb/s, through the emulated firewall and NAT. At this rate the 50 µs
target scales to 1,250 µs. Every run delivered every message. The machine noise's p99 was 22, 34 and 311 µs.

| Transport | Short p50, µs | Short p99, µs | Slowdown p50 / p99 |
| --- | --- | --- | --- |
| `framed` | 102 | **281** (279–453) | 3.2 / 22 |
| `tcp-tuned` | 301 | 1,098 (1,090–1,098) | 8.4 / 352 |
| `tcp` | 5,800 | 132,121 (130,548–133,169) | 4.2 / 114 |

## Loss and distance (wall-clock)

One host sends 24 messages of 4 MiB to another, with random loss in both directions. Kernel TCP uses BBR.
Other cores of the machine were busy.

```sh
printf 'link_gbps = 1\nlink_delay_ns = 2500000\n[faults]\nloss = 0.01\n' > lossy.toml
(echo time_ns,source,destination,request_bytes,reply_bytes; yes 0,0,1,4194304,0 | head -24) > bulk.csv
tframe bench --hosts 2 --network lossy.toml --trace bulk.csv --transport framed   # or tcp
```

| Link, round trip, loss | `framed`, Mb/s | `tcp`, Mb/s |
| --- | --- | --- |
| 1 Gb/s, 10 ms, 1% | 808 (808–809) | 802 (635–817) |
| 1 Gb/s, LAN, 5% | 874 (871–882) | 890 (885–892) |
| 5 Gb/s, LAN, 5% | 3,458 (2,714–3,517) | 2,934 (2,670–3,022) |

On the first path, neither transport fails any of 5,000 calls a second. Their one-way p99.9 is 18 ms for
`framed` and 22 to 26 ms for `tcp`. One message has at most 1,024 segments in flight, which is 1.2 Gb/s at 10 ms.

## Host cost (wall-clock)

[`tframe rate`](../docs/rate.md) on one core, with 800 peers and 200 to 1,000 bytes unless stated. A call is one
message sent and one received. The virtual machine's host was busy during the slowest run.
The rates on this page are those of commit aa69945 or earlier. In [alternated runs](cost-of-fixes.md), the current
medians for short calls are about 10% lower, with overlapping ranges.

| Options | Calls/s | In the same runs |
| --- | --- | --- |
| None (`AF_PACKET` on veth) | 240,000 (233–277) | `tcp-tuned` 83,000 (82–93). In other runs: raw device 275,000; `tcp` 109,000; `quic` 51,000 |
| `--peers 10000` | 116,000 (86–182) | `quic` 15,000 |
| `--peers 1 --size 4194304` | 569 (306–572) | `tcp` 211; `tcp-tuned` 895 |
| `--device ring`, which no NIC has | 1.83 million (1.82–1.92) | In other runs: raw ring 5.4 million |

These figures use `Poller::poll_with`. A handle with `cores` set uses a second core. In million calls/s, with `--interface`:

| Device | `poll` | `blocking` | `tokio` |
| --- | --- | --- | --- |
| `dpdk` | 1.39 (1.31–1.55) | 0.72 (0.65–0.80) | 0.64 (0.48–0.78) |

## On the DPDK device (wall-clock)

These use DPDK's virtio driver and an [emulated NIC](../docs/benchmarks.md#the-virtio-nic). The machine's host was busy during the slowest run.

| `tframe rate --device dpdk` | tframe | Raw device, in other runs |
| --- | --- | --- |
| 800 peers, one core, four runs | 1.27 million calls/s (1.25–1.33); the release f4fef28 had 1.16 (0.89–1.28) between them | 3.6 (3.2–3.7) |
| `--cores 4` | 4.2 million (4.1–4.9) | 10.0 (8.9–11.1) |
| `--peers 6 --size 4194304`, sent plus received | 28 Gb/s (23–33) | |

`tframe bench --hosts 4 --load 0.8 --attach vhost`, for 1.5 to 2 s. The first row is of 15 runs. Two of
them refused up to 0.02% of the sends as the load started, and one on the busy host refused 0.4%.

| `--link-gbps` | `--cores` | Utilization | Short p50, µs | Short p99, µs | Runs with refusals |
| --- | --- | --- | --- | --- | --- |
| 10 | 3 | 0.79 | 34 (29–70) | 118 (97–3,621) | 3 of 15 |
| 15 | 3 | 0.76 (0.54–0.80) | 124 (49–1,696) | 1,409 (228–112,000) | All |
| 25 | 4 | 0.46 (0.35–0.66) | 1,434 | Over 200,000 | All |

On a heavily loaded machine, at 5,000 instructions per call instead of the present 3,700, alternating with [eRPC](https://github.com/erpc-io/eRPC) on the same NIC (`journal/dpdk-device.md`):

| One core | tframe | eRPC | Tuned eRPC |
| --- | --- | --- | --- |
| 800 peers, million calls/s (six runs) | 0.72 (0.48–1.31) | 0.80 (0.68–1.32) | 1.16 (1.03–1.72) |
| 4 MiB, Gb/s | 15.2 (10.1–15.6) | 6.9 (6.5–9.1) | 8.0 (7.9–8.1) |

Fallback through the TAP interface carried 1.6 Gb/s (1.6–2.2) there.

## On many machines (wall-clock)

[`tframe fleet`](../docs/fleet.md) with `--workload lanmark --duration-s 8 --timeout-ms 3000` from a cold start, on 500 one-core virtual machines that are 1 to 4 ms apart.
Their tunnel takes half of each core, and the hypervisor stalls them for up to 400 ms. Each cell is one run.

| Calls per second and machine | tframe: failed calls; short p50 | `tcp-tuned`, without its first 3 s |
| --- | --- | --- |
| 250 | 0.23%; 6.3 ms | None; 3.3 ms |
| 1,000 | 1.3%; 33 ms | 0.0004%; 5.3 ms |
| 1,000, with `lease_ms = 1500` | 0.25%; 20 ms | |
| 1,000, with TLS | 4.0%; 51 ms | |

At most 0.2% of the sessions used the fallback. [journal/time-breakdown.md](time-breakdown.md#on-500-machines-again) has the
details and the check of the promises. [Stated and measured link rates](#stated-and-measured-link-rates) has 16 machines at 80% load.

## Missed targets

The first row no longer applies: at 08366e74 that scenario refuses nothing.

| Target | Measured | Bottleneck |
| --- | --- | --- |
| No refusal in a simulated cold start of 1,000 skewed peers at 3.3 million calls/s (`tframe scenario hashing --case skewed-peers`) | 1% of the sends are refused | Not isolated |
| `bench --link-gbps 25 --attach vhost --cores 4` keeps up | Three cores keep up at 10 Gb/s | The hosts' cores, which also generate and verify the load |
| 1,000 hosts that start at full load stay under 64,000 firewall entries (`tframe scenario firewall --case cold-start`) | 57,043 entries after 5 ms of load; the whole scenario is unmeasured | Simultaneous dials and extra subflows each take an entry |
| Goodput of 0.9 when a link is overloaded, and parity with TCP on shared cores | Missed when the [service benchmark](../docs/benchmarks.md#services) last ran (`journal/release-figures.md`) | Not isolated |
| At 1.4 times its CPU capacity, the rig keeps 0.9 of that capacity | At 1.7 times, on two cores, with marks from 1 ms of backlog instead of 200: 1.1 to 1.4 of its messages, but 0.7 to 0.9 of its bytes. Its own sends are up to 0.5 s late, and over 2 s on a contended machine | Short messages take the core from long ones, and input takes it from the application (`journal/admission.md`) |
| Utilization of 0.9 at 150% load (`tframe scenario overload`) | 0.879 framed, 0.869 in fallback. A wall-clock 100 Mb/s link has 0.96 on idle cores, and has had 0.82 on busy ones | Not isolated |
| Short p99 of 50 µs a second after `incast-restart-overload` (`tframe scenario recovery`) | 53 µs | Not isolated |
