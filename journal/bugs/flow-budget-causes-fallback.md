# Churn under a small flow budget caused a fallback

- **Found by** two model-run tests on real processes.
- **Symptom.** Five endpoints with `flow_budget = 3` had 1,123 fallbacks in 20 s, although nothing blocked framing.
- **Wrong guess.** The first test's script was lost, and the [reconnection storm](flow-budget-evicts-open-calls.md) of evicted open calls was taken for the cause.
- **Cause.** Four flows in a row that fail at once cause a fallback, but only a late *failure* reset that count. Evicted flows end in order, so occasional early resets added up.
- **Fix.** A flow that ends with `Goodbye` resets the count. The same mesh then had no fallback in 8,887 evictions.
- **Cost.** None known.
- **Test.** `early_failures_between_evicted_flows_cause_no_fallback` in `crates/tframe-proto/src/connection/dialer/tests.rs`.
