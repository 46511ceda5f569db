# An engine that is behind

All figures are wall-clock, from the rig with 799 peers at 0.80 of 25 Gb/s on 32-vCPU Zen 3 guests, unless stated. Each group of
runs had another guest, so only figures within one table compare.

## Which limit refused

Quiet runs of 10 s on eight cores refused 19 to 136 of 40 million sends. A build that logged each refusal and each long backlog showed
`long_bytes_per_peer`, in both directions, for the two hottest peers only. Each has 14% of one direction, so 128 MiB is 0.9 s of its long messages.

| The receiver's window for that peer, means over 0.5 s | |
|---|---|
| Target latency | 39 to 46 µs |
| Latency of a grant | 130 to 300 µs |
| Of which counted as delay in the hosts | 0 to 21 µs |
| Outstanding | 9 to 20 KB, which gave 22 to 124 MB/s of the 150 needed |

A forwarded packet carried no arrival time, so its wait in two cores' queues looked like a queue in the network. It now carries one, and
[flow rules](flow-rules.md) make such packets rare. But both hot peers were on one saturated engine. The window was right to yield there:
the cause is that engine's CPU. Runs that refuse 100,000 sends or more reach `short_messages_per_peer` in the peers instead, after one engine has collapsed.

## Wrong guess: count the receive ring as delay in the host

The driver estimated the wait behind full batches from the least excess of the round trips (11292f8). Windows then covered it with up to
256 KiB for each peer, and short messages waited behind those bytes.

| Three alternated runs of 3 s, eight cores | Short p99, µs | Refused |
|---|---|---|
| Before | 313, 213,910, 138 | 0, 109,007, 0 |
| With the estimate, the rings and later receipts | 582, 442, 627 | 0, 0, 24,462 |

On one overloaded core of a shared machine it also halved the messages per second. It was removed.

## What was kept

Three rounds of 2.5 s on six cores, where at least one engine is always saturated. Each row adds to the one above.

| Change | Utilization | Packets dropped, thousands | Packets per message |
|---|---|---|---|
| None | 0.40, 0.52, 0.63 | 58, 37, 23 | 1.45, 1.43, 1.41 |
| [Receipts of prompt replies after 8 ms](receipts-of-prompt-replies.md) | 0.59, 0.69, 0.61 | 20, 16, 26 | 1.39, 1.31, 1.30 |
| A fast handler borrows a whole backlog, and a long transmission makes no pass late | 0.54, 0.63, 0.57 | 47, 49, 59 | 1.40, 1.41, 1.41 |
| At most 48 KiB granted while the device has a backlog | 0.60, 0.64, 0.72 | 25, 8, 22 | 1.35, 1.34, 1.35 |
| That limit at all times (rejected) | 0.45, 0.59, 0.63 | 25, 42, 13 | 1.39, 1.43, 1.36 |

- **Lending** alone lost 0.05 here. It was kept for eight cores, where a collapse without it left the host's sends 1.5 to 3.4 s late at a utilization of
  0.32 to 0.71 (4 of 6 runs). With it and no limit the three runs had 0.79 to 0.80, and one refused sends. The evidence is weak: with the limit they had 0.64, 0.74 and 0.80.
- **The grant limit** closes a feedback loop. Bytes that waited in the ring for four target latencies stopped counting against the link's budget, so the
  engine granted to every waiting peer.
