# A replica that was down hid the overload of the others

- **Found by** a model-run test of the library as a new user. With one full queue and one host down, calls failed as `unreachable` after up to 2 s.
- **Cause.** The last of the undelivered errors won, and the call then probed the unreachable replica.
- **Fix.** Any other error ranks above `unreachable`, and `backpressure` ends the call without a probe. A balanced channel treats a server's refusal for overload the same way.
- **Test.** `overload_is_reported_without_a_wait_for_a_replica_that_is_down`.
