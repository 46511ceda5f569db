# An attached server got long requests after their cancellation

- **Found by** a model-run test of the fix in `cancellation-overtakes-request.md`.
- **Symptom.** 76 of 90 requests of 2,000 bytes followed their `Cancelled` event.
- **Cause.** The engine stopped looking for cancelled requests while some were in its second queue, and a cancellation passed the copy of its request's payload.
- **Fix.** The engine counts both queues. The endpoint reports a cancellation after the copy, and gives back a request that awaits a lease renewal.
- **Test.** `long_request_never_follows_its_cancellation`.
