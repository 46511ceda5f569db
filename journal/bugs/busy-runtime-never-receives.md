# A busy runtime never received

- **Found by** a model-run test of the client library.
- **Symptom.** A current-thread runtime had a task that computed for 350 ms between yields. Its `recv` never returned 6 to 7 of 10 requests, and a `Call` failed in the same way.
- **Cause.** Each poll found the lease ended and asked for a renewal, which arrived at once and ended again before the next poll.
- **Fix.** The engine's thread requeues an undequeued reply when its lease ends, and likewise a message while a `recv` waits. A poll then finds a valid lease, except during the round trip of a renewal and up to 10 ms before it. The check at the dequeue is unchanged.
- **Rejected, by reasoning.** Blocking in the poll for the renewal, as `try_recv` does: a future must not block. Renewing without a waiting `recv`: the engine takes each requeue for service, so an application that has stopped reading would seem slow instead.
- **Cost.** One token per peer and lease while something is undequeued, and a scan of the open sends every 10 to 150 ms. Neither was measured.
- **Test.** `futures_complete_if_polled_later_than_a_lease_after_each_wake_up` in `crates/tframe-daemon/tests/back_ends.rs`.