- **Deferring all long work** in seven of eight passes was deleted. It [showed no gain](full-rate-results.md#without-deferring-long-work).

## Input before sends

Further passes for 200 µs of any backlog cost `rate --device dpdk` a fifth of its rate, because a closed loop then reads all replies before it sends.
They now run only while the open sends have grown by 64 since the backlog began, which a closed loop never does.

The rate is not confirmed: 15 alternated pairs on a heavily loaded machine gave 0.33 to 1.94 of f4fef28, with a median of 0.92.

## Sending long data, and the balancer

A pass read 32 packets and could then send 192 KiB of long data. During a backlog it now sends 24 KiB. The other variant let an engine with a
sustained backlog count as at least as loaded as those that keep up. Three rounds of 2.5 s; the hypervisor took 0.2 to 2.8% of the first.

| | Six cores: utilization | Held | Eight cores, `--stall-ms 20`: short p99, µs | Refused | Moves/s |
|---|---|---|---|---|---|
| Neither | 0.64, 0.69, 0.79 | 1 | Infinite, 655, 145 | 360,362, 0, 0 | 6 to 81 |
| **24 KiB** (kept) | 0.80, 0.76, 0.70 | 1 | 3,293, 387, 139 | 0, 0, 176 | 2 to 43 |
| The balancer's variant | 0.72, 0.68, 0.75 | 0 | 17,695, 485, 395 | 32,094, 0, 0 | 1,333 to 1,816 |
| Both | 0.59, 0.61, 0.67 | 0 | Infinite, 391, 217 | 442,326, 0, 0 | 654 to 1,554 |

The variant is the reverted commit "Relieve a saturated engine that does less work than the others". Its moves outrun the flow rules, so 7 to 12% of the
packets were forwarded. It spread the load (the busiest core had 1.07 to 1.10 times the mean on six cores, against 1.15 to 1.56), and with a limit on its rate it may gain.

## Scans of waiting long messages

Under overload, thousands of announced messages wait. Their review ran every 500 ns per message and took about 90, which was 18% of an overloaded core with `key-value`. On four cores, asking each waiting peer for a grant took another 7%.
While the device has a backlog, both intervals are now 16 times as long. The review then takes 4 to 6%. A message that cannot finish is refused later: by up to 80 ms with 10,000 waiting.

| | Before | After |
|---|---|---|
| `key-value`, two cores at 8 Gb/s, shared machine, three alternated runs: utilization | 0.27, 0.26, 0.27 | 0.38, 0.34, 0.25 |
| Their longest pass, ms | 73, 106, 86 | 10, 14, 59 |
| Four cores at 25 Gb/s, two alternated runs: utilization. The second column also has a balancer that was not kept | 0.49, 0.62 | 0.68, 0.46 |
| The same, alternating every 200 ms in three runs: million messages a second | 1.50 | 1.52 |
| `key-value` on eight cores, in two such runs | 2.01 | 2.06 |

So it helps with many small long messages, and shows no gain on `lanmark`.

**Four cores lose less than their utilization suggests.** They delivered 1.5 of 2 million short messages a second, and a third of the long bytes. By [their costs](shared-link-state.md#where-the-time-goes) that is about 0.63 of the work, where six
cores that just hold would give four 0.67. Short messages go first, and cost more per byte. The offered load was about 1.5 times the capacity, which was not measured by itself.

## A faster balancer at the start

On six cores the load's first 100 ms or more have a p99 of 10 to 200 ms, because one engine starts with up to 1.5 times the mean. Its pressure rises by only 0.3% a millisecond. A gain that grows with the backlog's duration, up to eightfold, was not kept:

| Six cores, alternated | Held | Moves | Forwarded |
|---|---|---|---|
| Four runs of 0.6 s: as kept; faster | 1; 3 | 178 to 299; 237 to 1,069 | |
| Nine runs of 2 s on a slower machine | 1; 0 | 23 to 155; 60 to 342 a second | 0.1 to 2.2%; 0.6 to 3.8% |

Eight cores on that machine held all six runs, at a p99 of 91 to 99 µs.

## What stands in the way

- A backlog leaves the cache. On one overloaded core the messages per second varied from 0.5 to 1.6 million with a flat profile, and goodput was a fifth to
  a half of the link. So the target of 0.9 of the capacity at 1.4 times the load is missed.
- Such an engine does less work than the mean, and the balancer counts work. In the six-core runs that fail, the median stays at 30 to 130 µs while one core
  is up to seconds late, with 2 to 25 moves a second.
- Its receive ring overflows, and the peers learn of the overload only from losses. They refuse at `short_messages_per_peer`. [Marks at the ring](admission.md#the-rig) now tell them of a lasting one.
