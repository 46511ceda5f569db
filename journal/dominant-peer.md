# A peer that suddenly dominates

**Problem.** When each host's whole load went to one peer, and then to another, the short p99 was about 1 ms. All figures are simulated, in µs, at 80% of
25 Gb/s with six engines unless stated, and from time 0. `benchmarks/create_trace.py moving-peer --duration-ms 15` has three such peers of 5 ms each.
The variant with **pairs** sends a host's load to the peer from which it also receives all of its own.

## Where the time went

On 64 hosts, the p99 of each 0.75 ms was 116, 346, 451, 252, 51 and 38 with the first peer. With the second it was 64, 291, 500, 672, 868, 1,090 and 1,130. The wait was at the receiver's
core (823 at p99, against at most 12 in any network queue). With `--device free` the p99 is 25.

1. A saturated engine handles about 3.2 million messages a second, and a pair offers 3.7. With its long messages, the backlog grew by 0.27 µs in each microsecond.
2. The balancer checked once a millisecond, and chose the dominant peer from averages over 100 ms and 1 s. The first peer therefore waited 1 ms. Later ones
   first had to outweigh their predecessors.
3. The saturated engine dialled the extra subflow itself. Each step of the handshake waited in its backlog, and each socket call added 7 µs to it.
4. A former dominant peer kept its subflows down to 1,000 messages a second, so a few of them held the endpoint's 32 for good.

**The limit**, by arithmetic. The rate shows after about 128 messages (40 µs), and a handshake takes three round trips and seven socket calls (110 µs). The backlog then
peaks at 40 µs, on top of the 25 without one. In a trace of one pair, the split came 70 to 150 µs after the change, and the subflow 140 to 300 µs later.

## The design

- An engine is busy while it has six messages between any two polls and works for most of that time. It then samples its peers by their short work.
- A peer with 128 messages in at most 500 µs of such time has a **spike**. It is split if its rate exceeds 1.5 times the mean engine's. Engines publish their rates every 64 messages.
- The engine with the lowest rate dials.
- Once 16 extra subflows exist, a parallel one retires below the load of 20,000 packets a second.
- The averages still split a peer with long messages. Their rule for a first interval of short messages is deleted.

## Gains

| 64 hosts | Before | After |
|---|---|---|
| `moving-peer`, seeds 1 to 3 | 975, 930, 1,090 | 62, 65, 64 |
| Their utilization | 0.61, 0.63, 0.59 | 0.66, 0.67, 0.65 |
| Their firewall entries | 374, 359, 378 | 453, 485, 499 |
| `moving-peer` on four engines | 1,180 | 73 |
| `dominant-peer` | 74 | 28 |
| `lanmark` from 60 to 100 ms; its extra subflows | 25.2; 0 | 25.2; 0 |
| The same on 32 hosts with four engines | 24.6; 0 | 24.6; 0 |

Each change by itself, on 16 hosts. The middle rows are from a prototype with switches.

| | Moving peer | Pairs |
|---|---|---|
| Before | 1,172 | 1,991 |
| Spikes split a peer | 162 | 105 |
| An idle engine also dials | 52 | 60 |
| As built | 54 | 63 |
| Before and after, with 30 ms of uniform traffic first | 926, 44 | 1,729, 54 |

The retirement matters only later. After twelve dominant peers that each keep 2,500 calls a second, a new one on eight engines had a p99 of 1,376 without it and 219 with it, at 2.5 million calls a second.

## Tried

Cells are the worst p99 of six runs on 16 hosts, with four to eight engines and both variants.

| Variant | p99 | Verdict |
|---|---|---|
| **128 messages, 1.5 times the mean** | 66 | `--workload bursty` opens two extra subflows among the 16 hosts in 30 ms |
| 192 messages; 256 | 74; 79 | One; none. Rejected for the worst 0.75 ms, which had 128 and 150 instead of 110 |
| 1.9 times the mean; 2.4 | 117; 569 | On four engines, a peer with half of the host's messages has only twice the mean |
| Placing a new subflow by the recent rates | | No gain over its arrival engine |
| Not dialling on the engine that accepts connections | 64 | No gain |
| Busy by the messages alone | | The `aliasing` scenario, whose CPU costs nothing, opened a needless subflow |

**With TLS, a spike splits no peer.** Each flight blocks an engine for 250 µs, which causes the next spike. On 16 hosts the moving peer's p99 rose from 4,719 and 3,539 to 8,651 and 8,782, and
that of `lanmark`'s first 1.5 ms from 164 to 569. The idle engine's dial alone gave 3,031 and 3,424.

## Costs

A plaintext burst of 250 calls in 125 µs now opens a subflow, which is too late to serve it, and holds a firewall entry for a second or more. Batches of 50 calls open none.
In the `core-stall` and `host-pause` scenarios, 16 hosts opened 7 and 12 extra subflows, against 6 and 13 before. The detector's CPU time was not measured.

## What stands in the way

- **The handshake.** The p99 of the worst 0.75 ms is 136 to 169 on 64 hosts, and p99.9 of the run about 130. At 2.5 million calls a second to one peer, the p99 is 130.
- **The limit of 32 extra subflows in 10 s**, which protects the firewall. Both sides split, so a new pair takes four or five. With a new pair every 5 ms, the eighth finds none left and has a p99 of 1,458.
- **TLS:** 3,326 on 64 hosts, against 3,686. An extra subflow would need keys from the primary one instead of a full handshake.
- **Slower cores** need more subflows, and a side opens one at a time. With `--cost-scale 2.2 --engines 8 --busy-poll` the p99 is 1,516, against 7,242.
- Nothing here was measured in wall-clock time, where a handshake takes longer than in the model.
