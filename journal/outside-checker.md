# The outside checker

## Problem

The promises must be checked on real processes by code that shares nothing with the transport, for 10
million messages and 1,000 faults, and a small part must run in CI on two busy cores.

## Design

**Python, with payloads in base64.** The first worry was that Python would be too slow to verify every
byte. A payload is therefore generated and compared as base64 text: 12 decimal digits of message index,
then a slice of a random pool at an offset derived from the index. Nothing is encoded or decoded, and
verification is one string comparison. One checker process sustains 18,000 messages a second with long
messages of up to 4 MiB mixed in, so four runs in parallel deliver 11 million messages in 3.5 minutes. A
Rust checker was not needed.

**Pipes, not files.** Files would make the record durable, but 10 million messages are about 20 GB of
base64. The record is kept as columns in memory and checked at the end.

**One thread reads all processes.** "Delivered after the successor was ready" compares lines of two
processes. When a `ready` line arrives, the checker first empties every other pipe and only then takes
the time, so its own lag cannot cause a false report. A receiver that is stopped between its lease check
and its write is excused, but only for messages sent before the stop. The directed tests stop the
receiver first, so they have no excuse.

**A wire namespace.** On a plain veth a TSO burst reaches the router as one packet, and conntrack would
never see the segments that a NIC emits. Each link therefore crosses a namespace whose interfaces have
segmentation and checksum offload off. Kernel TCP reaches 1.5 Gb/s through it.

**Packet sockets for the missing middleboxes.** The test kernel has no netem and no IPVS. DNAT with
`numgen` is the load balancer. Resegmentation, RST injection, sequence randomization, impairments,
replay and the queueing firewall are filters in one Python process inside a link, which carries about
200 Mb/s. Unlike TUN it needs no policy routing. LRO is left to the simulator.

## What it found

No run of the unmodified transport showed a duplicate, corrupt, falsely confirmed or stale message. The
failures were all in time or in path choice:

| Finding | Cause | Before | After |
|---|---|---|---|
| HAProxy starts to intercept a busy session | Conntrack closes on RST only if the sequence number equals the peer's highest ack, or the previous packet came from the same side. The entry survived, and redials from the same port kept its old NAT binding. | 1.65 s stall | 0.21 s |
| Kernel SYN proxy | The proxy's ACK to the server had a doubly adjusted timestamp echo, and the server did not complete on it. The client sent nothing more, because it waited for the greeting. | 4.2 s to the first message | 0.04 s |
| Long messages reached a restarted receiver | They had only been announced, so they passed to the successor. That is safe, but the promise is that they fail. | confirmed | failed |
| Blind RST | Any RST within 4 MiB was accepted, which is 1 in 512. | fallback, 2 timeouts | no effect |
| Peers that announce and never send | They kept their reassembly memory. | a correct peer's long messages timed out | none fails |
| Five NAT rebindings, 1.5 s apart | Every flow younger than 2 s counted against framing. | 34% of messages on TCP | none |

### INVALID packets

One run of the conntrack test counted 4 INVALID packets, and kept no capture. 56 repetitions, 8 of them
beside ten busy loops on two cores, counted none, and so did 12 runs that killed one side. Stopping one
side for 190 to 240 ms under load counted 5 to 254 in 5 of 12 runs, all from the stopped side and each
after a redial: its peer had replaced the flow, and on resuming it first sent segments of the old one.
No message failed. A stall of the machine is therefore the likely cause. The test is unchanged, and now
prints the header fields of such packets.

## Where the checker was wrong

- **Several engines were never run.** The cases with `engines = 3` started `pipe`, which ignores that
  key, and nothing used `Endpoint` or calls. They now start an `Endpoint` application. Its first long
  runs, with three engines and with four on `AF_XDP`, kept every promise for 2.4 million sends and 823
  faults.
- **A fixed second for scheduling delay.** With a load average of 50 to 80 on 20 cores, 413 of 6 million
  outcomes were read more than a second late, at the same moment in two independent runs. A larger
  constant would have hidden real lateness. The allowance is now 250 ms plus what is measured: the
  run-queue wait of the sender's threads (`schedstat`) and the stalls of the checker's loop. In the next
  run the worst outcome was 3.3 s late in total, and 17 ms late after subtracting those and the pauses.
