# The announcement window kept out the reply to the oldest call

- **Found by** a model-run test of [the announcement window](dropped-announcements.md), which had caused it.
- **Symptom.** Of 24,000 calls with 40 KB replies to four servers, awaited in order, 16,384 failed as `reply_failed` if the first handler took 1.5 s.
- **Cause.** Later replies filled the caller's receive memory and then the server's window of 4,096 announcements. The server deferred the one announcement that the caller would have granted.
- **Fix.** The last quarter of the window is for replies to earlier requests than all announced ones (cd61a2b).
- **Test.** `reply_to_the_oldest_call_passes_a_full_announcement_window`.
