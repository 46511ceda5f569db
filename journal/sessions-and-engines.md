# Sessions, leases and engines

## A stale handshake can evict a live peer

A paused receiver may read the handshake of a dead incarnation after that of its successor. Taking
the later one as newer would retire the live peer for good. Ordering incarnations needs a clock or
a disk. Instead, a handshake is valid for one lease from the moment its random key was sent. The
successor is silent for longer, so the predecessor's handshake has expired before the successor's
begins.

## Forgetting a session

With a random nonce per session, a side that sees a new nonce must reset, and must then change its
own nonce too, or a delayed old handshake resets it again and old messages are accepted twice. Two
sides that both do so never settle. A session number that only increases needs no answer: a lower
one is refused.

## Simultaneous open

Using the listening port as the source would make both SYNs one TCP simultaneous open, but NAT and
load balancers break that, and a fallback connection could not reuse the 4-tuple. Flows come from
separate dial ports, and a Lamport epoch in `Bind` picks the survivor.

A host behind NAT opens flows from an address that its peers do not send to. Without an alias each
pair would open a second flow, and 1,000 hosts would need 120,000 firewall entries instead of
60,000. The hello therefore states an address, which is believed only from that IP address.

## Engines

| Option | Problem |
| --- | --- |
| Choose source ports for the RSS queue | NAT changes the hash, and address-only hashing ignores ports. It cannot follow load |
| A fixed hash of the peer in software | Three quarters of all packets cross cores, and skew stays |
| **Own a peer where its packets arrive, and move it when measured work is uneven** | Moved peers pay one copy per packet unless the device can steer |

The directory and hand-off queues are in the protocol crate, so the simulator and the library run the
same balancing code. Budgets stay with the engine that accepted a send, so a refusal is immediate
and a move transfers no budget.

A fixed per-peer limit of an eighth of the total lets eight dead peers take everything, and a
cut-off rack has 32. A peer may instead use no more than is still free, like a switch's dynamic
threshold.

## Found by fault testing

| Fault | Fix |
| --- | --- |
| With a direct and a load-balancer address, unsent messages followed the wrong address to another backend | Each message remembers its address |
| A long message that was announced and not sent passed to the restarted receiver | It fails with `peer_restarted` |
| One blind RST in 512 was inside the 4 MiB window; 200 a second forced fallback | A RST must match within 32 KiB |
| Peers that announced and never sent held all reassembly memory | After 1 s without data, their path is reset if memory is scarce |
| NAT rebinding every 1.4 s counted as failing flows and forced fallback | A flow is healthy after 700 ms instead of 2 s |
