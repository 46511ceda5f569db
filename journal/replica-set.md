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
