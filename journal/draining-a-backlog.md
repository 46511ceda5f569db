# Draining the backlog of an outage

## The problem

Short messages need no grant. When many flows resume together, each sends what has waited at line rate. With flows that leave a failed path in 5 ms, a failover on 16 simulated hosts gave
the bystanders a p99 of 151 µs and a p99.9 of 463. A host's restart gave them 3 ms, and a rack's 17 ms, with switch drops.

## Options

| Option | Verdict |
| --- | --- |
| One delay-based window for all short messages | A prototype throttled busy bystanders: p99 48 ms |
| Such a window for messages that have waited 500 µs | The prototype's p99 was 35 µs, but restarts kept their spike. Not built again: one segment from each of 736 flows is 350 µs of queue, and its target of 15 µs is below the noise of real hosts, where it would throttle every deep queue |
| Grants for the backlog, as for a long message | Rejected on paper: grants are tied to reassembly, and count bytes, while a short message's byte costs a core several times more |
| Send the backlog at a quarter of the rate at which it was submitted, behind new messages | Chosen |

The last needs no signal from the network. Every link and core carried the flows' normal rates before the fault, so it carries at most a quarter more afterwards, at any fan-in. A burst or a closed loop was
submitted in no time, and so is not paced. The price is that a message of the backlog waits up to four times the outage. Two bounds keep that small where nobody gains: an endpoint's backlogs may
always use an eighth of its link, and none takes over a second or half of its timeout.

Most of a short outage's backlog is in flight and not queued, so the messages that the peer reports missing are paced too.

| 16 hosts, bystanders' p99 / p99.9 in µs | Unpaced | Paced |
| --- | --- | --- |
| Black hole | 38 / 160 | 31 / 52 |
| Failover | 151 / 463 | 31 / 84 |

The paced runs also have the later dial order, whose outages are 2 to 4 ms longer.

## The spike after a restart

It had three causes, of which pacing removed none at first. The figures are the bystanders' p99 in the worst 5 ms after one host's restart.

| Change, cumulative | Result |
| --- | --- |
| Pacing as above | 7,340 µs and 2,579 switch drops on 16 hosts. A new incarnation has a new subflow, and the old one's messages entered it as new |
| Those messages are paced too | 6,849 µs and no drop. Moving up to tens of thousands of messages between subflows kept two engines of every peer busy for up to 8 ms |
| They move at 0.8 million a second | 49 µs on 32 hosts. A rack's restart still gave 1,311 µs and 18,748 drops: where the restarted host had accepted the connection, its messages moved only after the proof of the address, when the pacing had ended |
| A moved message starts the pacing by itself | No drop, but 2,179 µs for a rack of four on 16 hosts: several engines moved their messages at once, and saturated one |
| They move at 250,000 a second, unless their timeout is near | 49 µs in that case |

On 128 hosts (23596b01, one run each), a host's restart gave 30 µs, a rack's 128 µs and a pause 33 µs, with no switch drop. After the rack's restart one session fell back, which is untraced. In both restarts
over 1% of the victims' messages were still late after 100 ms, because a backlog of 0.4 s is paced for up to a second.

Two failed steps. Moving the messages through the engine's own hand-off queue looked like a busy loop, and the rate then depended on the length of a pass. And a single engine remembered no cancellation, because it had never had
a send between subflows; the fault simulator found a cancelled call that was delivered.
The first fix remembered them and then pruned them all, because a single engine lists no open sends. The same seed passed by chance, and failed again after a change of timing.

Taking the messages out of the old subflow still copies them in one pass, which the simulator does not charge. That is an estimated 80 ns each, and unmeasured.

## A paused sender

An application that resumes submits what it has missed, and those messages are new. Its busiest peer then got the whole link on top of its other traffic, and slow start grew the short window until that
peer's downlink had 2.6 ms of queue (8 hosts at 2.5 Gb/s). Stopping slow start on any queue would cap deep pipelines on hosts whose delay is their own. So the window only stops growing for twice
the length of a round trip that only a pause explains.
