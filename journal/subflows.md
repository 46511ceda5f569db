# Extra subflows

## More cores

One core served a peer, so two hosts filled 24% of 100 Gb/s. Simulated, with
`tframe sim --hosts 2 --link-gbps 100 --engines 6`, whose seeds 1 to 3 offer 0.793, 0.807 and 0.810:

| Opens a subflow | Utilization | Short p99, µs | Firewall entries |
| --- | --- | --- | --- |
| Never | 0.240 | 79 | 1 |
| When polls have 16 packets for half of the time | 0.692 | 26 | 3 |
| When they have 2 | 0.793, 0.790, 0.809 | 24–27 | 6–8 |
| The same, after other changes that included the shared driver loop | 0.738, 0.740, 0.761 | 18–20 | 24–28 |
| **The same, with one subflow per engine** | 0.797, 0.807, 0.759 | 20–30 | 6–7 |
| With `--steering` | 0.793 | 18 | 6 |

Batches of 16 come too late: long messages yield first, so a core is 99% busy without them. Seed 3 still
misses the load, and its long messages fall behind. Without steering most packets cross cores, which is
the likely cause. Redialling until a flow arrives at a free engine has not been tried.

## A firewall that queues out-of-order segments

At the first hole such a firewall looks like a paused peer. So the sender dials after unanswered probes,
and keeps the new flow only if the old one is still blocked when the handshake ends.

Behind a 150 ms hole at 0.2 Gb/s, waiting for two probe timeouts left the median of short messages at
118–154 ms, because the second came after 55 ms or more. Counting one timeout of 8 ms or more as two
gives 0.58–0.67 ms (wall-clock, three runs each). Messages that were sent before that still wait, so
p99 is 162–189 ms. A long reply to a short request shares the short-only flow.

## ECMP

Simulated with `tframe sim --hosts 64 --oversubscription 2`, seeds 1 to 3:

| `min_parallel_subflows` | Long slowdown p99 | Short p99, µs | Firewall entries |
| --- | --- | --- | --- |
| **1** | 16–22 | 25–30 | 1,024 |
| 3, up to the limit of 32 | 17–22 | 26–31 | 1,600–1,636 |

More paths gained nothing there, so congestion opens no subflow.

## Closing

Closing an idle subflow with `Goodbye` could cross a message from a peer that cannot dial, which would
then time out. It drains with `Closing` and `Drained` first, like an endpoint.
