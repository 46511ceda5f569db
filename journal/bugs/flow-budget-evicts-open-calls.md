# The flow budget evicted open calls

- **Found by** a model-run fault test, on real processes.
- **Symptom.** Twelve open calls at a server with `flow_budget = 4` caused about 3,000 connections in 4 s, and a drain then lost calls.
- **Cause.** A path with an unanswered request counted as idle. Its caller redialled at once, which evicted the next.
- **Fix.** Eviction spares a session with [open work](drain-ends-early.md).
- **Cost.** Slow calls keep an endpoint above its budget.
- **Test.** `flow_budget_spares_a_path_until_its_request_has_ended` in `crates/tframe-proto/src/engine/tests/open_work.rs`.
