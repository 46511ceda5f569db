# The rig: one host against many peer engines

**Problem.** `bench --hosts` has never carried 80% of 25 Gb/s. It needs a process and several cores for each host, so a host
has three peers. Its emulator has at most one shard per host pair and was 91 to 99% busy. Its NIC receives a flow on the queue
that last transmitted it, which hides the forwarding that a hashing NIC causes. Its best runs at 25 Gb/s delivered 0.56 to 0.75.

All figures are wall-clock, from 32-vCPU AMD EPYC guests, with 799 peers. Latencies are in µs.

## Options

| Option | Result |
|---|---|
| More threads for `bench --hosts` | Cannot help: 2 hosts with 8 cores each delivered 0.47 to 0.51, with one shard 97 to 99% busy |
| A prototype inside `rate`, with its own generator, payloads and link | Held 0.80 on six cores in short runs. It had no firewall, NAT, buffer limit or duplicate check, compared only the ends of long messages, and could send a message twice or never when a peer moved |
| A `Partition` of the event-driven model in each shard | Not built. It emits a packet only 3.75 µs before it is due, so a shard that is busy for longer makes it late, and 17 replicas would exchange link work every microsecond |
| **`bench`'s host process, with an arithmetic model of one link** (kept) | Only host 0's link can be congested, so a packet needs no event. It is on its way 10 µs before it is due, which hides the rig's own work |

`tframe-fabric`'s `MiddleboxPath` runs the existing firewall and NAT on headers, in the shard that owns the peer. `SharedLink` is one
atomic per direction, which each NIC thread updates once per batch. A thread that sleeps handles the peers' kernel
connections, so no polling thread makes a system call in a steady state.

At 0.80 on eight cores, the p99 lateness is 9 to 12 on the uplink, 3 to 6 on the downlink and 22 to 37 at the peers. The
medians are 1, 0 and 0.

## Which thread submits a message

Each core reads the whole schedule, and must send exactly the messages to its own peers, although peers move.

| Option | Result |
|---|---|
| A snapshot of all owners every 20 ms, as `bench` had | Not run with 799 peers: it is 9,600 look-ups by one core, while the others wait on a lock |
| A shared table of atomics, as in the prototype | Two cores can read different owners for one message |
| **The sender transfers a peer, with its schedule position** (kept) | Exactly once, with no shared write in a steady state |

The first version transferred at any lateness. A core that was seconds behind then made each new owner read seconds of the
schedule, which took 10% and 31% of the host's time in two profiles, and deepened every overload. A limit of 200 µs on the lateness ended that, but a late core then kept
submitting for peers that had moved away, so no move relieved it. A peer is now transferred at up to 20 ms.

A split peer's messages form twelve classes. At first a core passed one class to whichever owner the transport named next, so classes moved
continually, and at a late core not at all. Now it asks twelve times and sorts the answers, which gives equal shares that do not move. On
`bench --hosts 2 --attach vhost --cores 2 --link-gbps 4`, on five CPUs of a busy Zen 4 machine, the first form left 6,306 to 26,439 messages undelivered in three of
three runs. The second left 2,112 and 8,389 in two of six, and only the first 200 ms had an infinite p99. The earlier balancer lost none in nine runs, with
either generator, so the likely remaining cause is that a peer is split later.

## Faults of the rig that looked like faults of the host

| Fault | How it showed | Fix |
|---|---|---|
| The link judged its queue at a batch's arrival time | A NIC thread that had stalled for 1.3 ms found the queue full: 13,661 drops at a load of 0.43 | Judge it at the current time. Late packets also take the link time that was idle, so a stall is no burst |
| The peers' heap grew during the run | 38,000 page faults in the first 200 ms, each of which delays 45 peers | Map 64 MB per Gb/s in advance, and keep freed blocks. Under 50 remained in a local run |
| The generator's histograms and sequence sets grew | They would count as the engines' page faults | Reserve them from the schedules. `lanmark-short` then has 4 to 41 faults a second |
| The host's DPDK memory was in small pages | `ShmemPmdMapped` was 0 in the host, and full in the back end, whose collapse had also unmapped the host's pages | See below |
| A delivery missed the cache on the sender's name and its sequence set | 3% and 3% of an overloaded host core | Two compact tables |

