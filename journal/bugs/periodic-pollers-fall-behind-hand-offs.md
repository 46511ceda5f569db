# Periodically polled engines fell behind their hand-offs

- **Found by** a model-run test of the bounded passes, before any release had them. Four `Poller`s that each polled twice every 40 ms failed 10 to 49% of 80,000 calls a second, and reported some outcomes 2.5 s late.
- **Cause.** The second poll of a period is not late, so the first of the next counted as a single pause, and was a step of 200 µs. A step gave way to queued messages, but not to the hand-offs that their new limit per run had left.
- **Fix.** Remaining hand-offs count as queued work, so that pass runs for as long as it is late. The median latency of that load is 122 ms, against 81 before the limit.
- **Test.** `periodic_poller_runs_its_backlog_of_handoffs`.
