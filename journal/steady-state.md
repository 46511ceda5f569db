# The steady state of a session

## Problem

A call took 4,400 instructions against a gate of 2,800, and six cores did not carry the main job. [Two attempts](fast-path.md) had made single rules cheaper, and gained nothing net.
A profile by inlined function showed three causes that belong to no single rule:

- Each visit of a subflow tested for about 25 kinds of rare work, and took the minimum of about fifteen deadlines. An open-loop call has two visits.
- A subflow has 2.6 KB, and its hot fields were scattered, so each packet prefetched 42 cache lines.
- Rare branches rejoined the common one. The compiler then kept a `Submission`, a `Confirmation` and a `MessageId` on the stack, and copied them with loads that defeat store forwarding.

## Design

`Session::steady_until` is both the flag and the earliest rare deadline. A general transmission sets it if only short messages, receipts and acknowledgments can be pending. While it holds, a record is received by
one function without loss recovery, holes or tags, and sent by one without control frames, repairs or bursts. Both call the rules of the general path, some compiled with a constant `IS_STEADY`.

| Who clears the flag | Verdict |
|---|---|
| Each of the many places that create rare work | Rejected: one omission stalls a session |
| A compact representation that is converted on leaving the state | Rejected: every read-only method would see stale state, and a token ends the state every 50 ms |
| **Every mutable access through `SubflowTable`, except those named `steady`** | Chosen: new code is correct by default, and the price is one general transmission |

A flow that has met an in-order firewall, or an outage that looked like one, stays on the general path, because it repeats acknowledgments by a rule that no deadline expresses.

Debug builds, and so the fault seeds, assert at each use that the state still holds, and that its deadline is not after the exact one.

## Measure

One engine and its peers' engines in one process and in virtual time, under callgrind, counting only that engine's passes without hashing, copying and the device. `caller` and `replier` have 800 peers and batches of 32.
`open` has 200 Zipf peers, Poisson calls in both directions and 2.5 packets a pass, and counts one message in and one out. Misses are of a simulated 256 KB cache, without prefetching, and include the payloads.

| Cumulative change | Instructions: caller | Replier | Open | Misses: caller | Open |
|---|---|---|---|---|---|
| 23596b0 | 2,986 | 2,785 | 2,988 | 117 | 43 |
| The steady state, for transmission | 2,482 | 2,496 | 2,657 | 96 | 37 |
| Steady reception; fixed integer widths (about 80); headers patched in their template (20); one load sample per eight packets (20); statistics taken where a message is confirmed | 2,119 | 2,020 | 2,249 | 87 | 32 |
| No rare branch rejoins; the timer is rearmed at input, without a visit; 17 hot lines; a message's entry is written before its body | 1,869 | 1,944 | 2,090 | 85 | 29 |
| A prefetch of the subflow at submission | 1,891 | 1,965 | 2,107 | 84 | 29 |
| One test finds a flow; an outbox entry is two aligned lines | 1,878 | 1,935 | 2,094 | 82 | 27 |

The code that a caller runs fell from 23 to 16 KB, and that of `open` from 41 to 37.

## Result

**Both gates were missed.** `count_instructions.py` gives 3,660 instructions for a caller instead of 4,410, against 2,800, and 3,950 for a replier instead of 4,780. Its samples vary by up to 5%.
The times are of three alternated runs on an idle AMD Zen 3. The first two rows differ only in this design, and both have the DPDK endpoint's full buffer reserve. The last has all other work up to a27ee74.

| | `rate --device dpdk`: caller, million calls/s | Replier | Rig, six cores: held | Utilization | Short p99, µs |
|---|---|---|---|---|---|
| Before | 1.28, 1.08, 1.17 | 0.87, 1.22, 1.24 | 0 of 3 | 0.64, 0.78, 0.70 | Infinite, 253, infinite |
| After | 1.24, 1.28, 1.39 | 1.23, 1.41, 1.42 | 3 of 3 | 0.80, 0.80, 0.80 | 146, 122, 194 |
| f4fef28, on another machine | 0.86, 1.02, 1.33 | 1.16, 1.17, 1.22 | | | |
| a27ee74, on that machine | 1.29, 1.26, 1.15 | 1.46, 1.29, 1.03 | 0 of 3 | 0.80, 0.80, 0.80 | 30,802, 152, 142 |

The caller's median is 1.24 times that of f4fef28, against a gate of 1.6, and the ranges overlap. On a shared Zen 5 the ratio was 0.83 to 1.45 between runs. Which condition the last row's runs broke was not recorded.
With eight cores that commit held in two of three runs, at a p99 of 138, 117 and 102 µs. Five cores held in no run, before or after: half of the samples of one such run were empty passes, so the engines were unevenly loaded.
With two peers and 64 calls each, `rate` made 2.4 to 3.1 million calls a second on the Zen 5, and 2.3 to 2.6 before.

## What failed

- **A queue with its first element inline**, for unsent records and spans: two misses fewer, 100 instructions more, and no difference in time that five alternated runs could show.
- **A closure that builds the `Submission` in each branch.** It was not inlined, and cost a replier 180 instructions. A copy in the rare branch does the same job.
- **An inclusive range in the prefetch loop** was not unrolled: 246 instructions instead of 17.
- **Padding** was skipped 16 bytes at a time and then as single frames. Once the general decoder was out of line, that took 16% of a core with two busy peers.
- **`Option<Path>` took its niche from the last `bool`**, in a line that was not prefetched.
- **Fixed widths add up to 11 bytes to a message of a young session**, and at most one to that of a long-lived one. They also shifted the random losses of a pinned fault seed, which exposed the dial ports' old defect once more.
  Using them only from message 16,384 avoids both, but leaves most peers of the main job, and every fault seed, on the other decoder.

## What stands in the way

| Part of a call, by `count_instructions.py` | Instructions |
|---|---|
| DPDK's libraries, copies and comparison, XXH3, the lease's clock | 1,050 |
| The device wrapper and the route | 450 |
| The application | 200 |
| Submission | 350 |
| Transmission | 470 |
| The receive pipeline | 180 |
| Header, acknowledgment and estimators | 520 |
| The reply, its call and its receipt | 370 |

The first three rows are 1,700, so the gate leaves the engine 1,100 instead of its 1,900. These were not built:

| Idea | At most | Why not |
|---|---|---|
| One descriptor for the outbox entry, the unsent entry, the span and the record header | 280 instructions now, estimated 150 | Recovery indexes and splits spans, a record can hold several messages, and a message outlives its record |
| A round-trip sample for one acknowledgment in four | 60 | It saves no cache line, and the link's minimum filter would see mostly delayed acknowledgments |
| Sealing at submission | 100 | `Engine::call` has no device, and it would end the sharing of records |
| A cheaper empty pass | 200 of 1,180 | The rest is the clock, the device and the application's loop, and an empty pass bounds neither capacity nor a latency of tens of microseconds |

Time fell less than instructions, because `rate` waits for memory: 800 calls in flight cycle through 1.7 MB. The engine is 40% of its samples, and three lookups by address are 6%.
