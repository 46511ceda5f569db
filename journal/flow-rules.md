# Flow rules: a flow arrives at its owner

**Problem.** On the rig at 0.80 of 25 Gb/s, eight engines forwarded 15 to 26% of the packets to each other, because the balancer must move
some peers away from the queue of their hash. A forwarded packet is copied, and waits for two cores in turn.

## Options

| Option | Result |
|---|---|
| Rewrite the RSS indirection table | Not built. An entry holds about six of 799 flows, which would have to move together, and it cannot separate peers behind one NAT address with a hash of addresses |
| Choose the dial port by its hash | Not built. Only the dialling side can, a NAT changes the port, and each move needs a redial through the firewall |
| A rule for each flow, at each bind and move | Rejected by reading. Linux's `ice` gives a virtual function 128 rules (`ICE_VF_MAX_FDIR_FILTERS`), and DPDK's `iavf` polls for each answer at intervals of 1 ms. The first 128 peers would take the table, whatever their traffic |
| **A rule on demand** (kept) | Every 61st packet that an engine forwards requests a rule for its flow. The port's thread serves the flow with the most requests |

Sampling needs no state per flow in the engine, finds the busiest flows first, and repairs every wrong state: an outdated rule, an evicted one
and a reset of the port all cause forwarding, and so a request. Nothing is removed at a close. The cache learns the table's size from the first refusal.
Rules have no hit counters that every driver supports, so the oldest is evicted, and only for a flow with four requests in 100 ms.

The rig's and the simulator's NICs have the limits of that virtual function by default. virtio-user has no `rte_flow`, so the rig's host
process registers a `RuleTable` that talks to the NIC's socket. The `rte_flow` calls have run only against a replacement of `rte_flow_create`: the
kernel here lacks the `flower` classifier that `net_tap` needs.

Kernel devices get no `ethtool` rules. The packet device steers in software already, and such rules would outlive a killed process.

## The gain alone

Wall-clock, a 32-vCPU AMD EPYC guest, three alternated runs, with `nic.flow_rules` at 0 and at 128. The idle p99 was 41 to 56 µs on eight cores.

| Cores, load | Rules | Held | Utilization | Short p50, µs | Short p99, µs | Forwarded, % |
|---|---|---|---|---|---|---|
| 8, 0.80 | No | 2 of 3 | 0.79 | 46, 36, 36 | 245, 155, 182 | 24, 15, 26 |
| | Yes | 3 of 3 | 0.79 | 31, 30, 31 | 137, 149, 143 | 0.5, 0.1, 0.1 |
| 6, 0.80 | No | 0 of 3 | 0.76, 0.63, 0.78 | 76, 160, 76 | 2,867 and more | 10, 30, 10 |
| | Yes | 0 of 3 | 0.74, 0.66, 0.64 | 61, 50, 40 | Infinite | 0.0, 0.9, 0.1 |
| 4, 0.55 | No | 0 of 3 | 0.43, 0.46, 0.29 | 130, 158, 89 | Infinite | 29, 11, 28 |
| | Yes | 0 of 3 | 0.34, 0.29, 0.40 | 121, 99, 46 | Infinite | 0.0 |

So the rules did not save a core, as the prototype's ideal steering had. On six and four cores they refused more sends than without. In those runs
one core fell seconds behind its schedule while the median stayed low.

## One receive queue

`scenario hashing --case one-queue-forwarded` has no rules, and missed its limit of 0.95 on the busiest core's utilization. There were two causes.

1. The cold start's backlog lasted into the measured interval. Pacing that backlog ended this: the short p99 fell from 92 to 16 ms.
2. The limit does not measure saturation. A pass costs 250 ns and forwarding a packet 250, so at 2 million packets a second the core fills whatever time it has with
   passes of one packet. It then shows 0.97 to 0.98, although the packets take only 0.72 to 0.78 of its time. That case now has a limit of 0.9 on the second figure.

Two changes of the balancer were tried and not kept. Simulated, seeds 1 to 3:

| | `one-queue-forwarded`, p99 in ms | `one-queue-steered`, p99 in ms | Its busiest core over the mean | That of the four hashed cases |
|---|---|---|---|---|
| Unchanged | 16, 20, 11 | 36, 42, 41 | 1.24, 1.31, 1.32 | 1.04 to 1.13 |
| A new peer avoids a saturated engine | 25, 30, 24 | 16, 18, 14 | 1.23, 1.10, 1.24 | 1.04 to 1.19 |

Raising `MAX_PRESSURE` from 0.5 to 3, before the backlog was paced, left both cases at a utilization of 0.99 or more.

With the handshake of `handshake.md`, every case but `skewed-peers` meets its targets in seeds 1 to 3. `one-queue-forwarded` then has a utilization of 0.97,
of which 0.71 to 0.72 is work, so it would still miss its earlier limit.

**It fails again**, in seeds 1 to 3, and also at 0.9 times the costs: the work is 0.99, the p99 160 ms, and up to 126 of 800,000 sends are refused. The cold start's backlog overflows the switch and then the ring, and a quarter
of the bytes are retransmitted. The likely cause was read and not tested: a backlog may always use an eighth of its sender's link, so a client with one peer does not pace its 30 KB.
