# From 1.3 to 2 million calls a second

**Problem.** With 800 peers on `ring`, a call cost 800 to 900 ns against a budget of 500. One peer
with 32-byte messages cost 240 ns against 100. On veth the framed rate was 61% of the raw device's.

Figures are wall-clock, in million calls a second, from `tframe rate`. Runs alternate within a row and
all are listed. The 32-vCPU virtual machine had a load of 15 to 40, and runs are bimodal with the
placement of the cores, so rows do not compare with each other. Where ranges overlap, the gain is not
established. "Deep" is `--device ring --peers 1 --depth 1024 --size 32`.

## Where the time went

On veth, user space took 39% of 5.5 µs, more than twice the same code's time on `ring`. Samples lay
on the first load from each table: the route cache, the flow table, the address cache, the table of
unresolved messages, the record. The kernel's rings stream through the cache between two calls to a
peer. The round trip of 4 ms also equals the retransmission timeout, so nearly every call made a
postponed timer load its peer once more. On `ring`, the hottest instructions were atomic reference
counts, and wide loads of enums that had just been written in parts.

## Changes

| Change | Case | Before | After |
|---|---|---|---|
| 1. Pipeline of 4 packets in place; postponed timers; packed flow keys | ring | 1.30, 1.48, 1.95 | 1.51, 1.78, 1.46 |
| | veth | 0.221, 0.216, 0.205 | 0.240, 0.240, 0.181 |
| 2. `Handler` | ring | 1.34, 1.67, 1.29 | 1.11, 1.65, 1.54 |
| 1 and 2 | deep | 3.90, 4.01, 3.48 | 6.48, 6.36, 6.25 |
| 3. XXH3 with AVX-512 (a prototype) | ring | 1.54, 2.05, 1.15, 1.62 | 1.95, 1.70, 1.66, 1.56 |
| 4. Unresolved messages in an indexed ring, used in place | ring | 1.95, 1.70, 1.66, 1.56 | 1.79, 1.78, 2.16, 1.78 |
| | deep | 8.07, 6.64, 7.35 | 7.61, 8.15, 11.31 |
| 5. Addresses stay in registers | ring | 1.79, 1.78, 2.16, 1.78 | 1.74, 1.39, 1.85, 1.63 |
| | deep | 7.61, 8.15, 11.31 | 10.92, 8.42, 8.10 |
| 6. Direct-mapped IPv4 lookups; pipeline of 8 that also prefetches them | ring | 2.24, 2.63, 2.51, 2.40, 1.61 | 1.53, 2.90, 2.89, 2.88, 2.68 |
| | veth | 0.201, 0.268, 0.265, 0.213 | 0.274, 0.266, 0.348, 0.323 |
| 7. `SendBatch`; frame fields in one extension; inlining | ring | 1.53, 2.90, 2.89, 2.88, 2.68 | 1.68, 3.08, 3.02, 2.15, 2.00 |
| | deep | 12.35, 10.84, 10.40, 10.04, failed | 10.58, 11.36, 10.79, two failed |
| 8. 512 receipts leave without delay (not alternating) | deep | the previous cell | 11.04 to 15.08 in 8 runs |
| 9. The lease is checked before each handler call | deep | 12.27, 11.44, 11.42, 11.80, 12.12 | 11.70, 9.73, 10.02, 10.98, 9.56 |
| 10. Ring prefetch in steps of 12 lines; cached capacity check | ring | 1.85, 2.14, 1.85, 2.22, 2.43, 1.86, 1.88, 2.01, 2.26, 1.86, 1.79, 1.72 | 1.88, 2.88, 1.62, 3.05, 1.69, 2.01, 2.01, 2.58, 2.70, 1.82, 2.07, 2.24 |
| All | ring | 1.34, 1.51, 1.34, 1.28, 1.37 | 2.00, 1.74, 1.91, 2.32, 2.01 |
| | deep | 4.13, 3.85, 3.85, 3.93, 3.77 | 8.55, 9.28, 11.43, 9.38, 9.94 |

- **1, 6.** The earlier batch copied its packets, and paid off only above 1,500 flows. Devices now
  lend an iterator, and the prefetches for later packets are spread between the work on earlier ones.
- **2.** A queue of borrowed events was the alternative. It would have kept the copy and the second
  lookup of the peer for the receipt, and was not built. Owned events remain: 1.61 to 1.82 on `ring`
  and 6.2 to 7.8 deep. One table entry per record was not needed.
