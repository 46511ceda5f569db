# The independent fleet check reported a false violation

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After SIGTERM to a machine, `tframe_checker.fleet` reported its open calls, 0.2 s old with a timeout of 5 s, as "outcome by timeout".
- **Cause.** It took the record of session counts for the end of a complete phase, but a signal writes it too.
- **Fix.** A call without an outcome is a violation if it is overdue at the file's last record, as in `fleet merge`. A complete phase lasts for the timeout plus 1 s after its last call, which is the checker's allowance.
- **Cost.** None.
- **Test.** `test_open_call_of_an_interrupted_phase_is_a_violation_only_if_overdue` in `checker/tests/test_fleet_checker.py`.
