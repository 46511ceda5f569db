# A peer's forced TCP was lost at a reattachment

- **Found by** model-run reading of the code.
- **Symptom.** After its daemon restarted, an endpoint used framing again for a peer that `set_forced_tcp` had moved.
- **Cause.** Only the setting for all peers was given to the new engine.
- **Fix.** The endpoint keeps each peer's setting, in order. An address is restored before the first dial. A name or `PeerId` is restored when that peer has connected, so its first messages can still be framed.
- **Test.** `test_forced_peer_stays_on_kernel_tcp_after_the_daemon_restarts`.
