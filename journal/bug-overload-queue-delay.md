# Accepted messages wait over a second in an overload (open)

**Found by** a model-run load test. 60 senders offered 600,000 calls/s to one engine that answers about 300,000. The excess was refused, and the median call took 0.1 s, but p99 was 1.35 to 1.44 s in six runs. No
accepted call failed.

**Cause.** By reading, three rules let a queue fill to its peer's limit of 8,192 messages, which is 1.4 s of work at a sixtieth of the engine:

- Refusal by delay starts only after 0.4 s of growth.
- A queue that reaches its limit within 0.2 s counts as a closed loop, and is never refused by delay.
- A flow that is silent for 50 ms counts as paused, and refuses nothing by delay for a second.

**Why it is open.** Each rule protects closed loops and pauses, and earlier starts refused those ([overload.md](overload.md)). The present start is [still too early for some](bug-closed-loop-refused-by-slow-reader.md).
A start after 0.1 s, in virtual time, gave a longest wait of 120 ms at twice the capacity, but still 819 ms at ten times. It was not kept, because it would also refuse closed loops that take 0.1 to 0.4 s to reach
their limit. The third rule was not examined. A shorter timeout or a lower `short_messages_per_peer` bounds the wait.

**Test.** `messages_at_twice_and_ten_times_the_capacity_wait_less_than_200_ms` is the expected failure for the first two rules, in virtual time.
