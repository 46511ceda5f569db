# A late reply to an early call waited behind unread replies

**Found by** a model-run review of [the fix for ordered calls](calls-awaited-in-order-stall.md). A caller that awaited its calls in order waited until their timeout, in four ways.

## The first reply is late

Of 100 calls with 4 MiB replies, the first handler took 100 ms, and all failed. A reply holds its server's budget until the caller dequeues it, and the replies to later calls had filled that budget.

**Fix.** A reply whose request precedes those of all open replies to its peer has twice the peer's limit, within the same total. All three layers apply that rule. The handles first compared the numbers of
different subflows, which refused the first of 20,000 short replies. Replies in descending order can still fill the doubled limit.

**Cost.** A refused reply searches the open sends up to the first earlier reply.

**Tests.** `reply_to_the_first_call_passes_a_budget_that_later_replies_fill`, `replies_to_ever_earlier_requests_have_twice_the_peers_limit` and `only_a_reply_on_the_same_subflow_counts_as_earlier`.

## The first request is late

Short requests overtook a long first one, and `recv` withheld it because the budget was full.

**Fix.** `recv` returns a request whose reply the rule above would accept. A handle that blocks a caller names the earliest request that it could not answer, and the engine ends the block when it has an earlier
one. The handle ends it when the replies before that request are confirmed. It remembers one such reply, so that it does not search its sends at each completion.

**Cost.** Each block scans the caller's queue once.

**Test.** `long_first_request_is_received_although_later_replies_fill_the_budget`.

## Later calls get lower numbers

An attached caller's daemon numbers a long request only after its copy, so the server took it for the last call: 36 of 100 calls failed in both runs. Engines that reorder a caller's requests by more than
the budget did the same: a model-run test with three engines stalled in 1 of 209 runs.

**Rejected on paper.** Keeping short calls behind the copy breaks the promise that a long message delays no short one. Ordering requests by deadline fails if the first call has the longer timeout.
Reserving the number before the copy does not cover engines.

**Fix.** The order is on the wire. A session that gets a call after a later one sends a `CallOrder` frame with it, which sorts it directly after the last open call that was made before it. Every rule
above, the announcement window and the server's queue compare that order instead of the number. A server of version 3 [does not get the frame](call-order-sent-needlessly.md).
In separate processes, an attached caller made 300 calls with 4 MiB replies, the first 25 with 4 MB requests. 214 to 236 failed in three runs before, and none in five runs after. The stall with three engines is too rare to measure.

**Cost.** 16 bytes per message identifier and per open send in each layer. An overtaken call costs an index of its session's open calls, and up to 26 bytes on the wire. With the fixes beside it, memory per peer in `rate` rose from 5.45 to 5.72 KB. Its call rate varied twofold on a busy machine, so the cost in speed is unknown.

**Tests.** `long_first_request_of_an_attached_caller_passes_later_replies`, `overtaken_call_is_answered_although_later_replies_fill_the_budget` and `requests_have_the_order_in_which_their_calls_were_made`.

## The caller's engines reorder its calls

Of 24,000 calls with 40 KB replies to four servers, 99% failed in two of eight runs when one server paused for 3.5 s. Its replies were dropped, later ones took their memory, and they returned one at a time through
the reserve. A call's order was the time at which an engine accepted it, and a session took its first call for its oldest. With two engines both can be wrong, so the awaited reply counted as later than one in memory.

**Failed attempt.** Only the repeated reply to the engine's oldest open call was allowed more of the reserve. The test passed, but the workload passed 3 of 9 runs on four cores, against 4 of 8 before.

**Fix.** A handle passes the time of each call to the engine, and a session searches as far as its calls are out of order. The reserve admits a reply while the *earlier* replies in memory are below half of it, which
replaces two conditions and tolerates a small difference between the order of calls and that of their awaiting. The workload passed 6 of 6 runs on four cores. The three changes were not measured apart.

**Cost.** 8 bytes per open send, and a sum over the earlier replies while the receive limit is exceeded.

**Tests.** `calls_accepted_out_of_order_complete_after_a_server_pause` and `reply_to_the_applications_first_call_passes_those_accepted_before_it`.
