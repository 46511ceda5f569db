# Each `Poller::shut_down` restarted the drain's timeout

- **Found by** a model-run test of the library. aa69945 has it too.
- **Symptom.** A loop that called `shut_down` with 300 ms in every iteration drained for 5.7 s, until its open message timed out.
- **Cause.** The engine and the attached poller replaced their deadline. Only `Endpoint` kept the earlier one.
- **Fix.** Both keep the earliest deadline.
- **Test.** `later_shut_down_shortens_a_drain_but_does_not_extend_it`.
