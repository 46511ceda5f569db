# A call that was awaited without a daemon did not pass unread replies

- **Found by** a model-run test of the daemon.
- **Symptom.** An ordered scatter-gather that began during a restart of the daemon stalled, and five of its nine calls failed as `reply_failed` (3 of 3 runs).
- **Cause.** A call was reported as awaited only once, and the report was dropped while the call waited for a daemon.
- **Fix.** [Awaited calls](../awaited-calls.md) are reported again every second, which also covers this case.
- **Test.** `call_that_is_awaited_without_a_daemon_passes_later_replies` in `crates/tframe-daemon/tests/attached.rs`.
