# The emulator as a vhost-user back end

**Problem.** Four hosts at 25 Gb/s deliver about 11 million packets a second. With rings that takes 12 shards and
one endpoint per core, because a shard copies each payload twice and serves whole flows. Three cores per host
and 12 for the emulator leave a quarter of a 32-core machine free. A virtqueue also has one consumer, while
the firewall needs both directions of a flow on one thread.

## Options

Only the last was built for `tframe bench`. The others were rejected on estimates from `emulator-threads.md`.

1. **NIC threads between virtqueues and rings.** Four copies, and eight threads before the first shard.
   `tframe rate` uses it, because its peers are on a ring and there is no model.
2. **Shards that share the virtqueues.** It needs atomic reservations, and 12 flows of equal load.
3. **Readers, shards and writers that pass headers** (kept). The payload stays in the sender's buffer until the
   writer has copied it, once. Four hosts take two readers, six shards and four writers.

With 3, a packet in a long queue or held by a firewall would block its sender's ring, which completes in
order. So a shard copies a packet that has stayed for 100 µs.

rust-vmm's queues have no packed rings, so the back end is written here. DPDK resets the device several times
while it configures a port, and frees the rings each time. A ring is therefore polled only after its first kick.

## Results

`tframe bench --hosts 4 --load 0.8 --attach vhost --cores 3 --duration-ms 1500`, wall-clock, three runs on an
idle machine, whose noise p99 was 14 to 37 µs. Latencies are in µs.

| Gb/s | Utilization | Refused | Short p50 | Short p99 | Emulator's lateness p50 / p99 |
|---|---|---|---|---|---|
| 5 | 0.80, 0.80, 0.80 | 0 | 33, 32, 33 | 105, 99, 101 | 0 / 30–36 |
| 10 | 0.78, 0.79, 0.79 | 0 | 41, 41, 36 | 160, 184, 127 | 0–1 / 10–37 |
| 15 | 0.78, 0.78, 0.78 | 0 | 100, 94, 87 | 700, 377, 342 | 1–5 / 41–63 |
| 20 | 0.59, 0.63, 0.59 | 52–11,497 | 268, 189, 215 | 28,000 or more | 1–3 / 41–67 |
| 25 | 0.45, 0.49, 0.44 | 4,887–241,488 | 569, 338, 385 | 445,000 or more | 1–3 / 44–81 |

We expected the emulator to be the limit. The hosts are: at 25 Gb/s the short messages alone saturate their
three cores, which also generate, verify and record the load. So the emulator has not carried the full rate.

The load generator at first gave each destination to one core for 20 ms at a time, although a pair has a subflow on
each. At 10 Gb/s the busiest core had 1.53 to 1.60 times the mean. It now divides a destination's messages
among its owners, and the ratio is 1.10 to 1.22; the engines' balancing changed in between too.

Three other machines had busy hosts, with a noise p99 of up to 106 ms. There 15 Gb/s held in none of twelve
runs, and 10 Gb/s in three.
