# Driving an engine: waiting, clocks and leases

All figures are wall-clock, on a shared 32-vCPU virtual machine.

## Spin, then sleep

An engine must answer within microseconds under load and cost nothing when idle. `Poller::wait` polls for at most `spin_us` (200) after the last activity and then sleeps in `ppoll`.

With 800 idle peers, over 30 s, a poller used 0.14% of a core and an `Endpoint` 0.24% (`tframe rate --device packet --idle-ms 30000`).

- **What counts as activity.** By arithmetic, not by measurement: if every packet started a spin, keepalives alone would cost 200 µs each, which is 1% of a core at 50 packets a second. So only sends, events and packets that follow another within `spin_us` start one. Timers never do.
- **`ppoll`, not one epoll set.** A permanent epoll registration costs a callback for each received packet, also while the engine spins. Only fallback streams are in an epoll set, and without streams it is read every 200 µs.
- **Waking.** One atomic byte holds the wake-up flags and a sleeping bit, so a waker makes a system call only for a sleeping engine.
- **`busy_poll`** is off because it occupies a core per engine. It removes the wake-up after an idle period of more than `spin_us`. Its gain was not measured by itself; a parked tokio thread shows the size of a wake-up here: an unloaded call takes 31 µs with one and 6.6 µs without.

## When to spin

The first rule always spun for 200 µs, and called `sched_yield` after 20. At 10,000 calls/s an engine never slept. Beside a busy loop each yield gave away a whole time slice: short p50 was 5.6 ms, and 4 MiB goodput a tenth of TCP's.

`SpinPolicy` now answers two questions, for engines and for `block_on`, and never yields.

- **Does spinning pay?** Waits of at most 40 µs add to a credit and longer ones subtract. That alone has two stable states: in a closed loop, waits are long because the threads sleep. So credit is renewed at each multiple of 100 ms of real time, which the four threads of a call share even on two hosts. A thread with under 2,500 waits a second is not in such a loop and gets none, except after a pause.
- **Is the CPU free?** Every 100 ms the thread reads its run delay from `/proc/thread-self/schedstat`. Above an eighth of its run time it stops spinning, for 0.1 to 6.4 s. Rejected without being built: `/proc/loadavg` ignores affinity, `/proc/stat` counts our own spinning, and a probing yield costs the time slice that it detects.

Percent of a core for server and client, from the `cpu` suite of `benchmarks/service`:

| Version | 1,000 calls/s | tonic in that run | 10,000 calls/s | tonic in that run |
|---|---|---|---|---|
| Fixed spin (shared machine, one run) | 34, 47 | 13, 21 | 95, 129 | 57, 87 |
| Credit (the same) | 18, 27 | 15, 24 | 56, 80 | 55, 87 |
| Also no renewal at low rates, and no wake-up for a reply's receipt (the same) | 15, 20 | 12, 19 | 60, 77 | 53, 77 |
| The same on an idle machine, median of three | 11.2, 14.2 | 10.5, 16.8 | 49, 58 | 51, 81 |

The price is latency: p50 rose from 0.20 to 0.27 ms at 1,000 calls/s, and from 0.16 to 0.26 ms at 10,000 (tonic: 0.29 and 0.35). What remains is wake-ups, each 13 to 20 µs for the waker on these virtual machines. A trace showed 3.2 per call in the client's engine, one of them only to record a receipt that waits 1 ms anyway; the third row removes it.

Wrong guesses:

- Wait lengths alone seemed enough. At 800 peers the application's waits between large batches exceed 40 µs, so it slept, the engine then ran dry and slept too. Each message now adds 4 µs of credit.
- A 100 µs time slice for engine threads (`sched_setattr`) should have cut p99 beside busy loops. It went from 5.3 to 4.0 ms with one loop and from 7.4 to 9.2 ms with eight (one run each), so it was dropped.

Not built: letting the application's thread transmit while the engine sleeps. It would save one of a server's three wake-ups per call, which is the likely reason that short p99 beside busy loops stays above kernel TCP's. It would also put the system calls on a saturated application thread.

## One loop, and late passes

The simulator had its own loop, so no test there could reach the library's rules. Both now call `Driver::run_pass` over a `Platform`.

The engine can shed and be fair only with messages that it has read. So a pass that is over 100 µs late reads all input, and a `Poller` runs passes between the events of a slow application. This replaced the backlog mode of `slow-peers.md`, which began at a retransmission. Three guesses were wrong:

| Guess | Result | Correction |
|---|---|---|
| 100 µs means a slow application | With 800 peers, answering everything takes that long, so every pass was late and the rate halved | Each packet read allows 8 µs more |
| The same between events | 5,000 peers on veth: 57,000 and 59,000 calls/s | Each event allows 8 µs more: 88,000 and 95,000 |
| The old limit of 128 packets per transmission was needless, since no test failed without it | The same case | Restored after a read of over 1,024 packets: 106,000 and 159,000 |

An allowance for packets sent changed nothing, and was removed.

## How many engines

One engine cannot carry the reference workload, so `Endpoint` starts up to four. Starting with one active engine was rejected without being built: a burst after an idle period would wait for hundreds of peers to move, and an idle engine sleeps anyway. So peers are spread by default, and only a light load that lasts is gathered. Without flow steering nothing is gathered, since each packet would then wake two engines.

## Clocks

The lease check needs the precise time at each dequeue, because the process may have been paused since the last reading. `poll_events` shares one reading among a batch.

A send needs the time only for its timeout. Reusing the time of the last poll would be free, but an application that sleeps between a poll and a send would see that send time out early. Consecutive sends therefore share a reading for as long as the coarse real-time clock has not ticked, up to 32 sends. That check is 9% of the core at `tframe rate --device ring --peers 1 --depth 2048 --size 32`; it is kept for correctness. The coarse clock was rejected for leases: after a pause of the whole machine it is stale until the timekeeping CPU runs.

## Applications that poll rarely

A message that waited longer than the lease needs a round trip before delivery. If the application polls once a second, the renewal has expired again by the next poll, for ever. After a gap of more than 50 ms, `poll_event` therefore waits up to 50 ms for held messages. `Endpoint::try_recv` does the same. A path with a longer round trip needs `recv` or regular polling.

## Fallback streams

`tframe rate --fallback --baselines tcp` gave 0.93× kernel TCP's rate with 800 peers and 0.88× with one (one run each). Both make the same system calls per message. In a profile the stream driver's own code is under 1% of the core, and the session layer and checksums are most of the difference. Edge-triggered epoll was not tried: `sock_poll` is 2% of the core, and at most half of that would go.

## Off by default

- **`tcp_only`** needs no privileges. It is off because the latency promises do not hold on kernel TCP, and a silent downgrade would hide a missing capability.
- **`drop_capabilities`** is off because the application may need its capabilities, and a second framed bind in the same thread does.

## Balance over engines

`cargo bench -p tframe --bench engine_balance`: 1,000 peers call four engine threads in turn, on packet sockets. The figures are the busiest engine's load over the mean, from one run.

| Peers | By messages | By busy time | Peers moved |
|---|---|---|---|
| One address each | 1.08 | 1.10 | 1 |
| Then only engine 0's peers call | 1.05 | 1.18 | 163 |
| All on one address | 1.04 | 1.11 | 3 |
| Then only engine 0's peers call | 1.09 | 1.24 | 180 |

The packet device picks the engine with its own hash and steering table, so the NIC's key does not enter. The second and fourth rows start from the worst case of any hash: all traffic on one engine.
