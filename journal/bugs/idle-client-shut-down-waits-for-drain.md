# An idle client's `shut_down` waited for its daemon's drain

- **Found by** a model-run test of the daemon. [Keeping engines open for nested calls](nested-call-stalls-daemon-restart.md) has caused it.
- **Symptom.** While a 4 s call of another client held the drain, `shut_down` of a client without peers took 3.3 s. It takes at most 0.11 s at aa69945, and no time if the next daemon already runs. No send fails. Another client's [send to an absent host](local-send-deadlocks-drain.md) has the same effect.
- **Cause.** The daemon could not tell the application's `ShutDown` from the answer to its own request, and kept the engine open after both.
- **Fix.** The answer is `AnswerDrain`, and only that keeps the engine open. It has no deadline, so the daemon's two messages and the client no longer carry one.
- **Test.** `idle_client_shuts_down_during_a_call_that_holds_the_daemons_drain` in `crates/tframe-daemon/tests/attached.rs`.
