# After its server redialled, an awaited call was not reported

- **Found by** a model-run test of [the reports of awaited calls](../awaited-calls.md).
- **Symptom.** After one SIGHUP to the server's daemon, 236 of 300 calls that were awaited in order failed at their timeout.
- **Cause.** The report went to the subflow that holds the call's address now. The one with the call had released it, because the server had opened the next connection.
- **Fix.** It goes to every subflow that has carried the destination, like a cancellation.
- **Test.** `call_is_reported_although_its_subflow_has_released_the_address`.
