# An attached endpoint lost confirmed replies

- **Found by** a model-run test of the library.
- **Symptom.** With a healthy daemon, 2,069 to 3,067 of 6,000 calls failed although their servers had receipts, for a `Poller` that took 0.5 ms per reply. So did 32,000 of 48,000 after a pause of an `Endpoint`, and 2,562 to 3,091 of 6,000 in a shutdown. The same loss at a daemon's death or stall was documented as a limit, and the history check excused it.
- **Cause.** The daemon confirmed a reply on arrival, also while its client's queue was full. The client's own timeout, its shutdown or the loss of the daemon then failed the call.
- **Fix.** The receipt follows the reply into the shared memory, and a cutoff decides the race at the deadline. See [the decision](../attached-reply-receipts.md). The limit and both excuses are deleted.
- **Test.** `readers.rs` in `crates/tframe-daemon/tests/back_ends/`, on every back end; the three tests of replies in `crates/tframe/src/attached/tests.rs`; `check_cutoff` in the queue's loom model; `drain_waits_for_the_deferred_receipt_of_a_reply`.
