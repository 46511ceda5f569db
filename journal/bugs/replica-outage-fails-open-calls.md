# An outage of a second fails the open calls of a replica (open)

- **Found by** a review of the project's history.
- **Symptom.** With several replicas, one is paused or cut off for about 1 s. Its open calls that are not idempotent fail with delivery `unknown`, although they would complete within their timeout, as they do with one replica.
- **Cause.** Attempts are fail-fast, so that they pass a replica that is down. That also ends an attempt that has been sent, and that cannot be repeated.
- **Possible fix.** Let such an attempt be fail-fast only until its first transmission.
- **Test.** `call_that_cannot_be_repeated_outlasts_an_outage_of_its_replica`, an expected failure.
