# Every call waited 6 ms for its await level (partly open)

- **Found by** a model-run test of [the await levels](../awaited-calls.md#futures-that-were-polled-once).
- **Symptom.** Of 3,000 calls with replies of 400 KB that were polled once and then awaited in reverse, 1,700 failed after 5 s.
- **Cause.** Unread replies kept the first margin full, and a raised level belonged to one call. So at most about 200 replies arrived a second.
- **Fix.** A task keeps level 2, for one call at a time. A first version let it keep any level. A model-run test of that fix showed a deadlock: a task that left every other call unread filled all four margins. With only level 2 kept, such a task paid the 6 ms for level 3 in every round, because its unread calls inherited level 2. Now a task that has polled another call while its raised one was unread passes the level only to a call that it polls twice, and is woken at once for that. Its 1,500 rounds with replies of 400 KB took 5.5 to 5.6 s before, with 42 to 67 unread calls failed at their timeout, and take 0.38 to 0.46 s without a failure (three alternated runs on a `MemoryNetwork`).
- **Open.** A task that polls its unread calls twice or more still pays 6 ms a round. The calls of a `FuturesUnordered` have wakers of their own, and so do not inherit it.
- **Test.** `task_keeps_its_await_level_for_its_next_calls`, `calls_that_a_task_leaves_unread_do_not_use_up_its_await_levels`, `task_that_has_left_a_call_unread_keeps_its_level_for_those_that_it_polls_twice`. The open part is `calls_that_a_task_polls_twice_and_leaves_unread_do_not_delay_its_later_ones`, an expected failure.
