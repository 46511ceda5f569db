# Running an `Endpoint`'s engine on the thread that waits

All figures are wall-clock on veth, on six cores of a shared virtual machine with a load average of 20 to 50, unless marked simulated.
Ratios are medians of three pairs alternated with length-prefixed, batched tokio TCP (`service-benchmark echo`).

## The problem

A tokio service was slower on tframe than on TCP. At 1,000 calls/s a call took 8.3 context switches against 2.6, with a p50 of 243 µs
against 133, and 269 µs of CPU against 126. With three busy peers and a known link rate it used 12 times TCP's CPU (18 µs against 1.5).

## Batching with a known link rate

A paced link joined only records that were 15/16 full, to save padding, so a call took 1.2 packets. Records now join unless the pacer
has half of the backlog at which short messages wait. By itself, in a prototype, that raised 56,000 calls per CPU-second to 157,000.
A larger burst limit gained nothing. We feared that the padding would cost latency at 80% load. Simulated, for 100 ms after 250, one seed:

| Hosts | Short p99 before, after (µs) | Slowdown p99 before, after |
|---|---|---|
| 2 | 36.4, 20.2 | 42.8, 15.7 |
| 4 | 23.8, 22.7 | 31.6, 25.1 |
| 32 | 25.7, 24.8 | 33.3, 34.8 |

## Options for the engine

| Option | Result |
|---|---|
| Keep the engine thread, with cheaper timers and later receipts | 1.4–1.5 times TCP's CPU (prototype) |
| The engine under one mutex, as a tokio task | TCP's CPU at light load with a `timerfd` and 8 ms receipts, 1.36 times with tokio's timer and 1 ms (prototype). But a worker would wait for the lock during another's system calls, and so would the application once a thread took over |
| Lend the engine (chosen) | Between turns it is under the channel's lock, so a send is written once. During a turn, and on its own thread, others use the queues. So the high-load path is the old one |
| An engine per tokio worker | Not built. Each of an endpoint's engines is its own task, which tokio places freely |

The borrower waits on one epoll descriptor. Registering duplicates of the device's descriptors would save a system call per wake-up, but a
blocked runtime would then keep the device open after a shutdown. Tokio 1.55 has no query for its I/O driver, so the first registration
catches a panic. An attached endpoint uses the same worker and loans, which removed its relay loop.

## What each later change gained

| Change | Result |
|---|---|
| First version | CPU at 1,000 calls/s: 1.52 times TCP's on a current-thread runtime, 1.89 on a multi-thread one |
| The dequeue wakes the driver task, which no longer yields after each message | Multi-thread: 4,200 futex calls a second fell to 870, and 1.92 to 1.39 |
| A 1 ms timer in case no dequeue follows | Worse: 1,200 more timer settings a second, and 1.69 on one thread. The engine's thread covers that case |
| Postponing a timer that is about to expire needlessly | Within the noise |
| A turn ends at its first pass with messages | DPDK, 800 peers: 0.47–0.72 million calls/s before, 0.69–0.78 after |
| Receipts of replies after 8 ms instead of 1 | 1.27 to 1.05 on one thread. Not kept: in the prototype, with 3% loss the slowest call took 14 ms instead of 8 |

## Result

| Relative to TCP, without and with `link_gbps = 25` | Current-thread | Multi-thread |
|---|---|---|
| 1,000 calls/s: p50; CPU | 0.93, 1.02; 1.27, 1.43 | 0.99, 0.95; 1.33, 1.36 |
| 10,000 calls/s: p50; CPU | 0.99, 0.92; 1.02, 1.01 | 0.95, 0.98; 0.96, 1.05 |
| One busy peer: CPU | 1.80, 1.81 | 0.40, 1.29 |
| Three busy peers: CPU | 1.83, 1.84 | 0.63, 0.58 |
| Beside 4 MiB requests on 1 Gb/s: p99; CPU | 0.20, 1.00; 5.6, 5.1 | 0.78, 0.32; 4.3, 7.2 |

The multi-thread TCP baseline is poor and erratic, at 4 to 30 µs per call against 2 on one thread, probably because its writer task runs after
each request. Those ratios flatter tframe, which took 5.4 to 11 µs. With three busy peers, 45% of tframe's time was in the kernel and about
22% in the handle, mostly atomic operations and four readings of the clock per call. Beside long messages the cost is 22,000 wake-ups a
second, for about 11 KB per exchange of a grant and its data.

With 800 peers and one call to each (`tframe rate --interface tokio --direct`), three runs made 0.53, 1.93 and 2.87 times the calls per core of
that command's `tcp`. On DPDK the handle made 0.52, 0.51 and 0.78 of a `Poller`'s, the last beside a slow `Poller` run.

## Saturation

Sixty senders offered 0.3, 0.9 and 2.7 million calls/s (`service-benchmark saturation`; one run each, thousands of replies in the worst second):

| Server | A late pass reads up to 256 batches | It reads for a quarter of the time since the last, and extra passes are spaced from their end |
|---|---|---|
| `Poller`, one CPU | 299, 0, 0 | 299, 375, 381 |
| `Endpoint`, one CPU | 0, 63, 0, and twice no recovery | 70, 102, 104; in a run under `perf` 26, 46, 23 |
| `Endpoint`, two CPUs | 115, 58, 115 | 154, 150, 141 |

Both columns already apply the commands of all reported messages in a pass, with a window that covers two passes. The right one also
lengthens a borrower's batches with its turns. These changes were not measured singly.

## Mistakes

- A recall skipped the step that follows a batch of commands, so dequeues just before it left the window closed for good. It first looked like
  a flaky packet count in another test.
- A queued send carried its timeout, which restarted after a pause of the process. It now carries the deadline.
- The last drop also waited for replies, and so for a caller on the same thread. A caller learns of a lost reply anyway.