Without reserved huge pages, DPDK maps its memory file directly after its table of zones (46 pages) and its table of segments (12,320
bytes per MiB). A transparent huge page needs the address and the file offset to agree modulo 2 MiB. `--base-virtaddr` is rounded
to 16 MiB, so it cannot compensate. With `-m 325` the tables take exactly 4 MiB. If a later DPDK changes them, the host falls back to small
pages. Huge pages for the host's `malloc` (`glibc.malloc.hugetlb=1`) gained nothing: p99 184 and 191 against 227 and 189.

The clock is 12 to 15% of the host's samples, but most of that is in idle passes. The generator reads it about 350,000 times a
second on each core, which is an estimated 1%. A TSC clock was not adopted: the prototype's gained less than the noise, and leases need a clock that
counts suspension and is monotonic across processes.

## Why long runs failed

The prototype failed 4 of 10 runs of five seconds. It had no record of time, so the rig has `slices`. They show three causes.

1. **The hypervisor takes the CPUs.** In runs whose vCPUs waited for 2 to 348 s in total, passes took 3 to 100 ms on every kind of thread, and
   the idle p99 was up to 545,000. The report now has `suspended_time_ratio`, and warns above 0.003. Quiet runs have 0.0002 to 0.001.
2. **The abrupt start.** The host takes 6,000 to 14,000 page faults in the first 150 ms, during which its threads are suspended for 3 to 90 ms in total and a pass takes
   1 to 20 ms. The likely cause is that the hypervisor must also map a page that the guest touches first. Most failed runs on a quiet machine have their first errors there.
3. **One core stays overloaded after such a stall.** Its ring overflows, and its backlog lowers its capacity. The median stays at 40 to 50, and the
   cores are about 40% idle on average. That is the engine's: see `stable-ownership.md`.

An injected stall of 20 ms on eight cores cost 5,494 packets at the full ring, a p99 of 35,000 in its slice, and no message.

## What the p99 consists of

These runs precede the bounded long-message work. On eight cores, six of ten 3 s runs had no error.

| Traffic, eight cores | p50 | p99 | Send lateness p99 |
|---|---|---|---|
| 1% load, quiet runs | 13 to 16 | 40 to 62 | |
| `lanmark-short`, one run (the same on six cores) | 17 | 76 | 41 |
| `lanmark` at 0.80, five runs without an error or a later stall | 32 to 41 | 176 to 239 | 71 to 82 |

So the long messages add about 100. In one later run at 0.797, which the hypervisor disturbed, the wait for the links had a p99 of 66 on the
uplink and 114 on the downlink.

An experiment with 36 runs was to separate steering, the comparison of long messages, and `burst_ns`. The hypervisor took 1 to 6% of
the time in most of them, so it says little. In the four runs on six cores with about 0.2% or less, ideal steering delivered 0.69 and 0.73 without that
comparison, and 0.63 and 0.65 with bursts of 4 µs. None held, so steering alone does not make six cores suffice.

## Steering

See `flow-rules.md`.

## Where the time goes

The report had the p99 of each stage, from which the link queues looked like most of the tail. Tracing one in 128 short messages through all
stages refuted that. Means in µs of three runs on eight cores, with flow rules:

| Set | Total | Send lateness | Host, sending | Host, receiving | Link queues | Wire | Peers and rig |
|---|---|---|---|---|---|---|---|
| 40th to 60th percentile | 31 | 1.3 | 3.5 | 5.4 | 7.5 | 10.7 | 2.6 |
| 98.5th to 99.5th percentile | 145 | 17 | 16 | 52 | 31 | 11 | 18 |

The cores spent 50% of the time on input, 31% on output, 10% on submission and 7% in the application. Only 1 to 6% was idle, which says little: a core
with time to spare runs smaller batches. Input phases of over 20 µs filled 9% of the time, and interruptions 1.8%.

A label gives a message's stamp, so the peers find the packet of a traced message by searching the payload for it. The other direction needs no search,
because a peer's engine delivers a message while it reads its packet.

## The device side, and what was not changed

A profile of eight cores at 0.80, on a machine without AVX-512, is flat. The largest entries are where a cache line is first touched:

| Part | Share, % |
|---|---|
| Copies, of which the application makes one of three for each short message | 8.7 |
| The virtio driver: its descriptors, its header and two fences | 6.7 |
| Checksums | 5.1 |
| The clock | 5.0 |
| Prefetch instructions that wait for a free miss buffer | 4.5 |
| The link state that all engines share | 4.5 |
| Comparing payloads | 3.1 |
| Reading the schedule, which every core does whole | 3.5 |

No device change could gain more than a few percent, so bursts, ring sizes and long segments stayed as they were. The schedule is now scanned in place and in
huge pages, which was not measured alone.

