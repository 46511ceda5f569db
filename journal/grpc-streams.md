# gRPC and streams over messages

## Problem

A user who moved an Arrow Flight service to tframe had to write the RPC layer. A 550-line prototype showed that the public
library suffices, and also what goes wrong. Its reader pulled numbered chunks with calls, and one open call carried the
trailers and the cancellation:

- Five calls per stream meant that 1,639 idle streams blocked every call to their peer.
- With a fixed window of 4 × 1 MiB, ten parallel `DoGet`s raised the short p99 on a busy 1 Gb/s link from 0.7 to 16.5 ms. The
  server encoded 40 MB of read-ahead on one thread. A window of 2 × 256 KiB gave 0.6 ms.
- It made 2.7 times the unary calls of HTTP/2 on four connections, used 1.07 times its CPU at 1,000 calls/s, and moved 1.3
  times its Flight data.

## Carrying a body

| Option | Verdict |
|---|---|
| HTTP/2 on an ordered byte stream over tframe | No new protocol, but it restores head-of-line blocking and HTTP/2's CPU cost. Not built |
| Pulls, as in the prototype | A reply needs no header, so the sender copies nothing. An idle stream holds a call |
| Announce each chunk, and then pull it | No idle call and no copy, but a further round trip and a second mechanism for small messages. Not built |
| Receipts as flow control (`recv_deferred`) | No acknowledgments, but an unread stream holds the send budget that calls need, and its messages time out. Not built |
| **One-way frames with offsets, and acknowledgments** | Chosen. An idle stream is one table entry at each end. The sender copies each chunk behind a 17-byte header |

## The bound per peer

Granted credit cannot be bounded per peer without taking it back from idle streams: 100,000 windows of 256 KiB are 26 GB.
The sender therefore bounds the bytes that it has sent and that are unread, as HTTP/2's connection window does. In HTTP/2,
unread streams then block all others. Here each stream has 4 KiB outside the pool, and a reader that has caught up
acknowledges from 2 KiB on, so a stream always advances on its own acknowledgments and an idle one uses none of the pool.

A separate limit of bytes without a receipt, shared in turn, paces the producers: a body is polled again only after its
previous frame got its turn. That replaces the prototype's read-ahead.

## Which RPCs hold a call

At tonic's service interface, a unary request looks like that of a server stream. grpcio sends a stream's headers only with
its first message, so an idle watch looks like a slow unary RPC. Moving the excess over a count of open calls per peer
needs no timer, but 64 peers with 1,024 each would still fill an endpoint's total. So an RPC moves to a stream after 100 ms,
which costs it five further short messages.

That also frees the caller's budget. An open loop of 1 MB RPCs to a server at its concurrency limit grew that server to 2.2 GB
in 12 s, without a refusal. Keeping the call while `poll_ready` is pending would miss a limit inside tonic's router, which
is always ready. So requests count from their complete arrival until their body is read, and the excess is refused.

## Ending streams without a call

`Disconnected` covers a killed peer, but the library checks a peer without open work only every 10 s. And a side that has
discarded its streams during a partition cannot tell the other. The options were a held call per peer, a tombstone that is
resent until it arrives, and an audit: at an interval, one short message lists up to 120 streams, and the peer names those
that it does not know. The audit was chosen because it alone needs no state about dead peers, and it also covers a
successor, a lost event and a lost reset. Its message is what makes the library notice a kill.

A stream stays in the table until its last frame has a receipt, and audits and their answers pass through the one task that
dequeues frames. So an answer cannot overtake the regular end of a stream. `finish` waits for a frame from the peer, because
a receipt could come from its successor.

## Speed

All figures are wall-clock, from `benchmarks/grpc_comparison.py`, with every run listed. Runs marked * lost CPU time to the
virtual machine's host, mostly in their first round. [docs/grpc.md](../docs/grpc.md#figures) has the current table.

**The worst gap was the short p99 beside 100 streams.** I had expected the limit of bytes in transit to pace all encoding.
But a response's first message is encoded before any window applies, because only that shows whether the RPC is unary. A
burst of 100 `DoGet`s ran 100 encodings ahead of every later RPC. Methods whose last response was long now take turns, and
yield before each encoding.

