# A stopped peer stalled a daemon's restart

- **Found by** a model-run test of [the fix for stopped clients](stopped-client-stalls-daemon-restart.md).
- **Symptom.** One client's stopped peer held the drain for its timeout, and 12 of another client's 240 sends failed. If that peer was a client of the same daemon, the exit took 10.2 s, against 5.7 s at aa69945.
- **Cause.** A drain waits for each peer's `Drained`, while the drained clients wait for the daemon's exit. A stopped client was awaited first as a client and then as a peer.
- **Fix.** Before the drain, each engine requests an echo from, or dials, the peers that it would wait for. All clients are served until those have answered or the timeout has passed. The drain does not wait again for a peer that never answered; the others get its whole timeout.
- **Cost.** Sends to a silent peer are accepted during the wait, and fail with `closed` at its end instead of waiting for the next daemon. A peer that answers and then stops [still holds the drain](long-call-stalls-daemon-restart.md).
- **Test.** `test_stopped_peer_of_one_client_does_not_suspend_the_others_during_a_drain` and `test_drain_waits_for_a_stopped_process_only_once` in `checker/tests/test_daemon_operations.py`, and `prepared_drain_waits_for_a_silent_peer_only_once`.
