# ReplicaSet

**Problem.** Fail-fast handles and `Delivery::No` make a safe failover possible, but each client had to write its own rotation,
retries and hedges.

| Part | Choice | Rejected |
| --- | --- | --- |
| Balancing | Two random choices by peak latency and open calls | `tower::balance`: it cannot exclude the replicas that a call has tried, and sharing it needs a `Buffer` task |
| Budgets | `tower::retry::budget`, one for retries and one for hedges | One for both: a slow replica would use up the retries of a dead one |
| Names | The system resolver, on a thread | `hickory-resolver`: it needs an async runtime, and ignores the host's name service switch |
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
