# An attached bind of a port in use took 8.4 s

- **Found by** a model-run test of the daemon.
- **Symptom.** An embedded bind fails after the documented second.
- **Cause.** The client made eight attempts, and each had that second.
- **Fix.** It waits 0.2 s, asks the daemon, which may hold a predecessor's port, and waits 0.8 s more.
- **Test.** `bind_of_a_port_in_use_fails_at_the_embedded_timeout` in `crates/tframe-daemon/tests/attached.rs`.
