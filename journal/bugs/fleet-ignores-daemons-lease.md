# The fleet's acceptance test fails on daemons with a raised lease (open)

- **Found by** a model-run test of the fleet's verdicts. With `lease_ms = 2000` in the daemons, `fleet run --daemon --baseline-first` made 790 of 1,220 calls, and `merge --expect-no-faults` failed, in 3 of 3 runs.
- **Cause.** `set_lease_gap` sizes the gap before a framed phase from the fleet's own configuration, but an attached endpoint binds with its daemon's lease.
- **Workaround.** Repeat `lease_ms` in the fleet's `--config`.
- **Test.** `test_acceptance_test_passes_on_daemons_with_a_long_lease` is an expected failure.
