# `ping`, `doctor` and `pipe` hung if the daemon exited during their start

- **Found by** a model-run test of the operator's tools.
- **Symptom.** They still ran 25 s after a daemon's exit within 300 ms of their attach, and `pipe` ignored SIGTERM.
- **Cause.** An attached `Poller::is_ready` was false without a daemon, and every program that waits for it has the same loop.
- **Fix.** It reports only the end of the start-up silence, as its documentation and `Endpoint::wait_until_ready` do. Sends then wait for a daemon within their timeouts.
- **Test.** `start_silence_ends_without_a_daemon` in `crates/tframe-daemon/tests/attached.rs`.
