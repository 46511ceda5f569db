# A long call stalls a daemon's restart

Open.

- **Found by** a model's review of [the fix for stopped peers](paused-peer-stalls-daemon-restart.md).
- **Symptom.** While one client has an open call, the other clients' sends wait for up to the drain's timeout. By the code, a peer that stops after the drain has begun has the same effect.
- **Cause.** All clients drain at once, and keep their sends for the next daemon, which a service manager starts only after the exit.
- **Not built.** Waiting for open calls before the drain does not help under load, because new ones begin meanwhile.
- **Avoiding it.** Start the next daemon as soon as the socket is gone. Drained clients then attach to it.
- **Test.** `long_call_of_one_client_fails_no_send_of_another_during_a_drain` in `crates/tframe-daemon/tests/attached.rs` is an expected failure.
