# Leaving a failed path

## The problem

A flow was replaced only after 400 ms without progress. After a dead spine link or a firewall's flush, 32 simulated hosts at 80% load recovered in 620 to over 970 ms
and refused 2 million sends. With the firewall's table 74% full, the recovery overflowed it. The target is 25 ms, without a second firewall entry, without a dial to a
peer that has only paused, and without failing a message when a load balancer selects another backend.

Silence alone cannot tell a dead path from a paused peer, so no shorter timeout will do. The peer has to state that it runs.

## Who states it

| Evidence | Verdict |
| --- | --- |
| A connection from another port | A paused peer's kernel accepts it. A prototype doubled the firewall entries |
| The existing ping, which any engine answers | Rejected on paper: each stall of one core, such as a slow handler's, would replace all its flows |
| A ping that names the session, answered by its owner after a hop through the engine at which the flow arrives | Chosen. `core-stall` replaces no flow. Another incarnation does not know the name |

- **Two answers** are needed, with a probe of the flow between them. A peer can be preempted between its first answer and its acknowledgment.
- **A small record and the oldest segment** form that probe. A path that drops only full or tagged segments acknowledges the first, and is left to the fallback's rules.
- **Wrong guess: only input backlogs matter.** After a pause on 128 hosts, 16 flows were replaced needlessly. The resumed host's acknowledgments waited for its link, and its
  answers to pings did not. An engine with an output backlog now gives a plain RST, and ignores answers.
- **Wrong guess: two answers rule out chance.** When 1,000 peers start at once and overflow one server's queues, half of all packets are lost, and 758 flows were replaced; 82 sessions then fell back.
  The rule on output backlogs made that 45 and none. With a single receive queue, 93 and 14 remained. An answer that is over 1 ms late now counts a third, which leaves 17 and 5.
- Unanswered pings are reset only after 300 ms. An earlier RST would cross the answer of a peer that was merely late, which a firewall counts as invalid.

## Which dial

| Option | Result |
| --- | --- |
| Dial from the answered ping's port, and keep the old flow until the new one is bound | Built first. Recovery in 5 to 6 ms on 16 hosts. But a middlebox that blocks framing passes pings, and each attempt then adds an entry. Even two attempts per endpoint overflowed the `all-blocked` table, and 100 messages failed |
| Reset the flow and dial its 4-tuple; only if that SYN is unanswered, the ping's port | Chosen. A flush and a block cost no entry, and the fallback from a block takes 117 ms instead of over 500. A black hole costs 2 ms more, and one closed entry, which no design avoids |

An unanswered ping shows that the failure depends on the port, so such a flow could skip the dial on its own 4-tuple. That was built and not kept: in nine seeds of the small `black-hole`, recovery took 20 to 25 ms with a mean of 22.8, against 21 to 25
and 23.1 without it. Most of it is the first probe timeout, which is 8 to 14 ms at that case's 2.5 Gb/s.

Only the initiator dials, so there are no simultaneous dials. A responder's ping makes an idle initiator send a token, and so notice.

A responder's messages used to wait for a new proof of the initiator's address: up to 8 ms, and 5 to 10 more for each probe on the dead path. A prototype made all claim probes eight times faster. Instead the
replacement inherits the old proof with its expiry, which is the bound that the guarantee already states.

Pings take entries too, for a round trip each. With a random delay of up to 4 ms per flow, `all-blocked` still peaked 7 entries above its 100 flows. An endpoint now starts one check per 4 ms until
a replacement has worked. That costs about 2 ms after a flush and 5 after a black hole. Under 33% loss behind a firewall that keeps half-open entries, pings used up the dial ports that
the dialer holds in reserve (seed 20040824), so they stop once the dialer rations ports.

Two evenly spaced flushes during one long message now end both flows after the same bytes, which counted as a middlebox's limit. Such flows cost no stall timeout, so the verdict waits for a third.

## Results

`tframe scenario failure --hosts N`, four cores per host, one run each, before late answers counted less. Cells are recovery in ms; bystanders' p99; their p99.9 in µs. No run refused or failed a send, or overflowed the table.

| Case | 32 hosts | 128 hosts |
| --- | --- | --- |
| `black-hole` | 15; 27.6; 38 | 15; 30.8; 43 |
| `firewall-flush` | 9; 27.1; 37 | 9; 41.5; 172 |
| `failover` | 9; 27.0; 37 | 9; 42.2; 172 |

On real processes behind Linux conntrack (one sender, 16 receivers, 5,500 messages a second in both directions, four shared cores), the slowest message took 26 to 33 ms in three flushes, which left 16 entries.
With one of four ECMP paths dead it took 24 to 44 ms in 12 of 13 runs, and 124 ms in one, which is untraced. Without a fault it took 9 to 19 ms.
On bbaa885 the same took 34 to 66 ms in five flushes and 42 to 68 ms in five black holes, so half of the runs miss the target of 50. Since then late answers count less, receipts wait 8 ms and the handshake is new. The
machine was shared in both series, and these were not measured apart.

On the rig (eight cores, 4 s, three alternated runs), utilization was 0.768, 0.802 and 0.798 before the first change, and 0.463, 0.798 and 0.800 with it. The hypervisor took 0.5% of the first run before and 2.4% of the first after, and hundreds of
flows were replaced in the latter. Two 3 s runs of bbaa885 held, with no replacement; one attempted two moves.

## Lossy paths

A lossy flow still works, and a handshake on a lossy path can wait 200 ms for the kernel. So here the old flow stays until the new one is verified, as in the first option above.

Loss on the host's own link must move nothing, so a flow is compared with its engine's other flows. A train of pings would test a path directly, but needs about 80 SYNs per flow at 10% loss.
Loss at a firewall looks like a lossy path to every flow that crosses it, so an endpoint's moves are limited to what the table has room for.

With 10% loss on one of four spine links (16 hosts), the victims' late share in the 100 ms after the fault fell from about 3.5% to 0.6%. That took 58 attempts and raised the firewall's peak from 65 to 120 entries.
Single milliseconds still exceed 1%, so the target of 25 ms is missed.

## What stands in the way

- A flow needs 18 losses for a verdict, which is 180 packets at 10%. At 800 hosts the median flow sends about 700 a second, so only the heavy flows leave a lossy link within 25 ms.
- On 128 hosts with four cores, the bystanders' p99.9 after a flush is 172 µs against 100. That is untraced. After a 50 ms outage on 16 hosts, one core saturated, and six cores cut the p99.9 from 1,139 to 56 µs.
- A replacement takes three SYNs, and the `syn-limit` case allows two per pair in its time.
- An outage of 50 ms refuses sends whatever follows: the busiest peer of 16 hosts fills `short_messages_per_peer` in 27 ms.