| Change | Without | With | Verdict |
|---|---|---|---|
| Turns for long methods: p99 in ms beside 100 streams | 65, 128, 106 | 1.8, 13, 17, 2.7, 12, 2.2 | Kept |
| Yield after each long frame: `DoGet` in Gb/s | 7.7, 7.2, 7.8 | 7.0, 9.1, 11.4 | Kept |
| The proxy waits for a body's first two frames: p50 in µs* | 1,089, 1,101, 861 | 2,369, 844, 826 | Kept: 1.0 instead of 1.6 to 2.6 messages per RPC. One frame left 1.3 to 2.2 |
| A smaller task and client future: thousand calls/s* | 114, 85, 99 | 133, 108, 104 | Kept |
| Poll a handler once in the receiving task: thousand calls/s* | 36, 88, 57; 133, 108, 104 | 75, 102, 116; 141, 121, 109 | Ahead in all six, but by 5 to 13% in the steadier series, and it serializes handlers unless the runtime has one worker. Not kept |
| Spawn the task without its own box* | The same | 76, 95, 118; 181, 99, 111 | Undecided |
| 1 MiB in transit instead of 4: `DoPut` in Gb/s | 8.0, 9.9, 9.7 | 10.7, 11.8, 10.0 | Not kept: through proxies, `DoGet` fell from 3.7, 3.6, 3.3 to 2.9, 3.4, 1.9 |
| An initial window of 8 MB: `DoGet` in Gb/s | 7.0, 9.1, 11.4 | 8.1, 8.7, 13.1 | Within the noise |
| Frames of 1 MiB: `DoGet` in Gb/s* | 5.0, 7.4, 6.7 | 3.6, 5.2, 4.5 | Worse |

