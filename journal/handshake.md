# A handshake of three round trips

**Problem.** A new pair's first call took five round trips and about 19 packets: the responder's offer, the hellos and the
flow's verification all came first. TLS would have added a sixth, and leaving a failed path makes handshakes more frequent.

## How the responder finds the flow

The responder used to speak first so that the initiator's offer could echo its nonce, by which its device recognized the segment.

| Option | Verdict |
| --- | --- |
| No observation: route the stream's own 4-tuple, and take the segment whose record verifies at position 0 | On paper. It needs no table, but the responder cannot match a RST or a message that overtakes a lost `Bind`, and NAT in its input chain ends framing |
| An unsealed offer at the start of the flow | On paper. The flow's first segment would be part plaintext, and would reach the kernel on every device |
| **Keep the initiator's offer until a stream yields its nonce** | Two generations of 2 MiB. A flood of forged offers can evict one, which costs an attempt |

That offer echoes the SYN-ACK's timestamp, which is as old as the accept queue, so the responder takes its clock from the first framed segment.

The initiator now proposes framing before it knows the responder. It can still need to decline: behind a distant proxy, or if the
responder states a separate link. It does so with a second offer. The responder's socket also receives the first framed segments, but their
checksums are for other positions, so it reads its stream until a record fails.

## Messages behind `Bind`

An earlier prototype dropped the verification, and took 1.3 to 3.5 s to fall back through a proxy. Now one `Verification` runs either in the
handshake or beside the session's first messages, with the same deadline, pings and scores. On a session's flow it is polled every 25 ms, so the data path has
one more flag to test and no timer of its own.

| Messages wait for the verification if | Reason |
| --- | --- |
| The session has a stream | An unverified flow would interrupt it |
| Framing has just failed, or the hellos took over 15 ms | The attempt must be strong evidence, and there may be time for only one |
| The responder does not state the dialled address | After a block, a load balancer may select another backend, and a sent message cannot move to it |
| Another subflow than the dialling one answers | Found by `test_floating_address_moves_to_another_host`: that subflow's redial used a 4-tuple that the server still had, and recovery took 1.04 s instead of 0.93 |
| The dial replaces a flow on a failed path | It must find out whether its port has a working path |
| No message waits | Nothing is gained, and `connect` then reports the path that lasts |

The price: where framing is blocked, a first message with a timeout under about 250 ms now fails with delivery `unknown` instead of `no`.

## A wrong guess about the first round trip

The flow's first estimate was the least of two or three steps, up to 25 ms. I expected one sample to do as well. But
`senders_that_outnumber_the_packets_of_a_timeout_keep_their_goodput` fell below its bound of 0.738 in 13 of 18 seeds. That test depends on handshakes
that are congested enough to [keep probes from collapsing the link](bugs/slow-link-incast-collapses.md), and the new ones are lighter. Simulated, 12 seeds:

| Limit of the first estimate | Goodput of 90 senders |
| --- | --- |
| 15 ms | 0 to 0.62 |
| 25 ms | 0.63 to 0.75 |
| 25 ms, and a sample from each needless probe | 0.72 to 0.76 |
| 35 ms | 0.746 to 0.755 |
| **50 ms** | 0.749 to 0.755 |

After the changes for leaving a failed path, 25 ms gave 0 to 0.75, and the share of refusals was 0.80 to 0.81 at 35 ms and 0.84 to 0.85 at 50, against a bound of 0.82.
A flow whose hello had met a pause then stalled too late (`--traffic nat-client`, seed 174), so an initiator also limits its estimate to four times the duration of its `connect`.

That limit was too low for a busy responder, whose flows then probed early and were replaced. `tframe scenario hashing --case symmetric-key` starts 1,000 peers of one server at 2 million calls/s (simulated, seed 1):

| Variant | Short p99, ms | Fallbacks | Replaced flows |
| --- | --- | --- | --- |
| The old handshake | 16 | 0 | 0 |
| Four times `connect` | 263 | 82 | 758 |
| The same, and no message before the verification | 33 | 18 | 24 |
| The limit is at least 25 ms | 87 | 0 | 0 |
| **At least 10 ms** | 4.7 (5.1 and 4.2 with two more seeds) | 0 | 0 |

The simulator's kernel reports no round trip for a new connection, unlike Linux. With a
sample from the SYN, all 18 seeds had a goodput of 0. That was not traced, and the old handshake was not run with it.

## The offer in the connection's last ACK

`TCP_QUICKACK` 0 before `connect` lets the offer complete the connection. It saved no packet, because the responder's kernel then acknowledged the offer
by itself. Behind pasta, a first message took 1.22 s instead of 0.24 in three of three runs. That was reverted.

## Results

A capture of a new pair with one confirmed message has 12 packets, and the message is the seventh. A call adds its reply's receipt, so it has 13 by count, against a target of 12.
Three of them are bare ACKs that could go: the connection's last, the responder's kernel's for `Bind`, and the one for the responder's full-size record.
f4fef28 and this version each report the other's version, whichever dials (five of five pings).

200 endpoints on three cores, 30 calls/s each. Wall-clock and alternated, in development builds, with a load average of 50 to 145 on 32 CPUs. The generator skips the
calls that were due while it did not run, so the runs had different loads, and they show only that the targets are still missed:

| Handshake | Calls made | Failed | Replied p99, s | Session ends in fallback |
| --- | --- | --- | --- | --- |
| Old | 30,585; 32,971; 26,482 | 1,016; 1,993; 2,845 | 4.8; 4.8; 5.0 | 0; 0; 0 |
| New | 45,342; 31,225; 32,582 | 0; 939; 918 | 2.4; 4.8; 4.7 | 0; 0; 2 |

The cores are saturated, at about 2 ms of CPU per pair including its calls and the router. Under that load few hellos take less than 15 ms, so most pairs probably save only one round trip.
No system call was removed, and all of them still run on the engines. The CPU per pair and the recovery of 3,600 sessions were not measured again.

## 799 peers of one host

The rig has no mode in which a loaded host restarts or gains peers. As the nearest figure, a temporary timer around `open_flows` measured how long an idle host on two cores needs to connect its 799 peers
(`tframe bench --peers 799 --attach vhost --cores 2 --link-gbps 2`, wall-clock, on a busy machine). Six starts took 0.57 to 1.26 s, and six with TLS 0.31 to 0.83 s. Why plaintext was slower is not traced.
