# `is_cancelled` forgot a cancellation after 65,536 later ones

- **Found by** a model-run test of the library.
- **Symptom.** A server that held a cancelled request saw `is_cancelled` return to false until its deadline, and did needless work. No message was affected. aa69945 does the same.
- **Cause.** The endpoint kept only the latest cancellations, because it did not know which requests the application still held.
- **Fix.** Each request, and each future of `wait_for_cancellation`, holds a reference-counted registration. An old cancellation is [stored there](held-cancellations-take-memory.md) at its eviction.
- **Rejected, by reasoning.** Keeping each cancellation until its deadline would let a peer with long timeouts take unbounded memory.
- **Cost.** One allocation per request that an `Endpoint` receives. Its effect on the call rate was not measured.
- **Test.** `cancellation_outlasts_many_later_ones`, which fails with the fix reverted.
