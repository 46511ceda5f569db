# A late reply to an early call waits behind unread replies (partly open)

**Found by** a model-run review of [the fix for ordered calls](bug-calls-awaited-in-order-stall.md). A caller awaited 100 calls with 4 MiB replies in order, the first handler took 100 ms, and all 100 failed.

**Cause.** A reply holds its server's budget until the caller dequeues it. The replies to later calls filled that budget, so the first reply waited for capacity while the caller waited for it.

**Fix.** A reply whose request precedes those of all open replies to its peer has twice the peer's limit, within the same total. All three layers apply that rule.

**Open.** If the first *request* arrives late, as a long one among short ones does, `recv` withholds it while the budget is full, and the calls still wait for their timeout. The engine would have to tell the handle
that a paused sender has an earlier request. That was not attempted. Replies in descending order can also fill the doubled limit.

**Cost.** A refused reply searches the open sends up to the first earlier reply.

**Test.** `reply_to_the_first_call_passes_a_budget_that_later_replies_fill` and `replies_to_ever_earlier_requests_have_twice_the_peers_limit`.
