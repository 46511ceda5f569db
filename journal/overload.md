# Deadlines and overload

[One admission rule](admission.md) has since replaced the order of service for short messages, and refusing by delay.

## Problem

At 571d58f, a server offered twice its capacity for 4 s answered no call in time for 31 s: its queue
was FIFO, and expired requests were still delivered. With 4 MiB messages at twice a link's rate,
goodput fell from 28 to 3 a second, because each message expired part-way.

## The deadline on the wire

| Option | Verdict |
| --- | --- |
| Remaining time (version 1) | Looks fresh after a retransmission or a wait in the device |
| A 32-bit send time and a timeout | Rejected on paper: after a wrap or a stopped clock, all later messages look expired |
| An absolute deadline, against the lease's lower bound on the peer's clock | Rejected on paper: a clock that stops for 10 s locks its host out for 500 s |
| An absolute deadline, and an offset that moves only when a token or an echo excludes it | Chosen. It costs a request 4 bytes, and a one-way message 8 |

Wrong guess: the offset could restart with each path. The outside checker then saw messages with a
300 ms timeout delivered after 460 to 570 ms, when a pause followed the handshake. The offset now
survives the path, and a first token sets it only within 10 ms of the handshake's start.

## The order of service

Three requirements conflict: new messages must be fast within a second of the overload's end, even
with 5 s timeouts; a slow reader whose senders have time must lose nothing; and a greedy client must
not delay the others.

| Option | Verdict |
| --- | --- |
| FIFO, refusing at the deadline | Full goodput, but 5 s of backlog drains in 25 s at 80% load |
| Newest first whenever a queue stands | Starves a closed loop that FIFO would finish |
| Refuse everything older than 100 ms while a queue stands (CoDel) | Refuses for a slow reader whose senders have time |
| Newest first only when length times service time exceeds the time left, or when a backlog shrinks and has time | Chosen |

Each peer has its own queue. With a plain rotation, 200 stale queues would put 20 ms before each new
message, so an overloaded peer's old messages get only idle time. The service time is the lower of two
measurements, so that one pause does not look like overload.

A sender cannot see whether the link is idle. Its overloaded queue therefore refuses what is older
than 100 ms.

Known gap: a backlog that is too short to be overloaded and has too little time to be passed drains
in order. Eight senders at twice 1 Gb/s with a 1 s timeout each queue 0.57 s, and p99 was still
0.8 s a second after the end (simulated).

## Long messages

The receiver reviews announcements, refuses those that cannot finish at the link's capacity, and puts
old ones behind recent ones. Simulated, with eight senders of 4 MiB at twice 1 Gb/s and a 1 s timeout:

| Variant | Goodput |
| --- | --- |
| Defer only messages without a grant | 1.03 |
| Also defer started messages once they are 100 ms old | 0.64 |

## Oversized replies

`reply` returns `TooLarge`, and a program may then send a smaller reply. Failing the call at once would
break that program, so the caller is told 20 ms later, unless a reply has followed.

## Deadlines that hold

At 3d62bdc a reply had no deadline, so one with a 100 ms timeout was delivered 2 s late, and 2 of 18
million other messages were delivered up to 150 ms after their timeout was reported. Reading found two
causes for the latter. The offset is an estimate, which a sender's faster clock leaves too late. And an
echo's clock could be read before a pause that preceded the token's arrival, which moved the offset by the pause.

| Option | Verdict |
| --- | --- |
| Only a proven bound, with 2% for drift | Rejected on paper: after 10 s of silence it refuses every timeout below 200 ms |
| Answer an urgent token in the next pass, with a fresh clock | Rejected on paper: a move between engines would lose the answer |
| Pair each echo with the peer's next clock reading | Rejected on paper: a sparse pair pays two round trips every 250 s |
| The estimate refuses, a proven bound delivers, and in between the message waits for an echo | Chosen. A reply and an echo each grow by 8 bytes |

