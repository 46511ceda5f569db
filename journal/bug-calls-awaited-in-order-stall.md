# Calls that are awaited in order stall

**Found by** a model-run test of the daemon, though embedded endpoints had it too. Of 300 calls with 4 MiB replies to one server, one waited for its whole timeout and 172 failed.

**Cause.** When a caller's replies filled the server's budget, the handle gave its requests back to the engine, which queued them behind later ones. Replies to later calls then filled the budget,
and the caller read none of them, because it awaited a request that the server would not dequeue.

**Fix.** After a block, the handle gives back all messages of that caller, also those still on their way to it. The engine resumes only once it has them all, sorts them by number, and lets no newer one
pass for a second. Sorting alone would not do: requests that were already in the hand-off queue would overtake the returned ones.

**Cost.** A sort of the caller's queue at each resumption. Under overload, a caller that was blocked in the last second is not served newest first.

**Test.** `requests_of_a_blocked_caller_stay_in_order`.
