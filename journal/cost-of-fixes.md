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

## The fixes after 0910a548

0910a548 and 65d7ac71 ran alternately, four times each, on a 32-vCPU AMD EPYC virtual machine. The second has the fixes of attached
replies, the proxy, awaited calls, handshakes and the first version of the new admission rule, and also the tuning of f878963d. No fix was measured alone here.

| `bench --peers 799 --attach vhost --cores 8 --link-gbps 25 --load 0.8 --duration-ms 10000` | 0910a548 | 65d7ac71 |
| --- | --- | --- |
| Runs that hold | 2 of 4; the others refused 58,634 and 5,595 | 4 of 4 |
| Short p99, µs | 2,654, 12,059, 101, 110 | 153, 96, 82, 77 |
| Idle p99, µs | 88, 260, 47, 48 | 50, 50, 47, 45 |
| Suspended time, % | 0.55, 1.36, 0.16, 0.18 | 0.22, 0.12, 0.03, 0.02 |

The older commit met more steal time in every pair, so this shows no loss, and does not show a gain.

| `rate --device dpdk` | 0910a548 | 65d7ac71 |
| --- | --- | --- |
| Thousand calls/s | 1,366, 966, 1,244, 1,206 | 897, 1,276, 1,397, 1,152 |
| Bytes of memory per peer | 5,662 to 5,744 | 6,394 to 6,522 |
