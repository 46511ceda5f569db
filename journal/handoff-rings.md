# Submission from any core

**Problem.** With `--submit any`, seven of eight calls pass between engines twice. Each engine had one locked queue, and a batch usually held one
hand-off. That took the queue's lock, the waker's lock and the signal, each a cache line that another core had written. A reply also took an arena buffer and a
clone of its sender's identity, two reference counts that two cores change.

## Options

| Option | Result |
|---|---|
| A ring for every hand-off | Rejected by reading. Cancellations and moves rely on the order between different engines' hand-offs |
| A ring of whole batches, and one that returns them | Not built. One more dependent cache miss, and the memory of each pair follows its largest backlog |
| **Rings for packets, sends and outcomes, beside the locked queue** (kept) | See below |

- Each pair of engines opens an `rtrb` ring of 24 KiB at its first use. A writer uses it only while the locked queue is empty, so a
  full ring or a rare hand-off keeps its order. Under a backlog everything takes the lock, in large batches.
- An engine that polls says so, and is not woken.
- A reply travels as bytes. Both ends keep the same table of senders, and a handler borrows the reply.

## First result

Wall-clock rig, eight Zen 3 cores, `--submit any`, three alternated runs of 2 s. The second row also has later receipts and
the [estimate of the ring's delay](saturated-engine.md) that was then removed, so the rings' own gain is unknown.

| | Utilization | Short p50, µs | Refused |
|---|---|---|---|
| Locked queue | 0.71, 0.77, 0.71 | 145, 110, 130 | 4,685; 11,681; 147,209 |
| Rings | 0.70, 0.76, 0.77 | 684, 336, 94 | 111,883; 121,129; 177,849 |

These cores have little time to spare with `--submit owner`. In a profile of a saturated run the hand-off functions took 11% of the time, and copies 12% against
9% without hand-offs: each payload crosses cores once more, and cores of different chiplets share no cache. No lock shows in it. Saturated engines
fill the rings, so most hand-offs of those runs probably took the locked queue. What would remove the cost is sending on the calling core, with a flow for each core.

## Why it cost a third of the capacity

The hand-off functions take about a tenth of the time. The rest was the collapse of an overloaded engine. An engine that fell behind read one batch of packets per pass, but ran every send that the other seven had passed to it. So it
kept making calls at the offered rate while their replies overflowed its receive ring: its passes lasted 1 to 85 ms while the others' lasted 0.2. With `--submit owner` the engine's own thread is
late instead, and the driver puts input first.

Now a pass that has left packets in the device runs eight such sends, and later passes 64 until none waits. No fact says when to stop deferring, and a deferred send's timeout is not checked, so the limit is 100 ms.
A run ends only before a send, which keeps a [repeated cancellation](cancellation-order.md) directly behind its send. The rest of the queue waits too; letting replies pass would need a second copy of each deferred send.

The ring also changed. A pass's hand-offs and their bytes are one chunk of 192-byte slots, so they change one position instead of two each. The reader loads all positions without a branch, and the
writer fences once for all rings. It prefetches slots when it posts, because [prefetching ahead fails](endpoint-shards.md#the-least-that-it-could-cost). These changes have no measurement of their own.

Eight Zen 3 cores at 25 Gb/s, for 2 to 4 s:

| Code | Utilization | Refused, thousands |
|---|---|---|
| The new ring, without deferral | 0.48; 0.46 | 1,576; 759 |
| With deferral, beside the second of those | 0.84, while it drained the backlog of its start; the last slices had a p99 of 170 µs | 7 |
| The same after other changes, alternated with `owner`, which held each time at a p99 of 90 to 142 µs | 0.76; 0.54; 0.67 | 5; 1,007; 462 |

At 20 and 17 Gb/s it held, with a p99 of 182 and 130 µs, one run each. Without deferral 20 Gb/s had collapsed to 0.71.

Those runs were overloaded, partly because each handed-off send ended its session's [steady state](steady-state.md). With that fixed, three alternated runs of 3 s, the first disturbed by the hypervisor:

| | Utilization | Short p50, µs | Short p99, µs | Refused |
|---|---|---|---|---|
| With deferral | 0.79, 0.80, 0.80 | 97, 40, 32 | 30,147; 248; 171 | 1,856; 0; 161 |
| Without | 0.80, 0.80, 0.80 | 47, 30, 35 | 2,949; 138; 173 | 0; 0; 13,127 |
| `owner`, one run | 0.80 | 20 | 96 | 0 |

**The gate is missed:** one run of three held, and the p99 is at best 1.8 times that of `owner` against a limit of 1.25. Deferral gains nothing here, and may cost latency. It stays for the overloaded case,
on the evidence of one pair of runs. It starts at the first full batch of packets; starting after four, as the driver's own rule does, is the next thing to measure.

**Deferral alone**, with a switch in one binary, in three alternated runs of 2.5 s. The hypervisor disturbed the first run with deferral.

| | Utilization | Short p99, µs | Refused |
|---|---|---|---|
| With (kept) | 0.58, 0.81, 0.80 | Infinite; 942; 206 | 1,120,109; 2,797; 0 |
| Without | 0.80, 0.76, 0.81 | 12,452; infinite; 174 | 74,952; 317,871; 10,397 |

It refused fewer sends in both undisturbed pairs, and had the only run that held. With it, one of six further runs on two slower machines held.

**What stands in the way.** A hand-off still waits for three transfers of 200 ns in sequence: the writer's position, the reader's load of it, and the slots. A call has 1.75 hand-offs, and most batches hold one.
Each also waits for the end of one engine's pass and for the next pass of another, and a saturated engine delays the replies of its own calls to every peer.

## A limit for each run

After a stall, one pass ran every hand-off that the other engines had queued, up to 110,000. It first copied the locked batch behind the rings' hand-offs. A run now ends after 256, though never between a send and its
cancellation, and a large batch waits uncopied. A late pass repeats the run as it repeats its timers, so a rarely polled `Poller` still gets everything.

With three cores at 5 Gb/s and `--submit any --stall-ms 30`, the longest pass exceeded the stall by 17, 11 and 23 ms before, and by 10, 8 and 13 ms with this change alone (alternated, on a shared Zen 5 machine).
The rest was the driver's late pass. Reading a stream still runs all hand-offs first, because its state may be among them.

## What a hand-off costs

| Measurement | Result |
|---|---|
| `tframe rate --device dpdk --cores 2 --peers 256`, patched to submit every call on the other engine (Zen 5) | 1.45 and 2.05 million calls/s fell to 1.01 and 1.27: 0.6 µs for a call's two hand-offs, in large batches |
| The rig's profile with eight Zen 3 cores at 18 Gb/s, in ns for a call and a request | Taking 333, running 328, filling the rings 215, flushing 97, enqueuing 112; all copies 1,016. The budget at 25 Gb/s is 8,000 |

The cost is the transfer of about 14 cache lines each way, and two or three dependent misses for each pass. Three options were estimated and not built:

| Option | Estimated gain of a core's time |
|---|---|
| Prefetch the rings' slots before the pass's packets, and run them afterwards | 3%, and each hand-off waits half a pass longer |
| Pack the bytes without slots, and save two copies | 3%. It needs `unsafe` in the protocol core |
| A flow on every engine for the busiest peers | 7%. The 32 extra subflows cover four peers, which get 29% of the calls |

## At full size

Eight Zen 3 cores, 799 peers and 25 Gb/s, for 4 or 5 s. The gate is twice the idle p99, which counts as at most 47 µs.

| Code | Held | Short p99, µs | Longest pass without a suspension, ms |
|---|---|---|---|
| 40dbeae6 | 1 of 3 | Infinite; 1,540; infinite | 433, 25, 34 (with any suspensions) |
| With the limit, and the driver's steps and coalescing | 3 of 3 | 137, 276, 182 | Up to 2.6, 9.4, 6.1 |
| b2594894 | 3 of 3 | 129, 196, 153 | Up to 7.2, 7.2, 2.8 |

**The p99 misses the gate.** `--submit owner` has 70 to 84 µs on eight cores and 90 to 128 on six, and the hand-offs cost about as much as those two cores. At 18 Gb/s `any` had 96 to 106 µs.

The load's start makes the first backlog. In runs of 0.6 s, the first interval had a p99 of 15 to 28 ms against 0.9 to 1.4 with `owner`. It had 220 to 328 sleeps against 46 to 210, 6,300 to 8,000 page faults against 1,000 to 1,400, and 9 to 17
moves of peers against 70 to 149. Two guesses are untested: every engine fills its caches of addresses and owners under the directory's lock, 12,800 lookups in all; and the balancer moves few peers while every engine is busy.