- **Refusal delay in milliseconds.** Its median was 1.4 ms on free cores and 66 ms on overloaded ones.
  The quick run now checks order instead: the refusal precedes the answer to the next input line. The
  full run checks both.
- **Memory sampled before the queue was full.** On two busy cores the overload took four seconds to fill
  the queue, which looked like growth (15 to 23 MiB). Sampling now starts at the first refusal of a
  long message.
- **Running without root.** In a user namespace the kernel refuses nftables rules that rewrite headers,
  and 1 MiB pipes past the per-user limit. The checker requires root.
- **Repeated holes on a busy machine.** A 150 ms hole plus scheduling delay can exceed the 200 ms stall
  timer, after which no tagged segment is left to drop. The quick run makes one hole.
- **The first two mutants were not the intended bugs.** Removing the duplicate test alone changes
  nothing in a fallback, because the sender asks before it resends; the mutant must forget what it
  accepted. An endless lease makes the receiver refuse the successor, so the mutant must skip only the
  check at delivery.

## Review of those changes

| Change | Finding | Result |
|---|---|---|
| Measured scheduling delay | Weaker for long timeouts: the wait of the whole interval was credited, so at 50% run-queue wait a 20 s timeout could be 20 s late. | Only the wait just after the send and after the timeout counts. |
| No refusal delay in the quick run | Weaker: a slow refusal that keeps its order would pass. | The 50 ms bound is back, net of the measured wait. |
| One hole, and no timeout case, in the quick run | CI lost both cases. | An engine test makes three holes in messages that time out, in virtual time. |
| Memory sampled from the first long refusal; short load first | As strict: the bounds and the measured duration are unchanged. | Kept. |

## Handlers, and the check after the speed work

No fault test used `poll_with` or `SendBatch`, whose short messages bypass the event queue and have their
own lease check. `handler_pipe` now does, with one and three pollers. Input lines go to the pollers in
turn, so most sends of three pollers are handed to another engine. To show that messages are really
lent, a fifth mutant removes only that path's lease check: the checker reports 20 stale deliveries, as
many as the test has short messages.

The transport of `8b0f222` passed all 206 cases of the full run and the soak; `docs/guarantees.md` has the
figures. The fault runs were built at `47cd1cd`, which has the same transport. Handlers received 12.0 of
their 27.2 million messages. The only failures were in the new test code: `connect_pair` expected a path
in the outcome of a call, which has none.

Left open:

- The two processes that the soak never kills grew from 36.5 to 39.6 MiB and from 37.0 to 43.7 MiB, of
  which 0.2 and 1.0 MiB in the last ten minutes. That fits a buffer pool that fills, but 30 minutes cannot
  exclude a slow leak.
- Fault-free meshes of four count 0 to 4 INVALID packets. In the one run that was examined they were a
  SYN-ACK and the ACK and RST that close a flow, so simultaneous dials are the likely cause.
- A lent message's lease is compared with a cached clock plus 20 ms. That assumes that the kernel's coarse
  clock advances at least every 20 ms.
- `tframe faults` still uses no handler.

## A new peer during a SYN flood

A later full run failed `test_syn_flood_costs_bounded_memory[framed]`: a new peer was unreachable for 5 s.
Forged SYNs can fill the handshake table, and fallback connections had the same limit. They now have twice
that limit, because the kernel has already verified their source.

## A firewall that queues out-of-order segments

Short messages sent in the first half of a 150 ms hole in a 4 MiB message (wall-clock, ten holes):

| Path | p50 | p99 |
|---|---|---|
| One flow, no queueing | 1.0 ms | 5.5 ms |
| One flow, queueing firewall | 134 ms | 168 ms |
| Long messages on a second flow, queueing firewall | 1.0 ms | 5.9 ms |

A second flow removes the wait, but doubles the firewall entries, which are the scarcer resource. One
flow stays the default, and an application behind such a firewall can use a second endpoint.

## Overload on an oversubscribed machine

At 150% offered load on a 100 Mb/s link, both paths fill the link when the endpoints have free cores.
With 2.5 runnable threads per core, framing fell to between 0.53 and 0.91 of the link while fallback
stayed between 0.81 and 1.0. The likely cause is that grants need both processes to run, whereas kernel
TCP moves buffered data without them. The full run's 90% check therefore needs free cores.

