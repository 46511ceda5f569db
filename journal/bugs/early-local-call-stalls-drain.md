# A call just before a daemon's drain stalls it if the handler calls a third client (fixed)

- **Found by** a model-run test of the daemon. It remains after [the fix for local sends](local-send-deadlocks-drain.md). 4bdf159 stalls too (4 of 16 drains); aa69945 was not run.
- **Symptom.** A client worked for 30 or 100 ms between a poll and its call to another client, whose handler called a third. 10 of 32 drains took all their 5 s. The accepted call failed as `closed` with delivery `yes`, and about 70 other sends timed out. None of 32 drains stalled without that work, without the nested call, with a remote backend, or with the next daemon already running.
- **Cause** (from the code). The callee has no peer when the drain starts, and `has_drained_peers` never becomes false again. The caller counts its own call only until the dial has a path. Nothing then keeps the third client open, and the nested call waits for the next daemon.
- **Fix.** The caller counts its own call until the outcome, with or without a path. That can prolong [the wait of the others' `shut_down`](idle-client-shut-down-waits-for-drain.md).
- **Tests.** `handler_of_a_call_dialled_during_a_shared_drain_reaches_a_third_client` in `crates/tframe-proto/tests/connections/drains.rs`, and `handler_of_a_call_delivered_before_a_shared_drain_reaches_a_third_client` its control. They apply the daemon's rule for keeping engines open to three engines in virtual time, and run no daemon.
