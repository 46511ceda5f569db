# What does a call cost the host?

The target is 2 million calls a second on one core with 800 peers, so 500 ns per call. Reflecting a
600-byte packet through the ring already costs 165 ns. The first engine took about 1,300 ns.

These runs shared a 32-vCPU virtual machine with builds and simulations (load 25 to 70), and it has
no performance counters. Runs alternate and all are listed. Where the ranges overlap, the gain is not
established.

## The harness

- One packet socket per peer would charge the host for 800 filters per packet, because veth runs the
  receive path on the sender's CPU. The peers are whole engines that share one device per thread.
- With AF_XDP on the peers' side, a flow's SYN and its data reached different threads. The peers
  receive through AF_PACKET when the host uses `xdp`.
- The peers are a separate process, so that their memory and TLB shootdowns are not the host's.
- CPU is counted as pinned cores times wall-clock time. Per-thread CPU time would leave out the
  kernel's own threads on those cores.

## Spurious retransmission

A closed loop with many peers keeps milliseconds of packets in the receive queue, more than the
4 ms minimum timeout.

| Change | Case | Before | After |
|---|---|---|---|
| Keep the backoff until a round trip is measured; learn from delayed ACKs | `packet`, 800 peers | 56,000 calls/s, 2.36 packets per message | 121,000, 1.00 |
| At most 32 peer timers per call; smaller bursts of new calls and input before timers in the harness | `ring`, 10,000 peers | 900 calls/s, flows stalled | 82,000, 3.45 packets per message |

Wrong guesses for the second collapse: page faults, and `mmap_lock` contention in the peers' allocator.
Counters showed that the peers had answered and the host had not read the answers: it read 64 packets
per poll and then ran every expired timer.

## The short-message path

Million calls/s on `ring`, 200-1,000 bytes, 800 peers unless stated.

| Change | Before | After |
|---|---|---|
| Forced inlining | 0.32, 0.38, 0.94, 0.77 | 0.37, 0.76, 0.93, 0.91 |
| The same; 1 peer, depth 1,024, 32 bytes | 2.76, 2.79, 3.02 | 3.24, 3.16, 3.19 |
| Rewind empty queues; one slow-message record per batch | 0.37, 0.76, 0.93, 0.91 | 0.61, 0.92, 1.04, 0.86 |
| Prefetch the peer, its queues and the next record buffer | 0.61, 0.92, 1.04, 0.86 | 1.00, 1.02, 0.73, 1.21 |
| Packed IPv4 address cache | 6.4% of the profile | 3.4% |
| Batches of 16 packets, one pointer at a time; 10,000 peers | 0.10, 0.10, 0.15 | 0.39, 0.36, 0.45 |
| The same; 800 peers (so it starts at 1,500 flows) | 0.98, 0.99, 0.82, 0.91 | 0.94, 0.84, 0.89, 0.98 |
| Rejected: flow keys packed into words | 0.99, 0.86, 0.78, 0.50, 0.81, 1.08 | 1.14, 0.81, 1.38, 0.81, 0.87, 0.86 |
| Rejected: fat LTO, one codegen unit | the previous cell | 1.26, 0.78, 0.93, 1.09, 0.79, 0.86 |

Wrong guess: that cache misses dominate at 800 peers. 100 peers are only 25% faster. The remaining
profile is flat: the two checksums 10%, the ring's send 8%, moving events through queues 10%, and
`Bytes` and `Arc` reference counts 5%.

A call of 32 bytes that shares its packet costs about 300 ns, a packet of its own adds about 210 ns in
each direction, and 1,000 payload bytes add about 125 ns. [short-message-path.md](short-message-path.md)
continues from there.

## Choosing the next long burst

The sender compared every peer with granted data before each burst. With 1,000 such peers that was
36% of the core. It now compares at most 48, and beyond that serves them in rotation.

| 1,000 peers, 64 KB, Gb/s per core | Before | After |
|---|---|---|
| `ring` | 7.0, 7.1, 10.5 | 23.5, 30.2, 22.1 |
| fallback | 2.3, 5.1, 3.1 | 5.1, 5.4, 4.4 |

Fallback remains well below `tcp` (16 to 18) in this case. It sends 9 packets per message against 5,
because announcements and grants are separate writes.
