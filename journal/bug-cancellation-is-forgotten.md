# `is_cancelled` forgets a cancellation after 65,536 later ones (open)

- **Found by** a model-run test of the library.
- **Symptom.** A server that holds a cancelled request sees `is_cancelled` return to false until its deadline, and does needless work. No message is affected. aa69945 does the same.
- **Cause.** The endpoint keeps only the latest cancellations, because it does not know which requests the application still holds.
- **Attempts.** None. A flag that each `Received` shares with the endpoint would cost a table entry per request.
- **Test.** `cancellation_outlasts_many_later_ones` is the expected failure.
