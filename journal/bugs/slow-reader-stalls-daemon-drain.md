# A peer that does not read stalls a daemon's drain (open)

- **Found by** a model-run test of [the fix for stopped peers](paused-peer-stalls-daemon-restart.md).
- **Symptom.** One client had 40 messages open to a peer that read nothing until 3.5 s after the daemon's SIGTERM. With 2 s timeouts, 36 to 41% of all sends failed, or 18% if the next daemon started at once (4 of 4 runs; 0 of 4 with that peer stopped instead).
- **Cause** (from the code). The peer's engine answers `poll_silent_peers`, so the drain begins, and suspends every client until those messages finish. [A long call](long-call-stalls-daemon-restart.md) holds it in the same way.
- **Attempts.** None.
- **Test.** `long_call_of_one_client_fails_no_send_of_another_during_a_drain` is the expected failure for the shared cause. `handlers_send_to_a_late_reader_of_the_same_daemon_waits_for_the_next_daemon` has this trigger: since [a handler reaches the other clients of its daemon](nested-call-stalls-daemon-restart.md), its send to one that does not read holds the drain, and then fails as `timeout` with delivery `unknown`. Before, that send waited for the next daemon.
