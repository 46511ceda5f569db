# Short messages are refused behind a firewall that queues out-of-order segments (partly open)

**Found by** `tframe scenario head-of-line`, which had lost its limit on undelivered messages for these cases in f27bdfd. The limit is back. The load is 500,000 short messages a second beside 13 Gb/s of long ones,
so a stall of 16 ms fills the send budget, and further sends are refused.

**Cause.** Such a firewall holds a few segments above a hole, and drops the rest. A trace showed three faults of the sender:

- It repaired each class by itself and kept sending new data, so most repairs lay above another hole and were dropped too. Each timeout advanced the flow by a few segments.
- No round trip could be sampled meanwhile, so the timeout doubled up to 50 ms.
- Each dropped segment counted as a loss, so the windows collapsed.

**Fix.** From the acknowledgment of a probe of the oldest segment until the peer next reports data above a hole, repairs go in the order of their positions, all in the short class, and before any new message. A loss
in that state ends the back-off, and indicates congestion only if it is that of a repair or a queue stands.

| Undelivered of 100,000, seeds 1 to 4, simulated | Before | After |
| --- | --- | --- |
| Queue of 3, priority switch, no loss | 77,863 to 91,769 | 0 |
| Queue of 3, 0.1% loss, one flow | 31,917 to 91,649 | 0 to 10,781 |
| The same, two flows | 4,599 to 34,524 | 41 to 18,261 |
| Queue of 64, 0.1% loss, one flow | 0 to 14,429 | 0 to 2,340 |
| The same, two flows | 259 to 32,262 | 0 to 27,626 |

Entering that state only at `has_hidden_losses` gained nothing, because an unanswered tail probe blocks the repair log, and so that flag, for over 100 ms. Without the end of the back-off, the queue of 64 became worse
(up to 91,016). Ignoring lost repairs was worse too.

**Second fix.** A trace of the timeouts showed that a hole in one direction also held the acknowledgments of the other, which travelled with payload. That direction then backed off to 28 ms without any loss.

| Undelivered of 800,000 (seeds 1 to 8), cumulative | Queue of 3, priority | Queue of 3, loss, one and two flows | Queue of 64, likewise |
| --- | --- | --- | --- |
| First fix | 12,167 | 7,053; 93,722 | 13,776; 115,183 |
| A flow keeps probing its oldest segment first, whose repair ignores the window | 0 | 8,076; 77,293 | 24,440; 115,355 |
| A pure ACK repeats acknowledgments that may be held | 0 | 0; 4,637 | 3,089; 10,125 |
| Each loss in ordered repair halves the allowance | 0 | 0; 4,877 | 0; 7,765 |

Opening a short-only flow sooner, ending the back-off at a needless probe, and ignoring lost repairs gained nothing.

**Open.** Each loss still costs a timeout, and the first ones of a flow cost two of over 1 ms.

**Cost.** In that state, repairs of long data are not paced and have the short class's priority. They are bounded by the loss window. A flow sends more pure ACKs after a timeout.

**Test.** `interleaved_classes_behind_such_a_firewall_are_repaired_in_order` and `priority_before_a_firewall_with_a_short_queue_refuses_no_message`. `loss_before_a_queueing_firewall_refuses_no_message` covers
seeds 1 to 4. Since a peer on an empty path [keeps its slack](../steady-state-latency.md), seeds 1 to 12 refuse nothing, nor does 0.5% loss in seed 1. An earlier form of that change refused 469 sends in one of eight seeds,
against 4,238 and 11,366 in two without it. So the issue is rarer and not closed, [remaining-work.md](../remaining-work.md) lists it, and no seed is known that would make an expected failure.
