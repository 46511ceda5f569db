# A server kept out the reply that its caller was waiting for

- **Found by** model-run tests of the library and of a record of calls. It was a regression of [confirming replies on arrival](../replies-confirmed-on-arrival.md), which had deleted the tests that show it.
- **Symptom.** Calls that were awaited in order stalled for 10 s, and then failed with `reply_failed`: 95 of 160 and 135 of 200 with replies of 4 MiB, and 8,289 of 15,000 with 40 KB.
- **Cause.** Unread replies filled the caller's budget, and further ones the server's budget or its window of announcements. Only the caller knew which reply was awaited.
- **Fix.** [The caller tells the server](../awaited-calls.md). The same mistake was in the limit of resends, in the withholding of requests, and in the server's memory for long requests.
- **Tests.** `awaited_calls` of `back_ends` and of the engine, such as `reply_to_the_first_call_passes_a_budget_that_later_replies_fill` and `reply_to_the_oldest_call_passes_a_full_announcement_window`.
