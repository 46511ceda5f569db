# Driving an engine: waiting, clocks and leases

All figures are wall-clock, on a shared 32-vCPU virtual machine.

## Spin, then sleep

An engine must answer within microseconds under load and cost nothing when idle. `Poller::wait` polls for `spin_us` (200) after the last activity and then sleeps in `ppoll`.

With 800 idle peers, over 30 s, a poller used 0.14% of a core and an `Endpoint` 0.24% (`tframe rate --device packet --idle-ms 30000`).

- **What counts as activity.** By arithmetic, not by measurement: if every packet started a spin, keepalives alone would cost 200 µs each, which is 1% of a core at 50 packets a second. So only sends, events and packets that follow another within `spin_us` start one. Timers never do.
- **`ppoll`, not one epoll set.** A permanent epoll registration costs a callback for each received packet, also while the engine spins. Only fallback streams are in an epoll set, and without streams it is read every 200 µs.
- **Waking.** One atomic byte holds the wake-up flags and a sleeping bit, so a waker makes a system call only for a sleeping engine.
- **`busy_poll`** is off because it occupies a core per engine. It removes the wake-up after an idle period of more than `spin_us`. Its gain was not measured by itself; a parked tokio thread shows the size of a wake-up here: an unloaded call takes 31 µs with one and 6.6 µs without.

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
