# Nested calls that return to a draining daemon hold its drain (open)

- **Found by** a model-run test of the daemon. aa69945 has it too.
- **Symptom.** The drain takes all its 5 s, accepted calls fail with delivery `yes`, and about 75 sends of an unrelated client fail. There are two triggers.
- **Through another host** (4 of 4 runs; 1.2 s if the next daemon already runs). A client calls a remote handler, which calls another client of the same daemon. That client [stays open](nested-call-stalls-daemon-restart.md), but admits only draining or awaited peers, so the handler waits for its successor.
- **A callback between two draining clients** (5 of 5 runs). The callback is refused while the pair has open work, and is kept for another attempt. The open work is the call that waits for it.
- **Attempts.** None. The first needs a way to tell a nested call from new work. The second needs new calls on a path after `Closing`, or a failure of the kept call, which would also fail calls that only [have to wait](nested-call-waits-one-second.md).
- **Tests.** `remote_handler_calls_another_client_of_its_callers_daemon_during_the_drain` and `handler_calls_its_caller_back_during_the_daemons_drain` in `crates/tframe-daemon/tests/attached.rs` are the expected failures.
