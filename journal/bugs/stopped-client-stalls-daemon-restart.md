# A stopped client stalled a daemon's restart

- **Found by** a model-run test of the daemon.
- **Symptom.** With one idle client under SIGSTOP, the drain took 5.7 s, and 22 to 25 of another user's 140 sends failed.
- **Cause.** A client shuts its own engine down. The others did so at once, and then waited for the daemon's exit.
- **Fix.** The daemon first pings its clients, and serves all of them until each has answered or the drain's timeout has passed. It then drains, and does not wait for those that are still silent. Disconnecting a silent client at once would give `unknown` to the sends of one that only polls rarely.
- **Later finds.** [A stopped peer](paused-peer-stalls-daemon-restart.md) still held the drain, and [`/health` failed](draining-daemon-fails-health.md) during the wait.
- **Test.** `test_stopped_client_does_not_suspend_the_others_during_a_drain` in `checker/tests/test_daemon_operations.py`.
