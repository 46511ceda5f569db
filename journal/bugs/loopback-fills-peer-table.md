# An endpoint's connection to itself kept a peer out

- **Found by** the fault simulator, as seed 94008 and four others.
- **Symptom.** A live peer got *retry* for seconds, although `max_peers` had room for all peers.
- **Cause.** A peer stated an address that led to the endpoint itself. The dial to it made a loopback path, which lasts 10 s and counted as a peer.
- **Fix.** The endpoint does not count against its own `max_peers`.
- **Test.** `connection_to_the_endpoint_itself_keeps_no_peer_out` in `crates/tframe-lab/src/sim/faults/tests.rs`.
