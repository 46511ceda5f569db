# Reports of an oversized reply grew the daemon without a bound

**Found by** a model-run test of invalid input. A client repeated `ReportOversizedReply` for one message whose sender had exited, and the daemon grew by
about 200 MiB/s.

**Cause.** Each report appended an entry to a list, which only a timer of the session's path emptied.

**Fix.** A session keeps one entry per request, and only for a request that is still open (`session/failed_replies.rs`).

**Cost.** None.

**Test.** `repeated_reports_of_an_oversized_reply_cause_one_refusal` compares the packets that follow 1 and 10,000 reports, in virtual time.
