# Dividing the wall-clock emulator among threads

## Problem

The emulator must not be what a benchmark measures. Four hosts at 1 Gb/s send 440,000 packets a
second through TAP devices, and one core forwards 300,000. At 25 Gb/s over rings they send up to 11
million packets and 10 GB a second, and one core copies 7.7 GB/s between rings.

All figures are wall-clock, on 12 cores of a 32-vCPU virtual machine whose other cores were
saturated. The same binary varied by a factor of two from minute to minute.

## Kernel ports: readers and writers

The first version had one thread per host that both read and wrote its TAP, and one for the model. A
write runs the host's whole receive path, which also sends ACKs and more data, so reads queued behind
writes. `tframe bench --link-gbps 1 --duration-ms 3000`, one run each:

| Threads | Read delay p50 / p99, `tcp` | Read delay p50 / p99, `tcp-tuned` |
|---|---|---|
| Model + 4 ports | 20 / 688 µs | 22 / 1,860 µs |
| Model + 2 readers + 4 writers (kept) | 3.7 / 155 µs | 8.2 / 165 µs |

The first layout would have added more than a millisecond to the baseline's tail. With six threads
the model's thread also reads, and beside bulk TCP it fell 50–140 ms behind; the report flagged it.

A TAP device orphans each packet, which disables TCP Small Queues: kernel TCP would fill the NIC
model's queue as it never fills a real NIC's. So each interface has a token bucket with `pfifo_fast`.
This also exposed a real fault. Framed short packets had socket priority 0 and waited behind bulk TCP
in the host: short p50 was 460–800 µs on a priority switch, and 69 µs once they had priority 6.

## Rings: shards

Options:

1. **A pipeline** of NIC threads and one switch thread, as the simulator's partitions are. Not built.
   The model costs 110 ns a packet, so the switch thread alone stops at 9 million packets a second,
   and every packet would cross cores twice more.
2. **Shards with an atomic clock per link.** Not built: two contended cache lines per packet.
3. **Shards that exchange link work** (kept). Each runs the whole model for some host pairs, so a
   packet is read, modelled and written on one core. It publishes how long it has used each link, and
   occupies its own copy of the link for the others' time. No cache line has two writers, and the
   switch and buffer models are unchanged. A test checks that three shards together never beat the
   link rate.

A NAT hides the inside host from return traffic, so at first all crossing flows of one outside host
shared a shard. That allows four shards for four hosts, and the busiest has a third of the traffic.
Giving each shard's NAT its own residue class of ports makes a return packet name its shard, and
allows one shard for each of the six pairs.

`examples/emulator_capacity.rs` offers 11.0 million packets a second at 25 Gb/s. Million packets a
second delivered, three runs:

| Shards | Payload handle | Link | Delivered | Short latency p50 |
|---|---|---|---|---|
| 1 | `Bytes` | 10 Gb/s, overloaded | 2.0, 1.7, 2.3 | |
| 1 | `Rc`, one pooled buffer per batch | 10 Gb/s, overloaded | 2.2, 3.0, 2.6 | |
| 4 | `Rc` | 25 Gb/s, overloaded | 10.4, 10.9, 9.8 | |
| 6 | `Rc` | 25 Gb/s | 11.0, 11.0, 11.0 | 14, 4.1, 2.4 ms |
| 6 | `Rc` | 15 Gb/s | 6.6, 6.6, 6.6 | 95, 26, 52 µs |

Six shards carry the full rate, but at their limit, with a standing backlog. They do not support a
latency measurement at 25 Gb/s on this machine.

The guess behind `Rc` was that atomic reference counts wait for the stores to the rings. Its gain is
not established: the `Bytes` runs used an earlier generator that lost some flows to the kernel's RST,
and one that lost none reached 3.7 million. In the profile the stall moved to the loads that follow
header copies. What remains is about a fifth copying and half the model. A next step would be to
write a batch's packets to the rings in a separate pass.

## Order between a host's ring and its kernel

The first loop read the kernel port before the rings. A fallback sends RST through the ring and then
a SYN from the same port through the kernel; swapped, the RST removed the new firewall entry, and four
of five runs stalled for about 6 s. The first guess, that kernel packets reached the ring, was wrong.
A shard now reads the rings before it takes a kernel SYN, and eight of eight runs fell back in 0.1 s.

## Sleeping hosts

| Change | Case | Before | After |
|---|---|---|---|
| Engines do not spin before they sleep | 4 hosts on 2 cores, 0.1 Gb/s: short p99, long slowdown p99 | 5.5 ms, 60 | 2.7 ms, 16 |
| Hosts and emulator on separate CPU sets | 201 hosts, 64 KB incast at 1 Gb/s: lateness p50 / p99 | 4.4 / 18.7 ms | 0.009 / 1.3 ms |

The second row was measured together with the first change and with rarer progress queries. The
scheduler wakes a thread on the CPU of its waker, which here is a polling emulator thread. Polling
threads were at first not pinned one by one, because two benchmarks could pick the same CPUs.
`bench-method.md` shows why they now are, and how 12 shards carry 25 Gb/s.