With about eight runnable threads per core, a 4 MiB message on an otherwise idle 200 Mb/s link moved at 10
to 40 segments a second for eight seconds, and missed a 10 s timeout in 17 of 20 runs of
`test_short_messages_pass_a_hole`. Keeping the grant window open did not end that: 4 of 8 runs still failed.
Setting `link_gbps` on one side at a time located the cause in the sender's pacer. The message took 4.6 to
6.2 s with a paced sender, and 0.8 to 1.6 s with only a paced receiver, with neither, or on kernel TCP.
`congestion-control.md` has the fix. With it no message timed out, but 2 of 8 runs still failed: waiting for a
core gives short messages a median of 26 to 40 ms, and the bound is 37.5 ms. Without the ten busy loops the
quick run passes on two cores. The test was left unchanged.

## Identity, host policy and recovery

The checker had passed a transport that confirmed messages at the wrong server. It compared the receiver's
name with the expected name, so it made the transport's own mistake, and it expected nothing of a load
balancer. It now keeps its own ground truth:

| Truth | Source | Violation |
|---|---|---|
| Owner of an address | The routes and translations that the test installs, as intervals | The receiver owned the address at no time between the send and the delivery |
| Order of incarnations | Fencing tokens, or else "ready or killed before the other was spawned" | A receiver delivers from a predecessor after a successor |
| Host policy | A kernel `connect` under the same rules | Any delivery where it fails |

With these, version 1 delivers to the wrong receiver in the directed cases of moved addresses and clones, and one quick
randomized run has 756 to 952 such violations. Eight of 18 host policies did not stop it. Real Suricata 7 and
pasta reproduce their lockouts; CI uses a model of Suricata's half-open entries. Eleven mutants are caught.

### What it found in version 2

| Finding | Cause | Fix |
|---|---|---|
| 70 to 94 messages sent after an address moved were confirmed by its former owner | They were transmitted on the dead connection, and resent when the former owner redialled | Such a message moves to the address's session once it is reported missing |
| Four duplicates, and four deliveries of messages that failed with `no` | That fix took every `Missing` as proof, but a second one can cross the resend | Only a message that was not sent on the current path moves |
| Two more duplicates, with a flow budget of four | Probably a delayed `Bind` whose messages a later connection had reported missing | A finished connection still outranks it; five reruns were clean |
| On kernel TCP for good after four outages behind Suricata | Every dial port had a stale entry, which the probes refreshed | Unanswered ports are skipped |
| Failover took 213 to 289 ms | A dying process's listener stays open for 90 to 160 ms, and accepts | Fail-fast sends no longer wait for that dial |
| Unreachable behind Linux's SYN proxy, in about one run of eight | Redials reused a 4-tuple that the proxy held half-open | Stalled handshakes change port |
| 2.9 s to the first message through a proxy 15 ms away | Framing was verified several times | 0.49 s |
| `pipe` exited without answering lines that it had read | The reader thread was still parsing | The drain waits for it |

The first attempt at the crossed resend failed those messages instead of querying them again. The fault simulator
showed a needless failure in fallback within 3,000 seeds. The duplicates appeared only in full-size runs, of
190,000 to 360,000 messages; the quick runs of the same tests passed.

### Where the checker was wrong this time

- **`conntrack --delete` stops early** if an entry expires meanwhile, so a former backend kept its connections.
  The deletion is now repeated until a dump shows none.
- **A paused peer's name is not its session.** An impostor may succeed it like any process. The test now requires
  a `restarted` event, and that no message of the old session reaches the impostor.
- **`backpressure` has two meanings** since messages are shed near their deadline. The bound on the refusal
  delay now excludes the last eighth of the timeout, and a message that cannot finish may end either way.
- **One SYN per failed send** stopped being true with background dials. A repeated closed port now has a bound
  on its median, which version 1 misses by a factor of six.
- **The first hole behind a queueing firewall** may delay short messages, as documented, and did on a busy
  machine. The measurement starts at the second.
- **Two cores ran the whole network.** On veth a sender's core also runs the router and the receiver's packet
  sockets: 57% of the two cores' time in the recovery of 3,600 sessions was softirq. With RPS moving that work away, and
  10 peers per host instead of 30, version 1 went from 1.9 s to 0.80 s. Version 2 takes 2.95 s in that rig, whose
  360 peers share six cores.

