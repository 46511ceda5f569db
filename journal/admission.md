# One admission rule

The way in which it starts and ends refusals [has since been replaced](admission-without-feedback.md).

## The problem

Each queue had its own rules: the sender's records, its segmented messages and each receive queue measured a service rate, chose between oldest and newest first, and
started a throttle after 0.4 s of growth, with exemptions for pauses, outages and closed loops. Two queues had no rule: a switch's, and the receive ring. At twice an engine's
capacity 1% of the accepted calls waited 1.4 s, and an overloaded engine's peers learnt of the overload only from its ring's drops.

## Options

| Option | Verdict |
| --- | --- |
| A window that the receiver grants from its dequeue rate | Rejected on paper, and not built. A receiver sees only its reader's queue. In an overload of a link or an engine that queue is empty, and the wait is in the switch, the ring or the sender. The sender needs an estimate of its own for those, and that one covers the reader too |
| Refuse while the oldest message is older than the target | Rejected on paper: at ten times the capacity, the queue holds 1 s when its oldest message is 100 ms old |
| Shed accepted messages (CoDel) | Rejected on paper: it fails work that could finish, after every stall of a host |
| **The sender divides its messages without a receipt by the rate of receipts** | Chosen. It costs the fast path two comparisons and two counters |

The receiver still states the two facts that only it has:

- **Its application holds the messages** (`Deferred`, in the answer to a query). A receipt that is deferred for 300 ms looks like a queue of 300 ms, and a limit from that rate would shrink to nothing.
- **Its ring has a standing backlog.** It marks four packets of each batch as a switch would, and the existing ECE echo shrinks the busiest flows' windows. The backlog then waits at
  the senders, packed into full records. A window from the round trip alone was rejected on paper: a peer that polls every 16 ms would get 4 KiB per poll.

Refusals start at 125 ms and then hold 30 ms. The gap between them is the tolerance for bursts and stalls. The limit `rate × 30 ms + 2` is FAST TCP's, and equalizes the senders' rates.

## What each part gains

One simulated engine with 199 peers and `lanmark`'s traffic in both directions, for 0.7 s. Its capacity is about 9.3 Gb/s, and 12.8 are offered. Each row adds to the one above. The waits are the p99 of the accepted short messages, in intervals of 35 ms.

| | Delivered, Gb/s | Ring drops | Wait in the second half, ms | At its worst |
| --- | --- | --- | --- | --- |
| The earlier rules | 9.1 | 26,922 | Not measured | 484 or more |
| The rule, without marks | 8.9 | 25,862 | 70 to 390 | 642 |
| Marks | 8.9 | 0 | 44 to 340 | 403 |
| A round queries only the oldest message while that advances | 8.8 | 0 | 35 to 111 | 371 |
| The highest sample decays in 80 ms instead of 160 | 8.9 | 0 | 37 to 60 | 197 |

**Queries hid the queue.** A request's receipt normally travels in its reply. When replies waited at their sender, a query drew all those receipts at once, the caller saw a high rate and an empty queue, and
called more. Each round also cost a frame per message, because replies split the ranges.

**The highest sample is wrong during an overload.** A limit sends messages in bunches, and 5 ms samples then overestimated the rate 2.5 times. 200 senders of 1,000 bytes at twice and ten times 1 Gb/s, simulated:

| The rate during an overload; the target | Lasting wait at twice; at ten times, ms | In the first 0.15 s |
| --- | --- | --- |
| The highest recent 5 ms sample; 50 ms | 190 to 260; 230 to 730 | 239; 612 |
| The highest sample of a whole wait; 50 ms | 53; 55 | 225; 535 |
| Their mean; 50 ms | 54; 55 | 224; 535 |
| **Their mean; 30 ms** | 34; 35 | 164; 451 |

**A wrong guess:** that the backlog of an outage needed no exemption, because it does not grow. Messages that move from a dead subflow arrive at 250,000 a second and leave at a paced rate, and 5,674 new ones were refused behind them.

**Another:** that one state of overload would do for all timeouts. The history check showed sends with 4 s being refused, probably after one with a short timeout. Refusals now extend only to messages that may wait about as long as the one that started them.

The rate before a queue formed is its first sample. Otherwise two samples of a brief slowdown predict a wait of seconds; a unit test shows that, and no run has.

## The rig

Two cores of a Zen 3 guest, with four rigs side by side. They carry 561,000 messages a second and 4.5 to 5.4 Gb/s without refusals, and not 640,000. The offer is 960,000 a second. Three runs each, second half of 4 s:

