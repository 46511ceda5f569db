# Accepted messages wait over a second in an overload (fixed)

**Found by** a model-run load test. 60 senders offered 600,000 calls/s to one engine that answers about 300,000. The excess was refused, and the median call took 0.1 s, but p99 was 1.35 to 1.44 s in six runs. No
accepted call failed.

**Cause.** A trace shows that the queues stand at the senders. Refusal by delay starts after 0.4 s of growth, when each has about 3,200 open calls. The flows' shares of the engine differ, and the slowest need
1.4 s for those. Three further rules let some queues reach their limit of 8,192 messages:

- A queue that reaches its limit within 0.2 s counts as a closed loop.
- A flow that is not served for 50 ms counts as paused.
- A sender's queue whose measured rate would miss the timeout is served newest first instead.

| Attempt, wall-clock, three runs each | p99 |
| --- | --- |
| None | 1.37 to 1.52 s |
| No flow counts as paused | 1.40 to 1.50 s |
| Also a start after 0.1 s | 0.85 to 1.26 s |
| After 30 ms | 0.38 to 0.61 s |

In virtual time, a start after 0.1 s gave a longest wait of 120 ms at twice the capacity, but still 819 ms at ten times.

**Why it stayed open.** At ten times the capacity a queue holds 200 ms of work after 22 ms, when nothing tells it from a burst or from the start of a closed loop. So the bound needs either refusals of those
([overload.md](../overload.md), [closed-loop-refused-by-slow-reader.md](closed-loop-refused-by-slow-reader.md)), or the shedding of messages that can finish, which the documents exclude.
A shorter timeout or a lower `short_messages_per_peer` bounds the wait.

**Fix.** [One admission rule](../admission.md) starts to refuse within 15 ms, and accepts that a gradual burst is refused too. `messages_at_twice_and_ten_times_the_capacity_wait_less_than_200_ms` passes. With hundreds of senders, the messages of an overload's first 0.1 s [still wait longer](link-overload-misses-targets.md).
