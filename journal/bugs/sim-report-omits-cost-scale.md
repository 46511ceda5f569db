# The report omitted `--cost-scale`

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** `cpu_costs` had the unscaled costs, although the cores were charged the scaled ones.
- **Cause.** The report built its own table.
- **Fix.** Both use `Simulation::get_costs`.
- **Test.** `the_report_has_the_scaled_costs`.
