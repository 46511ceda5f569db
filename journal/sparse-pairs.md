# The cost of a sparse pair's call

**Problem.** With one call per pair every 0.1 to 5 s, a call took about three times tuned TCP's CPU time. Its cost follows its wake-ups, each 40 to 70 µs on these virtual machines,
and it had 7.5 to 20 of them against TCP's 2.9 to 6.4. The targets are 1.5 times TCP's CPU time, and one packet above the limit. **The first is missed at every interval, and the second is met only at 0.1 s.**

All figures are wall-clock, from `benchmarks/sparse_pairs.py` on three cores of a busy machine: ten hosts on veth, 30 endpoints at 0.1 s and otherwise 50. They cover the second half of a run.
CPU time is that of the endpoints' processes, so it omits what kernel TCP does in timers. It includes the fleet's record file, which only tframe's phase writes, and an idle wake-up every 50 ms in both phases.

| Per call, at a pair's interval of | 0.1 s | 0.5 s | 5 s (one run) |
| --- | --- | --- | --- |
| CPU µs, 40dbeae6 | 348, 238, 321 | 428, 475, 465 | 1,186 |
| CPU µs, now | 254, 199, 213 | 385, 348, 326 | 795 |
| CPU µs, tuned TCP | 107, 104, 94 | 141, 143, 161 | 408 |
| Wake-ups: 40dbeae6, now, TCP | 7.5, 5.0, 2.9 | 11.1, 5.8, 2.8 | 20.3, 11.7, 6.4 |
| Packets: the same | 3.87, 4.01, 3.26 | 5.19, 5.23, 3.47 | 7.48, 7.49, 4.07 |
| Packets, the limit | 3.1 | 4.2 | 5.4 |

The limit is a request, a reply and its receipt; a token and an echo after 300 ms of silence, because the fleet's endpoints have explicit names; and two packets per 10 s for a responder's proof of the address.

## Changes

One run each, in builds without LTO. Counts are reliable, and times are not.

| Change | Gain by itself |
| --- | --- |
| Before a sleep, compute the true deadlines of the first timers | Wake-ups at 0.5 s: 11.1 to 7.7 |
| An isolated reply's receipt leaves before the sleep, and is acknowledged at once | 7.7 to about 6. It costs 0.14 packets at 0.1 s |
| No poll of the listener after a sleep that watched it | One system call per wake-up. Not timed |
| A flow's first `DialBack` request has no urgent token | Its check takes five packets instead of seven |
| The listener delays its acknowledgments | In a new pair, 1.0 pure ACKs of the handshake instead of 1.43 |

**Timers.** The short-message path cancels nothing, so each call left deadlines for its probe, its query, its expiry and the end of its steady state. A prototype kept them exact, with further branches
for every message. `Engine::prepare_sleep` instead does what the timer's handler would have done, and a busy engine never calls it.

**Receipts.** The first version sent every isolated receipt at once. A polling engine gains nothing from that, and it changed the outcome of two seeded simulations. A reply is isolated after 64 ms.
By arithmetic about 20 ms would save more wake-ups, and would add 0.05 packets at 0.1 s.

The simulator does not call `prepare_sleep`. With a temporary call of its first part, and the first version of the receipts, 1,600 fault schedules passed. An `Endpoint` that its runtime drives computes its wake time
before that call, so it still has the first needless wake-up.

## Not kept

| Option | Verdict |
| --- | --- |
| A receipt is acknowledged by the next packet, within 13 s | A prototype saved 0.8 to 1.1 packets, but TCP allows 500 ms |
| The same within 200 ms | On paper it saves 0.8 packets at 0.1 s, and nothing at 5 s. From 0.5 s on, its timer costs more wake-ups than it saves |
| After a pause, spin only in a burst | 710 and 740 µs against 777 and 759 at 2 s, and 1,699 against 1,728 at 5 s. That is within the noise. An idle machine, on which threads do spin, was not measured |
| The responder probes unasked, and the probe's arrival tells the initiator that it can be dialled | On paper two packets instead of five. It is wrong behind a filter that drops only the answers |

## What stands in the way

A call after a silence has six packets: the request, the token, the echo, the reply, the receipt and its ACK. Each wakes a thread, whereas kernel TCP wakes one for two of its packets and handles its ACKs in the kernel.
Without the lease's round trip, that is five wake-ups against three, which is already above the target. With it, seven.

- The round trip is what shows that an explicit name has no successor. A default name or a longer `lease_ms` avoids it.
- The receipt is the reply's outcome, and it takes sequence space, so TCP requires its ACK.
- At 5 s, claim probes add about 0.9 packets, and keepalives add some more. Renewing a proof only after two requests saved 0.35 in a prototype, but more calls would wait for one.
