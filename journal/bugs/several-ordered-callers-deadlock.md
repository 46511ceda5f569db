# Several callers that await their calls in order deadlock a server 

- **Found by** a model-run test of calls, on real processes.
- **Symptom.** Three callers made 70 calls each with 4 MiB replies, and each first handler took 1 s. All 210 calls failed, in 3 of 3 runs with the default limits. None did with two callers, or when the calls were awaited concurrently. Of eight callers' 17,000 calls each with short replies, 13 and 20% failed. aa69945 stalls too.
- **Cause.** The [reply to the earliest call](out-of-order-reply-deadlocks-caller.md) could exceed the limit per peer, but not the peer's share of the total. Three callers with 256 MiB of unread replies each had reached that share.
- **Fix.** That reply has twice the share too. It is enough that one caller gets it, because that one then reads its replies and frees room for the next. A [second bug](earliest-reply-refused-after-move.md) showed in the same runs.
- **Cost.** A caller that reads no replies, and is answered in descending order, can hold twice its former share.

Runs with failed calls, for that workload in separate processes on four cores:

| Callers | Before | Twice the share | No share for the earliest reply |
| --- | --- | --- | --- |
| 8 | 3 of 3 | 0 of 2 | |
| 12 | | 0 of 3 | 0 of 3 |
| 20 | 1 of 1 | 2 of 4 | 0 of 3 |
| 30 | | 1 of 1 | 0 of 1 |

The last variant was rejected by reasoning: two callers that read nothing and are answered in descending order would take the whole total and block every other caller. An overloaded server answers in that order.

## What remained

[Confirming replies on arrival](../replies-confirmed-on-arrival.md) has since ended these cases, and replaced the fix above.

| Case | Why | Expected failure |
| --- | --- | --- |
| The caller that could go first is paused | The others hold more than twice the share that is left | `three_callers_get_their_earliest_replies_beside_a_paused_one` |
| Many callers | With 20, a share is one or two messages of 4 MiB, so probably a few replies out of order fill the doubled one. 256 such replies fill the total | `callers_that_exhaust_the_total_get_their_earliest_replies` |
| One caller is answered in descending order | Every reply is the earliest, so they fill the doubled limit. All of 200 calls failed, in 2 of 2 runs | `first_call_is_answered_after_later_ones_in_descending_order` |

A complete fix would keep room for a reply to a caller's oldest *unanswered* request. Each of the three layers would have to track those requests; that was not attempted.

**Tests of the fix.** `first_calls_of_three_callers_are_answered_after_their_later_ones` and `callers_that_fill_the_budget_get_their_earliest_replies_in_turn`.

A model-run test of the fix lost calls sooner on six busy cores: with 8 callers of an attached server in 7 of 7 runs, and with 12 of an embedded one in 3 of 3. It could not tell a stall from a lack of CPU.