- **8.** The speed exposed a defect. Full request records have no room for receipts, which then waited
  1 ms. At this rate that nearly fills the server's budget of 16,384 replies, and 5 of 15 runs failed.
- **9.** The first handler read the clock once for several packets, by analogy with `poll_events`.
  That was wrong: after one slow call, 99 of 100 messages of a replaced sender were delivered. The
  coarse clock is now read for each message, and a lease with less than 20 ms left takes the queue.

## Several cores

The profile of four cores showed hand-offs, although the load was even. The balancer compares work
done, and in a closed loop the fastest core does the most. It gave its peers to the slowest.

| Change | Case on `ring` | Before | After |
|---|---|---|---|
| An engine with an input backlog takes no peers | 2 cores | 2.45, 3.74, 3.64, 3.77 | 3.77, 4.12, 4.65, 3.95 |
| | 4 cores, 16 peer threads | 3.16, 4.21, 3.93 | 4.73, 4.69, 4.32 |
| The harness's calls follow a moved peer | 4 cores, 28 peer threads | 4.68, 4.12, 3.30, 4.08 | 5.01, 5.43, 4.86, 4.93 |
| | 4 cores, 12 peer threads | 7.30, 6.49, 6.87 | 7.13, 6.23, 7.52 |
| | 2 cores | 3.77, 4.12, 4.65, 3.95 | 3.72, 3.71, 4.57, 3.49 |

The four-core runs shared their CPUs with other work.

## Tried without gain

| Change | Case | Without | With |
|---|---|---|---|
| Heap in huge pages (`glibc.malloc.hugetlb=1`), after 5 | ring, 10,000 peers | 0.63, 0.56, 0.63 | 0.74, 0.73, 0.61 |
| The same, after 8 | ring, 10,000 peers | 1.05, 1.51, 1.15 | 0.85, 0.92, 1.01 |
| Prefetch the next peer and record when transmitting | ring, median (range) of 8 | 1.95 (1.72-2.80) | 1.95 (1.81-2.67) |
| Receive batches of 16, 32 or 256 instead of 64 | ring, of 7 | 1.84 (1.76-2.28) | 1.64 (1.59-1.84), 2.16 (1.72-2.66), 1.91 (1.63-2.59) |
| Fat LTO, one codegen unit | ring, of 10 | 1.93 (1.54-2.01) | 1.88 (1.69-2.01) |
| Cold-path hints | deep, of 7 | 9.55 (8.61-11.09) | 9.58 (8.24-9.87) |

## What remains

- On `ring` the profile is flat: the checksums take 13%, the device 12%, and copying and comparing 8%.
- On veth the kernel takes 76%. Framed reached 79, 78, 78, 80 and 62% of the raw rate in the same run.
- 10,000 peers on `ring` reach 1.01, 1.01, 1.09, against 1.99, 2.01, 1.69 for 1,000. Their 26 MB do not
  stay in the cache. The first prefetch of a peer and of a record buffer take 19% of the samples, the
  harness's own slot 8%, and the timer heap 7%. We took the first for TLB misses, but huge pages did
  not remove the cost.

## After the second wire version

- **A late pass made itself permanent.** A pass that starts 100 µs late reads all input. Answering 800
  replies takes longer than that, so every later pass was late too, left the cache, and sent most
  replies through the event queue. On a busy machine the rate was 0.86 and 0.55, against 1.24 and 1.27 for
  the first release. Allowing 8 µs for each packet of the previous pass gave 1.16 and 1.13.
- **Small changes, measured together:** the pacer's limit once per pass, an integer drain rate, control
  records out of line, the subflow prefetched in two steps, and one store per encoded integer.

| Idle machine without AVX-512, `ring`, nine runs | Median | Range |
|---|---|---|
| First release | 1.69 | 1.17–2.02 |
| Before the small changes | 1.58 | 1.12–1.92 |
| After | 1.94 | 1.25–1.97 |

The runs are bimodal and their fast modes are equal, so no gain is established. A call takes 515 ns, and
3 million a second would need 333. The shares are: packet input 21%, transmission 19%, checksums 16%,
submission and the harness 13%, records 12%, copies and comparison 9%, and the device 10%.

A record is still copied into the device's buffer, because it must outlive that buffer for
retransmission. All copies together take 5%, which bounds the gain of writing it once. A header template
per flow was not built: writing the headers takes 1 to 2%, and a template adds a cache line to a subflow's 21.
