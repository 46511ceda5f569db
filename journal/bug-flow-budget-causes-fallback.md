# Churn under a small flow budget caused a fallback

- **Found by** a model-run test on real processes.
- **Symptom.** With a small `flow_budget`, sessions moved to kernel TCP although nothing blocked framing.
- **Cause.** Not confirmed, because the test's script is lost. The likely one is the [reconnection storm](bug-flow-budget-evicts-open-calls.md) of evicted open calls.
- **Fix.** That of the storm.
- **Test.** `small_flow_budget_causes_no_failure_or_fallback` in `crates/tframe-lab/src/sim/faults/traffic/tests.rs` guards against it. That pattern gives no fallback on aa69945 either, so it does not show the original bug.
