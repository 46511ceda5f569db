# ReplicaSet

**Problem.** Fail-fast handles and `Delivery::No` make a safe failover possible, but each client had to write its own rotation,
retries and hedges.

| Part | Choice | Rejected |
| --- | --- | --- |
| Balancing | Two random choices by peak latency and open calls | `tower::balance`: it cannot exclude the replicas that a call has tried, and sharing it needs a `Buffer` task |
| Budgets | `tower::retry::budget`, one for retries and one for hedges | One for both: a slow replica would use up the retries of a dead one |
| Names | The system resolver, on a thread, or any `tower::discover::Discover` | `hickory-resolver`: it needs an async runtime, and ignores the host's name service switch |
| Health | The outcomes of calls | Probes: a fail-fast call to a replica that is down or draining fails at once, as undelivered |

A hedge hides how slow a replica is, because the slower attempt is dropped. In a first run a paused replica therefore looked no
slower than a busy one, and one query took 378 ms, probably because the hedge budget was used up. Consecutive dropped attempts
now double its latency.

`cargo bench -p tframe --bench replica_failover` measures the worst query while one of three replicas is killed, paused, rolled
or cut off.

These are single runs of 5,000 queries at 1,000 per second, in the `dev` profile on three cores of a loaded machine.

| Worst query, ms (memory network / TCP) | No fault | Killed | Paused | Rolled | Cut off |
| --- | --- | --- | --- | --- | --- |
| Idempotent | 2.1 / 2.1 | 6.7 / 2.4 | 6.1 / 6.7 | 2.3 / 2.8 | 6.7 |
| Not idempotent | 15.1 / 3.9 | 403 / 14.6 | 902 / 1,000 | 4.6 / 4.1 | 505 |

No idempotent query failed, and at most 0.06% more calls were made. Each of the four worst other cases failed one query.
The machine's load was about half that of the first run, so the difference is not the backoff's alone.

## tower's balancer and hickory, measured

`Hedge<Buffer<Balance<PeakEwma>>>` of tower 0.5 ran in tokio's virtual time, with three services of 1 ms, one of them paused for 2 s,
and a hedge at the 99th percentile without a budget. Its worst query took the whole 2 s. It exceeded 15 ms in 13 of 20 runs at 1,000
queries/s, and in 20 of 20 at 10,000. The hedge passes through the same balancer, which can choose the paused service again.

hickory-resolver 0.26 with its default features would add 52 crates to the library's 84, and its source does not read
`nsswitch.conf`. It would give TTLs and SRV records. A program that needs those passes its lookups to `follow_addresses`.

## tonic and the proxy

They had a rotating channel of their own, without load feedback, budget or hedge. It is deleted.

| Question | Choice | Rejected |
| --- | --- | --- |
| When does an attempt end? | With the opening call's reply, so after 100 ms at most. For an idempotent RPC with a complete request, with the response's head | Always with the head: one long poll would make its replica look silent for as long as it lasts |
| A replica that answers `UNAVAILABLE` | A failure of that replica | A success: it would be the fastest, and attract the load |
| A proxy without its backend | It refuses in `poll_ready`, so the RPC is undelivered and moves on | A status, which is indistinguishable from the backend's own. Polling `grpc.health.v1`: many backends lack it, and it is late by its interval |
| The hedge delay | From idempotent attempts only | From all: slow writes would delay the hedges of reads |

**All replicas refuse.** `rolling_restarts_fail_no_rpc` had failed once. The order behind it: the client's last dial of B is refused, B restarts,
and A drains before the next background dial, which is up to 400 ms later. Both fail-fast attempts then fail although B is ready. The plain
`ReplicaSet` had the same defect. `rpc_reaches_a_restarted_replica_that_is_known_to_be_down_while_the_other_drains` forces that order.

| Option | Verdict |
| --- | --- |
| A second round of attempts that wait, as the rotating channel had | It stays with a replica that is cut off until the call's timeout, and a shorter timeout would also cut the handler short |
| Repeat the fail-fast round with a backoff | It waits for the background dial, and a closed port no longer fails at once |
| **Probe the unreachable replicas together, and try the first that answers** | Chosen. A probe dials at once, waits for a starting replica, and fails at a closed port. Only a silent one needs the limit of 2 s |

The first version left the losing probes open, and the client's exit then waited 2 s for them.

**A failure is not a latency.** A failure first counted as ten hedge delays, about 50 ms. In the model-written history check, 0.5% of the
replies took up to 300 ms, and the live replicas then looked worse than the dead: one dead replica of four got 25 to 30% of the attempts, and
with two or three down the retry budget ran out, so 1,269 of 293,000 calls failed beside a healthy replica. A failed replica is now excluded
until a trial succeeds. Any success ends an exclusion, so a busy replica with rare failures is back within one round trip.

**A refusal takes no budget.** 27 calls in two history runs still failed beside a live replica, and 12 in a repetition. Each of the listed ones had a single attempt that ended within
3 ms, so the budget had refused its retry. That run had 58,566 refusals. While a caller is cut off, each call passes all its replicas, which spends the 5,000 retries
of 2,000 calls/s in under a second. The balance then stays near zero for 10 s, because new deposits only replace those that expire. A refused attempt reaches no
server, so a retry after it is now free, for a call's first 16 attempts. The same seed then had no such call. Charging by the health of the next replica instead would fail calls whenever all were excluded and one was live.

**What remains.** A fail-fast attempt that has been transmitted fails as `Unknown` after an outage of about 1 s, although waiting might
have completed it. The engine has no mode that fails only what is certainly undelivered. A set of one replica therefore does not use fail-fast.

**On processes.** `benchmarks/grpc_failover.py` has the [published figures](../docs/grpc.md#figures). With all three replicas on one core of a shared
machine, the worst RPC at 1,000 per second was 10.3, 6.7, 5.1 and 7.8 ms for a kill, a pause, a roll and a cut. At 20,000 per second the last three had 5.9, 5.2 and
6.5 ms, and five kills had 91.6, 6.2, 6.7, 6.5 and 14.4 ms. I did not trace the first; the killed process's exit shared the other replicas' core.
