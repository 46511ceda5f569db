# Dial ports on demand

## The problem

Only 28 reserved ports could carry a flow, and a firewall can make each of them useless for an address for minutes. So the
dialer rationed them. One lost SYN cost two more handshakes, one from an ephemeral port to find the peer and one for the flow.
A rule on recent 4-tuples used the ports up in 20 restarts, and behind a hashing load balancer none of them might select the backend.

## Options

The plan was to keep each dialled socket with its input disabled, so that every ephemeral port carries a flow and no listener
is needed. The open question was whether the packet socket's filter can follow the ports without capabilities. It can, but the
kernel compiles a new program at each change. Wall-clock medians of 100 `SO_ATTACH_FILTER` calls on one socket, with a binary
search over the ports, in three runs on a busy machine:

| Ports | 8 | 32 | 64 | 256 | 800 | 1,200 |
|---|---|---|---|---|---|---|
| Time, µs | 191–201 | 211–304 | 233–263 | 375–555 | 850–1,300 | Over the limit of 4,096 instructions |

Each engine has its own socket. A whole new pair costs 780 to 980 µs of CPU at both ends together.

| Option | Result |
|---|---|
| A port and a kept socket per flow | Rejected on these figures. Each dial and each close of an endpoint with 800 peers and eight engines would stop one engine for about 7 ms. It also takes a descriptor per peer, and a killed process's sockets send stale RSTs |
| The same, with an eBPF filter or none | The first needs `CAP_BPF`. With the second, every endpoint on an address receives the packets of all |
| A fixed class of ports in the filter, bound lazily | No change of the filter, but bounded again: redials of a closed port use up any class under a rule that records SYNs. Not built |
| Adopt the ephemeral port of each answered dial | Each restart of a peer would leave its flow on a port of its own, which is the first option after a rolling restart. Not built |
| **Shared ports, and another when an address has none left** | The filter changes only when one address has spoiled the ports. Chosen |

An endpoint reserves 11 ports instead of 32, and has at most 64. The rationing, the waits for a peer's start delay and the
selection of optional ports are deleted. The tcx and XDP programs read the ports from a mapped bitmap, as the daemon's did from an array.

An outage that outlasts three SYNs is still waited out on ephemeral ports, and ends with a second handshake. Waiting on dial
ports would change the filter twice a second for as long as any peer is down.

## Results

One of four ECMP paths drops every packet between a sender and 100 receivers, each direction by its own hash. Wall-clock, three alternated runs:

| | Fallbacks | Peers stalled for over 1 s | Longest stall, s |
|---|---|---|---|
| Before | 1, 3, 1 | 11, 5, 7 | 1.9, 2.3, 2.2 |
| After | 0, 0, 0 | 5, 3, 6 | 2.0, 3.4, 2.7 |
| Kernel TCP, six runs | | 0 to 3 | 0.8 to 1.7 |

The longest stalls did not improve. Probably they are the peers whose first three SYNs are lost: their ephemeral dials wait 400 ms each.

With fewer listeners a server had 63 descriptors, and its first `accept` took about 30 ms: in a process with threads, the
kernel waits for an RCU grace period whenever the descriptor table doubles. A bind now grows the table by 512 entries.

## Limits

- If flows keep all 64 ports open and one address has spoiled them all, its dials reuse the oldest.
- `plan_dial` takes a predicate for the ports that a dial may use. Nothing selects by the receive hash yet.

## Two tests that fail with this change

- `drain_waits_for_messages_that_were_sent_during_an_outage` depends on which side dials first after the outage. If the
  draining side does, the message waits for a successor and fails as `unreachable` with delivery `no`. Before this change,
  outages of 505 to 800 ms had that result. Now the test's 1,000 ms leave the message unconfirmed, probably for the same reason.
- `senders_that_outnumber_the_packets_of_a_timeout_keep_their_goodput` has 0.734 against its bound of 0.738. With 180 senders,
  four seeds gave 0.688 to 0.748. One seed gave 0.736 without the change, which is too few to exclude a regression.