Left open: that regression; the two late deliveries and the second connection that `docs/guarantees.md` lists;
and, at four runnable threads per core, timeouts without faults in the handler runs, refused 4 MB messages
under a closed-loop load, and `unknown` outcomes in a rolling restart. The soak has not been run on version 2.

## The history check

`pipe` and Python record about 10,000 messages a second, which was too few for the races between engines. The
history check in `checker/history/` runs library programs that write fixed-size records into a file mapping, so it
reaches 2 to 5 million sends a minute on three cores. It shares the checker's network, daemon and test runner. It is
model-written, by a model that wrote none of the transport.

It can fail. On f4fef28, a run of 60 s found both wrong answers of that release: thousands of deliveries after a
supersession, and 2 of 4.8 million sends that failed as `cancelled` with a reused tag. One test also plants 39
violations in a clean history, and each rule reports its own.

A reply is delivered when it arrives, which the caller's application cannot observe. So the rules bound that time by
the reply's submission and its receipt, and require that a call whose reply was confirmed never fails.

| Promise | Rules |
| --- | --- |
| Whole, intact, and from the stated sender | `corrupt`, `wrong_length_or_role`, `wrong_sender`, `never_sent` |
| At most once, at the right receiver | `duplicate`, `wrong_receiver`, `wrong_count_of_tiny_messages` |
| One outcome, by the timeout | `two_outcomes`, `late_outcome`, `early_timeout`, `no_outcome_after_drain` |
| An outcome states the delivery | `confirmed_not_delivered`, `confirmed_before_delivery`, `confirmed_before_stored`, `delivery_no_but_delivered` |
| Nothing expired is delivered | `expired_delivered`, `reply_after_deadline` |
| No previous incarnation | `delivered_after_successor_was_ready`, `…_was_accepted`, `delivered_after_reattachment` |
| A superseded process, and no other, stops | `delivered_after_supersession`, `dequeued_after_supersession`, `send_after_supersession`, `late_outcome_after_supersession`, `superseded_without_successor` |
| A cancellation hits its own send, and only that | `cancellation_ignored`, `cancelled_without_cancellation` |
| A confirmed reply ends its call | `call_failed_but_reply_confirmed` |
| Only a dead caller's requests are cancelled | `dead_caller_unnoticed`, `false_cancellation_notice` |
| Recovery and fallback within a second, and no failure without a fault | `stalled_without_fault` (1.5 s), `unjustified_failure`, `when_ready_refused`, `fallback_without_block` |
| A refusal has a cause, and the delivery `no` | `unjustified_failure`, `refusal_may_be_delivered` |
| A `ReplicaSet` repeats only what is safe, and tries every live replica | `unsafe_repetition`, `replica_tried_too_often`, `wrong_outcome_of_attempts`, `available_replica_not_tried` |
| A drain gives no `unknown` | `unknown_despite_drain` |
| A stream is ordered, and never looks complete when it is not | `corrupt_stream`, `truncated_stream`, `finished_stream_failed`, `unjustified_stream_failure`, `stalled_stream` |

These promises of `docs/guarantees.md` have no rule. Other tests check them:

| Promise | Why the history cannot show it | Checked by |
| --- | --- | --- |
| The latency target | About 25 threads share three cores | `tframe sim`, `tframe bench` |
| A long message never delays a short one | The same | `test_head_of_line.py` |
| Overload is refused promptly, and memory is bounded | It records no queue lengths or memory | `test_backpressure.py`, `checker/run soak` |
| Receiver restart, Fallback, Recovery and Dead callers within exactly 1 s | Its rules allow 1.5 s | `test_recovery.py`, `test_fallback.py`, `tframe faults` |
| Prompt failure | Its rules allow a wrong address any time up to the timeout | `test_recovery.py` |
| Host policy, One entry per pair, Bad input, Versions, and a stranger with a live peer's name | It injects none of those | The tests that the guarantees name |

The rule on refusals once accepted any disruption near a send as its cause. That hid 3,000 needless refusals in one run, behind the backlogs of outages. A refusal of a send with a timeout of 4 s now
needs loss, corruption or a lower MTU at one of its hosts in the preceding second, or before an outage in that second. In the scenarios with bursts or slow readers, refusals must end 7 s after the last fault began.
Those scenarios had no rule on stalls, and so missed a silence of 2.2 s. They now allow a long wait only while other messages on its route succeed.