`Poller` reused one clock reading for 32 sends within a timer tick, so timeouts fired up to a tick early. Each
send now reads the clock; `SendBatch` still shares one reading, and says so.

A call whose reply fails needed a reason. `timeout` would be early, and programs repeat a call after
`backpressure`, so it has its own.

The sender's rule of refusing what is older than 100 ms shed 7% of the messages with 60 s timeouts among
others with 300 ms. It is deleted.

## Unread replies

Complete replies left the receive budget, and each peer had one exempt reply, so 800 replies of 4 MiB took
3.1 GiB against a limit of 256 MiB. A plain limit would deadlock a program that starts many calls and awaits
them in order, because replies to later calls can fill it. So the reserve above the limit goes to a reply
whose call is older than those of all replies in memory.

A reserve for any older call failed its first test: a server that answers newest first fills it in
descending order. Half of it is therefore for the oldest open call to a peer. Replies of a dead peer, held
for its lease, blocked live peers for 10 s in one fault seed; they now go after 2 s while memory is scarce.

## Refusing by delay

Budgets count messages, so at 1.2 times an engine's capacity short p99 was 864 ms with no refusal
(wall-clock). The figures below are simulated, one run each.

| Signal | Verdict |
| --- | --- |
| The sender's time to a receipt | Rejected on paper: a deferred receipt looks like a queue |
| Refuse while the oldest message is old | Rejected on paper: the queue empties in every cycle |
| Each queue's length times its measured service time; a receiver sends `Throttle` | Chosen. 16 senders just above one core's capacity: p99 from 392 to 105 ms |

The hard part is when to start.

| Start | Result |
| --- | --- |
| The queue has grown by a quarter over its minimum | Refused 2% of a test's messages after a fallback |
| Also 80 ms of standing, and not within 0.5 s of an outage | Refused 18,750 messages in one of three wall-clock runs at 80% load, probably after a machine stall |
| 400 ms, at a new peak, and not within 1 s of an outage or the sender's own pause | Refusals were still reported for a closed loop of 2,000 messages on contended cores |
| Growth counted from the peak of the first 200 ms | Chosen. An overload's first 0.4 s are queued |

Two wrong guesses about queues that cannot meet their deadlines. Throttling a sender's own such queue left it
only old messages, which expired in the switch: goodput 0.86 instead of 0.965 with 200 senders at ten times
the link. And a receiver's throttle must end before its queue expires.

A scan for late messages took 30% of an overloaded server at 200 ns per queued message. Spacing all scans by
4 µs per message made refusals late for 50 ms timeouts, so only full scans are spaced.

## Many long senders

100 senders offer 1 MiB at ten times 1 Gb/s, with 50 ms timeouts.

| Change, cumulative | Goodput |
| --- | --- |
| None | 0.07 |
| A message starts only with time to spare behind the started ones, and is recent for a quarter of its time | 0.72 |
| The link's engines share their commitments, and the best message is the first that has none ahead | 0.95 |

This replaces the estimate from the measured service rate, which refused messages at half of their timeout.

## A window below one packet

180 senders offer 600 bytes at twice 10 Mb/s, with 50 ms timeouts. One packet each is 100 ms of queue, and
goodput was 0. Frames and acknowledgments limit it to 0.82. Spacing packets from the first late round trip
still gave 0, probably because retransmitted packets give no sample; that run also began before the handshakes
had ended. Spacing now starts when a sent message times out.

| Target share of the timeout; gain (90 senders, 5 Mb/s) | Goodput |
| --- | --- |
| 0.5; 0.06 or 0.25 | 0.54 to 0.62 |
| 0.25; 0.06 | 0.64 to 0.67 |
| **0.25; 0.25** | 0.72 to 0.74 |

The full case has 0.66, and only 76% of its excess is refused: about a second passes before the gaps settle.
Streams have no such gap.
