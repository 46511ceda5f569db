# Why the prototype held on six cores and the product did not

**Problem.** The [rig's](rig.md) prototype, with a slower engine, held 0.80 of 25 Gb/s on six cores. The product did not.

All figures are wall-clock, on 32-vCPU Zen 3 guests with 799 peers. Each table has another guest, so only its own rows compare. Cells are short p50/p99 in µs.

## Both on one machine

The prototype's changes were added to the product one at a time. Three alternated rounds of 2.5 to 3 s on six cores, at an idle p99 of 59 to 91:

| | Runs | Page faults/s |
|---|---|---|
| The prototype | 24/99, 22/99, 30/147 | 21 to 42 |
| The same, comparing every byte and starting abruptly | 26/126, 29/167, 24/104 | 225 to 385 |
| The product | Collapsed, 26/153, collapsed | 417 to 3,146 |
| With a TSC clock and a twentieth of the system calls | 24/129, 24/169, collapsed | 446 to 1,701 |
| **With the prototype's prefaulted allocator alone** | 22/111, 23/112, 22/116 | 0 |
| With all three, and no comparison of long messages | 25/109, 24/117, 24/110 | 0 |
| The same with 1,024 receive descriptors instead of 4,096 | 21/97, 19/101, 21/94 | 0 |

So the allocator was the whole difference. The rig's clock reads and its verification, which were the first suspects, cost nothing measurable.

## The start

On two cores at 8 Gb/s, the engines took 18,700 page faults in the first 0.6 s and about 10 per 150 ms afterwards. Nearly all were first writes to
the buffers of long messages: the [reserve](reassembly-buffers.md#a-reserve-of-mapped-buffers) grows with completed messages, so it was empty when the load began.

A DPDK endpoint now maps the full reserve at `bind`, which left 490 faults in that interval. It is 90 MiB, beside the port's own 32 MiB per queue. Other endpoints
still follow the demand, so an idle one stays small.

## What else the allocator gives

With that reserve, a faster engine and six shuffled rounds of 1.5 s on six cores. The third and fourth rounds were disturbed. All rows but the first have 1,024 descriptors.

| | Short p50 | Short p99 |
|---|---|---|
| The reserve | 28, 29, 39, 53, 26, 29 | 123, 127, 467, 120,062, 115, 217 |
| 1,024 descriptors | 27, 33, 44, 34, 26, 31 | 101, 177, 745, 430, 118, 142 |
| The rig's channels at 128 KiB instead of 4 MiB | 29, 31, 34, 38, 21, 24 | 169, 211, 582, 330, 93, 98 |
| The whole heap in huge pages | 25, 24, 39, 41, 22, 27 | 101, 105, 4,063, 334, 101, 154 |
| Every `malloc` aligned to 64 bytes | 23, 21, 37, 52, 24, 26 | 100, 93, 506, 183,501, 109, 120 |
| The prefaulted allocator, which aligns too | 23, 29, 26, 26, 24, 21 | 103, 134, 139, 111, 125, 90 |
| The same in small pages | 25, 25, 35, 24, 20, 24 | 112, 111, 782, 101, 87, 99 |

- **Huge pages** were a wrong guess: the allocator does as well without them. The reserve asks for them anyway, with no measured gain.
- **Alignment** gave most of the rest in the quiet rounds. A peer's queues stay in the arena of the engine that first allocated them, beside those of other engines' peers.
  A shared line costs 50 ns within a core complex and 200 ns between two, and the vCPUs move between complexes.
- **A smaller receive ring** gained only together with the allocator, and overflows after a stall of 2.5 ms instead of 10. It stays at 4,096.
- Only the allocator's rows took no page fault, against 250 to 480 a second in the quiet rounds. They also withstood the disturbed rounds best.

So a flow's spans, the device and its pool are now aligned. The link's pacer has a cache line of its own, and an unchanged grant summary is not written again.
**None of these was measured on the rig.**

## Long segments

`rate --device dpdk --peers 4 --size 1000000` moves 3.6 to 3.8 GB/s on one core, which is 390 ns per segment with its grants and acknowledgments. The main job's
long messages therefore take about 0.6 cores. Avoiding `rep movsb` changed nothing (3,792 and 3,750 MB/s against 3,642 and 3,780).

| Not built | Reason |
|---|---|
| Receiving a run of segments as one | It would save an estimated 100 ns per received segment, or 0.08 cores. The rest is cache misses on the bytes |
| Sending `Bytes` without a copy | A NIC reads only memory that is registered with it, and an application's heap is not |

## What stands in the way

A saturated core's profile is flat. In % of the samples: the clock 6.7, the virtio driver 6.4, copies 6.2, checksums 5.1, the DPDK device and its pool 4.2, the kernel 3.5,
and the rig's application about 11. No other source file has over 3.4. Near a p99 of 80 to 120 µs on eight cores, the rig's own threads add 12 to 25 µs, and the idle p99 is 51 to 68.
