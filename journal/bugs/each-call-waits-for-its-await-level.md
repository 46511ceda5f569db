# Every call waited 6 ms for its await level (partly open)

- **Found by** a model-run test of [the await levels](../awaited-calls.md#futures-that-were-polled-once).
- **Symptom.** Of 3,000 calls with replies of 400 KB that were polled once and then awaited in reverse, 1,700 failed after 5 s.
- **Cause.** Unread replies kept the first margin full, and a raised level belonged to one call. So at most about 200 replies arrived a second.
- **Fix.** A task keeps level 2, for one call at a time. A first version let it keep any level. A model-run test of that fix showed a deadlock: a task that left every other call unread filled all four margins. Such a task now pays the 6 ms for level 3: 1,500 rounds with replies of 400 KB take 7 to 8 s instead of 2, and 123 to 203 of its unread calls fail at their timeout. That has no test. The calls of a `FuturesUnordered` have wakers of their own, and so do not inherit it.
- **Test.** `task_keeps_its_await_level_for_its_next_calls`, `calls_that_a_task_leaves_unread_do_not_use_up_its_await_levels`.