A TSC clock in the host process gave a p50 of 38 and 37 µs against 58 and 48 in two pairs of runs, but those without it were at the edge of a collapse. The
clock's 4% in an overloaded host cannot explain that difference, and two thirds of its reads there are the rig's own. It was not kept.

**Overload.** Two cores hold 0.80 of 8 Gb/s. At 10 Gb/s they delivered 0.36, with passes of 15 to 45 ms on one core while the other was 35% idle. A late pass
queued its input, whose dispatch from cold memory made the next pass late. The generator made it worse: a core that was over 20 ms late kept submitting for
peers that had moved. It now transfers their future messages and keeps only its backlog. That alone did not end the collapse: 0.43 and 0.72 at 11 Gb/s.

**Other traffic.** One run each of 2 or 3 s. The binary also had a change of the balancer that moved 370 to 2,100 peers a second on eight cores. Flow rules cannot follow that, and
3 to 11% of the packets were forwarded.

| Run | Holds | Utilization | Short p50, µs | Short p99, µs | Limit |
|---|---|---|---|---|---|
| `query` | Yes | 0.79 | 21 | 77 | |
| `bursty` | Yes | 0.80 | 25 | 110 | |
| `--stall-ms 20` | Yes | 0.80 | 24 | 146 | |
| `fan-out` | Yes | 0.80 | 34 | 169 | |
| `skewed` | No | 0.63 | 58 | 141,558 | The rig: one peer's engine has 61% of the traffic |
| `key-value` | No | 0.36 | 9,962 | Infinite | Host 0's CPU, at 6 million messages a second |
| `--submit any` | No | 0.77 | 143 | Infinite | Host 0's CPU |
| `--tls` | No | 0.52 | 3,244 | Infinite | Host 0's CPU |
| Four cores, at loads of 0.4 to 0.8 | No | 0.33 to 0.40 | 5,177 to 20,316 | Infinite | Host 0's CPU, with 5,000 to 19,000 page faults a second |

## The rig's part of the tail

The breakdown gave the rig's threads 26 to 30 µs of a p99 of 85, and late submission 12 to 16. Most of both is one cause that no thread can avoid.

| A thread that only reads the clock, on each CPU | |
|---|---|
| Gaps of over 8 µs | 360 to 590 a second, and 1.0 to 2.6% of the time |
| The 250 longest, which are the guest's timer ticks | 25 to 53 µs at the median |
| Their phase within 4 ms | Equal on all CPUs to 1 µs |

So the host, the NIC and the peers all stop together for over 1% of the time. The p99 is a message that met a tick, and the breakdown charges that tick to the stage that the message was in. With real peers on such guests
it would be the same stage. What the rig can change is how soon its backlog leaves after a tick, and how much it slows the host.

**The vCPUs are hardware threads that the hypervisor moves.** An arithmetic loop took 370 µs on most of them and up to 720 on the others. Alone, 5 of 32 were slow; with all 32 running, over half.
A cache line's round trip between two vCPUs was 100 or 440 ns, and changed within a second. So choosing CPUs cannot help, and the rig's polling threads slow the host.

| Change | Result |
|---|---|
| A shard sends its scheduled messages first, each at once, and its replies last (kept) | Eight cores, two alternated pairs: p99 145 and 91 µs against 565 and 106. A third pair collapsed on both sides. The peers' engines' part fell from 8 to 4 µs in the quietest pair. The machine was noisy, so this is weak evidence |
| 24 or 32 pause instructions after an empty pass instead of 4 (kept) | On a machine whose hypervisor took up to 12%: 5 of 12 runs held, against 0 of 12. On a quieter one, p99 161 and 77 against 145 and 91. The idle p50 rises by 0.5 µs |
| 6 NIC threads and 12 shards instead of 8 and 15 (kept) | Three alternated runs of 1.6 s. Eight cores: p99 87, 88 and 91 against 88, 138 and 156. Six cores: all held, at 101 to 109, against two at 107 and 248 |
| 4 NIC threads and 11 shards | In the same runs, 73, 84 and 89 on eight cores, but only one held on six. Its busiest thread is 80% busy, which a slower machine would exceed |
| Leaving the peers' lateness out, or running them ahead of the clock | Rejected: either changes what the latency means |
| The application's own work in the host | Not changed. It is about 13% of a saturated core, in a flat profile: the comparison 2.8%, the histograms 2.0%, the schedule 1.9%, and a copy and a clock reading for each message |
