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

- Each pair of engines opens an `rtrb` ring of 32 hand-offs and 16 KiB at its first use. A writer uses it only while the locked queue is empty, so a
  full ring or a rare hand-off keeps its order. Under a backlog everything takes the lock, in large batches.
- An engine that polls says so, and is not woken.
- A reply travels as bytes. Both ends keep the same table of senders, and a handler borrows the reply.

## Result

**The gate is missed.** Wall-clock rig, eight Zen 3 cores, `--submit any`, three alternated runs of 2 s. The second row also has later receipts and
the [estimate of the ring's delay](saturated-engine.md) that was then removed, so the rings' own gain is unknown.

| | Utilization | Short p50, µs | Refused |
|---|---|---|---|
| Locked queue | 0.71, 0.77, 0.71 | 145, 110, 130 | 4,685; 11,681; 147,209 |
| Rings | 0.70, 0.76, 0.77 | 684, 336, 94 | 111,883; 121,129; 177,849 |

These cores have little time to spare with `--submit owner`. In a profile of a saturated run the hand-off functions took 11% of the time, and copies 12% against
9% without hand-offs: each payload crosses cores once more, and cores of different chiplets share no cache. No lock shows in it. Saturated engines
fill the rings, so most hand-offs of those runs probably took the locked queue. What would remove the cost is sending on the calling core, with a flow for each core.
