# Speed of the network models

## Problem

The simulator moves about 30 million packets per 10 ms of an 800-host fleet, and the wall-clock
emulator 12 million packets a second. Both use the same models, and the simulator's result must not
depend on its thread count.

## Design

- A packet is parsed headers (by value) and a payload handle. No model reads the payload or keeps a
  checksum; both are the driver's, on entry and exit.
- A FIFO port is one number, the time at which it becomes idle, so a departure is computed on
  arrival. The same holds for the high class of a priority port. Only waiting low-class packets
  need a queue and a service event.
- Deliveries go to the driver as soon as their time is known. A packet costs one event inside a
  rack and three between racks.
- The shared buffer's occupancy would need an event per departure. Instead a switch keeps an upper
  bound that only grows, and sums its ports when the bound would refuse a packet. Decisions are
  exact, and an uncongested 16 MB switch sums once per 16 MB.
- Simultaneous events are ordered by origin node, and each node has its own random generator. A test
  shows equal results for every layout and every order of running the partitions.

### Where the firewall sits

Its 64,000 entries are shared by two racks, so it cannot be inside a rack's partition without an
approximate count. These were considered and not built:

| Option | Objection |
|---|---|
| Between a rack switch and the spines, in its own partition | Splits a 1,050 ns hop, so the lookahead halves and barriers double |
| In one partition with both inside racks, or with all spines | That partition does 2 to 8 times the work of its peers |
| One shard per inside rack | The table limit is no longer exact |

It sits halfway along the 2,050 ns from the sender's NIC to the first egress queue. That adds no
delay and leaves a lookahead of 1,025 ns. The cost in fidelity: the firewall sees a packet before
any switch drops or overtakes it. `faults.loss` and `faults.reordering` act before it to cover that.

## Measurements

`cargo run --release -p tframe-fabric --example throughput -- HOSTS KIND LAYOUT`, on one thread of
an AMD EPYC virtual machine that was otherwise busy. Nanoseconds per packet, range of three runs,
including the traffic generator (about a fifth at 800 hosts). The host's speed drifted by up to 70%
between measurements, so compare only within a table.

### Events stored inline, one move per hop

The first version kept packets in a slab, sorted 16-byte references in 64 ns buckets, and passed the
128-byte packet by value through about ten functions. The guess was 50 ns per packet; it took 160 to
245. The profile showed store-forwarding stalls (a 2-byte field written, then a 16-byte copy over
it) with 4 hosts, and slab cache misses (`receive` 23%, `advance` 36%) with 800.

Now packets lie in 256 ns buckets, a sequential pass builds 8-byte sort keys, the models work on a
reference and return a small `Hop`, and the backlog is computed in fixed point. These were one
rewrite and were not measured separately.

| Case | Slab | Inline |
|---|---|---|
| 4 hosts, `fifo`, `single` | 160–198 | 124–132 |
| 4 hosts, `priority`, `single` | 232–277 | 242–256 |
| 64 hosts, `fifo`, `per-rack` | 302–352 | 223–262 |
| 800 hosts, `fifo`, `per-rack` | 1,828–1,935 | 759–890 |

`priority` gained nothing measurable: each waiting packet still pays for a queue and a heap entry.

### Prefetching table entries

At 800 hosts the middleboxes are one serial partition with 47,104 firewall entries, and each packet
makes dependent lookups that miss the cache. A read-only pass over the batch overlaps the misses.

| Time in the middlebox partition, per packet | Runs |
|---|---|
| Without | 1,126, 794, 735 |
| With | 638, 506, 505 |

Prefetching starts at 4,096 entries, so small networks do not pay for the extra lookups.

## What is left

- One thread carries 6 to 8 million packets a second, not 12. The wall-clock emulator therefore
  runs replicas that share link time through `add_link_work`.
- In an 800-host `tframe sim` profile, `Partition::advance` has about 1% of the samples. The serial
  middlebox partition bounds that run at about 2 s per simulated 10 ms, by the figure above.
  Sharding it by inside host would lift the bound and make the table limit approximate.
