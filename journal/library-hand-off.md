# The hand-off between application threads and engine threads

`Endpoint` must reach half the poll API's rate and keep every promise across a queue.

## Queues of plain data

The first structure, below, passed `Bytes`, `Arc`s and wakers under a lock that both sides took, so it could not cross a process boundary. Commands and completions are now Borsh records in two single-producer byte queues, with short payloads inline. The engine's side is a `Handler`, so it copies a message from its packet into the queue and touches no reference count. The lock remains only among application threads.

The packet ring was not reused: it lends references into its memory, which is unsound if another process can write there.

Thousands of calls a second with 800 peers and 200 to 1,000 bytes, three runs on an idle machine:

| Version | Poll | Blocking | tokio |
|---|---|---|---|
| Shared lock, ring | 1493, 1851, 1802 | 1331, 821, 733 | 871, 807, 1105 |
| Queues, ring | 1542, 1623, 1765 | 731, 909, 742 | 992, 1107, 1034 |
| Queues, DPDK | 1279, 1098, 1144 | 842, 739, 808 | 765, 557, 433 |

The expected gain did not come. The limit has moved from the application's thread to the engine's, whose profile is mostly cache misses on peer state: a `Poller` makes its next call while the peer is still cached, and a queued call arrives later. Prefetching peers a few commands ahead, as for packets, is the next step. Queues of 128 KiB, meant to spare the cache, overflowed and were slower than 512 KiB (blocking, shared machine: 500, 341, 455 against 732, 639, 631). They have 1 MiB.

## Where the backlog waits

A handle held 4,096 messages in arrival order. At 100 µs each that is 0.4 s in which nothing is shed and a greedy peer is ahead of everyone. A fixed small limit would starve a reader that runs once per millisecond. The window now doubles when the reader empties it while the engine has more, and otherwise follows 250 µs of the reader's rate per sender. A sender's only message overtakes the others.

With a paused caller, the README's loop waited in `reply_when_ready` for that caller's budget. Failing the reply would lose finished work. Instead the dequeue gives such a caller's requests back to the engine, where they are served later or shed.

| Another client's p99 in ms (`isolation loop framed`, one run) | Alone | Beside it |
|---|---|---|
| Greedy, 600-byte replies | 1.04 | 1.10 |
| Paused, 1 MB replies | 4.4 | 4.5 |
| Greedy, 1 MB replies | 4.2 | 106 |

The last row is a miss. The engine orders long messages by age across peers, so a reply can wait behind the greedy client's.

Twice the benchmark showed a collapse that was its own: 200 endpoints in one namespace cost the sender's kernel 200 packet filters per packet, and with `RUST_BACKTRACE` set each refusal captured a backtrace.

## The first structure

A mutex around the engine would make refusals, receipts and lease checks exact for free. It was rejected without being built: the application would wait for the engine's packet batches, and peer state would change cores with every message.

Instead, each engine had a command buffer that its thread swapped out under a lock, and a table of slots for outcomes.

- **Backpressure** is decided on the application's thread, with the engine's own share rule. The first version applied only the per-peer and total limits, so eight dead peers could take the whole budget.
- **Receipts and leases.** The engine thread dequeues with deferred receipts. The application's dequeue checks the lease and queues the receipt, or gives the message back for renewal. This covers replies too.
- **A stopped reader.** At 4,096 messages or 16 MiB, the engines pause delivery. Outcomes and replies still flow.
- **Tags** carry a serial number above the slot index, because a cancellation forwarded between engines can arrive after its slot is reused.

## Rate

Wall-clock, in thousands of calls a second, from `tframe rate --device ring --peers 1 --depth 1024 --size 32 --duration-ms 500 --interface ...`. Each row is a separate session of alternating runs; all three runs are shown. The machine was heavily shared, and core pairs differ about twofold in the cost of a cache miss, so only the slowest and middle runs compare well.

