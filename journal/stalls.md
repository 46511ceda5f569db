# What a stall costs, and estimates that outlast it

**Problem.** On a machine with steal time, four runs of `tframe demo` had a short p99 of 1.7, 2.4, 124 and 152 ms, against tuned TCP's 7.5, 4.3, 110 and 5.5. The aim was half of tuned TCP's p99 and no
refusal, while stalls of 2 to 20 ms take 5% of every core. `benchmarks/inject_stalls.py` causes such stalls. Wall-clock figures are from five CPUs of a shared Zen 5 guest. There, 8f23f655 was built without link-time optimization.

## The limit

A short message of the demo passes its sender's thread, the emulator's and its receiver's. So 14% of them meet a stall, and the slowest 1% are those that meet the start of a long one. No transport can
avoid that. A model of only the stalls and the link's drain of the missed messages, with 200 s of random stalls, gives:

| Threads on the path | p99 without the drain, ms | With it |
|---|---|---|
| Two: real hosts | 13.9 | 14.9 |
| Three: the demo on five CPUs | 15.3 | 16.1 |
| Five: the demo with an emulator thread for each step | 17.5 | 18.5 |

The demo's own measure of the machine's noise, which has no protocol and lasts only 0.5 s, was 11 to 16 ms.

| The demo's traffic at 0.2 Gb/s, seeds 1 to 3 of the stalls | p50, µs | p99, ms | Undelivered |
|---|---|---|---|
| Framed, 40dbeae6 | 408, 446, 446 | 15.8, 16.8, 17.4 | 0 |
| Framed, 8f23f655 | 494, 500, 492 | 17.3, 17.2, 18.0 | 0 |
| Tuned TCP | 1,016, 1,188, 1,311 | 15.5, 16.7, 18.1 | 0 |
| `tframe demo` at 1 Gb/s on 32 idle CPUs, with the first fix below: framed | 209, 169, 190 | 22.2, 21.4, 20.1 | 0 |
| Tuned TCP | 606, 594, 631 | 23.2, 19.4, 21.0 | 0 |
| Plain TCP | 78,119, 77,070, 81,265 | 726, 440, 554 | 0 |

**Framing and tuned TCP are within 13% of the limit on five CPUs, and 26% on 32, so neither can have half of the other's p99.** The first guess, that the link's estimate caused the long tails, was wrong for these stalls: the estimate was below the
stated rate in 7% of the samples with them and in 10% without, at 0.5 Gb/s. The higher median of 8f23f655 remains without the estimate's change (494, 469 and 522 against 494, 473 and 737), and is not traced.

The last of those runs had a p99 of 81 ms, from one episode in which the load's own timer was 86 ms late and the emulator 64 ms. Something outside the run had taken the CPUs. The runs of 124 and 152 ms may have been the same,
but were not reproduced. At 1 Gb/s on five CPUs the emulator's thread is saturated, and both transports have over 100 ms without any stall.

On the rig with two cores at 4 Gb/s, `--stall-ms 100` refused no send in two runs of 40dbeae6 and three of 65778baa. The admission rule was therefore left unchanged.

## The link's estimate

[It stayed low](bugs/link-rate-stays-low.md) after a link had been slow. Two setups showed different causes:

- **Real processes:** 50 calls a second of 4 MB, on a veth that has 200 Mb/s for 2 s, with stalls of 0.2 to 4 ms that take 30%. The trace showed the estimate creeping up by 2 to 4% a probe. The sender's
  pacing and the receiver's grants each hid the faster link from the other's probe, and a pause in either of its two samples spoiled it.
- **Virtual time:** processes that wake up to 3 ms late. A sample then has about four round trips, and a third of the samples look queued. That also made false estimates on a link that was never slow.

| Rule | Virtual time: bad seeds of 24, after no limit; 200; 50 Mb/s | Real processes: recovered within 1 s |
|---|---|---|
| None | 4; 24; 23 | 0 of 1 |
| A. Only five consecutive samples at the estimate renew it | 1; 1; 4 | Not run |
| B. A queued sample continues until it is 12 times its longest gap | 0; 13; 1 | Not run |
| A and B | 0; 0; 0 | Not run |
| B, and C: a sample with such a gap does not renew the estimate by reaching it | 0; 7; 0 | 0 of 1 |
| B and C at 16 times | 0; 0; 0 | 1 of 1 |
| D. A probe lasts until a queue stands or the demand ends | Not run alone | 0 of 1 |
| B, C and D | Not run | 2 of 3 |
| The same, and E: a sample's rate outside its gap starts and continues a probe. This was the first fix | 0; 0; 0 | 3 of 3, and 7 of 7 with variants of D |

