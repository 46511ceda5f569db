# Making a wall-clock benchmark trustworthy

## Cleanup

Named namespaces and `ip` commands leave state behind after SIGKILL, and need iproute2. Anonymous
namespaces configured over netlink end with their last descriptor, and hosts get SIGKILL when the
coordinator ends. So there is no signal handler and no cleanup code to fail.

`/dev/net/tun` has mode 0600 on some systems, which a user namespace does not help with. A veth pair
with a packet socket on the far end carries the same virtio headers through the same code. As an
unprivileged user, `tcp-tuned` at 1 Gb/s had a short p99 of 8.4 ms on veth against 7.8 ms on TAP.

## Knowing when the emulator is the bottleneck

The first idea was the share of time that a thread is busy. It says little: a polling thread's batches
shrink until it is always busy, and the ring emulator showed 0.6 at 1 Gb/s and 0.95 at 5 Gb/s while
it was 0.2 and 3.4 µs late. Lateness of deliveries alone misses overload too, because an overloaded
shard leaves packets in the rings and is punctual with those that it takes: 35 µs late at p50 with a
backlog of half a second. So the verdict uses both lateness and the time since a queue was last empty,
less the noise floor, relative to the latency being reported.

## Several cores per host

Peers move between engines during a run. A fixed table of senders would turn every later send into a
hand-off, and asking the engine for each message lets two cores disagree, so that a message is sent
twice or never. The cores share one snapshot of the owners per 20 ms of schedule time.

## The simulator against the benchmark

4 hosts, 1 Gb/s, 80% load, 5 s, one engine. The simulator has `--device packet`, and `nic.delay_ns =
4300` to add about the emulator's median read delay and lateness.

| | Short p50 | Short p99 | Short p99.9 | Utilization |
|---|---|---|---|---|
| Simulated, reference delays | 84 µs | 266 µs | 313 µs | 0.794 |
| Simulated, emulator's delays | 90 µs | 274 µs | 320 µs | 0.794 |
| Wall-clock, three runs | 109, 106, 109 µs | 428, 330, 324 µs | 2,196, 1,606, 1,253 µs | 0.792, 0.793, 0.798 |
| Wall-clock with pooled buffers, 4 s | 102, 101, 99 µs | 295, 281, 283 µs | 983, 340, 336 µs | 0.795, 0.790, 0.789 |

The first explanation of the tail was the virtual machine's stalls. Most of it was the transport's own
allocator stalls, which the simulator does not charge for (`reassembly-buffers.md`). What is left is
the 40–80 µs noise floor, and preemption by other programs in the worse runs.

## Other programs

The threads poll, so a foreign process on one of their cores costs a 4 ms time slice per hop. Runs
with a noise floor of several milliseconds had an infinite p99. The report warns about this. `nice`
did not help, because the kernel schedules sessions as groups; raising the session's own
`/proc/self/autogroup` did.

## What the benchmark found that the simulator did not

- 200 senders that wake 1–5 ms late let their grants go stale, so the receiver granted to all of them.
  At 0.1 Gb/s with 64 KB messages the switch queue reached 4.4–4.7 MB, 12–17% of bytes were resent,
  and completion took 1.8–1.9× the minimum. With late grants counted on a saturated link: 0.6 MB,
  0.05% and 1.03×.
- Short packets waited behind bulk TCP in the host's own queue (see `emulator-threads.md`).

## Reaching 25 Gb/s

`tframe bench --hosts 4 --link-gbps 25 --attach ring` delivered 0.19 of the link and refused 60% of its
messages. The first guess was that the load generator dominated. It was under a fifth of a host core.

**Pinning.** The noise floor itself was 1.5 to 2.6 ms at p50 in most runs, because the scheduler was
slow to spread 18 new threads. With one CPU per polling thread it is 1.3 µs.

**One endpoint per core.** One engine serves a peer. Among four hosts the busiest peer has 55% of the
traffic, against 14% among 800. That is 2.2 million messages and 10 Gb/s of long data a second on one
core, whatever the number of cores. Striping a session over engines would remove this limit from the
product, and was not built. The benchmark instead gives each core its own endpoint on a shared link,
which takes 24 firewall entries instead of 6.

Runs of 2 s on 32 vCPUs, in µs. Runs marked * shared CPUs with another program.