| Change | Blocking, before | After | tokio, before | After | Poll |
|---|---|---|---|---|---|
| 1. The application distributes outcomes | 938, 1266, 2471 | 829, 952, 1004 | 411, 526, 2200 | 449, 656, 1474 | 2821 |
| 2. Pace by open sends, alone | 925, 1980, 2286 | 1032, 1208, 1234 | 564, 1081, 1750 | 483, 506, 660 | 2812 |
| 1 and 2 | the same | 997, 1061, 2309 | the same | 384, 546, 701 | 2812 |
| 1 and 3. Pace by backlog | 835, 2233, 2944 | 1084, 1320, 2052 | 835, 896, 1608 | 1071, 1143, 2155 | 2811 |
| 4. The engine drops the identity | 1432, 1563, 1617 | 1488, 1754, 2569 | 1056, 1286, 2035 | 1243, 1319, 2061 | 3778 |
| 5. Claim cache lines ahead | 1488, 1754, 2569 | 2203, 2416, 2774 | 1243, 1319, 2061 | 1454, 1857, 2028 | 3778 |
| 6. Load replies in batches | 1833, 2210, 2343 | 1721, 2172, 2453 | 1351, 1695, 1833 | 1908, 1966, 2116 | 2822 |

1. The first guess was that tokio's remote wake-ups were the cost. Letting the application thread store outcomes and wake its own tasks gained nothing by itself, because batches were too small to be delegated: an idle engine took every three calls as they came.
2. A profile showed the application stalled on the lines that each exchange takes away. An interval of up to 8 µs, derived from the number of open sends, was too short to leave that state, and it would have delayed a healthy application that has a dead peer. Removed.
3. The interval now follows the application's backlog, up to 32 µs, and is zero while it keeps up. Packets per message fell from 0.2 to 0.02, and the slowest runs improved by about 30%.
4. A reply's `Arc<PeerIdentity>` was incremented on one core and decremented on the other. It now returns with the receipt.
5. Each unlock waited for the write to a command buffer line that the engine had read. Writing 4 KiB ahead overlaps those misses. This was the largest single gain.
6. Reading each line of 64 replies together overlaps the misses on payloads. The same for received messages raised a blocking server at 700 bytes from 919, 1489, 1576 to 1452, 1812, 2011 (`cargo bench -p tframe --bench server_interfaces`), and changed nothing measurable for tower.

The cost of 1: beyond the first four outcomes of a batch, a waiter is woken by the next application thread that uses the endpoint, or by the engine thread after 50 µs. With 800 peers, 250 µs gave tokio 489, 682, 854 against 443, 478, 753, and blocking 496, 525, 747 against 532, 704, 1069. That is within the noise, so the shorter bound stays.

## The application thread's cost

The application thread is the limit. Four changes were measured together, in thousands of calls a second:

- Usage per target took three hash operations per call. No target can exceed its share while the total is within one share, so the map is now built from the slots only beyond that.
- Receipts have a vector of their own, with entries a third the size of a command, and commands are built in place.
- Prefetch instructions replace the writes of 5 and the loads of 6, and the engine thread prefetches too.
- The harness reads its clock once per 8 outcomes while 256 calls are outstanding, as the poll loop does once per poll.

| Case on `ring` | Before | After |
|---|---|---|
| tokio, 1 peer, 32 bytes | 2595, 2360, 2730 | 3421, 3300, 3500 |
| Blocking, 1 peer, 32 bytes | 3176, 2653, 2579 | 3226, 4807, 5128 |
| tokio, 800 peers | 1103, 1687, 895, 1593 | 1391, 1388, 1756, 1057 |
| Blocking, 800 peers | 1370, 845, 1222, 1654 | 1295, 1186, 1797, 1523 |

## What remained

A call still takes two or three acquisitions of the lock, a reference count on the channel and on the payload, and a reading of the clock for the lease. With 32-byte messages, that keeps both handles below half the rate of a `Handler`, whose whole call takes 100 ns.

With one outstanding call the rate is the inverse of the latency: 3.0 µs for poll, 6.6 µs for a blocking handle, which spins for 50 µs, and 31 µs for tokio, whose thread parks at once. Half the poll API's rate is out of reach there without running the engine on the caller's thread, which is what `Poller` is for. Both handles use two cores where the poll API uses one.

## Dropping the last handle, and panics

The drop waited 100 ms and the start-up silence lasts 306, so bind, send and return lost the message without an error.
Counting the 100 ms from the end of the silence would still lose a long message on a slow link, or one to a slow reader.
The drop now waits for every send whose `Receipt` was dropped, since nobody could see its failure. It does not wait for the
others: an endpoint with open calls to a dead server should not take their timeout to exit.

With three engines, a panic in one left the others draining for ever, because a group closes only when all have drained.
The survivors cannot fail the sends that they handed over, as they keep no list of them, and such a list would cost every
message. So the panic spreads, as from a poisoned mutex, and each channel fails its own slots.
