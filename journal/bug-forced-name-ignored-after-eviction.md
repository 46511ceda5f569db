# `set_forced_tcp` ignores the name of an evicted peer (open)

- **Found by** a model-run test of forced TCP.
- **Symptom.** A named peer exits, and other peers evict it at `max_peers`. If the application then forces its name to TCP, it is framed when it returns (3 of 3 runs embedded, 2 of 2 attached). A release is ignored likewise (3 of 3). No message fails.
- **Cause.** Read in the code: the peer is dormant, so `convert_destination` finds its name, but `resolve_target` finds no subflow. `Engine::set_forced_tcp` then returns without setting `Peer::is_forced_tcp`.
- **Not tried.** Setting the flag on the dormant peer.
- **Test.** `forced_tcp_applies_to_the_name_of_an_evicted_peer` in `crates/tframe-proto/src/engine/tests/handshake.rs` is an expected failure. It does not cover the release.
