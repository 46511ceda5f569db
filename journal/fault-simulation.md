# Seeded fault schedules

## Problem

The promises must hold under any mix of process and network faults. Real processes manage about a thousand faults in minutes and cannot replay one.

## Design

- Most seeds enable one to four of the 24 kinds of fault, and one in sixteen enables all. With everything on, sessions rarely get far enough to be hurt, and the strict checks (nothing fails, fallback within a second) apply only when few kinds are on. Nearly every defect below has a seed with three kinds or fewer.
- Messages cluster within 1 µs to 20 ms of the start or end of a fault, and one lease after it. A few hundred messages then meet the faults in flight, and a seed takes about 10 ms.
- `--without` removes kinds and leaves the rest of the schedule as it was.

## The checker can fail

Each defect was put into the engine in turn, for seeds 0 to 1,999:

| Defect | Seeds that fail | Promise |
|---|---|---|
| No deduplication, with undelivered messages reported as missing | 676 | `AtMostOnce` in 659 |
| No checksum on long messages | 69 | `Integrity` |
| Receipt on arrival instead of on dequeue | 1,743 | `SuccessIsTrue` |
| No lease | 8 | `Incarnation` |

## What it found

The first 2,000 seeds had 38 failures.

| Defect | Effect | Fix |
|---|---|---|
| A peer reached directly and through a load balancer had one dial address | After a backend change, a message for one host was delivered to another, or the peer was never dialled again | A message remembers its address; rounds rotate over a peer's addresses |
| A requeued reply lost its call's deadline | Outcome seconds after the timeout | The deadline travels with the message |
| A peer connected while messages to its address waited for a dial backoff | 2 s delay | Its hello ends the backoff |
| An abandoned SYN stayed in conntrack, which drops a later SYN with a lower sequence number | Half of the redials failed | RST for the SYN; the kernel dials from the next port |
| A dial could evict only its own engine's paths | Permanent failure at the flow budget | Eviction by mail |
| Without SACK, round trips included the repair of a hole | The estimate grew until the flow neither retransmitted nor stalled | Karn's rule for the whole acknowledged range |
| A stale kernel socket at the peer answered every probe | Fallback for a minute or more | Probes rotate over all dial ports |
| Forced TCP followed an address to another backend | Permanent fallback | It follows only an anonymous address |
| A second injected RST closed the entry of the fallback connection | Fallback after 1.2 s, 1 seed in 100,000 | A pause of two round trips after a reset |
| On a 1 ms path a window of one segment never grew | Long messages timed out | The target delay and the growth scale with the round trip |

The scenarios found two more:

| Defect | Effect | Fix |
|---|---|---|
| Keepalives held every entry of a full firewall table | It never recovered | After three new peers fail to answer, paths without messages for 10 s close. Later rounds send one SYN: 6.6 per pair instead of 20 |
| Calls and replies shared one budget | After a rack restart both sides were full of calls and refused every reply until the 5 s timeout: 609,000 timeouts | Replies have twice the limit |

## Resends into a full queue

The last failing seeds (35775, and 18535 after other changes) had a receiver whose queue holds 4 short messages and a backlog of thousands. At each query the sender repeated the whole backlog: 301,104 drops for 2,323 deliveries, and a probe timed out 5 s after the faults. With default limits, 800 senders would do the same to a stalled reader's link.

Stating the free room in `Missing` was rejected on paper: all peers share that room, so each would claim it. A round now resends 64 messages or twice what the previous one resolved, and rounds are 2 ms apart while they make progress. Seeds 0 to 99,999 then pass.

One earlier seed (98054: a firewall that queues 3 segments, a priority switch and a 1 ms round trip) delayed a short message by 1.025 s. It passes now, but no change was aimed at it, so that combination remains near the bound.

## A segment acknowledged under another tag

After later changes, seed 29215 stalled all long messages of a pair for 10 s. The receiver had acknowledged segment 31 of a 4 MiB message without placing it; LRO had probably merged it with segments of a cancelled message, whose slot discards its bytes. A query detects such a hole, but only after the last byte, and grants stop 512 segments past the hole. A repeated announcement now serves as the same evidence, and the path restarts with chunks. This needs 160 ms without long data from that peer; under continuous long traffic the message fails at its timeout instead.

