# Promises on recovery, addresses and names that were narrowed

A model-run comparison of the documents with their history found these. One limit is now narrower, and one is an open bug. Each of the others follows from two runs that an endpoint cannot distinguish, or from another promise.

## Recovery and fallback "within one second"

| Limit | Finding |
|---|---|
| "With spare CPU" | A process that gets no CPU time for a second sends nothing in that second. How much CPU a recovery needs is a matter of speed; see [silent-connections.md](silent-connections.md) |
| Not "denied its name" | "Names" forbids delivering the messages of a second process while the first answers |
| Without pings, one more second per stopped peer | Removed where only pings are dropped. `test_stopped_peers_delay_no_recovery_without_pings` has four stopped peers, and measured 0.55 s for a recovery and 0.67 s for a fallback. The limit remains if the endpoint's test connections are dropped too. It then receives nothing, as in a partition, which its flows are promised to outlive |

## "One firewall entry" per pair

| Limit | Finding |
|---|---|
| Further addresses | A load balancer may choose a backend for each new connection, so only an entry with that address shows who answers there |
| Extra subflows | A firewall that queues segments behind a hole delays every message of that 4-tuple, and a NIC hashes a 4-tuple to one core. One entry would break the promise on short messages, and limit a pair to one core |
| A closed entry where probes cannot pass | Only a dial can then prove the address, and the firewall decides how long its entry stays |
| NAT without `advertised_address` | A system could keep one entry. It is [an open bug](bugs/unadvertised-port-takes-second-entry.md) |

## "Answered at that address between the send and the delivery"

A new translation applies only to new connections, so an established one carries the same packets whether or not the address has moved. Without a limit, every message would wait for a new connection or probe that starts after its send. That adds a round trip to each message, and no established flow would work with a full table, which is promised too. So some limit is necessary. Its value of 10 s is a choice between probes and staleness.

## "Never again delivers" an earlier incarnation

A receiver that has restarted without a disk has the state of one that never met the successor, and that one must accept the predecessor. The predecessor covers this case if it was told, by refusing the receiver itself. Memory is bounded too, so some number of names must make a receiver forget one; it is 65,536.

## A live peer is never evicted

| Limit | Finding |
|---|---|
| The receiver knows it | A receiver that has never heard of the first process sees the same packets as if there were none |
| It answers | A paused or cut-off process is as silent as one that was powered off, whose successor must be accepted within a second. See also [the impostor](bugs/impostor-replaces-paused-peer.md) |
| At equal tokens | A higher `fencing_token` is the operator's request to evict. Without tokens, this limit does not apply |

## Failure within a second of a restart, and short messages that do not wait

| Limit | Finding |
|---|---|
| From "its connecting", if the sender cannot dial it | Until then the sender receives nothing, as in an outage. An outage that is shorter than the timeout must fail no message |
| "On a framed flow" | Kernel TCP delivers in order. The fallback was always exempt |
| "Neither endpoint makes" it wait | A firewall that queues segments shows that only at the first loss. Avoiding that wait takes two flows for every pair from the start, against one entry per pair |
