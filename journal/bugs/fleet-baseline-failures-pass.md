# The fleet's acceptance test ignored the baseline

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** With port 7001 blocked, every `tcp-tuned` call failed and `fleet merge --expect-no-faults` exited 0.
- **Cause.** It compared only the framed totals. Baseline failures in the warm-up, and the end of a baseline phase, were not recorded at all.
- **Fix.** A baseline phase ends with a record of its unanswered calls. The acceptance test needs that record from each endpoint, and a count of 0.
- **Cost.** The format is `tframe-fleet-2`, which earlier versions refuse. Earlier records still merge, and their failures after the warm-up count.
- **Tests.** `test_acceptance_test_fails_if_the_baseline_port_is_blocked` and `baseline_counts_the_failures_of_its_warm_up_and_needs_its_own_file`.
