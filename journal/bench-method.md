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
