# A late reply to an early call waits behind unread replies (partly open)

**Found by** a model-run review of [the fix for ordered calls](bug-calls-awaited-in-order-stall.md). A caller awaited 100 calls with 4 MiB replies in order, the first handler took 100 ms, and all 100 failed.

**Cause.** A reply holds its server's budget until the caller dequeues it. The replies to later calls filled that budget, so the first reply waited for capacity while the caller waited for it.

**Fix.** A reply whose request precedes those of all open replies to its peer has twice the peer's limit, within the same total. All three layers apply that rule. The handles first compared the numbers of
different subflows, which refused the first of 20,000 short replies.

**Open.** If the first *request* arrives late, as a long one among short ones does, `recv` withholds it while the budget is full, and the calls still wait for their timeout. The engine would have to tell the handle
that a paused sender has an earlier request. That was not attempted. Replies in descending order can also fill the doubled limit.

A related case also remains: 24,000 calls with 40 KB replies to four servers, of which one pauses for 3.5 s while the caller's receive memory is full. Its replies are dropped, later ones take their memory, and they
return one at a time through the reserve. With two engines, two traces showed a stall until the timeout. A call's order is the time at which an engine accepted it, which can differ from the application's order, so
the awaited reply counts as later than one in memory. Of eight runs, two passed and two failed 99% of the calls. aa69945 fails 9 to 13% of them with or without the pause; without it, four of four runs now pass.

Its expected failure is `calls_accepted_out_of_order_complete_after_a_server_pause`, in virtual time. One engine accepts the first two of 200 calls in swapped order, which models two engines. After the pause, reply 1
takes the reserve, and call 0 still has no reply 13 s into its timeout of 14 s. The controls `calls_awaited_in_order_complete_after_a_server_pause` (no swap) and
`calls_accepted_out_of_order_complete_without_a_server_pause` pass.

**Failed attempt.** The repeated reply to the engine's oldest open call was allowed the first half of the reserve, whatever the orders of the unread replies. The test then passed, but the 24,000 calls on four cores
passed only 3 of 9 runs, against 4 of 8 without the change, so it was reverted. Those failures were not traced. A fix must therefore also be measured with that workload, and on four cores: on eight, all runs passed
(16 with the change, 6 without). Giving the engines the application's order of calls was not attempted.

**Cost.** A refused reply searches the open sends up to the first earlier reply.

**Test.** `reply_to_the_first_call_passes_a_budget_that_later_replies_fill` and `replies_to_ever_earlier_requests_have_twice_the_peers_limit`, and
`only_a_reply_on_the_same_subflow_counts_as_earlier`. `long_first_request_is_received_although_later_replies_fill_the_budget` is the expected failure.
