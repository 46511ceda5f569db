# The ring device

**Problem.** Kernel paths carry about 0.3 million packets per second per core. Lanmark's rate needs a stand-in for a zero-copy NIC queue. A prototype with fixed slots carried 9.3 million 700-byte packets per second one way.

**Design.** One byte ring per pair of queues, so that no two threads write the same index. Entries have variable size and start on a cache line: a 700-byte packet moves 12 lines, and a burst needs no second ring. An entry near the end of the buffer runs into an overflow area instead of wrapping. The consumer reads in place.

`raw_rate ring 700 256`, wall-clock: million packets per second that one core both sends and receives, as median (range) of 19 alternating runs on a busy virtual machine. The highest values are runs in which the hypervisor put both threads near each other.

| Variant | Rate | Own gain |
|---|---|---|
| As built | 5.5 (4.6–23.6) | |
| No prefetching | 3.7 (3.2–25.6) | prefetching at both ends: +48% |
| Only the consumer prefetches | 4.4 (3.7–28.7) | the producer's `prefetchw`: +26% |
| Position published after each packet | 4.0 (2.4–20.9) | batching: +38% |
| Prefetch distance halved | 5.7 (4.0–25.0) | noise |
| Prefetch distance doubled | 5.4 (4.4–25.7) | noise |
| 512 KiB ring | 5.3 (4.6–20.3) | noise |
| 8 MiB ring | 6.7 (5.3–22.6) | +22%, not taken |

5.5 million each way is 11 million packets per second through one core. The prototype's forwarder, measured on an idle machine, did 10.8 million each way, so this is half of that; no profile separates the machine's load from the design. The round trip is 1.3 µs (1.2–1.7), and bursts reach 140 Gb/s (93–263).

The 8 MiB ring is probably faster because the lines that the producer reuses have left the consumer's cache. It was not taken because memory grows with the product of the queue counts: 4 × 8 queues would take 512 MiB.

The steering table is read only after the other side has steered a flow. Its two random reads were 6–7% of the host core in `tframe rate --device ring`.

`prefetchnta` at the consumer, to keep ring lines from evicting the engine's state, was inconclusive in `tframe rate --device ring`: 1.77 (1.66–2.10) against 1.62 (1.50–2.32) million messages per second in 3 runs, with a timer experiment in the same build.