| Link, endpoints, shards | Utilization | Refused | Short p50 | Short p99 | Noise p99 |
|---|---|---|---|---|---|
| 25 Gb/s, per host, 6 | 0.54 | 350,848 | 100 | infinite | 25 |
| 15 Gb/s, per host, 5 | 0.77 | 16 | 25 | 69 | 15 |
| 25 Gb/s, per core, 8 | 0.71, 0.80, 0.80 | 103,899, 0, 0 | 53, 27, 29 | 91,226, 94, 86 | 30, 18, 11 |
| **25 Gb/s, per core, 12** | 0.80*, 0.80, 0.80 | 0, 0, 0 | 30*, 25, 23 | 1,810*, 101, 82 | 1,769*, 37, 13 |
| 20, 15 and 10 Gb/s, per core, 12 | 0.80, 0.79, 0.79 | 0, 0, 0 | 23, 21, 19 | 118, 119, 76 | 40, 34, 29 |

The result did not carry over to two other idle machines of the same size. Six runs there delivered
0.78, 0.77, 0.80, 0.77, 0.72 and 0.53, left 0, 21, 0, 6, 18,759 and 566,653 messages undelivered, and had a
short p99 of 68 ms or more. Eight shards were no better. At 15 Gb/s, two of three runs had a p99 of 122 and
143 µs. A likely cause is that 28 busy vCPUs share physical cores.

No rate reaches a p50 of 15 µs. The simulated 8 µs gains a wait and a batch at each of three polling
loops, whose iterations take 2 to 3 µs, mostly in cache misses between cores. A slower link adds
queueing instead.

Short p50 in µs on 12 CPUs (4 hosts, 12.5 Gb/s, 2 cores each, 4 shards), alternating runs:

| Change | Before | After |
|---|---|---|
| Hosts receive by callback, and flush once per iteration | 34, 44, 35 | 35, 36, 37 |
| The same with 2 hosts at 25 Gb/s | 25, 24, 29 | 22, 18, 22 |
| Shards prefetch each other's link work | 35, 36, 37 | 32, 28, 33 |
| Shards prefetch all rings, and publish before any fence | 34, 35, 35, 34 | 26, 32, 29, 32 |

## Grants in wall-clock time

Under ambient delay a peer's rate fell, its slack fell with the rate, and long messages starved on a
link with room. The slack now ignores ambient delay. With 2 hosts at 25 Gb/s, long slowdown p99 went
from 922 and infinite to 84 and 144. Simulated short p99 on 16 hosts stayed at 17.2 µs.

Two later limits for congested uplinks (rarer samples, and slack proportional to the rate) brought the
starvation back. Utilization with 2 hosts at 25 Gb/s, of 0.808 offered:

| Change | Utilization | Simulated short p99 at 2:1, 64 hosts |
|---|---|---|
| None | 0.725, 0.729, 0.780 | 34.8 µs |
| No proportional slack under ambient delay | 0.750, 0.794, 0.796 | |
| The same, and slower decay of the estimate | 0.781, 0.793, 0.796 | |
| The same, and an estimate of 2.5 times the excess instead of 1.5 | 0.798, 0.786, 0.768 | 37.6 µs |
| **Neither limit while the engine runs a quarter of a burst late** | 0.802, 0.805, 0.803 | 35.8 µs |

A 4 MiB incast filled the switch's buffer and resent 6 to 7% of its bytes. A sleeping receiver sees
gaps between batches and took them for an idle link. It then granted to more peers, whose longer target
round trips made the link look idle again. With 48 senders at 1 Gb/s, one run each:

| Change | Peak queue | Resent | Simulated on 16 hosts: short p99, slowdown p50 / p99 |
|---|---|---|---|
| None | 8.0 MB | 1.9% | 16.0, 4.45 / 21.4 |
| Rescale the arrival sums when their time constant changes | 6.3 MB | 0.04% | 15.9, 4.38 / 20.6 |
| Also measure saturation over 128 burst times | 1.4 MB | 0 | 15.9, 4.48 / 22.0 |
| **Both** | 0.18 MB | 0 | 15.9, 4.64 / 20.7 |

A 1 KB incast at 1 Gb/s measures the machine: the link needs 1.7 ms, and 200 processes on 8 CPUs take
3.5 to 9 ms to wake up.

## Result

Ten runs at 25 Gb/s delivered 0.80 and refused nothing, with a short p50 of 23 to 26 µs. In the five
with a noise p99 of 14 to 33 µs, short p99 was 75, 102, 95, 87 and 75 µs. The other five shared their
CPUs and had 0.5 to 2.1 ms.

Incast of 200 senders at 1 Gb/s, one run each, as completion over the link's minimum and bytes resent:

| Buffer | 1 KB | 64 KB | 4 MiB |
|---|---|---|---|
| 16 MB | 2.63, 0 | 1.03, 0 | 1.00, 0 |
| 512 KB | 3.77, 0 | 1.07, 0 | 1.01, 1.1% (about as much as was dropped) |
