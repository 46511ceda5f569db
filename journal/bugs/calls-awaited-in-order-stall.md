# Calls that are awaited in order stall

**Found by** a model-run test of the daemon, though embedded endpoints had it too. Of 300 calls with 4 MiB replies to one server, one waited for its whole timeout and 172 failed.

**Cause.** When a caller's replies filled the server's budget, the handle gave its requests back to the engine, which queued them behind later ones. Replies to later calls then filled the budget,
and the caller read none of them, because it awaited a request that the server would not dequeue.

**Fix.** After a block, the handle gives back all messages of that caller, also those still on their way to it. The engine resumes only once it has them all, sorts them by number, and lets no newer one
pass for a second. Sorting alone would not do: requests that were already in the hand-off queue would overtake the returned ones.

**Cost.** A sort of the caller's queue at each resumption. Under overload, a caller that was blocked in the last second is not served newest first.

**Test.** `requests_of_a_blocked_caller_stay_in_order`.

**Not a bug.** A model-run test made 30,000 short tower calls before it awaited any, and 8,192 failed after 5 s. We measured that 24,000 complete in 20 ms, and that `poll_ready` stops at exactly 24,576: the server's budget of 16,384 unread replies, plus the caller's of 8,192 open calls. Going further would need unbounded memory, or a receipt before the dequeue. `docs/library.md` states the bound.