Seeds 0 to 199,999 then passed, except 165145. It reports a 53 µs timeout 52 µs early, where the check allows 50, just after a process with three engines resumes. It passes with `--engines 1`, so the likely cause is the skew between simulated cores. The check was left as it is; [identity-faults.md](identity-faults.md) has the fix.

## Tags that fail without a stall

Seed 98991 has LRO and a segment size of 524 bytes, so an 800-byte message is announced and tagged. LRO merged most
tagged segments with the record before them. Each was repaired alone after a timeout of up to 50 ms, so the flow never
stalled, kept its tags, and delivered 60 messages a second for 9 s. We first suspected the grant order and the resend
rounds. The receiver now stops granting tags on a flow once rejected packets, at 16 times the weight of accepted ones,
lead by 32. A plain count was rejected on paper: rare damage would end the tags of every old flow. Only these weights were tried.

Failures among seeds 0 to 199,999 with mixed operations: 9 at 11aab3d, 3 at 96485d1, 3 at 99736a3, 1 at eebbf67 and
none with this fix (2.4 million faults, 157 million accepted messages). A change of timing exposed other seeds each
time, so expect about one failure per 200,000 new seeds.

## Checks that were wrong

- An early timeout by a few microseconds was the skew between simulated cores. The check allows 50 µs.
- A sender with no address for its peer (a reply, or a send by name behind the same NAT) learns of a restart only when the peer reconnects. Failing such messages after a second would also fail them whenever a client pauses, so this is a stated limit and `RestartInTime` exempts replies and sends by name between two hosts behind the same NAT.
- With a budget of 8 messages, calls whose replies were refused rightly hold it until their timeout. A refusal is allowed in those schedules while its sender waits for a reply that failed.

An independent review found the first three replacements wider than these causes. They allowed 1 ms, which exceeds half of the short timeouts; exempted every reply and send by name; and excused any refusal for 10 s after the faults, which includes a round of the liveness check. Seeds 0 to 19,999 pass the narrower checks above.

## A firewall that delivers in order

Two hosts at 25 Gb/s, short p99, simulated. A second endpoint on each host stands for a second flow.

| Firewall queue | Cause of holes | One flow | Two flows |
|---|---|---|---|
| None | Long segments dropped for 50 ms | 4.7 µs | |
| 64 segments | The same | 74 ms | 8.0 µs |
| None | 0.1% loss | 11 µs | |
| 64 segments | 0.1% loss | 5.1 ms | 4.8 ms |
| 3 segments | 0.1% loss | 60% refused | 15 ms |
| 64 segments | Priority switch | 10 µs | 5.4 µs |
| 3 segments | Priority switch | 10.7 ms | 5.4 µs |

A second flow removes the waits that long messages cause. It does not help with loss on the short flow itself, because such a firewall also holds back the segments that would reveal the hole, so each loss costs a timeout. It doubles the firewall entries, which the reference network cannot afford (59,904 of 64,000), so one flow stays. Behind a firewall with a queue of a few segments, set the short DSCP to 0, so that no switch reorders a flow.

## A full mesh through one firewall

800 hosts have 319,600 pairs and the table has 64,000 entries. In the simulation 63,966 pairs of the mesh succeed and the rest fail explicitly. The following is calculated, not built.

Relaying over a sparse graph would carry it. On a 28 × 29 grid in which each host connects to its row and its column, a host has 55 flows, the table has 22,000 entries, and every pair is at most two hops apart. With uniform destinations 93% of messages are relayed, so links and cores carry 1.93 times the traffic: 80% load becomes 154%, and latency doubles. Spending the other 42,000 entries on each host's 52 busiest destinations makes about 62% of Zipf(1.0) traffic direct, which still gives 1.35 times the traffic, or 108% load. Relaying therefore fits only below about 60% load, and a relay's crash would affect other pairs. At 80% load the choices are a larger table or an exemption for this port.
