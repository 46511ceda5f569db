# A closed loop that opens its calls gradually is refused (open)

**Found by** `test_one_flow_carries_mixed_messages_without_invalid_packets` in `checker/run full`, which failed 20 of 52 runs beside other tests. With at most 2,000 open messages and 30 s timeouts, up to 5% failed
as `backpressure`, with delivery `no`.

**Cause.** The rule for overload: a queue that has grown for 0.4 s and holds over 50 ms of work refuses new short messages. We traced seven onsets. In each, the receiver's queue really grew by 30 to 130% between
0.2 and 0.6 s after it began to stand, because the checker and both processes shared busy cores, and the open messages moved from their pipes into that queue. Until a closed loop reaches its limit, it looks like an
overload. Once refusals start, they continue while the loop offers more than 50 ms of work.

| Attempt | Result |
| --- | --- |
| Remember for 2 s the highest peak from which the queue drained by itself | Two onsets remained in four runs: the recent peaks had been 1,025 and 1,242 |
| Require growth in each quarter of the 0.4 s | Rejected on paper: a run has a thousand such intervals |
| Observe for a twelfth of the messages' timeout, if that is longer | Not built: the documents promise refusals after 0.4 s whatever the timeout |
| Observe for 1.6 s | The test below passed, but `growing_queue_refuses_the_excess_long_before_the_timeout` failed with a delay of 332 ms, and the promised 0.4 s were lost |

No rule can pass the test below and keep that promise. For 0.6 s, its sender submits exactly what an open loop at 4/3 of the capacity would. By then its queue has grown for over 0.4 s and holds over 130 ms of
work, so the promise demands a refusal. The checker's test last failed 2 of its 4 cases on four cores, with 0.6 and 0.8% refused.

An application that limits its own concurrency can use `send_when_ready`, `call_when_ready` or `create_client`, which are exempt from this rule. They can [still be shed](closed-loop-of-long-calls-is-shed.md).

**What remains.** Under [one admission rule](../admission.md) the timeout states how long a message may wait. With 30 s, refusals start at 750 ms of work, so the checker's test is an ordinary one. With the default timeout the refusal remains, unless the loop opens around a pause, as it does on starved cores.
[No rule can end it](../admission-without-feedback.md#what-no-rule-can-do) and keep the promise of 125 ms.

**Test.** `closed_loop_that_reaches_its_limit_slowly_is_not_refused` is expected to fail.
