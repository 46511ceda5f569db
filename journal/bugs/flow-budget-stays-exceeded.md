# Idle flows above the budget never closed

- **Found by** a model-run fault test, on real processes.
- **Symptom.** A client with `flow_budget = 4` still had 20 flows 30 s after 20 concurrent calls.
- **Cause.** A path was evicted only when another opened, so the count never fell.
- **Fix.** An endpoint above its budget closes the excess idle paths every second. One engine does so at a time, so that they do not close too many together.
- **Cost.** A scan of the subflows every second while the budget is exceeded.
- **Test.** `test_idle_flows_above_the_budget_close` in `checker/tests/test_resources.py`.
