# A peer's forced TCP was lost at a reattachment

- **Found by** model-run reading of the code.
- **Symptom.** After its daemon restarted, an endpoint used framing again for a peer that `set_forced_tcp` had moved.
- **Cause.** Only the setting for all peers was given to the new engine.
- **Fix.** The endpoint keeps each peer's setting, in order. Addresses and names are restored before the first dial. At first a name was restored only when its peer had connected, so its first messages were framed; an engine now keeps up to `max_peers` forced names that it does not know yet.
- **Test.** `test_forced_peer_stays_on_kernel_tcp_after_the_daemon_restarts` and `name_that_is_forced_before_its_peer_connects_is_never_framed`.
- **Regression,** found by a model-run test of this fix. A client that was forced by address and released by name, or the reverse, was forced again, because the new engine did not link the two. The engine now reports a release for each name and address of the peer (`test_released_client_stays_framed_after_the_daemon_restarts`).
