# A short outage during a daemon's drain gave `unknown` outcomes

- **Found by** a model-run test of [the fix for nested calls](nested-call-stalls-daemon-restart.md), which had caused it.
- **Symptom.** With SIGTERM in a partition of 0.5 s, 33 of 100 sends failed as `unreachable` with delivery `unknown`.
- **Cause.** The sends that the drain took were fail-fast, so a failed redial ended them after their transmission.
- **Fix.** They are fail-fast only if their peer has no path.
- **Cost.** That also applies to those that the application made fail-fast.
- **Test.** `test_partition_during_a_drain_fails_no_send` in `checker/tests/test_daemon_operations.py`.
