# An admission rule that does not measure what it throttles

## The problem

[The first rule](admission.md) limited a queue to 30 ms of a rate that it measured under that limit. [It sustained its own refusals](bugs/admission-sustains-its-refusals.md) whenever a receipt took longer for another reason.
It had six exemptions, each added after a failing run: a pause, a slowdown, the sender's own pause, a new path, a paced backlog and deferred receipts.

## The rule

| Part | Rule | Replaces |
| --- | --- | --- |
| `meter.rs` | The latency without a queue is the least latency of a receipt in 10 to 20 s. The peer's deferred count is subtracted from the queue, and asked for with an empty `Query` | Four round trips of the path, which a stream caps at 25 ms; the suspension after a `Deferred` |
| `detector.rs` | The capacity is the highest rate of 400 ms. An overload needs a demand above it, and a latency that shows a queue | The slowdown and the paced backlog |
| `detector.rs` | Growth after a pause is judged by half of the timeout for 400 ms | Both kinds of pause |
| `limit.rs` | A sample lowers the limit only if its messages have waited in a queue. Otherwise a limit that refuses is probed upwards | The mean of all samples |
| `limit.rs` | An overload ends when the demand, refused messages included, is below a capacity that only rises | 400 ms without a refusal, which the limit prevented |

The last row alone ends every lasting refusal of a load that the peer has been seen to carry, whatever the limit has got wrong. Short and long messages have an instance each, because short ones pass long ones and would hide their wait.

## What no rule can do

The aim was that a closed loop whose open work fits half of its timeout loses nothing. A loop that opens its calls gradually submits exactly what an open loop would, until it stops growing.
With 2,000 calls that open at 4/3 of the capacity, that lasts until the queue holds 200 ms, and the guarantees promise a refusal at 125 ms. The promise stays, and [that loop is a known issue](bugs/closed-loop-refused-by-slow-reader.md).
The property holds for loops that open at once, and the rule also tolerates those that move between peers or open around a pause.

| Rejected on paper | Why |
| --- | --- |
| Start refusals only at half of the timeout | At 1.2 times the capacity the first comes after 12 s, and then everything is refused for 2.5 s |
| Withhold outcomes briefly, and see whether the sends stop | At 700 calls a second it takes 100 ms to tell, and delays every caller |
| Park the excess at the sender, and fail it once the overload is certain | A refusal would no longer be immediate |
| Take the latency at a collapsed limit as the new base, as BBR does | In a shared queue each sender adopts the others' wait, and adds 30 ms to it |

## What the seeds found

Each row is a version of the new rule that the properties refuted.

| Version | Failure | Change |
| --- | --- | --- |
| A queue needs a rising latency | Behind a backlog the rise shows only after that backlog, so ten times the capacity queued 10 s | A latency above the base suffices |
| Growth counts from the lowest level | A closed loop's refill after a stall looked like growth: 56 of 300 seeds | It counts from the first peak |
| The base latency is whatever was seen | A session that began behind a queue kept 157 ms instead of 80 | The queue empties once when refusals start |
| The limit allows for gaps between receipts | Randomly deferred receipts hide a reader's batches: goodput 0.07 | A wait within the spread of the deferrals does not lower it. Adding the spread to the limit raised the wait of `serve` from 77 to 92 ms |
| The first sample may start refusals | A stall of 16 ms at 500,000 messages a second refused 5,039 | Two samples; and 20 arrivals per receipt are a pause |
| No refusal for 400 ms ends the overload | At 1.3 times the capacity it ended and restarted | The queue must not be growing |

A test on real processes then found what the seeds did not draw.

| Wrong guess | Failure | Change |
| --- | --- | --- |
| A new kernel connection needs no rule of its own | Its slow start at a round trip of 100 ms refused 730 to 1,010 sends | Its 400 ms are back. A connection that idles first [is still refused](bugs/overload-limit-misses-targets.md) |
| The capacity never rises much in an overload | After a reader of 30 to 80 messages a second had become fast, bursts stayed refused | The overload ends when the queue empties without a wait, or the rate exceeds the capacity by 30% |
| A gap of 400 ms is an outage | Twice the capacity, in a burst every 500 ms, waited 4.9 s | Only if it is twice the previous gap |

## Costs

Simulated, one run each, with an early version of the rule. The waits are the p99 of the accepted messages, in ms.

| `tframe scenario` | Lasting wait, before; after | Worst wait, before; after | Goodput, before; after |
| --- | --- | --- | --- |
| `deadlines`: one sender at ten times 1 Gb/s | 30; 30 | 123; 154 | 0.966; 0.966 |
| 200 senders at twice 1 Gb/s | 34; 40 | 165; 199 | 0.945; 0.945 |
| 200 senders at ten times 1 Gb/s | 35; 39 | 401; 1,200 | 0.945; 0.945 |
| The same in fallback | 5,000; 73 | 5,000; 3,909 | 0.892; 0.900 |
| `overload`: an engine at 1.6 times its capacity | | 422; 64, and 52 to 60 with seeds 2 to 4 | 8.64; 8.64 Gb/s |
| At 2.4 times | | 90; 148 | 8.64; 8.64 Gb/s |

The start of an overload is later wherever it follows a pause, or the peer defers receipts. Each receipt costs one more comparison, which was not timed.