The unary ratio against HTTP/2 on four connections was 1.7, 3.4 and, in a single run, 4.2 in three disturbed series, so it needs
an idle machine. In a profile of the first version, `memmove` and the allocator took 32% of the server and the kernel 13%.
In `DoGet`, both sides were about 80% busy. The server spent 47% in the kernel, 28% in copies (Arrow's, prost's and this
crate's) and 10% in the checksum, and the client 31% in copies. A send that takes a header and a payload separately would
remove one of the server's copies; twice HTTP/2's rate needs a cheaper device as well.

## Traps

- tonic presents a request body's error with the code `CANCELLED` to the handler as the end of the stream, so a truncated
  upload would look complete. A cancelled request therefore fails with `ABORTED`.
- Over HTTP/2, a client that drops its response keeps uploading. Cancelling both directions would lose such uploads silently.
- The prototype marked undelivered RPCs in status metadata. A coordinator that returns a nested RPC's status would pass that
  mark on although it has run. The mark is now the status's `source`, which does not cross the wire.
- The endpoint's drop waits for sends whose receipts were dropped. With the peer timeout on frames, a process took 60 s to
  exit, so a link now cancels its frames when it ends.
- A response that has only a status must end HTTP/2's stream with its headers. The proxy first sent an empty data frame after
  them whenever the RPC had moved to a stream, which tonic accepts and grpcio and pyarrow do not.

The interoperability cases are reimplemented on tonic and on grpcio. grpc-go's own client and server would be an independent
suite, but Debian's package leaves them out.

## A second pass on speed, beside the limits

Wall-clock, on two cores of a shared virtual machine, alternated, with every run listed. Two limits were measured with the same
load generator. `no-transport` calls the generated server from the generated client in one process. *Plain* replaces gRPC with
`Endpoint::call`; it was a temporary patch.

| Load | No transport | Plain | tonic over tframe | HTTP/2 |
|---|---|---|---|---|
| Unary, thousand calls/s | 301, 303, both sides on one core | 968, 951, 779 | 213, 237, 202 | 49, 60 on four connections |
| 1,000 calls/s, µs of CPU per call | 50, 72, 49 | 148, 190, 154 | 224, 209, 235 | 197, 269, 215 |
| `DoGet`, Gb/s | 62, 63 | 14.4, 18.4, 16.2 | 12.7, 14.0, 15.0 | 11.2, 15.2, 16.8 |
| Short p99 in µs beside one stream | | 644, 418, 357 | 1,130, 699, 675 | 1,828, 2,127, 1,723 |

**Unary calls.** tonic takes 1.65 µs a side and the endpoint 1.05, so the limit is about 370,000 calls/s. The server was the
bottleneck, with 20% in the allocator: the dispatcher spawned up to 64 tasks in a row, each with a boxed future, which
overflows glibc's thread cache. The first pass had rejected polling a handler in the dispatcher because that serializes handlers. On a current-thread
runtime nothing is lost, so that is now the rule there, and the path of a short response is a plain function without a future. Together with
a smaller client future, that gave 235, 225 and 215 thousand calls/s against 189, 178 and 193; I did not separate the two. The rest of the profile is flat:
header maps, copies of `http`'s structures, and the allocator. That is 4.1 times HTTP/2 here, but an otherwise idle 32-core machine that ran five cases at once gave 3.2, and that is the published figure. A balanced channel with idempotent RPCs made 147 and 206 thousand against 226 and 233.

That work exposed a defect. tonic's unary body uses tokio's cooperative budget, so in a task that had used its budget up, a
unary RPC looked like a stream and took one. Bodies are now read ahead without that budget.

**Flight.** It reaches 0.85 of plain calls, and those are no faster than kernel TCP here, so twice HTTP/2 is out of this layer's
reach. `sendmmsg`, which on veth includes the receiver's softirq, is 41% of the server. With plain calls both cores are only 72% busy.
I had expected this crate's copy, its page faults or its windows to matter. None does:

| Variant | `DoGet` in Gb/s, against 12.7, 14.0, 15.0 |
|---|---|
| Frames from a pool | 13.9, 16.1, 12.7 |
| glibc never trims its heap | 14.7, 16.4, 14.8; HTTP/2 then has 15.0, 15.6, 15.8 |
| A window of at least 4 MB | 13.0, 14.1, 14.1 |
| 1 MiB in transit | 14.2, 16.9, 13.6 |
| No yield after a frame | 11.8, 14.0, 13.6 |
| Frames of 65 kB | 7.1, 13.2, 7.3 |

**CPU at a low rate** is wake-ups and cold caches, and two thirds of it is in plain calls too. Per call, each side made 3
`epoll_pwait`, 1.6 `epoll_wait`, 1.3 `ppoll`, 1.25 `timerfd_settime` and 1.15 `sendmmsg`. HTTP/2's server makes 2 each of `epoll_wait`, `recvfrom` and `writev`.

**The proxies** add four hand-overs between processes, and each wakes a cold one. In the quietest of three rounds, direct HTTP/2 had a p50 of 245 µs. Two HAProxy 2.6
processes in the proxies' position had 392 µs as TCP relays and 493 µs as HTTP/2 proxies, and two `tframe proxy` had 605 µs. The other rounds had 409, 542
and 951, and 769, 713 and 1,048. So the target of 200 µs more is below what two HTTP/2 proxies cost on this machine. I did not trace the
remaining 110 µs; the endpoint's system calls above are probably a part of it.

## A third pass: the least cost of each missed target

Wall-clock. The profiles are from a shared Zen 5 machine, and [the published figures](../docs/grpc.md#figures) from an otherwise idle one with slower cores.

**Unary calls.** Both cores are 94% busy, at 3.4 µs a call each. tonic and the load take 1.15 µs of that (`no-transport`), the kernel 15%, and `Endpoint` about 12%.
No function of this crate exceeds 3.3%. Three changes were measured together:

- The client makes its call in `Service::call`, so an RPC to one address boxes no future and frees its request at once.
- A server takes a method's path from a cache, and decodes metadata without changing a reference count for each field.
- The drain's count of activities no longer reaches zero, and takes a lock, after each RPC.

| Thousand calls/s, alternated | Runs | Median |
|---|---|---|
| Before | 233, 217, 206, 203, 201, 232, 198, 201, 209, 228, 208, 177, 212, 245 | 209 |
| After | 295, 240, 172, 202, 263, 235, 211, 235, 193, 164, 184, 225, 273, 280 | 230 |
| HTTP/2 on four connections | 50, 52, 41, 42, 38, 34, 57, 36, 71 | 42 |

The ranges overlap, and the second binary also has the engine's first steady-state change, so the gain of these three alone is not established. The ratio depends on the machine more than
on the code: 3.7 to 5.5 on the shared one, where HTTP/2 suffers more from other work, and 2.8 to 4.1 in the six published runs.

**Flight.** Twice HTTP/2's 11.4 Gb/s leaves 350 µs per MB on each core. The server takes 730 under the profiler:

| Part | µs per MB | Could this crate remove it? |
|---|---|---|
| The kernel's send, the receiver's softirq and its wake-ups, in packets of 35 KB | About 320 | No |
| Page faults, after glibc has trimmed its heap | About 100 | In part |
| Arrow's, prost's and this crate's copies | 135 | A third |
| The checksum, on bytes that have left the cache. The client's takes 14 | 56 | Up to 42 |
| The engine and the rest | About 120 | No |

So a layer without any cost would still need about 540 µs. CPU is not the only limit either: the server is 85% busy and the client 67%. A heap that never shrinks
gave 12.7 and 12.2 Gb/s against 14.0 and 11.4. Each side's application holds its thread for a whole batch, and I infer that the grants in flight cover less than that time.
The target needs a device with less cost per byte than `AF_PACKET` on veth.

**The proxies.** In one series, an RPC had a p50 of 75 µs without a transport, 247 over HTTP/2 and 224 over tframe. So a hop between two sleeping processes costs 172 and 149 µs.
Two proxies add one hop of each kind, which predicts 568, and 576 was measured. The proxies' own code is therefore not the cause, and 200 µs would leave 28 for the tframe hop.
Half of a proxy's samples are in the kernel, and half of those in context switches and wake-ups. It writes a head and its body in two system calls. I did not join them, because the first write's wake-up overlaps the second.

**Short p99 beside one stream** was 0.35 of HTTP/2's in the second pass, and 0.58 in the published runs, which ran beside four failover loads. Alternated on the shared machine, the code before the changes above had 4,051, 743, 999 and
620 µs, and after them 4,406, 680, 688 and 756, against HTTP/2's 1,757 and 1,817. That comparison predates the new admission rule. [The fourth pass](#a-fourth-pass-traces-and-options-that-were-not-kept) found no change in the code.

**A killed caller** had not been measured through this crate. Its handlers ended after 0.1 to 1.2 s, and after more than 1 s in 3 of 14 kills. An RPC holds no call after 100 ms, so only the next audit
shows the kill, and the redial adds up to 0.25 s. With two audits a second, 22 kills took 29 to 735 ms.

## A fourth pass: traces, and options that were not kept

Wall-clock, on a Zen 3 virtual machine whose other cores were busy, alternated, with every run listed. Each variant was a temporary switch in one binary. None changed a default.

**The short p99 beside one stream has not regressed.** The commit that gave 0.35 of HTTP/2's and a commit after the one that gave 0.58 ran in one series:

| p99, µs | Runs | Median | Of HTTP/2's |
|---|---|---|---|
| d400cb4b | 805, 746, 542, 1,125, 768 | 768 | 0.42 |
| 0910a548 | 842, 994, 479, 782, 937 | 842 | 0.46 |
| HTTP/2, tuned | 1,754, 1,847, 2,267, 1,840, 1,802 | 1,840 | |
| 0910a548, in two quieter series | 695, 772, 696, 814, 505, 827, 653; 540, 466, 475, 682, 657 | 696; 540 | |

HTTP/2's tail is its window in the link's queue, which is the same on every machine. tframe's is the time for which a batch's encoding or decoding holds the thread, so it follows the
speed of the core. The ratio therefore moves between machines and between series by more than the two commits differ.

**Beside 100 streams, the tail is the allocator's.** A server encodes the first message of each response before it can know its length, so 100 `DoGet`s hold 100 MB at once. glibc returns that memory after each round and
faults it in again. The server's samples show 10 to 20 ms without the engine: page faults in the encodings, and one `zap_vma_range` of over 10 ms. The delays also end the engine's loan, and its thread then shares the core.

| p99, ms | Runs |
|---|---|
| glibc's defaults | 1.3, 12.0, 17.5 |
| `MALLOC_TRIM_THRESHOLD_=2000000000 MALLOC_MMAP_THRESHOLD_=30000000` | 0.57, 0.96, 0.82 |

Making a response wait for the peer's bytes in transit before its first encoding would bound that memory. It was rejected on paper: a short result of the same method would wait behind all the long ones, here for 0.8 s.

**`DoGet`** costs the server 1.2 ms per MB under the profiler, in packets of 28 KB, and each core is idle for a sixth of the time.

| Part | Server | Client |
|---|---|---|
| Copies in user space: Arrow's, prost's, tonic's, and one of tframe's on each side | 17% | 22% |
| The kernel's copy, and the zeroing of the packets' pages | 13% | 7% |
| Sleeps and wake-ups | 13% | 15% |
| The checksum | 7% | 4% |

A stream's acknowledgments are short messages, and so is each `DoGet`'s call. The link therefore always has [the short bursts and windows](../docs/congestion-control.md) that protect short messages. About 250 KB are granted, and a batch's encoding
lasts longer than that. The second pass's plain calls had the same limit, so that layer was not the floor that I took it for.

| Variant | `DoGet`, Gb/s | Without it | Cost |
|---|---|---|---|
| Short messages never shorten the bursts | 10.9, 12.3, 13.2 | 9.4, 9.0, 10.7 | It removes the protection |
| Bursts of 128 KiB beside short messages, on a fast uplink without a known limit | 13.5, 11.8, 13.2, 14.3, 11.2, 12.9 | 8.2, 8.2, 8.3, 11.8, 10.4, 11.2 | At 80% of 5 Gb/s, the short p50 is 381, 379 and 372 µs against 283, 374 and 250 |
| The same, with frames from a pool and an initial window of 2 MB | 12.3, 12.6, 16.2, 12.7, 13.1, 15.5 | The same | The same. HTTP/2 had 10.6 to 12.2 in this series, so even this is far from twice |
| Only packets of 64 KB | 8.5, 10.5, 9.7, 7.8 | 9.0, 8.6, 9.0, 6.5 | |
| Larger grants only if the downlink has no known limit | 8.1, 8.9, 9.9, 9.1 | The same | It rarely applies: the receiver measures the sender's CPU as a capacity of 15 to 22 Gb/s |
| 1 MiB in transit instead of 4 | 12.5, 8.9, 11.7, 12.4, 11.6, 11.9, 12.0 | 12.3, 8.6, 8.6, 9.6, 11.0, 11.2, 9.7, with a pool | With both sides on one core, 4.4, 3.7, 4.3 and 3.5 against 5.1, 4.7, 4.5 and 5.4. It also quarters the rate on a long path |
| Frames from a pool | 8.4, 10.0, 9.8, 8.5, 10.6, 9.7, 7.4 | 7.9, 9.4, 10.4, 8.6, 11.4, 8.2, 8.1 | The p99 beside one stream fell in five of seven pairs, by less than its spread |

The two variants that gain 20 to 35% each lose elsewhere, and neither reaches the target. Short latency is the purpose of the transport, so the bursts stay short.

**Unary calls.** The server's call graph has no caller with over 1.1% of the samples in `memmove` or the allocator, and the largest belong to tonic, `http` and axum.

**The proxies** spend 58% of their samples in the kernel, half of that in context switches and wake-ups. hyper writes a request in two system calls and a response in two. A buffer that flushes
after the runtime's other tasks was built to join them. The p50 was 662, 736, 668, 717, 736, 759, 622 and 683 µs with it, and 737, 688, 696, 733, 737, 693, 678 and 701 without, so it was deleted.

**The failover of 18.6 ms** did not recur in four more runs (6.1 to 7.6 ms). Four runs without any fault had 4.8 to 9.1 ms, so the worst of 120,000 RPCs is mostly the machine's longest stall.
