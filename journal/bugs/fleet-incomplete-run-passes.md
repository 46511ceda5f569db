# The fleet's acceptance test passed an incomplete run

- **Found by** a model-run test of the operator's tools.
- **Symptom.** `fleet merge --expect-no-faults` exited 0 for a run on kernel TCP whose records were copied, or whose machines were killed, before the phase ended. It also passed a run that SIGINT ended after 2 of 30 s.
- **Cause.** The use of TCP is recorded only at the end of a phase, and a missing record counted as none.
- **Fix.** Each endpoint needs, for each framed phase, one file that was ready at the phase's start and has the session counts at its end. The text report counts the endpoints without one. A pause alone still passes if no call fails, as documented.
- **Cost.** A machine that starts late or restarts fails the acceptance test. The formats are unchanged.
- **Tests.** `acceptance_test_fails_a_run_that_a_signal_interrupted` in `crates/tframe-cli/tests/commands/fleet.rs`, and `only_a_file_from_the_start_to_the_end_of_a_framed_phase_is_complete` in `fleet/merge/tests.rs`.
