# `wait` never returned after a shutdown without a daemon

- **Found by** a model-run test of the daemon.
- **Symptom.** The documented loop of a C program still ran 10 s after `tframe_shut_down(1 s)`. When a daemon started, the closed endpoint attached to it.
- **Cause.** The poller closed inside `shut_down`, with no event. The thread that waits for a daemon ended only at the endpoint's drop.
- **Fix.** `wait` returns for a closed poller, and the shutdown ends that thread.
- **Test.** `shutdown_without_a_daemon_ends_the_wait_and_the_reattachment` in `crates/tframe-daemon/tests/attached.rs`.
