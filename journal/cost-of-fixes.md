# What the fixes cost

aa69945 and 05b1b9f, which has every fix and [one that was then undone](bugs/closed-loop-of-long-calls-is-shed.md), ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each figure is the median, with the range.

| Command | Figure | aa69945 | 05b1b9f |
| --- | --- | --- | --- |
| `rate` | Thousand calls/s | 256 (248–283) | 228 (225–261) |
| `rate --device dpdk` | Thousand calls/s | 1,225 (1,009–1,397) | 1,101 (1,063–1,266) |
| `rate --device dpdk --interface tokio` | Thousand calls/s | 786 (617–839) | 705 (701–722) |
| `rate --peers 1 --size 4194304` | Calls/s | 530 (369–576) | 358 (346–580) |
| `rate` | Bytes of memory per peer, fixed costs included | 4,259 (4,259–4,305) | 5,734 (5,693–5,739) |
| `rate` | Percent of a core, 100 to 300 ms after the load on 800 peers has ended | 0.02 (0.02–0.03) | 39 (17–45) |

The median rates of short calls are about 10% lower, and the ranges overlap. Long calls ran at about 360 or 560 a second in both versions.
The CPU use after a load is brief, and was not traced: over 12 s it was 0.8% of a core against 0.5%, in one run each on a busy machine.

Every run of `demo` and of `bench --hosts 4 --link-gbps 10 --attach vhost --cores 3` exited with 0. Their short p99 was recorded in the same way at earlier commits:

| Command | Commit | aa69945, µs | That commit, µs |
| --- | --- | --- | --- |
| `demo` | 5b6ce7f | 285 (281–289) | 285 (281–289) |
| `bench` | 6f07574 | 228 (157–545) | 130 (122–138) |

Each bug's file states what its fix costs in availability.
