# Calls that were polled once kept out an awaited reply

- **Found by** a model-run test of the library.
- **Symptom.** An application took the first of 80 replies of 4 MiB from a `FuturesUnordered`, and awaited a nested call. That failed with `timeout`.
- **Cause.** A call counted as awaited from its first poll on. The replies of such calls filled the margin, and stayed unread.
- **Fix.** If the margin is full and nothing is read, the pending calls are woken, and those that are polled again get [a higher level](../awaited-calls.md#futures-that-were-polled-once).
- **Tests.** `nested_calls_pass_the_replies_of_calls_that_were_polled_once` and `higher_level_passes_the_replies_of_calls_that_are_no_longer_awaited`.
