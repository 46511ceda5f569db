# Several callers that await their calls in order deadlock a server (open)

- **Found by** a model-run test of calls, on real processes.
- **Symptom.** Three callers made 70 calls each with 4 MiB replies, and each first handler took 1 s. All 210 calls failed, in 3 of 3 runs with the default limits. None did with two callers, or when the calls were awaited concurrently. Of eight callers' 17,000 calls each with short replies, 13 and 20% failed. aa69945 stalls too.
- **Cause.** The [reply to the earliest call](bug-out-of-order-reply-deadlocks-caller.md) may exceed the limit per peer, but not the peer's share of the total. Three callers with 256 MiB of unread replies each have reached that share.
- **Second cause.** In descending order every reply is the earliest, so one caller's replies fill its doubled limit. All of 200 calls failed, in 2 of 2 runs.
- **Attempts.** None, for lack of time. Doubling the share too would only raise the number of callers. With bounded memory, the server would have to reserve room for each caller's oldest unanswered request.
- **Tests.** `first_calls_of_three_callers_are_answered_after_their_later_ones` and `first_call_is_answered_after_later_ones_in_descending_order` are the expected failures. With two callers, the first passes.
