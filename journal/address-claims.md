# Address claims

## The problem

A pair stays on one firewall entry only if each side sends to the other's address over the one flow. A
stated address was believed from any port of that IP address, so a wrong `advertised_address` or modified
software diverted another endpoint's messages.

| Option | Result |
| --- | --- |
| Dial every claimed address | Proof, but a closed entry stays for 10 s. By arithmetic, 59,904 pairs then need 119,808 entries of 64,000. Kept for when a probe fails |
| Dial from the listening port | Not built: NAT changes the port |
| Dial back within a budget, and trust beyond it | Not built: a peer can exhaust the budget |
| Dial back unless the claimant reports that someone else just did | Stopped wrong and stale settings, but not modified software. Deleted |
| A probe SYN with a nonce, which the port's owner echoes in a frame | Not built: a peer that the owner has dialled can state that connection's identifier as its own, receive the echo and relay it |
| **A probe SYN, and the proof in the RST that answers it** | Conntrack deletes an entry whose only reply is an RST. The proof derives from both keys and the dialled address, so it fits one connection, and needs no frame |

A false claimant must forge an RST from the owner's port that acknowledges a random 32-bit sequence number,
or find a 64-bit collision between its connection and one that the owner has opened.

## When to probe

`tframe scenario firewall --small` has 100 pairs and 107 entries. A probe holds one for a round trip, which
I had wrongly taken as free. All figures are simulated.

| Schedule | Peak, `idle-35-s` | Peak, `all-blocked` | Messages not delivered |
| --- | --- | --- | --- |
| No probe (the claimant's report) | 100 | 100 | 0 |
| Once, at the first send to the address | 107 | 107 | 386: dropped probes became dials, which kept the table full |
| Within 1 ms of the handshake, at random, with retransmissions | 101 | 107 | 0 |
| **The same, and within 8 ms of a reconnection** | 101 | 104 | 0 |

`tframe sim --hosts 1000 --cold --duration-ms 5` peaks at 57,752 entries with no failed message, against 57,279
on an earlier commit without probes. With `--hosts 200 --duration-ms 3` it is 10,417 against 9,896.

A claimant that is not scheduled for 10 ms reads several copies of a probe, and conntrack would count a
second RST as invalid. So copies get one answer, and the prober waits a second before its own RST.

## Open

- The connection that wins two simultaneous dials counts as a reconnection. The short p99 of the 200-host cold start
  rose from 5.4 to 8.7 ms with the 8 ms delay, probably for that reason.
- A pair with a TCP-only endpoint, or behind a device that strips timestamps, dials back, and has a second entry for 10 s.

## Proofs that expire

One proof at the handshake was not enough. A server dialled a client, its forwarded port moved to another
server while its own connection stayed, and it confirmed 246 of the client's 246 first messages. An endpoint
that had once been reached at its advertised address delivered 50 of 50 to itself after that address had moved.

Now the first message causes the proof, which lasts 10 s. That is the schedule rejected above. It works
because of the random delay and because a lost probe is retried for 160 ms before a dial. With a delay of 1 ms,
`idle-35-s` peaked at 106 of 107 entries, and with 2 ms at 104 to 107. So it doubles with each probe of a burst, up to 8 ms. The cost is that delay for the first reverse
message after an idle period: that case's short p99 became 0.8 ms at 1 ms (simulated).

An endpoint's own address has no special case any more. It is dialled, and the endpoint recognizes its own hello by
its key. That also lets a backend reach itself through its load balancer, which equal names used to deny.

## Probes and the hosts' NAT

A device sees a probe before the host's netfilter rules, so a claimant answered for a port that its host redirected.

| Option | Result |
| --- | --- |
| Send only the answer through the kernel | On paper: a RST that matches no entry still leaves |
| Let the listener answer with SYN-ACK | On paper: the entry then stays for 10 s |
| Ask conntrack over netlink | On paper: needs `CAP_NET_ADMIN` after `drop_capabilities`, and races with the packet |
| A raw TCP socket, which receives after NAT and the input chain | Right, but the kernel clones every TCP packet to the address for each such socket |
| The same, connected elsewhere until the first probe | Failed: `connect(AF_UNSPEC)` unhashes a raw socket, so it received nothing |
| The same, bound to a multicast address until the first probe | An endpoint that is never probed pays nothing. But the first probe of its life needs a retransmission, 5 to 10 ms. In `bench --link-gbps 10 --attach vhost --cores 3`, the backlog from that wait overloaded the cores until sends were refused, in 6 of 24 runs against 0 of 15 for 3d62bdc. We first blamed refusal by delay, and then the 160 ms wait for an unanswered probe |
| **The same, until the first probe or, on a fixed port, the first dial** | A client on port 0 pays nothing, and a server's first probe is answered |