A was dropped, because steady traffic on a slow link has few such runs, and its estimate expired: at 100 Mb/s without a stated rate, `key-value` had a short p99 of 4.3 ms instead of 2.3, and `query` 2.6 instead of 1.9.

The cost is in simulated runs on eight hosts without a stated rate, as short p99:

| | 25 Gb/s, µs | `key-value` at 100 Mb/s, ms | Its undelivered messages |
|---|---|---|---|
| None of B to E | 25.2, 26.8, 26.4 | 3.4, 4.5, 3.2, 2.8 | 264, 317, 442, 296 |
| An earlier version, in which gaps of any length count | 29.8, 30.2 | | |
| The first fix, in which they count from 100 µs | 25.1, 26.6, 26.1 | 2.4, 2.3, 4.8, 2.7 | 462, 176, 543, 300 |

### What the first fix broke

The simulator has no token bucket. On a real one, [a queue now stood](bugs/long-probes-keep-a-queue.md). The old probes had been harmless there only because they did nothing: each side's pacing also hid the link from the other's.

The second column is from three open messages of 1 MB and 500 short calls a second, at 50 and 100 Mb/s, as medians of the per-second figures. Each row adds to the one above.

| Version | Short p50; p99, ms | Recovered within 5 s, with stalls |
|---|---|---|
| 40dbeae6 | 0.1; 0.2 to 1.2 in most runs, but up to 7; 17 | |
| The first fix | 2.5 to 6; 3.7 to 16 at 50 Mb/s, in a tester's runs | 3 of 3 |
| A pause exceeds a burst's time; only a downlink's probes are long without one | 0.1 to 4.1; 1.7 to 15 | 4 of 4 |
| Only one in eight of those is long | 0.1, once 6.8; 0.85 to 16 | |
| A queue at the former rate reverts an increase | 0.1; 0.35 to 2.1 | 1 of 3 |
| Any probe is long within eight samples of a pause | 0.1 to 0.15; 0.5 to 1.7 | 2 of 6, with two runs at a time |
| **A sample with a pause has enough demand from 40% of the estimate, instead of E** | 0.1; 0.35 to 2.2 | 5 of 6 within 2 s. The sixth reached 40 to 44 calls a second |

E failed because a sample often has several pauses, and only the longest is known. Without stalls the last version recovered within about a second in five of six runs, and in 4 s in the other. In virtual time no seed of 72 fails, at 1, 2 or 3 ms of lateness.

**Its cost.** Beside 40dbeae6 in four rounds on the token bucket, the short p99 was 0.35 to 2.2 ms against 0.3 to 1.2. Simulated at 25 Gb/s it is 26.0, 26.1 and 26.2 µs. `key-value` at 100 Mb/s for 30 s has 3.4 and 2.5 ms against
2.2 and 2.5, and 702 and 510 undelivered messages against 412 and 465. That includes the backlog's change below, and the seeds differ by as much.

**What remains.** Between processes that wake up to 6 ms late and have no arrival times, 400 Mb/s were not reached with any of A and B: 137 of 200 messages. The windows are the likely limit.

## The backlog's order

[Low samples of the service rate starved a closed loop](bugs/low-service-samples-starve-backlog.md). The fix had been rejected once, because `fallback-load-150` then used 0.8997 of its links against a bound of 0.9.
Over ten seeds, that figure had no margin without the fix either. In fallback, the window of one busy sender held the link's whole budget.

| Simulated | Seeds | Utilization, mean | Short p99, mean, ms |
|---|---|---|---|
| 40dbeae6 | 10 | 0.901; three are below 0.9 | |
| The backlog's fix | 10; 5 | 0.906; 0.907 | 2.8 |
| And twice a stream's slack | 5 | 0.887 | 3.3 |
| And grants paced 10% faster | 5 | 0.915 | 2.9 |
| And half the slack | 5 | 0.927 | 2.2 |
| **And the slack divided among up to three waiting peers** | 10 | 0.927; the least is 0.904 | 2.1 |

The division leaves a single stream its window. `tframe rate --fallback` with 8 peers and 4 MiB had 6.2 and 8.6 Gb/s per core, against 5.8 and 5.7 before.

False overloads had served recent messages first. Without them, the median slowdown of `key-value` at 100 Mb/s is about 18 instead of 14.7.
