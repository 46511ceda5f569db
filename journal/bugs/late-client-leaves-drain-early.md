# A client that had just attached left its daemon's drain early

- **Found by** model-run repetitions of the daemon's tests under CPU load.
- **Symptom.** A handler's call or send to another client of the draining daemon failed as `timeout` with delivery `no`. With 40 copies on four cores, `handler_calls_a_client_of_the_same_daemon_during_its_drain` and `handler_makes_a_call_during_the_daemons_drain` failed 12 of 960 runs.
- **Cause.** A bind returns before the thread that serves it passes the client to a worker. If the drain reached the worker first, the client got no share in [the token that keeps engines open](nested-call-stalls-daemon-restart.md), and closed its engine at once.
- **Fix.** The worker keeps a weak reference to the token, and gives it to the clients that it adds later. None of 1,600 runs failed afterwards.
- **Cost.** Such a client waits for the end of the drain, as the others do.
- **Test.** `client_that_is_added_during_a_drain_stays_open_for_the_others` in `crates/tframe-daemon/src/worker/tests.rs` forces that order.
