# Long probes of the capacity keep a queue on a shaped link

- **Found by** a model-run test of the fix for [a low estimate](link-rate-stays-low.md). No release had it.
- **Symptom.** On a token bucket of 50 Mb/s without a stated rate, three open messages of 1 MB raised the short median from 0.1 to 2.5 to 6 ms.
- **Cause.** Every probe lasted until a queue stood. It emptied the bucket, whose bytes raised the estimate by up to 12%, so pacing no longer drained the queue. The gaps between packets of 64 KiB also counted as pauses, which delayed the first measurement.
- **Fix.** Long probes are rare on a quiet link, a queue at the former rate reverts an increase, and a pause must exceed a burst's time. [The figures](../stalls.md#what-the-first-fix-broke).
- **Test.** `a_queue_at_the_former_rate_reverts_an_increase`.
