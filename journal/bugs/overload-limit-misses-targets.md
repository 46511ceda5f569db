# Some overloads miss the admission rule's targets (open)

**Found by** the rule's seeded properties, and by a model-run test of [the new rule](../admission-without-feedback.md).

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| 25 of 10,000 seeds fail: goodput is 0.78 to 0.89 in 21, and the others wait up to 1.5 s. Of six that were examined, four have bursts on a flow with a round trip over 90 ms, and two a batch reader that defers its receipts at random | Not traced. In the first kind the latency rises although the reader idles, so the flow's window may be the limit | `overload_by_bursts_on_a_long_path_keeps_its_goodput` |
| In 7 of 10,000 seeds, sends are still refused a second after a slow reader has sped up | Not traced | `refusals_end_when_a_batch_reader_with_deferred_receipts_speeds_up` |
| With batches every 500 ms or more, or receipts that are deferred for up to 2 s, 23 to 673 accepted sends time out at twice the capacity. The previous rule failed with such batches too | Not traced. Few samples arrive before the queue holds a timeout's work | `overload_of_a_reader_with_late_receipts_is_refused_before_messages_expire` |
| On kernel TCP at a round trip of 100 ms, 2,000 sends a second on a connection that has idled for 2 s get 849 to 931 refusals. The previous rule refused none | The 400 ms without refusals count from the connection's opening, and not from its first load | None; the tests' streams have no slow start |
| At 1.005 times the capacity, refusals do not start at 125 ms of work | The base latency follows so slow a rise, and the error of the highest recent sample may exceed the excess. The previous rule refused in time | `load_just_above_the_capacity_keeps_a_short_wait` |
| If long messages alone fill a reader's capacity, 99% of the short ones are refused, and the others wait 0.7 s. The previous rule did that too | Both share the peer's receive queue. The short limit yields at 125 ms, and the long one only at half of the timeout | `long_messages_leave_short_ones_a_share_of_an_overloaded_reader` |

A closed loop of 400 calls of 100 KB, which hold 2 s of a timeout of 5 s, was also refused in 4 of 7 runs on real processes, as with the previous rule. It is not traced, and has no test.
