# Restarting an application and its daemon together fails the application's bind (open)

- **Found by** a model-run test of the daemon.
- **Symptom.** One client called another, which was restarted within a few milliseconds of the daemon's SIGTERM. The drain lasted 3.2 to 3.5 s, until the new process's bind gave up and it exited (6 of 6 runs; 0 of 15 with a second between the restarts). Its caller's sends then failed as `unreachable`.
- **Cause** (from the code and the logs). The new process listens on its port and waits 3 s for a daemon. The caller's open sends wait for it, and hold the drain. The next daemon starts only at this one's exit.
- **Attempts.** None. A successor that starts before the drain would end it, as for [a long call](long-call-stalls-daemon-restart.md).
- **Test.** `bind_that_begins_during_a_drain_reaches_the_next_daemon` in `crates/tframe-daemon/tests/attached.rs` is the expected failure.