| Marks per batch; the least window | Thousand messages/s | Gb/s | Ring drops, thousands |
| --- | --- | --- | --- |
| None | 455, 572, 402 | 2.6, 5.2, 3.3 | 67, 77, 98 |
| 1; 10 segments | 489, 344, 637 | 2.9, 2.8, 3.7 | 0, 76, 31 |
| 1; 2 segments | 481, 370, 557 | 2.7, 3.3, 3.2 | 0, 47, 42 |
| **4; 2 segments** | 783, 612, 670 | 5.0, 3.7, 4.1 | 9, 10, 85 |
| The same, without [input before sends](saturated-engine.md#input-before-sends) | 430, 510, 363 | 3.7, 2.9, 3.1 | 143, 10, 88 |
| 8, from 300 µs of backlog; 2 segments | 526, 606, 506 | 4.5, 3.5, 3.0 | 0, 3, 58 |

A switch's marks must not shrink a window that far, because long messages may cause them. So the floor is two segments only behind a queue of 300 µs.

Later runs, on a machine with a load average above 100, did not confirm the gain. At 1.6 times the capacity, one run each, marks cut the drops from 96,000 to 33,000, but delivered 4.7 million messages against 5.6 without them.
Also shrinking the marking engine's own window gained nothing there. A stall of 20 ms at 10 Gb/s on two cores refused nothing in three of three runs.

### Marks must wait for a lasting overload

All figures above have marks from 1 ms of backlog. That broke the main job on six cores, where the load's start leaves a backlog. The first guess, that the rule refused those sends, was wrong: it logged no refusal.
Marks move a backlog to the busiest peer, which evidently reached `short_messages_per_peer` first.

| 25 Gb/s, six cores, 4 s, alternated | Held | Refused |
| --- | --- | --- |
| Marks from 1 ms | 2 of 6 | 3,510, 3,797 and 8,370 at the start; 12,508 in a disturbed run |
| No marks | 3 of 3 | 0 |

Marks now start after 200 ms of unbroken backlog. The rig then held in 5 of 5 runs on six cores and on eight; its overload was not measured again. The simulated engine keeps its 8.6 Gb/s, with waits of 57 and 91 ms
instead of 47 and 87, and 35 and 16,180 ring drops instead of none. Eight cores with a stall of 20 ms held in 3 of 3 runs, with marks from 1 ms.

## What stands in the way

- **The rig's bytes.** It keeps its message rate but only 0.7 to 0.9 of its bytes, against 0.9. Short messages come first, and cost a core several times more per byte.
- **The rig's own sends.** Input precedes the application while its open sends grow, so its open-loop schedule falls behind by 0.3 to 2 s instead of being refused. Without that rule the ring overflows.
- **Ten times an engine's capacity** (simulated). Goodput holds, but accepted messages take 3.4 s from their scheduled time, and the ring drops 25,000 packets. It is untraced; the application shares the core, and is probably late as on the rig.
- **The start of an overload.** A rate needs two samples of eight receipts. With 200 senders that takes 30 ms, in which ten times the capacity queues 450 ms.
- **Replies have no admission.** They count at their caller, through the receipts that they carry. A request that was confirmed before its reply leaves only the budgets.
- **Long messages on a link** keep [their own rules](overload.md#long-messages), and so does a [window below one packet](overload.md#a-window-below-one-packet). Their known issues remain.

## A new kernel connection

A cold start with a fallback on two shared cores refused 26 to 170 of 13,000 sends, in 7 of 48 runs of `dpdk_hosts_cross_the_middleboxes_framed_and_in_fallback`. The new connection serves its backlog slowly
at first, which looks like an overload. No refusals now start in its first 400 ms, and 56 of 56 runs passed.
The same holds for a flow that takes over a backlog: in the history check, a restarted peer's successor had 411 sends refused while 2,000 older ones drained in 170 ms.

## A slowdown is a fault first

**Problem.** The rule predicted a wait from a rate that had just collapsed. It refused sends 65 ms into a slowdown, when no message had waited longer than that. Stalled cores and path faults do that to a load that normally fits.

A queue that forms because receipts slow down now starts no refusals for 400 ms. One that forms because more is offered is judged as before. No stated fact tells how long a slowdown will last, so this needs a time.
With 10,000 messages a second, in virtual time:

| Share of the normal rate that is served | 2% | 10% | 30% | 50% | 70% |
| --- | --- | --- | --- | --- | --- |
| First refusal before, ms | 94 | 65 | 76 | 125 | 291 |
| With the change | 476 | 432 | 539 | 552 | 591 |

**A wrong guess:** that a true overload is never a slowdown. An overloaded engine's marks cut its busiest peers to 30% of their rate.

| `scenario overload --case engine-16` | Accepted p99 from 500 ms on, ms |
| --- | --- |
| Before | 45 |
| A slowdown is any sample below 0.75 of the normal rate | 367 |
| Below 0.5; below 0.25, each remembered for the 400 ms | 380; 336 |
| **Below 0.8, unless the flow had a congestion mark within 400 ms** | 45 |

The marks are the stated fact. The link overloads kept their figures. The price is that a reader that slows down tenfold for good first accepts several seconds of work, as a paused one does.

## One short timeout refused all others

The history check's refusals without a fault had one cause, in 122 of 129 logged onsets. A backlog was draining after an outage, and one send with 357 ms would have expired in it. Its refusal
started an overload for every message that may wait 125 ms, which is every timeout from 250 ms to 5 s. An overload now extends only to timeouts up to a quarter longer than the refused one.

The tolerance of a slowdown had the same flaw at first: it was an eighth of the timeout of whichever message ended a sample. The sample now only records the fault, and each message compares it with its own timeout.

## A predicted expiry needs evidence

A message that would expire by the measured rate was refused even if its queue had not grown. That rate can rest on a few receipts:

| Case | Refused | Fix |
| --- | --- | --- |
| One late receipt within an outage | Sends with 4 s, from 0.8 s into the outage | A sample that includes a pause is no slowdown |
| A reader that pauses for 0.7 s at a time, and then resumes | A send with 5 s, at 5 receipts a second and 142 queued: 3 of 48 runs of `test_late_reader_gets_every_message_across_outages` | Without growth, the queue must have stood for half of the timeout: 0 of 96 |

**Left.** Since these changes and others beside them, `scenario overload --case engine-16` has 421 ms in its worst interval instead of 45, and `engine-24` 90 instead of 66.
A flow without marks probably gets the tolerance of a slowdown there. It is not traced.
