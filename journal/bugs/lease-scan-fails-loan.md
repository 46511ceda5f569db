# One in four loans to a blocking thread failed at its start (fixed)

- **Found by** one failure of `endpoint_outlives_its_runtime_and_works_on_one_without_io`. Its usual 0.8 s were 2.4 s or more in 6 of 24 runs.
- **Cause.** The engine's thread scans for expired leases as a loan begins, and then flushed the command queue. If the borrower had just queued a command, that counted as a second thread's use, and failed the loan. The back-off grew to 6.4 s, after which a busy engine is not lent at all.
- **Fix.** The scan flushes only what it has requeued. 30 of 30 runs then took 0.8 s. It has no test of its own.
