# The baseline commit

Speed work is measured against `9fbb5549aefec6d23cc1a6aefcad4b8cb3b89cf8`, tagged `baseline`. It is
the first commit at which `tframe demo`, `tframe bench` and `tframe rate` ran on the real data path.

At that commit, `tframe bench --hosts 4 --link-gbps 1 --load 0.8` gave these short p99 values in
three alternating runs of 10 s (wall-clock):

| Transport | Runs |
| --- | --- |
| `framed` | 305, 293 and 469 µs |
| `tcp-tuned` | 7.6, 7.7 and 7.8 ms |
| `tcp` | 129, 131 and 135 ms |

`tcp-tuned` was later improved to 1.1 ms (`baselines.md`), so the row above overstates the lead.

## Total gain at 2583e27

`tframe rate` in calls/s, three alternating runs on an idle machine. `short-message-path.md`,
`fallback-speed.md`, `slow-peers.md` and `host-cost.md` have each change's own gain.

| Case | Baseline | 2583e27 | Ratio of medians |
| --- | --- | --- | --- |
| Ring, millions | 0.77, 1.12, 1.02 | 1.94, 2.03, 2.05 | 1.98 |
| Ring, four cores and 28 peer threads, millions | 1.86, 2.00, 1.87 | 4.02, 4.42, 4.26 | 2.27 |
| Ring, 32 bytes pipelined, millions | 3.33, 3.11, 3.43 | 10.86, 10.34, 10.86 | 3.26 |
| Ring, 10,000 peers, millions | 0.02, 0.11, 0.05 | 1.13, 1.16, 1.12 | 23 |
| Ring, tokio handle, millions | 0.58, 0.87, 0.84 | 0.99, 1.26, 0.87 | 1.17 |
| Ring, blocking handle, millions | 0.67, 0.84, 0.95 | 0.78, 1.13, 0.77 | 0.93 |
| veth, thousands | 277, 324, 254 | 365, 395, 363 | 1.32 |
| veth, 4 MiB | 509, 447, 458 | 588, 539, 565 | 1.23 |

Short p99 at 1 Gb/s got 5% worse: 272, 276 and 281 µs against 291, 287 and 293, while long slowdown at
p50 fell from 4.2 to 3.6. Four cores reach 5.9 million with 12 peer threads, which became the default.

## With wire version 2

Three alternating runs each. The host of the runs against 571d58f was busy at first.

| Case | Earlier commit | Version 2 |
| --- | --- | --- |
| Ring, million calls/s, baseline against d89a4b4 | 1.11, 1.17, 1.17 | 1.78, 1.62, 1.78 |
| Default device on veth, thousands, the same | 290, 337, 343 | 205, 276, 287 |
| Ring, millions, 571d58f against 7af0675 | 1.33, 1.50, 1.96 | 1.13, 1.68, 1.74 |
| Default device, thousands, the same | 263, 283, 312 | 179, 236, 288 |
| `--device packet`, thousands, the same | 207, 209, 289 | 183, 227, 287 |
| With 10,000 peers | 180, 87, 222 | 86, 116, 182 |
| With one peer and 4 MiB, calls/s | 453, 378, 692 | 306, 569, 572 |
| `demo`, short p99 in µs, the same | 291, 289, 283 | 285, 281, 283 |
| 800 hosts with ring costs, simulated, short p99 in µs, 571d58f against d89a4b4 | 22.9 | 27.0 |

The default device lost its `AF_XDP` transmit path, which worked only on veth.
