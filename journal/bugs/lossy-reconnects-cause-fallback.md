# Reconnects on a lossy link caused a fallback

- **Found by** a model's repeated runs of `test_random_loss_causes_no_fallback` with 100 reconnects: 9 of 13 failed, and 3 of 7 at aa69945. No message failed.
- **Cause.** As [under a small flow budget](flow-budget-causes-fallback.md), occasional early failures added up, because a flow that a reconnect ended did not reset their count.
- **Fix.** Such a flow resets it, if it has received for longer than an early failure does. Then 10 of 10 runs passed.
- **Cost.** None known.
- **Test.** `early_failures_between_reconnects_cause_no_fallback` in `crates/tframe-proto/src/connection/dialer/tests.rs`.
