# A killed busy client stalled a daemon's restart

- **Found by** a model-run test of the [fix for resets before a drain](drain-abandons-client-after-reset.md), on real processes.
- **Symptom.** After SIGKILL of a busy client behind a one-way firewall, a drain took all its 5 s, and half of another application's sends failed.
- **Cause.** A regression: the drain waited for every client that had not failed the dial-back check, and a busy one is never checked.
- **Fix.** It waits beyond 1 s only after a successful check.
- **Test.** `drain_waits_one_second_for_an_undialable_peer_that_has_closed_its_stream` in `crates/tframe-proto/src/engine/tests/drain_waits.rs`.
