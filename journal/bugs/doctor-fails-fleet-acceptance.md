# `doctor` makes the fleet's acceptance test fail

- **Found by** a model-run test of the operator's tools. The merge reported a session on TCP, and advised running `doctor`.
- **Cause.** An endpoint counted the session of every peer, also that of a `tcp_only` probe.
- **Fix.** It counts only the fleet's names.
- **Test.** `test_fleet_does_not_count_the_session_of_another_program`.
